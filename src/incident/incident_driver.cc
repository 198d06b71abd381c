#include "incident/incident_driver.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/planning/current_rates.h"
#include "incident/planning/limit_overlaps.h"
#include "incident/planning/observations.h"
#include "incident/planning/query_order.h"
#include "incident/sampling/link_sample_request.h"
#include "packet/filter_algebra.h"
#include "trace/surveying_requester.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kSuspendedRetryDelay = 20ms;
constexpr Duration kMinEvaluationInterval = from_seconds(3600 / kMaxEvaluationsPerHour);
constexpr uint64_t kMinDiscoveryRoundCount = 4;
// Further repeats of one packet add little evidence but match in every bucket of every link.
constexpr size_t kMaxRepeatsPerRound = 32;
// Bound the rounds that erratic rates or a flapping member can cause.
constexpr double kBackoffResetBurst = 3;
constexpr double kBackoffResetsPerSecond = 1.0 / 10;
// Half of the smallest entry that must be found.
constexpr double kMinSoughtFraction = 0.005;
constexpr double kRiseDeviations = 4;
constexpr double kMeanRateGain = 0.05;  // Per poll.
// Samples show the effect of new limits only after this time. See journal/incident-latency.md.
constexpr Duration kLimitSettlingTime = 1s;
// A flood lasts through pauses of 45 s. Its latest sign is up to 3 s older than its last packet.
constexpr Duration kMaxFloodSignAge = 45s + kMaxSampledDuration;
constexpr Duration kYoungFloodAge = 1s;
constexpr Duration kMaxVisibilityAge = 1s;
constexpr Duration kHistoryRoundInterval = 700ms;

}  // namespace

IncidentDriver::IncidentDriver(const DriverEnvironment& environment, IncidentSettings settings,
                               OfferedSampleQueue& offered_samples, DriverCallbacks callbacks)
    : environment_(environment),
      loop_(environment.loop),
      offered_samples_(offered_samples),
      callbacks_(std::move(callbacks)),
      lease_controller_(loop_, environment.requester,
                        [this] {
                          reconcile_limits();
                          callbacks_.on_findings();
                        }),
      reset_budget_(kBackoffResetBurst, loop_.now()) {
  for (const Link& link : environment.probes.get_links()) has_probes_ |= link.probe.has_value();
  update_settings(std::move(settings));
  history_.add_range(start_time_ - kMaxFloodSampleAge, start_time_ - kMaxSampledDuration);
  schedule_step(loop_.now());
}

void IncidentDriver::inherit_findings(const wire::IncidentFindings& findings,
                                      std::vector<UnreachedMember> unreached,
                                      TimePoint report_time) {
  record_.inherit_findings(findings);
  for (const auto& lease : findings.limits()) lease_controller_.inherit_lease(lease, report_time);
  rounds_.inherit_state(findings, std::move(unreached));
  victim_.offered_pps = findings.delivered_pps();
  if (findings.is_pulsed()) first_pause_time_ = TimePoint::min();
  if (findings.has_saturation_pps()) profile_.saturation_pps = findings.saturation_pps();
  for (const auto& [vector, pps] : findings.service_capacities_pps()) {
    if (wire::Vector_IsValid(static_cast<int>(vector)))
      capacity_.services[static_cast<Vector>(vector)] = {pps, true};
  }
}

void IncidentDriver::update_settings(IncidentSettings settings) {
  const bool has_new_scope =
      settings.filter != settings_.filter || settings.exempt_sources != settings_.exempt_sources;
  settings_ = std::move(settings);
  lease_controller_.apply_settings(settings_);
  capacity_.packet_rate = settings_.capacity;
  capacity_.line_rate = settings_.link_capacity;
  if (!has_new_scope) return;
  own_stream_.schedule.reset_backoff();
  own_stream_.schedule.request_round();
}

void IncidentDriver::notify_samples_offered() {
  if (get_due_time(offered_stream_) <= loop_.now()) resume_steps();
}

CountFinder IncidentDriver::make_count_finder() const {
  return [this](const DirectedLink& link) {
    return counts_.find_count(link, settings_.filter, loop_.now());
  };
}

wire::IncidentFindings IncidentDriver::get_findings() const {
  const TimePoint now = loop_.now();
  wire::IncidentFindings findings;
  record_.add_to_findings(make_count_finder(), findings);
  lease_controller_.add_limits(findings);
  aggregate_scope_.add_to_findings(findings);
  for (wire::IncidentFindings::Lease& lease : *findings.mutable_limits()) {
    const std::optional<LimitKey> key = parse_limit_key(lease);
    lease.set_is_signature(key &&
                           std::ranges::any_of(own_stream_.groups, [&](const TrafficGroup& group) {
                             return group.is_signature && group.filter == key->rule;
                           }));
  }
  const FloodFigures figures = get_figures();
  const bool has_local_gap =
      std::ranges::count(get_unreached(), environment_.local_asn, &UnreachedMember::asn) > 0;
  add_current_rates({settings_.filter, counts_, leases_, own_stream_, victim_, has_local_gap,
                     figures.flood_pps, now},
                    findings);
  findings.set_tolerated_pps(figures.tolerated_pps.value_or(
      kDefaultToleratedFraction * std::max(figures.flood_pps, findings.offered_pps())));
  if (profile_.completed_pps) findings.set_handshakes_per_s(*profile_.completed_pps);
  if (profile_.usual_completed_pps) {
    findings.set_usual_handshakes_per_s(*profile_.usual_completed_pps);
  }
  findings.set_is_pulsed(first_pause_time_ == TimePoint::min() || flood_time_ > first_pause_time_);
  findings.set_is_flooded(std::max(flood_time_, verdict_time_) > now - kEvidenceWindow);
  if (profile_.saturation_pps) findings.set_saturation_pps(*profile_.saturation_pps);
  for (const auto& [vector, service] : capacity_.services) {
    if (service.is_saturated)
      (*findings.mutable_service_capacities_pps())[vector] = service.served_pps;
  }
  findings.set_requester_mode(settings_.mode);
  findings.set_verdict_policy(settings_.verdict_policy);
  findings.set_overload_cause(overload_.cause);
  if (overload_.capacity_fraction) findings.set_capacity_fraction(*overload_.capacity_fraction);
  findings.set_round_count(rounds_.get_round_count());
  findings.set_used_sample_count(rounds_.get_sample_count());
  findings.set_unused_sample_count(offered_samples_.get_unused_count());
  return findings;
}

void IncidentDriver::schedule_step(TimePoint time) {
  is_awaiting_reply_ = false;
  const TimePoint now = loop_.now();
  step_timer_ = loop_.schedule(std::max(time, now) - now, [this] { run_step(); });
}

void IncidentDriver::resume_steps() {
  if (!is_awaiting_reply_) schedule_step(loop_.now());
}

void IncidentDriver::run_step() {
  const TimePoint now = loop_.now();
  if (callbacks_.is_suspended()) return schedule_step(now + kSuspendedRetryDelay);
  reconcile_limits();
  if (is_urgent()) urgent_time_ = now;
  history_.remove_expired(now);
  for (SampleStream* stream : streams_) stream->window.advance_time(now);

  SampleStream& stream =
      *std::ranges::min(streams_, {}, [&](const auto* each) { return get_due_time(*each); });
  const size_t status_member_count = get_status_members().size();
  const TimePoint status_round_time =
      status_member_count == 0 ? TimePoint::max()
                               : last_round_time_ + get_status_interval(status_member_count);
  const TimePoint round_time =
      std::max({next_evaluation_time_, sampling_deadline_,
                rounds_.get_pacer().get_earliest_round_time(), get_due_time(stream)});

  is_awaiting_reply_ = true;
  if (now >= round_time) {
    if (!resume_round()) advance_stream(stream);
    return;
  }
  if (now >= status_round_time) return start_status_round();
  if (now >= next_poll_time_) {
    next_poll_time_ = now + kPollInterval;
    if (!monitor_.is_measuring()) measure_victim(nullptr);
  }
  schedule_step(std::min({round_time, status_round_time, next_poll_time_}));
}

void IncidentDriver::advance_stream(SampleStream& stream) {
  if (stream.window.awaits_second_lookup()) {
    rounds_.start_round(
        build_request(false), stream.window.start_second_lookup(),
        std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
    return record_round_start(stream);
  }
  if (const auto samples = std::exchange(stream.unsent_samples, std::nullopt)) {
    return start_round(stream, *samples);
  }
  switch (stream.source) {
    case SampleSource::kVictim:
    case SampleSource::kHistory:
      // A frozen probe delays the samples, so the other streams wait only this long for their turn.
      sampling_deadline_ = loop_.now() + get_sampling_timeout(get_member_count());
      measure_victim(&stream);
      return schedule_step(sampling_deadline_);
    case SampleSource::kOffered:
      offered_samples_.remove_unusable(settings_.filter, loop_.now());
      if (offered_samples_.get_size() == 0) return schedule_step(loop_.now());
      collect_samples(stream, offered_samples_.take_samples(
                                  stream.schedule.get_sample_count(is_urgent(stream))));
      return schedule_step(loop_.now());
    case SampleSource::kLinks:
      // Link samples judge SYNs by their rate unless the victim has seen an answer by now.
      if (!profile_.normal.are_answers_visible && !monitor_.is_measuring() &&
          own_stream_.schedule.get_last_round_time() + kMaxVisibilityAge < get_due_time(stream))
        return advance_stream(own_stream_);
      sample_hiding_links();
      return schedule_step(loop_.now());
  }
}

bool IncidentDriver::has_recent_recovery() const {
  return recovery_time_ > loop_.now() - kEvidenceWindow;
}

// True if a link without a limit has failed handshakes. A crowd may hide its flood now.
bool IncidentDriver::has_unlimited_failures() const {
  const auto is_unlimited = [&](const ConfirmedEntry& entry) {
    return entry.key.kind == EntryKind::kIngress &&
           std::ranges::any_of(entry.traffic, &LinkTraffic::incomplete_count) &&
           leases_.find_link_leases(entry.key.link).empty();
  };
  return std::ranges::any_of(own_stream_.found.entries, is_unlimited) ||
         std::ranges::any_of(history_stream_.found.entries, is_unlimited);
}

bool IncidentDriver::is_urgent() const {
  const bool may_have_unknown_leases =
      rounds_.get_round_count() < kMinDiscoveryRoundCount && !get_unreached().empty();
  return !record_.has_named_entry() || has_unexplained_flood_ || may_have_unknown_leases ||
         leases_.lacks_evidence() || rise_time_ > loop_.now() - kEvidenceWindow;
}

bool IncidentDriver::is_urgent(const SampleStream& stream) const {
  if (stream.source == SampleSource::kLinks && has_recent_recovery()) return true;
  // A probe that has just returned has no samples yet.
  if (&stream == &own_stream_ && has_recent_recovery() && !victim_.is_complete) return true;
  if (stream.source != SampleSource::kOffered) return is_urgent();
  return !record_.has_named_entry() || !victim_.is_complete || victim_.offered_pps == 0;
}

// The history is urgent if the present shows no flood, or a member has just recovered.
TimePoint IncidentDriver::get_history_due_time() const {
  if (monitor_.is_measuring() || rounds_.get_round_count() == 0 || !victim_.is_available ||
      !has_requested_profile_ || history_.is_empty()) {
    return TimePoint::max();
  }
  const Duration interval =
      record_.has_named_entry() && !has_recent_recovery() ? kHistoryRoundInterval : 0s;
  return std::max(start_time_, history_stream_.schedule.get_last_round_time()) + interval;
}

TimePoint IncidentDriver::get_due_time(const SampleStream& stream) const {
  if (stream.unsent_samples || stream.window.awaits_second_lookup()) return TimePoint::min();
  bool has_samples = !stream.is_collecting;
  switch (stream.source) {
    case SampleSource::kVictim:
      has_samples = !monitor_.is_measuring();
      break;
    case SampleSource::kOffered:
      // In a large alliance, a round right after the first would cost much and find the same.
      has_samples = has_samples && offered_samples_.get_size() > 0 &&
                    (get_member_count() < kMinSurveyMemberCount || is_urgent(stream) ||
                     loop_.now() >= start_time_ + kEvidenceWindow);
      break;
    case SampleSource::kHistory:
      return get_history_due_time();
    case SampleSource::kLinks:
      has_samples = has_samples && !list_hiding_links().empty();
      break;
  }
  return has_samples ? stream.schedule.get_due_time(is_urgent(stream), get_member_count())
                     : TimePoint::max();
}

std::set<Asn> IncidentDriver::get_status_members() const {
  std::set<Asn> members;
  for (const auto& [key, lease] : leases_.get_leases()) members.insert(key.link.asn);
  // A status query also shows when the member behind a boundary, or a victim's probe, recovers.
  if ((has_unexplained_flood_ || !victim_.is_complete) && !get_unreached().empty()) {
    members.insert(environment_.local_asn);
  }
  return members;
}

// A limit that is not on a first entry drops the packets of the entries behind it. Any entry may be
// a reentry from a member that has just recovered. The victim's samples may also lack the packets
// that cross a limited link of its own member and leave on an unprobed one.
std::vector<DirectedLink> IncidentDriver::list_hiding_links() const {
  std::set<DirectedLink> reentries;
  for (const SampleStream* stream : {&own_stream_, &link_stream_}) {
    for (const ConfirmedEntry& entry : stream->found.entries) {
      if (entry.has_reentries || stream->detour_exits.contains(entry.key.link))
        reentries.insert(entry.key.link);
    }
  }
  const bool has_unprobed_customer = std::ranges::any_of(
      environment_.probes.get_links(),
      [](const Link& link) { return link.kind == wire::LINK_KIND_CUSTOMER && !link.probe; });
  std::vector<DirectedLink> links;
  for (const auto& [key, lease] : leases_.get_leases()) {
    const bool is_first_entry =
        !(has_unprobed_customer && key.link.asn == environment_.local_asn) &&
        !has_recent_recovery() && key.link.direction == wire::DIRECTION_IN &&
        lease.requested.placement() == wire::PLACEMENT_INGRESS && !reentries.contains(key.link);
    if (lease.is_in_force() && !is_first_entry && links.size() < kMaxSampledLinkCount &&
        (key.link.asn == environment_.local_asn || leases_.shares_samples(key.link.asn)) &&
        (links.empty() || links.back() != key.link)) {
      links.push_back(key.link);
    }
  }
  return links;
}

// Without a `stream`, measures only the rate.
void IncidentDriver::measure_victim(SampleStream* stream) {
  MeasurementRequest request{.filter = settings_.filter};
  // The history may be all that shows a small entry of a flood that has paused or moved.
  const bool is_thorough =
      is_urgent() || (stream == &history_stream_ &&
                      (has_history_name_ || has_recent_recovery() || has_unlimited_failures()));
  if (stream != nullptr) request.max_sample_count = stream->schedule.get_sample_count(is_thorough);
  // A flood that has only just begun shows in the newest handshakes, which a later round omits.
  if (stream == &own_stream_ && !record_.has_named_entry() && profile_.normal.are_answers_visible &&
      loop_.now() < start_time_ + kYoungFloodAge) {
    monitor_.restart_sampling();
    own_stream_.window = {};
  }
  if (stream == &history_stream_) request.end_time = history_.take_end_time(loop_.now());
  for (const auto& [key, lease] : leases_.get_leases()) {
    if (key.link.asn != environment_.local_asn || !lease.is_in_force()) continue;
    if (key.link.direction == wire::DIRECTION_IN) {
      request.inbound_rules[key.link.id].push_back(key.rule);
    } else {
      request.limited_outbound_links.insert(key.link.id);
    }
  }
  monitor_.measure_traffic(std::move(request),
                           std::bind_front(&IncidentDriver::handle_measurement, this, stream));
}

void IncidentDriver::handle_measurement(SampleStream* stream, Measurement measurement) {
  next_poll_time_ = loop_.now() + kPollInterval;
  sampling_deadline_ = TimePoint::min();
  // A poll asks only the probes that had traffic.
  has_reachable_probe_ = measurement.is_available || (stream == nullptr && has_reachable_probe_);
  has_requested_profile_ |= stream == &own_stream_ && measurement.is_available;
  if (stream != nullptr) stream->unsent_samples = std::exchange(measurement.samples, {});
  if (auto profile = std::exchange(measurement.profile, std::nullopt);
      profile && stream == &own_stream_) {
    update_profile(std::move(*profile), measurement.is_complete);
    update_service_capacities(*stream->unsent_samples, profile_, capacity_.services);
  }
  if (measurement.is_available) {
    const TimePoint now = loop_.now();
    const TimePoint previous_time = std::exchange(measurement_time_, now);
    if (previous_time < now - kMaxSampledDuration) {
      history_.add_range(std::max(previous_time - kHistoryStep, now - kMaxFloodSampleAge), now);
      urgent_time_ = now;
    }
  }
  detect_rise(measurement);
  victim_ = std::move(measurement);
  resume_steps();
}

// Probes learn nothing during an incident, so a profile that covers less than an earlier one comes
// from a probe that restarted or stands in for another. It must not make normal traffic look new,
// or turn the rate test on.
void IncidentDriver::update_profile(VictimProfile profile, bool is_complete) {
  const auto get_ceiling = [](const NormalTraffic& normal) {
    return normal.ceilings_pps ? normal.ceilings_pps->at(wire::VECTOR_ANY) : 0;
  };
  NormalTraffic& normal = profile.normal;
  // Until the first answer, SYNs that the profile lacks pass for a signature.
  if (normal.are_answers_visible && !profile_.normal.are_answers_visible)
    signature_time_ = TimePoint::min();
  normal.are_answers_visible |= profile_.normal.are_answers_visible;
  const auto get_rank = [&](const NormalTraffic& each, bool is_whole) {
    const bool is_known = get_ceiling(each) > 0;
    return std::tuple(is_known, is_known && is_whole, is_known && !each.is_recent,
                      get_ceiling(each));
  };
  if (get_rank(normal, is_complete) < get_rank(profile_.normal, !profile_.normal.is_partial)) {
    normal.ceilings_pps = profile_.normal.ceilings_pps;
    normal.is_silent = profile_.normal.is_silent;
    normal.is_recent = profile_.normal.is_recent;
    normal.is_partial = profile_.normal.is_partial;
    normal.has_all_probes = profile_.normal.has_all_probes;
    normal.packets = std::move(profile_.normal.packets);
  } else {
    normal.is_partial = !is_complete;
  }
  lease_controller_.set_verified_sources(normal.verified_sources);
  profile.update_saturation(profile_.saturation_pps);
  profile_ = std::move(profile);
  capacity_.apply_profile(profile_, settings_.filter);
}

// A new entry, a pulse or a changed signature shows first as a rise at the victim.
void IncidentDriver::detect_rise(const Measurement& measurement) {
  const double pps = measurement.offered_pps;
  const double change_pps = pps - mean_victim_pps_.value_or(pps);
  const double noise_pps =
      kRiseDeviations * pps / std::sqrt(std::max(1.0, measurement.packet_count));
  const bool is_step = std::abs(change_pps) > std::max(get_sought_pps(), noise_pps);
  mean_victim_pps_ = is_step ? pps : pps - (1 - kMeanRateGain) * change_pps;
  if (!is_step || change_pps < 0) return;
  const TimePoint now = loop_.now();
  const bool is_new_rise = std::exchange(rise_time_, now) < now - kMaxSampledDuration;
  if (is_new_rise && reset_budget_.take_token(kBackoffResetsPerSecond, now)) {
    own_stream_.schedule.reset_backoff();
  }
}

void IncidentDriver::sample_hiding_links() {
  static auto& counter = get_counter("incident_link_sample_requests_total",
                                     "Requests for samples of links whose flood is hidden.");
  counter.Increment();
  link_stream_.is_collecting = true;
  const auto handle_samples = [this](const WeightedSamples& samples) {
    link_sample_time_ = loop_.now();
    if (!samples.samples.empty()) return collect_samples(link_stream_, samples);
    link_stream_.is_collecting = false;
    link_stream_.schedule.record_round(loop_.now());
    resume_steps();
  };
  request_link_samples(loop_, environment_.requester,
                       {settings_.id, settings_.filter, list_hiding_links(),
                        std::min(loop_.now() - link_sample_time_, kMaxSampledDuration)},
                       guard_.wrap_callback(handle_samples));
}

void IncidentDriver::collect_samples(SampleStream& stream, WeightedSamples samples) {
  stream.is_collecting = true;
  monitor_.get_flow_labeller().label_samples(std::move(samples), settings_.filter.destination,
                                             [this, &stream](WeightedSamples labelled) {
                                               stream.is_collecting = false;
                                               stream.unsent_samples = std::move(labelled);
                                               resume_steps();
                                             });
}

void IncidentDriver::start_round(SampleStream& stream, const WeightedSamples& batch) {
  const WeightedSamples samples = limit_repeats(batch, kMaxRepeatsPerRound);
  TrafficFilter filter = settings_.filter;
  filter.pattern.excluded_sources = settings_.exempt_sources;
  const auto limited =
      list_limited_traffic(settings_, leases_, counts_, own_stream_.groups, loop_.now());
  // Each step of the history is judged alone.
  if (&stream == &history_stream_) stream = {stream.source, stream.schedule};
  if (const Member* member = environment_.roster.get()->find_member(environment_.local_asn)) {
    profile_.normal.internal_prefixes = member->prefixes;
  }
  const EarlierFlood earlier_flood = get_earlier_flood(stream);
  bool is_useful = stream.update_groups(samples, filter, profile_.normal, limited, earlier_flood);
  if (&stream == &history_stream_)
    is_useful |= stream.adopt_surplus(samples, own_stream_, earlier_flood != EarlierFlood::kNone);
  if (!is_useful) return schedule_step(loop_.now());
  std::vector<TrafficRate> group_rates;
  if (&stream == &own_stream_) {
    group_rates = measure_group_rates(stream.groups, samples, limited);
    enable_rate_tests(capacity_, group_rates, stream.groups);
  }
  for (const TrafficGroup& group : stream.groups) {
    // A partial profile may lack a whole vector that is normal.
    if (!group.is_signature || samples.samples.empty() ||
        (!group.has_normal_packets && profile_.normal.is_partial)) {
      continue;
    }
    // A limited signature stays a group after its flood has ended.
    const bool is_limited = std::ranges::count(limited, group.filter, &LimitedTraffic::filter) > 0;
    signature_time_ = std::max(signature_time_, is_limited ? get_limited_flood_time(group.filter)
                                                           : samples.get_newest_time());
  }
  // A failed measurement does not undo what the recent ones showed.
  if (samples.duration == 0s && has_requested_profile_ &&
      (has_reachable_probe_ || measurement_time_ > loop_.now() - kEvidenceWindow))
    stream.adopt_rate_tests(own_stream_, victim_.is_complete);
  RoundRequest request = build_request(is_urgent(stream) && stream.schedule.expects_progress());
  if (&stream == &own_stream_ && may_send_limit_request()) {
    request.limit_request = build_query_order(samples, stream.groups, group_rates, get_figures(),
                                              capacity_, settings_.verdict_policy);
    *request.limit_request->mutable_merged_incident_ids() =
        lease_controller_.list_other_ids(request.incident_id);
    lease_controller_.add_revocations(*request.limit_request);
    if (const auto alert = lease_controller_.encode_latest_alert()) {
      *request.limit_request->mutable_latest_alert() = *alert;
    }
  }
  rounds_.start_round(
      std::move(request), samples,
      std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
  record_round_start(stream);
}

// Returns the latest sign of a flood at the rules that may match packets of `filter`.
TimePoint IncidentDriver::get_limited_flood_time(const TrafficFilter& filter) const {
  TimePoint time = TimePoint::min();
  for (const auto& [key, lease] : leases_.get_leases()) {
    if (intersects_as_wider(key.rule, filter)) time = std::max(time, lease.flood_time);
  }
  return std::min(time, flood_time_);
}

// A flood makes clients retransmit, and their links' peaks show that for the retention window.
// While a flood pauses, only the history can tell whether it has a signature.
EarlierFlood IncidentDriver::get_earlier_flood(const SampleStream& stream) const {
  const auto has_current_flood = [](const TrackedLease& lease) {
    return lease.count && lease.count->offered_pps >= lease.count->peak_pps / 2;
  };
  // After a takeover, a plain rule may stand for a signature that this driver has not sampled.
  const bool is_paused =
      leases_.get_leases().empty()
          ? victim_.offered_pps < victim_.peak_pps / 2
          : loop_.now() < start_time_ + kEvidenceWindow &&
                std::ranges::none_of(leases_.get_leases() | std::views::values, has_current_flood);
  if (enclosing_rules_.may_hide_signature() ||
      (is_paused && &stream != &history_stream_ && !history_.is_empty())) {
    return EarlierFlood::kMayLast;
  }
  if (signature_time_ <= loop_.now() - kRetentionWindow - kEvidenceWindow)
    return EarlierFlood::kNone;
  // The other streams' samples may be from the time of the flood.
  return &stream == &own_stream_ && signature_time_ < loop_.now() - kMaxFloodSignAge
             ? EarlierFlood::kEnded
             : EarlierFlood::kMayLast;
}

// A member that decides by itself knows neither a close, the operator's choices nor an aggregate's
// hosts.
bool IncidentDriver::may_send_limit_request() const {
  if (settings_.mode != wire::REQUESTER_MODE_AUTOMATIC || has_harmful_rule_) return false;
  if (!settings_.members.is_whole_alliance() || !settings_.legacy_vector_ids.empty()) return false;
  // It would also count the handshakes that a rule has made fail.
  if (counts_.drops_acks()) return false;
  return !callbacks_.may_lack_close() && settings_.hosts.empty() &&
         settings_.aggregate_leases.empty() &&
         std::ranges::all_of(settings_.link_overrides, [](const auto& choice) {
           return choice.mode() != wire::IncidentEvent::LinkOverride::MODE_LIFTED &&
                  !choice.has_rate_pps() && !choice.has_rate_bps();
         });
}

bool IncidentDriver::resume_round() {
  SampleStream& stream = *latest_stream_;
  const bool is_resumed = rounds_.resume_round(
      build_request(is_urgent(stream) && stream.schedule.expects_progress()),
      std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
  if (is_resumed) record_round_start(stream);
  return is_resumed;
}

void IncidentDriver::start_status_round() {
  // Renewals depend on status rounds, so overload must not shed them first.
  RoundRequest request = build_request(true);
  request.members = get_status_members();
  last_round_time_ = loop_.now();
  rounds_.send_status_query(std::move(request),
                            std::bind_front(&IncidentDriver::handle_status_outcome, this));
}

RoundRequest IncidentDriver::build_request(bool has_priority) const {
  std::vector<TrafficFilter> filters{settings_.filter};
  const auto add_filter = [&](const TrafficFilter& filter) {
    if (filters.size() <= kMaxFurtherFilterCount && std::ranges::count(filters, filter) == 0 &&
        settings_.filter.destination.contains(filter.destination)) {
      filters.push_back(filter);
    }
  };
  for (const SampleStream* stream : streams_) {
    for (const TrafficGroup& group : stream->groups) {
      if (group.is_signature || group.uses_handshakes || !group.is_outside_flood ||
          group.surplus_pps > kCeilingMarginPps) {
        add_filter(group.filter);
      }
    }
  }
  for (const LeaseKey& key : leases_.get_leases() | std::views::keys) add_filter(key.rule);
  // The count of an overlapped group is the difference to those of the earlier groups.
  for (const SampleStream* stream : streams_) {
    for (const TrafficGroup& group : stream->groups) {
      if (!group.is_overlapped || std::ranges::count(filters, group.filter) == 0) continue;
      for (const TrafficGroup& earlier : std::span(stream->groups.data(), &group)) {
        if (intersects_as_wider(group.filter, earlier.filter)) add_filter(earlier.filter);
      }
    }
  }
  std::ranges::for_each(enclosing_rules_.list_counted_filters(), add_filter);
  std::ranges::for_each(aggregate_scope_.list_counted_filters(), add_filter);
  return {.incident_id = lease_controller_.get_incident_id(),
          .priority = has_priority ? wire::PRIORITY_FIRST_ROUND : wire::PRIORITY_LATER_ROUND,
          .filters = std::move(filters)};
}

void IncidentDriver::record_round_start(SampleStream& stream) {
  latest_stream_ = &stream;
  last_round_time_ = loop_.now();
  stream.schedule.record_round(last_round_time_);
  next_evaluation_time_ = last_round_time_ + kMinEvaluationInterval;
}

void IncidentDriver::handle_round_outcome(SampleStream& stream, const RoundOutcome& outcome) {
  record_reports(outcome);
  lease_controller_.set_min_order_timeout(rounds_.get_pacer().get_min_timeout());
  // A second driver would add to the congestion that makes probes and members time out.
  is_impaired_ = !rounds_.get_pacer().is_congested() &&
                 ((has_probes_ && !has_reachable_probe_) || !rounds_.has_reached_majority());
  if (outcome.result->get_sample_count() > 0 && !outcome.reports.empty()) {
    stream.window.add_round(outcome.result);
  }
  stream.update_entries();
  const bool has_new_name = reconcile_limits();
  has_history_name_ |= has_new_name && &stream == &history_stream_;
  if (has_new_name && &stream == &own_stream_ && !has_unexplained_flood_ &&
      outcome.unreached.empty()) {
    // Another round now would find the same entries, and delay other incidents' first rounds.
    stream.schedule.defer_rounds(outcome.start_time + kLimitSettlingTime);
  } else if (has_new_name) {
    stream.schedule.reset_backoff();
  } else if (!outcome.is_update && record_.has_named_entry()) {
    next_evaluation_time_ = std::max(
        next_evaluation_time_, outcome.start_time + get_min_repeat_interval(get_member_count()));
  }
  record_.record_path(stream);
  record_.record_rates(stream, outcome, make_count_finder(),
                       {.pps = get_figures().flood_pps,
                        .is_current = flood_time_ > outcome.start_time - kMaxSampledDuration,
                        .has_new_name = has_new_name,
                        .is_fully_sampled = victim_.is_complete});
  callbacks_.on_findings();
  if (outcome.is_update) return;
  schedule_step(loop_.now());
  if (rounds_.get_round_count() == 1 && outcome.query_time == outcome.start_time) {
    spdlog::info("incident {}: first round of {} samples: answers took {} ms and evaluation {} ms",
                 settings_.id, outcome.result->get_sample_count(),
                 to_milliseconds(outcome.end_time - outcome.start_time),
                 to_milliseconds(loop_.now() - outcome.end_time));
  }
}

void IncidentDriver::handle_status_outcome(const RoundOutcome& outcome) {
  record_reports(outcome);
  reconcile_limits();
  callbacks_.on_findings();
  if (!outcome.is_update) schedule_step(loop_.now());
}

void IncidentDriver::record_reports(const RoundOutcome& outcome) {
  for (const auto& [asn, report] : outcome.reports) {
    lease_controller_.record_report(asn, report, outcome.query_time);
  }
  for (const UnreachedMember& member : outcome.unreached) {
    if (member.failure && member.failure->reason == wire::FAILURE_REASON_REFUSED) {
      lease_controller_.record_query_refusal(member.asn);
    }
  }
  counts_.record_outcome(outcome);
  enclosing_rules_.update_signature_matches(loop_.now());
  const auto restart_stream = [&](SampleStream& stream) {
    stream.schedule.request_round();
    if (!rounds_.get_pacer().is_congested()) stream.schedule.reset_backoff();
  };
  // The member that has recovered may have an entry.
  if (rounds_.take_recovery() && reset_budget_.take_token(kBackoffResetsPerSecond, loop_.now())) {
    awaits_recovered_member_ = true;
    restart_stream(own_stream_);
    restart_stream(link_stream_);
  }
  // Further samples are useless while the member answers only status queries.
  if (!rounds_.take_traced_recovery()) return;
  if (awaits_recovered_member_ || !rounds_.get_pacer().is_congested()) {
    history_.add_range(loop_.now() - kMaxFloodSampleAge, urgent_time_);
  }
  if (std::exchange(awaits_recovered_member_, false)) {
    recovery_time_ = loop_.now();
    restart_stream(link_stream_);
  }
}

FloodFigures IncidentDriver::get_figures() const {
  const auto get_pps = [](const std::optional<PacketRate>& rate) {
    return rate ? std::optional(rate->pps) : std::nullopt;
  };
  const double victim_pps = std::max(victim_.peak_pps, victim_.offered_pps);
  const double observed_pps = victim_pps > 0 ? 0 : get_pps(settings_.observed_rate).value_or(0);
  const double signature_pps = leases_.sum_peak_pps([&](const LeaseKey& key) {
    const auto group = std::ranges::find(own_stream_.groups, key.rule, &TrafficGroup::filter);
    return group != own_stream_.groups.end() && is_separable(*group) &&
           leases_.find_enforced_lease({key.link, key.rule}) != nullptr;
  });
  return {.victim_pps = victim_pps,
          .flood_pps = std::max({victim_pps, leases_.sum_peak_pps(), observed_pps}),
          .tolerated_pps = get_pps(settings_.tolerated_rate),
          .capacity_pps = get_pps(settings_.capacity),
          .answered_pps = profile_.estimate_capacity_pps(),
          .signature_pps = signature_pps};
}

// It rests on the victim's own rate, so that no other member's counts can hide an entry.
double IncidentDriver::get_sought_pps() const {
  const FloodFigures figures = get_figures();
  return std::max(figures.get_negligible_pps(), kMinSoughtFraction * figures.victim_pps);
}

// Returns true if an entry is newly named.
bool IncidentDriver::reconcile_limits() {
  const TimePoint now = loop_.now();
  lease_controller_.expire_leases();
  for (SampleStream* stream : streams_) {
    if (stream->window.remove_rounds_before(now - kRetentionWindow)) stream->update_entries();
  }
  offered_stream_.adopt_handshakes(own_stream_);
  const FloodFigures figures = get_figures();
  LimitPlan plan = plan_limits(
      {settings_,
       streams_,
       counts_,
       leases_,
       figures,
       now,
       aggregate_scope_.list_narrowed_rules(),
       capacity_,
       {victim_.offered_pps, compute_line_rate({victim_.offered_pps}, {victim_.offered_bps}).bps}});
  if (plan.overload.cause != overload_.cause && plan.overload.cause != wire::OVERLOAD_CAUSE_NONE) {
    spdlog::info("incident {}: the victim is at its capacity: {}", settings_.id,
                 to_string(plan.overload.cause));
  }
  overload_ = plan.overload;
  has_harmful_rule_ =
      std::ranges::count(plan.proposals | std::views::values, wire::PROPOSAL_REASON_HARMFUL,
                         &wire::IncidentFindings::Proposal::reason) > 0;
  // The samples' mean rates understate a young flood, so that some of its vectors look normal.
  double sampled_pps = 0;
  for (const LinkTraffic& total : own_stream_.found.totals) sampled_pps += total.delivered_pps;
  has_unexplained_flood_ =
      std::max(plan.unexplained_pps, victim_.offered_pps - 2 * sampled_pps) > get_sought_pps();
  for (const DesiredLimit& limit : plan.limits | std::views::values) {
    flood_time_ = std::max(flood_time_, limit.flood_time);
  }
  const auto is_paused = [&](const DesiredLimit& limit) { return limit.pause.time > flood_time_; };
  if (!plan.limits.empty() && std::ranges::all_of(plan.limits | std::views::values, is_paused)) {
    first_pause_time_ = std::min(first_pause_time_, now);
  }
  verdict_time_ = std::max(verdict_time_, plan.flood_time);
  const bool has_new_name = record_.record_plan(settings_.id, plan, leases_);
  aggregate_scope_.remove_unneeded_limits(plan.limits, now);
  enclosing_rules_.remove_covered_limits(plan.limits);
  measure_overlaps(streams_, leases_, counts_, now, plan.limits);
  if (!callbacks_.is_suspended())
    lease_controller_.send_orders(plan.limits, !callbacks_.may_lack_close());
  return has_new_name;
}

}  // namespace bifrost
