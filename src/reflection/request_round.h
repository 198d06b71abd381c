// Samples the packets of a source-keyed filter at some members, and traces them. The victim's own
// member takes part in both steps: its samples are the victim's real queries, and its digests tell
// those from forged requests.
//
// Summaries cannot prune a lookup by source, so the trace goes only to the members that returned
// samples, and from there upstream along the matches.
#pragma once

#include "incident/sampling/query_round.h"
#include "incident/scheduling/round_scheduler.h"
#include "reflection/source_responder.h"

namespace bifrost {

struct RequestRoundSpec {
  std::string incident_id;
  wire::Priority priority = wire::PRIORITY_LATER_ROUND;
  std::vector<TrafficFilter>
      filters;                    // To be counted. The first is sampled, and contains the rest.
  std::set<Asn> sampled_members;  // Beside the local one.
  std::set<Asn> traced_members;   // Are asked even if they return no sample.
  std::set<Asn> awaited_members;  // The trace waits for their samples, if they are sampled.
  Duration max_sample_age{};
  size_t max_sample_count = kMaxOwnSourceSampleCount;  // Of each member.
  std::shared_ptr<PathDelayTable> path_delays = std::make_shared<PathDelayTable>();
};

struct RequestOutcome {
  TimePoint query_time;  // Of the latest query.
  std::shared_ptr<const std::vector<TrafficFilter>> filters;
  // The samples that the local member took are labelled FlowLabel::kProven.
  std::shared_ptr<const RoundResult> result;
  std::map<Asn, wire::EnforcementReport> reports;  // Of the answers since the previous outcome.
  std::vector<UnreachedMember> unreached;
  std::set<Asn> sampled_members;  // As in the request, and the local one.
  std::set<Asn> late_members;     // They returned samples after the trace had begun.
  std::set<Asn> silent_members;   // Sampled, but neither answered nor rejected so far.
  // Traced, but they have a gap or have failed to answer.
  std::set<Asn> incomplete_members;
  bool has_remote_samples = false;
  bool is_own_sampling_complete = false;
  bool has_pending_query = false;  // The first outcome of a query further upstream is due.
  bool is_final = false;
};

// `on_outcome` runs at least once, never during the call.
void run_request_round(const DriverEnvironment& environment, RequestRoundSpec spec,
                       std::function<void(const RequestOutcome&)> on_outcome);

}  // namespace bifrost
