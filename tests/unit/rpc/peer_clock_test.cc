#include "rpc/peer_clock.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace bifrost {
namespace {

// The dialer's clock is the reference.
struct ClockPair {
  PeerClock dialer;
  PeerClock acceptor;
  TimePoint now{1h};
  Duration offset = 1000h;
  Duration wall_offset = 2s;
  int drift_ppm = 0;

  void advance_time(Duration duration) {
    now += duration;
    offset += duration * drift_ppm / 1'000'000;
  }

  WallTime get_wall_time() const { return WallTime(now.time_since_epoch() + 1'800'000'000s); }

  void exchange_heartbeats(Duration forward_delay, Duration return_delay) {
    const wire::Heartbeat request = dialer.make_heartbeat(now, get_wall_time());
    advance_time(forward_delay);
    acceptor.add_heartbeat(request, now + offset).value();
    const auto reply = acceptor.make_heartbeat(now + offset, get_wall_time() + wall_offset);
    advance_time(return_delay);
    dialer.add_heartbeat(reply, now).value();
  }

  PeerStatus get_dialer_estimate() const { return dialer.get_estimate(now, get_wall_time()); }

  bool are_bounds_true() const {
    const PeerStatus at_dialer = get_dialer_estimate();
    const PeerStatus at_acceptor =
        acceptor.get_estimate(now + offset, get_wall_time() + wall_offset);
    return std::chrono::abs(at_dialer.clock_offset - offset) <= at_dialer.clock_error &&
           std::chrono::abs(at_acceptor.clock_offset + offset) <= at_acceptor.clock_error;
  }
};

TEST(PeerClockTest, ErrorBoundHoldsUnderAnyDelaysAndDrift) {
  EXPECT_TRUE(rc::check([](const std::vector<std::array<uint16_t, 3>>& delays) {
    ClockPair clocks{.drift_ppm = *rc::gen::element(-995, -50, 0, 995)};
    clocks.exchange_heartbeats(1ms, 1ms);
    for (const auto& [forward_delay, return_delay, idle_time] : delays) {
      clocks.exchange_heartbeats(forward_delay * 10us + 1us, return_delay * 10us + 1us);
      clocks.advance_time(idle_time * 1ms);
      RC_ASSERT(clocks.are_bounds_true());
    }
  }));
}

TEST(PeerClockTest, QueueingDelayBarelyWidensError) {
  ClockPair clocks;
  clocks.exchange_heartbeats(1ms, 1ms);
  for (int index = 0; index < 10; ++index) clocks.exchange_heartbeats(900ms, 100ms);
  const PeerStatus status = clocks.get_dialer_estimate();
  EXPECT_LT(status.clock_error, 12ms);
  EXPECT_GT(status.round_trip, 900ms);
  EXPECT_LE(std::chrono::abs(status.wall_clock_offset - 2s), status.clock_error);
}

TEST(PeerClockTest, RoundTripRecoversWithTheFirstHeartbeatAfterPause) {
  ClockPair clocks;
  clocks.exchange_heartbeats(10ms, 10ms);
  clocks.exchange_heartbeats(4s, 10ms);
  clocks.exchange_heartbeats(10ms, 10ms);
  EXPECT_LE(clocks.get_dialer_estimate().round_trip, 40ms);
}

TEST(PeerClockTest, WallClockStepChangesOnlyWallOffset) {
  ClockPair clocks;
  clocks.exchange_heartbeats(1ms, 1ms);
  clocks.wall_offset = -1h;
  clocks.exchange_heartbeats(1ms, 1ms);
  EXPECT_TRUE(clocks.are_bounds_true());
  EXPECT_LT(std::chrono::abs(clocks.get_dialer_estimate().wall_clock_offset + 1h), 1ms);
}

TEST(PeerClockTest, LocalWallClockStepChangesWallOffsetBeforeTheNextHeartbeat) {
  ClockPair clocks;
  clocks.exchange_heartbeats(1ms, 1ms);
  const PeerStatus status = clocks.dialer.get_estimate(clocks.now, clocks.get_wall_time() - 20s);
  EXPECT_LT(std::chrono::abs(status.wall_clock_offset - 22s), 1ms);
}

TEST(PeerClockTest, RecoversFromSuspendedHost) {
  for (const Duration jump : {-30s, 30s}) {
    ClockPair clocks;
    for (int index = 0; index < 2; ++index) clocks.exchange_heartbeats(1ms, 1ms);
    if (jump < 0s) clocks.now -= jump;  // Monotonic clocks stop; they do not go back.
    clocks.offset += jump;
    for (int index = 0; index < 3; ++index) clocks.exchange_heartbeats(1ms, 1ms);
    EXPECT_TRUE(clocks.are_bounds_true());
    EXPECT_LT(clocks.get_dialer_estimate().clock_error, 2ms);
  }
}

TEST(PeerClockTest, RejectsImpossibleTimestamps) {
  wire::Heartbeat heartbeat;
  heartbeat.set_sent_ns(INT64_MIN);
  EXPECT_FALSE(PeerClock().add_heartbeat(heartbeat, TimePoint(1s)).has_value());
  heartbeat.set_sent_ns(0);
  heartbeat.mutable_echo()->set_sent_ns(Duration(2s).count());
  EXPECT_FALSE(PeerClock().add_heartbeat(heartbeat, TimePoint(1s)).has_value());
}

}  // namespace
}  // namespace bifrost
