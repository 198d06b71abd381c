// A manager whose disk was wiped or restored, or whose operator is late, has a roster that still
// lists revoked members. Connected managers therefore announce their newest roster version to each
// other and fetch a higher one. The roster carries its own signatures, so no peer is trusted.
#pragma once

#include <map>

#include "common/event_loop.h"
#include "common/transport.h"
#include "roster/roster_loader.h"

namespace bifrost {

class RosterExchange {
 public:
  // Construct before the loop runs. The exchange must live as long as `loop` runs.
  RosterExchange(EventLoop& loop, Transport& transport, RosterLoader& loader);

  struct PeerVersions {
    uint64_t roster_version = 0;
    std::string release;  // Empty for protocol revision 1, whose roster may be only received.
  };
  // Returns nullopt unless `node` is connected and has announced them.
  std::optional<PeerVersions> find_peer_versions(const NodeId& node) const;

 private:
  struct Peer {
    std::optional<PeerVersions> versions;
    uint64_t announced_version = 0;
    bool has_pending_request = false;  // From this manager.
    TimePoint next_response_time;
  };

  void handle_connection_change(const NodeId& node, bool is_connected);
  void handle_message(const NodeId& sender, wire::RosterSync& message);
  void announce_version(const NodeId& node, Peer& peer);
  void request_newer_roster();
  TimePoint& get_next_request_time(const NodeId& node) {
    return next_request_times_[{node.asn, node.role}];
  }

  EventLoop& loop_;
  Transport& transport_;
  RosterLoader& loader_;
  std::map<NodeId, Peer> peers_;  // The connected managers and relays.
  // For members whose last response was invalid or is missing. It outlasts their connections.
  std::map<std::pair<Asn, Role>, TimePoint> next_request_times_;
  std::optional<Timer> request_timer_;
};

}  // namespace bifrost
