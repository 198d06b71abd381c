#include "incident/sampling/round_sender.h"

#include "common/metrics.h"
#include "trace/member_outcome.h"

namespace bifrost {
namespace {

// Members with an outage take turns. Those behind one partition recover together.
constexpr size_t kMaxOutagesPerStatusQuery = 4;

// A busy member has no outage, because further queries would add to its load.
bool is_manager_down(const UnreachedMember& member) {
  return member.failure && (member.failure->reason == wire::FAILURE_REASON_TIMEOUT ||
                            member.failure->reason == wire::FAILURE_REASON_UNREACHABLE);
}

std::set<LinkId> find_down_probes(const UnreachedMember& member) {
  std::set<LinkId> links;
  for (const LinkGap& gap : member.gaps) {
    if (gap.reason == wire::GAP_REASON_PROBE_DOWN) links.insert(gap.link);
  }
  return links;
}

bool has_outage(const UnreachedMember& member) {
  return is_manager_down(member) || !find_down_probes(member).empty();
}

}  // namespace

void RoundSender::inherit_state(const wire::IncidentFindings& findings,
                                std::vector<UnreachedMember> unreached) {
  if (std::ranges::any_of(unreached, &UnreachedMember::is_pending))
    preliminary_unreached_ = unreached;
  std::erase_if(unreached, [](const UnreachedMember& member) { return member.is_pending; });
  unreached_ = std::move(unreached);
  for (const UnreachedMember& member : unreached_) earlier_failed_members_.insert(member.asn);
  round_count_ = findings.round_count();
  sample_count_ = findings.used_sample_count();
}

void RoundSender::start_round(RoundRequest request, const WeightedSamples& samples,
                              OutcomeHandler on_outcome) {
  static auto& round_counter = get_counter("incident_rounds_total", "Alliance-wide rounds.");
  static auto& sample_counter = get_counter("incident_samples_total", "Samples sent in rounds.");
  auto result = std::make_shared<RoundResult>(local_asn_, samples);
  result->set_roster_member_count(roster_.get()->get_members().size());
  request.is_alliance_wide = true;
  for (const Member& member : roster_.get()->get_members()) {
    request.members.insert(request.members.end(), member.asn);
  }
  ++round_count_;
  sample_count_ += result->get_sample_count();
  round_counter.Increment();
  sample_counter.Increment(result->get_sample_count());
  send_round_query(std::move(request), std::move(result), std::move(on_outcome));
}

bool RoundSender::resume_round(RoundRequest request, OutcomeHandler on_outcome) {
  const std::optional<RoundOutcome> round = pacer_.take_incomplete_round();
  if (!round) return false;
  request.members = round->late_members;
  request.resumed_round = round;
  send_round_query(std::move(request), round->result, std::move(on_outcome));
  return true;
}

void RoundSender::send_status_query(RoundRequest request, OutcomeHandler on_outcome) {
  if (!pacer_.is_congested()) add_members_with_outage(request.members);
  send_query(std::move(request), std::make_shared<RoundResult>(local_asn_, WeightedSamples{}),
             std::move(on_outcome));
}

void RoundSender::add_members_with_outage(std::set<Asn>& members) {
  std::vector<Asn> candidates;
  for (const UnreachedMember& member : unreached_) {
    if (has_outage(member) && !members.contains(member.asn)) candidates.push_back(member.asn);
  }
  for (size_t count = std::min(candidates.size(), kMaxOutagesPerStatusQuery); count > 0; --count) {
    members.insert(candidates[next_outage_index_++ % candidates.size()]);
  }
}

void RoundSender::record_recoveries(const RoundOutcome& outcome) {
  if (outcome.start_time < latest_round_time_) return;
  for (const UnreachedMember& previous : unreached_) {
    if (!outcome.reports.contains(previous.asn)) continue;
    // A member that has only been late has missed no samples.
    if (outcome.start_time == latest_round_time_ && !earlier_failed_members_.contains(previous.asn))
      continue;
    const auto current = std::ranges::find(outcome.unreached, previous.asn, &UnreachedMember::asn);
    const std::set<LinkId> down_probes =
        current == outcome.unreached.end() ? std::set<LinkId>() : find_down_probes(*current);
    if (is_manager_down(previous) ||
        !std::ranges::includes(down_probes, find_down_probes(previous))) {
      has_new_recovery_ |= recovered_members_.insert(previous.asn).second;
    }
  }
}

bool RoundSender::has_only_outages() const {
  return std::ranges::all_of(unreached_, has_outage);
}

bool RoundSender::has_late_answer(Asn asn) const {
  const auto time = late_answer_times_.find(asn);
  return time != late_answer_times_.end() && time->second > latest_round_time_;
}

bool RoundSender::has_reached_majority() const {
  size_t reached_count = answer_count_;
  size_t silent_count = 0;
  for (const UnreachedMember& member : unreached_) {
    if (member.is_partial()) continue;
    ++(!is_round_final_ && has_late_answer(member.asn) ? reached_count : silent_count);
  }
  return reached_count > silent_count;
}

void RoundSender::send_round_query(RoundRequest request, std::shared_ptr<RoundResult> result,
                                   OutcomeHandler on_outcome) {
  is_round_outstanding_ = true;
  send_query(std::move(request), std::move(result),
             [this, on_outcome = std::move(on_outcome)](const RoundOutcome& outcome) {
               record_outcome(outcome);
               on_outcome(outcome);
             });
}

void RoundSender::send_query(RoundRequest request, std::shared_ptr<RoundResult> result,
                             OutcomeHandler on_outcome) {
  request.path_delays = path_delays_;
  request.min_timeout = pacer_.get_min_timeout();
  for (const UnreachedMember& member : unreached_) {
    // In a congested alliance, a member that timed out is more likely slow than dead. An outcome
    // that preceded a busy member's next refusal would end the backoff.
    if (member.failure && !recovered_members_.contains(member.asn) &&
        !has_late_answer(member.asn) &&
        !(pacer_.is_congested() && (member.failure->reason == wire::FAILURE_REASON_TIMEOUT ||
                                    shows_overload(*member.failure)))) {
      request.silent_members.insert(member.asn);
    }
  }
  run_query_round(
      loop_, requester_, std::move(request), std::move(result),
      guard_.wrap_callback([this, on_outcome = std::move(on_outcome)](const RoundOutcome& outcome) {
        record_recoveries(outcome);
        on_outcome(outcome);
      }));
}

bool RoundSender::has_recovered_responder(const RoundOutcome& outcome) const {
  return std::ranges::any_of(recovered_members_,
                             [&](Asn asn) { return outcome.reports.contains(asn); });
}

void RoundSender::record_outcome(const RoundOutcome& outcome) {
  if (outcome.is_preliminary) {
    preliminary_unreached_ = outcome.unreached;
    has_traced_recovery_ |= has_recovered_responder(outcome);
    return;
  }
  if (!outcome.is_update) {
    is_round_outstanding_ = false;
    preliminary_unreached_.reset();
  }
  pacer_.record_outcome(outcome);
  // Unless the next round awaits such a member, its answers stay one round behind.
  for (const UnreachedMember& member : unreached_) {
    if (outcome.reports.contains(member.asn)) late_answer_times_[member.asn] = loop_.now();
  }
  if (outcome.start_time < latest_round_time_) return;
  if (std::exchange(latest_round_time_, outcome.start_time) < outcome.start_time) {
    earlier_failed_members_.clear();
    for (const UnreachedMember& member : unreached_) earlier_failed_members_.insert(member.asn);
  }
  is_round_final_ = outcome.is_final;
  unreached_ = outcome.unreached;
  has_traced_recovery_ |= has_recovered_responder(outcome);
  recovered_members_.clear();
  answer_count_ = outcome.result->get_members().size();
}

}  // namespace bifrost
