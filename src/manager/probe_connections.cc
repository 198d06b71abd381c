#include "manager/probe_connections.h"

#include <ranges>

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// A probe that has answered none of its requests for this long is taken for frozen.
constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kProbePingMargin = 160ms;  // Allows for a long lookup.
// A probe that has answered after a timeout is slow, not frozen, for this long.
constexpr Duration kLateResponseMemory = 60s;
// Every timeout allows for a shorter round trip.
constexpr Duration kMinSlowRoundTrip = 250ms;
constexpr Duration kMaxRoundTripAllowance = 7s;
constexpr uint32_t kFirstRevisionWithSharedLookups = 2;

// A probe of revision 1 ignores a request's link. Its response then matches no call of another
// link.
ProbedLink get_source(const NodeId& sender, const wire::Envelope& message) {
  return {sender.name, {message.link().empty() ? sender.name : message.link()}};
}

}  // namespace

template <typename Response>
void ProbeConnections::set_response_handler(wire::Envelope::BodyCase type,
                                            Response* (wire::Envelope::*get_response)()) {
  transport_.set_handler(type, [this, get_response](const NodeId& sender, wire::Envelope& message) {
    Probe* probe = find_probe(sender.name);
    if (probe == nullptr) return;
    if (probe->has_timed_out) probe->late_response_time = loop_.now();
    probe->record_response();
    Response& response = *(message.*get_response)();
    const auto call = calls_.find(response.request_id());
    if (call == calls_.end() || call->second.target != get_source(sender, message) ||
        call->second.response_type != message.body_case()) {
      return;
    }
    // A probe may hold a request for samples until it has enough of them.
    if (message.has_lookup_response() || message.has_summary_response())
      probe->response_time = loop_.now() - call->second.start_time;
    if (response.is_busy()) {
      fail_call(call->first, ErrorCode::kBusy);
    } else {
      calls_.extract(call).mapped().on_done(&response);
    }
  });
}

ProbeConnections::ProbeConnections(EventLoop& loop, Transport& transport)
    : loop_(loop),
      transport_(transport),
      // Random, so that a response to an earlier process of this manager matches nothing.
      next_call_id_(loop.generate_random() >> 16) {
  using wire::Envelope;
  set_response_handler(Envelope::kLookupResponse, &Envelope::mutable_lookup_response);
  set_response_handler(Envelope::kSampleResponse, &Envelope::mutable_sample_response);
  set_response_handler(Envelope::kEvidenceResponse, &Envelope::mutable_evidence_response);
  set_response_handler(Envelope::kSummaryResponse, &Envelope::mutable_summary_response);
  transport.set_handler(Envelope::kProbeStatus, [this](const NodeId& sender, Envelope& message) {
    handle_status(get_source(sender, message), *message.mutable_probe_status());
  });
  transport.set_handler(Envelope::kFloodAlert, [this](const NodeId& sender, Envelope& message) {
    const ProbedLink source = get_source(sender, message);
    if (alert_handler_ && find_state(source) != nullptr) {
      alert_handler_(source, message.flood_alert());
    }
  });
  transport.add_connection_handler(
      std::bind_front(&ProbeConnections::handle_connection_change, this));
}

void ProbeConnections::set_links(const std::set<ProbedLink>& links) {
  for (auto& [name, probe] : probes_) {
    std::erase_if(probe.links, [&, &name = name](const auto& entry) {
      return !links.contains({name, {entry.first}});
    });
  }
  std::erase_if(probes_, [](const auto& entry) { return entry.second.links.empty(); });
  for (const auto& [name, link] : links) probes_[name].links.try_emplace(link.value);
  for (auto& [id, call] : calls_) {
    if (!links.contains(call.target)) schedule_failure(id, call, 0s, ErrorCode::kUnavailable);
  }
}

void ProbeConnections::set_setup(wire::Envelope setup) {
  setup_ = std::move(setup);
  for (const std::string& name : probes_ | std::views::keys)
    transport_.send(get_node(name), setup_);
}

NodeId ProbeConnections::get_node(const std::string& probe_name) const {
  return {transport_.get_local_node().asn, Role::kProbe, probe_name};
}

ProbeConnections::Probe* ProbeConnections::find_probe(const std::string& probe_name) {
  const auto probe = probes_.find(probe_name);
  return probe == probes_.end() ? nullptr : &probe->second;
}

const ProbeConnections::LinkState* ProbeConnections::find_state(const ProbedLink& target) const {
  const auto probe = probes_.find(target.probe_name);
  if (probe == probes_.end()) return nullptr;
  const auto state = probe->second.links.find(target.link.value);
  return state == probe->second.links.end() ? nullptr : &state->second;
}

const ProbeConnections::LinkState& ProbeConnections::get_state(const ProbedLink& target) const {
  static const LinkState kEmptyState;
  const LinkState* state = find_state(target);
  return state != nullptr ? *state : kEmptyState;
}

size_t ProbeConnections::count_links(const std::string& probe_name) const {
  const auto probe = probes_.find(probe_name);
  return probe == probes_.end() ? 0 : probe->second.links.size();
}

std::optional<PeerStatus> ProbeConnections::get_peer_status(const std::string& probe_name) const {
  return transport_.get_peer_status(get_node(probe_name));
}

// A frozen probe delays only the calls until the first timeout. Missed heartbeats alone also occur
// on a healthy machine that is short of CPU, and they take several seconds to show.
bool ProbeConnections::is_available(const ProbedLink& target) const {
  const LinkState* state = find_state(target);
  if (state == nullptr || state->status.is_link_unknown()) return false;
  const Probe& probe = probes_.at(target.probe_name);
  // Each query asks this for every link, so the usual case avoids computing the peer's status.
  if (probe.is_connected && !probe.has_timed_out) return true;
  const auto status = get_peer_status(target.probe_name);
  if (!status || !probe.has_timed_out) return status.has_value();
  const TimePoint now = loop_.now();
  return status->is_responsive &&
         now - probe.first_request_time.value_or(now) <
             kSilenceTimeout + status->overload_allowance + get_round_trip_allowance(target);
}

// Heartbeats are seconds apart, so the responses show a new delay first. A probe waits for its
// input for under kSilenceTimeout. A shortage of CPU time has its own allowance.
Duration ProbeConnections::get_round_trip_allowance(const ProbedLink& target) const {
  const auto probe = probes_.find(target.probe_name);
  const std::optional<PeerStatus> status = get_peer_status(target.probe_name);
  if (probe == probes_.end() || !status || status->overload_allowance > 0s) return 0s;
  const Duration response_time = probe->second.response_time;
  const Duration round_trip =
      std::max(status->round_trip, response_time > kSilenceTimeout ? response_time : 0s);
  return round_trip < kMinSlowRoundTrip ? 0s : std::min(round_trip * 3 / 2, kMaxRoundTripAllowance);
}

bool ProbeConnections::detect_silence(const ProbedLink& target) {
  const Probe* probe = find_probe(target.probe_name);
  if (probe == nullptr || probe->late_response_time > loop_.now() - kLateResponseMemory) {
    return false;
  }
  const auto status = get_peer_status(target.probe_name);
  if (!status) return false;
  if (probe->first_request_time &&
      loop_.now() - *probe->first_request_time >=
          status->round_trip + kSilencePollInterval + status->overload_allowance) {
    transport_.send_ping(get_node(target.probe_name));
  }
  return status->is_silent(kProbePingMargin);
}

bool ProbeConnections::awaits_response(const ProbedLink& target) const {
  const auto probe = probes_.find(target.probe_name);
  return probe != probes_.end() && probe->second.first_request_time;
}

void ProbeConnections::start_call(const ProbedLink& target, uint64_t request_id,
                                  wire::Envelope& message, wire::Envelope::BodyCase response_type,
                                  Duration timeout, ResponseHandler on_done) {
  message.set_link(target.link.value == target.probe_name ? "" : target.link.value);
  const bool is_sent =
      is_available(target) && transport_.send(get_node(target.probe_name), message);
  add_call({target, std::move(on_done)}, request_id, response_type, is_sent,
           timeout + get_call_allowance(target));
}

Duration ProbeConnections::get_call_allowance(const ProbedLink& target) const {
  const Duration overload_allowance =
      get_peer_status(target.probe_name).value_or(PeerStatus{}).overload_allowance;
  return overload_allowance > 0s ? overload_allowance : get_round_trip_allowance(target);
}

bool ProbeConnections::accepts_shared_lookups(const ProbedLink& target) const {
  if (!is_available(target) || probes_.at(target.probe_name).links.size() == 1) return false;
  const std::optional<PeerStatus> status = get_peer_status(target.probe_name);
  return status && status->protocol_revision >= kFirstRevisionWithSharedLookups;
}

void ProbeConnections::start_shared_lookup(std::vector<LinkCall> calls,
                                           const wire::LookupRequest& request, Duration timeout) {
  wire::Envelope message;
  message.set_link(calls.front().target.link.value);
  wire::LookupRequest& lookup = *message.mutable_lookup_request() = request;
  lookup.set_request_id(generate_request_id());
  for (const LinkCall& call : calls | std::views::drop(1)) {
    wire::LookupRequest::FurtherLink& further = *lookup.add_further_links();
    further.set_link(call.target.link.value);
    further.set_request_id(generate_request_id());
  }
  const bool is_sent = transport_.send(get_node(calls.front().target.probe_name), message);
  timeout += get_call_allowance(calls.front().target);
  for (size_t index = 0; index < calls.size(); ++index) {
    add_call(std::move(calls[index]), lookup.request_id() + index, wire::Envelope::kLookupResponse,
             is_sent, timeout);
  }
}

void ProbeConnections::add_call(LinkCall&& link_call, uint64_t request_id,
                                wire::Envelope::BodyCase response_type, bool is_sent,
                                Duration timeout) {
  Call& call = calls_
                   .try_emplace(calls_.end(), request_id, std::move(link_call.target),
                                response_type, std::move(link_call.on_done))
                   ->second;
  const ProbedLink& target = call.target;
  if (!is_sent) return schedule_failure(request_id, call, 0s, ErrorCode::kUnavailable);
  static auto& call_count = get_counter("probe_calls_total", "Requests sent to own probes.");
  call_count.Increment();
  std::optional<TimePoint>& first_request_time = probes_.at(target.probe_name).first_request_time;
  if (!first_request_time) first_request_time = loop_.now();
  call.start_time = loop_.now();
  schedule_failure(request_id, call, timeout, ErrorCode::kTimeout);
}

void ProbeConnections::refuse_call(const ProbedLink& target, ErrorCode code,
                                   ResponseHandler on_done) {
  const uint64_t id = generate_request_id();
  schedule_failure(id, calls_[id] = {.target = target, .on_done = std::move(on_done)}, 0s, code);
}

void ProbeConnections::abort_calls(const ProbedLink& target, ErrorCode code) {
  for (auto& [id, call] : calls_) {
    if (call.target == target) schedule_failure(id, call, 0s, code);
  }
}

void ProbeConnections::schedule_failure(uint64_t id, Call& call, Duration delay, ErrorCode code) {
  call.timer = loop_.schedule(delay, [this, id, code] { fail_call(id, code); });
}

void ProbeConnections::fail_call(uint64_t id, ErrorCode code) {
  const auto node = calls_.extract(id);
  const Call& call = node.mapped();
  call.on_done(tl::unexpected(record_failure(call.target, code)));
}

Error ProbeConnections::record_failure(const ProbedLink& target, ErrorCode code) {
  if (Probe* probe = find_probe(target.probe_name);
      probe != nullptr && code == ErrorCode::kTimeout) {
    probe->has_timed_out = true;
  }
  const bool has_own_name = !target.probe_name.empty() && target.probe_name != target.link.value;
  auto error = make_error(code, "{} of link {} {}",
                          has_own_name ? "probe " + target.probe_name : "the probe", target.link,
                          code == ErrorCode::kTimeout ? "timed out"
                          : code == ErrorCode::kBusy  ? "is busy"
                                                      : "is unavailable");
  static FaultCounter failures("probe_calls_failed_total", "Requests that a probe did not serve.");
  failures.record(loop_, "{}", error.value().message);
  return std::move(error.value());
}

void ProbeConnections::handle_status(const ProbedLink& source, wire::ProbeStatus& status) {
  if (find_state(source) == nullptr) return;
  Probe& probe = probes_.at(source.probe_name);
  probe.first_request_time.reset();  // The response may have been dropped from a full send queue.
  LinkState& state = probe.links.at(source.link.value);
  state = {std::move(status)};
  if (state.status.has_sealed_through_ns()) {
    const PeerStatus peer = get_peer_status(source.probe_name).value_or(PeerStatus{});
    state.sealed_through = peer.to_local_time(state.status.sealed_through_ns()) - peer.clock_error;
  }
  if (state.status.is_link_unknown()) abort_calls(source, ErrorCode::kUnavailable);
}

void ProbeConnections::handle_connection_change(const NodeId& peer, bool is_connected) {
  Probe* probe = find_probe(peer.name);
  if (probe == nullptr || peer != get_node(peer.name)) return;
  probe->is_connected = is_connected;
  for (LinkState& state : probe->links | std::views::values) state.status.Clear();
  probe->record_response();
  if (is_connected) {
    transport_.send(peer, setup_);
    return;
  }
  for (auto& [id, call] : calls_) {
    if (call.target.probe_name == peer.name)
      schedule_failure(id, call, 0s, ErrorCode::kUnavailable);
  }
}

}  // namespace bifrost
