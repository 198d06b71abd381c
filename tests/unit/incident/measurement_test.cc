#include "incident/sampling/measurement.h"

#include <gtest/gtest.h>

#include "evidence/entries.h"
#include "packet/packet_builder.h"
#include "tests/unit/evidence/test_rounds.h"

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

// One SYN in 10 is a sample, and one in 100 has an outcome.
TEST(MeasurementTest, ExpectedHandshakeCountFollowsTheSamplingRateOfTheHandshakes) {
  Measurement inbound;
  Measurement outbound;
  inbound.samples.duration = 3s;
  const auto make_syn = [](uint32_t number) {
    return Sample{build_digest_input({.tcp_sequence = number})};
  };
  for (const uint32_t number : make_range(0, 40))
    inbound.samples.add_sample(make_syn(number), {.weight = 10});
  for (const uint32_t number : make_range(40, 200)) {
    outbound.samples.add_sample(make_syn(number),
                                {.handshake = Handshake::kIncomplete, .handshake_weight = 100});
  }
  replace_handshakes(outbound, inbound);
  wire::QueryAnswer answer;
  add_matches(add_edge_link(answer, "small"), 1, make_range(0, 40));
  add_matches(add_edge_link(answer, "flooded"), 1, make_range(40, 200));
  const auto round = std::make_shared<RoundResult>(Asn{1}, inbound.samples);
  round->add_answer(Asn{2}, answer);
  EvidenceWindow window;
  window.add_round(round);
  const TrafficGroup group{.filter = {.vector = wire::VECTOR_TCP_SYN}};
  const ConfirmedEntry entry = find_entries(window, {&group, 1}).entries.at(1);
  ASSERT_EQ(entry.key.link.id.value, "small");
  EXPECT_NEAR(entry.traffic[0].expected_handshake_count, 4, 0.01);
}

}  // namespace
}  // namespace bifrost
