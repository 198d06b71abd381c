#include <gmock/gmock.h>

#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FloodDetectorTest : public ProbeTest {
 protected:
  FloodDetectorTest() { options_.detector.default_threshold = {1000}; }

  // Runs for `duration` and returns the filters of the alerts sent meanwhile.
  std::vector<std::string> collect_alerts(Duration duration = 4s) {
    loop_.run_for(duration);
    std::vector<std::string> filters;
    for (const auto& message : std::exchange(received_[wire::Envelope::kFloodAlert], {})) {
      filters.push_back(to_string(from_wire(message.flood_alert().filter()).value()));
    }
    return filters;
  }
};

TEST_F(FloodDetectorTest, NamesTheHostAndRepeatsUntilTheFloodEnds) {
  add_flow({make_spec("198.18.0.0"), 500, kOut, 256});
  Flow& flood = add_flow({make_spec(kVictim), 3000});
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
  EXPECT_EQ(collect_alerts(20 * FloodDetector::kRepeatInterval).size(), 20);
  flood.pps = 0;
  collect_alerts(1s);
  EXPECT_THAT(collect_alerts(20s), IsEmpty());
}

TEST_F(FloodDetectorTest, FindsFloodsSpreadOverASubnetOrAPrefix) {
  add_flow({make_spec("198.18.0.0"), 3000, kOut, 1 << 16});
  add_flow({make_spec("2001:db8:7::", wire::VECTOR_ICMP), 3000, kOut, 1000});
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.0/16", "icmp to 2001:db8:7::/48"));
}

TEST_F(FloodDetectorTest, NamesTheDominantHostOfASubnet) {
  const CounterWatcher alert_counter("probe_flood_alerts_total");
  add_flow({make_spec("198.18.0.0"), 150, kOut, 256});
  add_flow({make_spec(kVictim), 950});
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
  EXPECT_EQ(alert_counter.get_increase(), 1);
}

TEST_F(FloodDetectorTest, IgnoresBulkVectorsInboundTrafficAndForeignPrefixes) {
  add_flow({make_spec(kVictim, wire::VECTOR_TCP_ACK), 5000});
  add_flow({make_spec(kVictim, wire::VECTOR_UDP), 5000});
  add_flow({make_spec(kVictim), 5000, kIn});
  add_flow({make_spec("198.19.0.1"), 5000});
  EXPECT_THAT(collect_alerts(10s), IsEmpty());
}

TEST_F(FloodDetectorTest, IgnoresAShortBurst) {
  record_packets(syn_flow_, 20'000);
  EXPECT_THAT(collect_alerts(10s), IsEmpty());
}

TEST_F(FloodDetectorTest, IgnoresARateThatWasAlwaysHighUnlessThresholdsAreAbsolute) {
  add_flow({make_spec(kVictim), 3000});
  start_probe();
  EXPECT_THAT(collect_alerts(90s), IsEmpty());
  options_.detector.min_increase_factor = 0;
  start_probe();
  EXPECT_THAT(collect_alerts(), ElementsAre("tcp_syn to 198.18.0.1/32"));
}

TEST_F(FloodDetectorTest, AppliesTheMostSpecificThreshold) {
  options_.detector.thresholds = {{*parse_prefix(kVictim), std::nullopt, {10'000}},
                                  {*parse_prefix("198.18.8.0/21"), wire::VECTOR_UDP, {200}}};
  start_probe();
  add_flow({make_spec(kVictim), 5000});
  add_flow({make_spec("198.18.8.0", wire::VECTOR_UDP), 400, kOut, 2048});
  add_flow({make_spec("198.18.16.1", wire::VECTOR_UDP), 400});
  EXPECT_THAT(collect_alerts(), ElementsAre("udp to 198.18.8.0/21"));
}

}  // namespace
}  // namespace bifrost
