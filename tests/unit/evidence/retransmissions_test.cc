#include "evidence/retransmissions.h"

#include <gtest/gtest.h>

#include <random>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

// A link has 1,000 SYNs a second. Each client sends its SYN twice, 1 s apart.
class RetransmittedFractionTest : public testing::Test {
 protected:
  static double bound_fraction(double client_fraction, double sampled_fraction, Duration duration) {
    std::mt19937_64 random(1);
    const auto draw_chance = [&](double chance) {
      return std::bernoulli_distribution(chance)(random);
    };
    std::vector<Sample> samples;
    const auto send_syn = [&](uint32_t number, Duration time) {
      if (time < 0s || time > duration || !draw_chance(sampled_fraction)) return;
      samples.push_back({build_digest_input({.tcp_sequence = number, .tcp_flags = kTcpFlagSyn}),
                         TimePoint(time)});
    };
    uint32_t number = 0;
    for (Duration time = -1s; time < duration; time += 2ms) {
      const bool is_client = draw_chance(client_fraction);
      send_syn(++number, time);
      send_syn(is_client ? number : ++number, time + 1s);
    }
    return bound_retransmitted_fraction(samples, 1000);
  }
};

TEST_F(RetransmittedFractionTest, ClientsAreCoveredAtEverySamplingRate) {
  for (const double sampled_fraction : {1.0, 0.3, 0.05, 0.005})
    EXPECT_GE(bound_fraction(1, sampled_fraction, 10s), 0.99) << sampled_fraction;
}

TEST_F(RetransmittedFractionTest, FloodBesideClientsIsExcluded) {
  EXPECT_NEAR(bound_fraction(0.2, 1, 10s), 0.23, 0.04);
  EXPECT_NEAR(bound_fraction(0.2, 0.3, 10s), 0.3, 0.1);
  EXPECT_LT(bound_fraction(0, 0.3, 10s), 0.02);
}

TEST_F(RetransmittedFractionTest, ShortIntervalShowsNothing) {
  EXPECT_EQ(bound_fraction(0, 1, 4s), 1);
}

}  // namespace
}  // namespace bifrost
