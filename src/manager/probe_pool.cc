#include "manager/probe_pool.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "manager/lag_samples.h"

namespace bifrost {
namespace {

using wire::Envelope;

constexpr Duration kSilencePollInterval = ProbeConnections::kSilencePollInterval;
constexpr Duration kFirstLagSampleRetryDelay = 20ms;

// These move `request` into `message`, and return the type of its response.
Envelope::BodyCase set_request(wire::LookupRequest& request, Envelope& message) {
  *message.mutable_lookup_request() = std::move(request);
  return Envelope::kLookupResponse;
}
Envelope::BodyCase set_request(wire::SampleRequest& request, Envelope& message) {
  *message.mutable_sample_request() = std::move(request);
  return Envelope::kSampleResponse;
}
Envelope::BodyCase set_request(wire::EvidenceRequest& request, Envelope& message) {
  *message.mutable_evidence_request() = std::move(request);
  return Envelope::kEvidenceResponse;
}
Envelope::BodyCase set_request(wire::SummaryRequest& request, Envelope& message) {
  *message.mutable_summary_request() = std::move(request);
  return Envelope::kSummaryResponse;
}

// The downcast is safe because a call accepts only its own response type.
template <typename Response>
auto make_response_handler(ProbeClient::Callback<Response> on_done) {
  return [on_done = std::move(on_done)](const Result<google::protobuf::MessageLite*>& result) {
    on_done(result.map([](auto* message) { return std::move(static_cast<Response&>(*message)); }));
  };
}

// `status` is that of a further probe of the link.
void add_lag_status(const wire::ProbeStatus& status, wire::ProbeStatus& sum) {
  sum.set_is_recording(sum.is_recording() && status.is_recording());
  sum.set_coverage_fraction(std::min(sum.coverage_fraction(), status.coverage_fraction()));
  sum.set_inbound_pps(sum.inbound_pps() + status.inbound_pps());
  sum.set_outbound_pps(sum.outbound_pps() + status.outbound_pps());
  sum.set_inbound_bps(sum.inbound_bps() + status.inbound_bps());
  sum.set_outbound_bps(sum.outbound_bps() + status.outbound_bps());
  sum.mutable_input_errors()->MergeFrom(status.input_errors());
  sum.mutable_input_warnings()->MergeFrom(status.input_warnings());
}

}  // namespace

ProbePool::ProbePool(EventLoop& loop, Transport& transport, RosterHolder& roster,
                     std::vector<Link> links)
    : loop_(loop), transport_(transport), roster_(roster), connections_(loop, transport) {
  set_links(std::move(links));
  roster.subscribe_to_members([this] { update_links(); });
  roster.subscribe([this] {
    wire::ProbeSetup setup = build_setup();
    if (setup.protected_space_id() != protected_space_id_ ||
        setup.is_incomplete() != is_setup_incomplete_) {
      send_setup(std::move(setup));
    }
  });
}

void ProbePool::set_links(std::vector<Link> links) {
  configured_links_ = links;
  link_probes_.clear();
  for (auto& [key, budget] : budgets_) budget.link_count = 0;
  std::set<ProbedLink> probed_links;
  for (Link& link : links) {
    // A kept link remembers when its peer joined the alliance.
    const auto previous = std::ranges::find(links_, link.id, &Link::id);
    if (previous != links_.end() && link.is_member_link() && previous->peer_asn == link.peer_asn) {
      link.peer_join_version = previous->peer_join_version;
    }
    if (!link.probe) continue;
    auto& [probes, budget_key] = link_probes_[link.id.value];
    for (const std::string& name : link.list_probe_names()) probes.push_back({name, link.id});
    budget_key = fmt::to_string(fmt::join(link.list_probe_names(), " "));
    ++budgets_[budget_key].link_count;
    probed_links.insert(probes.begin(), probes.end());
  }
  std::erase_if(budgets_, [](const auto& entry) { return entry.second.link_count == 0; });
  links_ = std::move(links);
  connections_.set_links(probed_links);
  update_links();
}

void ProbePool::update_links() {
  update_link_kinds();
  send_setup(build_setup());
  for (const auto& handler : link_handlers_) handler();
}

void ProbePool::set_alert_handler(AlertHandler handler) {
  connections_.set_alert_handler(
      [this, handler = std::move(handler)](const ProbedLink& source, wire::FloodAlert alert) {
        const auto probe_count = double(list_probes(source.link).size());
        alert.set_observed_pps(probe_count * alert.observed_pps());
        alert.set_observed_bps(probe_count * alert.observed_bps());
        if (alert.has_time_ns()) {
          const PeerStatus status =
              connections_.get_peer_status(source.probe_name).value_or(PeerStatus{});
          alert.set_time_ns(status.to_local_time(alert.time_ns()).time_since_epoch().count());
        }
        handler(source.link, alert);
      });
}

std::span<const ProbedLink> ProbePool::list_probes(const LinkId& link) const {
  const auto entry = link_probes_.find(link.value);
  return entry == link_probes_.end() ? std::span<const ProbedLink>() : entry->second.probes;
}

uint64_t ProbePool::get_coverage_version(const LinkId& link) const {
  boost::container::small_vector<uint64_t, 4> versions;
  for (const ProbedLink& probe : list_probes(link)) {
    versions.push_back(connections_.get_state(probe).status.coverage_version());
  }
  return merge_coverage_versions({versions.data(), versions.size()});
}

bool ProbePool::is_available(const LinkId& link) const {
  const std::span<const ProbedLink> probes = list_probes(link);
  return !probes.empty() && std::ranges::all_of(probes, [&](const ProbedLink& probe) {
    return connections_.is_available(probe);
  });
}

Duration ProbePool::get_round_trip_allowance(const LinkId& link) const {
  Duration allowance{};
  for (const ProbedLink& probe : list_probes(link))
    allowance = std::max(allowance, connections_.get_round_trip_allowance(probe));
  return allowance;
}

bool ProbePool::detect_silence(const LinkId& link) {
  const std::span<const ProbedLink> probes = list_probes(link);
  if (probes.size() == 1) return connections_.detect_silence(probes.front());
  for (const ProbedLink& probe : probes) {
    if (connections_.detect_silence(probe)) connections_.abort_calls(probe, ErrorCode::kTimeout);
  }
  return false;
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

bool ProbePool::admit_lookup(const LinkId& link, const wire::LookupRequest& request) {
  const auto is_reachable = [&](const ProbedLink& probe) {
    return connections_.is_available(probe);
  };
  if (!request.has_watch() || request.samples().ages_ms().empty() ||
      std::ranges::none_of(list_probes(link), is_reachable)) {
    return true;
  }
  auto& [budget, link_count] = budgets_.at(link_probes_.at(link.value).budget_key);
  if (budget.try_spend(request.ByteSizeLong(), Asn{request.requester_asn()},
                       count_connected_replicas(), loop_.now(), link_count)) {
    return true;
  }
  static FaultCounter refusals("lookups_over_budget_total",
                               "Lookups that exceeded a probe's bandwidth budget.");
  refusals.record(loop_, "incidents exceed the lookup budget of link {}", link);
  return false;
}

template <typename Request, typename Response>
void ProbePool::call_probe(const ProbedLink& target, Request request, Duration timeout,
                           Callback<Response> on_done) {
  const uint64_t id = connections_.generate_request_id();
  request.set_request_id(id);
  Envelope message;
  const Envelope::BodyCase response_type = set_request(request, message);
  connections_.start_call(target, id, message, response_type, timeout,
                          make_response_handler(std::move(on_done)));
}

void ProbePool::call_probe(const ProbedLink& target, wire::SampleRequest request, Duration timeout,
                           Callback<wire::SampleResponse> on_done) {
  const Result<Prefix> destination = from_wire(request.filter().destination());
  const bool is_source_call = request.filter().has_source();
  // Another member asks only single links, and the probe may hold a request with a min_count.
  const bool is_queued =
      is_source_call || (destination && request.requester_asn() == 0 && request.min_count() == 0);
  SampleCallQueue* queue =
      is_queued ? &sample_queues_.try_emplace(target.probe_name, loop_).first->second : nullptr;
  auto start = [this, queue, target, request = std::move(request), timeout,
                on_done = std::move(on_done)](bool is_expired) mutable {
    if (is_expired) {
      return connections_.refuse_call(target, ErrorCode::kBusy,
                                      make_response_handler(std::move(on_done)));
    }
    call_probe<wire::SampleRequest, wire::SampleResponse>(
        target, std::move(request), timeout,
        [this, queue, name = target.probe_name,
         on_done = std::move(on_done)](Result<wire::SampleResponse> response) {
          if (response) {
            const PeerStatus status = connections_.get_peer_status(name).value_or(PeerStatus{});
            *response->mutable_reference() = to_wire(status.to_local_time(response->reference()));
          }
          if (queue != nullptr) queue->finish_call();
          on_done(std::move(response));
        });
  };
  if (queue == nullptr) return start(false);
  queue->record_round_trip(
      connections_.get_peer_status(target.probe_name).value_or(PeerStatus{}).round_trip);
  if (is_source_call) return queue->submit_source_call(timeout, std::move(start));
  queue->submit_call(*destination, connections_.count_links(target.probe_name), std::move(start));
}

template <typename Request, typename Response>
void ProbePool::call_link(const LinkId& link, Request request, Duration timeout,
                          Callback<Response> on_done) {
  const std::span<const ProbedLink> probes = list_probes(link);
  if (probes.size() <= 1) {
    return call_probe(probes.empty() ? ProbedLink{.link = link} : probes.front(),
                      std::move(request), timeout, std::move(on_done));
  }
  struct LagCall {
    Request request;
    size_t pending_count = 0;
    Callback<Response> on_done;
    LagResponses<Response> lag;
  };
  const auto call =
      std::make_shared<LagCall>(std::move(request), probes.size(), std::move(on_done));
  const Callback<Response> add_response = [call](Result<Response> response) {
    LagResponses<Response>& lag = call->lag;
    response ? lag.responses.push_back(std::move(*response))
             : lag.errors.push_back(response.error());
    if (--call->pending_count > 0) return;
    if (lag.responses.empty()) return call->on_done(tl::unexpected(lag.errors.front()));
    call->on_done(merge_responses(call->request, lag));
  };
  for (const ProbedLink& probe : probes) call_probe(probe, call->request, timeout, add_response);
}

void ProbePool::request_lookup(const LinkId& link, wire::LookupRequest request, Duration timeout,
                               Callback<wire::LookupResponse> on_done) {
  if (!admit_lookup(link, request)) {
    return connections_.refuse_call({.link = link}, ErrorCode::kBusy,
                                    make_response_handler(std::move(on_done)));
  }
  request.set_reports_idle_directions(list_probes(link).size() > 1);
  call_link(link, std::move(request), timeout, std::move(on_done));
}

bool ProbePool::shares_probe(const LinkId& link) const {
  const std::span<const ProbedLink> probes = list_probes(link);
  return probes.size() == 1 && connections_.accepts_shared_lookups(probes.front());
}

void ProbePool::request_lookups(
    std::vector<std::pair<LinkId, Callback<wire::LookupResponse>>> links,
    const wire::LookupRequest& request, Duration timeout) {
  std::map<std::string, std::vector<ProbeConnections::LinkCall>> calls_by_probe;
  for (auto& [link, on_done] : links) {
    if (!shares_probe(link)) {
      request_lookup(link, request, timeout, std::move(on_done));
      continue;
    }
    const ProbedLink& target = list_probes(link).front();
    calls_by_probe[target.probe_name].push_back(
        {target, make_response_handler(std::move(on_done))});
  }
  for (auto& [probe_name, calls] : calls_by_probe) {
    if (admit_lookup(calls.front().target.link, request)) {
      connections_.start_shared_lookup(std::move(calls), request, timeout);
      continue;
    }
    for (ProbeConnections::LinkCall& call : calls)
      connections_.refuse_call(call.target, ErrorCode::kBusy, std::move(call.on_done));
  }
}

void ProbePool::request_samples(const LinkId& link, wire::SampleRequest request, Duration timeout,
                                Callback<wire::SampleResponse> on_done) {
  const size_t probe_count = list_probes(link).size();
  if (probe_count <= 1) return call_link(link, std::move(request), timeout, std::move(on_done));
  request.set_max_profile_count(
      (std::min<size_t>(request.max_profile_count(), kMaxSamplesPerQuery - probe_count) +
       probe_count - 1) /
      probe_count);
  const TimePoint now = loop_.now();
  const bool has_ended =
      request.has_before_ns() && request.before_ns() < (now - 1s).time_since_epoch().count();
  const Duration wait = has_ended ? 0s : std::min<Duration>(1ms * request.timeout_ms(), timeout);
  poll_lag_samples(link, request, now + wait, timeout - wait, kFirstLagSampleRetryDelay,
                   std::move(on_done));
}

// The probes cannot wait for `min_count` themselves, because one of them may have all the traffic.
void ProbePool::poll_lag_samples(const LinkId& link, const wire::SampleRequest& request,
                                 TimePoint deadline, Duration timeout, Duration retry_delay,
                                 Callback<wire::SampleResponse> on_done) {
  wire::SampleRequest immediate_request = request;
  immediate_request.clear_min_count();
  const Duration remaining_time = std::max<Duration>(deadline - loop_.now(), 0s);
  call_link<wire::SampleRequest, wire::SampleResponse>(
      link, std::move(immediate_request), remaining_time + timeout,
      [=, this, on_done = std::move(on_done)](Result<wire::SampleResponse> response) {
        const uint32_t min_count = std::min(request.min_count(), request.max_count());
        if (!response || response->offered_count() >= min_count || loop_.now() >= deadline) {
          return on_done(std::move(response));
        }
        const auto timer = retry_timers_.emplace(retry_timers_.end());
        *timer = loop_.schedule(std::min(retry_delay, deadline - loop_.now()), [=, this] {
          poll_lag_samples(link, request, deadline, timeout, 2 * retry_delay, on_done);
          retry_timers_.erase(timer);
        });
      });
}

void ProbePool::request_evidence(const LinkId& link, wire::EvidenceRequest request,
                                 Duration timeout, Callback<wire::EvidenceResponse> on_done) {
  call_link(link, std::move(request), timeout, std::move(on_done));
}

void ProbePool::request_summary(const LinkId& link, wire::SummaryRequest request, Duration timeout,
                                Callback<wire::SummaryResponse> on_done) {
  call_link(link, std::move(request), timeout, std::move(on_done));
}

tl::unexpected<Error> ProbePool::record_failure(const LinkId& link, ErrorCode code) {
  const std::span<const ProbedLink> probes = list_probes(link);
  std::optional<Error> error;
  for (const ProbedLink& probe : probes) {
    if (probes.size() == 1 || connections_.awaits_response(probe)) {
      error = connections_.record_failure(probe, code);
    }
  }
  return tl::unexpected(error ? *error : connections_.record_failure({.link = link}, code));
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

wire::ProbeSetup ProbePool::build_setup() const {
  wire::ProbeSetup setup;
  const auto [own, alliance] =
      roster_.get()->list_monitored_prefixes(transport_.get_local_node().asn);
  for (const Prefix& prefix : own) *setup.add_own_prefixes() = to_wire(prefix);
  for (const Prefix& prefix : alliance) *setup.add_protected_prefixes() = to_wire(prefix);
  const std::string bytes = setup.SerializeAsString();
  setup.set_protected_space_id(XXH3_64bits(bytes.data(), bytes.size()) | 1);
  setup.set_is_incomplete(roster_.get()->may_lack_prefixes(transport_.get_local_node().asn));
  for (const Link& link : links_) {
    if (link.kind == wire::LINK_KIND_IXP) setup.add_ixp_links(link.id.value);
  }
  return setup;
}

void ProbePool::send_setup(wire::ProbeSetup setup) {
  protected_space_id_ = setup.protected_space_id();
  is_setup_incomplete_ = setup.is_incomplete();
  Envelope message;
  *message.mutable_probe_setup() = std::move(setup);
  connections_.set_setup(std::move(message));
}

ProbeView ProbePool::build_view(const Link& link) const {
  const std::span<const ProbedLink> probes = list_probes(link.id);
  ProbeView view{.link = link, .is_connected = true};
  std::optional<TimePoint> sealed_through = TimePoint::max();
  for (const ProbedLink& probe : probes) {
    const ProbeConnections::LinkState& state = connections_.get_state(probe);
    sealed_through = std::min(sealed_through, state.sealed_through);
    if (&probe == probes.data()) {
      view.status = state.status;
    } else {
      add_lag_status(state.status, view.status);
    }
    const std::optional<PeerStatus> status = connections_.get_peer_status(probe.probe_name);
    if (!status) {
      view.is_connected = false;
      view.disconnected_probe_names.push_back(probe.probe_name);
      continue;
    }
    view.clock_offset =
        std::max(view.clock_offset, status->wall_clock_offset, [](Duration left, Duration right) {
          return std::chrono::abs(left) < std::chrono::abs(right);
        });
    view.round_trip = std::max(view.round_trip, status->round_trip);
  }
  if (sealed_through) view.sealed_through = loop_.wall_now() - (loop_.now() - *sealed_through);
  return view;
}

std::vector<ProbeView> ProbePool::get_probes() const {
  std::vector<ProbeView> views;
  for (const Link& link : links_) {
    if (link.probe) views.push_back(build_view(link));
  }
  return views;
}

}  // namespace bifrost
