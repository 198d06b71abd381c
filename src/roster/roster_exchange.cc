#include "roster/roster_exchange.h"

#include "roster/release.h"

namespace bifrost {
namespace {

constexpr Duration kRosterRequestInterval = 1s;
// These bound the CPU time that a peer can use with false announcements and repeated requests.
constexpr Duration kRosterRetryDelay = 30s;
constexpr Duration kRosterResponseInterval = 10s;

}  // namespace

RosterExchange::RosterExchange(EventLoop& loop, Transport& transport, RosterLoader& loader)
    : loop_(loop), transport_(transport), loader_(loader) {
  transport.add_connection_handler(
      std::bind_front(&RosterExchange::handle_connection_change, this));
  transport.set_handler(wire::Envelope::kRosterSync,
                        [this](const NodeId& sender, wire::Envelope& message) {
                          handle_message(sender, *message.mutable_roster_sync());
                        });
  loader.get_holder().subscribe_to_members([this] {
    for (auto& [node, peer] : peers_) announce_version(node, peer);
    request_newer_roster();  // A new trust file may have lowered the newest version.
  });
}

std::optional<RosterExchange::PeerVersions> RosterExchange::find_peer_versions(
    const NodeId& node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() ? peer->second.versions : std::nullopt;
}

void RosterExchange::handle_connection_change(const NodeId& node, bool is_connected) {
  peers_.erase(node);
  if (!is_connected) return;
  // An enforcer has a RosterRelay.
  if (node.role != Role::kProbe) announce_version(node, peers_[node]);
}

void RosterExchange::handle_message(const NodeId& sender, wire::RosterSync& message) {
  Peer& peer = peers_[sender];
  if (message.has_newest_version()) {
    peer.announced_version = message.newest_version();
    peer.versions = validate_name(message.release())
                        ? PeerVersions{message.installed_version(), message.release()}
                        : PeerVersions{message.newest_version()};
    request_newer_roster();
  } else if (message.has_request() && loop_.now() >= peer.next_response_time) {
    peer.next_response_time = loop_.now() + kRosterResponseInterval;
    wire::Envelope response;
    response.mutable_roster_sync()->set_roster_file(format_roster(loader_.get_newest_roster()));
    transport_.send(sender, response);
  } else if (message.has_roster_file() && std::exchange(peer.has_pending_request, false)) {
    const uint64_t previous_version = loader_.get_newest_version();
    loader_.receive_roster(std::move(*message.mutable_roster_file()), sender, [=, this] {
      if (loader_.get_newest_version() > previous_version) {
        next_request_times_.erase({sender.asn, sender.role});
      }
    });
  }
}

void RosterExchange::announce_version(const NodeId& node, Peer& peer) {
  peer.next_response_time = loop_.now();
  wire::Envelope message;
  wire::RosterSync& sync = *message.mutable_roster_sync();
  sync.set_newest_version(loader_.get_newest_version());
  sync.set_installed_version(loader_.get_holder().get()->get_version());
  sync.set_release(get_release());
  transport_.send(node, message);
}

// Asks the member that has waited longest, so that one that lies cannot starve the others.
void RosterExchange::request_newer_roster() {
  if (request_timer_) return;
  const NodeId* source = nullptr;
  for (const auto& [node, peer] : peers_) {
    if (peer.announced_version > loader_.get_newest_version() &&
        (source == nullptr || get_next_request_time(node) < get_next_request_time(*source))) {
      source = &node;
    }
  }
  if (source == nullptr) return;
  if (TimePoint& next_time = get_next_request_time(*source); next_time <= loop_.now()) {
    next_time = loop_.now() + kRosterRetryDelay;
    wire::Envelope request;
    request.mutable_roster_sync()->set_request(true);
    peers_[*source].has_pending_request = transport_.send(*source, request);
  }
  request_timer_ = loop_.schedule(kRosterRequestInterval, [this] {
    request_timer_.reset();
    request_newer_roster();
  });
}

}  // namespace bifrost
