// P1: an answer covers every member or lists those that it does not cover. A member is covered
// when it gave a verified answer with no gap. A link that is declared unprobed is not a gap.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/enum_names.h"
#include "trace/requester.h"

namespace bifrost {

// An interval in which one direction of a link may have carried packets that were not recorded.
struct LinkGap {
  LinkId link;
  Direction direction = wire::DIRECTION_IN;
  wire::GapReason reason = wire::GAP_REASON_PROBE_DOWN;
  WallTime start;
  WallTime end;
  double lost_fraction = 1;
};

// `reference` is the query's reference time on the local wall clock.
LinkGap make_link_gap(LinkId link, Direction direction, const wire::Gap& gap, WallTime reference);

struct UnreachedMember {
  Asn asn;
  std::optional<MemberFailure> failure;  // Absent: the member answered, and its matches count.
  std::vector<LinkGap> gaps;             // One per link, direction and reason.
  bool is_delayed = false;  // A slow path has extended its search beyond the retention window.
  bool is_pending = false;  // Its answer is not overdue yet. `failure` is a timeout.

  bool is_partial() const { return !failure; }
  // "pending", or the name of the FailureReason ("timeout", "busy", ...). For a partial answer:
  // "probe_down", "busy", "coverage_gap", "delayed" or "expired", the first that applies.
  std::string get_reason() const;
};

// Writes the API's form: {"asn", "reason", "partial"} and, where they apply, "detail",
// "retry_after_s" and "gaps".
void to_json(nlohmann::json& output, const UnreachedMember& member);

// Accumulates the outcome of one query, or of several that make up one trace.
class UnreachedTracker {
 public:
  // `reference` is the query's reference time on the local wall clock.
  void add_answer(Asn responder, const wire::QueryAnswer& answer, WallTime reference);
  void add_gap(Asn responder, LinkGap gap);
  void add_failures(const std::vector<MemberFailure>& failures);
  // Records that some packets are older than every bucket of the member.
  void add_expired(Asn asn) { members_[asn].asn = asn; }
  // Attributes the member's expired intervals to a slow path. Call it after adding its gaps.
  void mark_delayed(Asn asn) {
    if (const auto member = members_.find(asn); member != members_.end())
      member->second.is_delayed = true;
  }

  // Sorted by ASN.
  std::vector<UnreachedMember> get_members() const;

 private:
  std::map<Asn, UnreachedMember> members_;
};

}  // namespace bifrost
