// What a TlsTransport knows about each node that it may be connected to.
#pragma once

#include <map>

#include "rpc/heartbeat_schedule.h"
#include "rpc/peer_dialer.h"

namespace bifrost {

using ConnectionPointer = std::shared_ptr<PeerConnection>;

struct TransportPeer {
  std::optional<Endpoint> address;  // Absent for a manager accepted by a probe or an enforcer.
  ConnectionPointer connection;     // Established.
  // Has missed its heartbeats, but may still work in one direction. Only without `connection`.
  ConnectionPointer one_way_connection;
  std::unique_ptr<PeerDialer> dialer;  // Null if the peer dials.
  HeartbeatSchedule::PeerState heartbeat;
  std::optional<TimePoint> last_reply_time;
  std::string last_error;

  std::optional<PeerStatus> get_status(const HeartbeatSchedule& heartbeats,
                                       const Clock& clock) const;
};

using TransportPeers = std::map<NodeId, TransportPeer>;

// Returns copies, because closing a connection runs handlers that may change `peers`.
std::vector<ConnectionPointer> list_established_connections(const TransportPeers& peers);

bool has_queue_capacity(const TransportPeers& peers, const PeerConnection& connection);

// Updates the gauges. Returns the connections that have timed out or whose certificate has expired;
// other causes of revocation are checked when the roster or the credentials change.
std::vector<ConnectionPointer> check_peers(const TransportPeers& peers,
                                           const HeartbeatSchedule& heartbeats, WallTime wall_now);

}  // namespace bifrost
