#include "incident/measurement.h"

#include <gtest/gtest.h>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

TEST(MeasurementTest, RateLosesThePartThatRulesMatch) {
  std::vector<Sample> samples;
  for (uint16_t index = 0; index < 100; ++index) {
    const uint16_t port = index < 75 ? 80 : 443;
    samples.push_back({build_digest_input({.destination_port = port, .tcp_sequence = index})});
  }
  wire::SampleResponse response;
  *response.mutable_samples() = encode_sample_batch(samples, {}, 0s, 0s);
  response.set_offered_count(3000);
  response.mutable_rates()->set_offered_pps(1000);
  const TrafficFilter rule{.vector = wire::VECTOR_TCP_SYN, .destination_port = 80};
  remove_limited_traffic({&rule, 1}, response);
  EXPECT_EQ(response.offered_count(), 750);
  EXPECT_EQ(response.rates().offered_pps(), 250);
}

// SYNs arrive at 750 pps, and at 5,000 pps in the last `growth_duration`. The samples cover 3 s,
// and the handshakes the ages from 0.5 to 4 s, without those in `gap_ages`.
bool detect_saturation(Duration growth_duration, int answer_stride,
                       std::pair<Duration, Duration> gap_ages = {}) {
  std::vector<Sample> syns;
  std::vector<Sample> answered;
  const TimePoint end{1h};
  uint32_t index = 0;
  for (Duration age{}; age < 4s; age += age < growth_duration ? 200us : 1333us) {
    const Sample syn{build_digest_input({.tcp_sequence = ++index}), end - age};
    if (age < 3s) syns.push_back(syn);
    if (age > 500ms && index % answer_stride == 0 &&
        (age < gap_ages.first || age > gap_ages.second))
      answered.push_back(syn);
  }
  wire::SampleResponse response;
  *response.mutable_samples() = encode_sample_batch(select_evenly(syns, 2048), end, 0s, 0s);
  response.set_offered_count(syns.size());
  wire::HandshakeReport& report = *response.mutable_handshakes();
  *report.mutable_samples() = encode_sample_batch(select_evenly(answered, 2048), end, 0s, 0s);
  const Duration known_duration = 3500ms - (gap_ages.second - gap_ages.first);
  report.set_known_ms(to_milliseconds(known_duration));
  report.set_answered_pps(static_cast<double>(answered.size()) / to_seconds(known_duration));
  return combine_responses(std::array{&std::as_const(response)}, {2048, 3s}).profile->was_saturated;
}

TEST(MeasurementTest, GrowingFloodDoesNotSaturateAVictimThatAnswersEverySyn) {
  for (Duration growth_duration{}; growth_duration < 4s; growth_duration += 250ms) {
    SCOPED_TRACE(to_milliseconds(growth_duration));
    EXPECT_FALSE(detect_saturation(growth_duration, 1));
    EXPECT_FALSE(detect_saturation(growth_duration, 1, {1s, 2s}));
    EXPECT_TRUE(detect_saturation(growth_duration, 2));
  }
}

}  // namespace
}  // namespace bifrost
