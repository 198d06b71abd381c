// Runs several AsioLoops in turn on the test's thread. A loop that is left out is a frozen process.
#pragma once

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "rpc/tcp.h"

namespace bifrost {

inline const Endpoint kAnyPort{"127.0.0.1", 0};

class LoopFixture : public testing::Test {
 protected:
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 30s) {
    const TimePoint deadline = loop_.now() + timeout;
    while (!condition()) {
      if (loop_.now() > deadline) return false;
      for (AsioLoop* loop : running_loops_) {
        const Timer timer = loop->schedule(500us, [loop] { loop->stop(); });
        loop->run();
      }
    }
    return true;
  }

  void run_for(Duration duration) {
    std::ignore = run_until([] { return false; }, duration);
  }

  // Runs one timer kTimerDelay late.
  static void run_late_timer(AsioLoop& loop) {
    const Timer timer = loop.schedule(0s, [&] { loop.stop(); });
    std::this_thread::sleep_for(kTimerDelay);
    loop.run();
  }

  static constexpr Duration kTimerDelay = 200ms;

  AsioLoop loop_;
  std::vector<AsioLoop*> running_loops_{&loop_};
};

}  // namespace bifrost
