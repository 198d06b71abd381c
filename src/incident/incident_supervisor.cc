#include "incident/incident_supervisor.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "incident/findings/driver_report.h"
#include "incident/findings/lease_lists.h"
#include "incident/findings/merged_findings.h"
#include "incident/findings/stored_findings.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

// A report may overtake its incident's opening event by this long.
constexpr Duration kUnknownIncidentTimeout = 30s;
constexpr size_t kMaxReplicaCount = 16384;
// A new alert is acted on even during the replica's first catch-up.
constexpr Duration kNewIncidentAge = 3s;
// Time for the events that a partition held back to arrive and be stored.
constexpr Duration kReplicaSettleTime = 2s;
// Longer than the interval between the rounds that show a flood without a limit.
constexpr Duration kMinIdleDuration = 40s;
// Time for the hosts' drivers to order their rules at the members that accepted their aggregate.
constexpr Duration kHandoverDuration = 10s;

}  // namespace

IncidentSupervisor::IncidentSupervisor(const DriverEnvironment& environment, Transport& transport,
                                       const EventLog& log, const IncidentCatalog& catalog,
                                       SettingsVersionTracker& settings_versions,
                                       std::function<void()> on_findings)
    : environment_(environment),
      loop_(environment.loop),
      transport_(transport),
      log_(log),
      catalog_(catalog),
      settings_versions_(settings_versions),
      on_findings_(std::move(on_findings)),
      replica_set_(transport, environment.roster),
      closer_(loop_, environment.requester,
              [this](const std::string& id, Asn asn, const wire::OrderAnswer& answer) {
                const IncidentRecord* primary = catalog_.find_primary(id);
                if (primary != nullptr && replicas_.contains(primary->id)) {
                  get_replica(primary->id).mark_limits_withdrawn(id, asn, answer);
                  findings_recorder_.add_final_counts(primary->id, asn, answer);
                  on_findings_();
                }
              }) {
  transport.set_handler(wire::Envelope::kIncidentSync,
                        [this](const NodeId& sender, wire::Envelope& envelope) {
                          handle_message(sender, *envelope.mutable_incident_sync());
                        });
}

void IncidentSupervisor::update_replicas() {
  const bool is_catching_up = log_.get_state() == HistoryState::kCatchingUp;
  if (is_catching_up || !replica_set_.has_responsive_replica()) last_isolation_time_ = loop_.now();
  if (loop_.now() - last_isolation_time_ > kReplicaSettleTime) suspended_ids_.clear();
  if (replica_set_.has_responsive_replica()) default_alert_time_ = loop_.now();
  view_cache_.remove_expired_views();
  transfer_merged_drivers();
  remove_unused_replicas();
  for (const IncidentRecord* incident : std::vector(catalog_.get_targets())) {
    IncidentReplica& replica = get_replica(incident->id);
    if (replica.has_completed_round() && is_isolated(incident->id)) {
      reconnection_deadline_ = loop_.now() + kReplicaSettleTime;
    }
    // A replica that cannot catch up resumes its stored incidents, because every enforcer rejects
    // the orders of a closed one. The sender of a refused alert has used another replica.
    const bool may_resume = catalog_.is_verified(*incident) ||
                            !catalog_.has_only_refused_alerts(*catalog_.find_primary(incident->id));
    if (replica.get_driver() != nullptr || (may_resume && !log_.is_starting())) {
      replica.update_role(build_settings(*incident), false);
    }
  }
}

// An alert that waited at a frozen replica may outrank the duplicate that has done all the work.
// So may one that start_driving() left without a driver.
void IncidentSupervisor::transfer_merged_drivers() {
  for (auto next = replicas_.begin(); next != replicas_.end();) {
    const auto merged = next++;
    const IncidentDriver* driver = merged->second->get_driver();
    const IncidentRecord* primary = catalog_.find_target(merged->first);
    if (driver == nullptr || primary == nullptr || primary->id == merged->first ||
        primary->filter.destination != driver->get_settings().filter.destination) {
      continue;
    }
    const IncidentReplica* current = find_replica(primary->id);
    const bool is_ahead = merged->second->has_completed_round() &&
                          (current == nullptr || !current->has_completed_round());
    // Right after an isolation, the report of the primary's driver may not have arrived.
    const bool lacks_driver = loop_.now() - last_isolation_time_ > kReplicaSettleTime &&
                              (current == nullptr || !current->has_known_driver());
    if (!is_ahead && !lacks_driver) continue;
    std::unique_ptr<IncidentReplica>& replica = replicas_[primary->id];
    if (replica) default_alert_time_ = std::max(default_alert_time_, replica->get_alert_time());
    replica = std::move(merged->second);
    replicas_.erase(merged);
    replica->change_incident(primary->id, build_callbacks(primary->id));
  }
}

void IncidentSupervisor::remove_unused_replicas() {
  const auto listed = catalog_.get_closed_primaries(kMaxListedClosedIncidents);
  std::erase_if(replicas_, [&](const auto& element) {
    const auto& [id, replica] = element;
    const IncidentRecord* primary = catalog_.find_primary(id);
    if (primary == nullptr) {
      replica->stop_driving();
      return loop_.now() - replica->get_report_time() > kUnknownIncidentTimeout;
    }
    if (!primary->closure && catalog_.find_target(id) == catalog_.find_record(id)) return false;
    if (const IncidentRecord* record = catalog_.find_record(id);
        record->is_retired && !primary->closure) {
      drain_retired_driver(*record, *replica);
      return false;
    }
    replica->stop_driving();
    if (primary->id != id) {
      default_alert_time_ = std::max(default_alert_time_, replica->get_alert_time());
    }
    // A record that another target serves keeps its named entries.
    if (!primary->closure) return !has_named_entry(replica->get_reported_findings());
    return primary->id != id || (listed.size() == kMaxListedClosedIncidents &&
                                 primary->closure->version < listed.back()->closure->version);
  });
  std::erase_if(retirement_times_, [&](const auto& element) {
    const IncidentReplica* replica = find_replica(element.first);
    return replica == nullptr || replica->get_driver() == nullptr;
  });
}

// No replica takes this over, because the leases expire by themselves.
void IncidentSupervisor::drain_retired_driver(const IncidentRecord& record,
                                              IncidentReplica& replica) {
  if (replica.get_driver() == nullptr) return;
  const Duration age =
      loop_.now() - retirement_times_.try_emplace(record.id, loop_.now()).first->second;
  if (!has_pending_or_held_limit(replica.get_driver()->get_findings()) || age > kMaxRuleLifetime) {
    return replica.stop_driving();
  }
  IncidentSettings settings = build_settings(record);
  settings.members.only_withdraws = record.refusing_members.empty() || age > kHandoverDuration;
  replica.update_role(std::move(settings), false);
}

// A sender repeats its alert here when another replica acknowledges slowly. A second first round
// would double the incident's load just when the alliance is slow.
void IncidentSupervisor::start_driving(const IncidentRecord& incident) {
  const auto original = std::ranges::find_if(replicas_, [&](const auto& element) {
    const auto& [id, replica] = element;
    return catalog_.find_primary(id) == nullptr && replica->is_driven_remotely(incident.filter);
  });
  IncidentReplica& replica = get_replica(incident.id);
  if (original != replicas_.end()) replica.expect_driver_of(*original->second);
  replica.update_role(build_settings(incident), original == replicas_.end());
}

std::optional<TimePoint> IncidentSupervisor::find_latest_alert_time(
    const IncidentRecord& incident) const {
  const IncidentReplica* replica = find_replica(incident.id);
  // The replica that closed a duplicate may respond again, but with an empty disk.
  if (replica != nullptr && replica->has_unshared_opening()) return replica->get_alert_time();
  // The stored refusal shows the same after a restart.
  if (incident.is_refused && catalog_.get_served_ids(incident).empty()) {
    WallTime time = incident.opened_at;
    if (const TargetEntry* alert = catalog_.find_latest_alert(incident))
      time = std::max(time, from_unix_ms(alert->value.alert().unix_ms()));
    const Duration age = std::max<Duration>(loop_.wall_now() - time - kMaxClockSkew, 0s);
    return std::max(loop_.now() - age, replica ? replica->get_alert_time() : TimePoint::min());
  }
  if (replica_set_.get_other_names().empty() || replica_set_.has_responsive_replica()) {
    return std::nullopt;
  }
  TimePoint time =
      std::max(default_alert_time_, replica ? replica->get_alert_time() : TimePoint::min());
  if (!incident.sole_member) return time;
  // The hosts of such an aggregate keep their replicas, which have recorded their alerts.
  for (const std::string& id : catalog_.get_served_ids(incident)) {
    if (const IncidentReplica* host = find_replica(id))
      time = std::max(time, host->get_alert_time());
  }
  return time;
}

void IncidentSupervisor::withdraw_limits(const IncidentRecord& closed_record,
                                         std::optional<TimePoint> operator_close_time) {
  const std::string& id = closed_record.id;
  const std::set<std::string>& merged_ids = closed_record.closed_merged_ids;
  const auto replica = replicas_.find(id);
  // An old close is being loaded from the disk or from another replica.
  if (replica == replicas_.end() &&
      loop_.wall_now() - closed_record.closure->value.time > kMaxRuleLifetime) {
    return;
  }
  std::optional<TimedFilter> operator_close;
  const IncidentRecord* primary = catalog_.find_primary(id);
  // The members would take an incident that the operator has left open for a duplicate. Those
  // before release 0.5.0 compare packets instead of targets.
  const auto is_covered = [&](const IncidentRecord* record) {
    return contains(primary->filter, record->filter);
  };
  if (operator_close_time && primary != nullptr && !primary->sole_member &&
      std::ranges::none_of(catalog_.get_open_records(), is_covered)) {
    operator_close = {primary->filter, *operator_close_time};
  }
  const auto is_driven_here = [&](const std::string& closed_id) {
    return replicas_.contains(closed_id) && get_replica(closed_id).get_driver() != nullptr;
  };
  const bool is_standby = !operator_close_time && !is_driven_here(id) &&
                          std::ranges::none_of(merged_ids, is_driven_here);
  closer_.withdraw_leases(id, false, operator_close, is_standby);
  std::map<std::pair<Asn, std::string>, std::vector<std::string>> holders;
  const auto stop_replica = [&](const std::string& closed_id) {
    if (!replicas_.contains(closed_id)) return;
    IncidentReplica& closed = get_replica(closed_id);
    closed.stop_driving();
    for (const auto* lease : list_all_leases(closed.get_reported_findings())) {
      const std::string& lease_incident_id = lease->status().incident_id();
      const IncidentRecord* record = catalog_.find_record(lease_incident_id);
      if (record != nullptr && record->closure) {
        holders.try_emplace({Asn{lease->asn()}, lease_incident_id});
      }
      // An unknown id may be invented, or of a wider incident, so only its leases are withdrawn.
      // After a close that arrives late, they may be those of a newer incident.
      if (record == nullptr && operator_close_time && !lease_incident_id.empty() &&
          !lease->status().lease_id().empty()) {
        holders[{Asn{lease->asn()}, lease_incident_id}].push_back(lease->status().lease_id());
      }
    }
  };
  stop_replica(id);
  for (const std::string& merged_id : merged_ids) {
    stop_replica(merged_id);
    closer_.withdraw_leases(merged_id, true, std::nullopt, is_standby);
  }
  for (auto& [holder, lease_ids] : holders) {
    closer_.withdraw_member_leases(holder.second, holder.first, std::move(lease_ids), is_standby);
  }
}

bool IncidentSupervisor::is_steady() const {
  return !has_final_counts() && retirement_times_.empty() && suspended_ids_.empty() &&
         std::ranges::all_of(catalog_.get_targets(), [&](const IncidentRecord* target) {
           const IncidentReplica* replica = find_replica(target->id);
           return replica != nullptr && replica->is_steady();
         });
}

bool IncidentSupervisor::is_isolated(const std::string& id) const {
  const IncidentRecord* target = catalog_.find_target(id);
  const IncidentReplica* replica = find_replica(target != nullptr ? target->id : id);
  const IncidentDriver* driver = replica == nullptr ? nullptr : replica->get_driver();
  return driver != nullptr && !driver->has_contact() && !replica_set_.get_other_names().empty() &&
         !replica_set_.has_responsive_replica();
}

bool IncidentSupervisor::is_flooded(const IncidentRecord& incident) const {
  const IncidentReplica* replica = find_replica(incident.id);
  return incident.is_newer_than(kAlertValidity, loop_) ||
         (replica != nullptr && (replica->get_reported_findings().is_flooded() ||
                                 replica->get_alert_time() > loop_.now() - kAlertValidity));
}

bool IncidentSupervisor::is_idle(const IncidentRecord& incident) const {
  const IncidentReplica* replica = find_replica(incident.id);
  return replica != nullptr && replica->has_completed_round() && !is_flooded(incident) &&
         replica->get_flood_time() < loop_.now() - kMinIdleDuration &&
         !has_pending_or_held_limit(replica->get_reported_findings());
}

std::optional<Duration> IncidentSupervisor::find_idle_duration(
    const IncidentRecord& primary) const {
  TimePoint activity_time = TimePoint::min();
  bool is_first_target = true;
  for (const IncidentRecord* record : catalog_.get_records(primary)) {
    const IncidentReplica* replica = find_replica(record->id);
    if (replica != nullptr) activity_time = std::max(activity_time, replica->get_activity_time());
    if (catalog_.find_target(record->id) != record) continue;
    // Such an aggregate holds the target's limit, which hides its flood.
    for (const IncidentRecord* aggregate : catalog_.find_member_aggregates(*record)) {
      if (const IncidentReplica* holder = find_replica(aggregate->id)) {
        activity_time = std::max(activity_time, holder->get_activity_time());
      }
    }
    if (replica == nullptr || !replica->has_healthy_driver() ||
        (std::exchange(is_first_target, false) && replica->get_driver() == nullptr)) {
      return std::nullopt;
    }
  }
  return loop_.now() - std::max(activity_time, creation_time_);
}

bool IncidentSupervisor::awaits_findings(const IncidentRecord& primary) const {
  constexpr Duration kFirstFindingsTimeout = 10s;  // Covers a takeover and its first round.
  const Duration uptime = loop_.now() - creation_time_;
  if (primary.closure || uptime > kFirstFindingsTimeout ||
      primary.opened_at > loop_.wall_now() - uptime) {
    return false;
  }
  const IncidentReplica* replica = find_replica(primary.id);
  return replica == nullptr || !replica->has_completed_round();
}

void IncidentSupervisor::fill_view(const IncidentRecord& primary, IncidentView& view,
                                   bool includes_history) const {
  if (primary.closure) {
    // Only the registers have survived.
    if (!primary.final_state && primary.snapshots.empty()) mark_findings_unknown(primary, view);
    if (const IncidentReplica* own = find_replica(primary.id))
      own->show_unconfirmed_limits(view.findings);
    return;
  }
  if (!includes_history && view_cache_.fill_view(view)) return;
  const std::vector<const IncidentRecord*> records = catalog_.get_records(primary);
  merge_findings(records, view, includes_history);
  if (!includes_history) view_cache_.add_view(view, records.size());
}

// The first of `records` is the primary.
void IncidentSupervisor::merge_findings(std::span<const IncidentRecord* const> records,
                                        IncidentView& view, bool includes_history) const {
  const IncidentRecord& primary = *records.front();
  if (const IncidentReplica* own = find_replica(primary.id)) own->fill_view(view, includes_history);
  add_stored_findings(primary, view, includes_history);
  const bool is_target = catalog_.find_target(primary.id) == &primary;
  std::vector<TargetView> parts;
  for (const IncidentRecord* record : records | std::views::drop(1)) {
    const IncidentReplica* replica = find_replica(record->id);
    if (replica == nullptr &&
        (record->snapshots.empty() || record->filter.destination == primary.filter.destination)) {
      add_stored_findings(*record, view, includes_history);
      continue;
    }
    TargetView& part = parts.emplace_back();
    if (replica != nullptr) replica->fill_view(part.view, includes_history);
    add_stored_findings(*record, part.view, includes_history);
    part.is_current = catalog_.find_target(record->id) == record;
  }
  merge_target_views(parts, is_target, view);
  view.awaits_findings = awaits_findings(primary);
  if (view.awaits_findings) mark_findings_unknown(primary, view);
}

void IncidentSupervisor::mark_findings_unknown(const IncidentRecord& primary,
                                               IncidentView& view) const {
  const IncidentSettings settings = settings_builder_.build_settings(primary);
  view.findings.set_requester_mode(settings.mode);
  view.findings.set_verdict_policy(settings.verdict_policy);
  view.findings.set_is_offered_unknown(true);
  view.findings.set_is_delivered_unknown(true);
}

IncidentReplica& IncidentSupervisor::get_replica(const std::string& id) {
  auto& replica = replicas_[id];
  if (!replica) {
    replica =
        std::make_unique<IncidentReplica>(environment_, replica_set_, id, build_callbacks(id));
  }
  return *replica;
}

const IncidentReplica* IncidentSupervisor::find_replica(const std::string& id) const {
  return settings_builder_.find_replica(id);
}

IncidentSettings IncidentSupervisor::build_settings(const IncidentRecord& incident) const {
  IncidentSettings settings = settings_builder_.build_settings(incident);
  settings.latest_alert_time = find_latest_alert_time(incident);
  settings.may_lack_override = log_.get_state() != HistoryState::kCurrent;
  settings.settings_version = settings_versions_.build_version(incident);
  return settings;
}

DriverCallbacks IncidentSupervisor::build_callbacks(const std::string& id) {
  DriverCallbacks callbacks;
  callbacks.on_findings = on_findings_;
  callbacks.is_suspended = [this, id, creation_time = loop_.now()] {
    const IncidentRecord* primary = suspended_ids_.empty() ? nullptr : catalog_.find_primary(id);
    if (primary != nullptr && suspended_ids_.contains(primary->id) &&
        catalog_.has_only_refused_alerts(*primary)) {
      return true;
    }
    return loop_.now() - creation_time > kNewIncidentAge && log_.is_starting();
  };
  // After an isolation, members may answer before the replica that has closed a duplicate does.
  callbacks.may_lack_close = [this] {
    return loop_.now() < reconnection_deadline_ && log_.get_state() != HistoryState::kCurrent;
  };
  callbacks.has_pending_first_round = [this] {
    return std::ranges::any_of(replicas_ | std::views::values, [](const auto& replica) {
      return replica->get_driver() != nullptr && !replica->get_driver()->is_impaired().has_value();
    });
  };
  return callbacks;
}

void IncidentSupervisor::handle_message(const NodeId& sender, wire::IncidentSync& message) {
  const std::string& id = message.incident_id();
  const std::optional<PeerStatus> peer = transport_.get_peer_status(sender);
  const IncidentRecord* primary = catalog_.find_primary(id);
  if (!peer || !validate_name(id) || (primary != nullptr && primary->closure) ||
      (primary == nullptr && replicas_.size() >= kMaxReplicaCount)) {
    return;
  }
  if (message.has_report()) {
    get_replica(id).handle_report(sender.name, std::move(*message.mutable_report()));
  } else if (message.has_rate_update()) {
    get_replica(id).handle_rate_update(sender.name, message.rate_update());
  } else if (message.body_case() == wire::IncidentSync::BODY_NOT_SET) {
    get_replica(id).handle_report_request();
  } else if (const auto batch = SampleBatchView::create(message.samples().samples())) {
    const TimeEstimate reference = peer->to_local_time(message.samples().reference());
    const SampleSet samples{batch->get_samples(reference.time),
                            batch->get_window_before() + reference.error,
                            batch->get_window_after() + reference.error};
    const IncidentRecord* target = catalog_.find_target(id);
    get_replica(target != nullptr ? target->id : id)
        .queue_samples(samples, message.samples().omitted_count());
  }
}

}  // namespace bifrost
