#include "tests/simulation/process_transport.h"

namespace bifrost::simulation {
namespace {

constexpr Duration kDisconnectDelay = 5s;
constexpr Duration kMaxHeartbeatInterval = 3s;

// Identified by its address. The reply is any other empty message.
const auto kPing = std::make_shared<wire::Envelope>();

Duration get_heartbeat_timeout(const NodeId& left, const NodeId& right) {
  return left.role == Role::kManager && right.role == Role::kManager ? 1200ms : 7200ms;
}

// The sender notices the loss, and then repeats each missing segment once per round trip, with
// enough copies for nine of ten to arrive.
Duration draw_impairment_delay(const lab::Impairment& impairment, bool is_inbound, size_t size,
                               Duration round_trip, lab::Random& random) {
  constexpr size_t kSegmentBytes = 1000;
  constexpr double kRoundLoss = 0.1;
  constexpr double kMaxRateBps = 20e6;
  const double loss = is_inbound ? impairment.inbound_loss : impairment.outbound_loss;
  const bool is_blocked = impairment.drops_connections || size > impairment.path_mtu;
  int max_round_count = 0;
  for (size_t offset = 0; offset <= size; offset += kSegmentBytes) {
    int round_count = is_blocked || random.draw_chance(loss);
    while (round_count > 0 && loss > 0 && random.draw_chance(kRoundLoss)) ++round_count;
    max_round_count = std::max(max_round_count, round_count);
  }
  const double rate_bps =
      max_round_count == 0 ? impairment.rate_bps : std::min(impairment.rate_bps, kMaxRateBps);
  return max_round_count * (round_trip + 60ms) + from_seconds(8 * size / (rate_bps * (1 - loss))) +
         from_seconds(is_inbound ? impairment.queue_ms / 1000 : 0);
}

}  // namespace

void PartitionCounts::update_impairments(const lab::Impairment& impairment, int change) {
  if (impairment.is_partition()) {
    inbound += impairment.inbound_loss == 1 ? change : 0;
    outbound += impairment.outbound_loss == 1 ? change : 0;
  } else if (change > 0) {
    impairments.push_back(&impairment);
  } else {
    std::erase(impairments, &impairment);
  }
}

struct ProcessTransport::Connection {
  struct Side {
    NodeId node;
    ProcessTransport* transport = nullptr;  // Null once this side is closed.
    const PartitionCounts* partitions = nullptr;
    lab::Random* delay_random = nullptr;  // For messages to this side.
    PeerStatus peer_status;
    // The peer's wall time at local monotonic time 0, as of the last heartbeat.
    WallTime peer_epoch;
    Duration silent_time{};
    std::optional<TimePoint> reset_time;
    std::optional<TimePoint> ping_time;
    std::deque<std::pair<TimePoint, std::shared_ptr<wire::Envelope>>> incoming;
  };
  std::array<Side, 2> sides;
};

ProcessTransport::~ProcessTransport() {
  for (const auto& [peer, end] : ends_) transmit(end, nullptr);
  abandon_connections();
}

void ProcessTransport::abandon_connections() {
  for (const auto& [peer, end] : ends_) end.connection->sides[end.index].transport = nullptr;
  ends_.clear();
}

bool ProcessTransport::send(const NodeId& peer, const wire::Envelope& message) {
  const auto end = ends_.find(peer);
  if (end != ends_.end()) transmit(end->second, std::make_shared<wire::Envelope>(message));
  return end != ends_.end();
}

void ProcessTransport::send_ping(const NodeId& peer) {
  const auto end = ends_.find(peer);
  if (end == ends_.end()) return;
  std::optional<TimePoint>& ping_time = end->second.connection->sides[end->second.index].ping_time;
  if (ping_time) return;
  ping_time = loop_.now();
  transmit(end->second, kPing);
}

std::optional<PeerStatus> ProcessTransport::get_peer_status(const NodeId& peer) const {
  const auto end = ends_.find(peer);
  if (end == ends_.end()) return std::nullopt;
  const Connection::Side& side = end->second.connection->sides[end->second.index];
  PeerStatus status = side.peer_status;
  status.wall_clock_offset = side.peer_epoch + loop_.now().time_since_epoch() - loop_.wall_now();
  status.reply_age = side.silent_time;
  if (side.ping_time) status.ping_age = loop_.now() - *side.ping_time;
  return status;
}

bool ProcessTransport::is_operational() const {
  return (!loop_.is_paused() || loop_.has_run_within(loop_.get_scheduling_delay())) &&
         !is_partitioned();
}

// Each side of a handshake sends two flights, and a slow process needs a time slice for each.
bool ProcessTransport::advance_handshake(const ProcessTransport& peer) {
  const Duration duration = 2 * (loop_.get_scheduling_delay() + peer.loop_.get_scheduling_delay());
  const TimePoint end_time =
      handshake_end_times_.try_emplace(peer.get_local_node(), loop_.now() + duration).first->second;
  if ((loop_.is_paused() || peer.loop_.is_paused()) && loop_.now() < end_time) return false;
  handshake_end_times_.erase(peer.get_local_node());
  return true;
}

void ProcessTransport::dial_peer(ProcessTransport& peer, Duration round_trip) {
  if (!is_operational() || !peer.is_operational()) {
    handshake_end_times_.erase(peer.get_local_node());
    return;
  }
  if (const auto entry = ends_.find(peer.get_local_node()); entry != ends_.end()) {
    // A host that has lost the connection answers the next heartbeat with a TCP reset.
    const auto& [connection, index] = entry->second;
    std::optional<TimePoint>& reset_time = connection->sides[index].reset_time;
    if (connection->sides[1 - index].transport != nullptr) return;
    if (!reset_time) reset_time = loop_.now() + kMaxHeartbeatInterval;
    if (loop_.now() < reset_time) return;
    close_end(peer.get_local_node());
  }
  if (!advance_handshake(peer)) return;
  const auto make_side = [&](ProcessTransport& local, const ProcessTransport& remote) {
    const Duration error = round_trip / 2;
    const std::string path = fmt::format("{} {}", remote.get_local_node(), local.get_local_node());
    return Connection::Side{
        local.get_local_node(),
        &local,
        &local.partitions_,
        &world_.get_random_stream("delay " + path),
        {.round_trip = round_trip,
         .clock_offset = remote.loop_.now() - local.loop_.now() +
                         draw_duration(world_.get_random_stream("offset " + path), -error, error),
         .clock_error = error},
        remote.loop_.wall_now() - local.loop_.now().time_since_epoch()};
  };
  const auto connection =
      std::make_shared<Connection>(Connection{{make_side(*this, peer), make_side(peer, *this)}});
  peer.open_end(get_local_node(), {connection, 1});
  open_end(peer.get_local_node(), {connection, 0});
}

void ProcessTransport::open_end(const NodeId& peer, const End& end) {
  if (ends_.contains(peer)) close_end(peer);
  ends_[peer] = end;
  report_connection_change(peer, true);
}

void ProcessTransport::close_end(const NodeId& peer) {
  const auto entry = ends_.extract(peer);
  const End& end = entry.mapped();
  transmit(end, nullptr);
  end.connection->sides[end.index].transport = nullptr;
  report_connection_change(peer, false);
}

void ProcessTransport::report_connection_change(const NodeId& peer, bool is_connected) {
  if (!loop_.is_paused()) return dispatch_connection_change(peer, is_connected);
  loop_.deliver_input(
      [this, peer, is_connected] { dispatch_connection_change(peer, is_connected); });
}

void ProcessTransport::advance_time(Duration elapsed) {
  if (!loop_.has_run_within(elapsed)) return;
  std::vector<NodeId> timed_out_peers;
  for (const auto& [peer, end] : ends_) {
    receive_messages(end);
    Connection::Side& side = end.connection->sides[end.index];
    const ProcessTransport* remote = end.connection->sides[1 - end.index].transport;
    // A slow process answers a heartbeat in its next time slice.
    const bool has_heartbeat =
        remote != nullptr && !is_partitioned() && !remote->is_partitioned() &&
        remote->loop_.has_run_within(elapsed + remote->loop_.get_scheduling_delay());
    side.silent_time = has_heartbeat ? 0s : side.silent_time + elapsed;
    if (has_heartbeat) {
      side.peer_epoch = remote->loop_.wall_now() - loop_.now().time_since_epoch();
      side.peer_status.overload_allowance = compute_overload_allowance(
          std::max(loop_.get_scheduling_delay(), remote->loop_.get_scheduling_delay()));
    }
    const Duration timeout =
        get_heartbeat_timeout(get_local_node(), peer) + side.peer_status.overload_allowance;
    side.peer_status.is_responsive = side.silent_time < timeout;
    if (side.silent_time > timeout + kDisconnectDelay) timed_out_peers.push_back(peer);
  }
  for (const NodeId& peer : timed_out_peers) close_end(peer);
}

void ProcessTransport::transmit(const End& end, std::shared_ptr<wire::Envelope> message) {
  const End remote{end.connection, 1 - end.index};
  Connection::Side& side = remote.connection->sides[remote.index];
  const Duration max_jitter = side.delay_random->draw_index(200) == 0 ? 200ms : 1ms;
  TimePoint arrival = world_.loop.now() + side.peer_status.round_trip / 2 +
                      draw_duration(*side.delay_random, 0s, max_jitter);
  if (!side.incoming.empty()) arrival = std::max(arrival, side.incoming.back().first);
  for (const Connection::Side& impaired : remote.connection->sides) {
    if (!message || side.node.asn == get_local_node().asn) break;
    for (const lab::Impairment* impairment : impaired.partitions->impairments) {
      const Duration delay =
          draw_impairment_delay(*impairment, &impaired == &side, message->ByteSizeLong(),
                                side.peer_status.round_trip, *side.delay_random);
      arrival = std::max(arrival, world_.loop.now() + side.peer_status.round_trip / 2 + delay);
    }
  }
  side.incoming.emplace_back(arrival, std::move(message));
  world_.loop.post_after(arrival - world_.loop.now(), [remote, &side] {
    if (side.transport != nullptr) side.transport->receive_messages(remote);
  });
}

void ProcessTransport::receive_messages(const End& end) {
  auto& incoming = end.connection->sides[end.index].incoming;
  const Connection::Side& sender = end.connection->sides[1 - end.index];
  if (partitions_.inbound > 0 || sender.partitions->outbound > 0) return;
  for (; !incoming.empty() && incoming.front().first <= world_.loop.now(); incoming.pop_front()) {
    loop_.deliver_input([this, end, &sender, message = std::move(incoming.front().second)] {
      if (end.connection->sides[end.index].transport == nullptr) return;
      end.connection->sides[end.index].ping_time.reset();
      if (message == kPing) return transmit(end, std::make_shared<wire::Envelope>());
      if (!message || !dispatch_message(sender.node, *message)) close_end(sender.node);
    });
  }
}

}  // namespace bifrost::simulation
