#include "incident/incident_driver.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/metrics.h"
#include "incident/limit_planner.h"
#include "incident/link_sample_request.h"

namespace bifrost {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kSuspendedRetryDelay = 20ms;
constexpr Duration kMinEvaluationInterval = from_seconds(3600 / kMaxEvaluationsPerHour);
constexpr uint64_t kMinDiscoveryRoundCount = 4;
// These are sent again once the vector is known, and every lookup raises the required evidence.
constexpr size_t kMaxPreviewSampleCount = 512;
// In a driver's first rounds every suspect is new, and rates may include the victim's whole subnet.
constexpr Duration kSuspectSettleTime = 2s;
// Bound the rounds that erratic rates, a flapping member or made-up links can cause.
constexpr double kBackoffResetBurst = 3;
constexpr double kBackoffResetsPerSecond = 1.0 / 30;
constexpr Duration kMaxLinkSampleAge = 3s;

}  // namespace

IncidentDriver::IncidentDriver(const DriverEnvironment& environment, IncidentSettings settings,
                               OfferedSampleQueue& offered_samples, DriverCallbacks callbacks)
    : environment_(environment),
      loop_(environment.loop),
      offered_samples_(offered_samples),
      callbacks_(std::move(callbacks)),
      monitor_(loop_, environment.probes, settings.filter),
      entries_(settings.filter, victim_),
      leases_(loop_, environment.requester, settings.id, settings.filter,
              [this] {
                reconcile_limits();
                callbacks_.on_findings();
              }),
      reset_budget_(kBackoffResetBurst, loop_.now()),
      last_activity_time_(loop_.now()) {
  for (const Link& link : environment.probes.get_links()) has_probes_ |= link.probe.has_value();
  update_settings(std::move(settings));
  schedule_step(loop_.now());
}

void IncidentDriver::inherit_findings(const wire::IncidentFindings& findings,
                                      std::vector<UnreachedMember> unreached,
                                      TimePoint report_time) {
  entries_.inherit_findings(findings, report_time, loop_.now());
  for (const auto& lease : findings.limits()) leases_.inherit_lease(lease, report_time);
  adopt_leases();
  rounds_.inherit_state(findings, std::move(unreached));
  tracker_.inherit_rate(findings.delivered_pps());
}

void IncidentDriver::update_settings(IncidentSettings settings) {
  const bool has_new_id = settings.id != settings_.id;
  settings_ = std::move(settings);
  std::set<std::string> ids = settings_.merged_ids;
  ids.insert(settings_.id);
  leases_.set_merged_ids(std::move(ids));
  leases_.set_latest_alert_time(settings_.latest_alert_time);
  tracker_.apply_settings(has_new_id);
  update_profile();
}

void IncidentDriver::notify_samples_offered() {
  if (get_due_time(offered_stream_) <= loop_.now()) resume_steps();
}

wire::IncidentFindings IncidentDriver::get_findings() const {
  wire::IncidentFindings findings;
  entries_.add_entries(findings, loop_.now());
  leases_.add_limits(findings);
  const double legitimate_pps = std::min(victim_.delivered_pps, victim_.profile.baseline_pps);
  findings.set_offered_pps(
      std::max(victim_.delivered_pps, entries_.get_flood_pps() + legitimate_pps));
  findings.set_is_flooded(entries_.get_flood_pps() > 0 || tracker_.receives_flood());
  findings.set_delivered_pps(victim_.delivered_pps);
  findings.set_tolerated_pps(victim_.tolerated_pps);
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

  SampleStream& stream =
      *std::ranges::min(streams_, {}, [&](const auto* each) { return get_due_time(*each); });
  const size_t entry_member_count = get_entry_members().size();
  const TimePoint status_round_time =
      entry_member_count == 0 ? TimePoint::max()
                              : last_round_time_ + get_status_interval(entry_member_count);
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
    if (!own_stream_.is_collecting) measure_victim(0);
  }
  schedule_step(std::min({round_time, status_round_time, next_poll_time_}));
}

void IncidentDriver::advance_stream(SampleStream& stream) {
  if (const auto batch = std::exchange(stream.unsent_batch, std::nullopt)) {
    return start_round(stream, *batch);
  }
  switch (stream.source) {
    case SampleSource::kVictim:
      // A frozen probe delays the samples, so the other streams wait only this long for their turn.
      sampling_deadline_ = loop_.now() + kPollInterval;
      measure_victim(stream.schedule.get_sample_count(is_urgent()));
      return schedule_step(sampling_deadline_);
    case SampleSource::kOffered:
      return start_offered_round();
    case SampleSource::kLinks:
      sample_hidden_links();
      return schedule_step(loop_.now());
  }
}

bool IncidentDriver::is_urgent() const {
  // A limit further downstream hides a flood whose first entry is still to be found, and the
  // victim's baseline hides a small flood that enters on a reentry's link.
  const bool has_unexplained_flood =
      std::ranges::any_of(entries_.get_entries() | std::views::values, [](const Entry& entry) {
        return (entry.kind == EntryKind::kBoundary && entry.is_flooding()) ||
               (entry.kind == EntryKind::kReentry && entry.has_excess &&
                entry.state == LimitState::kIdle);
      });
  const bool may_have_unknown_leases =
      rounds_.get_round_count() < kMinDiscoveryRoundCount && !get_unreached().empty();
  return entries_.get_entries().empty() || has_unexplained_flood || may_have_unknown_leases ||
         tracker_.receives_excess() || leases_.lacks_evidence() ||
         suspects_.has_undecided_links() || !suspects_.find_return_links().empty() ||
         (!tracker_.is_measurement_complete() && suspects_.has_suspects());
}

bool IncidentDriver::needs_offered_samples() const {
  return entries_.get_entries().empty() || !tracker_.is_measurement_complete() ||
         victim_.delivered_pps == 0 || suspects_.has_suspects();
}

TimePoint IncidentDriver::get_due_time(const SampleStream& stream) const {
  if (stream.unsent_batch) return TimePoint::min();
  if (stream.is_collecting) return TimePoint::max();
  const auto get_time = [&](bool is_stream_urgent) {
    return stream.schedule.get_due_time(is_stream_urgent, get_member_count());
  };
  if (stream.source == SampleSource::kVictim) return get_time(is_urgent());
  if (stream.source == SampleSource::kOffered) {
    return offered_samples_.get_size() == 0 ? TimePoint::max() : get_time(needs_offered_samples());
  }
  return suspects_.select_sampled_links(environment_.local_asn, is_sole_protector_).empty()
             ? TimePoint::max()
             : get_time(true);
}

std::set<Asn> IncidentDriver::get_entry_members() const {
  std::set<Asn> members;
  for (const auto& [link, entry] : entries_.get_entries()) {
    if (entry.last_flood_time <= loop_.now() - kLimitHoldTime) continue;
    members.insert(link.asn);
    for (const auto& [exit, rate] : entry.exit_rates) members.insert(exit.asn);
  }
  for (const auto& [key, lease] : leases_.get_leases()) members.insert(key.link.asn);
  return members;
}

void IncidentDriver::measure_victim(size_t sample_count) {
  MeasurementRequest request{.max_sample_count = sample_count,
                             .includes_history = sample_count > 0 && profiler_.needs_history()};
  for (const auto& [key, lease] : leases_.get_leases()) {
    if (key.link.asn == environment_.local_asn && key.link.direction == wire::DIRECTION_IN &&
        lease.is_in_force()) {
      request.limited_links.insert(key.link.id);
    }
  }
  own_stream_.is_collecting = true;
  monitor_.measure_traffic(std::move(request),
                           [this, sample_count](const Measurement& measurement) {
                             handle_measurement(measurement, sample_count > 0);
                           });
}

void IncidentDriver::handle_measurement(const Measurement& measurement, bool starts_round) {
  const TimePoint now = loop_.now();
  next_poll_time_ = now + kPollInterval;
  tracker_.record_measurement(measurement, !starts_round);
  update_profile();
  if (tracker_.receives_flood()) last_activity_time_ = now;
  // An overloaded alliance has erratic rates, and most members may then seem to be down.
  if (tracker_.take_rate_rise() && (is_impaired_ != true || take_reset_token())) {
    own_stream_.schedule.reset_backoff();
  }

  own_stream_.is_collecting = false;
  sampling_deadline_ = TimePoint::min();
  resume_steps();
  if (!starts_round) return;
  own_stream_.unsent_batch = {measurement.samples, measurement.sampled_duration};
}

void IncidentDriver::update_profile() {
  tracker_.update_profile();
}

void IncidentDriver::sample_hidden_links() {
  static auto& counter = get_counter("incident_link_sample_requests_total",
                                     "Requests for samples of links whose flood is hidden.");
  counter.Increment();
  link_stream_.is_collecting = true;
  request_link_samples(
      loop_, environment_.requester,
      {settings_.id, settings_.filter,
       suspects_.select_sampled_links(environment_.local_asn, is_sole_protector_),
       std::min(loop_.now() - link_sample_time_, kMaxLinkSampleAge)},
      guard_.wrap_callback(std::bind_front(&IncidentDriver::handle_link_samples, this)));
}

void IncidentDriver::handle_link_samples(const WeightedSamples& samples) {
  link_sample_time_ = loop_.now();
  link_stream_.is_collecting = false;
  resume_steps();
  if (!samples.samples.empty() && !settings_.is_vector_pending) {
    link_stream_.unsent_batch = {samples};
    return;
  }
  link_stream_.schedule.record_round(loop_.now());
}

void IncidentDriver::start_offered_round() {
  offered_samples_.remove_unusable(settings_.filter, loop_.now());
  if (offered_samples_.get_size() == 0) return schedule_step(loop_.now());
  if (settings_.is_vector_pending) {
    return start_round(offered_stream_,
                       {OfferedSampleQueue(offered_samples_).take_samples(kMaxPreviewSampleCount)});
  }
  const size_t sample_count = offered_stream_.schedule.get_sample_count(needs_offered_samples());
  start_round(offered_stream_, {offered_samples_.take_samples(sample_count)});
}

void IncidentDriver::start_round(SampleStream& stream, const SampleStream::Batch& batch) {
  rounds_.start_round(
      build_request(needs_priority(stream)), batch.samples, batch.sampled_duration,
      std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
  record_round_start(stream);
}

bool IncidentDriver::resume_round() {
  SampleStream& stream = *latest_stream_;
  const bool is_resumed = rounds_.resume_round(
      build_request(needs_priority(stream)),
      std::bind_front(&IncidentDriver::handle_round_outcome, this, std::ref(stream)));
  if (is_resumed) record_round_start(stream);
  return is_resumed;
}

void IncidentDriver::start_status_round() {
  // Renewals depend on status rounds, so overload must not shed them first.
  RoundRequest request = build_request(true);
  request.members = get_entry_members();
  last_round_time_ = loop_.now();
  rounds_.send_status_query(std::move(request),
                            std::bind_front(&IncidentDriver::handle_status_outcome, this));
}

RoundRequest IncidentDriver::build_request(bool has_priority) const {
  return {.incident_id = settings_.id,
          .priority = has_priority ? wire::PRIORITY_FIRST_ROUND : wire::PRIORITY_LATER_ROUND,
          .filter = settings_.filter,
          .onset = victim_.profile.onset};
}

bool IncidentDriver::needs_priority(const SampleStream& stream) const {
  return is_urgent() && stream.schedule.expects_progress();
}

void IncidentDriver::record_round_start(SampleStream& stream) {
  latest_stream_ = &stream;
  last_round_time_ = loop_.now();
  stream.schedule.record_round(last_round_time_);
  next_evaluation_time_ = last_round_time_ + kMinEvaluationInterval;
}

void IncidentDriver::handle_round_outcome(SampleStream& stream, const RoundOutcome& outcome) {
  record_reports(outcome);
  leases_.set_min_order_timeout(rounds_.get_pacer().get_min_timeout());
  // A second driver would add to the congestion that makes probes and members time out.
  is_impaired_ =
      !rounds_.get_pacer().is_congested() &&
      ((has_probes_ && !tracker_.has_reachable_probe()) || !rounds_.has_reached_majority());
  if (outcome.result->get_sample_count() > 0 && !outcome.reports.empty()) {
    stream.tally.add_round(outcome.result);
    stream.has_new_evidence = true;
  }
  if (profiler_.record_round(*outcome.result, outcome.start_time, loop_.now(), settings_)) {
    update_profile();
    for (SampleStream* each : streams_) evaluate_evidence(*each, outcome);
  } else {
    defer_evidence(stream, outcome);
  }
  update_profile();
  const bool has_recovery = rounds_.take_recovery();
  if (stream.source == SampleSource::kVictim) {
    update_suspects(outcome);
  } else if (has_recovery) {
    request_round_after_recovery();
  }
  finish_outcome(outcome);
  if (!outcome.is_update && rounds_.get_round_count() == 1 &&
      outcome.query_time == outcome.start_time) {
    spdlog::info("incident {}: first round of {} samples: answers took {} ms and evaluation {} ms",
                 settings_.id, outcome.result->get_sample_count(),
                 to_milliseconds(outcome.end_time - outcome.start_time),
                 to_milliseconds(loop_.now() - outcome.end_time));
  }
}

void IncidentDriver::handle_status_outcome(const RoundOutcome& outcome) {
  record_reports(outcome);
  if (rounds_.take_recovery()) request_round_after_recovery();
  finish_outcome(outcome);
}

// The member may have a hidden entry, and only a round of the victim's own samples finds suspects.
void IncidentDriver::request_round_after_recovery() {
  if (recovery_budget_.take_token(kBackoffResetsPerSecond, loop_.now())) {
    own_stream_.schedule.request_round();
    if (!rounds_.get_pacer().is_congested()) own_stream_.schedule.reset_backoff();
  }
}

void IncidentDriver::record_reports(const RoundOutcome& outcome) {
  for (const auto& [asn, report] : outcome.reports) {
    leases_.record_report(asn, report, outcome.query_time);
  }
  adopt_leases();
  entries_.record_rates(*outcome.result, outcome.start_time);
}

// For a round that showed no flood, or that lacks the baselines of the present onset.
void IncidentDriver::defer_evidence(SampleStream& stream, const RoundOutcome& outcome) {
  if (!profiler_.get_profile().onset) {
    stream.has_new_evidence = false;
  } else if (stream.source == SampleSource::kOffered && !settings_.is_vector_pending) {
    // The link of a flood that has ended reports its baseline only with a match, so the samples
    // are sent again, now with the onset.
    if (std::exchange(requeued_round_time_, outcome.start_time) != outcome.start_time) {
      offered_samples_.add_samples(outcome.result->get_samples());
    }
    stream = {SampleSource::kOffered};
  } else {
    own_stream_.schedule.reset_backoff();
  }
}

void IncidentDriver::finish_outcome(const RoundOutcome& outcome) {
  reconcile_limits();
  callbacks_.on_findings();
  if (!outcome.is_update) schedule_step(loop_.now());
}

void IncidentDriver::evaluate_evidence(SampleStream& stream, const RoundOutcome& outcome) {
  if (!std::exchange(stream.has_new_evidence, false) || settings_.is_vector_pending) return;
  const EvidenceOutcome evidence =
      entries_.record_evidence(stream.tally, *outcome.result, outcome.start_time, stream.source);
  if (!evidence.has_changed) {
    if (outcome.is_update || entries_.get_entries().empty()) return;
    next_evaluation_time_ = std::max(
        next_evaluation_time_, outcome.start_time + get_min_repeat_interval(get_member_count()));
    return;
  }
  if (std::ranges::count(entries_.get_entries() | std::views::values, EntryKind::kIngress,
                         &Entry::kind) > 0)
    profiler_.record_naming();
  stream.schedule.reset_backoff();
  if (evidence.explains_flood && stream.source != SampleSource::kLinks) {
    const TimePoint limit_time = loop_.now() + (outcome.last_answer_time - outcome.query_time) / 2;
    own_stream_.schedule.postpone_round(limit_time);
    offered_stream_.schedule.postpone_round(limit_time);
  }
}

// A new suspect means that a flood has moved or that its entry has become reachable.
void IncidentDriver::update_suspects(const RoundOutcome& outcome) {
  if (outcome.start_time < suspects_time_ || !profiler_.shows_flood()) return;
  suspects_time_ = outcome.start_time;
  is_sole_protector_ = environment_.roster.get()->is_sole_protector(environment_.local_asn,
                                                                    settings_.filter.destination);
  const bool is_settled = outcome.start_time >= start_time_ + kSuspectSettleTime;
  if (suspects_.record_round(*outcome.result, tracker_.is_measurement_complete(), is_settled) &&
      is_settled && take_reset_token()) {
    for (SampleStream* stream : streams_) stream->schedule.reset_backoff();
  }
}

bool IncidentDriver::take_reset_token() {
  return reset_budget_.take_token(kBackoffResetsPerSecond, loop_.now());
}

void IncidentDriver::adopt_leases() {
  leases_.expire_leases();
  for (const auto& [key, lease] : leases_.get_leases()) {
    if (lease.is_held()) entries_.adopt_lease(key.link, key.rule, *lease.status, loop_.now());
  }
}

void IncidentDriver::reconcile_limits() {
  if (callbacks_.is_suspended()) return;
  leases_.expire_leases();
  DesiredLimits limits = plan_limits(entries_, leases_, victim_.tolerated_pps, loop_.now());
  for (const DirectedLink& link : suspects_.find_return_links()) {
    if (const auto limit = limits.find(link); limit != limits.end()) {
      limit->second.rate_pps = std::max(limit->second.rate_pps, kMinUnsampledLimitPps);
    }
  }
  if (!limits.empty()) last_activity_time_ = loop_.now();
  if (callbacks_.may_lack_close()) {
    for (auto& [link, limit] : limits) limit.rule.reset();
  }
  leases_.send_orders(limits);
}

}  // namespace bifrost
