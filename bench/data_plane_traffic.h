// Two ways to put SYNs through a data plane on the sender's own CPU. A sender is pinned and timed
// by the monotonic clock, so its time includes the softirqs on every kernel.
#pragma once

#include <span>
#include <vector>

#include "common/address.h"
#include "common/clock.h"
#include "tests/support/network_namespace.h"

namespace bifrost::bench {

inline constexpr int kDestinationCount = 1 << 16;

// Each index below kDestinationCount has a /24 or /120 of its own.
IpAddress get_destination(bool is_ipv6, int index);

enum class SynPath {
  // From a packet socket, at about 2 µs a packet, which evicts a back end's state from the caches.
  kVeth,
  // Straight into the interface's XDP program, back to back.
  kLoop,
};

inline size_t get_turn_size(SynPath path) {
  return path == SynPath::kVeth ? 1 << 13 : 1 << 19;
}

// The frames for the interface "edge" of one namespace.
struct SynStream {
  const NetworkNamespace* network = nullptr;
  bool is_ipv6 = false;
  int first_destination_index = 0;
  int destination_count = 1;
  bool is_for_another_host = false;  // The kernel then discards a frame before the IP hooks.
};

// By stream and then by turn, in ns per packet.
using TurnTimes = std::vector<std::vector<double>>;

// On each of `cpus`, sends one turn of new SYNs from random sources to each stream, and repeats
// that for `duration`. All CPUs send to the same stream at the same time.
Result<TurnTimes> send_turns(SynPath path, std::span<const SynStream> streams,
                             std::span<const int> cpus, Duration duration);

}  // namespace bifrost::bench
