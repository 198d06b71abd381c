#include "rpc/heartbeat_schedule.h"

#include <algorithm>

#include "common/transport.h"

namespace bifrost {
namespace {

constexpr Duration kManagerHeartbeatInterval = 500ms;
// Heartbeats to neighbors are most of an idle manager's work, and a large alliance's hubs have
// hundreds. A request detects a silent neighbor by itself.
constexpr size_t kMinLargeAllianceMemberCount = 100;
constexpr uint32_t kFirstRevisionWithExtensions = 2;
// There are many more probes than managers, and none has a replica to fail over to.
constexpr Duration kDefaultHeartbeatInterval = 3s;
// An unresponsive peer is redialed after this time, because TCP's retransmission backoff would
// delay the recovery from a partition by as long as the partition lasted.
constexpr Duration kManagerDisconnectDelay = 5s;
// Probes and enforcers never dial, so closing only frees memory. It would also cost a manager that
// is short of CPU one handshake for each of them.
constexpr Duration kDefaultDisconnectDelay = 60s;
// This many peers get their heartbeats in the same tick, so that their replies share a wakeup.
constexpr int kHeartbeatGroupSize = 16;
constexpr Duration kMaxRoundTripAllowance = 1s;

}  // namespace

void HeartbeatSchedule::start_tick() {
  const TimePoint now = loop_.now();
  ++tick_count_;
  tick_run_time_ = get_run_time(now);
  tick_time_ = now;
}

bool HeartbeatSchedule::is_tick_of(Duration period, int64_t phase) const {
  return (tick_count_ + phase) % (period / get_tick_interval()) == 0;
}

HeartbeatSchedule::PeerState HeartbeatSchedule::add_peer(const NodeId& node) {
  return {get_run_time(loop_.now()),
          node.role == Role::kManager ? 0 : own_node_connection_count_++ / kHeartbeatGroupSize};
}

void HeartbeatSchedule::record_round_trip(PeerState& peer) const {
  peer.last_round_trip_run_time = get_run_time(loop_.now());
}

Duration HeartbeatSchedule::choose_interval_extension(const PeerConnection& connection) const {
  const bool is_extended = member_count_ >= kMinLargeAllianceMemberCount &&
                           connection.get_peer().node.asn != local_node_.asn &&
                           connection.get_peer_protocol_revision() >= kFirstRevisionWithExtensions;
  return is_extended ? PeerConnection::kMaxIntervalExtension : 0s;
}

// Under overload, heartbeats to neighbors may also use a third of the allowance that the previous
// one has announced.
bool HeartbeatSchedule::is_heartbeat_due(const PeerConnection& connection,
                                         const PeerState& peer) const {
  const NodeId& node = connection.get_peer().node;
  const bool is_extended = node.asn != local_node_.asn;
  const Duration extension =
      is_extended ? compute_overload_allowance(connection.get_sent_scheduling_delay()) / 3 : 0s;
  return is_tick_of(
      get_heartbeat_interval(node.role) + connection.get_interval_extension() + extension,
      peer.phase);
}

Duration HeartbeatSchedule::get_overload_allowance(const PeerConnection& connection) const {
  return compute_overload_allowance(
      std::max(loop_.get_scheduling_delay(), connection.get_peer_scheduling_delay()));
}

// The timeout covers the interval between heartbeats, the one interval that a local pause adds to
// the run time, and a margin.
Duration HeartbeatSchedule::get_overdue_time(const PeerConnection& connection,
                                             const PeerState& peer, TimePoint now) const {
  const Duration interval = get_heartbeat_interval(connection.get_peer().node.role);
  const Duration round_trip = connection.get_peer_clock().get_round_trip();
  const Duration timeout = interval * 12 / 5 + connection.get_interval_extension() +
                           std::min(round_trip, kMaxRoundTripAllowance) +
                           get_overload_allowance(connection);
  return get_run_time(now) - peer.last_round_trip_run_time - timeout;
}

Duration HeartbeatSchedule::get_disconnect_delay() const {
  return local_node_.role == Role::kManager ? kManagerDisconnectDelay : kDefaultDisconnectDelay;
}

Duration HeartbeatSchedule::get_heartbeat_interval(Role peer_role) const {
  return local_node_.role == Role::kManager && peer_role == Role::kManager
             ? kManagerHeartbeatInterval
             : kDefaultHeartbeatInterval;
}

// A clock that stops while a tick is late. Measuring a peer's silence on it keeps a pause or
// starvation of this process from counting against the peer.
Duration HeartbeatSchedule::get_run_time(TimePoint now) const {
  return tick_run_time_ + std::min(now - tick_time_, get_tick_interval());
}

}  // namespace bifrost
