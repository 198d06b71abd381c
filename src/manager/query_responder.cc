#include "manager/query_responder.h"

#include <algorithm>
#include <numeric>

#include "common/link_result.h"
#include "common/metrics.h"
#include "common/peer_table.h"
#include "manager/lag_answers.h"
#include "packet/sample_batch.h"
#include "profile/flooding_peers.h"
#include "trace/member_outcome.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

// One late probe must not hold back the other links' matches for a whole incident round. The time
// counts from the latest response of any probe, so probes that are all slow are not cut off.
constexpr Duration kMaxIncidentIdleTimeout = 1s;
// A member with more probes is on the path of most floods. Checking them for a survey would delay
// the samples, so it asks for those at once, unless no limit waits for them.
constexpr size_t kMaxSurveyedProbeCount = 64;
// A slower probe, with a round trip of over 1 s, gets a lookup without a summary before it.
constexpr Duration kMaxSummaryAllowance = 1500ms;
// A forwarded query's flood crosses at least two links of the member. With at most this many, a
// summary would spare few lookups and delay the others by a round trip.
constexpr size_t kMaxDirectLookupLinkCount = 4;
// An answer waits this long for the limits that its query placed, so that it can report them.
constexpr Duration kMaxPlacementWait = 50ms;

wire::LookupRequest make_lookup_request(const IncomingRequest& request) {
  const wire::Query& query = request.request->query();
  wire::LookupRequest lookup;
  *lookup.mutable_reference() = to_wire(request.reference);
  *lookup.mutable_samples() = query.samples();
  if (!query.has_watch()) return lookup;
  *lookup.mutable_watch() = query.watch();
  lookup.set_requester_asn(request.origin.value);
  return lookup;
}

// Only a first round gets a new summary at once, and a manager requests at most 2,000 a second.
// A survey's wait rarely delays its round: an earlier summary already shows the flood on its paths,
// and the other members have until those have looked up the samples.
Duration get_summary_interval(const wire::Request& request, int64_t probe_count) {
  const bool is_first_round = get_effective_priority(request) == wire::PRIORITY_FIRST_ROUND;
  const Duration lookup_interval = is_first_round ? 0ms : 100ms;
  const Duration survey_interval = is_first_round ? 250ms : kMaxSummaryInterval;
  return std::clamp<Duration>(probe_count * 500us,
                              request.query().is_survey() ? survey_interval : lookup_interval,
                              kMaxSummaryInterval);
}

// A forwarded query's limits wait only for the links that carry its flood. A summary that ends at
// the result, the time of the median sample, already shows those, so its refresh is not urgent.
TimePoint get_sufficient_summary_end(const IncomingRequest& request) {
  const wire::Query& query = request.request->query();
  if (!query.forwards_on_match() || query.samples().ages_ms().empty()) return TimePoint::max();
  std::vector ages_ms(query.samples().ages_ms().begin(), query.samples().ages_ms().end());
  const auto median = ages_ms.begin() + std::ssize(ages_ms) / 2;
  std::ranges::nth_element(ages_ms, median);
  return request.reference.time - 1ms * *median;
}

// Every incident polls its entries' rates without samples. Those links are in older summaries too,
// so these queries cause at most 50 summary requests a second, or one per probe in 2 s.
Duration get_max_summary_age(const wire::Query& query, int64_t probe_count) {
  return query.samples().ages_ms().empty() ? std::min<Duration>(probe_count * 20ms, 2s) : 0s;
}

// The requester learns neither the other peers of an IXP port nor any peer's normal rate.
void add_peer_names(const Link& link, const wire::LookupResponse& response,
                    wire::LinkResult& result) {
  Peers& peers = *result.mutable_peers();
  if (std::optional<wire::Peer> peer = find_sole_peer(link)) {
    peer->set_share(1);
    *peers.Add() = std::move(*peer);
  }
  double total_pps = 0;
  for (const wire::PeerRate& rate : response.peer_rates()) total_pps += get_surplus_pps(rate);
  for (const wire::PeerRate& rate : response.peer_rates()) {
    if (rate.mac() == 0 || total_pps == 0) continue;
    wire::Peer peer = name_ixp_peer(link, rate.mac());
    peer.set_share(get_surplus_pps(rate) / total_pps);
    merge_peer(peer, peers);
  }
  keep_largest_peers(peers);
}

void add_link_result(const IncomingRequest& request, const Link& link,
                     wire::LookupResponse response, wire::QueryAnswer& answer) {
  if (response.results().empty()) return;
  wire::LinkResult& result = *answer.add_links();
  result.set_link(link.id.value);
  set_link_kind(link.get_requester_view(request.request->roster_version()), result);
  if (request.request->query().has_watch()) add_peer_names(link, response, result);
  *result.mutable_results() = std::move(*response.mutable_results());
  if (request.on_link_result) request.on_link_result(result);
}

// The origin derives from the gaps which of its samples are unknown.
wire::LookupResponse make_gap_response(std::span<const CoverageGap> gaps,
                                       const TimeEstimate& reference) {
  wire::DirectionResult result;
  for (const CoverageGap& gap : gaps) {
    wire::Gap& message = *result.add_gaps();
    message.set_reason(gap.reason);
    message.set_start_age_ms(to_milliseconds(reference.time + reference.error - gap.start) + 1);
    message.set_end_age_ms(to_milliseconds(reference.time - reference.error - gap.end) - 1);
    message.set_lost_fraction(gap.lost_fraction);
  }
  wire::LookupResponse response;
  for (const Direction direction : kDirections) {
    result.set_direction(direction);
    if (!gaps.empty()) *response.add_results() = result;
  }
  return response;
}

// A partial list of the links to a peer would hide the others, so it is omitted.
std::vector<wire::ParallelLink> list_parallel_links(const std::vector<Link>& links) {
  std::map<Asn, std::vector<const Link*>> links_by_peer;
  for (const Link& link : links) {
    if (link.is_member_link()) links_by_peer[link.peer_asn].push_back(&link);
  }
  std::vector<wire::ParallelLink> messages;
  for (const auto& [peer, peer_links] : links_by_peer) {
    if (peer_links.size() == 1 || std::ranges::count(peer_links, "", &Link::circuit_id) > 0)
      continue;
    for (const Link* link : peer_links) {
      wire::ParallelLink& message = messages.emplace_back();
      message.set_peer_asn(peer.value);
      message.set_circuit_id(link->circuit_id);
      if (link->probe) message.set_probed_link(link->id.value);
    }
  }
  return messages;
}

void add_unprobed_link(const Link& link, wire::QueryAnswer& answer) {
  if (link.is_edge()) answer.set_has_unprobed_edge_links(true);
  if (link.kind == wire::LINK_KIND_IXP) answer.set_has_unprobed_ixp_links(true);
  if (link.is_member_link()) answer.add_unprobed_peer_asns(link.peer_asn.value);
}

}  // namespace

struct QueryResponder::PendingQuery {
  IncomingRequest request;
  ReplyFunction reply;
  TimePoint deadline;
  Duration idle_timeout;
  Duration round_trip_allowance{};  // Of the slowest probe that has been asked.
  TimePoint progress_time;
  wire::QueryAnswer answer;
  std::shared_ptr<const std::vector<Link>> links;
  std::vector<const Link*> pending_links;     // Empty once the query is answered.
  std::vector<const Link*> lookup_links;      // Those of them whose lookup is about to be sent.
  std::optional<wire::LookupRequest> lookup;  // Built for the first probe that needs it.
  std::shared_ptr<const QueryScope> scope;    // Null if no summary can exclude the query.
  size_t failed_link_count = 0;
  std::map<ErrorCode, wire::LookupResponse> unknown_responses;
  Timer timer;
  Timer silence_timer;
  std::vector<Timer> placement_timers;

  const wire::Query& get_message() const { return request.request->query(); }
  TimePoint get_expiry_time() const {
    return std::min(deadline, progress_time + idle_timeout + round_trip_allowance);
  }
};

QueryResponder::QueryResponder(EventLoop& loop, ProbePool& probes,
                               EnforcementReporter report_enforcement, LimitPlacer place_limits)
    : loop_(loop),
      probes_(probes),
      report_enforcement_(std::move(report_enforcement)),
      place_limits_(std::move(place_limits)) {
  update_links();
  probes.add_link_handler([this] { update_links(); });
}

// The pruner of a removed link stays, because callbacks may refer to it.
void QueryResponder::update_links() {
  links_ = std::make_shared<const std::vector<Link>>(probes_.get_links());
  parallel_links_ = list_parallel_links(*links_);
  probed_link_count_ = 0;
  probed_pruners_.clear();
  for (const Link& link : *links_) {
    if (!link.probe) continue;
    probed_pruners_.push_back(
        &pruners_.try_emplace(link.id, loop_, probes_, link.id).first->second);
    ++probed_link_count_;
  }
}

void QueryResponder::count_links(const IncomingRequest& request, const CountScope& count_scope,
                                 ReplyFunction reply) {
  const TimePoint now = loop_.now();
  const Duration remaining_time = std::max<Duration>(request.deadline - now, 0s);
  const wire::Query& message = request.request->query();
  const auto query =
      std::make_shared<PendingQuery>(PendingQuery{.request = request,
                                                  .reply = std::move(reply),
                                                  .deadline = now + remaining_time * 3 / 4,
                                                  .idle_timeout = remaining_time / 2,
                                                  .progress_time = now});
  // A trace's origin keeps fewer batches in flight when latency rises, so a wait costs throughput.
  const Duration overload_allowance =
      message.has_watch() ? compute_overload_allowance(loop_.get_scheduling_delay()) : 0s;
  if (message.has_watch()) {
    // A survey holds back no match, and no lookup follows its timeout.
    query->idle_timeout =
        std::min(query->idle_timeout,
                 (message.is_survey() ? 2 : 1) * kMaxIncidentIdleTimeout + overload_allowance);
    query->answer.mutable_parallel_links()->Add(parallel_links_.begin(), parallel_links_.end());
  }
  if (message.is_survey() && probed_link_count_ > kMaxSurveyedProbeCount &&
      get_effective_priority(*request.request) != wire::PRIORITY_LATER_ROUND) {
    return send_answer(*query);
  }
  query->answer.set_is_scope_absent(message.is_survey());
  query->links = links_;
  for (const Link& link : *links_) {
    if (link.probe) {
      if (!count_scope.links || count_scope.links->contains(link.id))
        query->pending_links.push_back(&link);
    } else {
      add_unprobed_link(link.get_requester_view(request.request->roster_version()), query->answer);
    }
  }
  if (query->pending_links.empty()) return send_answer(*query);

  schedule_expiry(*query);
  if (count_scope.subscription_id != 0) {
    query->lookup = make_lookup_request(request);
    query->lookup->set_subscription_id(count_scope.subscription_id);
  }
  if (count_scope.links) {
    for (const Link* link : std::vector(query->pending_links)) handle_verdict(query, link, true);
    return;
  }
  // In a burst, a silent probe is more likely slow than frozen, and its gap would cause more
  // rounds.
  const bool is_in_burst =
      message.forwards_on_match() &&
      std::exchange(forwarded_query_time_, now) > now - kMaxIncidentIdleTimeout;
  if (message.has_watch() && !message.is_survey() && !message.samples().ages_ms().empty() &&
      !is_in_burst) {
    probes_.poll_silence(query->silence_timer,
                         [this, &pending = *query] { skip_silent_probes(pending); });
  }
  std::shared_ptr<const QueryScope>& scope = query->scope;
  const bool has_leases = message.has_watch() && !build_report(request).leases().empty();
  if (auto value = get_query_scope(message, request.reference, has_leases)) {
    value->max_summary_age = get_max_summary_age(message, probed_link_count_);
    value->ignores_gaps = message.is_survey();
    scope = std::make_shared<const QueryScope>(std::move(*value));
  }
  // Under overload, more incidents share each summary.
  const Duration interval = std::max({get_summary_interval(*request.request, probed_link_count_),
                                      std::min(overload_allowance / 2, query->idle_timeout / 4),
                                      has_frequent_surveys() ? kMaxSummaryInterval : 0s});
  const TimePoint sufficient_end = get_sufficient_summary_end(request);
  const bool skips_summaries =
      message.forwards_on_match() && probed_link_count_ <= kMaxDirectLookupLinkCount;
  for (const Link* link : std::vector(query->pending_links)) {
    LookupPruner& pruner = pruners_.at(link->id);
    if (skips_summaries && scope && pruner.get_summary_end() < scope->end) {
      handle_verdict(query, link, true);
      continue;
    }
    const Duration link_interval = pruner.get_summary_end() >= sufficient_end
                                       ? std::max(interval, kMaxSummaryInterval)
                                       : interval;
    const auto on_verdict = std::bind_front(&QueryResponder::handle_verdict, this, query, link);
    const Duration allowance = scope && pruner.get_summary_end() < scope->end
                                   ? probes_.get_round_trip_allowance(link->id)
                                   : 0s;
    query->round_trip_allowance = std::max(query->round_trip_allowance, allowance);
    scope&& allowance <= kMaxSummaryAllowance ? pruner.check_query(scope, link_interval, on_verdict)
                                              : on_verdict(true);
  }
}

void QueryResponder::handle_verdict(const std::shared_ptr<PendingQuery>& query, const Link* link,
                                    bool needs_lookup) {
  if (query->pending_links.empty()) {
    // The answer has reported `link` as unknown, so the requester would need another round for its
    // limit. This member can still decide on that limit by itself.
    const Duration remaining_time = query->request.deadline - loop_.now();
    if (needs_lookup && query->get_message().has_limit_request() && link->is_edge() &&
        remaining_time > 0s && probes_.is_available(link->id)) {
      wire::LookupRequest lookup = make_lookup_request(query->request);
      lookup.set_timeout_ms(to_milliseconds(std::min(remaining_time, query->idle_timeout) * 3 / 4));
      probes_.request_lookup(link->id, std::move(lookup), remaining_time,
                             std::bind_front(&QueryResponder::handle_response, this, query, link));
    }
    return;
  }
  query->progress_time = loop_.now();
  if (!needs_lookup) {
    static auto& pruned = get_counter("lookups_pruned_total", "Lookups that a summary replaced.");
    pruned.Increment();
    const auto gaps = query->scope->ignores_gaps ? pruners_.at(link->id).list_gaps(*query->scope)
                                                 : std::vector<CoverageGap>();
    finish_link(*query, link, make_gap_response(gaps, query->request.reference));
  } else if (link->probe_names.size() <= 1 && !probes_.is_available(link->id)) {
    finish_link(*query, link, probes_.record_failure(link->id, ErrorCode::kUnavailable));
  } else if (query->get_message().is_survey()) {
    query->answer.set_is_scope_absent(false);
    query->answer.clear_links();
    query->pending_links.clear();
    send_answer(*query);
  } else {
    query->lookup_links.push_back(link);
    // The verdicts for one probe's links arrive together, and their lookups then share a message.
    if (!probes_.shares_probe(link->id)) return send_lookups(query);
    if (query->lookup_links.size() == 1) loop_.post([this, query] { send_lookups(query); });
  }
}

void QueryResponder::send_lookups(const std::shared_ptr<PendingQuery>& query) {
  if (query->pending_links.empty() || query->lookup_links.empty()) return;
  std::vector<std::pair<LinkId, ProbeClient::Callback<wire::LookupResponse>>> links;
  for (const Link* link : std::exchange(query->lookup_links, {})) {
    links.emplace_back(link->id,
                       std::bind_front(&QueryResponder::handle_response, this, query, link));
    query->round_trip_allowance =
        std::max(query->round_trip_allowance, probes_.get_round_trip_allowance(link->id));
  }
  // The probe waits for its input this long, so the time in transit is not part of it.
  const Duration timeout =
      std::clamp<Duration>(query->get_expiry_time() - loop_.now(), 0s, query->idle_timeout);
  if (!query->lookup) query->lookup = make_lookup_request(query->request);
  query->lookup->set_timeout_ms(to_milliseconds(timeout * 3 / 4));
  probes_.request_lookups(std::move(links), *query->lookup, query->request.deadline - loop_.now());
}

// Each link is decided on its own response, so a slow probe delays no other link's limit.
void QueryResponder::handle_response(const std::shared_ptr<PendingQuery>& query, const Link* link,
                                     Result<wire::LookupResponse> response) {
  if (response && response->results().empty() && !query->get_message().has_watch()) {
    query->answer.set_omitted_link_count(query->answer.omitted_link_count() + 1);
  }
  if (!response || !place_limits_ || !query->get_message().has_limit_request()) {
    return finish_link(*query, link, std::move(response));
  }
  const auto result = std::make_shared<wire::LookupResponse>(std::move(*response));
  const auto finish = [this, &pending = *query, link, result] {
    finish_link(pending, link, *result);
  };
  if (!place_limits_(query->request, *link, *result, [query, finish] { finish(); })) {
    return finish_link(*query, link, std::move(*result));
  }
  query->placement_timers.push_back(loop_.schedule(kMaxPlacementWait, finish));
}

void QueryResponder::skip_silent_probes(PendingQuery& query) {
  for (const Link* link : std::vector(query.pending_links)) {
    if (query.pending_links.empty()) return;
    if (!probes_.detect_silence(link->id)) continue;
    finish_link(query, link, probes_.record_failure(link->id, ErrorCode::kTimeout));
  }
}

// The timer belongs to `query`, so the reference is valid when it fires.
void QueryResponder::schedule_expiry(PendingQuery& query) {
  query.timer = loop_.schedule(query.get_expiry_time() - loop_.now(), [this, &query] {
    if (loop_.now() < query.get_expiry_time()) return schedule_expiry(query);
    for (const Link* link : std::vector(query.pending_links)) {
      if (query.pending_links.empty()) return;
      finish_link(query, link, probes_.record_failure(link->id, ErrorCode::kTimeout));
    }
  });
}

void QueryResponder::finish_link(PendingQuery& query, const Link* link,
                                 Result<wire::LookupResponse> response) const {
  if (std::erase(query.pending_links, link) == 0) return;
  query.progress_time = loop_.now();
  if (response) {
    add_link_result(query.request, *link, std::move(*response), query.answer);
  } else if (query.get_message().is_survey() && link->probe_names.size() > 1) {
    query.answer.set_is_scope_absent(false);  // The LAG's other probes can look the samples up.
  } else {
    add_failed_link(query, *link, response.error().code);
    if (!query.reply) return;
  }
  if (query.pending_links.empty()) send_answer(query);
}

// The origin would discard an answer with too many unknown samples, as from a hub whose probe
// process is late. After `busy`, it asks again later.
void QueryResponder::add_failed_link(PendingQuery& query, const Link& link, ErrorCode cause) {
  const wire::SampleBatch& samples = query.get_message().samples();
  const size_t pair_count = ++query.failed_link_count * kDirections.size() * samples.ages_ms_size();
  if (query.get_message().has_watch() && pair_count > kMaxLinkSamplePairCount) {
    query.pending_links.clear();
    query.timer.cancel();
    query.silence_timer.cancel();
    wire::Answer answer;
    answer.set_busy_retry_after_ms(to_milliseconds(kOverloadRetryDelay));
    return std::exchange(query.reply, nullptr)(std::move(answer));
  }
  const auto [response, is_new] = query.unknown_responses.try_emplace(cause);
  if (is_new) response->second = make_unknown_response(samples, cause);
  add_link_result(query.request, link, response->second, query.answer);
}

wire::EnforcementReport QueryResponder::build_report(const IncomingRequest& request) const {
  return report_enforcement_(
      request.origin, *from_wire(get_owned_prefix(request.request->query().watch().filter())));
}

void QueryResponder::send_answer(PendingQuery& query) const {
  query.timer.cancel();
  query.silence_timer.cancel();
  if (query.get_message().has_watch()) {
    *query.answer.mutable_enforcement() = build_report(query.request);
    if (report_flows_) report_flows_(query.request, query.answer);
  }
  wire::Answer answer;
  *answer.mutable_query() = std::move(query.answer);
  query.reply(std::move(answer));
}

}  // namespace bifrost
