#include "incident/scheduling/missed_rounds.h"

#include <ranges>

namespace bifrost {
namespace {

bool has_refused_lookup(const UnreachedMember& member) {
  return member.failure
             ? member.failure->reason == wire::FAILURE_REASON_BUSY
             : std::ranges::count(member.gaps, wire::GAP_REASON_BUSY, &LinkGap::reason) > 0;
}

}  // namespace

void MissedRounds::record_outcome(const RoundOutcome& outcome, TimePoint repeat_time) {
  std::vector<UnreachedMember> members;
  for (const UnreachedMember& member : outcome.unreached) {
    if (has_refused_lookup(member) || outcome.late_members.contains(member.asn))
      members.push_back(member);
  }
  // A resumed round may have got the missing answers.
  if (members.empty()) return void(rounds_.erase(outcome.start_time));
  const WeightedSamples& samples = outcome.result->get_samples();
  MissedRound& round = rounds_
                           .try_emplace(outcome.start_time, samples.get_oldest_time(),
                                        samples.get_newest_time(), repeat_time)
                           .first->second;
  round.has_responsive_member |= std::ranges::any_of(members, has_refused_lookup);
  round.members = std::move(members);
}

void MissedRounds::record_answers(const RoundOutcome& outcome) {
  const auto has_answered = [&](const UnreachedMember& member) {
    return outcome.reports.contains(member.asn);
  };
  for (MissedRound& round : rounds_ | std::views::values) {
    round.has_responsive_member =
        round.has_responsive_member || std::ranges::any_of(round.members, has_answered);
  }
}

void MissedRounds::queue_due_repetitions(HistoryQueue& history, TimePoint now) {
  for (MissedRound& round : rounds_ | std::views::values) {
    if (round.is_queued || !round.has_responsive_member || now < round.repeat_time) continue;
    history.add_range(round.oldest_time - 1ms, round.newest_time);
    round.is_queued = true;
  }
}

void MissedRounds::remove_repeated_rounds(const HistoryQueue& history) {
  std::erase_if(rounds_, [&](const auto& element) {
    const MissedRound& round = element.second;
    return round.is_queued && !history.overlaps_range(round.oldest_time, round.newest_time);
  });
}

void MissedRounds::remove_expired(TimePoint now) {
  std::erase_if(rounds_, [&](const auto& element) {
    return element.second.newest_time <= now - kMaxFloodSampleAge;
  });
}

std::vector<UnreachedMember> MissedRounds::add_missing_members(
    std::vector<UnreachedMember> members) const {
  for (const MissedRound& round : rounds_ | std::views::values | std::views::reverse) {
    for (const UnreachedMember& member : round.members) {
      const auto position =
          std::ranges::lower_bound(members, member.asn, {}, &UnreachedMember::asn);
      if (position == members.end() || position->asn != member.asn)
        members.insert(position, member);
    }
  }
  return members;
}

}  // namespace bifrost
