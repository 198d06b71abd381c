// The last of the three functions that decide on a limit. It judges one group of the traffic on one
// link, from that link's samples and counts and the victim's figures alone. The ingress calls it
// for an order that travels with a query, and the victim to name entries and to renew limits.
// docs/evidence.md states the rules in words.
#pragma once

#include <cmath>
#include <optional>

#include "profile/labels.h"
#include "proto/incident.pb.h"

namespace bifrost {

// The part of a flood that is tolerated unless the operator states a rate.
inline constexpr double kDefaultToleratedFraction = 0.005;
inline constexpr double kMinFloodPps = 5;
// Linux retransmits a SYN in each of the first 4 seconds without an answer.
inline constexpr double kMaxSynsPerDelayedClient = 5;
// Two probes measure the same peak over different seconds, and with different sampling errors.
inline constexpr double kMaxPeakRatio = 1.2;

// One group's traffic on one link.
struct LinkTraffic {
  uint32_t sample_count = 0;
  uint32_t complete_count = 0;
  uint32_t incomplete_count = 0;
  // How many known handshakes the link would have if its SYNs were answered like the others.
  double expected_handshake_count = 0;
  double expected_false_matches = 0;  // Of all samples that were looked up on the link.
  // What the samples imply, which is after any limit. Both are 0 if their weights are relative.
  double delivered_pps = 0;
  double client_pps = 0;          // Of the SYNs whose handshakes complete.
  double transit_client_pps = 0;  // The same for other entries' SYNs that cross the link.
  double unserved_pps = 0;        // Of SYNs to many addresses or ports that answer no SYN.
  double answered_pps = 0;        // The part of `delivered_pps` on whose flows the victim sends.
  double proven_pps = 0;  // Beside `delivered_pps`: proven packets that the filter matches too.
  // The probe's counts, which are before any limit. Both are 0 if unknown.
  double offered_pps = 0;
  double peak_pps = 0;         // Of the retention window.
  bool is_peak_stale = false;  // It precedes the samples, which therefore cannot confirm it.
  double recent_peak_pps = 0;  // Replaces a stale peak.
  // The peak of a count that covers this traffic and its samples' time. Samples can overstate a
  // link: a backlog compresses them, and identical packets match on every link that carries one.
  double max_pps = INFINITY;
  std::optional<double> ceiling_pps;
  double silent_ceiling_pps = 0;  // What the sampling error alone makes of a ceiling on this link.
  bool reaches_victim_probes = false;  // For relative weights: the victim's samples have the link.
  bool has_transit = false;            // The ceiling also covers packets that the counts leave out.
  // The incomplete handshakes are too old or too persistent to be those of delayed ACKs.
  bool has_final_handshakes = false;
  bool has_censored_syns = false;           // See SampleDetail::is_censored.
  bool has_retransmissions = false;         // See shows_retransmissions().
  bool has_retransmitted_failures = false;  // See shows_retransmitted_failures().
  bool has_stalled_handshakes = false;      // See shows_stalled_handshakes().
  // The sums over all groups with the same plain filter. See sum_vector_traffic().
  uint32_t vector_sample_count = 0;
  uint32_t vector_handshake_count = 0;
  uint32_t vector_complete_count = 0;
  double vector_client_pps = 0;
  // Of `answered_pps`. Absent if that is unknown, or a group's SYNs are retransmitted.
  std::optional<double> vector_answered_pps;
  double link_client_pps = 0;  // The sum over all groups.
  // The same over the time of all samples, of which the newest have no outcomes yet.
  double sampled_client_pps = 0;

  void add_sample(Handshake handshake, double weight_pps, double handshake_weight_pps);
  uint32_t get_handshake_count() const { return complete_count + incomplete_count; }
  // The rate at the samples' time, erring low.
  double get_rate_pps() const;
};

// Completes `client_pps` and sets the vector sums of one link.
// `traffic` has one element per group.
void sum_vector_traffic(std::span<const TrafficGroup> groups, std::span<LinkTraffic> traffic);

// Sets `vector_answered_pps`, once `answered_pps` is known.
void sum_vector_answers(std::span<const TrafficGroup> groups, std::span<LinkTraffic> traffic);

struct FloodFigures {
  double victim_pps = 0;  // The recent peak at the victim's own probes.
  double flood_pps = 0;   // The same before the limits, which rests on other members' counts.
  std::optional<double> tolerated_pps;  // The operator's.
  std::optional<double> capacity_pps;   // What the victim can serve of the inseparable floods.
  std::optional<double> answered_pps;   // The capacity that the victim's answers suggest.
  double signature_pps = 0;  // The part of `flood_pps` that rules with a signature remove.

  // Less than this is scanning or noise, and condemns no link. No other member can raise it.
  double get_negligible_pps() const;
};

// What the link's back end can enforce.
struct RuleLayers {
  bool has_signature = false;  // The group's filter.
  bool has_verified_class = false;
  bool has_retransmitted_class = false;
};

struct LimitDecision {
  wire::Verdict verdict = wire::VERDICT_UNDECIDED;
  wire::VerdictReason reason = wire::VERDICT_REASON_TOO_FEW_LABELS;
  // The rule, also for the other verdicts, because a lease may exist or an operator may order one.
  TrafficFilter filter;
  double rate_pps = 0;
  double verified_pps = 0;
  double retransmitted_pps = 0;
  double flood_threshold_pps = 0;  // A higher count of the rule's match shows that the flood lasts.
  // Classes hide a flood from the handshakes, and clients can hide it in the counts. With this in
  // place of `rate_pps`, the handshakes show whether it lasts. 0 for other rules.
  double probing_pps = 0;
  bool is_provisional = false;  // The handshakes or the ceiling that the rule needs are missing.

  bool is_flood() const { return verdict == wire::VERDICT_FLOOD; }
  bool has_classes() const { return verified_pps > 0 || retransmitted_pps > 0; }
  bool operator==(const LimitDecision&) const = default;
};

// True if enough handshakes are known, and no more of them fail than congestion explains.
bool completes_handshakes(const LinkTraffic& traffic);

// True if the destination's usual clients could send `syn_pps`, with `syns_per_client` SYNs each.
bool may_be_usual_clients(const TrafficGroup& group, double syn_pps, double syns_per_client);

LimitDecision decide_limit(const LinkTraffic& traffic, const TrafficGroup& labelled_group,
                           const FloodFigures& figures, const RuleLayers& layers);

}  // namespace bifrost
