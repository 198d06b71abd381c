#include "reflection/request_tracer.h"

#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "evidence/confirmed_path.h"
#include "incident/sampling/unreached_encoding.h"

namespace bifrost {
namespace {

constexpr Duration kCheckInterval = 5s;
// Between the starts of two searches.
constexpr Duration kMinSearchDelay = 250ms;
constexpr Duration kMinEmptySearchDelay = 2s;  // While no member has returned a sample.
constexpr Duration kMaxSearchDelay = 30s;
// Replies that resume after this long are searched for without the backoff.
constexpr Duration kMinReplyPause = 3s;
// Up to this delay, a search that has not led to a limit is repeated without a new sign of replies.
constexpr Duration kMaxRepeatDelay = 4s;
// Between the attempts of a search that must wait for the incidents' own rounds.
constexpr Duration kPostponedSearchDelay = 100ms;
// Of the first search in a small alliance.
constexpr Duration kMaxSearchPostponement = 300ms;
// Retries and route checks must leave a member's budget to the checks, which renew the leases.
constexpr Duration kBusyHoldTime = 2 * kCheckInterval;
constexpr size_t kRouteCheckSampleCount = 64;
// Replies without a limit of their own take the incident's flood time if they are this much of it.
constexpr double kMinReplyFraction = 0.05;
constexpr size_t kReplyInputCount = 32;
constexpr size_t kRequestInputCount = 8;
constexpr size_t kMaxRequestPathSize = 256;

}  // namespace

wire::RequestRisk find_exit_risk(const DriverEnvironment& environment, const Prefix& source,
                                 bool is_multihomed) {
  if (is_multihomed ||
      environment.roster.get()->is_shared_destination(environment.local_asn, source))
    return wire::REQUEST_RISK_MULTIHOMED;
  const std::vector<Link>& links = environment.probes.get_links();
  const auto is_probed = [](const Link& link) { return link.probe || link.is_scrubber(); };
  return !links.empty() && std::ranges::all_of(links, is_probed) ? wire::REQUEST_RISK_NONE
                                                                 : wire::REQUEST_RISK_UNPROBED_EXIT;
}

RequestTracer::RequestTracer(Dependencies dependencies, uint16_t port)
    : dependencies_(std::move(dependencies)),
      filter_(make_source_filter(dependencies_.settings.filter.destination, port)) {}

void RequestTracer::record_replies(const ReflectedReplies& replies,
                                   std::span<const IpAddress> reflectors) {
  const bool is_sufficient = replies.inputs.size() >= kMinGroupSampleCount;
  if (!is_sufficient && has_replies()) return;
  for (const IpAddress& address : reflectors) reflectors_.add_reflector(address);
  // After a takeover, the limits may leave so few replies that several rounds must collect them.
  if (is_sufficient) reply_inputs_.clear();
  std::ranges::copy(replies.inputs, std::back_inserter(reply_inputs_));
  if (reply_inputs_.size() < kMinGroupSampleCount) return;
  reply_batch_ =
      reflectors_.size() < kMinReflectorCount ? reply_inputs_ : std::vector<DigestInput>();
  reply_inputs_ = select_evenly(reply_inputs_, kReplyInputCount);
  reply_fraction_ = replies.fraction;
}

void RequestTracer::record_profile(const NormalTraffic& normal) {
  queries_.set_normal_replies(find_normal_replies(normal, *filter_.destination_port));
}

void RequestTracer::record_limits(const DesiredLimits& limits, TimePoint flood_time) {
  std::optional<TimePoint> time;
  for (const auto& [key, limit] : limits) {
    const auto matches_reply = [&rule = key.rule](const DigestInput& input) {
      return rule.matches(input);
    };
    if (std::ranges::none_of(reply_inputs_, matches_reply)) continue;
    time = std::max(time.value_or(TimePoint::min()), limit.flood_time);
    scope_.add_directed_member(key.link.asn);
    // A profile that has learned the flood has its reflectors as the victim's servers.
    for (const DigestInput& input : reply_batch_) {
      if (matches_reply(input)) reflectors_.add_reflector(input.get_source());
    }
  }
  if (reflectors_.size() >= kMinReflectorCount) reply_batch_ = {};
  if (!time && entries_.has_recalled_keys(loop_.now())) {
    time = flood_time;
    for (const DesiredLimit& limit : limits | std::views::values)
      time = std::max(*time, limit.flood_time);
  }
  if (!time && reply_fraction_ >= kMinReplyFraction) time = flood_time;
  if (!time || *time <= reply_time_) return;
  if (*time - kMinReplyPause > reply_time_ && has_active_risk(wire::REQUEST_RISK_NONE))
    search_delay_ = {};
  reply_time_ = *time;
  schedule_round();
}

void RequestTracer::inherit_findings(const wire::Reflection& findings, TimePoint report_time) {
  record_ = findings;
  record_.clear_entries();
  for (const wire::Reflection::Entry& entry : findings.entries()) {
    const Result<TrafficFilter> rule = from_wire(entry.rule());
    if (!rule || !contains(filter_, *rule)) continue;
    entries_.inherit_entry({get_directed_link(entry), *rule},
                           {.kind = entry.kind(),
                            .peers = entry.peers(),
                            .boundary_asn = {entry.boundary_asn()},
                            .confirmation = {entry.match_count(), entry.false_match_bound()},
                            .risk = entry.risk(),
                            .is_forgery_proven = entry.is_forgery_proven(),
                            .offered_pps = entry.offered_pps(),
                            .peak_pps = entry.peak_pps(),
                            .flood_time = report_time - 1ms * entry.flood_age_ms(),
                            .count_time = report_time},
                           loop_.now());
  }
  schedule_round();
}

void RequestTracer::recall_entries(const wire::Reflection& stored) {
  for (const wire::Reflection::Entry& entry : stored.entries()) {
    const Result<TrafficFilter> rule = from_wire(entry.rule());
    if (!rule || !contains(filter_, *rule)) continue;
    if (entries_.recall_key({get_directed_link(entry), *rule}, entry.risk(), loop_.now()))
      scope_.add_directed_member(Asn{entry.asn()});
  }
}

void RequestTracer::adopt_lease(const LimitKey& key, const wire::LeaseStatus& status) {
  if (get_entries().contains(key) || !contains(filter_, key.rule)) return;
  const bool is_proven = status.limit().is_forgery_proven();
  entries_.inherit_entry(
      key,
      {.peers = status.peers(),
       .confirmation = {status.match_count(), status.false_match_bound()},
       .risk = is_proven ? wire::REQUEST_RISK_NONE : wire::REQUEST_RISK_COVERAGE_GAP,
       .is_forgery_proven = is_proven,
       .flood_time = loop_.now(),
       .count_time = loop_.now()},
      loop_.now());
  schedule_round();
}

bool RequestTracer::needs_checks(const LimitKey& key, const RequestEntry& entry) const {
  const auto is_desired = [&](const LeaseSet::Leases::value_type& element) {
    return element.first.rule == key.rule && element.second.is_desired && element.second.is_held();
  };
  return !entry.is_boundary() &&
         (entry.is_active(loop_.now()) ||
          std::ranges::any_of(dependencies_.leases.find_link_leases(key.link), is_desired));
}

std::set<Asn> RequestTracer::list_entry_members() const {
  std::set<Asn> members;
  for (const auto& [key, entry] : get_entries()) {
    if (needs_checks(key, entry)) members.insert(key.link.asn);
  }
  return members;
}

bool RequestTracer::has_active_risk(wire::RequestRisk risk) const {
  return std::ranges::any_of(get_entries() | std::views::values, [&](const RequestEntry& entry) {
    return entry.is_active(loop_.now()) && !entry.is_boundary() && entry.risk == risk;
  });
}

std::set<Asn> RequestTracer::list_delayed_members() const {
  const TimePoint now = loop_.now();
  std::set<Asn> members;
  const bool is_flooded = reply_time_ > now - kEvidenceWindow;
  if (is_flooded) members = failed_members_;
  for (const auto& [key, entry] : get_entries()) {
    if (!entry.is_active(now)) continue;
    // The samples at a boundary lead to the member behind it.
    if (entry.is_boundary() ? is_flooded && failed_members_.contains(entry.boundary_asn)
                            : entry.risk == wire::REQUEST_RISK_COVERAGE_GAP) {
      members.insert(key.link.asn);
    }
  }
  // An order needs a recent nonce, which only a report from a working enforcer has.
  for (const auto& [key, lease] : dependencies_.leases.get_leases()) {
    if (lease.is_desired && !lease.is_held() && !lease.is_declined() && contains(filter_, key.rule))
      members.insert(key.link.asn);
  }
  return members;
}

// The requests of replies that have ended cannot be sampled any more.
TimePoint RequestTracer::find_search_time(TimePoint now) const {
  if (reply_time_ < now - kLimitHoldTime) return TimePoint::max();
  if (search_time_ == TimePoint::min() || has_late_samples_) return now;
  // The incident learns of its flood only with its next round or count.
  const bool awaits_limit =
      !has_active_risk(wire::REQUEST_RISK_NONE) && search_delay_ < kMaxRepeatDelay;
  if (reply_time_ <= search_time_ && !awaits_limit) return TimePoint::max();
  return search_time_ + search_delay_;
}

TimePoint RequestTracer::find_check_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& [key, entry] : get_entries()) {
    if (!needs_checks(key, entry)) continue;
    time = std::min(time, check_time_ + kCheckInterval);
    // Only a count after the hold time ends a rule, and drop counters have already delayed its
    // start.
    if (const TimePoint end_time = entry.flood_time + kLimitHoldTime; end_time > check_time_)
      time = std::min(time, std::max(end_time, check_time_ + kMinRequestRoundInterval));
  }
  return time;
}

TimePoint RequestTracer::find_retry_time() const {
  return std::max(retries_.find_due_time().value_or(TimePoint::max()), busy_time_ + kBusyHoldTime);
}

// If the victim's queries move onto a limited link, they lose the fraction that its rule matches
// until the next round. The interval is inversely proportional, which bounds their loss.
TimePoint RequestTracer::find_route_check_time() const {
  double matched_fraction = 0;
  for (const auto& [key, entry] : get_entries()) {
    if (entry.risk == wire::REQUEST_RISK_NONE && dependencies_.leases.has_held_lease(key))
      matched_fraction = std::max(matched_fraction, queries_.compute_matched_fraction(key.rule));
  }
  if (matched_fraction == 0) return TimePoint::max();
  // A round without a query shows nothing, so rare queries get fewer rounds.
  const Duration interval =
      std::max(from_seconds(to_seconds(kMinRequestRoundInterval) / matched_fraction),
               round_time_ - queries_.get_query_time());
  if (interval >= kCheckInterval) return TimePoint::max();
  return std::max(round_time_ + interval, busy_time_ + kBusyHoldTime);
}

void RequestTracer::schedule_round() {
  const TimePoint now = loop_.now();
  retries_.set_members(list_delayed_members(), now);
  if (is_awaiting_round_) return;
  const TimePoint time = std::max(now, std::min({find_search_time(now), find_check_time(),
                                                 find_retry_time(), find_route_check_time()}));
  if (std::exchange(timer_time_, time) == time) return;
  timer_ =
      time == TimePoint::max() ? Timer() : loop_.schedule(time - now, [this] { start_round(); });
}

// A stream of other alerts must not starve the first search where it is cheap.
bool RequestTracer::may_search(TimePoint now) {
  if (!dependencies_.is_overloaded()) return true;
  if (search_time_ != TimePoint::min() || !is_small_alliance(*environment_.roster.get()))
    return false;
  postponement_time_ = postponement_time_.value_or(now);
  return now >= *postponement_time_ + kMaxSearchPostponement;
}

void RequestTracer::start_round() {
  timer_time_ = TimePoint::max();
  if (dependencies_.is_suspended()) {
    timer_ = loop_.schedule(kMinSearchDelay, [this] { start_round(); });
    return;
  }
  const TimePoint now = loop_.now();
  retries_.set_members(list_delayed_members(), now);
  const bool is_search = find_search_time(now) <= now && may_search(now);
  const bool is_check = is_search || find_check_time() <= now;
  const bool is_retry = find_retry_time() <= now && !dependencies_.is_overloaded();
  if (!is_check && !is_retry && find_route_check_time() > now) {
    if (std::min(find_search_time(now), find_retry_time()) > now) return schedule_round();
    timer_ = loop_.schedule(kPostponedSearchDelay, [this] { start_round(); });
    return;
  }
  static auto& counter = get_counter("reflection_rounds_total",
                                     "Rounds that sampled and traced a reflection's requests.");
  counter.Increment();
  // Older samples may fall into a gap that has ended since.
  const bool needs_new_samples = round_time_ < now - kEvidenceWindow ||
                                 (is_retry && has_active_risk(wire::REQUEST_RISK_COVERAGE_GAP));
  round_sample_duration_ = needs_new_samples ? kMinSourceSamplingTime : now - round_time_;
  round_time_ = now;
  RequestRoundSpec spec{.incident_id = dependencies_.settings.id,
                        .filters = entries_.list_counted_filters(now),
                        .traced_members = list_entry_members(),
                        .awaited_members = late_members_,
                        .max_sample_age = round_sample_duration_,
                        .path_delays = path_delays_};
  if (is_search) add_search(spec);
  if (is_check) {
    check_time_ = now;
    spec.sampled_members.insert(spec.traced_members.begin(), spec.traced_members.end());
  }
  if (is_retry) spec.sampled_members.merge(retries_.list_due_members(now));
  if (!is_check && !is_retry) spec.max_sample_count = kRouteCheckSampleCount;
  retries_.record_round(spec.sampled_members, now);
  is_awaiting_round_ = true;
  run_request_round(
      environment_, std::move(spec),
      guard_.wrap_callback(std::bind_front(&RequestTracer::handle_outcome, this, ++round_count_)));
}

void RequestTracer::add_search(RequestRoundSpec& spec) {
  const auto roster = environment_.roster.get();
  // With this priority, a ping detects a frozen manager on the way.
  if (is_small_alliance(*roster) && search_time_ == TimePoint::min())
    spec.priority = wire::PRIORITY_FIRST_ROUND;
  const bool may_sweep = search_delay_ >= kMinEmptySearchDelay && !has_late_samples_;
  spec.sampled_members = scope_.select_members(*roster, reply_inputs_, may_sweep, loop_);
  search_time_ = round_time_;
  // Most floods from a service's port show no request at any member.
  const int factor = has_remote_samples_ ? 2 : 8;
  search_delay_ = std::clamp(factor * search_delay_, kMinSearchDelay, kMaxSearchDelay);
  has_late_samples_ = false;
}

void RequestTracer::handle_outcome(uint64_t round_number, const RequestOutcome& outcome) {
  dependencies_.on_answers(outcome);
  for (const Asn asn : outcome.late_members) {
    scope_.add_directed_member(asn);
    has_late_samples_ |= late_members_.insert(asn).second;
  }
  for (const UnreachedMember& member : outcome.unreached) {
    // The failures of an earlier search may arrive after the next one has begun.
    if (!member.failure) continue;
    unreached_[member.asn] = member;
    scope_.record_failure(member.asn);
    if (member.failure->reason == wire::FAILURE_REASON_BUSY) busy_time_ = loop_.now();
    if (outcome.is_final) late_members_.erase(member.asn);
  }
  if (round_number == round_count_) {
    std::erase_if(unreached_, [&](const auto& element) {
      return outcome.result->find_member(element.first) != nullptr ||
             (outcome.sampled_members.contains(element.first) &&
              !outcome.silent_members.contains(element.first));
    });
    for (const UnreachedMember& member : outcome.unreached) unreached_[member.asn] = member;
    has_remote_samples_ |= outcome.has_remote_samples;
    if (!has_remote_samples_) search_delay_ = std::max(search_delay_, kMinEmptySearchDelay);
    record_failures(outcome);
    if (outcome.result->get_sample_count() > 0) window_.add_round(outcome.result);
    window_.remove_rounds_before(loop_.now() - kEvidenceWindow);
    queries_.record_outcome(outcome, round_sample_duration_);
    entries_.record_outcome({window_, outcome, queries_, reflectors_, dependencies_.leases,
                             find_exit_risk(environment_, get_owned_prefix(filter_),
                                            dependencies_.settings.is_multihomed == true),
                             loop_.now()});
    record_path();
    if (!outcome.has_pending_query) is_awaiting_round_ = false;
  }
  dependencies_.on_change();
}

// In a large alliance, only the members on the requests' known paths are retried.
void RequestTracer::record_failures(const RequestOutcome& outcome) {
  std::erase_if(failed_members_, [&](Asn asn) {
    return outcome.sampled_members.contains(asn) && !outcome.silent_members.contains(asn);
  });
  const bool is_small = is_small_alliance(*environment_.roster.get());
  if (is_small || outcome.has_remote_samples)
    failed_members_.insert(outcome.incomplete_members.begin(), outcome.incomplete_members.end());
  if (is_small)
    failed_members_.insert(outcome.silent_members.begin(), outcome.silent_members.end());
}

// A limit hides the rest of its path from the later rounds, so the links accumulate.
void RequestTracer::record_path() {
  std::set<DirectedLink> links;
  for (const auto& [key, entry] : get_entries()) {
    links.insert(key.link);
    if (!record_.sample_inputs().empty()) continue;
    for (const Sample& sample : select_evenly(entry.evidence.samples, kRequestInputCount))
      record_.add_sample_inputs(std::string(to_string_view(sample.input.get_bytes())));
  }
  for (const auto& [observation, confirmation] : find_path(window_, links)) {
    auto& path = *record_.mutable_path();
    const auto known = std::ranges::find(path, observation->link,
                                         get_directed_link<wire::IncidentFindings::PathLink>);
    if (known == path.end() && std::cmp_greater_equal(path.size(), kMaxRequestPathSize)) continue;
    wire::IncidentFindings::PathLink& link = known == path.end() ? *path.Add() : *known;
    link.set_asn(observation->link.asn.value);
    link.set_link(observation->link.id.value);
    link.set_direction(observation->link.direction);
    link.set_kind(observation->kind);
    link.set_peer_asn(observation->peer_asn.value);
    link.set_offered_pps(std::max(link.offered_pps(), observation->get_offered_pps()));
    if (confirmation.match_count <= link.match_count()) continue;
    link.set_match_count(confirmation.match_count);
    link.set_false_match_bound(confirmation.false_match_bound);
  }
}

wire::Reflection RequestTracer::build_findings() const {
  wire::Reflection findings = record_;
  *findings.mutable_filter() = to_wire(filter_);
  findings.set_reflector_count(std::max<size_t>(record_.reflector_count(), reflectors_.size()));
  findings.set_round_count(record_.round_count() + round_count_ - (is_awaiting_round_ ? 1 : 0));
  if (round_count_ > 0) findings.clear_unreached();
  for (const UnreachedMember& member : unreached_ | std::views::values)
    *findings.add_unreached() = encode_unreached(member);
  return findings;
}

}  // namespace bifrost
