// Threads that send distinct SYNs to a probe at a fixed rate: 90% to one victim, and the rest to
// other hosts with uneven frequencies.
#pragma once

#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "bench/xdp_generator.h"
#include "common/files.h"
#include "common/packet_rate.h"
#include "packet/sample_batch.h"

namespace bifrost::bench {

inline constexpr IpAddress kProbeVictim{false, {198, 18, 0, 1}};

struct SenderTotals {
  uint64_t packet_count = 0;
  Duration max_lag{};   // Behind the schedule.
  Duration cpu_time{};  // With the kernel's share of a live input.
};

class ProbeSenders {
 public:
  // With a `generator`, the threads use that instead.
  explicit ProbeSenders(std::optional<XdpGenerator> generator) : generator_(std::move(generator)) {}

  // Each thread sends a pcap stream to `feed`. Without one, it sends frames to the loopback
  // interface, which must be that of an isolated network namespace.
  Result<> start_threads(const std::optional<Endpoint>& feed, size_t thread_count, PacketRate rate,
                         TimePoint start, TimePoint end);

  // Returns a packet that was sent within the retention window, chosen by `random`.
  std::optional<Sample> choose_sent_packet(uint64_t random) const;

  // The connections stay open until destruction.
  SenderTotals join_threads();

 private:
  void send_packets(int socket, bool is_stream, size_t thread_index, PacketRate rate,
                    TimePoint start, TimePoint end);

  const std::optional<XdpGenerator> generator_;
  mutable std::mutex mutex_;
  std::vector<Sample> sent_packets_;  // About one per millisecond.
  SenderTotals totals_;
  std::vector<FileDescriptor> sockets_;
  std::vector<std::jthread> threads_;
};

// Moves the calling thread, and what it starts, to a new namespace that has only loopback.
Result<> enter_isolated_network();

}  // namespace bifrost::bench
