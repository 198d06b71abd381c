// The accepted connections that are not established yet. Bounds their rate and their number.
#pragma once

#include "rpc/handshake_limiter.h"
#include "rpc/host_resolver.h"
#include "rpc/peer_connection.h"

namespace bifrost {

class InboundHandshakes {
 public:
  explicit InboundHandshakes(AsioLoop& loop) : loop_(loop) {}

  // The addresses or DNS names of the peers that dial this node.
  void set_peer_hosts(std::vector<std::string> hosts) { resolver_.set_hosts(std::move(hosts)); }
  bool admit_handshake(std::string_view source_host) {
    return limiter_.admit_handshake(source_host, loop_.now());
  }
  // May close a connection, whose owner then calls remove_connection().
  void add_connection(std::shared_ptr<PeerConnection> connection, std::string source_host,
                      size_t peer_count);
  // Returns the source host, or nullopt when `connection` is not an inbound handshake.
  std::optional<std::string> remove_connection(const PeerConnection& connection);

 private:
  struct Handshake {
    std::shared_ptr<PeerConnection> connection;
    std::string source_host;
  };

  AsioLoop& loop_;
  HandshakeLimiter limiter_{loop_.now()};
  HostResolver resolver_{loop_, std::bind_front(&HandshakeLimiter::set_peer_hosts, &limiter_)};
  std::vector<Handshake> handshakes_;  // Oldest first.
};

}  // namespace bifrost
