#include "incident/incident_service.h"

#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "incident/view_builder.h"

namespace bifrost {
namespace {

constexpr size_t kMaxLinkOverrideCount = 1024;
constexpr Duration kUpdateInterval = 200ms;
constexpr Duration kSteadyUpdateInterval = 1s;
// An update visits each open record, so the changes of a burst share one.
constexpr Duration kUpdateGapPerRecord = 200us;
constexpr Duration kMaxRemoteAlertAge = 5s;

tl::unexpected<Error> make_changed_error(const IncidentRecord& incident) {
  return make_error(ErrorCode::kConflict,
                    "incident {} was changed after this request was prepared; send it again if it "
                    "still applies",
                    incident.id);
}

bool is_superseded(const IncidentStore& store, const IncidentRecord& record,
                   const IncidentStore::Change& change) {
  const TargetEntry* close =
      store.get_catalog().get_target_table().find_close(record.get_target_key());
  return (close != nullptr && change.version <= close->version) || store.is_outdated(change);
}

// Fails if a later setting or close has replaced `change`, which is applied. An incident that has
// merged with its record since then does not replace it.
Result<> check_setting_in_force(const IncidentStore& store, const IncidentStore::Change& change) {
  const IncidentCatalog& catalog = store.get_catalog();
  const wire::IncidentEvent& setting = change.event.incident();
  const IncidentRecord* record = catalog.find_record(setting.incident_id());
  if (record == nullptr) return {};
  std::optional<double> pps;
  if (setting.has_tolerated_pps()) pps = setting.tolerated_pps();
  if ((record->closure && change.version < record->closure->version) ||
      is_superseded(store, *record, change) ||
      (!setting.has_link_override() &&
       catalog.has_conflicting_rate(*record, change.version, pps, false))) {
    return make_changed_error(*record);
  }
  return {};
}

bool is_first_manager(const Roster& roster, const NodeId& node) {
  const Member* member = roster.find_member(node.asn);
  return member != nullptr && !member->managers.empty() &&
         member->managers.front().name == node.name;
}

}  // namespace

IncidentService::IncidentService(EventLoop& loop, Transport& transport, RegisterStore& registers,
                                 EventLog& log, const RosterHolder& roster, Requester& requester,
                                 ProbeClient& probes, std::function<bool()> are_enforcers_connected)
    : loop_(loop),
      store_(loop, registers, log,
             {[this](const IncidentRecord& primary) { lifecycle_.handle_close(primary); },
              std::bind_front(&IncidentService::handle_target_register, this),
              [this] { schedule_update(0s); },
              [&roster, node = transport.get_local_node()] {
                return is_first_manager(*roster.get(), node);
              }}),
      count_receiver_(loop, transport),
      renewal_batcher_(loop, requester),
      prefix_monitors_(loop, probes),
      supervisor_({loop, roster, requester, probes, transport.get_local_node().asn,
                   &count_receiver_, &renewal_batcher_, &prefix_monitors_},
                  transport, log, catalog_, store_.get_settings_versions(),
                  [this] {
                    alerts_.schedule_replies();
                    if (supervisor_.has_final_counts()) schedule_update(kUpdateInterval);
                  }),
      detector_holds_(loop, transport, probes, store_),
      context_{loop, roster, transport.get_local_node(), store_, supervisor_, detector_holds_},
      lifecycle_(context_, std::move(are_enforcers_connected)) {
  transport.add_connection_handler([this](const NodeId& peer, bool /*is_connected*/) {
    if (peer.asn != context_.local_node.asn || peer.role != Role::kManager) return;
    alerts_.clear_repeat_times();
    schedule_update(0s);
  });
}

void IncidentService::submit_alert(const Alert& alert, ChangeCallback on_done) {
  alerts_.submit_alert(alert, std::move(on_done));
  schedule_update(kUpdateInterval);
}

void IncidentService::submit_alerts(std::vector<Alert> alerts, const ChangeCallback& on_done) {
  alerts_.submit_alerts(std::move(alerts), on_done);
  schedule_update(kUpdateInterval);
}

// No other node accepts the changes or orders of a replica that the roster has removed.
Result<const IncidentRecord*> IncidentService::find_changeable_incident(
    const std::string& id) const {
  BIFROST_TRY(context_.roster.get()->check_membership(context_.local_node));
  return store_.find_incident(id);
}

Result<const IncidentRecord*> IncidentService::find_open_incident(
    const std::string& id, std::optional<Version> version) const {
  BIFROST_ASSIGN(const IncidentRecord* incident, find_changeable_incident(id));
  if (!incident->closure) return incident;
  if (version && *version < incident->closure->version) return make_changed_error(*incident);
  return make_input_error("incident {} is closed", incident->id);
}

void IncidentService::close_incident(const std::string& id, const std::string& actor,
                                     ChangeCallback on_done, std::optional<Version> version,
                                     std::optional<Duration> silence) {
  reply_to_change(apply_close(id, actor, version, silence), id, std::move(on_done));
}

Result<> IncidentService::apply_close(const std::string& id, const std::string& actor,
                                      std::optional<Version> version,
                                      std::optional<Duration> silence) {
  BIFROST_ASSIGN(const IncidentRecord* incident, find_changeable_incident(id));
  if (incident->closure) {
    repeat_close(*incident, actor, version ? *version : store_.create_version(), silence);
    return {};
  }
  if (version && (version->time_us < find_latest_alert_time_us(catalog_, *incident) ||
                  catalog_.has_later_setting(*incident, *version))) {
    return make_changed_error(*incident);
  }
  lifecycle_.close_incident(*incident, actor, version ? *version : store_.create_version(),
                            silence);
  return {};
}

// A replica that lacked the first close may have answered alerts with the closed identifier.
void IncidentService::repeat_close(const IncidentRecord& closed, const std::string& actor,
                                   Version version, std::optional<Duration> silence) {
  lifecycle_.log_missing_close(closed);
  IncidentStore::Change change{.version = version};
  if (silence > 0s) {
    const RegisterWrite& write = change.writes.emplace_back(
        encode_timed_silence(closed, to_unix_ms(loop_.wall_now()), *silence / 1s));
    // A retry with the same version has its record already.
    const TargetEntry* previous = catalog_.get_target_table().find_entry(write.key);
    if (previous == nullptr || previous->version < version) {
      wire::IncidentEvent event;
      event.set_incident_id(closed.id);
      event.set_silence_s(*silence / 1s);
      store_.append_event(std::move(event), actor);
    }
  }
  if (version > closed.closure->version || closed.closure->value.actor == kSystemActor) {
    lifecycle_.reconcile_records();
    for (const IncidentRecord* successor : catalog_.find_successors(closed, version.time_us))
      lifecycle_.close_incident(*successor, actor, version, silence);
    wire::IncidentRegister value;
    value.set_incident_id(closed.id);
    value.set_is_closed_again(true);
    change.writes.push_back(encode_incident_register(value, version));
  }
  store_.write_registers(change);
}

void IncidentService::set_tolerated_rate(const std::string& id, PacketRate rate,
                                         const std::string& actor, ChangeCallback on_done,
                                         std::optional<Version> version) {
  wire::IncidentEvent setting;
  setting.set_tolerated_pps(rate.pps);
  change_setting(id, setting, actor, std::move(on_done), version);
}

void IncidentService::reset_tolerated_rate(const std::string& id, const std::string& actor,
                                           ChangeCallback on_done, std::optional<Version> version) {
  wire::IncidentEvent setting;
  setting.set_clears_tolerated_rate(true);
  change_setting(id, setting, actor, std::move(on_done), version);
}

void IncidentService::set_link_override(const std::string& id, const LinkOverride& choice,
                                        const std::string& actor, ChangeCallback on_done,
                                        std::optional<Version> version) {
  wire::IncidentEvent setting;
  *setting.mutable_link_override() = choice;
  change_setting(id, setting, actor, std::move(on_done), version);
}

Result<> IncidentService::validate_override(const IncidentRecord& incident,
                                            const LinkOverride& choice) const {
  BIFROST_TRY(validate_name(choice.link()));
  if (choice.has_rate_pps()) BIFROST_TRY(validate_rate("rate_pps", PacketRate{choice.rate_pps()}));
  if (choice.mode() == LinkOverride::MODE_AUTOMATIC) return {};
  if (context_.roster.get()->find_member(Asn{choice.asn()}) == nullptr) {
    return make_input_error("{} is not a member of the alliance", Asn{choice.asn()});
  }
  if (catalog_.get_link_overrides(incident).size() >= kMaxLinkOverrideCount) {
    return make_input_error("incident {} already has {} link overrides", incident.id,
                            kMaxLinkOverrideCount);
  }
  return {};
}

Result<IncidentStore::Change> IncidentService::prepare_setting(const std::string& id,
                                                               wire::IncidentEvent setting,
                                                               const std::string& actor,
                                                               std::optional<Version> version) {
  std::optional<double> pps;
  if (setting.has_tolerated_pps()) {
    pps = setting.tolerated_pps();
    BIFROST_TRY(validate_rate("tolerated_pps", PacketRate{*pps}));
  }
  BIFROST_ASSIGN(const IncidentRecord* incident, find_open_incident(id, version));
  if (setting.has_link_override()) {
    BIFROST_TRY(validate_override(*incident, setting.link_override()));
  } else if (version && catalog_.has_conflicting_rate(*incident, *version, pps, false)) {
    return make_changed_error(*incident);
  }
  setting.set_incident_id(incident->id);
  IncidentStore::Change change = store_.prepare_change(
      std::move(setting), actor, version ? *version : store_.create_version());
  // The client did not see this primary, or the close that preceded its alert.
  if (change.version.time_us < incident->settings_time_us ||
      is_superseded(store_, *incident, change)) {
    return make_changed_error(*incident);
  }
  return change;
}

// The nodes that confirm the change may have a later one, which this replica lacked.
void IncidentService::change_setting(const std::string& id, const wire::IncidentEvent& setting,
                                     const std::string& actor, ChangeCallback on_done,
                                     std::optional<Version> version) {
  const Result<IncidentStore::Change> prepared = prepare_setting(id, setting, actor, version);
  if (!prepared) return reply_to_change(tl::unexpected(prepared.error()), id, std::move(on_done));
  store_.apply_change(*prepared);
  if (!version || !on_done) return reply_to_change({}, id, std::move(on_done));
  reply_to_change({}, id, [this, applied = *prepared, on_done](Result<IncidentChange> change) {
    if (const Result<> result = check_setting_in_force(store_, applied); !result)
      change = tl::unexpected(result.error());
    on_done(std::move(change));
  });
}

void IncidentService::reply_to_change(const Result<>& result, const std::string& id,
                                      ChangeCallback on_done) {
  if (!result) return post_change_result(loop_, std::move(on_done), tl::unexpected(result.error()));
  if (!on_done) return;
  store_.confirm_changes([this, id, on_done](const Result<Durability>& durability) {
    on_done(store_.find_incident(id).and_then(
        [&](const IncidentRecord* incident) -> Result<IncidentChange> {
          IncidentView view = build_incident_view(store_, supervisor_, *incident, false);
          if (view.is_closing && !(durability && durability->outcome.is_confirmed())) {
            return make_error(ErrorCode::kUnavailable,
                              "the limits of incident {} are being withdrawn, but this replica "
                              "could not store the close: {}",
                              incident->id,
                              durability ? "its disk is behind" : durability.error().message);
          }
          if (!durability) {
            return make_error(durability.error().code,
                              "the change of incident {} is applied, but not stored here: {}",
                              incident->id, durability.error().message);
          }
          return IncidentChange{std::move(view), false, durability->copy_count,
                                durability->outcome};
        }));
  });
}

void IncidentService::set_prefix_settings(std::vector<PrefixSettings> entries,
                                          wire::VerdictPolicy verdict_policy) {
  supervisor_.set_prefix_settings(std::move(entries), verdict_policy);
  schedule_update(0s);
}

Result<size_t> IncidentService::add_samples(const std::string& id, const SampleSet& samples) {
  BIFROST_ASSIGN(const IncidentRecord* incident, find_open_incident(id));
  for (const IncidentRecord* target : catalog_.get_targets(*incident)) {
    lifecycle_.offer_samples(*target, samples);
  }
  return select_usable_samples(samples, incident->filter, loop_.now()).samples.size();
}

Result<IncidentView> IncidentService::get_incident(const std::string& id) const {
  BIFROST_ASSIGN(const IncidentRecord* incident, store_.find_incident(id));
  return build_incident_view(store_, supervisor_, *incident, true);
}

IncidentView IncidentService::build_view(const IncidentRecord& record,
                                         bool includes_history) const {
  return build_incident_view(store_, supervisor_, record, includes_history);
}

bool IncidentService::is_closing(const IncidentRecord& record) const {
  return bifrost::is_closing(store_, record);
}

std::vector<IncidentView> IncidentService::list_incidents() const {
  std::vector<const IncidentRecord*> incidents = catalog_.get_open_primaries();
  std::ranges::stable_sort(incidents, std::greater<>{}, &IncidentRecord::opened_at);
  std::ranges::copy(catalog_.get_closed_primaries(kMaxListedClosedIncidents),
                    std::back_inserter(incidents));
  std::vector<IncidentView> views;
  views.reserve(incidents.size());
  for (const IncidentRecord* incident : incidents)
    views.push_back(build_incident_view(store_, supervisor_, *incident, false));
  return views;
}

void IncidentService::handle_target_register(const std::string& key, const TargetEntry* entry) {
  detector_holds_.apply_register(key, entry);
  // An update costs time for each open record, and a repeated alert rarely changes one.
  const bool is_repeatable = entry != nullptr && (entry->value.has_alert() ||
                                                  entry->value.alert_rate().has_first_time_us() ||
                                                  entry->value.webhook_rate().has_first_time_us());
  schedule_update(is_repeatable ? kUpdateInterval : 0s);
  if (entry == nullptr) return;
  lifecycle_.handle_target_register(*entry);
  if (entry->value.has_alert() && !store_.is_writing()) remote_alert_keys_.insert(key);
}

// An alert at another replica keeps the incident active too.
void IncidentService::record_remote_alerts() {
  for (const std::string& key : std::exchange(remote_alert_keys_, {})) {
    const TargetEntry* alert = catalog_.get_target_table().find_entry(key);
    if (alert == nullptr) continue;
    const IncidentRecord* target = catalog_.find_target(alert->value.alert().record_id());
    if (target == nullptr) target = catalog_.find_target(alert->value.alert().incident_id());
    if (target == nullptr) continue;
    IncidentReplica& replica = supervisor_.get_replica(target->id);
    replica.set_unshared_opening(false);
    const Duration age = loop_.wall_now() - from_unix_ms(alert->value.alert().unix_ms());
    replica.record_alert(age < kMaxRemoteAlertAge ? 0s : age - kMaxClockSkew);
  }
}

void IncidentService::schedule_update(Duration delay) {
  const TimePoint time = std::max(loop_.now() + delay, earliest_update_time_);
  if (update_time_ && *update_time_ <= time) return;
  update_time_ = time;
  update_timer_ = loop_.schedule(time - loop_.now(), [this] { update_incidents(); });
}

void IncidentService::update_incidents() {
  static auto& open_gauge = get_gauge("incidents_open", "Open incidents.");
  update_time_.reset();
  earliest_update_time_ =
      loop_.now() +
      std::min(kUpdateInterval, kUpdateGapPerRecord * std::ssize(catalog_.get_open_records()));
  detector_holds_.update_holds();
  lifecycle_.verify_records();
  record_remote_alerts();
  for (wire::IncidentEvent& snapshot : supervisor_.collect_snapshots())
    store_.append_snapshot(std::move(snapshot));
  supervisor_.update_replicas();
  alerts_.reply_to_alerts();
  lifecycle_.close_idle_incidents();
  lifecycle_.update_aggregates();
  store_.delete_old_registers();
  open_gauge.Set(catalog_.get_open_primaries().size());
  if (alerts_.has_pending_alerts() || lifecycle_.has_pending_work() ||
      !detector_holds_.is_empty() || store_.is_catching_up()) {
    schedule_update(kUpdateInterval);
  } else if (!catalog_.get_open_primaries().empty()) {
    schedule_update(supervisor_.is_steady() ? kSteadyUpdateInterval : kUpdateInterval);
  }
}

}  // namespace bifrost
