// When a node sends heartbeats, and when a peer's silence counts as a failure.
#pragma once

#include "rpc/asio_loop.h"
#include "rpc/peer_connection.h"

namespace bifrost {

class HeartbeatSchedule {
 public:
  struct PeerState {
    Duration last_round_trip_run_time{};
    int64_t phase = 0;
  };

  HeartbeatSchedule(AsioLoop& loop, NodeId local_node)
      : loop_(loop), local_node_(std::move(local_node)) {}

  Duration get_tick_interval() const { return get_heartbeat_interval(Role::kManager); }
  void set_member_count(size_t member_count) { member_count_ = member_count; }
  void start_tick();
  TimePoint get_tick_time() const { return tick_time_; }
  // True in one tick per `period`.
  bool is_tick_of(Duration period, int64_t phase = 0) const;

  // For a connection that has just been established.
  PeerState add_peer(const NodeId& node);
  void record_round_trip(PeerState& peer) const;
  bool is_heartbeat_due(const PeerConnection& connection, const PeerState& peer) const;
  // Returns what the next heartbeat of a dialer announces.
  Duration choose_interval_extension(const PeerConnection& connection) const;

  Duration get_overload_allowance(const PeerConnection& connection) const;
  // Positive for an unresponsive peer.
  Duration get_overdue_time(const PeerConnection& connection, const PeerState& peer,
                            TimePoint now) const;
  // The overdue time after which a connection ends.
  Duration get_disconnect_delay() const;

 private:
  Duration get_heartbeat_interval(Role peer_role) const;
  Duration get_run_time(TimePoint now) const;

  AsioLoop& loop_;
  NodeId local_node_;
  size_t member_count_ = 0;
  int64_t tick_count_ = 0;
  int64_t own_node_connection_count_ = 0;  // To probes and enforcers, since the start.
  TimePoint tick_time_;
  Duration tick_run_time_{};
};

}  // namespace bifrost
