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

}  // namespace
}  // namespace bifrost
