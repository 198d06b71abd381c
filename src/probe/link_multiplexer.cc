#include "probe/link_multiplexer.h"

#include <ranges>

#include "common/metrics.h"

namespace bifrost {
namespace {

constexpr uint32_t kFirstRevisionWithLinks = 2;

// An older manager would take the message for one of the link that has the probe's name.
bool send_link_message(Transport& transport, const NodeId& manager, const LinkId& link,
                       const wire::Envelope& message) {
  if (link.value == transport.get_local_node().name) return transport.send(manager, message);
  const std::optional<PeerStatus> status = transport.get_peer_status(manager);
  if (!status || status->protocol_revision < kFirstRevisionWithLinks) return false;
  wire::Envelope addressed = message;
  addressed.set_link(link.value);
  return transport.send(manager, addressed);
}

}  // namespace

class LinkMultiplexer::LinkTransport final : public Transport {
 public:
  LinkTransport(Transport& transport, LinkId link)
      : Transport(transport.get_local_node()), transport_(transport), link_(std::move(link)) {}

  bool send(const NodeId& peer, const wire::Envelope& message) override {
    return send_link_message(transport_, peer, link_, message);
  }
  void send_ping(const NodeId& peer) override { transport_.send_ping(peer); }
  std::optional<PeerStatus> get_peer_status(const NodeId& peer) const override {
    return transport_.get_peer_status(peer);
  }

  using Transport::dispatch_connection_change;
  using Transport::dispatch_message;

 private:
  Transport& transport_;
  const LinkId link_;
};

LinkMultiplexer::LinkMultiplexer(Transport& transport) : transport_(transport) {
  using wire::Envelope;
  for (const auto type :
       {Envelope::kSummaryRequest, Envelope::kSampleRequest, Envelope::kEvidenceRequest}) {
    transport.set_handler(type, std::bind_front(&LinkMultiplexer::route_request, this));
  }
  transport.set_handler(Envelope::kLookupRequest,
                        std::bind_front(&LinkMultiplexer::route_lookups, this));
  transport.set_handler(Envelope::kDetectorHolds,
                        std::bind_front(&LinkMultiplexer::broadcast_message, this));
  transport.set_handler(Envelope::kProbeSetup, [this](const NodeId& manager, Envelope& message) {
    wire::ProbeSetup& setup = *message.mutable_probe_setup();
    setup = setup_merger_.merge_setup(manager, setup, peers_);
    setup_ = {manager, message};
    broadcast_message(manager, message);
  });
  transport.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    peers_.erase(peer);
    if (is_connected) peers_.insert(peer);
    for (const auto& link : links_ | std::views::values) {
      link->dispatch_connection_change(peer, is_connected);
    }
  });
}

LinkMultiplexer::~LinkMultiplexer() = default;

Transport& LinkMultiplexer::add_link(const LinkId& link) {
  return *(links_[link] = std::make_unique<LinkTransport>(transport_, link));
}

void LinkMultiplexer::start_link(const LinkId& link) {
  LinkTransport& transport = *links_.at(link);
  if (setup_) transport.dispatch_message(setup_->first, setup_->second);
  for (const NodeId& peer : peers_) transport.dispatch_connection_change(peer, true);
}

void LinkMultiplexer::remove_link(const LinkId& link) {
  links_.erase(link);
  for (const NodeId& peer : peers_) report_unknown_link(peer, link);
}

void LinkMultiplexer::route_request(const NodeId& manager, wire::Envelope& message) {
  const LinkId id{message.link().empty() ? transport_.get_local_node().name : message.link()};
  if (const auto link = links_.find(id); link != links_.end()) {
    link->second->dispatch_message(manager, message);
    return;
  }
  get_counter("probe_refused_requests_total", "Requests answered as busy.",
              {{"reason", "unknown_link"}})
      .Increment();
  report_unknown_link(manager, id);
}

// Each link gets a copy, because its handler moves from the message.
void LinkMultiplexer::route_lookups(const NodeId& manager, wire::Envelope& message) {
  const auto further_links =
      std::exchange(*message.mutable_lookup_request()->mutable_further_links(), {});
  for (const wire::LookupRequest::FurtherLink& further : further_links) {
    wire::Envelope copy = message;
    copy.set_link(further.link());
    copy.mutable_lookup_request()->set_request_id(further.request_id());
    route_request(manager, copy);
  }
  route_request(manager, message);
}

// The handlers of these types do not move from the message.
void LinkMultiplexer::broadcast_message(const NodeId& manager, wire::Envelope& message) {
  for (const auto& link : links_ | std::views::values) link->dispatch_message(manager, message);
}

void LinkMultiplexer::report_unknown_link(const NodeId& manager, const LinkId& link) {
  wire::Envelope message;
  wire::ProbeStatus& status = *message.mutable_probe_status();
  status.set_is_link_unknown(true);
  status.add_input_errors(fmt::format("probe {} has no link {}; add it to the probe's [[links]]",
                                      transport_.get_local_node().name, link));
  send_link_message(transport_, manager, link, message);
}

}  // namespace bifrost
