#include "reflection/request_tracer.h"

#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "evidence/confirmed_path.h"
#include "incident/sampling/unreached_encoding.h"
#include "reflection/source_responder.h"
#include "trace/surveying_requester.h"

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
// In an alliance that is large enough for surveys.
constexpr size_t kMaxSearchedMemberCount = 32;
// Between the attempts of a search that must wait for the incidents' own rounds.
constexpr Duration kPostponedSearchDelay = 200ms;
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

void RequestTracer::record_replies(const ReflectedReplies& replies) {
  for (const DigestInput& input : replies.inputs) reflectors_.add_reflector(input.get_source());
  reply_inputs_ = select_evenly(replies.inputs, kReplyInputCount);
  reply_fraction_ = replies.fraction;
}

void RequestTracer::record_profile(const NormalTraffic& normal) {
  queries_.set_normal_pps(find_normal_reply_pps(normal, *filter_.destination_port));
}

void RequestTracer::record_limits(const DesiredLimits& limits, TimePoint flood_time) {
  std::optional<TimePoint> time;
  for (const auto& [key, limit] : limits) {
    const auto matches_reply = [&rule = key.rule](const DigestInput& input) {
      return rule.matches(input);
    };
    if (std::ranges::none_of(reply_inputs_, matches_reply)) continue;
    time = std::max(time.value_or(TimePoint::min()), limit.flood_time);
    directed_members_.insert(key.link.asn);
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

std::set<Asn> RequestTracer::list_entry_members() const {
  std::set<Asn> members;
  for (const auto& [key, entry] : get_entries()) {
    if (entry.is_active(loop_.now()) && !entry.is_boundary()) members.insert(key.link.asn);
  }
  return members;
}

bool RequestTracer::has_active_risk(wire::RequestRisk risk) const {
  return std::ranges::any_of(get_entries() | std::views::values, [&](const RequestEntry& entry) {
    return entry.is_active(loop_.now()) && !entry.is_boundary() && entry.risk == risk;
  });
}

// A reflector outside the alliance may get its requests through members that carry no reply. Only a
// small alliance can afford to ask them, because no survey can exclude a member for a source.
std::set<Asn> RequestTracer::select_searched_members() const {
  const auto roster = environment_.roster.get();
  const bool is_small = roster->get_members().size() < kMinSurveyMemberCount;
  std::vector<Asn> members;
  for (const Member& member : roster->get_members()) {
    const auto is_own_reflector = [&](const DigestInput& input) {
      return member.may_protect(input.get_source());
    };
    if (is_small || directed_members_.contains(member.asn) ||
        std::ranges::any_of(reply_inputs_, is_own_reflector)) {
      members.push_back(member.asn);
    }
  }
  if (!is_small && members.size() > kMaxSearchedMemberCount) {
    std::ranges::rotate(members, members.begin() + loop_.generate_random() % members.size());
    members.resize(kMaxSearchedMemberCount);
  }
  return {members.begin(), members.end()};
}

// The requests of replies that have ended cannot be sampled any more.
std::optional<TimePoint> RequestTracer::find_search_time(TimePoint now) const {
  if (reply_time_ < now - kLimitHoldTime) return std::nullopt;
  if (search_time_ == TimePoint::min() || has_late_samples_) return now;
  // The incident learns of its flood only with its next round or count.
  const bool awaits_limit =
      !has_active_risk(wire::REQUEST_RISK_NONE) && search_delay_ < kMaxRepeatDelay;
  if (reply_time_ <= search_time_ && !awaits_limit) return std::nullopt;
  return search_time_ + search_delay_;
}

std::optional<TimePoint> RequestTracer::find_check_time() const {
  if (list_entry_members().empty()) return std::nullopt;
  // Most gaps are short, and a single possibly false match causes one too.
  return round_time_ + (has_active_risk(wire::REQUEST_RISK_COVERAGE_GAP)
                            ? std::max(gap_check_delay_, kMinSearchDelay)
                            : kCheckInterval);
}

void RequestTracer::schedule_round() {
  if (is_awaiting_round_) return;
  const TimePoint now = loop_.now();
  std::optional<TimePoint> time = find_search_time(now);
  if (const std::optional<TimePoint> check_time = find_check_time())
    time = std::min(time.value_or(TimePoint::max()), *check_time);
  if (time) time = std::max(*time, now);
  if (std::exchange(timer_time_, time) == time) return;
  timer_ = time ? loop_.schedule(*time - now, [this] { start_round(); }) : Timer();
}

void RequestTracer::start_round() {
  timer_time_.reset();
  if (dependencies_.is_suspended()) {
    timer_ = loop_.schedule(kMinSearchDelay, [this] { start_round(); });
    return;
  }
  const TimePoint now = loop_.now();
  const bool is_search =
      find_search_time(now).value_or(TimePoint::max()) <= now && !dependencies_.is_overloaded();
  const std::optional<TimePoint> check_time = find_check_time();
  if (!is_search && check_time.value_or(TimePoint::max()) > now) {
    if (!check_time && !find_search_time(now)) return;
    timer_time_ = now + kPostponedSearchDelay;
    timer_ = loop_.schedule(kPostponedSearchDelay, [this] { start_round(); });
    return;
  }
  static auto& counter = get_counter("reflection_rounds_total",
                                     "Rounds that sampled and traced a reflection's requests.");
  counter.Increment();
  const bool is_new = round_time_ < now - kEvidenceWindow;
  round_sample_duration_ = is_new ? kMinSourceSamplingTime : now - round_time_;
  round_time_ = now;
  gap_check_delay_ = has_active_risk(wire::REQUEST_RISK_COVERAGE_GAP)
                         ? std::clamp(2 * gap_check_delay_, kMinSearchDelay, kCheckInterval)
                         : 0s;
  RequestRoundSpec spec{.incident_id = dependencies_.settings.id,
                        .filters = entries_.list_counted_filters(now),
                        .traced_members = list_entry_members(),
                        .awaited_members = late_members_,
                        .max_sample_age = round_sample_duration_};
  if (is_search) {
    spec.sampled_members = select_searched_members();
    search_time_ = now;
    // Most floods from a service's port show no request at any member.
    const int factor = has_remote_samples_ ? 2 : 8;
    search_delay_ = std::clamp(factor * search_delay_, kMinSearchDelay, kMaxSearchDelay);
    has_late_samples_ = false;
  }
  spec.sampled_members.insert(spec.traced_members.begin(), spec.traced_members.end());
  round_members_ = spec.sampled_members;
  round_members_.insert(environment_.local_asn);
  is_awaiting_round_ = true;
  run_request_round(
      environment_, std::move(spec),
      guard_.wrap_callback(std::bind_front(&RequestTracer::handle_outcome, this, ++round_count_)));
}

void RequestTracer::handle_outcome(uint64_t round_number, const RequestOutcome& outcome) {
  dependencies_.on_answers(outcome);
  for (const Asn asn : outcome.late_members) {
    directed_members_.insert(asn);
    has_late_samples_ |= late_members_.insert(asn).second;
  }
  for (const UnreachedMember& member : outcome.unreached) {
    // The failures of an earlier search may arrive after the next one has begun.
    if (!member.failure) continue;
    unreached_[member.asn] = member;
    if (outcome.is_final) late_members_.erase(member.asn);
  }
  if (round_number == round_count_) {
    std::erase_if(unreached_, [&](const auto& element) {
      return outcome.result->find_member(element.first) != nullptr ||
             (outcome.is_final && round_members_.contains(element.first));
    });
    for (const UnreachedMember& member : outcome.unreached) unreached_[member.asn] = member;
    has_remote_samples_ |= outcome.has_remote_samples;
    if (!has_remote_samples_) search_delay_ = std::max(search_delay_, kMinEmptySearchDelay);
    if (outcome.result->get_sample_count() > 0) window_.add_round(outcome.result);
    window_.remove_rounds_before(loop_.now() - kEvidenceWindow);
    queries_.record_outcome(outcome, round_sample_duration_);
    entries_.record_outcome({window_, outcome, queries_, reflectors_, dependencies_.leases,
                             find_exit_risk(environment_, get_owned_prefix(filter_),
                                            dependencies_.settings.is_multihomed),
                             loop_.now()});
    record_path();
    if (!outcome.has_pending_query) is_awaiting_round_ = false;
  }
  schedule_round();
  dependencies_.on_change();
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
