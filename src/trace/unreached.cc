#include "trace/unreached.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace bifrost {
namespace {

// Gaps with the same link, direction and reason merge into the interval that spans them.
void merge_gap(std::vector<LinkGap>& gaps, LinkGap gap) {
  const auto existing = std::ranges::find_if(gaps, [&](const LinkGap& other) {
    return other.direction == gap.direction && other.reason == gap.reason && other.link == gap.link;
  });
  if (existing == gaps.end()) {
    gaps.push_back(std::move(gap));
    return;
  }
  existing->start = std::min(existing->start, gap.start);
  existing->end = std::max(existing->end, gap.end);
  existing->lost_fraction = std::max(existing->lost_fraction, gap.lost_fraction);
}

}  // namespace

LinkGap make_link_gap(LinkId link, Direction direction, const wire::Gap& gap, WallTime reference) {
  return {.link = std::move(link),
          .direction = direction,
          .reason = gap.reason(),
          .start = reference - std::chrono::milliseconds(gap.start_age_ms()),
          .end = reference - std::chrono::milliseconds(gap.end_age_ms()),
          .lost_fraction = gap.lost_fraction()};
}

std::string UnreachedMember::get_reason() const {
  if (is_pending) return "pending";
  if (failure) return to_string(failure->reason);
  const auto count_gaps = [&](wire::GapReason reason) {
    return std::ranges::count(gaps, reason, &LinkGap::reason);
  };
  if (count_gaps(wire::GAP_REASON_PROBE_DOWN) > 0) return "probe_down";
  if (count_gaps(wire::GAP_REASON_BUSY) > 0) return "busy";
  if (count_gaps(wire::GAP_REASON_EXPIRED) < std::ssize(gaps)) return "coverage_gap";
  return is_delayed ? "delayed" : "expired";
}

void to_json(nlohmann::json& output, const UnreachedMember& member) {
  output = {
      {"asn", member.asn.value}, {"reason", member.get_reason()}, {"partial", member.is_partial()}};
  if (member.failure && !member.failure->detail.empty()) output["detail"] = member.failure->detail;
  if (member.failure && member.failure->reason == wire::FAILURE_REASON_BUSY) {
    output["retry_after_s"] = to_seconds(member.failure->retry_after);
  }
  for (const LinkGap& gap : member.gaps) {
    output["gaps"].push_back({{"link", gap.link.value},
                              {"direction", to_string(gap.direction)},
                              {"reason", to_string(gap.reason)},
                              {"start_unix_s", to_unix_seconds(gap.start)},
                              {"end_unix_s", to_unix_seconds(gap.end)},
                              {"lost_fraction", gap.lost_fraction}});
  }
}

void UnreachedTracker::add_answer(Asn responder, const wire::QueryAnswer& answer,
                                  WallTime reference) {
  for (const wire::LinkResult& link : answer.links()) {
    for (const wire::DirectionResult& result : link.results()) {
      for (const wire::Gap& gap : result.gaps()) {
        add_gap(responder, make_link_gap({link.link()}, result.direction(), gap, reference));
      }
    }
  }
}

void UnreachedTracker::add_gap(Asn responder, LinkGap gap) {
  UnreachedMember& member = members_[responder];
  member.asn = responder;
  merge_gap(member.gaps, std::move(gap));
}

void UnreachedTracker::add_failures(const std::vector<MemberFailure>& failures) {
  for (const MemberFailure& failure : failures) {
    UnreachedMember& member = members_[failure.asn];
    member.asn = failure.asn;
    member.failure = failure;
  }
}

std::vector<UnreachedMember> UnreachedTracker::get_members() const {
  std::vector<UnreachedMember> members;
  members.reserve(members_.size());
  for (const auto& [asn, member] : members_) members.push_back(member);
  return members;
}

}  // namespace bifrost
