// What the victim's probes report at one time, combined over the links that carry its traffic.
#pragma once

#include "evidence/sample_set.h"
#include "profile/labels.h"
#include "proto/incident.pb.h"
#include "proto/probe.pb.h"

namespace bifrost {

// What the victim's services send in answer to each Vector, whether the requests are forged or not.
// 0 if no probe sees it.
struct AnswerRates {
  std::array<double, wire::Vector_ARRAYSIZE> pps{};
  std::array<double, wire::Vector_ARRAYSIZE> peak_pps{};  // Of the retention window.
};

// Reported only with samples.
struct VictimProfile {
  NormalTraffic normal;
  AnswerRates answers;
  std::optional<double> peak_answered_pps;
  std::optional<double> completed_pps;
  std::optional<double> usual_completed_pps;
  bool was_saturated = false;  // The victim has left SYNs unanswered in this measurement.
  // The highest `peak_answered_pps` since the latest measurement that had `was_saturated`.
  std::optional<double> saturation_pps;

  void update_saturation(std::optional<double> previous_saturation_pps);
  // The rate of SYNs that the victim is assumed to serve.
  std::optional<double> estimate_capacity_pps() const;
};

struct Measurement {
  bool is_available = false;  // At least one probe answered.
  bool is_complete = false;   // No traffic to the victim bypassed the probes that answered.
  double offered_pps = 0;
  double packet_count = 0;  // Behind offered_pps.
  double peak_pps = 0;
  WeightedSamples samples;
  std::optional<VictimProfile> profile;
  double offered_bps = 0;  // The IP packets of offered_pps. Probes before revision 2 add nothing.
  // For an earlier interval: the samples are inbound ones, and lack what arrived on unprobed links.
  // The next measurement of that interval has the outbound ones.
  bool lacks_outbound_samples = false;
  // The shortest of the probes with traffic. See RateReport::counted_ms.
  std::optional<Duration> counted_duration;
};

bool is_valid_response(const wire::SampleResponse& response);

// These convert what the probes have learned. `normal` must have ceilings.
wire::HeldProfile encode_held_profile(const NormalTraffic& normal);
std::optional<NormalTraffic> decode_held_profile(const wire::HeldProfile& message);

// Removes what `rules` match from the samples and from the current rate. The
// answered SYNs stay, because they passed.
void remove_limited_traffic(std::span<const TrafficFilter> rules, wire::SampleResponse& response);

// Returns the time whose ACKs some link's probe may not have read. Handshakes that await them are
// left to a later measurement. 0 if one link has all traffic, because its probe allows for that.
Duration get_max_ack_lag(std::span<const wire::SampleResponse* const> responses);

struct SampleSelection {
  size_t max_count = 0;
  Duration duration{};           // Of the sampled interval.
  TimePoint handshake_end_time;  // Later handshakes are left to the next measurement.
  // A rule lies between the probes and the victim, so the answered SYNs are no uniform sample.
  bool precedes_limit = false;
};

// `responses` are valid. The samples include the answered SYNs, which an overwhelmed victim's
// uniform sample would hardly contain.
Measurement combine_responses(std::span<const wire::SampleResponse* const> responses,
                              const SampleSelection& selection);

// Returns the rate of the SYNs that the valid `response` shows as answered and not acknowledged.
double estimate_incomplete_pps(const wire::SampleResponse& response);

// Replaces the handshakes of `measurement` with those of `source`, which is from a later point on
// the same packets' path. The added samples represent no further packets.
void replace_handshakes(const Measurement& source, Measurement& measurement);

}  // namespace bifrost
