#include "incident/incident_driver.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "common/metrics.h"
#include "incident/limit_planner.h"
#include "incident/link_sample_request.h"
#include "incident/vector_inference.h"

namespace bifrost {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kSuspendedRetryDelay = 20ms;
constexpr Duration kMinEvaluationInterval = from_seconds(3600 / kMaxEvaluationsPerHour);
constexpr double kDefaultToleratedFraction = 0.005;
// Further repeats of one packet add little evidence but match in every bucket of every link.
constexpr size_t kMaxRepeatsPerRound = 32;
constexpr uint64_t kMinDiscoveryRoundCount = 4;
// These are sent again once the vector is known, and every lookup raises the required evidence.
constexpr size_t kMaxPreviewSampleCount = 512;
// In a driver's first rounds every suspect is new, and rates may include the victim's whole subnet.
constexpr Duration kSuspectSettleTime = 2s;
// Bound the rounds that erratic rates, a flapping member or made-up links can cause.
constexpr double kBackoffResetBurst = 3;
constexpr double kBackoffResetsPerSecond = 1.0 / 30;
constexpr Duration kMaxLinkSampleAge = 3s;

bool has_outgrown(const FloodProfile& profile, const FloodProfile& stored) {
  constexpr double kMinGrowthFactor = 1.25;
  return supersedes(profile, stored) || profile.peak_pps > kMinGrowthFactor * stored.peak_pps ||
         profile.baseline_pps > kMinGrowthFactor * stored.baseline_pps;
}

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
  unreached_ = std::move(unreached);
  victim_.delivered_pps = findings.delivered_pps();
  round_count_ = findings.round_count();
  used_sample_count_ = findings.used_sample_count();
}

void IncidentDriver::update_settings(IncidentSettings settings) {
  if (settings.id != settings_.id) stored_profile_.reset();
  settings_ = std::move(settings);
  victim_.reported_pps = settings_.observed_rate.value_or(PacketRate{}).pps;
  std::set<std::string> ids = settings_.merged_ids;
  ids.insert(settings_.id);
  leases_.set_merged_ids(std::move(ids));
  if (settings_.profile) profiler_.adopt_profile(*settings_.profile);
  if (!stored_profile_) stored_profile_ = settings_.profile;
  update_profile();
}

void IncidentDriver::notify_samples_offered() {
  if (!is_awaiting_reply_ &&
      get_due_time(offered_stream_, needs_offered_samples()) <= loop_.now()) {
    schedule_step(loop_.now());
  }
}

wire::IncidentFindings IncidentDriver::get_findings() const {
  wire::IncidentFindings findings;
  entries_.add_entries(findings, loop_.now());
  leases_.add_limits(findings);
  const double legitimate_pps = std::min(victim_.delivered_pps, victim_.profile.baseline_pps);
  findings.set_offered_pps(
      std::max(victim_.delivered_pps, entries_.get_flood_pps() + legitimate_pps));
  findings.set_delivered_pps(victim_.delivered_pps);
  findings.set_tolerated_pps(victim_.tolerated_pps);
  findings.set_round_count(round_count_);
  findings.set_used_sample_count(used_sample_count_);
  findings.set_unused_sample_count(offered_samples_.get_unused_count());
  return findings;
}

void IncidentDriver::schedule_step(TimePoint time) {
  is_awaiting_reply_ = false;
  const TimePoint now = loop_.now();
  step_timer_ = loop_.schedule(std::max(time, now) - now, [this] { run_step(); });
}

void IncidentDriver::run_step() {
  const TimePoint now = loop_.now();
  if (callbacks_.is_suspended()) return schedule_step(now + kSuspendedRetryDelay);
  reconcile_limits();

  const TimePoint own_round_time = get_own_round_time();
  const TimePoint offered_round_time = offered_samples_.get_size() == 0
                                           ? TimePoint::max()
                                           : get_due_time(offered_stream_, needs_offered_samples());
  const TimePoint link_round_time =
      suspects_.select_sampled_links(environment_.local_asn, is_sole_protector_).empty()
          ? TimePoint::max()
          : get_due_time(link_stream_, true);
  const size_t entry_member_count = get_entry_members().size();
  const TimePoint status_round_time =
      entry_member_count == 0 ? TimePoint::max()
                              : last_round_time_ + get_status_interval(entry_member_count);
  const TimePoint round_time =
      std::max({next_evaluation_time_, sampling_deadline_, pacer_.get_earliest_round_time(),
                std::min({own_round_time, offered_round_time, link_round_time})});

  is_awaiting_reply_ = true;
  if (now >= round_time) {
    if (const std::optional<RoundOutcome> round = pacer_.take_incomplete_round()) {
      return send_query(latest_stream_, {.members = round->late_members, .resumed_round = round},
                        round->result);
    }
    if (link_round_time < std::min(own_round_time, offered_round_time))
      return sample_hidden_links();
    if (offered_round_time < own_round_time) return start_offered_round();
    return advance_own_round();
  }
  if (now >= status_round_time) return start_status_round();
  if (now >= next_poll_time_) {
    next_poll_time_ = now + kPollInterval;
    if (!is_measuring_) measure_victim(0);
  }
  schedule_step(std::min({round_time, status_round_time, next_poll_time_}));
}

TimePoint IncidentDriver::get_own_round_time() const {
  if (unsent_measurement_) return TimePoint::min();
  return is_measuring_ ? TimePoint::max() : get_due_time(own_stream_, is_urgent());
}

void IncidentDriver::advance_own_round() {
  if (const auto measurement = std::exchange(unsent_measurement_, std::nullopt)) {
    // A stalled probe's backlog is mostly unknown upstream, and its weights would hide the mix of
    // the newer samples for a whole evidence window.
    const bool is_backlog = measurement->samples.error_before > kEvidenceWindow;
    if (std::exchange(has_sent_backlog_, is_backlog) && !is_backlog) own_stream_.tally = Tally();
    return start_round(own_stream_, measurement->samples, measurement->sampled_duration);
  }
  // A frozen probe delays the samples, so the other streams wait only this long for their turn.
  sampling_deadline_ = loop_.now() + kPollInterval;
  measure_victim(own_stream_.schedule.get_sample_count(is_urgent()));
  schedule_step(sampling_deadline_);
}

bool IncidentDriver::is_urgent() const {
  const double expected_pps = victim_.profile.baseline_pps * 1.1 + victim_.tolerated_pps * 1.5;
  // A limit further downstream hides a flood whose first entry is still to be found.
  const bool has_unexplained_boundary =
      std::ranges::any_of(entries_.get_entries(), [](const auto& named) {
        return named.second.kind == EntryKind::kBoundary && named.second.is_flooding();
      });
  const bool may_have_unknown_leases =
      round_count_ < kMinDiscoveryRoundCount && !unreached_.empty();
  return entries_.get_entries().empty() || has_unexplained_boundary || may_have_unknown_leases ||
         delivered_rate_.get_lower_bound() > expected_pps || leases_.lacks_evidence() ||
         suspects_.awaits_exact_rates() || (!is_measurement_complete_ && suspects_.has_suspects());
}

bool IncidentDriver::needs_offered_samples() const {
  return entries_.get_entries().empty() || !is_measurement_complete_ ||
         victim_.delivered_pps == 0 || suspects_.has_suspects();
}

TimePoint IncidentDriver::get_due_time(const SampleStream& stream, bool is_stream_urgent) const {
  return stream.schedule.get_due_time(is_stream_urgent,
                                      environment_.roster.get()->get_members().size());
}

std::set<Asn> IncidentDriver::get_entry_members() const {
  std::set<Asn> members;
  for (const auto& [link, entry] : entries_.get_entries()) {
    if (entry.last_flood_time > loop_.now() - kLimitHoldTime) members.insert(link.asn);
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
  is_measuring_ = true;
  monitor_.measure_traffic(std::move(request),
                           [this, sample_count](const Measurement& measurement) {
                             handle_measurement(measurement, sample_count > 0);
                           });
}

void IncidentDriver::handle_measurement(const Measurement& measurement, bool starts_round) {
  const TimePoint now = loop_.now();
  next_poll_time_ = now + kPollInterval;
  // A poll asks only the probes that had traffic, so its failure says nothing about the others.
  has_victim_probe_ = measurement.is_available || (has_victim_probe_ && !starts_round);
  if (starts_round) is_measurement_complete_ = measurement.is_complete;
  delivered_rate_ = measurement.rate;
  victim_.delivered_pps = delivered_rate_.pps;
  if (starts_round) profiler_.record_history(measurement, settings_);
  update_profile();

  const double flood_threshold_pps = 2 * victim_.profile.baseline_pps + victim_.tolerated_pps;
  if (delivered_rate_.get_lower_bound() > flood_threshold_pps) last_activity_time_ = now;
  if (delivered_rate_.get_lower_bound() > 1.25 * lowest_delivered_pps_ + victim_.tolerated_pps) {
    // An overloaded alliance has erratic rates, and most members may then seem to be down.
    if (is_impaired_ != true || take_reset_token()) own_stream_.schedule.reset_backoff();
    lowest_delivered_pps_ = delivered_rate_.pps;
  }
  if (measurement.is_available) {
    lowest_delivered_pps_ = std::min(lowest_delivered_pps_, delivered_rate_.pps);
  }

  is_measuring_ = false;
  sampling_deadline_ = TimePoint::min();
  if (!is_awaiting_reply_) schedule_step(now);
  if (!starts_round) return;
  if (settings_.is_vector_pending) {
    if (const auto vector = infer_vector_from_samples(profiler_, measurement, offered_samples_)) {
      own_stream_.schedule.record_round(now);
      return callbacks_.on_vector(*vector);
    }
  }
  unsent_measurement_ = measurement;
}

void IncidentDriver::update_profile() {
  // The entries' own word is taken only if the victim's probes cannot see the flood.
  const bool is_victim_measured = profiler_.get_profile().peak_pps > 0;
  profiler_.record_rate(is_victim_measured ? entries_.get_corroborated_flood_pps()
                                           : entries_.get_flood_pps());
  profiler_.record_rate(victim_.delivered_pps);
  const FloodProfile& profile = victim_.profile = profiler_.get_profile();
  victim_.tolerated_pps = settings_.tolerated_rate ? settings_.tolerated_rate->pps
                                                   : kDefaultToleratedFraction * profile.peak_pps;

  const bool is_final = profiler_.is_final() && !settings_.is_vector_pending;
  if (is_final && (!stored_profile_ || has_outgrown(profile, *stored_profile_))) {
    stored_profile_ = profile;
    callbacks_.on_profile(profile);
  }
}

// Other members are believed about the vector only if the victim's own samples cannot show it.
bool IncidentDriver::is_flood_hidden() const {
  const double baseline_pps = victim_.profile.baseline_pps;
  return profiler_.shows_flood() && (baseline_pps == 0 || victim_.delivered_pps < 3 * baseline_pps);
}

void IncidentDriver::sample_hidden_links() {
  static auto& counter = get_counter("incident_link_sample_requests_total",
                                     "Requests for samples of links whose flood is hidden.");
  counter.Increment();
  request_link_samples(
      loop_, environment_.requester,
      {settings_.id, settings_.filter,
       suspects_.select_sampled_links(environment_.local_asn, is_sole_protector_),
       std::min(loop_.now() - link_sample_time_, kMaxLinkSampleAge)},
      guard_.wrap_callback(std::bind_front(&IncidentDriver::handle_link_samples, this)));
}

void IncidentDriver::handle_link_samples(const WeightedSamples& samples) {
  link_sample_time_ = loop_.now();
  if (!samples.samples.empty() && !settings_.is_vector_pending) {
    return start_round(link_stream_, samples, {});
  }
  link_stream_.schedule.record_round(loop_.now());
  schedule_step(loop_.now());
  if (const auto vector = infer_vector_from_unweighted_samples(profiler_, samples)) {
    callbacks_.on_vector(*vector);
  }
}

void IncidentDriver::start_offered_round() {
  offered_samples_.remove_unusable(settings_.filter, loop_.now());
  if (offered_samples_.get_size() == 0) return schedule_step(loop_.now());
  if (settings_.is_vector_pending) {
    return start_round(offered_stream_,
                       OfferedSampleQueue(offered_samples_).take_samples(kMaxPreviewSampleCount),
                       {});
  }
  const size_t sample_count = offered_stream_.schedule.get_sample_count(needs_offered_samples());
  start_round(offered_stream_, offered_samples_.take_samples(sample_count), {});
}

void IncidentDriver::start_round(SampleStream& stream, const WeightedSamples& samples,
                                 Duration sampled_duration) {
  static auto& round_counter = get_counter("incident_rounds_total", "Alliance-wide rounds.");
  static auto& sample_counter = get_counter("incident_samples_total", "Samples sent in rounds.");
  auto result = std::make_shared<RoundResult>(
      environment_.local_asn, limit_repeats(samples, kMaxRepeatsPerRound), sampled_duration);
  RoundRequest request{.is_alliance_wide = true};
  for (const Member& member : environment_.roster.get()->get_members()) {
    request.members.insert(request.members.end(), member.asn);
  }
  ++round_count_;
  used_sample_count_ += result->get_sample_count();
  round_counter.Increment();
  sample_counter.Increment(result->get_sample_count());
  latest_stream_ = &stream;
  send_query(&stream, std::move(request), std::move(result));
}

void IncidentDriver::start_status_round() {
  send_query(nullptr, {.members = get_entry_members()},
             std::make_shared<RoundResult>(environment_.local_asn, WeightedSamples{}, 0s));
}

void IncidentDriver::send_query(SampleStream* stream, RoundRequest request,
                                std::shared_ptr<RoundResult> result) {
  request.incident_id = settings_.id;
  request.filter = settings_.filter;
  request.onset = victim_.profile.onset;
  request.min_timeout = pacer_.get_min_timeout();
  // Renewals depend on status rounds, so overload must not shed them first.
  if (stream == nullptr || (is_urgent() && stream->schedule.expects_progress())) {
    request.priority = wire::PRIORITY_FIRST_ROUND;
  }
  for (const UnreachedMember& member : unreached_) {
    // In a congested alliance, a member that timed out is more likely slow than dead.
    if (member.failure &&
        !(pacer_.is_congested() && member.failure->reason == wire::FAILURE_REASON_TIMEOUT)) {
      request.silent_members.insert(member.asn);
    }
  }
  last_round_time_ = loop_.now();
  if (stream != nullptr) {
    stream->schedule.record_round(last_round_time_);
    next_evaluation_time_ = last_round_time_ + kMinEvaluationInterval;
  }
  run_query_round(loop_, environment_.requester, std::move(request), std::move(result),
                  guard_.wrap_callback([this, stream](const RoundOutcome& outcome) {
                    handle_outcome(stream, outcome);
                  }));
}

void IncidentDriver::handle_outcome(SampleStream* stream, const RoundOutcome& outcome) {
  for (const auto& [asn, report] : outcome.reports) {
    leases_.record_report(asn, report, outcome.query_time);
  }
  adopt_leases();
  entries_.record_rates(*outcome.result, outcome.start_time);
  if (stream != nullptr) {
    pacer_.record_outcome(outcome);
    leases_.set_min_order_timeout(pacer_.get_min_timeout());
    update_unreached(outcome);
  }
  if (stream != nullptr && outcome.result->get_sample_count() > 0 && !outcome.reports.empty()) {
    stream->tally.add_round(outcome.result);
    stream->has_new_evidence = true;
  }
  if (stream != nullptr &&
      profiler_.record_round(*outcome.result, outcome.start_time, loop_.now(), settings_)) {
    update_profile();
    evaluate_evidence(own_stream_, outcome);
    evaluate_evidence(offered_stream_, outcome);
    evaluate_evidence(link_stream_, outcome);
  } else if (stream != nullptr && !profiler_.get_profile().onset) {
    stream->has_new_evidence = false;
  } else if (stream == &offered_stream_ && !settings_.is_vector_pending) {
    // The link of a flood that has ended reports its baseline only with a match, so the samples
    // are sent again, now with the onset.
    if (std::exchange(requeued_round_time_, outcome.start_time) != outcome.start_time) {
      offered_samples_.add_samples(outcome.result->get_samples());
    }
    offered_stream_ = SampleStream();
  } else if (stream != nullptr) {
    own_stream_.schedule.reset_backoff();
  }
  update_profile();
  if (stream == &own_stream_) update_suspects(outcome);
  // The next measurement would reach the same result, but frozen probes delay it by seconds.
  if (settings_.is_vector_pending && stream == &offered_stream_ && victim_.profile.onset &&
      victim_.delivered_pps == 0) {
    const auto vector = infer_vector_from_samples(profiler_, {}, offered_samples_);
    if (vector) callbacks_.on_vector(*vector);
  } else if (settings_.is_vector_pending && is_flood_hidden()) {
    const auto vector = infer_vector_from_leases(outcome, settings_.filter.destination);
    if (vector) callbacks_.on_vector(*vector);
  }
  reconcile_limits();
  callbacks_.on_findings();
  if (outcome.is_update) return;
  if (stream != nullptr && round_count_ == 1 && outcome.query_time == outcome.start_time) {
    spdlog::info("incident {}: first round of {} samples: answers took {} ms and evaluation {} ms",
                 settings_.id, outcome.result->get_sample_count(),
                 to_milliseconds(outcome.end_time - outcome.start_time),
                 to_milliseconds(loop_.now() - outcome.end_time));
  }
  schedule_step(loop_.now());
}

void IncidentDriver::evaluate_evidence(SampleStream& stream, const RoundOutcome& outcome) {
  if (!std::exchange(stream.has_new_evidence, false) || settings_.is_vector_pending) return;
  const EvidenceOutcome evidence = entries_.record_evidence(
      stream.tally, *outcome.result, outcome.start_time,
      &stream == &link_stream_ ? SampleSource::kLinks : SampleSource::kVictim);
  if (!evidence.has_changed) {
    if (outcome.is_update || entries_.get_entries().empty()) return;
    const size_t member_count = environment_.roster.get()->get_members().size();
    next_evaluation_time_ =
        std::max(next_evaluation_time_, outcome.start_time + get_min_repeat_interval(member_count));
    return;
  }
  if (std::ranges::count(entries_.get_entries() | std::views::values, EntryKind::kIngress,
                         &Entry::kind) > 0)
    profiler_.record_naming();
  stream.schedule.reset_backoff();
  if (evidence.explains_flood && &stream != &link_stream_) {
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
  if (suspects_.record_round(*outcome.result, is_measurement_complete_, is_settled) && is_settled &&
      take_reset_token()) {
    for (SampleStream* stream : {&own_stream_, &offered_stream_, &link_stream_}) {
      stream->schedule.reset_backoff();
    }
  }
}

bool IncidentDriver::take_reset_token() {
  return reset_budget_.take_token(kBackoffResetsPerSecond, loop_.now());
}

void IncidentDriver::update_unreached(const RoundOutcome& outcome) {
  if (outcome.start_time < unreached_time_) return;
  unreached_time_ = outcome.start_time;
  unreached_ = outcome.unreached;
  has_remote_answer_ = outcome.result->get_members().size() > 1;
  const size_t silent_count = std::ranges::count(unreached_, false, &UnreachedMember::is_partial);
  // A second driver would add to the congestion that makes probes and members time out.
  is_impaired_ = !pacer_.is_congested() && ((has_probes_ && !has_victim_probe_) ||
                                            silent_count >= outcome.result->get_members().size());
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
  if (!limits.empty()) last_activity_time_ = loop_.now();
  if (callbacks_.may_lack_close()) {
    for (auto& [link, limit] : limits) limit.rule.reset();
  }
  leases_.send_orders(limits);
}

}  // namespace bifrost
