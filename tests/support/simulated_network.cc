#include "tests/support/simulated_network.h"

namespace bifrost {

class SimulatedNetwork::Node final : public Transport {
 public:
  Node(SimulatedNetwork& network, NodeId id) : Transport(std::move(id)), network_(network) {}

  bool send(const NodeId& peer, const wire::Envelope& message) override {
    const auto connection = connections.find(peer);
    if (connection == connections.end()) return false;
    wire::Envelope copy = message;
    if (network_.interceptor_ && !network_.interceptor_(get_local_node(), peer, copy)) return true;
    network_.loop_.post_after(
        connection->second->round_trip / 2,
        [this, peer, copy = std::move(copy), status = std::weak_ptr(connection->second)]() mutable {
          if (!status.expired()) network_.get_node(peer).dispatch_message(get_local_node(), copy);
        });
    return true;
  }

  std::optional<PeerStatus> get_peer_status(const NodeId& peer) const override {
    const auto connection = connections.find(peer);
    if (connection == connections.end()) return std::nullopt;
    return *connection->second;
  }

  using Transport::dispatch_connection_change;

  std::map<NodeId, std::shared_ptr<PeerStatus>> connections;

 private:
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
  get_node(left).dispatch_connection_change(right, true);
  get_node(right).dispatch_connection_change(left, true);
}

void SimulatedNetwork::set_responsive(const NodeId& left, const NodeId& right, bool is_responsive) {
  get_node(left).connections.at(right)->is_responsive = is_responsive;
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
