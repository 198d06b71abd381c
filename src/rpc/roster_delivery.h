// A new roster can be the reason why two managers have no connection: it changes an address, a CA
// or a neighbor, or removes the manager that has it. A manager therefore offers its newest roster
// to each of that roster's peers that is not connected, on a short connection of its own.
//
// The sender authenticates the receiver by the offered roster. The receiver may be unable to
// authenticate the sender, so it takes a roster file only after an offer with the signatures of the
// alliance's quorum, and verifies it like any other.
#pragma once

#include "roster/roster_loader.h"
#include "rpc/tls_transport.h"
#include "rpc/trust_store.h"

namespace bifrost {

class RosterDelivery {
 public:
  // Construct before the loop runs. The delivery must live as long as `loop` runs.
  RosterDelivery(EventLoop& loop, TlsTransport& transport, RosterLoader& loader);

  // The transport calls these for connections with is_roster_transfer().
  Result<PeerIdentity> authenticate_peer(const PeerConnection& connection, X509& certificate) const;
  Result<> handle_frame(PeerConnection& connection, std::string_view payload);

 private:
  struct Receiver {
    TimePoint next_offer_time;
    Duration offer_interval{};
    std::shared_ptr<PeerConnection> connection;  // Of the latest offer.
  };

  void send_offers();
  void update_receiver(const NodeId& node, const Endpoint& address, Receiver& receiver);
  wire::RosterOffer build_offer() const;
  Result<> handle_offer(PeerConnection& connection, std::string_view payload);

  EventLoop& loop_;
  TlsTransport& transport_;
  RosterLoader& loader_;
  uint64_t offered_version_ = 0;
  std::optional<wire::RosterOffer> offer_;
  std::map<NodeId, Receiver> receivers_;  // The peers that are not connected.
  TimePoint next_accept_time_ = TimePoint::min();
  Timer offer_timer_;
};

}  // namespace bifrost
