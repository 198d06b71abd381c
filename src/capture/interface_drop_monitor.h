// A NIC whose queue is full drops frames before any ring or XDP program sees them, and so does a
// veth, which counts them at its peer. Reading those counters takes the kernel's RTNL lock, which a
// capture thread must not wait for, so one further thread polls all monitors of the process.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "common/clock.h"
#include "common/files.h"

namespace bifrost {

struct InterfaceDrops {
  uint64_t drop_count = 0;
  uint64_t received_count = 0;  // Of the same polls.
  Duration max_age{};           // Of the first drop.
};

// Thread-safe.
class InterfaceDropMonitor {
 public:
  static constexpr Duration kPollInterval = 250ms;

  // The interface is in the calling thread's network namespace. A veth's peer in another one needs
  // CAP_NET_ADMIN, and counts as lossless without it.
  static Result<std::shared_ptr<InterfaceDropMonitor>> open(int interface_index);

  // Returns the drops that were found since the last call.
  InterfaceDrops take_drops();

 private:
  class Poller;

  struct Reading {
    TimePoint time;  // The counters include all earlier drops.
    uint64_t drop_count = 0;
    uint64_t received_count = 0;
  };

  std::optional<Reading> read_counters() const;
  void poll_counters();

  FileDescriptor socket_;
  int interface_index_ = 0;
  std::optional<Reading> last_reading_;

  std::mutex mutex_;  // Guards the members below.
  InterfaceDrops drops_;
  TimePoint drop_start_ = TimePoint::max();
};

}  // namespace bifrost
