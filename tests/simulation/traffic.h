// Runs every network's forwarder. A packet crosses its whole path in one step, and so does the
// answer to it. Background traffic, which meets no filter, is not simulated.
#pragma once

#include "lab/router/forwarder.h"
#include "tests/simulation/alliance.h"

namespace bifrost::simulation {

class Traffic {
 public:
  Traffic(World& world, Alliance& alliance, const lab::Forwarder::PacketHandler& on_delivery);

 private:
  lab::Forwarder::PacketHandler make_mirror_handler(const NodeId& probe, Direction direction);
  void run_tick();
  void report_counts();

  World& world_;
  Alliance& alliance_;
  std::map<Asn, std::optional<lab::Forwarder>> forwarders_;
  std::map<NodeId, std::vector<MirroredPacket>> mirrors_;
  std::vector<lab::Packet> packets_;
  // The digest inputs of the packet in transit and of its answer, indexed by PacketKind.
  std::array<std::optional<DigestInput>, lab::kPacketKindCount> inputs_;
  double now_s_;
  double counted_since_s_;
};

}  // namespace bifrost::simulation
