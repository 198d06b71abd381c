// What tells a flood from legitimate traffic in promises L2 to L4: header values, earlier peaks and
// handshakes. docs/promises.md defines the terms.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

// True if all packets of `flow` share a value that no packet of `others` has: the protocol and
// flags, a port, the length, the TCP window, the TTL, or membership in a few source prefixes.
bool has_distinct_value(const TrafficTruth& traffic, const FlowSpec& flow,
                        const std::vector<const FlowSpec*>& others);
// The same for a flood, against all legitimate traffic to the network in which it ends.
bool has_header_value(const GroundTruth& truth, const FlowSpec& flood);
// Also true for a flood that repeats packets, whose random values the checker does not know.
bool may_have_header_value(const GroundTruth& truth, const FlowSpec& flood);

// True if the router of `asn` has client classes, and handshakes show both `client` and `floods`.
bool can_use_classes(const Scenario& scenario, Asn asn, const FlowSpec& client,
                     const Selection& floods);
// True if no packet of `floods` falls in the class of retransmitted SYNs.
bool sends_each_packet_once(const Selection& floods);
// True if hardly any packet of `floods` falls in the class of verified sources.
bool has_random_sources(const Selection& floods);

// Returns when the first flood to `destination` began, or kNever.
double find_flood_start(const GroundTruth& truth, const Prefix& destination);
// Returns when the first alert for `destination` was sent, or kNever.
double find_first_alert_time(const Scenario& scenario, const Prefix& destination);
// Returns the time before which traffic to `destination` counts as earlier.
double find_history_end(const GroundTruth& truth, const Prefix& destination);

// Returns the times before `to_s` that `probe` recorded and still holds at `time_s`.
TimeSet find_recorded_times(const GroundTruth& truth, const NodeId& probe, double to_s,
                            double time_s);
// True if those before `flood_start_s` sum to 10 s.
bool has_history(const GroundTruth& truth, const NodeId& probe, double flood_start_s,
                 double time_s);
// Returns the earlier peak of L2 and L3 for the legitimate `parts`, as `probe` holds it at
// `time_s`.
double compute_earlier_peak(const GroundTruth& truth, const Selection& parts, const NodeId& probe,
                            const Prefix& destination, double time_s);

// Returns the probes of `asn` that `stream` passes.
std::vector<NodeId> list_probes(const Scenario& scenario, const Stream& stream, Asn asn);

// How far a count of independent packets may be from its mean, at three standard deviations.
inline double compute_counting_error(double count) {
  return 3 * std::sqrt(std::max(0.0, count)) + 1;
}

}  // namespace bifrost::lab
