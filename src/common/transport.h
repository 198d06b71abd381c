// One-way messages between authenticated nodes. Messages on one connection arrive in order; those
// in flight when it breaks are lost, so every request needs a timeout. Single-threaded.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/address.h"
#include "common/clock.h"
#include "common/identifiers.h"
#include "proto/envelope.pb.h"

namespace bifrost {

// An instant on the local monotonic clock, known to within `error` either way.
struct TimeEstimate {
  TimePoint time;
  Duration error{};
};

wire::ReferenceTime to_wire(const TimeEstimate& estimate);

// Returns the silence, at most 4 s, that a process whose timers are late by `scheduling_delay` may
// show, and expect from others on its machine.
Duration compute_overload_allowance(Duration scheduling_delay);

// Returns the part of `allowance` that an ordinary burst of incidents does not cause. It replaces
// `allowance` where a limit waits for the timeout, and a false verdict only duplicates one round.
Duration discount_burst(Duration allowance);

// Rises with each release whose nodes understand more of a message than earlier ones.
inline constexpr uint32_t kProtocolRevision = 3;
// A peer with a lower revision is disconnected.
inline constexpr uint32_t kMinProtocolRevision = 1;

// Measured on heartbeats. A peer counts as connected only after the first measurement.
struct PeerStatus {
  bool is_responsive = true;  // False while a heartbeat reply is overdue.
  Duration round_trip{};
  Duration clock_offset{};  // The peer's monotonic clock minus the local one.
  Duration clock_error{};
  Duration wall_clock_offset{};  // For display, and for dating uploaded captures.
  // The silence that a shortage of CPU time at either end can explain; otherwise 0. Add it to each
  // timeout that declares the peer failed, because a failover would add load.
  Duration overload_allowance{};
  Duration reply_age{};  // Of the latest heartbeat reply.
  // Of the oldest ping since the peer's latest heartbeat or message; otherwise 0.
  Duration ping_age{};
  uint32_t protocol_revision = kProtocolRevision;

  // True when the peer has sent nothing for `margin` after a ping's reply was due.
  bool is_silent(Duration margin) const {
    return ping_age > round_trip + margin + overload_allowance;
  }

  // Both saturate, so they are safe on any value that a peer sends.
  TimePoint to_local_time(int64_t peer_time_ns) const;
  TimeEstimate to_local_time(const wire::ReferenceTime& reference) const;
};

// For status displays and diagnosis.
struct PeerReport {
  NodeId node;
  Endpoint address;
  std::optional<PeerStatus> status;            // Absent while not connected.
  std::optional<WallTime> certificate_expiry;  // Absent while not connected.
  std::string last_error;                      // Why the last connection or attempt ended.
  std::optional<TimePoint> last_reply_time;    // Of a heartbeat, since this process started.
};

class Transport {
 public:
  // The handler may move from `message`. `sender` is connected during the call, if only one way.
  using MessageHandler = std::function<void(const NodeId& sender, wire::Envelope& message)>;
  using ConnectionHandler = std::function<void(const NodeId& peer, bool is_connected)>;

  explicit Transport(NodeId local_node) : local_node_(std::move(local_node)) {}
  virtual ~Transport() = default;

  // Returns false when `peer` is not connected or its send queue is full. Calls no handler.
  virtual bool send(const NodeId& peer, const wire::Envelope& message) = 0;

  // Requests an immediate heartbeat reply, which distinguishes a slow peer from a frozen one. See
  // PeerStatus::ping_age. Does nothing when `peer` is not connected. Calls no handler.
  virtual void send_ping(const NodeId& peer) = 0;

  // Returns nullopt when `peer` is not connected.
  virtual std::optional<PeerStatus> get_peer_status(const NodeId& peer) const = 0;

  // A connection to another member's manager that misses its heartbeats is reported as ended, but
  // may still work in one direction. Until a new one replaces it, it carries Delegations.
  // send_one_way() returns false, and get_one_way_status() nullopt, without such a connection.
  virtual bool send_one_way(const NodeId& /*peer*/, const wire::Envelope& /*message*/) {
    return false;
  }
  virtual std::optional<PeerStatus> get_one_way_status(const NodeId& /*peer*/) const {
    return std::nullopt;
  }

  // For diagnosis only; protocol logic does not use these.
  virtual std::vector<PeerReport> list_peers() const { return {}; }
  virtual WallTime get_certificate_expiry() const { return WallTime::max(); }

  const NodeId& get_local_node() const { return local_node_; }

  // One handler per message type. It sees only senders whose role may send that type.
  void set_handler(wire::Envelope::BodyCase type, MessageHandler handler);
  // A reconnection is reported as a disconnection and then a connection.
  void add_connection_handler(ConnectionHandler handler);

 protected:
  // Returns false, and drops the message, when `sender` is not authorized to send it.
  bool dispatch_message(const NodeId& sender, wire::Envelope& message);
  void dispatch_connection_change(const NodeId& peer, bool is_connected);

 private:
  NodeId local_node_;
  std::map<wire::Envelope::BodyCase, MessageHandler> message_handlers_;
  std::vector<ConnectionHandler> connection_handlers_;
};

}  // namespace bifrost
