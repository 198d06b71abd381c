// A model of the TLS transport: ordered connections with random delay, clock offsets that are wrong
// by up to their stated error, and heartbeat timeouts. A partition holds messages and delivers them
// late, as TCP does. An impairment delays them by the time that datagrams need to repair the loss.
#pragma once

#include <array>
#include <deque>

#include "common/transport.h"
#include "lab/scenario/scenario.h"
#include "tests/simulation/process_loop.h"

namespace bifrost::simulation {

// The number of faults that block each direction of a host's traffic.
struct PartitionCounts {
  int inbound = 0;
  int outbound = 0;
  std::vector<const lab::Impairment*> impairments;  // Those that let some packets pass.

  // `change` is 1 at the beginning of the fault and -1 at its end.
  void update_impairments(const lab::Impairment& impairment, int change);
};

class ProcessTransport final : public Transport {
 public:
  ProcessTransport(World& world, ProcessLoop& loop, const PartitionCounts& partitions, NodeId node)
      : Transport(std::move(node)), world_(world), loop_(loop), partitions_(partitions) {}
  ~ProcessTransport() override;

  bool send(const NodeId& peer, const wire::Envelope& message) override;
  void send_ping(const NodeId& peer) override;
  std::optional<PeerStatus> get_peer_status(const NodeId& peer) const override;

  // Does nothing if this end is connected, or if the handshake could not complete now.
  void dial_peer(ProcessTransport& peer, Duration round_trip);
  // Advances the heartbeat timeouts, and delivers what a healed partition had held.
  void advance_time(Duration elapsed);
  // For a power loss: the peers are not told that the connections ended.
  void abandon_connections();

 private:
  struct Connection;
  struct End {
    std::shared_ptr<Connection> connection;
    size_t index = 0;
  };

  bool is_partitioned() const { return partitions_.inbound != 0 || partitions_.outbound != 0; }
  // A slow process is operational between its time slices too.
  bool is_operational() const;
  // Returns true once the handshake with `peer` is complete.
  bool advance_handshake(const ProcessTransport& peer);
  // A paused process learns of the change when it resumes.
  void report_connection_change(const NodeId& peer, bool is_connected);
  void open_end(const NodeId& peer, const End& end);
  void close_end(const NodeId& peer);
  // A null `message` closes the connection.
  void transmit(const End& end, std::shared_ptr<wire::Envelope> message);
  void receive_messages(const End& end);

  World& world_;
  ProcessLoop& loop_;
  const PartitionCounts& partitions_;
  std::map<NodeId, End> ends_;
  std::map<NodeId, TimePoint> handshake_end_times_;
};

}  // namespace bifrost::simulation
