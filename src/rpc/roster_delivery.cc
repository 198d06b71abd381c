#include "rpc/roster_delivery.h"

#include <algorithm>

#include "rpc/peer_connection.h"

namespace bifrost {
namespace {

constexpr Duration kMinOfferInterval = 2s;
constexpr Duration kMaxOfferInterval = 16s;
// Bounds the memory and CPU time that a replayed offer can use.
constexpr Duration kOfferAcceptInterval = 1s;

}  // namespace

RosterDelivery::RosterDelivery(EventLoop& loop, TlsTransport& transport, RosterLoader& loader)
    : loop_(loop), transport_(transport), loader_(loader) {
  transport.set_roster_delivery(*this);
  send_offers();
}

void RosterDelivery::send_offers() {
  offer_timer_ = loop_.schedule_coalesced(kMinOfferInterval, [this] { send_offers(); });
  const Roster& roster = loader_.get_newest_roster().roster;
  auto previous_receivers = std::exchange(receivers_, {});
  if (std::exchange(offered_version_, roster.get_version()) != roster.get_version()) {
    previous_receivers.clear();
    offer_.reset();
  }
  const Member* local_member = roster.find_member(transport_.get_local_node().asn);
  if (local_member == nullptr || roster.get_version() == 1) return;
  std::vector<Asn> asns = local_member->neighbors;
  asns.push_back(local_member->asn);
  for (const Asn asn : asns) {
    for (const auto& [name, address] : roster.find_member(asn)->managers) {
      const NodeId node{asn, Role::kManager, name};
      if (node == transport_.get_local_node() || transport_.get_peer_status(node)) continue;
      receivers_.insert(previous_receivers.extract(node));
      update_receiver(node, address, receivers_[node]);
    }
  }
}

// The first call sends nothing, because the ordinary connection may be about to start.
void RosterDelivery::update_receiver(const NodeId& node, const Endpoint& address,
                                     Receiver& receiver) {
  if (receiver.offer_interval == 0s) {
    receiver = {loop_.now(), kMinOfferInterval};
    return;
  }
  if (loop_.now() < receiver.next_offer_time ||
      (receiver.connection && !receiver.connection->is_closed())) {
    return;
  }
  receiver.next_offer_time = loop_.now() + receiver.offer_interval;
  receiver.offer_interval = std::min(2 * receiver.offer_interval, kMaxOfferInterval);
  if (!offer_) offer_ = build_offer();
  receiver.connection = transport_.dial_roster_transfer(node, address);
  receiver.connection->send_roster_frame(*offer_);
}

wire::RosterOffer RosterDelivery::build_offer() const {
  const SignedRoster& newest = loader_.get_newest_roster();
  wire::RosterOffer offer;
  offer.set_version(newest.roster.get_version());
  offer.set_hash(hash_roster(newest.roster));
  for (const PublicKey& key : loader_.get_trust().keys) {
    const auto signature = std::ranges::find_if(newest.signatures, [&](const auto& each) {
      return each.key == key && verify_bytes(key, offer.hash(), each.signature);
    });
    if (signature == newest.signatures.end()) continue;
    wire::RosterOffer::Signature& message = *offer.add_signatures();
    message.set_key(key.bytes.data(), key.bytes.size());
    message.set_signature(signature->signature);
  }
  return offer;
}

Result<PeerIdentity> RosterDelivery::authenticate_peer(const PeerConnection& connection,
                                                       X509& certificate) const {
  BIFROST_ASSIGN(const NodeId node, get_claimed_node(certificate));
  if (!connection.get_dialed_node()) return PeerIdentity{{}, node};
  const Member* member = loader_.get_newest_roster().roster.find_member(node.asn);
  if (member == nullptr || node != *connection.get_dialed_node())
    return make_error(ErrorCode::kForbidden, "the certificate at its address is for {}", node);
  BIFROST_ASSIGN(const VerifiedChain chain,
                 verify_certificate(certificate, member->ca_certificates, loop_.wall_now()));
  if (transport_.is_revoked(chain.ca_certificate, chain.serial_number))
    return make_error(ErrorCode::kForbidden, "the certificate of {} is revoked", node);
  return PeerIdentity{chain, node};
}

Result<> RosterDelivery::handle_frame(PeerConnection& connection, std::string_view payload) {
  if (!connection.get_dialed_node() && !connection.is_offer_accepted())
    return handle_offer(connection, payload);
  wire::RosterSync message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
    return make_input_error("malformed roster transfer of {} bytes", payload.size());
  if (!connection.get_dialed_node()) {
    loader_.receive_roster(std::move(*message.mutable_roster_file()), connection.get_peer().node,
                           [] {});
    connection.close({});
  } else if (!connection.is_offer_accepted()) {
    connection.set_offer_accepted();
    message.set_roster_file(format_roster(loader_.get_newest_roster()));
    connection.send_roster_frame(message);
  }
  return {};
}

Result<> RosterDelivery::handle_offer(PeerConnection& connection, std::string_view payload) {
  wire::RosterOffer offer;
  if (!offer.ParseFromArray(payload.data(), static_cast<int>(payload.size())))
    return make_input_error("malformed roster offer of {} bytes", payload.size());
  // One check per trusted key, however many signatures the offer has.
  std::vector<RosterSignature> signatures;
  for (const PublicKey& key : loader_.get_trust().keys) {
    const std::string key_bytes(key.bytes.begin(), key.bytes.end());
    const auto signature =
        std::ranges::find(offer.signatures(), key_bytes, &wire::RosterOffer::Signature::key);
    if (signature != offer.signatures().end()) signatures.push_back({key, signature->signature()});
  }
  BIFROST_TRY(
      verify_roster_signatures(offer.version(), offer.hash(), signatures, loader_.get_trust()));
  if (offer.version() <= loader_.get_newest_version() || loop_.now() < next_accept_time_) {
    connection.close({});
    return {};
  }
  next_accept_time_ = loop_.now() + kOfferAcceptInterval;
  connection.set_offer_accepted();
  wire::RosterSync request;
  request.set_request(true);
  connection.send_roster_frame(request);
  return {};
}

}  // namespace bifrost
