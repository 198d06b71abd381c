#include "incident/incident_supervisor.h"

#include "common/protocol_limits.h"
#include "incident/driver_report.h"

namespace bifrost {
namespace {

// A report may overtake its incident's opening event by this long.
constexpr Duration kUnknownIncidentTimeout = 30s;
constexpr size_t kMaxReplicaCount = 16384;
// A new alert is acted on even during the replica's first catch-up.
constexpr Duration kNewIncidentAge = 3s;
// An alert shows a flood for this long. One host of a flooded prefix may receive too few packets
// for its own driver to find a flood.
constexpr Duration kAlertValidity = 10s;
// Time for the events that a partition held back to arrive and be stored.
constexpr Duration kReplicaSettleTime = 2s;

}  // namespace

IncidentSupervisor::IncidentSupervisor(const DriverEnvironment& environment, Transport& transport,
                                       const EventLog& log, const IncidentCatalog& catalog,
                                       std::function<void()> on_findings)
    : environment_(environment),
      loop_(environment.loop),
      transport_(transport),
      log_(log),
      catalog_(catalog),
      on_findings_(std::move(on_findings)),
      replica_set_(transport, environment.roster),
      closer_(loop_, environment.requester, [this](const std::string& id, Asn asn) {
        const IncidentRecord* primary = catalog_.find_primary(id);
        if (primary != nullptr && replicas_.contains(primary->id)) {
          get_replica(primary->id).mark_limits_withdrawn(id, asn);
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
  transfer_merged_drivers();
  remove_unused_replicas();
  for (const IncidentRecord* incident : std::vector(catalog_.get_open_primaries())) {
    IncidentReplica& replica = get_replica(incident->id);
    if (replica.has_completed_round() && is_isolated(incident->id)) {
      reconnection_deadline_ = loop_.now() + kReplicaSettleTime;
    }
    // A replica that cannot catch up resumes its stored incidents, because every enforcer rejects
    // the orders of a closed one. The sender of a refused alert has used another replica.
    const bool may_resume =
        catalog_.is_verified(*incident) || !catalog_.has_only_refused_alerts(*incident);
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
    const IncidentRecord* primary = catalog_.find_primary(merged->first);
    if (driver == nullptr || primary == nullptr || primary->id == merged->first ||
        primary->closure ||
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
    if (primary->closure) replica->stop_driving();
    if (primary->id != id) {
      default_alert_time_ = std::max(default_alert_time_, replica->get_alert_time());
    }
    return primary->id != id || (primary->closure && listed.size() == kMaxListedClosedIncidents &&
                                 primary->closure->order < listed.back()->closure->order);
  });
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
  if (replica_set_.get_other_names().empty() || replica_set_.has_responsive_replica()) {
    return std::nullopt;
  }
  const IncidentReplica* replica = find_replica(incident.id);
  return std::max(default_alert_time_, replica ? replica->get_alert_time() : TimePoint::min());
}

void IncidentSupervisor::withdraw_limits(const wire::Event& closing_event,
                                         std::optional<TimePoint> operator_close_time) {
  const std::string& id = closing_event.incident().incident_id();
  const auto& merged_ids = closing_event.incident().closed().merged_incident_ids();
  const auto replica = replicas_.find(id);
  // An old event is being replayed from the disk or from another replica.
  if (replica == replicas_.end() &&
      loop_.wall_now() - from_unix_ms(closing_event.unix_ms()) > kMaxRuleLifetime) {
    return;
  }
  std::set<std::string> leased_ids{id};
  if (replica != replicas_.end()) {
    replica->second->stop_driving();
    for (const auto& lease : replica->second->get_reported_findings().limits()) {
      leased_ids.insert(lease.status().incident_id());
    }
  }
  std::vector<std::string> ids{id};
  ids.insert(ids.end(), merged_ids.begin(), merged_ids.end());
  std::ranges::stable_partition(ids, [&](const auto& each) { return leased_ids.contains(each); });
  std::map<std::string, std::optional<TimedFilter>> operator_closes;
  const IncidentRecord* primary = catalog_.find_primary(id);
  if (operator_close_time && primary != nullptr && !primary->sole_member) {
    operator_closes[id] = {primary->filter, *operator_close_time};
  }
  for (const std::string& closed_id : ids) {
    closer_.withdraw_leases(closed_id, operator_closes[closed_id]);
  }
}

bool IncidentSupervisor::is_isolated(const std::string& id) const {
  const IncidentReplica* replica = find_replica(id);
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
         replica->get_reported_findings().limits().empty();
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
  const auto replica = replicas_.find(id);
  return replica == replicas_.end() ? nullptr : replica->second.get();
}

IncidentSettings IncidentSupervisor::build_settings(const IncidentRecord& incident) const {
  PrefixSettings prefix = resolve_prefix_settings(prefix_settings_, incident.filter.destination);
  MemberScope members{incident.sole_member};
  for (const IncidentRecord* aggregate : catalog_.find_member_aggregates(incident)) {
    members.excluded_members.insert(*aggregate->sole_member);
  }
  return {.id = incident.id,
          .filter = incident.filter,
          .merged_ids = catalog_.get_merged_ids(incident),
          .observed_rate = incident.alert->value.observed_rate,
          .tolerated_rate = catalog_.get_tolerated_rate(incident),
          .latest_alert_time = find_latest_alert_time(incident),
          .link_overrides = catalog_.get_link_overrides(incident),
          .capacity = prefix.capacity,
          .exempt_sources = std::move(prefix.exempt_sources),
          .members = std::move(members)};
}

DriverCallbacks IncidentSupervisor::build_callbacks(const std::string& id) {
  DriverCallbacks callbacks;
  callbacks.on_findings = on_findings_;
  callbacks.is_suspended = [this, id, creation_time = loop_.now()] {
    const IncidentRecord* primary =
        suspended_ids_.contains(id) ? catalog_.find_primary(id) : nullptr;
    if (primary != nullptr && catalog_.has_only_refused_alerts(*primary)) {
      return true;
    }
    return loop_.now() - creation_time > kNewIncidentAge && log_.is_starting();
  };
  // After an isolation, members may answer before the replica that has closed a duplicate does.
  callbacks.may_lack_close = [this] {
    return loop_.now() < reconnection_deadline_ && log_.get_state() != HistoryState::kCurrent;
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
  } else if (const auto batch = SampleBatchView::create(message.samples().samples())) {
    const TimeEstimate reference = peer->to_local_time(message.samples().reference());
    const SampleSet samples{batch->get_samples(reference.time),
                            batch->get_window_before() + reference.error,
                            batch->get_window_after() + reference.error};
    get_replica(primary != nullptr ? primary->id : id)
        .queue_samples(samples, message.samples().omitted_count());
  }
}

}  // namespace bifrost
