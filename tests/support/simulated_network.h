// In-memory transports on a SimulatedLoop.
#pragma once

#include <map>
#include <memory>

#include "common/transport.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {

class SimulatedNetwork {
 public:
  // May alter the message; returns false to drop it. A ping and its reply are empty messages.
  using Interceptor =
      std::function<bool(const NodeId& sender, const NodeId& receiver, wire::Envelope& message)>;

  explicit SimulatedNetwork(SimulatedLoop& loop);
  ~SimulatedNetwork();

  // Creates the node on first use.
  Transport& get_transport(const NodeId& node);

  void connect(const NodeId& left, const NodeId& right, Duration round_trip = 2ms);
  // Loses the messages in flight.
  void disconnect(const NodeId& left, const NodeId& right);
  // Sets PeerStatus::is_responsive at both ends of a connection.
  void set_responsive(const NodeId& left, const NodeId& right, bool is_responsive);
  // Sets PeerStatus::overload_allowance at both ends of a connection.
  void set_overload_allowance(const NodeId& left, const NodeId& right, Duration allowance);
  // Sets PeerStatus::protocol_revision at both ends of a connection.
  void set_protocol_revision(const NodeId& left, const NodeId& right, uint32_t revision);
  // Discards a disconnected node and its handlers, as when its process ends.
  void remove_node(const NodeId& node);
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

 private:
  class Node;

  Node& get_node(const NodeId& node);

  SimulatedLoop& loop_;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
  Interceptor interceptor_;
};

}  // namespace bifrost
