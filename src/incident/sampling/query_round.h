// Sends one query of an incident and decides when its answers may be evaluated.
//
// A round is evaluated when it is complete or its answers have stopped arriving, and again after
// each later answer. Before that, it may have preliminary outcomes: matches on an edge link are
// evidence that no other answer can refute. A later answer can only show that the entry is a
// reentry. See journal/early-naming.md.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "common/event_loop.h"
#include "evidence/round_result.h"
#include "incident/sampling/path_delay_check.h"
#include "packet/traffic_filter.h"
#include "trace/unreached.h"

namespace bifrost {

struct RoundOutcome {
  TimePoint start_time;  // Of the round's first query.
  TimePoint query_time;  // Of this query, which is later if it resumes the round.
  TimePoint last_answer_time;
  TimePoint end_time;
  TimePoint deadline;
  std::shared_ptr<const std::vector<TrafficFilter>> filters;  // As in the request.
  std::shared_ptr<RoundResult> result;
  std::map<Asn, wire::EnforcementReport> reports;  // Of the answers since the previous outcome.
  // Of the same answers. A member without results has no element.
  std::map<Asn, google::protobuf::RepeatedPtrField<wire::FlowLinkResult>> flow_links;
  bool has_headers = false;                // The query asked the sampled links for theirs.
  std::vector<UnreachedMember> unreached;  // Includes the overdue members.
  // Members that have a route but timed out or were busy. Empty unless `is_final`.
  std::set<Asn> late_members;
  // A quarter of the responses were late or busy. A dead member does not respond at all.
  bool is_slow = false;
  // Packets took longer than the search window allowed, so the paths are incomplete. A new round
  // with the same PathDelayTable has a wider one.
  bool has_short_window = false;
  // A regular outcome follows. Until then, the members that are awaited are pending in `unreached`.
  bool is_preliminary = false;
  bool is_update = false;  // The query has had a regular outcome before.
  bool is_final = false;   // The query has no further outcome.
};

enum class PreliminaryOutcomes {
  kNone,
  kForCompletePaths,  // Once every member from which samples came has answered or has no route.
  kForEachEntry,      // Also soon after each answer with an entry.
};

struct RoundRequest {
  std::string incident_id;
  wire::Priority priority = wire::PRIORITY_LATER_ROUND;
  std::vector<TrafficFilter> filters;  // To be counted. The incident's own is first.
  std::optional<wire::SettingsVersion> settings_version;
  std::optional<wire::LimitRequest> limit_request;
  std::optional<wire::Subscription> subscription;
  std::set<Asn> members;
  bool is_alliance_wide = false;  // `members` is the whole roster.
  PreliminaryOutcomes preliminary_outcomes = PreliminaryOutcomes::kNone;
  std::set<Asn> silent_members;  // Not waited for.
  Duration min_timeout{};        // Extends the usual timeout, and the waits in proportion.
  std::shared_ptr<PathDelayTable> path_delays = std::make_shared<PathDelayTable>();
  // The final outcome of the round that this query resumes; `members` are its late members.
  std::optional<RoundOutcome> resumed_round;
};

// `on_outcome` runs at least once, never during the call. Until the next one, `result` only
// gains answers.
void run_query_round(EventLoop& loop, Requester& requester, RoundRequest request,
                     std::shared_ptr<RoundResult> result,
                     std::function<void(const RoundOutcome&)> on_outcome);

}  // namespace bifrost
