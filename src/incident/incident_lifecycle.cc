#include "incident/incident_lifecycle.h"

#include <spdlog/spdlog.h>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "common/text.h"
#include "incident/findings/stored_findings.h"
#include "incident/view_builder.h"

namespace bifrost {
namespace {

constexpr size_t kMaxOpenIncidents = 1024;
// A close that only the members know holds against the detector if a lease is no older than this.
constexpr Duration kMaxHeldCloseAge = 30s;
constexpr Duration kIdleTimeout = 15min;
// The event of a close normally arrives together with its register.
constexpr Duration kCloseEventTimeout = 3s;

}  // namespace

IncidentLifecycle::IncidentLifecycle(const IncidentContext& context,
                                     std::function<bool()> are_enforcers_connected)
    : context_(context),
      loop_(context.loop),
      store_(context.store),
      catalog_(store_.get_catalog()),
      supervisor_(context.supervisor),
      are_enforcers_connected_(std::move(are_enforcers_connected)),
      aggregator_(loop_, context.roster, context.local_node.asn, catalog_, supervisor_),
      verifier_(loop_, store_.get_log(), catalog_, supervisor_) {}

bool IncidentLifecycle::reserve_incident_slot() {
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
  if (catalog_.get_targets(primary).size() == 1) {
    close_incident(primary, kSystemActor, store_.create_version());
    return true;
  }
  // The other destinations of its incident may be flooded.
  wire::IncidentEvent retirement;
  retirement.set_incident_id(oldest->id);
  retirement.mutable_retired();
  store_.apply_system_change(std::move(retirement));
  return true;
}

bool IncidentLifecycle::open_incident(const std::string& id, const Alert& alert, Version version) {
  if (!open_record(id, encode_alert(alert), alert.actor, version)) return false;
  start_driving(id);
  return true;
}

bool IncidentLifecycle::open_record(const std::string& id,
                                    const wire::IncidentEvent::Opened& opened,
                                    const std::string& actor, Version version) {
  wire::IncidentEvent change;
  change.set_incident_id(id);
  *change.mutable_opened() = opened;
  catalog_.mark_record_verified(id);
  unlogged_ids_.insert(id);
  const auto handle_result = [this, id](const Result<int>& copy_count) {
    unlogged_ids_.erase(id);
    if (!copy_count) spdlog::error("incident {}: not stored: {}", id, copy_count.error().message);
    const auto roster = context_.roster.get();
    const Member* member = roster->find_member(context_.local_node.asn);
    const IncidentRecord* target = catalog_.find_target(id);
    if (member != nullptr && std::cmp_less(copy_count.value_or(1), member->managers.size()) &&
        target != nullptr && target->id == id && !target->is_aggregate &&
        catalog_.get_served_ids(*target).empty()) {
      supervisor_.get_replica(id).set_unshared_opening(true);
    }
  };
  store_.apply_change(store_.prepare_change(std::move(change), actor, version), handle_result);
  if (catalog_.find_target(id) == nullptr) return false;
  spdlog::info("incident {}: opened for {} by {}", id, catalog_.find_record(id)->filter,
               quote_text(actor));
  return true;
}

void IncidentLifecycle::start_driving(const std::string& id) {
  const IncidentRecord& target = *catalog_.find_target(id);
  if (target.id != id) return;
  if (const auto filter = aggregator_.find_dense_aggregate(target))
    return open_aggregate({*filter});
  supervisor_.start_driving(target);
  offer_samples(target, recent_flow_samples_.get_samples());
}

void IncidentLifecycle::aggregate_flooded_target(const std::string& id) {
  const IncidentRecord& target = *catalog_.find_target(id);
  if (target.is_aggregate || target.leaves_aggregates) return;
  if (const auto filter = aggregator_.find_dense_aggregate(target)) open_aggregate({*filter});
}

void IncidentLifecycle::open_aggregate(const Aggregate& aggregate) {
  const TrafficFilter& filter = aggregate.filter;
  wire::IncidentEvent::Opened opened =
      encode_alert({.filter = filter, .infers_vector = filter.vector == wire::VECTOR_ANY});
  opened.set_is_aggregate(true);
  opened.set_sole_member_asn(aggregate.sole_member.value_or(Asn{}).value);
  const Version version = store_.create_version();
  const std::string id = derive_incident_id(filter, version);
  if (!open_record(id, opened, kSystemActor, version)) return;
  aggregate.is_part ? separate_from_aggregates(id) : start_driving(id);
}

void IncidentLifecycle::separate_from_aggregates(const std::string& id) {
  spdlog::info("incident {}: its traffic differs from that of its aggregate", id);
  wire::IncidentEvent change;
  change.set_incident_id(id);
  change.set_leaves_aggregates(true);
  store_.apply_system_change(std::move(change));
}

void IncidentLifecycle::update_aggregates() {
  const AggregateSplit split = aggregator_.split_aggregates();
  for (const std::string& id : split.host_ids) separate_from_aggregates(id);
  for (const Aggregate& aggregate : split.aggregates) open_aggregate(aggregate);
  for (wire::IncidentEvent& retirement : aggregator_.find_retirements()) {
    spdlog::info("incident {}: retiring the aggregate", retirement.incident_id());
    store_.apply_system_change(std::move(retirement));
  }
  for (const Aggregate& aggregate : aggregator_.find_capacity_aggregates()) {
    open_aggregate(aggregate);
  }
}

void IncidentLifecycle::offer_samples(const IncidentRecord& target, const SampleSet& samples) {
  const SampleSet usable = select_usable_samples(samples, target.filter, loop_.now());
  supervisor_.get_replica(target.id).offer_samples(usable);
}

void IncidentLifecycle::add_flow_samples(const SampleSet& samples) {
  recent_flow_samples_.add_samples(samples);
  for (const IncidentRecord* target : catalog_.get_targets()) offer_samples(*target, samples);
}

wire::IncidentEvent IncidentLifecycle::build_close(const IncidentRecord& primary) const {
  const std::set<std::string>& merged_ids = catalog_.get_merged_ids(primary);
  wire::IncidentEvent change;
  change.set_incident_id(primary.id);
  change.mutable_closed()->mutable_merged_incident_ids()->Assign(merged_ids.begin(),
                                                                 merged_ids.end());
  store_snapshot(build_incident_view(store_, supervisor_, primary, true), *change.mutable_closed());
  return change;
}

void IncidentLifecycle::close_incident(const IncidentRecord& primary, const std::string& actor,
                                       Version version, std::optional<Duration> silence) {
  const bool is_by_operator = actor != kSystemActor;
  wire::IncidentEvent event = build_close(primary);
  event.mutable_closed()->set_silence_s(silence.value_or(0s) / 1s);
  uint64_t ended_time_us = find_latest_alert_time_us(catalog_, primary);
  if (is_by_operator) {
    for (const IncidentRecord* target : catalog_.get_targets(primary)) {
      if (!silence) break;
      context_.holds.add_held_floods(*target, supervisor_.find_replica(target->id),
                                     *event.mutable_closed());
    }
    // An alert that another replica has dated within the clock skew may be the later command.
    constexpr uint64_t kMaxSkewUs = kMaxClockSkew / 1us;
    ended_time_us = std::max(ended_time_us, std::max(version.time_us, kMaxSkewUs) - kMaxSkewUs);
    operator_close_time_ = loop_.now();
  }
  if (const TargetEntry* previous = catalog_.get_target_table().find_close({primary.filter}))
    ended_time_us = std::max(ended_time_us, previous->value.close().ended_alert_time_us());
  IncidentStore::Change change = store_.prepare_change(std::move(event), actor, version);
  // The hosts of an aggregate with a sole member are other incidents.
  if (!primary.sole_member)
    change.writes.push_back(encode_target_close(primary, ended_time_us, is_by_operator));
  store_.apply_change(std::move(change));
  operator_close_time_.reset();
}

void IncidentLifecycle::close_identifiers(const IncidentRecord& primary) {
  wire::IncidentEvent change = build_close(primary);
  change.mutable_closed()->set_is_learned(true);
  store_.apply_system_change(std::move(change));
}

void IncidentLifecycle::close_rejected_record(const IncidentRecord& record) {
  wire::IncidentEvent event;
  if (catalog_.find_primary(record.id) == &record) event = build_close(record);
  event.set_incident_id(record.id);
  wire::IncidentEvent::Closed& closed = *event.mutable_closed();
  // A merged record may be newer than the close. The members reject the others too.
  closed.clear_merged_incident_ids();
  closed.set_is_learned(true);
  // Only an operator closes a flooded incident. After a restore, the flood may be another one.
  if (const IncidentReplica* replica = supervisor_.find_replica(record.id);
      replica != nullptr && replica->get_lease_time() > loop_.now() - kMaxHeldCloseAge) {
    context_.holds.add_held_floods(record, replica, closed);
  }
  const TargetEntry* alert = catalog_.find_latest_alert(record);
  const bool keeps_alert = alert != nullptr && verifier_.may_follow_close(*alert, record);
  // The time of that close is unknown. The target's close gets the earliest possible version, so
  // that it discards no later setting, and the original one replaces it.
  const Version ended = alert == nullptr || keeps_alert ? record.alert->version : alert->version;
  if (!record.is_aggregate) {
    store_.write_registers({.version = {ended.time_us + 1, ended.writer_id},
                            .writes = {encode_target_close(record, ended.time_us, false)}});
  }
  store_.apply_system_change(std::move(event));
}

void IncidentLifecycle::handle_close(const IncidentRecord& primary) {
  supervisor_.withdraw_limits(primary, operator_close_time_);
  if (!store_.is_writing()) missing_close_times_.try_emplace(primary.id, loop_.now());
  for (const TargetEntry* alert :
       catalog_.get_target_table().list_within(RegisterKind::kAlert, primary.filter.destination)) {
    check_alert_later(*alert);
  }
}

void IncidentLifecycle::handle_target_register(const TargetEntry& entry) {
  may_have_ended_incident_ |= entry.value.has_close();
  if (entry.value.has_alert()) check_alert_later(entry);
}

void IncidentLifecycle::check_alert_later(const TargetEntry& alert) {
  // An incident without a flood would have closed itself by now.
  if (loop_.wall_now() - from_unix_ms(alert.value.alert().unix_ms()) < kIdleTimeout)
    unchecked_alert_keys_.insert(alert.key);
}

void IncidentLifecycle::log_missing_close(const IncidentRecord& primary) {
  if (missing_close_times_.erase(primary.id) == 0 || !primary.closing_positions.empty() ||
      catalog_.find_final_state(primary) == nullptr) {
    return;
  }
  wire::IncidentEvent change = build_close(primary);
  change.mutable_closed()->set_is_learned(true);
  store_.append_event(std::move(change), kSystemActor);
}

void IncidentLifecycle::log_missing_closes() {
  const bool is_current = store_.get_log().get_state() == HistoryState::kCurrent;
  for (const auto& [id, time] : std::map(missing_close_times_)) {
    const IncidentRecord* primary = catalog_.find_record(id);
    if (primary == nullptr || !primary->closing_positions.empty()) {
      missing_close_times_.erase(id);
    } else if (!is_current || loop_.now() - time > kCloseEventTimeout) {
      log_missing_close(*primary);
    }
  }
}

void IncidentLifecycle::reconcile_records() {
  if (store_.get_log().has_caught_up()) catalog_.mark_history_verified();
  // The alert that keeps a target open may still be on its way.
  if (store_.is_catching_up()) return;
  if (std::exchange(may_have_ended_incident_, false)) {
    for (const IncidentRecord* primary : catalog_.find_ended_incidents())
      close_identifiers(*primary);
  }
  reopen_targets();
}

void IncidentLifecycle::verify_records() {
  // The opening of a duplicate changes no register of its target.
  may_have_ended_incident_ = true;
  reconcile_records();
  if (store_.is_catching_up()) return;
  for (const std::string& id : verifier_.find_closed_ids())
    close_rejected_record(*catalog_.find_record(id));
  if (!store_.get_log().has_caught_up()) {
    for (const IncidentRecord* primary :
         verifier_.find_open_incidents(are_enforcers_connected_())) {
      for (const IncidentRecord* record : catalog_.get_records(*primary))
        catalog_.mark_record_verified(record->id);
    }
  }
  reopen_targets();
  log_missing_closes();
  const auto is_forbidden = [this](const IncidentRecord* record) {
    return context_.holds.forbids_record(*record);
  };
  for (const IncidentRecord* primary : std::vector(catalog_.get_open_primaries())) {
    if (is_forbidden(primary) && std::ranges::all_of(catalog_.get_records(*primary), is_forbidden))
      close_identifiers(*primary);
  }
}

// Every replica does this, with the same identifier.
void IncidentLifecycle::reopen_targets() {
  const TargetTable& targets = catalog_.get_target_table();
  for (const std::string& key : std::exchange(unchecked_alert_keys_, {})) {
    const TargetEntry* entry = targets.find_entry(key);
    if (entry == nullptr || !catalog_.lacks_record(*entry)) continue;
    const Version version = entry->version;
    const wire::TargetRegister::Alert alert = entry->value.alert();
    static FaultCounter counter("incident_reopenings_total",
                                "Alerts that joined an incident after another replica's close.");
    counter.record(loop_, "incident {}: opening it for an alert that joined a closed incident",
                   alert.incident_id());
    wire::IncidentEvent::Opened opened = alert.alert();
    wire::IncidentEvent::Succession& succession = *opened.mutable_succession();
    succession.set_alert_time_us(version.time_us);
    succession.set_close_time_us(version.time_us);
    if (const TargetEntry* close = targets.find_covering_close(entry->target.filter)) {
      succession.set_predecessor_id(close->value.close().incident_id());
      succession.set_close_time_us(std::min(close->version, version).time_us);
    }
    reserve_incident_slot();
    if (!open_record(alert.incident_id(), opened, alert.actor(), version)) continue;
    start_driving(alert.incident_id());
    // The members reject its orders if they know of a later close.
    const Duration age = loop_.wall_now() - from_unix_ms(alert.unix_ms());
    supervisor_.get_replica(catalog_.find_target(alert.incident_id())->id)
        .record_alert(std::max<Duration>(age - kRepeatedAlertInterval, 0s));
  }
}

void IncidentLifecycle::close_idle_incidents() {
  // No other node accepts the changes of a replica that the roster has removed.
  if (!context_.roster.get()->check_membership(context_.local_node)) return;
  for (const IncidentRecord* primary : std::vector(catalog_.get_open_primaries())) {
    const Duration idle_duration = supervisor_.find_idle_duration(*primary).value_or(0s);
    if (idle_duration <= kIdleTimeout && !aggregator_.has_ended(*primary)) continue;
    spdlog::info("incident {}: closing after {:.0f} s without a flood or a limit", primary->id,
                 to_seconds(idle_duration));
    close_incident(*primary, kSystemActor, store_.create_version());
  }
}

}  // namespace bifrost
