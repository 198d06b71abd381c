#include "rpc/transport_peers.h"

#include "rpc/flush_scheduler.h"
#include "rpc/transport_metrics.h"

namespace bifrost {
namespace {

// Clocks drift apart without heartbeats.
constexpr Duration kMaxOneWayDuration = 15min;
// Beyond the total, a peer can queue only the reserved amount, so that slow peers cannot block
// sending to the others.
constexpr size_t kMaxTotalQueuedBytes = 256 << 20;
constexpr size_t kReservedQueuedBytes = FlushScheduler::kMaxUnflushedBytes;

}  // namespace

std::optional<PeerStatus> TransportPeer::get_status(const HeartbeatSchedule& heartbeats,
                                                    const Clock& clock) const {
  if (!connection) return std::nullopt;
  const TimePoint now = clock.now();
  PeerStatus status = connection->get_peer_clock().get_estimate(now, clock.wall_now());
  status.is_responsive = heartbeats.get_overdue_time(*connection, heartbeat, now) <= Duration(0);
  status.reply_age = now - last_reply_time.value_or(now);
  status.protocol_revision = connection->get_peer_protocol_revision();
  status.ping_age = connection->get_ping_age();
  status.overload_allowance = heartbeats.get_overload_allowance(*connection);
  return status;
}

std::vector<ConnectionPointer> list_established_connections(const TransportPeers& peers) {
  std::vector<ConnectionPointer> connections;
  for (const auto& [node, peer] : peers) {
    if (peer.connection) connections.push_back(peer.connection);
    if (peer.one_way_connection) connections.push_back(peer.one_way_connection);
  }
  return connections;
}

bool has_queue_capacity(const TransportPeers& peers, const PeerConnection& connection) {
  if (connection.get_queued_bytes() < kReservedQueuedBytes) return true;
  if (connection.is_queue_full()) return false;
  size_t total_bytes = 0;
  for (const auto& [node, peer] : peers) {
    if (peer.connection) total_bytes += peer.connection->get_queued_bytes();
  }
  return total_bytes < kMaxTotalQueuedBytes;
}

std::vector<ConnectionPointer> check_peers(const TransportPeers& peers,
                                           const HeartbeatSchedule& heartbeats, WallTime wall_now) {
  const TimePoint now = heartbeats.get_tick_time();
  std::vector<ConnectionPointer> failed_connections;
  int connected_count = 0;
  int responsive_count = 0;
  for (const auto& [node, peer] : peers) {
    if (peer.one_way_connection && (now - *peer.last_reply_time > kMaxOneWayDuration ||
                                    wall_now > peer.one_way_connection->get_peer().expiry_time)) {
      failed_connections.push_back(peer.one_way_connection);
    }
    if (!peer.connection) continue;
    const Duration overdue_time =
        heartbeats.get_overdue_time(*peer.connection, peer.heartbeat, now);
    if (overdue_time > heartbeats.get_disconnect_delay() ||
        wall_now > peer.connection->get_peer().expiry_time) {
      failed_connections.push_back(peer.connection);
      continue;
    }
    ++connected_count;
    if (overdue_time <= 0s) ++responsive_count;
  }
  get_transport_metrics().connected_peers.Set(connected_count);
  get_transport_metrics().unavailable_peers.Set(static_cast<double>(peers.size()) -
                                                responsive_count);
  return failed_connections;
}

}  // namespace bifrost
