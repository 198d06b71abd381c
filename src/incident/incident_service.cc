#include "incident/incident_service.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "common/fault_counter.h"
#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "common/text.h"
#include "incident/findings/stored_findings.h"

namespace bifrost {
namespace {

constexpr size_t kMaxOpenIncidents = 1024;
constexpr size_t kMaxPendingAlerts = 4096;
constexpr size_t kMaxLinkOverrideCount = 1024;
constexpr Duration kUpdateInterval = 200ms;
constexpr Duration kInferenceTimeout = 1s;
constexpr Duration kIsolationTimeout = 3s;
constexpr Duration kMaxRemoteAlertAge = 5s;
// A learned close holds against the detector if it is known to be no older than this.
constexpr Duration kMaxHeldCloseAge = 30s;
// A close takes effect after this time even if the disk has not answered.
constexpr Duration kCloseCommitTimeout = 1500ms;
constexpr Duration kIdleTimeout = 15min;

Result<> validate_rate(std::string_view name, std::optional<PacketRate> rate) {
  if (!rate || (std::isfinite(rate->pps) && rate->pps >= 0)) return {};
  return make_input_error("{} must be a non-negative number, not {}", name, rate->pps);
}

}  // namespace

IncidentService::IncidentService(EventLoop& loop, Transport& transport, EventLog& log,
                                 const RosterHolder& roster, Requester& requester,
                                 ProbeClient& probes, EnforcerCloses enforcer_closes)
    : loop_(loop),
      transport_(transport),
      log_(log),
      roster_(roster),
      local_asn_(transport.get_local_node().asn),
      supervisor_({loop, roster, requester, probes, local_asn_}, transport, log, catalog_,
                  [this] {
                    schedule_replies();
                    if (supervisor_.has_final_counts()) schedule_update(kUpdateInterval);
                  }),
      close_learner_(loop, log, catalog_, supervisor_, std::move(enforcer_closes)),
      detector_holds_(loop, transport, probes) {
  log.subscribe([this](const wire::Event& event) { handle_event(event); });
  transport.add_connection_handler([this](const NodeId& peer, bool /*is_connected*/) {
    if (peer.asn != local_asn_ || peer.role != Role::kManager) return;
    known_replicas_.insert(peer);
    // That replica may know the latest repeat, and close the incident before the next one.
    recent_repeats_.clear();
    schedule_update(0s);
  });
}

void IncidentService::submit_alert(const Alert& alert, ChangeCallback on_done) {
  if (!delayed_alerts_.needs_history(alert.arrival_time))
    return process_alert(alert, std::move(on_done));
  delayed_alerts_.wait_for_history(
      std::bind_front(&IncidentService::process_alert, this, alert, std::move(on_done)));
}

void IncidentService::submit_alerts(std::vector<Alert> alerts, const ChangeCallback& on_done) {
  const size_t queued_count = batch_runner_.count_pending_tasks();
  BatchRunner::Batch batch;
  for (Alert& alert : alerts) {
    if (queued_count + batch.size() < kMaxWaitingAlertCount) {
      batch.emplace_back(
          std::bind_front(&IncidentService::submit_alert, this, std::move(alert), on_done));
    } else {
      post_result(on_done,
                  make_error(ErrorCode::kBusy, "{} alerts are queued", kMaxWaitingAlertCount));
    }
  }
  batch_runner_.add_batch(std::move(batch));
}

void IncidentService::process_alert(Alert alert, ChangeCallback on_done) {
  update_history();
  if (const Result<> validity = validate_alert(alert); !validity) {
    return post_result(std::move(on_done), tl::unexpected(validity.error()));
  }
  // While catching up, the covering incident may already be closed, so the alert needs a record.
  const IncidentRecord* covering =
      is_catching_up() ? nullptr : catalog_.find_covering_incident(alert);
  if (!alert.arrival_time) alert.arrival_time = loop_.now();
  if (alert.tolerated_rate && delayed_alerts_.has_later_rate(alert, covering))
    alert.tolerated_rate.reset();
  if (is_detector(alert.actor)) {
    if (!alert.holds.empty()) schedule_update(kUpdateInterval);
    if (const std::string* id = detector_holds_.extend_matching_hold(alert)) {
      return post_result(std::move(on_done),
                         make_error(ErrorCode::kConflict,
                                    "an operator closed incident {} during this flood of {}; only "
                                    "another alert source opens a new one",
                                    *id, alert.filter.destination));
    }
  }
  if (pending_alerts_.size() >= kMaxPendingAlerts ||
      (covering == nullptr && !reserve_incident_slot())) {
    static auto& counter = get_counter("incident_busy_alerts_total", "Alerts refused as busy.");
    counter.Increment();
    const auto error = make_error(ErrorCode::kBusy, "{} incidents are open and {} alerts pending",
                                  catalog_.get_open_primaries().size(), pending_alerts_.size());
    spdlog::warn("refused the alert for {}: {}", alert.filter, error.value().message);
    return post_result(std::move(on_done), error);
  }
  PendingAlert pending{.id = covering != nullptr ? covering->id : generate_id(),
                       .awaits_vector = alert.infers_vector,
                       .arrival_time = loop_.now(),
                       .on_done = std::move(on_done)};
  auto on_stored = [this, copy_count = pending.copy_count](const Result<int>& result) {
    *copy_count = result;
    schedule_replies();
  };
  if (covering == nullptr) {
    open_incident(pending.id, alert, nullptr, std::move(on_stored));
    pending.own_id = pending.id;
    pending.is_new = catalog_.find_primary(pending.id)->id == pending.id;
  } else {
    pending.on_done = chain_alert_changes(alert, *covering, std::move(pending.on_done));
    pending.successor_id = store_repeated_alert(pending.id, alert, std::move(on_stored));
  }
  // The members reject its orders if they know of a close while it waited.
  const Duration min_age =
      std::max<Duration>(delayed_alerts_.get_delay(alert.arrival_time) - kMaxClockSkew, 0s);
  supervisor_.get_replica(catalog_.find_target(pending.id)->id).record_alert(min_age);
  if (pending.on_done) pending_alerts_.push_back(std::move(pending));
  schedule_update(0s);
}

IncidentService::ChangeCallback IncidentService::chain_alert_changes(const Alert& alert,
                                                                     const IncidentRecord& covering,
                                                                     ChangeCallback on_done) {
  wire::IncidentEvent change;
  change.set_incident_id(covering.id);
  if (!covering.covers_filter(alert.filter)) {
    change.set_covers_all_vectors(true);
    record_system_change(change, alert.actor);
  }
  // A history that is not current may lack another rate, which this one must replace.
  const auto own_rate = catalog_.get_own_rate(covering);
  if (!alert.tolerated_rate || (own_rate && alert.tolerated_rate == own_rate->value &&
                                alert.tolerated_rate == catalog_.get_tolerated_rate(covering) &&
                                log_.get_state() == HistoryState::kCurrent)) {
    return on_done;
  }
  change.set_tolerated_pps(alert.tolerated_rate->pps);
  change.set_is_alert_rate(true);
  const auto record_rate = [this, change, alert, on_done](int copy_count) {
    if (delayed_alerts_.has_later_rate(alert, catalog_.find_record(change.incident_id())))
      return make_reply(change.incident_id(), on_done)(copy_count);
    delayed_alerts_.record_arrival(change, alert.arrival_time);
    record_decision(change, alert.actor, on_done);
  };
  return [this, record_rate, on_done, start_time = loop_.now()](Result<IncidentChange> result) {
    if (!result) return post_result(on_done, std::move(result));
    // A stalled disk may have delayed the alert since `start_time`.
    if (!delayed_alerts_.needs_history(start_time)) return record_rate(result->copy_count);
    delayed_alerts_.wait_for_history(std::bind_front(record_rate, result->copy_count));
  };
}

// The event orders the alert after a close that this replica lacks. The detector needs none,
// because it repeats its alert for as long as the flood lasts.
std::string IncidentService::store_repeated_alert(const std::string& id, const Alert& alert,
                                                  EventLog::AppendCallback on_stored) {
  if (is_detector(alert.actor)) {
    log_.flush(std::move(on_stored));
    return "";
  }
  auto& [time, successor_id] = recent_repeats_[{id, alert.filter}];
  if (!successor_id.empty() && loop_.now() - time < kRepeatedAlertInterval) {
    log_.flush(std::move(on_stored));
    return successor_id;
  }
  time = loop_.now();
  successor_id = generate_id();
  wire::IncidentEvent change;
  change.set_incident_id(id);
  *change.mutable_repeated_alert()->mutable_alert() = encode_alert(alert);
  change.mutable_repeated_alert()->set_successor_id(successor_id);
  log_.append_with_retry(make_event(std::move(change), alert.actor), std::move(on_stored));
  return successor_id;
}

// Every replica does this, with the same id.
void IncidentService::reopen_for_later_alerts() {
  for (const RepeatedAlert& repeat : catalog_.take_alerts_after_closes()) {
    static FaultCounter counter("incident_reopenings_total",
                                "Alerts that joined an incident after another replica's close.");
    counter.record(loop_, "incident {}: opening it for an alert that joined a closed incident",
                   repeat.successor_id);
    reserve_incident_slot();
    open_incident(repeat.successor_id, repeat.alert, nullptr, nullptr);
    // The members reject its orders if they know of a later close.
    supervisor_.get_replica(catalog_.find_target(repeat.successor_id)->id)
        .record_alert(
            std::max<Duration>(loop_.wall_now() - repeat.time - kRepeatedAlertInterval, 0s));
  }
}

size_t IncidentService::get_replica_count() const {
  const auto roster = roster_.get();
  const Member* member = roster->find_member(local_asn_);
  return member == nullptr ? 0 : member->managers.size();
}

// No other node accepts the events or orders of a replica that the roster has removed.
Result<> IncidentService::check_membership() const {
  return roster_.get()->check_membership(transport_.get_local_node());
}

bool IncidentService::is_stored(const std::vector<EventPosition>& positions) const {
  return std::ranges::any_of(positions, [&](const EventPosition& position) {
    return log_.is_stored(position.writer_id, position.sequence);
  });
}

Result<> IncidentService::validate_alert(const Alert& alert) const {
  BIFROST_TRY(check_membership());
  BIFROST_TRY(validate_filter(alert.filter));
  BIFROST_TRY(validate_rate("tolerated_pps", alert.tolerated_rate));
  BIFROST_TRY(validate_rate("observed_pps", alert.observed_rate));
  if (!roster_.get()->may_protect(local_asn_, alert.filter.destination)) {
    return make_error(ErrorCode::kForbidden, "the roster does not let {} protect {}", local_asn_,
                      alert.filter.destination);
  }
  return delayed_alerts_.check_alert(alert);
}

std::string IncidentService::generate_id() {
  return fmt::format("{:016x}", loop_.generate_random());
}

void IncidentService::open_incident(const std::string& id, const Alert& alert,
                                    const Aggregate* aggregate,
                                    const EventLog::AppendCallback& on_stored) {
  wire::IncidentEvent change;
  change.set_incident_id(id);
  wire::IncidentEvent::Opened& opened = *change.mutable_opened() = encode_alert(alert);
  opened.set_is_aggregate(aggregate != nullptr);
  if (aggregate && aggregate->sole_member)
    opened.set_sole_member_asn(aggregate->sole_member->value);
  opened.set_latest_close_unix_ms(to_unix_ms(catalog_.get_latest_close_time()));
  wire::Event event = make_event(std::move(change), alert.actor);
  spdlog::info("incident {}: opened for {} by {}", id, alert.filter, quote_text(alert.actor));

  catalog_.apply_event(event);
  unacknowledged_ids_.insert(id);
  log_.append_with_retry(std::move(event), [=, this](const Result<int>& copy_count) {
    unacknowledged_ids_.erase(id);
    if (!copy_count) spdlog::error("incident {}: not stored: {}", id, copy_count.error().message);
    const IncidentRecord* target = catalog_.find_target(id);
    if (get_replica_count() > 1 && std::cmp_less(copy_count.value_or(1), get_replica_count()) &&
        target != nullptr && target->id == id && !target->is_aggregate &&
        catalog_.get_served_ids(*target).empty()) {
      supervisor_.get_replica(id).set_unshared_opening(true);
    }
    if (on_stored) on_stored(copy_count);
    schedule_replies();
  });
  if (aggregate != nullptr && aggregate->is_part) return separate_from_aggregates(id);
  const IncidentRecord& incident = *catalog_.find_target(id);
  if (incident.id != id) return;
  if (const auto filter = aggregator_.find_dense_aggregate(incident)) {
    open_aggregate({*filter});
  } else {
    supervisor_.start_driving(incident);
    offer_samples(incident, recent_flow_samples_.get_samples());
  }
}

bool IncidentService::reserve_incident_slot() {
  if (catalog_.get_targets().size() < kMaxOpenIncidents) return true;
  const IncidentRecord* oldest = nullptr;
  for (const IncidentRecord* incident : catalog_.get_targets()) {
    if ((oldest == nullptr || incident->opened_at < oldest->opened_at) &&
        supervisor_.is_idle(*incident) && !catalog_.covers_other_target(*incident)) {
      oldest = incident;
    }
  }
  if (oldest == nullptr) return false;
  static FaultCounter counter("incident_evictions_total",
                              "Idle incidents closed early to make room for an alert.");
  counter.record(loop_, "incident {}: closing it, because it is idle and {} incidents are open",
                 oldest->id, kMaxOpenIncidents);
  const IncidentRecord& primary = *catalog_.find_primary(oldest->id);
  wire::IncidentEvent retirement;
  retirement.set_incident_id(oldest->id);
  retirement.mutable_retired();
  // The other destinations of its incident may be flooded.
  record_system_change(catalog_.get_targets(primary).size() == 1 ? build_close(primary)
                                                                 : retirement);
  return true;
}

void IncidentService::open_aggregate(const Aggregate& aggregate) {
  const TrafficFilter& filter = aggregate.filter;
  open_incident(
      generate_id(),
      {.filter = filter, .infers_vector = filter.vector == wire::VECTOR_ANY, .actor = kSystemActor},
      &aggregate, nullptr);
}

void IncidentService::separate_from_aggregates(const std::string& id) {
  spdlog::info("incident {}: its traffic differs from that of its aggregate", id);
  wire::IncidentEvent change;
  change.set_incident_id(id);
  change.set_leaves_aggregates(true);
  record_system_change(std::move(change));
}

void IncidentService::schedule_replies() {
  if (pending_alerts_.empty()) return;
  reply_timer_ = loop_.schedule(0s, [this] { reply_to_alerts(); });
}

void IncidentService::reply_to_alerts() {
  if (!is_catching_up()) reopen_for_later_alerts();
  for (PendingAlert& alert : std::exchange(pending_alerts_, {})) {
    if (alert.id != alert.successor_id && catalog_.find_record(alert.successor_id) != nullptr) {
      alert.id = alert.successor_id;
      alert.arrival_time = loop_.now();  // The successor's driver has reached no node yet.
    }
    // A starting replica may have learned of its removal since it accepted the alert.
    const auto record = check_membership().and_then([&] { return find_incident(alert.id); });
    if (!record) {
      alert.on_done(tl::unexpected(record.error()));
      continue;
    }
    const IncidentRecord& incident = **record;
    const Duration age = loop_.now() - alert.arrival_time;
    const bool is_isolated = supervisor_.is_isolated(alert.id);
    const std::optional<Result<int>>& copy_count = *alert.copy_count;
    // The reply names the incident into which the alert's own one has been merged meanwhile.
    const bool is_written = copy_count && !unacknowledged_ids_.contains(incident.id);
    if (is_written && (!*copy_count || !is_stored(incident.opening_positions))) {
      alert.on_done(make_error(ErrorCode::kUnavailable,
                               "incident {} is being handled, but this replica could not store it "
                               "({}); send the alert to another replica",
                               incident.id,
                               *copy_count ? "its disk is failing" : copy_count->error().message));
    } else if (!is_written ||
               ((incident.id != alert.id || incident.closure || age >= kIsolationTimeout) &&
                is_catching_up()) ||
               (!incident.closure && close_learner_.awaits_close(incident.id)) ||
               (alert.awaits_vector && age < kInferenceTimeout && !incident.closure &&
                build_view(incident, false).is_vector_pending) ||
               (is_isolated && age < kIsolationTimeout)) {
      pending_alerts_.push_back(std::move(alert));
    } else if (is_isolated) {
      if (!alert.own_id.empty()) record_refusal(alert.own_id);
      alert.on_done(make_error(ErrorCode::kUnavailable,
                               "incident {} is stored, but this replica reaches no other node; "
                               "send the alert to another replica",
                               incident.id));
    } else {
      if (!alert.own_id.empty() && alert.own_id != incident.id) {
        record_duplicate(alert.own_id, incident.id);
      }
      supervisor_.resume_incident(incident.id);
      alert.on_done(IncidentChange{build_view(incident, false), alert.is_new, **copy_count});
    }
  }
}

void IncidentService::record_refusal(const std::string& id) {
  wire::IncidentEvent change;
  change.set_incident_id(id);
  change.set_is_refused(true);
  supervisor_.suspend_refused_incident(catalog_.find_primary(id)->id);
  record_system_change(std::move(change));
}

void IncidentService::record_duplicate(const std::string& id, const std::string& original_id) {
  wire::IncidentEvent change;
  change.set_incident_id(id);
  change.set_duplicate_of_id(original_id);
  record_system_change(std::move(change));
}

void IncidentService::update_history() {
  if (log_.has_caught_up()) catalog_.mark_history_verified();
  if (is_catching_up()) return;
  for (const std::string& id : close_learner_.find_missing_closes()) {
    const IncidentRecord& record = *catalog_.find_record(id);
    wire::IncidentEvent change;
    if (catalog_.find_primary(id) == &record) change = build_close(record);
    change.set_incident_id(id);
    wire::IncidentEvent::Closed& closed = *change.mutable_closed();
    // A merged record may be newer than the close. The enforcers know the others too.
    closed.clear_merged_incident_ids();
    closed.set_is_learned(true);
    // Only an operator closes a flooded incident. After a restore, the flood may be another one.
    if (const IncidentReplica* replica = supervisor_.find_replica(id);
        replica != nullptr && (replica->get_lease_time() > loop_.now() - kMaxHeldCloseAge ||
                               close_learner_.is_recently_closed(id, kMaxHeldCloseAge))) {
      detector_holds_.add_held_floods(record, replica, closed);
    }
    closed.set_known_alert_time_us(close_learner_.find_superseded_alert_time_us(record));
    record_system_change(std::move(change));
  }
  if (!log_.has_caught_up()) catalog_.mark_incidents_verified(close_learner_.find_open_incidents());
  reopen_for_later_alerts();
}

void IncidentService::apply_stalled_closes() {
  std::vector<wire::Event> events;
  for (const auto& [time, event] : pending_closes_ | std::views::values) {
    if (loop_.now() - time > kCloseCommitTimeout) events.push_back(event);
  }
  for (const wire::Event& event : events) handle_event(event);
}

ReplicaClocks IncidentService::read_replica_clocks() const {
  ReplicaClocks clocks(transport_.get_local_node().name, loop_, start_time_);
  for (const NodeId& replica : known_replicas_) {
    if (const auto status = transport_.get_peer_status(replica)) {
      clocks.add_replica(replica.name, *status);
    }
  }
  return clocks;
}

// A sender that gets no answer repeats its alert at another replica, where the incident may be
// closed before the first record arrives.
void IncidentService::close_duplicates() {
  for (const IncidentRecord* incident : catalog_.find_duplicates_of_closed(read_replica_clocks())) {
    record_system_change(build_close(*incident));
  }
  if (detector_holds_.is_empty() || is_catching_up()) return;
  const auto is_forbidden = [this](const IncidentRecord* record) {
    return detector_holds_.forbids_record(*record);
  };
  for (const IncidentRecord* incident : std::vector(catalog_.get_open_primaries())) {
    if (std::ranges::all_of(catalog_.get_records(*incident), is_forbidden)) {
      record_system_change(build_close(*incident));
    }
  }
}

wire::IncidentEvent IncidentService::build_close(const IncidentRecord& incident) const {
  const IncidentView view = build_view(incident, true);
  const std::set<std::string> merged_ids = catalog_.get_merged_ids(incident);
  wire::IncidentEvent change;
  change.set_incident_id(incident.id);
  change.mutable_closed()->mutable_merged_incident_ids()->Assign(merged_ids.begin(),
                                                                 merged_ids.end());
  store_snapshot(view, *change.mutable_closed());
  uint64_t alert_time_us = 0;
  for (const IncidentRecord* record : catalog_.get_records(incident)) {
    alert_time_us = std::max(alert_time_us, record->get_latest_repeat_time_us());
  }
  change.mutable_closed()->set_known_alert_time_us(alert_time_us);
  return change;
}

void IncidentService::close_incident(const std::string& id, const std::string& actor,
                                     ChangeCallback on_done) {
  const auto incident = check_membership().and_then([&] { return find_incident(id); });
  if (!incident) return post_result(std::move(on_done), tl::unexpected(incident.error()));
  const std::string closed_id = (*incident)->id;
  auto reply = [closed_id, on_stored = make_reply(closed_id, std::move(on_done))](
                   const Result<int>& copy_count) {
    if (copy_count) return on_stored(copy_count);
    on_stored(make_error(ErrorCode::kUnavailable,
                         "the limits of incident {} are being withdrawn, but this replica could "
                         "not store the close: {}",
                         closed_id, copy_count.error().message));
  };
  if ((*incident)->closure) return log_.flush(std::move(reply));
  wire::IncidentEvent change = build_close(**incident);
  if (actor != kSystemActor) {
    for (const IncidentRecord* target : catalog_.get_targets(**incident)) {
      detector_holds_.add_held_floods(*target, supervisor_.find_replica(target->id),
                                      *change.mutable_closed());
    }
  }
  const wire::Event event = make_event(std::move(change), actor);
  if (actor != kSystemActor) pending_closes_.try_emplace(closed_id, loop_.now(), event);
  log_.append_with_retry(event, [=, this](const Result<int>& copy_count) {
    if (!copy_count) handle_event(event);
    pending_closes_.erase(closed_id);
    reply(copy_count);
  });
}

void IncidentService::set_tolerated_rate(const std::string& id, PacketRate rate,
                                         const std::string& actor, ChangeCallback on_done,
                                         std::optional<TimePoint> arrival_time) {
  const auto incident =
      validate_rate("tolerated_pps", rate).and_then([&] { return find_open_incident(id); });
  if (!incident) return post_result(std::move(on_done), tl::unexpected(incident.error()));
  wire::IncidentEvent change;
  change.set_incident_id((*incident)->id);
  change.set_tolerated_pps(rate.pps);
  record_delayed_decision(std::move(change), actor, std::move(on_done), arrival_time);
}

void IncidentService::set_link_override(const std::string& id, const LinkOverride& choice,
                                        const std::string& actor, ChangeCallback on_done,
                                        std::optional<TimePoint> arrival_time) {
  const auto incident = find_open_incident(id);
  const Result<> validity = incident.and_then(
      [&](const IncidentRecord* record) { return validate_override(*record, choice); });
  if (!validity) return post_result(std::move(on_done), tl::unexpected(validity.error()));
  wire::IncidentEvent change;
  change.set_incident_id((*incident)->id);
  *change.mutable_link_override() = choice;
  record_delayed_decision(std::move(change), actor, std::move(on_done), arrival_time);
}

Result<> IncidentService::validate_override(const IncidentRecord& incident,
                                            const LinkOverride& choice) const {
  BIFROST_TRY(validate_name(choice.link()));
  if (choice.has_rate_pps()) BIFROST_TRY(validate_rate("rate_pps", PacketRate{choice.rate_pps()}));
  if (choice.mode() == LinkOverride::MODE_AUTOMATIC) return {};
  if (roster_.get()->find_member(Asn{choice.asn()}) == nullptr) {
    return make_input_error("{} is not a member of the alliance", Asn{choice.asn()});
  }
  for (const IncidentRecord* target : catalog_.get_targets(incident)) {
    const IncidentReplica* replica = supervisor_.find_replica(target->id);
    if (replica == nullptr || !replica->has_driver_without_overrides()) continue;
    return make_error(ErrorCode::kUnavailable,
                      "the driver of incident {} runs a release before 0.4.0, which ignores "
                      "overrides; upgrade or stop that replica",
                      incident.id);
  }
  if (catalog_.get_link_overrides(incident).size() >= kMaxLinkOverrideCount) {
    return make_input_error("incident {} already has {} link overrides", incident.id,
                            kMaxLinkOverrideCount);
  }
  return {};
}

void IncidentService::set_prefix_settings(std::vector<PrefixSettings> entries) {
  supervisor_.set_prefix_settings(std::move(entries));
  schedule_update(0s);
}

Result<size_t> IncidentService::add_samples(const std::string& id, const SampleSet& samples) {
  BIFROST_ASSIGN(const IncidentRecord* incident, find_open_incident(id));
  for (const IncidentRecord* target : catalog_.get_targets(*incident)) {
    offer_samples(*target, samples);
  }
  return select_usable_samples(samples, incident->filter, loop_.now()).samples.size();
}

void IncidentService::offer_samples(const IncidentRecord& incident, const SampleSet& samples) {
  const SampleSet usable = select_usable_samples(samples, incident.filter, loop_.now());
  supervisor_.get_replica(incident.id).offer_samples(usable);
}

void IncidentService::add_flow_samples(const SampleSet& samples) {
  recent_flow_samples_.add_samples(samples);
  for (const IncidentRecord* incident : catalog_.get_targets()) {
    offer_samples(*incident, samples);
  }
}

Result<IncidentView> IncidentService::get_incident(const std::string& id) const {
  BIFROST_ASSIGN(const IncidentRecord* incident, find_incident(id));
  return build_view(*incident, true);
}

std::vector<IncidentView> IncidentService::list_incidents() const {
  std::vector<const IncidentRecord*> incidents = catalog_.get_open_primaries();
  std::ranges::stable_sort(incidents, std::greater<>{}, &IncidentRecord::opened_at);
  std::ranges::copy(catalog_.get_closed_primaries(kMaxListedClosedIncidents),
                    std::back_inserter(incidents));
  std::vector<IncidentView> views;
  views.reserve(incidents.size());
  for (const IncidentRecord* incident : incidents) views.push_back(build_view(*incident, false));
  return views;
}

Result<const IncidentRecord*> IncidentService::find_incident(const std::string& id) const {
  if (const IncidentRecord* incident = catalog_.find_primary(id)) return incident;
  if (log_.get_state() != HistoryState::kCurrent) {
    return make_error(ErrorCode::kUnavailable,
                      "this replica knows no incident {}, but another replica may have it",
                      quote_text(id));
  }
  return make_error(ErrorCode::kNotFound, "there is no incident {}", quote_text(id));
}

Result<const IncidentRecord*> IncidentService::find_open_incident(const std::string& id) const {
  BIFROST_TRY(check_membership());
  BIFROST_ASSIGN(const IncidentRecord* incident, find_incident(id));
  if (incident->closure) return make_input_error("incident {} is closed", incident->id);
  return incident;
}

IncidentView IncidentService::build_view(const IncidentRecord& incident,
                                         bool includes_history) const {
  IncidentView view = build_stored_view(catalog_, incident);
  supervisor_.fill_view(incident, view, includes_history);
  if (!includes_history) view.rate_history = {};
  for (const IncidentRecord* aggregate : catalog_.find_member_aggregates(incident)) {
    if (catalog_.find_primary(aggregate->id) == &incident) continue;
    IncidentView aggregate_view;
    if (const IncidentReplica* replica = supervisor_.find_replica(aggregate->id))
      replica->fill_view(aggregate_view, false);
    add_missing_limits(aggregate_view.findings, view.findings);
  }
  if (incident.closure && !is_stored(incident.closing_positions)) {
    view.is_closing = true;
    view.closed_at.reset();
  }
  set_displayed_vector(catalog_, incident, view);
  PrefixSettings prefix = resolve_prefix_settings(get_prefix_settings(), view.filter.destination);
  view.capacity = prefix.capacity;
  view.exempt_sources = std::move(prefix.exempt_sources);
  if (const auto rate = catalog_.get_tolerated_rate(incident)) {
    view.findings.set_tolerated_pps(rate->pps);
  }
  return view;
}

wire::Event IncidentService::make_event(wire::IncidentEvent change,
                                        const std::string& actor) const {
  wire::Event event;
  event.set_actor(actor);
  event.set_unix_ms(to_unix_ms(loop_.wall_now()));
  *change.mutable_writer_clock() = make_writer_clock(transport_.get_local_node().name, loop_);
  *event.mutable_incident() = std::move(change);
  return event;
}

void IncidentService::record_system_change(wire::IncidentEvent change, const std::string& actor) {
  wire::Event event = make_event(std::move(change), actor);
  handle_event(event);
  log_.append_with_retry(std::move(event), nullptr);
}

void IncidentService::record_decision(wire::IncidentEvent change, const std::string& actor,
                                      ChangeCallback on_done) {
  EventLog::AppendCallback reply = make_reply(change.incident_id(), std::move(on_done));
  log_.append(make_event(std::move(change), actor), std::move(reply));
}

void IncidentService::record_delayed_decision(wire::IncidentEvent change, const std::string& actor,
                                              ChangeCallback on_done,
                                              std::optional<TimePoint> arrival_time) {
  auto record_change = [this, change = std::move(change), actor, on_done = std::move(on_done),
                        arrival_time] {
    const Result<> validity = delayed_alerts_.check_change(change, arrival_time);
    if (!validity) return post_result(on_done, tl::unexpected(validity.error()));
    delayed_alerts_.record_arrival(change, arrival_time);
    record_decision(change, actor, on_done);
  };
  if (!delayed_alerts_.needs_history(arrival_time)) return record_change();
  delayed_alerts_.wait_for_history(std::move(record_change));
}

EventLog::AppendCallback IncidentService::make_reply(const std::string& id,
                                                     ChangeCallback on_done) {
  return [this, id, on_done = std::move(on_done)](const Result<int>& copy_count) {
    if (!on_done) return;
    if (!copy_count) return on_done(tl::unexpected(copy_count.error()));
    on_done(
        find_incident(id).and_then([&](const IncidentRecord* incident) -> Result<IncidentChange> {
          IncidentChange change{build_view(*incident, false), false, *copy_count};
          if (is_stored(incident->opening_positions) && !change.incident.is_closing) return change;
          return make_error(ErrorCode::kUnavailable,
                            "this replica has not stored all changes of incident {} yet",
                            incident->id);
        }));
  };
}

void IncidentService::post_result(ChangeCallback on_done, Result<IncidentChange> result) {
  if (!on_done) return;
  loop_.post([on_done = std::move(on_done), result = std::move(result)] { on_done(result); });
}

void IncidentService::handle_event(const wire::Event& event) {
  if (!event.has_incident()) return;
  catalog_.apply_event(event);
  detector_holds_.apply_event(event);
  const wire::IncidentEvent& change = event.incident();
  const bool is_local = change.writer_clock().replica_name() == transport_.get_local_node().name;
  delayed_alerts_.apply_event(event, is_local);
  if (change.has_opened() || change.has_repeated_alert()) {
    const WallTime time = from_unix_ms(event.unix_ms());
    if (!is_local) remote_alert_times_[change.incident_id()] = time;
    stored_alert_times_[change.incident_id()].add_alert({time, change.writer_clock()}, is_local,
                                                        loop_);
  }
  if (event.incident().has_closed()) {
    const auto pending = pending_closes_.extract(event.incident().incident_id());
    supervisor_.withdraw_limits(event,
                                pending ? std::optional(pending.mapped().first) : std::nullopt);
  }
  schedule_update(0s);
}

// An alert at another replica keeps the incident active too.
void IncidentService::record_remote_alerts() {
  for (const auto& [id, time] : std::exchange(remote_alert_times_, {})) {
    const IncidentRecord* target = catalog_.find_target(id);
    if (target == nullptr) continue;
    IncidentReplica& replica = supervisor_.get_replica(target->id);
    replica.set_unshared_opening(false);
    if (loop_.wall_now() - time < kMaxRemoteAlertAge) replica.record_alert();
  }
}

void IncidentService::update_stored_alert_times() {
  std::erase_if(stored_alert_times_, [&](const auto& element) {
    const IncidentRecord* primary = catalog_.find_primary(element.first);
    return primary == nullptr || primary->closure;
  });
  const ReplicaClocks clocks = read_replica_clocks();
  for (auto& [id, times] : stored_alert_times_) times.apply_clocks(clocks);
  // Only a third replica can have closed a duplicate without knowing of another replica's alert.
  const bool has_third_replica = get_replica_count() > 2;
  for (const IncidentRecord* target : catalog_.get_targets()) {
    std::set<std::string> ids = catalog_.get_served_ids(*target);
    ids.insert(target->id);
    std::optional<TimePoint> latest_time;
    for (const std::string& id : ids) {
      // The opening of an aggregate is no alert.
      if (catalog_.find_record(id)->is_aggregate) continue;
      const auto bound = stored_alert_times_.find(id);
      const TimePoint time = bound == stored_alert_times_.end()
                                 ? loop_.now()
                                 : bound->second.get_upper_bound(has_third_replica);
      latest_time = std::max(latest_time.value_or(time), time);
    }
    supervisor_.get_replica(target->id).set_stored_alert_time(latest_time);
  }
}

void IncidentService::schedule_update(Duration delay) {
  const TimePoint time = loop_.now() + delay;
  if (update_time_ && *update_time_ <= time) return;
  update_time_ = time;
  update_timer_ = loop_.schedule(delay, [this] { update_incidents(); });
}

void IncidentService::update_incidents() {
  static auto& open_gauge = get_gauge("incidents_open", "Open incidents.");
  update_time_.reset();
  apply_stalled_closes();
  update_history();
  close_duplicates();
  record_remote_alerts();
  update_stored_alert_times();
  for (wire::IncidentEvent& snapshot : supervisor_.collect_snapshots()) {
    log_.append(make_event(std::move(snapshot), kSystemActor), nullptr);
  }
  supervisor_.update_replicas();
  reply_to_alerts();
  for (const IncidentRecord* incident : std::vector(catalog_.get_open_primaries())) {
    close_if_idle(*incident);
  }
  const AggregateSplit split = aggregator_.split_aggregates();
  for (const std::string& id : split.host_ids) separate_from_aggregates(id);
  for (const Aggregate& aggregate : split.aggregates) open_aggregate(aggregate);
  for (wire::IncidentEvent& retirement : aggregator_.find_retirements()) {
    spdlog::info("incident {}: retiring the aggregate", retirement.incident_id());
    record_system_change(std::move(retirement));
  }
  for (const Aggregate& aggregate : aggregator_.find_capacity_aggregates()) {
    open_aggregate(aggregate);
  }
  end_detector_holds();
  detector_holds_.send_changed_holds();
  std::erase_if(recent_repeats_, [&](const auto& element) {
    return loop_.now() - element.second.first >= kRepeatedAlertInterval;
  });
  open_gauge.Set(catalog_.get_open_primaries().size());
  if (!catalog_.get_open_primaries().empty() || !pending_alerts_.empty() ||
      !detector_holds_.is_empty() || is_catching_up()) {
    schedule_update(kUpdateInterval);
  }
}

void IncidentService::end_detector_holds() {
  if (is_catching_up()) return;
  for (wire::IncidentEvent& change : detector_holds_.remove_ended_holds()) {
    record_system_change(std::move(change));
  }
}

void IncidentService::close_if_idle(const IncidentRecord& incident) {
  const Duration idle_duration = supervisor_.find_idle_duration(incident).value_or(0s);
  if ((idle_duration > kIdleTimeout || aggregator_.has_ended(incident)) &&
      idle_ids_.insert(incident.id).second) {
    spdlog::info("incident {}: closing after {:.0f} s without a flood or a limit", incident.id,
                 to_seconds(idle_duration));
    close_incident(incident.id, kSystemActor,
                   [this, id = incident.id](const auto& /*result*/) { idle_ids_.erase(id); });
  }
}

}  // namespace bifrost
