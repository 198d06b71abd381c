#include "incident/incident_driver.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/planning/observations.h"
#include "incident/planning/query_order.h"
#include "incident/planning/round_log.h"
#include "incident/sampling/link_sample_request.h"
#include "incident/sampling/profile_merge.h"
#include "incident/scheduling/counted_filters.h"
#include "incident/scheduling/sequential_looks.h"
#include "incident/scheduling/settings_change.h"
#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

constexpr Duration kPollInterval = 250ms;
// The chart has a point per second.
constexpr Duration kSteadyPollInterval = 1s;
// Without new observations, a plan changes only with time, as when a renewal becomes due.
constexpr Duration kPlanInterval = kPollInterval;
constexpr Duration kSteadyPlanInterval = 2500ms;
// A stream of alerts must not starve the later rounds.
constexpr Duration kMaxYieldDuration = 1s;
constexpr Duration kSuspendedRetryDelay = 20ms;
// Further repeats of one packet add little evidence but match in every bucket of every link.
constexpr size_t kMaxRepeatsPerRound = 32;
constexpr Duration kYoungFloodAge = 1s;
constexpr Duration kMaxVisibilityAge = 1s;

}  // namespace

IncidentDriver::IncidentDriver(const DriverEnvironment& environment, IncidentSettings settings,
                               OfferedSampleQueue& offered_samples, DriverCallbacks callbacks)
    : environment_(environment),
      loop_(environment.loop),
      offered_samples_(offered_samples),
      callbacks_(std::move(callbacks)),
      lease_controller_(loop_, environment.requester, [this] { handle_order_outcome(); }),
      redirects_(loop_, environment.requester, environment.local_asn,
                 environment.probes.get_links(), settings_, [this] { handle_order_outcome(); }) {
  for (const Link& link : environment.probes.get_links())
    has_probes_ |= link.probe || link.is_sampled;
  lease_controller_.set_renewal_batcher(environment.renewal_batcher);
  reflections_.set_overload_check([this] {
    return rounds_.get_pacer().is_congested() || callbacks_.has_pending_first_round();
  });
  update_settings(std::move(settings));
  schedule_step(loop_.now());
}

void IncidentDriver::inherit_leases(const wire::IncidentFindings& findings, TimePoint report_time) {
  for (const auto& lease : findings.limits()) lease_controller_.inherit_lease(lease, report_time);
}

void IncidentDriver::inherit_findings(const wire::IncidentFindings& findings,
                                      std::vector<UnreachedMember> unreached,
                                      TimePoint report_time) {
  record_.inherit_findings(findings);
  flow_record_.inherit_findings(findings);
  for (const wire::IncidentFindings::Entry& entry : findings.ingress()) {
    if (entry.evidence_grade() == wire::EVIDENCE_GRADE_SAMPLED)
      streams_.own.flow_links.confirmed_links.insert(get_directed_link(entry));
  }
  scheduler_.record_plan(record_.has_named_entry(), true);
  inherit_leases(findings, report_time);
  // The first plan keeps those that an order covers.
  for (const wire::IncidentFindings::Lease& limit : findings.limit_history()) {
    if (const std::optional<LimitKey> key = parse_limit_key(limit)) ordered_rules_.insert(*key);
  }
  redirects_.inherit_findings(findings, report_time);
  reflections_.inherit_findings(findings, report_time);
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
  if (!has_same_commands(settings, settings_)) {
    plan_time_ = TimePoint::min();
    resume_steps();
  }
  settings_ = std::move(settings);
  lease_controller_.apply_settings(settings_);
  redirects_.apply_settings();
  reflections_.apply_settings();
  capacity_.packet_rate = settings_.capacity;
  capacity_.line_rate = settings_.link_capacity;
  if (!has_new_scope) return;
  streams_.own.schedule.reset_backoff();
  streams_.own.schedule.request_round();
}

void IncidentDriver::notify_samples_offered() {
  if (scheduler_.get_due_time(streams_.offered) <= loop_.now()) resume_steps();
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
  if (callbacks_.is_suspended()) {
    // An isolated replica refuses alerts and suspends their drivers, until has_contact() again.
    if (!has_contact()) poll_victim();
    return schedule_step(now + kSuspendedRetryDelay);
  }
  scheduler_.advance_time();
  if (now >= plan_time_ + (scheduler_.is_steady() ? kSteadyPlanInterval : kPlanInterval)) {
    reconcile_limits();
    scheduler_.advance_time();
  }
  for (SampleStream* stream : streams_.all) stream->window.advance_time(now);

  // Only the victim's own samples have labels and place limits, so their first round does not wait
  // for one of uploaded samples that has started during a slow measurement.
  if (const SampleStream& own = streams_.own;
      !record_.has_named_entry() && rounds_.is_round_outstanding() && own.unsent_samples &&
      !own.unsent_samples->samples.empty() &&
      own.schedule.get_last_round_time() == TimePoint::min()) {
    is_awaiting_reply_ = true;
    return advance_stream(streams_.own);
  }
  const bool is_unpaced = scheduler_.is_unpaced_round_due();
  const auto get_due_time = [&](const auto* each) { return scheduler_.get_due_time(*each); };
  SampleStream& stream =
      is_unpaced ? streams_.own : *std::ranges::min(streams_.all, {}, get_due_time);
  const TimePoint status_round_time = get_status_round_time();
  TimePoint round_time = std::max(
      {scheduler_.get_earliest_round_time(), sampling_deadline_, scheduler_.get_due_time(stream)});
  if (now >= round_time && !is_unpaced &&
      (yields_to_first_rounds(stream) || !rounds_.admit_round()))
    round_time = now + kPollInterval;

  is_awaiting_reply_ = true;
  if (now >= round_time) {
    if (is_unpaced || !resume_round()) advance_stream(stream);
    return;
  }
  if (now >= status_round_time) return start_status_round();
  poll_victim();
  schedule_step(std::min({round_time, status_round_time, next_poll_time_}));
}

Duration IncidentDriver::get_poll_interval() const {
  return scheduler_.is_steady() ? kSteadyPollInterval : kPollInterval;
}

bool IncidentDriver::yields_to_first_rounds(const SampleStream& stream) {
  if (!record_.has_named_entry() || stream.unsent_samples || stream.is_second_look_due ||
      scheduler_.has_priority(stream) || !callbacks_.has_pending_first_round()) {
    yield_time_.reset();
    return false;
  }
  yield_time_ = yield_time_.value_or(loop_.now());
  return loop_.now() < *yield_time_ + kMaxYieldDuration;
}

void IncidentDriver::poll_victim() {
  if (loop_.now() < next_poll_time_) return;
  next_poll_time_ = loop_.now() + get_poll_interval();
  if (!monitor_.is_measuring()) measure_victim(nullptr);
}

void IncidentDriver::advance_stream(SampleStream& stream) {
  if (stream.window.awaits_second_lookup()) {
    rounds_.start_round(
        build_request(false), stream.window.start_second_lookup(),
        std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
    return record_round_start(stream);
  }
  if (std::exchange(stream.is_second_look_due, false)) return start_second_look(stream);
  if (const auto samples = std::exchange(stream.unsent_samples, std::nullopt)) {
    return start_round(stream, *samples);
  }
  switch (stream.source) {
    case SampleSource::kVictim:
    case SampleSource::kHistory:
      // A frozen probe delays the samples, so the other streams wait only this long for their turn.
      sampling_deadline_ =
          loop_.now() + get_sampling_timeout(environment_.roster.get()->get_members().size());
      measure_victim(&stream);
      return schedule_step(sampling_deadline_);
    case SampleSource::kOffered:
      offered_samples_.remove_unusable(settings_.filter, loop_.now());
      if (offered_samples_.get_size() == 0) return schedule_step(loop_.now());
      collect_samples(stream, offered_samples_.take_samples(scheduler_.get_sample_count(stream)));
      return schedule_step(loop_.now());
    case SampleSource::kLinks:
      // Link samples judge SYNs by their rate unless the victim has seen an answer by now.
      if (!profile_.normal.are_answers_visible && !monitor_.is_measuring() &&
          streams_.own.schedule.get_last_round_time() + kMaxVisibilityAge <
              scheduler_.get_due_time(stream))
        return advance_stream(streams_.own);
      sample_hiding_links();
      return schedule_step(loop_.now());
  }
}

// Without a `stream`, measures only the rate.
void IncidentDriver::measure_victim(SampleStream* stream) {
  MeasurementRequest request{.filter = settings_.filter,
                             .checks_inbound = stream != nullptr || !scheduler_.is_steady()};
  if (stream != nullptr) request.max_sample_count = scheduler_.get_sample_count(*stream);
  // A flood that has only just begun shows in the newest handshakes, which a later round omits.
  if (stream == &streams_.own && !record_.has_named_entry() &&
      profile_.normal.are_answers_visible && loop_.now() < start_time_ + kYoungFloodAge) {
    monitor_.restart_sampling();
    streams_.own.window = {};
  }
  if (stream == &streams_.history)
    request.end_time = scheduler_.get_history().take_end_time(loop_.now());
  for (const auto& [key, lease] : leases_.get_leases()) {
    if (key.link.asn != environment_.local_asn || !lease.is_in_force()) continue;
    if (key.link.direction == wire::DIRECTION_IN) {
      request.inbound_rules[key.link.id].push_back(key.rule);
      const wire::Limit& limit = lease.status->limit();
      request.inbound_limits[key.link.id].push_back(
          {key.rule, limit.placement() == wire::PLACEMENT_REDIRECT ? 0 : limit.rate_pps()});
    } else {
      request.limited_outbound_links.insert(key.link.id);
    }
  }
  monitor_.measure_traffic(std::move(request),
                           std::bind_front(&IncidentDriver::handle_measurement, this, stream));
}

void IncidentDriver::handle_measurement(SampleStream* stream, Measurement measurement) {
  sampling_deadline_ = TimePoint::min();
  // A poll asks only the probes that had traffic.
  has_reachable_probe_ = measurement.is_available || (stream == nullptr && has_reachable_probe_);
  if (stream != nullptr && rounds_.get_round_count() == 0) sampling_end_time_ = loop_.now();
  if (stream != nullptr) stream->unsent_samples = std::exchange(measurement.samples, {});
  if (auto profile = std::exchange(measurement.profile, std::nullopt);
      profile && stream == &streams_.own) {
    update_profile(std::move(*profile), measurement.is_complete);
  }
  scheduler_.record_measurement(stream, measurement, get_sought_pps());
  victim_ = std::move(measurement);
  scheduler_.advance_time();
  next_poll_time_ = loop_.now() + get_poll_interval();
  resume_steps();
}

void IncidentDriver::update_profile(VictimProfile profile, bool is_complete) {
  NormalTraffic& normal = profile.normal;
  // An incomplete measurement may lack the only probe that sees the answers.
  normal.are_answers_visible |= had_visible_answers_ && !is_complete;
  // Until the first answer, SYNs that the profile lacks pass for a signature.
  if (normal.are_answers_visible && !profile_.normal.are_answers_visible) signatures_.clear();
  normal = merge_normal_traffic(std::move(profile_.normal), std::move(normal), is_complete);
  lease_controller_.set_verified_sources(normal.verified_sources);
  profile.update_saturation(profile_.saturation_pps);
  profile_ = std::move(profile);
  capacity_.apply_profile(profile_, settings_.get_limitable_filter());
}

void IncidentDriver::sample_hiding_links() {
  static auto& counter = get_counter("incident_link_sample_requests_total",
                                     "Requests for samples of links whose flood is hidden.");
  counter.Increment();
  streams_.links.is_collecting = true;
  const auto handle_samples = [this](const WeightedSamples& samples) {
    link_sample_time_ = loop_.now();
    if (!samples.samples.empty()) return collect_samples(streams_.links, samples);
    streams_.links.is_collecting = false;
    streams_.links.schedule.record_round(loop_.now());
    resume_steps();
  };
  request_link_samples(loop_, environment_.requester,
                       {settings_.id, settings_.filter, scheduler_.get_hiding_links(),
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
  WeightedSamples samples = limit_repeats(batch, kMaxRepeatsPerRound);
  const TrafficFilter filter = settings_.get_limitable_filter();
  const auto limited =
      list_limited_traffic(settings_, leases_, counts_, streams_.own.groups, loop_.now());
  // Each step of the history is judged alone.
  if (&stream == &streams_.history) stream = {stream.source, stream.schedule};
  if (const Member* member = environment_.roster.get()->find_member(environment_.local_asn)) {
    std::vector<Prefix>& prefixes = profile_.normal.internal_prefixes = member->prefixes;
    // Of the published prefixes, which may be millions, only the samples' sources matter.
    for (size_t index = 0; member->published && index < samples.samples.size(); ++index) {
      const IpAddress source = samples.samples[index].input.get_source();
      if (const Prefix* prefix = member->find_protected_prefix({source, source.get_bit_count()}))
        prefixes.push_back(*prefix);
    }
    sort_and_deduplicate(prefixes);
  }
  const EarlierFlood earlier_flood =
      enclosing_rules_.may_hide_signature()
          ? EarlierFlood::kMayLast
          : signatures_.get_earlier_flood(stream, !scheduler_.get_history().is_empty(),
                                          loop_.now());
  std::vector<TrafficGroup> previous_groups = stream.groups;
  bool is_useful = stream.update_groups(samples, filter, profile_.normal, limited, earlier_flood);
  reflections_.record_samples(samples, stream.groups, profile_.normal,
                              &stream == &streams_.history);
  if (&stream == &streams_.history)
    is_useful |= stream.adopt_surplus(samples, streams_.own, earlier_flood != EarlierFlood::kNone);
  // An idle link reports its count only for samples of a time at which it had traffic.
  is_useful |= !leases_.get_expired_leases().empty();
  const auto skip_round = [&] {
    log_groups(settings_, stream, samples, false, loop_.now());
    schedule_step(loop_.now());
  };
  if (!is_useful) return skip_round();
  std::vector<TrafficRate> group_rates;
  if (&stream == &streams_.own) {
    update_service_capacities(batch, stream.groups, profile_, capacity_.services);
    group_rates = measure_group_rates(stream.groups, samples, limited);
    enable_rate_tests(capacity_, settings_.verdict_policy, group_rates, stream.groups);
  }
  signatures_.record_groups(stream, samples, profile_.normal, limited, flood_time_);
  if (scheduler_.skip_round(stream, samples)) {
    skip_round();
    stream.groups = std::move(previous_groups);  // The members count these.
    return;
  }
  log_groups(settings_, stream, samples, true, loop_.now());
  // A failed measurement does not undo what the recent ones showed.
  if (samples.duration == 0s && scheduler_.has_requested_profile() &&
      (has_reachable_probe_ || scheduler_.get_measurement_time() > loop_.now() - kEvidenceWindow))
    stream.adopt_rate_tests(streams_.own, victim_.is_complete);
  // The other rounds seek only what earlier ones have left. A prefix needs samples of each host.
  const Prefix& destination = settings_.filter.destination;
  if ((&stream == &streams_.history ||
       (&stream == &streams_.own && rounds_.get_round_count() == 0)) &&
      destination.length == destination.address.get_bit_count() &&
      samples.samples.size() == batch.samples.size()) {
    stream.second_look = split_looks(samples, stream.groups);
  }
  send_samples(stream, samples, group_rates, scheduler_.has_priority(stream));
}

void IncidentDriver::start_second_look(SampleStream& stream) {
  static auto& counter = get_counter("incident_second_looks_total",
                                     "Rounds of the samples that a first look had left out.");
  counter.Increment();
  const WeightedSamples samples = *std::exchange(stream.second_look, std::nullopt);
  log_groups(settings_, stream, samples, true, loop_.now());
  const auto limited =
      list_limited_traffic(settings_, leases_, counts_, streams_.own.groups, loop_.now());
  send_samples(stream, samples, measure_group_rates(stream.groups, samples, limited),
               &stream == &streams_.own || scheduler_.has_priority(stream));
}

void IncidentDriver::send_samples(SampleStream& stream, const WeightedSamples& samples,
                                  std::span<const TrafficRate> group_rates, bool has_priority) {
  RoundRequest request = build_request(has_priority);
  // A known reentry would pass for an ingress again until its upstream members have answered.
  if (&stream == &streams_.own && has_priority &&
      std::ranges::none_of(stream.found.entries, &ConfirmedEntry::has_reentries) &&
      scheduler_.get_hiding_links().empty()) {
    request.preliminary_outcomes =
        compares_links(samples, stream.groups, group_rates, settings_.verdict_policy)
            ? PreliminaryOutcomes::kForCompletePaths
            : PreliminaryOutcomes::kForEachEntry;
  }
  if (&stream == &streams_.own && may_send_limit_request()) {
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

// A member that decides by itself knows neither a close, the operator's choices nor an aggregate's
// hosts.
bool IncidentDriver::may_send_limit_request() const {
  if (settings_.scrubber) return false;  // It would limit the whole flood.
  if (settings_.mode != wire::REQUESTER_MODE_AUTOMATIC || has_harmful_rule_) return false;
  if (!settings_.members.is_whole_alliance() || !settings_.legacy_vector_ids.empty()) return false;
  // It would also count the handshakes that a rule has made fail.
  if (counts_.may_drop_acks()) return false;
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
      build_request(scheduler_.has_priority(stream)),
      std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
  if (is_resumed) record_round_start(stream);
  return is_resumed;
}

RoundRequest IncidentDriver::build_request(bool has_priority) const {
  std::vector<TrafficFilter> optional_filters = enclosing_rules_.list_counted_filters();
  std::ranges::copy(aggregate_scope_.list_counted_filters(), std::back_inserter(optional_filters));
  return {.incident_id = lease_controller_.get_incident_id(),
          .priority = has_priority ? wire::PRIORITY_FIRST_ROUND : wire::PRIORITY_LATER_ROUND,
          .filters = select_counted_filters(observations_, optional_filters),
          .settings_version = lease_controller_.find_query_settings_version()};
}

void IncidentDriver::record_round_start(SampleStream& stream) {
  latest_stream_ = &stream;
  scheduler_.record_round_start(stream);
  // Polls and renewals go on, however long the round takes.
  schedule_step(loop_.now() + kPollInterval);
  if (!is_impaired_) callbacks_.on_findings();
}

// The entries of a round whose window was too short lack the delayed packets, so its samples are
// sent again, unless newer ones have been. Returns true for the outcomes of such a round.
bool IncidentDriver::supersede_round(SampleStream& stream, const RoundOutcome& outcome) {
  if (outcome.result == superseded_round_.lock()) return true;
  if (!outcome.has_short_window || outcome.is_preliminary ||
      outcome.result->get_samples().path_delay >= kMaxQueuedPathDelay ||
      (outcome.is_update && (stream.unsent_samples || stream.window.get_rounds().empty() ||
                             stream.window.get_rounds().back().result != outcome.result))) {
    return false;
  }
  stream.window.remove_round(outcome.result);
  superseded_round_ = outcome.result;
  stream.unsent_samples = outcome.result->get_samples();
  resume_steps();
  return true;
}

void IncidentDriver::handle_round_outcome(SampleStream& stream, const RoundOutcome& outcome) {
  record_reports(outcome);
  lease_controller_.set_min_order_timeout(rounds_.get_pacer().get_min_timeout());
  // A second driver would add to the congestion that makes probes and members time out.
  is_impaired_ = outcome.is_preliminary ? is_impaired_.value_or(false)
                                        : !rounds_.get_pacer().is_congested() &&
                                              ((has_probes_ && !has_reachable_probe_) ||
                                               !rounds_.has_reached_majority());
  if (supersede_round(stream, outcome)) return;
  if (outcome.result->get_sample_count() > 0 && !outcome.reports.empty()) {
    stream.window.add_round(outcome.result);
  }
  stream.update_entries();
  bool has_new_name = reconcile_limits(&stream);
  if (!outcome.is_update) {
    has_new_name |= has_preliminary_name_;
    has_preliminary_name_ = has_new_name && outcome.is_preliminary;
  }
  if (!outcome.is_preliminary) scheduler_.record_round_outcome(stream, outcome, has_new_name);
  record_.record_path(stream);
  record_.record_rates(stream, outcome, make_count_finder(),
                       {.pps = get_figures().flood_pps,
                        .is_current = flood_time_ > outcome.start_time - kMaxSampledDuration,
                        .has_new_name = has_new_name,
                        .is_fully_sampled = victim_.is_complete});
  callbacks_.on_findings();
  if (stream.second_look && needs_second_look(stream, *outcome.result, leases_)) {
    stream.is_second_look_due = true;
    resume_steps();
  }
  if (outcome.is_update || outcome.is_preliminary) return;
  resume_steps();
  if (rounds_.get_round_count() == 1 && outcome.query_time == outcome.start_time) {
    spdlog::info(
        "incident {}: first round of {} samples: sampling took {:.1f} ms, labelling {:.1f} ms, "
        "answers {} ms and evaluation {} ms",
        settings_.id, outcome.result->get_sample_count(),
        1e3 * to_seconds(sampling_end_time_ - start_time_),
        1e3 * to_seconds(outcome.start_time - sampling_end_time_),
        to_milliseconds(outcome.end_time - outcome.start_time),
        to_milliseconds(loop_.now() - outcome.end_time));
  }
}

}  // namespace bifrost
