// Tracks how promptly each neighboring manager replies to delegations, to choose among a member's
// replicas and to decide when to hedge.
//
// Only a manager that replies to none of its delegations is late. One that is short of CPU keeps
// replying to some, and a hedge would add to its alliance's load.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/transport.h"
#include "roster/roster.h"
#include "trace/queue_delay_monitor.h"
#include "trace/routing.h"

namespace bifrost {

// A relay replies at least this often to each manager that has an open delegation with it, so
// silence means that the relay itself is late and not a member behind it.
inline constexpr Duration kProgressInterval = 100ms;

// A healthy manager replies to a ping within this time, unless it reports a queue delay.
inline constexpr Duration kPingMargin = 30ms;

// A member with this many neighbors relays for much of its alliance.
inline constexpr size_t kMinHubNeighborCount = 32;

// The interval once `report` has passed between the two managers, in either direction. The waiting
// manager then tolerates twice as long a silence.
Duration get_progress_interval(const wire::QueueReport& report);

class NeighborMonitor {
 public:
  // `graph` always points to the current roster's graph.
  NeighborMonitor(const Clock& clock, Transport& transport, const QueueDelayMonitor& queue_delays,
                  const std::shared_ptr<const RoutingGraph>& graph)
      : clock_(clock), transport_(transport), queue_delays_(queue_delays), graph_(graph) {}

  void record_connection(const NodeId& peer) { peers_[peer].connection_time = clock_.now(); }
  void record_delegation(const NodeId& peer);
  void record_reply(const NodeId& peer);
  // `peer` has refused a delegation for lack of CPU time.
  void record_overload(const NodeId& peer) { peers_[peer].overload_time = clock_.now(); }
  bool is_overloaded(const NodeId& peer, Duration max_age) const;
  void remove_peer(const NodeId& peer) { peers_.erase(peer); }

  // Pings every manager of `member`, so that one timeout shows whether any of them can take over.
  void ping_replicas(const Member& member);

  // Called periodically for each open delegation, to which `peer` owes progress replies.
  void expect_reply(const NodeId& peer);

  // True when `peer` has replied to none of its delegations for longer than `duration`.
  bool owes_reply_for(const NodeId& peer, Duration duration) const {
    return get_silence(peers_.at(peer)) > duration;
  }

  // True when `peer` has owed a reply or a ping's reply for longer than the round trip and queue
  // delays explain.
  bool is_late(const NodeId& peer) const;

  // True when `peer` is disconnected, or misses heartbeats and has owed a reply for `max_silence`.
  // Missed heartbeats alone also occur on a healthy machine that is short of CPU.
  bool is_down(const NodeId& peer, Duration max_silence) const;

  // True when a manager of `member` outside `excluded` answers heartbeats and is not late.
  bool is_available(const Member& member, const std::set<NodeId>& excluded = {}) const;
  // Returns what the heartbeats show of the round trip to the slowest of `targets`, or of all
  // members if it is empty. A member that is no neighbor is behind one. May return any value under
  // kMinSlowResponseTime for another such value.
  Duration estimate_round_trip(const Roster& roster, std::span<const Asn> targets) const;
  // At a hub, the result may be up to 50 ms old.
  std::vector<Asn> list_unavailable_neighbors(const Roster& roster) const;
  // Returns the protocol revision of each other manager of the local member, or nullopt for one
  // that is disconnected.
  std::vector<std::optional<uint32_t>> list_replica_revisions(const Roster& roster) const;

  // Returns a manager of `member` that is neither down nor in `excluded`, preferring one that is
  // not late, then one that is not overloaded, and then one that has had time to connect to its own
  // probes and neighbors. `seed` spreads requests over equal replicas.
  std::optional<NodeId> choose_replica(const Member& member, uint64_t seed,
                                       const std::set<NodeId>& excluded,
                                       Duration max_silence) const;

 private:
  struct Peer {
    std::optional<TimePoint> silent_since;  // Since when it has owed a reply.
    std::optional<TimePoint> connection_time;
    std::optional<TimePoint> overload_time;
    TimePoint last_request_time;  // Of a delegation or a ping.
    TimePoint last_reply_time;
  };

  bool is_responsive(const NodeId& peer) const;
  bool has_missed_ping(Asn asn, PeerStatus status) const;
  bool is_prompt(const NodeId& peer) const;
  bool is_newly_connected(const NodeId& peer) const;
  Duration get_silence(const Peer& peer) const {
    return peer.silent_since ? clock_.now() - *peer.silent_since : Duration::zero();
  }

  const Clock& clock_;
  Transport& transport_;
  const QueueDelayMonitor& queue_delays_;
  const std::shared_ptr<const RoutingGraph>& graph_;
  std::map<NodeId, Peer> peers_;
  mutable std::vector<Asn> unavailable_neighbors_;
  mutable TimePoint unavailable_neighbors_expiry_ = TimePoint::min();
};

}  // namespace bifrost
