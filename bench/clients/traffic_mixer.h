// Plays a cell's traffic in real time.
//
// A token bucket favours packets that arrive between a paced flood's batches, as a kernel's
// retransmissions would. So the clients' packets pass through this process, which shuffles them
// into each batch. It also adds a round trip, and marks each packet's kind and phase in the DSCP,
// which no Bifrost daemon reads, so that the victim can count what arrives.
#pragma once

#include <array>
#include <map>

#include "bench/clients/packet_sources.h"
#include "bench/clients/tcp_clients.h"
#include "bench/clients/testbed.h"

namespace bifrost::bench {

enum Phase { kUnmeasured, kWithoutLimits, kWithLimits, kPhaseCount };
// All but the last travel on the flooded link.
enum TrafficKind { kFlood, kTcp, kQuic, kDns, kCleanLink, kTrafficKindCount };

constexpr uint8_t get_dscp(Phase phase, TrafficKind kind) {
  return phase * 8 + kind;
}

struct ClientCounts {
  int attempt_count = 0;
  int success_count = 0;
};

struct PhaseCounts {
  std::array<uint64_t, kTrafficKindCount> sent_counts{};
  ClientCounts flooded_link_clients;
  ClientCounts all_clients;
};

class TrafficMixer {
 public:
  TrafficMixer(const Cell& cell, const CellOptions& options, const Testbed& testbed);

  Result<> start();
  // A client counts in the phase in which it starts.
  Result<> play_traffic(Duration duration, Phase phase, double flood_pps);

  const PhaseCounts& get_counts(Phase phase) const { return counts_[phase]; }

 private:
  using Batch = std::vector<std::pair<EditableFrame, TrafficKind>>;

  int draw_arrival_count(double rate_per_s, Duration interval);
  Result<> start_clients(int count, Phase phase, TimePoint now);
  void collect_client_frames(TimePoint now, Batch& batch);
  void send_batch(Batch& batch, Phase phase);

  const CellOptions& options_;
  const Testbed& testbed_;
  Random random_;
  Population population_;
  FloodSource flood_;
  TcpClients clients_;
  FileDescriptor tap_, transit_link_, clean_link_;
  std::multimap<TimePoint, EditableFrame> delayed_frames_;
  std::array<PhaseCounts, kPhaseCount> counts_;
};

}  // namespace bifrost::bench
