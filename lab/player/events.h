// Parts of history events that the lab's player and the deterministic simulation both produce.
#pragma once

#include <set>

#include "lab/player/api_client.h"
#include "lab/router/packet.h"

namespace bifrost::lab {

enum class FaultPhase { kSnapshot, kBegin, kEnd };

Json describe_fault_step(const FaultSpec& fault, FaultPhase phase);
// True if the probe's seal acknowledgment is recorded before `fault` begins.
bool needs_seal_event(const FaultSpec& fault);
// Returns the fields of a "seal" event, if the response to GET /v1/probes has an acknowledgment.
// `start_time` is the scenario's start on the responding manager's clock.
std::optional<Json> describe_seal(const NodeId& probe, const Json& response, WallTime start_time);

// Replaces `summary` by that of `incident`. If it changed, an "incident" event is due.
bool update_summary(std::multiset<std::string>& summary, const Json& incident);

// Returns the fields of a "read" event, which keeps only a few fields of the incident.
Json describe_read(const AlertSpec& alert, Exchange exchange);

// Returns the fields of a "timeline" event for `timeline`, from GET /v1/incidents/ID/timeline.
// `start_time` is the scenario's start on the responding manager's clock.
Json describe_timeline(const AlertSpec& alert, const Json& timeline, WallTime start_time);

// Returns the body of its request.
Json encode_override(const OverrideSpec& choice);

struct LeaseRequest {
  HttpRequest request;
  Json event_fields;  // Of its "action" event.
};

// Returns one request for each lease in `response`, from GET /v1/leases, that the action applies
// to.
std::vector<LeaseRequest> list_lease_requests(const Scenario& scenario, size_t action_index,
                                              const Json& response);

Json describe_trace(const Scenario& scenario, size_t trace_index, std::span<const Packet> packets);

// Returns a pcap file of packets that were never sent.
std::string build_query_capture(const Scenario& scenario, size_t load_index, WallTime capture_time,
                                Random& random);
Json describe_query(const Scenario& scenario, size_t load_index, Exchange exchange);

}  // namespace bifrost::lab
