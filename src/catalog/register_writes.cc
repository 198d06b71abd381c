#include "catalog/register_writes.h"

#include <algorithm>

#include "catalog/target_overrides.h"

namespace bifrost {
namespace {

class WriteBuilder {
 public:
  WriteBuilder(const IncidentCatalog& catalog, const wire::Event& event, Version version)
      : catalog_(catalog),
        event_(event),
        change_(event.incident()),
        version_(version),
        record_(catalog.find_record(change_.incident_id())) {}

  std::vector<RegisterWrite> build_writes() && {
    wire::IncidentRegister flag;
    if (change_.has_opened()) add_opening();
    if (change_.has_repeated_alert())
      add_alert(change_.repeated_alert().alert(), change_.repeated_alert().successor_id());
    if (change_.has_closed()) add_close();
    if (change_.has_tolerated_pps() || change_.clears_tolerated_rate()) add_rate();
    if (change_.has_link_override()) add_override();
    if (change_.covers_all_vectors()) flag.set_covers_all_vectors(true);
    if (change_.is_refused()) flag.set_is_refused(true);
    if (change_.leaves_aggregates()) flag.set_leaves_aggregates(true);
    if (change_.has_note()) *flag.mutable_note() = change_.note();
    if (change_.has_retired()) *flag.mutable_retired() = change_.retired();
    if (flag.value_case() != wire::IncidentRegister::VALUE_NOT_SET)
      add_incident_write(std::move(flag));
    return std::move(writes_);
  }

 private:
  // The target that the record had when the change was made.
  TargetKey get_scope() const {
    return {version_ < record_->widening_version ? record_->alert->value.filter : record_->filter,
            record_->sole_member};
  }

  void add_target_write(const TargetKey& target, wire::TargetRegister value) {
    writes_.push_back(encode_target_register(target, std::move(value)));
  }

  void add_incident_write(wire::IncidentRegister value) {
    value.set_incident_id(change_.incident_id());
    writes_.push_back(encode_incident_register(value, version_));
  }

  void add_opening() {
    wire::IncidentRegister value;
    *value.mutable_opening()->mutable_alert() = change_.opened();
    value.mutable_opening()->set_actor(event_.actor());
    value.mutable_opening()->set_unix_ms(event_.unix_ms());
    add_incident_write(std::move(value));
    // The alert of a successor is stored already.
    if (!change_.opened().is_aggregate() && !change_.opened().has_succession())
      add_alert(change_.opened(), change_.incident_id());
  }

  void add_alert(const wire::IncidentEvent::Opened& alert, const std::string& incident_id) {
    const Result<TrafficFilter> filter = from_wire(alert.filter());
    if (!filter || !validate_name(incident_id)) return;
    wire::TargetRegister value;
    *value.mutable_alert()->mutable_alert() = alert;
    value.mutable_alert()->set_actor(event_.actor());
    value.mutable_alert()->set_unix_ms(event_.unix_ms());
    value.mutable_alert()->set_incident_id(incident_id);
    value.mutable_alert()->set_record_id(change_.incident_id());
    add_target_write({*filter}, std::move(value));
    if (alert.has_tolerated_pps()) {
      add_alert_rate(change_.has_opened() ? TargetKey{*filter} : get_scope(), alert.tolerated_pps(),
                     alert.is_from_webhook());
    }
  }

  void add_alert_rate(const TargetKey& target, double pps, bool is_from_webhook) {
    wire::TargetRegister value;
    auto& rate = is_from_webhook ? *value.mutable_webhook_rate() : *value.mutable_alert_rate();
    rate.set_pps(pps);
    if (record_ != nullptr && !record_->closure) {
      const TargetEntry* previous =
          catalog_.get_target_table().find_entry(encode_target_register(target, value).key);
      const auto& previous_value = previous ? previous->value : value;
      const auto& previous_rate =
          is_from_webhook ? previous_value.webhook_rate() : previous_value.alert_rate();
      if (previous != nullptr && previous_rate.pps() == pps &&
          previous->version.time_us >= record_->settings_time_us &&
          catalog_.get_tolerated_rates(*record_).rate == PacketRate{pps}) {
        rate.set_first_time_us(previous_rate.has_first_time_us() ? previous_rate.first_time_us()
                                                                 : previous->version.time_us);
      }
    }
    add_target_write(target, std::move(value));
  }

  void add_override() {
    wire::TargetRegister value;
    LinkOverride& choice = *value.mutable_link_override() = change_.link_override();
    value.set_actor(event_.actor());
    add_target_write(get_scope(), value);
    // Otherwise the order would apply again once another choice has overwritten the lift.
    choice.set_selects_requests(true);
    choice.set_mode(LinkOverride::MODE_AUTOMATIC);
    RegisterWrite reset = encode_target_register(get_scope(), std::move(value));
    const TargetEntry* order = catalog_.get_target_table().find_entry(reset.key);
    if (order != nullptr && order->version < version_ &&
        lifts_request_order(change_.link_override(), order->value.link_override())) {
      writes_.push_back(std::move(reset));
    }
  }

  void add_rate() {
    if (change_.is_alert_rate()) return add_alert_rate(get_scope(), change_.tolerated_pps(), false);
    wire::TargetRegister value;
    wire::TargetRegister::Rate& rate = *value.mutable_operator_rate();
    if (change_.has_tolerated_pps()) rate.set_pps(change_.tolerated_pps());
    value.set_actor(event_.actor());
    add_target_write(get_scope(), std::move(value));
  }

  void add_close() {
    const wire::IncidentEvent::Closed& closed = change_.closed();
    wire::IncidentRegister value;
    wire::IncidentRegister::Close& close = *value.mutable_close();
    *close.mutable_merged_incident_ids() = closed.merged_incident_ids();
    close.set_actor(event_.actor());
    close.set_unix_ms(event_.unix_ms());
    if (!record_->closure) {
      for (LinkOverride& choice : catalog_.get_link_overrides(*record_))
        *close.add_link_overrides() = std::move(choice);
      if (const auto rate = catalog_.get_tolerated_rates(*record_).rate)
        close.set_tolerated_pps(rate->pps);
    }
    add_incident_write(std::move(value));

    wire::TargetRegister::Silence silence;
    silence.set_incident_id(record_->id);
    silence.set_unix_ms(event_.unix_ms());
    if (closed.silence_s() > 0)
      writes_.push_back(encode_timed_silence(*record_, event_.unix_ms(), closed.silence_s()));
    silence.set_is_estimated(closed.is_learned());
    std::map<TrafficFilter, uint32_t> flood_ages_ms;
    for (int index = 0; index < closed.held_floods_size(); ++index) {
      const uint32_t age_ms =
          index < closed.held_flood_ages_ms_size() ? closed.held_flood_ages_ms(index) : 0;
      if (const Result<TrafficFilter> flood = from_wire(closed.held_floods(index)))
        flood_ages_ms.emplace(*flood, age_ms);
    }
    for (const auto& [flood, age_ms] : flood_ages_ms) {
      wire::TargetRegister held;
      (*held.mutable_flood_silence() = silence).set_flood_age_ms(age_ms);
      add_target_write({flood}, std::move(held));
    }
  }

  const IncidentCatalog& catalog_;
  const wire::Event& event_;
  const wire::IncidentEvent& change_;
  Version version_;
  const IncidentRecord* record_;
  std::vector<RegisterWrite> writes_;
};

}  // namespace

std::vector<RegisterWrite> list_register_writes(const IncidentCatalog& catalog,
                                                const wire::Event& event, Version version) {
  return WriteBuilder(catalog, event, version).build_writes();
}

RegisterWrite encode_target_close(const IncidentRecord& record, uint64_t ended_alert_time_us,
                                  bool is_by_operator) {
  wire::TargetRegister value;
  value.mutable_close()->set_ended_alert_time_us(ended_alert_time_us);
  value.mutable_close()->set_is_by_operator(is_by_operator);
  value.mutable_close()->set_incident_id(record.id);
  return encode_target_register({record.filter}, std::move(value));
}

RegisterWrite encode_timed_silence(const IncidentRecord& record, int64_t unix_ms,
                                   uint32_t duration_s) {
  wire::TargetRegister value;
  value.mutable_timed_silence()->set_incident_id(record.id);
  value.mutable_timed_silence()->set_unix_ms(unix_ms);
  value.mutable_timed_silence()->set_duration_s(duration_s);
  return encode_target_register({record.filter}, std::move(value));
}

uint64_t find_latest_alert_time_us(const IncidentCatalog& catalog, const IncidentRecord& primary) {
  uint64_t time_us = primary.is_aggregate ? 0 : primary.alert->version.time_us;
  for (const TargetEntry* alert :
       catalog.get_target_table().list_within(RegisterKind::kAlert, primary.filter.destination)) {
    if (primary.covers_traffic(alert->target.filter))
      time_us = std::max(time_us, alert->version.time_us);
  }
  return time_us;
}

void remove_outdated_writes(const RegisterStore& registers, Version version,
                            std::vector<RegisterWrite>& writes) {
  std::erase_if(writes, [&](const RegisterWrite& write) {
    const auto current = registers.get_registers().find(write.key);
    return current != registers.get_registers().end() && get_version(current->second) >= version;
  });
}

void delete_register(RegisterStore& registers, const std::string& key, Version version) {
  registers.merge_register({version.time_us + 1, version.writer_id}, {key});
  // The store evicts the oldest tombstone before any subscriber or node has seen it.
  if (!registers.get_registers().contains(key))
    registers.merge_register(registers.create_version(), {key});
}

}  // namespace bifrost
