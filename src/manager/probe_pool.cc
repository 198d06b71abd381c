#include "manager/probe_pool.h"

#include <xxhash.h>

#include <algorithm>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// A probe that has answered none of its requests for this long is taken for frozen.
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kSilencePollInterval = 20ms;
constexpr Duration kProbePingMargin = 160ms;  // Allows for a long lookup.
// A probe that has answered after a timeout is slow, not frozen, for this long.
constexpr Duration kLateResponseMemory = 60s;

// The downcast is safe because a call accepts only its own response type.
template <typename Response>
auto make_response_handler(ProbeClient::Callback<Response> on_done) {
  return [on_done = std::move(on_done)](const Result<google::protobuf::MessageLite*>& result) {
    on_done(result.map([](auto* message) { return std::move(static_cast<Response&>(*message)); }));
  };
}

}  // namespace

template <typename Response>
void ProbePool::set_response_handler(wire::Envelope::BodyCase type,
                                     Response* (wire::Envelope::*get_response)()) {
  transport_.set_handler(type, [this, get_response](const NodeId& sender, wire::Envelope& message) {
    const auto probe = probes_.find({sender.name});
    if (probe == probes_.end()) return;
    if (probe->second.has_timed_out) probe->second.late_response_time = loop_.now();
    probe->second.record_response();
    Response& response = *(message.*get_response)();
    const auto call = calls_.find(response.request_id());
    if (call == calls_.end() || call->second.link != probe->first ||
        call->second.response_type != message.body_case()) {
      return;
    }
    if (response.is_busy()) {
      fail_call(call->first, ErrorCode::kBusy);
    } else {
      calls_.extract(call).mapped().on_done(&response);
    }
  });
}

ProbePool::ProbePool(EventLoop& loop, Transport& transport, RosterHolder& roster,
                     std::vector<Link> links)
    : loop_(loop),
      transport_(transport),
      roster_(roster),
      configured_links_(links),
      links_(std::move(links)),
      // Random, so that a response to an earlier process of this manager matches nothing.
      next_call_id_(loop.generate_random() >> 16) {
  for (const Link& link : links_) {
    if (link.probe) probes_.try_emplace(link.id);
  }
  using wire::Envelope;
  set_response_handler(Envelope::kLookupResponse, &Envelope::mutable_lookup_response);
  set_response_handler(Envelope::kSampleResponse, &Envelope::mutable_sample_response);
  set_response_handler(Envelope::kEvidenceResponse, &Envelope::mutable_evidence_response);
  set_response_handler(Envelope::kSummaryResponse, &Envelope::mutable_summary_response);
  transport.set_handler(Envelope::kProbeStatus, [this](const NodeId& sender, Envelope& message) {
    handle_status(sender, message.probe_status());
  });
  transport.set_handler(Envelope::kFloodAlert, [this](const NodeId& sender, Envelope& message) {
    const LinkId link{sender.name};
    if (alert_handler_ && probes_.contains(link)) alert_handler_(link, message.flood_alert());
  });
  transport.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    handle_connection_change(peer, is_connected);
  });
  update_link_kinds();
  build_setup();
  roster.subscribe([this] {
    update_link_kinds();
    build_setup();
    for (const Link& link : links_) send_setup(link);
  });
}

NodeId ProbePool::get_node(const LinkId& link) const {
  return {transport_.get_local_node().asn, Role::kProbe, link.value};
}

PeerStatus ProbePool::get_clock_status(const LinkId& link) const {
  return transport_.get_peer_status(get_node(link)).value_or(PeerStatus{});
}

// A frozen probe delays only the calls until the first timeout. Missed heartbeats alone also occur
// on a healthy machine that is short of CPU, and they take several seconds to show.
bool ProbePool::is_available(const LinkId& link) const {
  const auto probe = probes_.find(link);
  if (probe == probes_.end()) return false;
  // Each query asks this for every probe, so the usual case avoids computing the peer's status.
  if (probe->second.is_connected && !probe->second.has_timed_out) return true;
  const auto status = transport_.get_peer_status(get_node(link));
  if (!status || !probe->second.has_timed_out) return status.has_value();
  const TimePoint now = loop_.now();
  return status->is_responsive && now - probe->second.first_request_time.value_or(now) <
                                      kSilenceTimeout + status->overload_allowance;
}

bool ProbePool::detect_silence(const LinkId& link) {
  if (probes_.at(link).late_response_time > loop_.now() - kLateResponseMemory) return false;
  const NodeId node = get_node(link);
  const auto status = transport_.get_peer_status(node);
  if (!status) return false;
  const std::optional<TimePoint>& request_time = probes_.at(link).first_request_time;
  if (request_time && loop_.now() - *request_time >=
                          status->round_trip + kSilencePollInterval + status->overload_allowance) {
    transport_.send_ping(node);
  }
  return status->is_silent(kProbePingMargin);
}

void ProbePool::poll_silence(Timer& timer, std::function<void()> check) {
  const TimePoint due_time = loop_.now() + kSilencePollInterval;
  timer = loop_.schedule(kSilencePollInterval, [this, &timer, due_time, check = std::move(check)] {
    poll_silence(timer, check);
    // After a stall of this process, replies may be waiting in its sockets.
    if (loop_.now() - due_time < kSilencePollInterval) check();
  });
}

// Includes this manager.
size_t ProbePool::count_connected_replicas() const {
  const auto roster = roster_.get();
  const Member* member = roster->find_member(transport_.get_local_node().asn);
  if (member == nullptr) return 1;
  return 1 + std::ranges::count_if(member->managers, [&](const ManagerAddress& manager) {
           return transport_.get_peer_status({member->asn, Role::kManager, manager.name})
               .has_value();
         });
}

bool ProbePool::admit_call(const Call& call) {
  if (call.charged_byte_count == 0 ||
      probes_.at(call.link).lookup_budget.try_spend(call.charged_byte_count, call.requester,
                                                    count_connected_replicas(), loop_.now())) {
    return true;
  }
  static FaultCounter refusals("lookups_over_budget_total",
                               "Lookups that exceeded a probe's bandwidth budget.");
  refusals.record(loop_, "incidents exceed the lookup budget of link {}", call.link);
  return false;
}

template <typename Request>
void ProbePool::start_call(Request* (wire::Envelope::*get_request)(), Request request,
                           Duration timeout, Call call) {
  const uint64_t id = next_call_id_++;
  request.set_request_id(id);
  wire::Envelope message;
  *(message.*get_request)() = std::move(request);
  const bool is_probe_available = is_available(call.link);
  if (is_probe_available && !admit_call(call)) {
    call.timer = loop_.schedule(0s, [this, id] { fail_call(id, ErrorCode::kBusy); });
  } else if (is_probe_available && transport_.send(get_node(call.link), message)) {
    static auto& call_count = get_counter("probe_calls_total", "Requests sent to own probes.");
    call_count.Increment();
    std::optional<TimePoint>& first_request_time = probes_.at(call.link).first_request_time;
    if (!first_request_time) first_request_time = loop_.now();
    call.timer = loop_.schedule(timeout + get_clock_status(call.link).overload_allowance,
                                [this, id] { fail_call(id, ErrorCode::kTimeout); });
  } else {
    call.timer = loop_.schedule(0s, [this, id] { fail_call(id, ErrorCode::kUnavailable); });
  }
  calls_.emplace_hint(calls_.end(), id, std::move(call));
}

void ProbePool::request_lookup(const LinkId& link, wire::LookupRequest request, Duration timeout,
                               Callback<wire::LookupResponse> on_done) {
  Call call{link, wire::Envelope::kLookupResponse, make_response_handler(std::move(on_done))};
  if (request.has_watch() && !request.samples().ages_ms().empty()) {
    call.charged_byte_count = request.ByteSizeLong();
    call.requester = Asn{request.requester_asn()};
  }
  start_call(&wire::Envelope::mutable_lookup_request, std::move(request), timeout, std::move(call));
}

void ProbePool::request_samples(const LinkId& link, wire::SampleRequest request, Duration timeout,
                                Callback<wire::SampleResponse> on_done) {
  on_done = [this, link,
             on_translated = std::move(on_done)](Result<wire::SampleResponse> response) {
    if (response) {
      *response->mutable_reference() =
          to_wire(get_clock_status(link).to_local_time(response->reference()));
    }
    on_translated(std::move(response));
  };
  start_call(&wire::Envelope::mutable_sample_request, std::move(request), timeout,
             {link, wire::Envelope::kSampleResponse, make_response_handler(std::move(on_done))});
}

void ProbePool::request_evidence(const LinkId& link, wire::EvidenceRequest request,
                                 Duration timeout, Callback<wire::EvidenceResponse> on_done) {
  start_call(&wire::Envelope::mutable_evidence_request, std::move(request), timeout,
             {link, wire::Envelope::kEvidenceResponse, make_response_handler(std::move(on_done))});
}

void ProbePool::request_summary(const LinkId& link, wire::SummaryRequest request, Duration timeout,
                                Callback<wire::SummaryResponse> on_done) {
  start_call(&wire::Envelope::mutable_summary_request, std::move(request), timeout,
             {link, wire::Envelope::kSummaryResponse, make_response_handler(std::move(on_done))});
}

void ProbePool::fail_call(uint64_t id, ErrorCode code) {
  const auto node = calls_.extract(id);
  const Call& call = node.mapped();
  call.on_done(record_failure(call.link, code));
}

tl::unexpected<Error> ProbePool::record_failure(const LinkId& link, ErrorCode code) {
  if (code == ErrorCode::kTimeout) probes_.at(link).has_timed_out = true;
  auto error = make_error(code, "the probe of link {} {}", link,
                          code == ErrorCode::kTimeout ? "timed out"
                          : code == ErrorCode::kBusy  ? "is busy"
                                                      : "is unavailable");
  static FaultCounter failures("probe_calls_failed_total", "Requests that a probe did not serve.");
  failures.record(loop_, "{}", error.value().message);
  return error;
}

void ProbePool::handle_status(const NodeId& sender, const wire::ProbeStatus& status) {
  const auto entry = probes_.find({sender.name});
  if (entry == probes_.end()) return;
  auto& [link, probe] = *entry;
  probe.status = status;
  probe.first_request_time.reset();  // The response may have been dropped from a full send queue.
  if (status.has_sealed_through_ns()) {
    probe.sealed_through = get_clock_status(link).to_local_time(status.sealed_through_ns()) -
                           get_clock_status(link).clock_error;
  } else {
    probe.sealed_through.reset();
  }
}

void ProbePool::handle_connection_change(const NodeId& peer, bool is_connected) {
  const LinkId link{peer.name};
  if (peer != get_node(link) || !probes_.contains(link)) return;
  Probe& probe = probes_.at(link);
  probe.is_connected = is_connected;
  probe.status.Clear();
  probe.record_response();
  if (is_connected) {
    send_setup(*std::ranges::find(links_, link, &Link::id));
    return;
  }
  for (auto& [id, call] : calls_) {
    if (call.link != link) continue;
    call.timer = loop_.schedule(0s, [this, id = id] { fail_call(id, ErrorCode::kUnavailable); });
  }
}

// A removal spreads without the operator, and makes the link to that network an edge. An addition
// waits for the operator.
void ProbePool::update_link_kinds() {
  const auto roster = roster_.get();
  for (size_t index = 0; index < links_.size(); ++index) {
    const Link& configured = configured_links_[index];
    links_[index].owner_asn = transport_.get_local_node().asn;
    if (!configured.is_member_link()) continue;
    const bool is_member = roster->find_member(configured.peer_asn) != nullptr;
    uint64_t& join_version = links_[index].peer_join_version;
    if (join_version == 0) join_version = roster_.get_stored_join_version(configured.peer_asn);
    if (is_member && links_[index].is_edge()) join_version = roster->get_version();
    links_[index].kind = is_member ? configured.kind : wire::LINK_KIND_EXTERNAL;
    links_[index].peer_asn = is_member ? configured.peer_asn : Asn{};
  }
}

void ProbePool::set_peer_tables(const std::vector<Link>& links) {
  for (Link& link : links_) {
    const auto reloaded = std::ranges::find(links, link.id, &Link::id);
    if (reloaded != links.end()) link.peer_table = reloaded->peer_table;
  }
}

void ProbePool::build_setup() {
  wire::ProbeSetup& setup = *setup_.mutable_probe_setup();
  setup.Clear();
  const Asn local_asn = transport_.get_local_node().asn;
  const auto roster = roster_.get();
  for (const Member& member : roster->get_members()) {
    for (const Prefix& prefix : member.prefixes) {
      *setup.add_protected_prefixes() = to_wire(prefix);
      if (member.asn == local_asn) *setup.add_own_prefixes() = to_wire(prefix);
    }
  }
  const std::string bytes = setup.SerializeAsString();
  setup.set_protected_space_id(XXH3_64bits(bytes.data(), bytes.size()) | 1);
  for (const Link& link : links_) {
    if (link.kind == wire::LINK_KIND_IXP) setup.add_ixp_links(link.id.value);
  }
}

void ProbePool::send_setup(const Link& link) {
  transport_.send(get_node(link.id), setup_);
}

std::vector<ProbeView> ProbePool::get_probes() const {
  std::vector<ProbeView> views;
  for (const Link& link : links_) {
    if (!link.probe) continue;
    const Probe& probe = probes_.at(link.id);
    ProbeView& view = views.emplace_back(ProbeView{.link = link, .status = probe.status});
    if (probe.sealed_through) {
      view.sealed_through = loop_.wall_now() - (loop_.now() - *probe.sealed_through);
    }
    if (const auto status = transport_.get_peer_status(get_node(link.id))) {
      view.is_connected = true;
      view.clock_offset = status->wall_clock_offset;
      view.round_trip = status->round_trip;
    }
  }
  return views;
}

}  // namespace bifrost
