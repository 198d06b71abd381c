#include "tests/support/simulated_network.h"

namespace bifrost {

class SimulatedNetwork::Node final : public Transport {
 public:
  Node(SimulatedNetwork& network, NodeId id) : Transport(std::move(id)), network_(network) {}

  bool send(const NodeId& peer, const wire::Envelope& message) override {
    return transmit(peer, message, [this](Node& receiver, wire::Envelope& copy) {
      receiver.dispatch_message(get_local_node(), copy);
    });
  }

  void send_ping(const NodeId& peer) override {
    const bool is_sent = transmit(peer, {}, [this](Node& receiver, wire::Envelope&) {
      receiver.transmit(get_local_node(), {}, [](Node&, wire::Envelope&) {});
    });
    if (is_sent) ping_times.try_emplace(peer, network_.loop_.now());
  }

  std::optional<PeerStatus> get_peer_status(const NodeId& peer) const override {
    const auto connection = connections.find(peer);
    if (connection == connections.end()) return std::nullopt;
    PeerStatus status = *connection->second;
    if (ping_times.contains(peer)) status.ping_age = network_.loop_.now() - ping_times.at(peer);
    return status;
  }

  using Transport::dispatch_connection_change;

  std::map<NodeId, std::shared_ptr<PeerStatus>> connections;
  std::map<NodeId, TimePoint> ping_times;

 private:
  bool transmit(const NodeId& peer, wire::Envelope message,
                std::function<void(Node& receiver, wire::Envelope& message)> on_arrival) {
    const auto connection = connections.find(peer);
    if (connection == connections.end()) return false;
    if (network_.interceptor_ && !network_.interceptor_(get_local_node(), peer, message)) {
      return true;
    }
    network_.loop_.post_after(
        connection->second->round_trip / 2,
        [this, peer, message = std::move(message), on_arrival = std::move(on_arrival),
         status = std::weak_ptr(connection->second)]() mutable {
          if (status.expired()) return;
          Node& receiver = network_.get_node(peer);
          receiver.ping_times.erase(get_local_node());
          on_arrival(receiver, message);
        });
    return true;
  }

  SimulatedNetwork& network_;
};

SimulatedNetwork::SimulatedNetwork(SimulatedLoop& loop) : loop_(loop) {}

SimulatedNetwork::~SimulatedNetwork() = default;

SimulatedNetwork::Node& SimulatedNetwork::get_node(const NodeId& node) {
  auto& entry = nodes_[node];
  if (!entry) entry = std::make_unique<Node>(*this, node);
  return *entry;
}

Transport& SimulatedNetwork::get_transport(const NodeId& node) {
  return get_node(node);
}

void SimulatedNetwork::remove_node(const NodeId& node) {
  nodes_.erase(node);
}

void SimulatedNetwork::connect(const NodeId& left, const NodeId& right, Duration round_trip) {
  const auto status = std::make_shared<PeerStatus>(PeerStatus{.round_trip = round_trip});
  get_node(left).connections[right] = status;
  get_node(right).connections[left] = status;
  get_node(left).ping_times.erase(right);
  get_node(right).ping_times.erase(left);
  get_node(left).dispatch_connection_change(right, true);
  get_node(right).dispatch_connection_change(left, true);
}

void SimulatedNetwork::set_responsive(const NodeId& left, const NodeId& right, bool is_responsive) {
  get_node(left).connections.at(right)->is_responsive = is_responsive;
}

void SimulatedNetwork::set_protocol_revision(const NodeId& left, const NodeId& right,
                                             uint32_t revision) {
  get_node(left).connections.at(right)->protocol_revision = revision;
}

void SimulatedNetwork::set_overload_allowance(const NodeId& left, const NodeId& right,
                                              Duration allowance) {
  get_node(left).connections.at(right)->overload_allowance = allowance;
}

void SimulatedNetwork::disconnect(const NodeId& left, const NodeId& right) {
  if (get_node(left).connections.erase(right) == 0) return;
  get_node(right).connections.erase(left);
  get_node(left).dispatch_connection_change(right, false);
  get_node(right).dispatch_connection_change(left, false);
}

}  // namespace bifrost
