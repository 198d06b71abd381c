#include "probe/link_multiplexer.h"

#include <ranges>

#include "common/metrics.h"
#include "probe/probe_service.h"

namespace bifrost {
namespace {

constexpr uint32_t kFirstRevisionWithLinks = 2;

// An older manager would take the message for one of the link that has the probe's name. It sends
// no request for another link, so it gets no response that names one.
bool send_link_message(Transport& transport, const NodeId& manager, const LinkId& link,
                       const wire::Envelope& message) {
  if (link.value == transport.get_local_node().name || !message.link().empty())
    return transport.send(manager, message);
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

  ProbeService* service = nullptr;  // Set once the link is started.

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
  return *(links_[link.value] = std::make_unique<LinkTransport>(transport_, link));
}

void LinkMultiplexer::start_link(const LinkId& link, ProbeService& service) {
  LinkTransport& transport = *links_.at(link.value);
  transport.service = &service;
  if (setup_) transport.dispatch_message(setup_->first, setup_->second);
  for (const NodeId& peer : peers_) transport.dispatch_connection_change(peer, true);
}

void LinkMultiplexer::remove_link(const LinkId& link) {
  links_.erase(link.value);
  for (const NodeId& peer : peers_) report_unknown_link(peer, link);
}

LinkMultiplexer::LinkTransport* LinkMultiplexer::find_link(const NodeId& manager,
                                                           const std::string& name) {
  const std::string& id = name.empty() ? transport_.get_local_node().name : name;
  if (const auto link = links_.find(id); link != links_.end() && link->second->service != nullptr)
    return link->second.get();
  get_counter("probe_refused_requests_total", "Requests answered as busy.",
              {{"reason", "unknown_link"}})
      .Increment();
  report_unknown_link(manager, {id});
  return nullptr;
}

void LinkMultiplexer::route_request(const NodeId& manager, wire::Envelope& message) {
  if (LinkTransport* link = find_link(manager, message.link()))
    link->dispatch_message(manager, message);
}

void LinkMultiplexer::route_lookups(const NodeId& manager, wire::Envelope& message) {
  wire::LookupRequest& request = *message.mutable_lookup_request();
  std::optional<Result<std::shared_ptr<const DecodedLookup>>> lookup;
  const auto route_lookup = [&](const std::string& name, uint64_t request_id) {
    const LinkTransport* link = find_link(manager, name);
    if (link == nullptr) return;
    if (!lookup) lookup = link->service->decode_lookup(manager, request);
    link->service->handle_lookup(manager, request_id, *lookup);
  };
  for (const wire::LookupRequest::FurtherLink& further : request.further_links())
    route_lookup(further.link(), further.request_id());
  route_lookup(message.link(), request.request_id());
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
