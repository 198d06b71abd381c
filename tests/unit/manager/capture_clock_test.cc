#include "manager/capture_clock.h"

#include <gtest/gtest.h>

#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

// One probe, with a fixed wall clock offset.
struct OffsetTransport final : Transport {
  OffsetTransport() : Transport({{1}, Role::kManager, "0"}) {}
  bool send(const NodeId&, const wire::Envelope&) override { return false; }
  void send_ping(const NodeId&) override {}
  std::optional<PeerStatus> get_peer_status(const NodeId&) const override { return status; }

  std::optional<PeerStatus> status;
};

class CaptureClockTest : public testing::TestWithParam<Duration> {
 protected:
  bool covers_age(WallTime capture_time, Duration true_age) const {
    const auto result = clock_.read_clocks().get_age(capture_time);
    return result && result->age - result->window.after <= true_age - kCaptureTimeError &&
           result->age + result->window.before >= true_age + kCaptureTimeError;
  }

  SimulatedLoop loop_;
  OffsetTransport transport_;
  RosterHolder roster_{make_test_roster({make_test_member({1}, {})})};
  CaptureClock clock_{loop_, transport_, roster_, {{.id = {"edge"}, .probe = Endpoint{}}}};
};

TEST_P(CaptureClockTest, WindowCoversTimestampsFromBeforeAndAfterAStep) {
  const CounterWatcher clock_steps("wall_clock_steps_total");
  const WallTime before_step = loop_.wall_now();
  loop_.step_wall_clock(GetParam());
  const WallTime after_step = loop_.wall_now();
  for (Duration age = 0s; age <= 60s; age += 20s) {
    EXPECT_TRUE(covers_age(before_step, age));
    EXPECT_TRUE(covers_age(after_step, age));
    loop_.run_for(20s);
  }
  EXPECT_EQ(clock_.read_clocks().get_age(loop_.wall_now())->window.before, kCaptureTimeError);
  EXPECT_EQ(clock_steps.get_increase(), 1);
}

TEST_P(CaptureClockTest, PeersCorrectAClockThatWasWrongAtStartup) {
  transport_.status = {.wall_clock_offset = GetParam()};
  EXPECT_TRUE(covers_age(loop_.wall_now() + GetParam() - 10s, 10s));
}

TEST_P(CaptureClockTest, RevertedStepDoesNotHideExpiry) {
  const WallTime capture_time = loop_.wall_now();
  for (const Duration step : {GetParam(), -GetParam()}) {
    loop_.step_wall_clock(step);
    loop_.run_for(45s);
  }
  const auto result = clock_.read_clocks().get_age(capture_time);
  EXPECT_TRUE(!result || result->age + result->window.before > kBucketLifetime);
}

INSTANTIATE_TEST_SUITE_P(, CaptureClockTest, testing::Values(3s, -3s, 30s, -30s, 1h, -1h));

}  // namespace
}  // namespace bifrost
