#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class LongSyncIntervalTest : public ProbeTest {
 protected:
  static constexpr Duration kSyncInterval = 4s;

  LongSyncIntervalTest() {
    store_options_.sync_interval = options_.status_interval = kSyncInterval;
  }

  wire::ProbeStatus wait_for_status() {
    statuses_.clear();
    for (int step = 0; step < 1000 && statuses_.empty(); ++step) loop_.run_for(10ms);
    return statuses_.at(0).probe_status();
  }

  std::vector<wire::Envelope>& statuses_ = received_[wire::Envelope::kProbeStatus];
};

TEST_F(LongSyncIntervalTest, SendsOneStatusPerSync) {
  add_flow({syn_flow_.spec, 100});
  loop_.run_for(3 * kSyncInterval);
  statuses_.clear();
  loop_.run_for(5 * kSyncInterval);
  EXPECT_EQ(statuses_.size(), 5);
  const TimePoint sealed_through(Duration(wait_for_status().sealed_through_ns()));
  EXPECT_LT(loop_.now() - sealed_through, 500ms);
}

TEST_F(LongSyncIntervalTest, ReportsTheBitRateOfAllDestinations) {
  add_flow({make_spec("203.0.113.1", wire::VECTOR_UDP), 20'000}).spec.payload_size = 972;
  loop_.run_for(3s);
  EXPECT_NEAR(wait_for_status().outbound_bps(), 160e6, 8e6);
}

TEST_F(LongSyncIntervalTest, ReportsADisconnectedInputBeforeTheNextSync) {
  wait_for_status();
  const TimePoint start = loop_.now();
  for (const Direction direction : kDirections) {
    store_->add_gap(direction, {wire::GAP_REASON_INPUT_DISCONNECTED, start, start + kSyncInterval});
  }
  EXPECT_FALSE(wait_for_status().is_recording());
  EXPECT_LT(loop_.now() - start, 1100ms);
}

TEST_F(LongSyncIntervalTest, PowerLossKeepsAcknowledgedPacketsAndMakesTheOthersUnknown) {
  add_flow({syn_flow_.spec, 100});
  const auto acknowledged = record_packets(syn_flow_, 50);
  loop_.run_for(kSyncInterval);
  ASSERT_GT(TimePoint(Duration(wait_for_status().sealed_through_ns())), acknowledged.front().time);
  const auto unacknowledged = record_packets(syn_flow_, 5);
  loop_.run_for(2s);
  disk_->lose_power();
  start_probe(1s);
  EXPECT_EQ(count_matches(look_up(acknowledged)), 50);
  EXPECT_EQ(count_unknown(look_up(unacknowledged)), 5);
}

}  // namespace
}  // namespace bifrost
