#include "incident/incident_replica.h"

#include <spdlog/spdlog.h>

#include "common/fault_counter.h"
#include "incident/findings/driver_report.h"
#include "incident/findings/lease_lists.h"
#include "incident/findings/merged_findings.h"
#include "incident/missing_nodes.h"
#include "trace/surveying_requester.h"

namespace bifrost {
namespace {

constexpr Duration kReportInterval = 1s;
// Rate updates fill the seconds between the reports of a steady incident.
constexpr Duration kSteadyReportInterval = 10s;
constexpr Duration kSteadyProfileReportInterval = 60s;
// A profile has up to 2,048 packets per probe.
constexpr Duration kProfileReportInterval = 10s;
constexpr Duration kChangeReportDelay = 25ms;
constexpr Duration kReportTimeout = 4s;
// A replica that knows of no driver waits this long for a report from a responsive replica.
constexpr Duration kFirstReportTimeout = kReportInterval * 5 / 4;
// Time for a resumed process to read the heartbeats and reports that were sent while it was frozen.
constexpr Duration kResumeSettleTime = 500ms;
// Each standby gives those that rank before it this long to take over.
constexpr Duration kTakeoverStagger = 1s;
constexpr Duration kDriverPingInterval = 20ms;
// A driver's loop is busy for about 10 ms per alert.
constexpr Duration kDriverPingMargin = 70ms;
// After the first round, a needless takeover discards a search for a reflection's requests.
constexpr Duration kSearchPingMargin = 200ms;
constexpr size_t kMaxForwardedSampleCount = 8192;
// Earlier points are thinned.
constexpr size_t kRecentRatePointCount = 900;
// A process whose timers are this late needs seconds for one round.
constexpr Duration kMinSlowSchedulingDelay = 200ms;
// Replicas that share an overloaded machine differ by less, and a takeover would only add load.
constexpr int kSlownessRatio = 4;
// An idle standby gets CPU time at once, so only a failed takeover shows that it is no faster.
constexpr Duration kFailedTakeoverBackoff = 60s;
// If most members are down, every replica is impaired after its first round.
constexpr Duration kImpairedTakeoverInterval = 10s;
// A node that has restarted reconnects to all replicas, and is asked again, within this time.
constexpr Duration kMissingNodeTimeout = 4s;
// A needless takeover repeats a round, whose cost grows with the alliance. So do these thresholds.
constexpr Duration kPingMarginPerMember = 300us;
constexpr Duration kSlowSchedulingDelayPerMember = 1ms;

// True until a reflection's first search has ended, and its orders have been answered.
bool awaits_request_limits(const wire::IncidentFindings& findings) {
  return std::ranges::count(findings.reflections(), 0, &wire::Reflection::round_count) > 0 ||
         std::ranges::any_of(findings.request_limits(),
                             [](const auto& limit) { return limit.status().lease_id().empty(); });
}

// Without a ceiling, only a fall of the rate shows that an alerted flood has ended.
bool may_have_flood(const wire::IncidentFindings& findings, double peak_pps) {
  const auto lacks_ceiling = [](const auto& entries) {
    return std::ranges::count(entries, wire::VERDICT_REASON_NO_CEILING,
                              &wire::IncidentFindings::Entry::reason) > 0;
  };
  return findings.is_flooded() ||
         (findings.offered_pps() > peak_pps / 2 &&
          (lacks_ceiling(findings.undecided_entries()) || lacks_ceiling(findings.boundaries())));
}

}  // namespace

Duration IncidentReplica::scale_threshold(Duration min_threshold, Duration per_member) const {
  return std::max(min_threshold, per_member * std::ssize(environment_.roster.get()->get_members()));
}

bool IncidentReplica::is_much_slower(Duration scheduling_delay, Duration other_delay) const {
  return scheduling_delay >=
             scale_threshold(kMinSlowSchedulingDelay, kSlowSchedulingDelayPerMember) &&
         scheduling_delay > kSlownessRatio * other_delay;
}

IncidentReplica::IncidentReplica(const DriverEnvironment& environment, ReplicaSet& replicas,
                                 std::string id, DriverCallbacks callbacks)
    : environment_(environment),
      loop_(environment.loop),
      replicas_(replicas),
      report_time_(loop_.now()) {
  change_incident(std::move(id), std::move(callbacks));
}

void IncidentReplica::change_incident(std::string id, DriverCallbacks callbacks) {
  id_ = std::move(id);
  callbacks_ = std::move(callbacks);
  callbacks_.on_findings = [this, on_findings = std::move(callbacks_.on_findings)] {
    has_new_findings_ = true;
    schedule_report(kChangeReportDelay);
    on_findings();
  };
  if (!driver_) return;
  driver_->set_callbacks(callbacks_);
  has_new_findings_ = true;
  schedule_report(kChangeReportDelay);
}

void IncidentReplica::update_role(IncidentSettings settings, bool takes_precedence) {
  const TimePoint now = loop_.now();
  const bool was_frozen = now - std::exchange(update_time_, now) > kReportTimeout / 2;
  if (was_frozen) earliest_takeover_time_ = now + kResumeSettleTime;
  if (driver_) {
    driver_->update_settings(std::move(settings));
  } else if (takes_precedence || is_takeover_due()) {
    start_driving(std::move(settings));
  } else if ((!has_completed_round_ || awaits_request_limits(report_.findings())) &&
             now - creation_time_ < kFirstReportTimeout &&
             (has_healthy_remote_driver() || !expected_driver_name_.empty()) &&
             !has_sent_costly_round()) {
    ping_driver(std::move(settings));
  }
}

// The query places its limits without its driver. In a large alliance, a missed ping after that
// shows a burst more often than a failure, and a takeover would repeat the round.
bool IncidentReplica::has_sent_costly_round() const {
  return report_.findings().round_count() > 0 &&
         environment_.roster.get()->get_members().size() >= kMinSurveyMemberCount;
}

void IncidentReplica::ping_driver(IncidentSettings settings) {
  const std::string name = has_known_driver() ? driver_name_ : expected_driver_name_;
  replicas_.send_ping(name);
  const TimePoint due_time = get_next_multiple(loop_.now(), kDriverPingInterval);
  ping_timer_ = loop_.schedule(
      due_time - loop_.now(), [this, name, due_time, settings = std::move(settings)] {
        const Duration margin = has_completed_round_ ? kSearchPingMargin : kDriverPingMargin;
        // After a stall of this process, the reply may be waiting in its socket.
        has_driver_missed_ping_ =
            loop_.now() - due_time < kDriverPingInterval && !has_sent_costly_round() &&
            replicas_.has_missed_ping(name, scale_threshold(margin, kPingMarginPerMember));
        update_role(settings, has_driver_missed_ping_ && !expected_driver_name_.empty());
      });
}

bool IncidentReplica::has_recent_report() const {
  const Duration age = loop_.now() - std::max(report_time_, steady_time_);
  return age < kReportTimeout || age < kReportTimeout + replicas_.get_overload_allowance();
}

bool IncidentReplica::is_steady() const {
  return steady_time_ > loop_.now() - 5 * kReportInterval / 2 &&
         (driver_ ? driver_->is_steady() : is_driver_responsive());
}

bool IncidentReplica::is_driven_remotely(const TrafficFilter& filter) const {
  return has_healthy_remote_driver() && from_wire(report_.filter()) == filter;
}

bool IncidentReplica::is_slow(const wire::DriverReport& report) const {
  return is_much_slower(1ms * report.scheduling_delay_ms(), loop_.get_scheduling_delay());
}

bool IncidentReplica::is_driver_responsive() const {
  return !has_driver_missed_ping_ && replicas_.is_responsive(driver_name_);
}

bool IncidentReplica::has_healthy_remote_driver() const {
  const bool is_outpaced = is_slow(report_) && replicas_.get_failed_takeover_time() <
                                                   loop_.now() - kFailedTakeoverBackoff;
  return !driver_ && !report_.is_impaired() && !is_outpaced && has_recent_report() &&
         is_driver_responsive();
}

void IncidentReplica::check_missing_nodes(wire::DriverReport& report) {
  const std::vector<Link>& links = environment_.probes.get_links();
  // A report shows no failed renewal, so a lease that this replica cannot renew would expire.
  if (std::ranges::none_of(list_missing_nodes(report, environment_.local_asn, links),
                           std::bind_front(&ReplicaSet::reaches_nodes, &replicas_)) ||
      !replicas_.reaches_nodes(list_used_enforcers(report, environment_.local_asn, links))) {
    return missing_node_since_.reset();
  }
  missing_node_since_ = missing_node_since_.value_or(loop_.now());
  if (loop_.now() - *missing_node_since_ >= kMissingNodeTimeout) report.set_is_impaired(true);
}

bool IncidentReplica::lacks_node_of(const wire::DriverReport& report) const {
  const std::vector<Link>& links = environment_.probes.get_links();
  const auto missing_there = list_missing_nodes(report, environment_.local_asn, links);
  return std::ranges::any_of(list_missing_nodes(report_, environment_.local_asn, links),
                             [&](const std::vector<NodeId>& nodes) {
                               return !missing_there.contains(nodes) &&
                                      !replicas_.reaches_nodes(nodes);
                             });
}

bool IncidentReplica::is_takeover_due() {
  const bool has_just_been_replaced = report_.is_impaired() && has_sent_costly_round() &&
                                      has_recent_report() && is_driver_responsive() &&
                                      loop_.now() < driver_start_time_ + kImpairedTakeoverInterval;
  if (has_healthy_remote_driver() || has_just_been_replaced ||
      loop_.now() < earliest_takeover_time_) {
    driverless_since_.reset();
    return false;
  }
  const auto predecessor_count =
      std::ranges::count_if(replicas_.get_other_names(), [&](const std::string& name) {
        return name != driver_name_ && replicas_.is_responsive(name) &&
               replicas_.precedes_local(name, id_);
      });
  const bool awaits_first_report = driver_name_.empty() && replicas_.has_responsive_replica();
  driverless_since_ = driverless_since_.value_or(loop_.now());
  // Under overload a first report is late, and a driver is impaired until its answers arrive.
  const Duration allowance =
      awaits_first_report || (report_.is_impaired() && replicas_.is_responsive(driver_name_))
          ? replicas_.get_overload_allowance()
          : 0s;
  return loop_.now() >= *driverless_since_ + predecessor_count * kTakeoverStagger +
                            (awaits_first_report ? kFirstReportTimeout : 0s) + allowance;
}

// A driver that was frozen for kReportTimeout has been replaced, and its rounds in flight, rates
// and timers are out of date.
void IncidentReplica::discard_stale_driver() {
  if (!driver_ || has_recent_report()) return;
  static FaultCounter counter("incident_stale_drivers_total",
                              "Drivers that stepped down after their process was frozen.");
  counter.record(loop_, "incident {}: stepping down after {:.1f} s without a report", id_,
                 to_seconds(loop_.now() - std::max(report_time_, steady_time_)));
  stop_driving();
  driver_name_.clear();
}

void IncidentReplica::start_driving(IncidentSettings settings) {
  if (!driver_name_.empty() && driver_name_ != replicas_.get_local_name()) {
    static auto& counter =
        get_counter("incident_takeovers_total", "Incidents taken over from another replica.");
    counter.Increment();
    spdlog::warn("incident {}: taking over from replica {}, which {}", id_, driver_name_,
                 report_.is_impaired()    ? "is impaired"
                 : is_slow(report_)       ? "is short of CPU time"
                 : is_driver_responsive() ? "sends no reports"
                                          : "is unresponsive");
  }
  driver_start_time_ = loop_.now();
  has_replaced_slow_driver_ = is_slow(report_);
  driverless_since_.reset();
  ping_timer_.cancel();
  driver_ = std::make_unique<IncidentDriver>(environment_, std::move(settings), offered_samples_,
                                             callbacks_);
  wire::IncidentFindings findings = report_.findings();
  limit_history_.write_history(findings);
  driver_->inherit_findings(findings, decode_unreached(report_.unreached()), report_time_);
  driver_->inherit_nonces(report_.nonces(), report_time_);
  if (auto normal = decode_held_profile(profile_)) driver_->inherit_profile(std::move(*normal));
  if (had_visible_answers_) driver_->inherit_answer_visibility();
  driver_->recall_reflections(stored_reflections_);
  send_report();
}

void IncidentReplica::set_stored_reflections(const Reflections& stored) {
  stored_reflections_ = stored;
  if (driver_) driver_->recall_reflections(stored);
}

void IncidentReplica::stop_driving() {
  ping_timer_.cancel();
  if (!driver_) return;
  store_report(replicas_.get_local_name(), build_driver_report(*driver_, report_.is_impaired()));
  driver_.reset();
  report_timer_.cancel();
  next_report_time_.reset();
}

void IncidentReplica::handle_report(const std::string& sender, wire::DriverReport report) {
  discard_stale_driver();
  check_missing_nodes(report);
  if (driver_) {
    const bool is_sender_faster =
        is_much_slower(loop_.get_scheduling_delay(), 1ms * report.scheduling_delay_ms());
    const bool is_sender_preferred =
        report_.is_impaired() || lacks_node_of(report) ||
        (!is_slow(report) && (is_sender_faster || !report_.has_completed_round() ||
                              replicas_.precedes_local(sender, id_)));
    const bool steps_down = report.has_completed_round() && !report.is_impaired() &&
                            replicas_.is_responsive(sender) && is_sender_preferred;
    if (!steps_down) {
      if (!report.is_impaired()) driver_->inherit_leases(report.findings(), loop_.now());
      return;
    }
    spdlog::info("incident {}: replica {} continues as the driver", id_, sender);
    if (has_replaced_slow_driver_) replicas_.record_failed_takeover(loop_.now());
    // After a partition, the sender may have had no report of this driver's leases.
    if (!report_.is_impaired() && !list_all_leases(report_.findings()).empty()) send_report();
    stop_driving();
  }
  if (report.is_impaired() && sender != driver_name_ && has_healthy_remote_driver()) return;
  store_report(sender, std::move(report));
}

void IncidentReplica::schedule_report(Duration max_delay) {
  const TimePoint time = loop_.now() + max_delay;
  if (next_report_time_ && *next_report_time_ <= time) return;
  next_report_time_ = time;
  report_timer_ = loop_.schedule(max_delay, [this] {
    discard_stale_driver();
    if (driver_ && !send_rate_update()) send_report();
  });
}

void IncidentReplica::send_report() {
  wire::Envelope envelope;
  wire::IncidentSync& message = *envelope.mutable_incident_sync();
  message.set_incident_id(id_);
  *message.mutable_report() = build_driver_report(*driver_, report_.is_impaired());
  *message.mutable_report()->mutable_filter() = to_wire(driver_->get_settings().filter);
  message.mutable_report()->set_supports_targets(true);
  message.mutable_report()->set_scheduling_delay_ms(to_milliseconds(loop_.get_scheduling_delay()));
  // An isolated replica resumes soon after it meets the others, but a catch-up may last minutes.
  if (!callbacks_.is_suspended() || !replicas_.has_responsive_replica()) active_time_ = loop_.now();
  if (loop_.now() - active_time_ > kReportTimeout + replicas_.get_overload_allowance()) {
    message.mutable_report()->set_is_impaired(true);
  }
  const NormalTraffic& normal = driver_->get_normal_traffic();
  const bool causes_takeover = message.report().is_impaired() && !report_.is_impaired();
  if (normal.ceilings_pps && message.report().has_completed_round() &&
      replicas_.has_responsive_replica() &&
      (causes_takeover || loop_.now() >= next_profile_time_)) {
    next_profile_time_ = loop_.now() + (driver_->is_steady() ? kSteadyProfileReportInterval
                                                             : kProfileReportInterval);
    *message.mutable_report()->mutable_profile() = encode_held_profile(normal);
  }
  for (const std::string& name : replicas_.get_other_names())
    replicas_.send_message(name, envelope);
  store_report(replicas_.get_local_name(), std::move(*message.mutable_report()));
  has_new_findings_ = false;
  schedule_next_point();
}

// Returns false if a whole report is due.
bool IncidentReplica::send_rate_update() {
  if (has_new_findings_ || !driver_->is_steady() ||
      driver_->is_flooded() != report_.findings().is_flooded() || report_.is_impaired() ||
      report_.findings().is_delivered_unknown() || callbacks_.is_suspended() ||
      loop_.now() - report_time_ >= kSteadyReportInterval ||
      std::max<Duration>(loop_.get_scheduling_delay(), 1ms * report_.scheduling_delay_ms()) >=
          kMinSlowSchedulingDelay ||
      !replicas_.accepts_rate_updates()) {
    return false;
  }
  wire::Envelope envelope;
  envelope.mutable_incident_sync()->set_incident_id(id_);
  wire::RateUpdate& update = *envelope.mutable_incident_sync()->mutable_rate_update();
  update.set_delivered_pps(driver_->get_victim_measurement().offered_pps);
  update.set_delivered_bps(driver_->get_victim_measurement().offered_bps);
  for (const std::string& name : replicas_.get_other_names())
    replicas_.send_message(name, envelope);
  active_time_ = loop_.now();
  store_rate_update(update);
  schedule_next_point();
  return true;
}

void IncidentReplica::handle_rate_update(const std::string& sender,
                                         const wire::RateUpdate& update) {
  if (!driver_ && sender == driver_name_ && has_recent_report()) return store_rate_update(update);
  wire::Envelope envelope;
  envelope.mutable_incident_sync()->set_incident_id(id_);
  replicas_.send_message(sender, envelope);
}

void IncidentReplica::handle_report_request() {
  if (!driver_) return;
  has_new_findings_ = true;
  next_profile_time_ = TimePoint::min();
  schedule_report(kChangeReportDelay);
}

void IncidentReplica::store_rate_update(const wire::RateUpdate& update) {
  steady_time_ = loop_.now();
  wire::IncidentFindings& findings = *report_.mutable_findings();
  findings.set_offered_pps(
      std::max(0.0, findings.offered_pps() + update.delivered_pps() - findings.delivered_pps()));
  if (findings.offered_bps() > 0) {
    findings.set_offered_bps(
        std::max(0.0, findings.offered_bps() + update.delivered_bps() - findings.delivered_bps()));
  }
  findings.set_delivered_pps(update.delivered_pps());
  findings.set_delivered_bps(update.delivered_bps());
  record_activity();
  timeline_.record_volumes(report_, loop_);
  add_rate_point();
}

// A report without a point of the chart must not postpone the next point.
void IncidentReplica::schedule_next_point() {
  next_report_time_.reset();
  const Duration point_delay = next_rate_point_time_ - loop_.now();
  schedule_report(point_delay > 0s ? point_delay + kReportInterval / 10 : kReportInterval);
}

void IncidentReplica::store_report(std::string driver_name, wire::DriverReport report) {
  driver_name_ = std::move(driver_name);
  if (report.has_profile()) profile_ = std::move(*report.mutable_profile());
  report.clear_profile();
  report_ = std::move(report);
  has_driver_missed_ping_ = false;
  expected_driver_name_.clear();
  has_completed_round_ |= report_.has_completed_round();
  had_visible_answers_ |= report_.findings().has_handshakes_per_s();
  report_time_ = loop_.now();
  if (!report_.findings().vectors().empty()) vectors_ = report_.findings().vectors();
  record_activity();
  if (!report_.has_completed_round()) return;
  limit_history_.record_limits(report_.findings(), report_time_);
  timeline_.record_report(report_, loop_);
  add_rate_point();
}

void IncidentReplica::record_activity() {
  const TimePoint now = loop_.now();
  peak_pps_ = std::max(peak_pps_, report_.findings().offered_pps());
  if (may_have_flood(report_.findings(), peak_pps_)) flood_time_ = now;
  activity_time_ =
      has_pending_or_held_limit(report_.findings()) ? now : std::max(activity_time_, flood_time_);
  for (const auto* limit : list_all_leases(report_.findings())) {
    if (limit->status().expires_in_ms() > 0) lease_time_ = now;
  }
}

void IncidentReplica::add_rate_point() {
  // An impaired driver that measures nothing does not know the rate.
  const bool is_rate_unknown = report_.is_impaired() && report_.findings().offered_pps() == 0;
  if (loop_.now() < next_rate_point_time_ || is_rate_unknown) return;
  next_rate_point_time_ = loop_.now() + kReportInterval * 9 / 10;
  if (rate_history_.size() == kRecentRatePointCount + 2 * kThinnedRatePointCount) {
    const auto recent = rate_history_.end() - kRecentRatePointCount;
    std::vector<RatePoint> points = thin_rate_history({rate_history_.begin(), recent});
    points.insert(points.end(), recent, rate_history_.end());
    rate_history_ = std::move(points);
  }
  const wire::IncidentFindings& findings = report_.findings();
  rate_history_.push_back({loop_.wall_now(), PacketRate{findings.offered_pps()},
                           PacketRate{findings.delivered_pps()}, findings.is_offered_unknown(),
                           findings.is_delivered_unknown(), PacketRate{findings.other_vector_pps()},
                           BitRate{findings.offered_bps()}, BitRate{findings.delivered_bps()}});
}

void IncidentReplica::offer_samples(const SampleSet& samples) {
  if (samples.samples.empty()) return;
  if (has_healthy_remote_driver()) {
    const std::vector<Sample> forwarded = select_evenly(samples.samples, kMaxForwardedSampleCount);
    const TimePoint reference_time = samples.get_newest_time();
    wire::Envelope envelope;
    envelope.mutable_incident_sync()->set_incident_id(id_);
    wire::OfferedSamples& message = *envelope.mutable_incident_sync()->mutable_samples();
    *message.mutable_reference() = to_wire(TimeEstimate{reference_time});
    *message.mutable_samples() =
        encode_sample_batch(forwarded, reference_time, samples.error_before, samples.error_after);
    message.set_omitted_count(samples.samples.size() - forwarded.size());
    if (replicas_.send_message(driver_name_, envelope)) return;
  }
  queue_samples(samples, 0);
}

void IncidentReplica::queue_samples(const SampleSet& samples, uint64_t omitted_count) {
  offered_samples_.add_samples(samples, omitted_count);
  if (driver_) driver_->notify_samples_offered();
}

void IncidentReplica::mark_limits_withdrawn(const std::string& incident_id, Asn asn,
                                            const wire::OrderAnswer& answer) {
  // An answer with a refusal covers only the leases that it lists as ended.
  const auto has_ended = [&](const std::string& lease_id) {
    const auto& leases = answer.leases();
    const auto listed = std::ranges::find(leases, lease_id, &wire::LeaseStatus::lease_id);
    if (listed != leases.end()) return listed->state() != wire::LEASE_STATE_REFUSED;
    return std::ranges::count(leases, wire::LEASE_STATE_REFUSED, &wire::LeaseStatus::state) == 0;
  };
  for (auto* lease : list_mutable_leases(*report_.mutable_findings())) {
    wire::LeaseStatus& status = *lease->mutable_status();
    if (lease->asn() == asn.value && has_ended(status.lease_id()) &&
        (status.incident_id() == incident_id || status.incident_id().empty())) {
      mark_withdrawn(status);
    }
  }
}

void IncidentReplica::fill_view(IncidentView& view, bool includes_history) const {
  if (view.is_open()) view.driver_name = driver_name_;
  if (driver_) {
    view.findings = driver_->get_findings();
    view.unreached = driver_->get_unreached();
  } else if (report_.has_findings()) {
    view.findings = report_.findings();
    age_findings(view.findings, loop_.now() - report_time_);
    view.unreached = decode_unreached(report_.unreached());
  }
  if (view.findings.vectors().empty()) *view.findings.mutable_vectors() = vectors_;
  const double peak_pps = std::max(peak_pps_, view.findings.offered_pps());
  if (peak_pps > view.peak_rate.value_or(PacketRate{}).pps) view.peak_rate = PacketRate{peak_pps};
  if (!includes_history) return;
  view.rate_history = rate_history_;
  timeline_.write_timeline(view.timelines);
  limit_history_.write_history(view.findings);
}

void IncidentReplica::show_unconfirmed_limits(wire::IncidentFindings& findings) const {
  if (!has_pending_or_held_limit(report_.findings())) return;
  wire::IncidentFindings reported = report_.findings();
  age_findings(reported, loop_.now() - report_time_);
  std::map<std::pair<uint32_t, std::string>, const wire::LeaseStatus*> statuses;
  for (const auto* limit : list_all_leases(reported)) {
    if (limit->status().expires_in_ms() == 0) continue;
    statuses[{limit->asn(), limit->status().lease_id()}] = &limit->status();
  }
  for (auto* limit : list_mutable_leases(findings)) {
    const auto held = statuses.find({limit->asn(), limit->status().lease_id()});
    if (held == statuses.end()) continue;
    limit->mutable_status()->set_state(held->second->state());
    limit->mutable_status()->set_expires_in_ms(held->second->expires_in_ms());
  }
}

}  // namespace bifrost
