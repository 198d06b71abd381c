#include "incident/alert_handler.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "catalog/scoped_incidents.h"
#include "common/metrics.h"
#include "common/protocol_limits.h"
#include "common/request_version.h"
#include "incident/view_builder.h"

namespace bifrost {
namespace {

constexpr size_t kMaxPendingAlerts = 4096;
constexpr size_t kMaxQueuedAlertCount = 16'384;
constexpr Duration kInferenceTimeout = 1s;
// Each pass builds the views of the alerts that still wait, so the events of a burst share one.
constexpr Duration kReplyGapPerAlert = 100us;
constexpr Duration kIsolationTimeout = 3s;
// Just above the time for which the event log and the registers wait for another node.
constexpr Duration kStorageTimeout = 2500ms;

Duration get_alert_age(const Clock& clock, const Alert& alert) {
  return alert.version ? clock.wall_now() - from_unix_ms(alert.version->time_us / 1000) : 0s;
}

tl::unexpected<Error> make_closed_error(const std::string& id) {
  return make_error(ErrorCode::kConflict,
                    "incident {} was closed after this alert was sent; send it again to open a new "
                    "one",
                    id);
}

// A scoped token may close an incident whose records are all scoped. Its next alert replaces the
// operator's in the target's register, so only a record preserves that one. The detector needs
// none, because it repeats its alert after such a close.
bool needs_unscoped_record(const IncidentCatalog& catalog, const Alert& alert,
                           const IncidentRecord& covering) {
  const auto is_unscoped = [](const IncidentRecord* record) {
    return !record->is_aggregate && !record->alert->value.is_scoped;
  };
  return !alert.is_scoped && !is_detector(alert.actor) && covering.alert->value.is_scoped &&
         std::ranges::none_of(catalog.get_records(*catalog.find_primary(covering.id)), is_unscoped);
}

}  // namespace

void post_change_result(EventLoop& loop, ChangeCallback on_done, Result<IncidentChange> result) {
  if (!on_done) return;
  loop.post([on_done = std::move(on_done), result = std::move(result)] { on_done(result); });
}

Result<> validate_rate(std::string_view name, std::optional<PacketRate> rate) {
  if (!rate || (std::isfinite(rate->pps) && rate->pps >= 0)) return {};
  return make_input_error("{} must be a non-negative number, not {}", name, rate->pps);
}

AlertHandler::AlertHandler(const IncidentContext& context, IncidentLifecycle& lifecycle)
    : context_(context),
      loop_(context.loop),
      store_(context.store),
      catalog_(store_.get_catalog()),
      lifecycle_(lifecycle) {}

void AlertHandler::submit_alerts(std::vector<Alert> alerts, const ChangeCallback& on_done) {
  const size_t queued_count = batch_runner_.count_pending_tasks();
  BatchRunner::Batch batch;
  for (Alert& alert : alerts) {
    if (queued_count + batch.size() < kMaxQueuedAlertCount) {
      batch.emplace_back(
          std::bind_front(&AlertHandler::start_alert, this, std::move(alert), on_done, false));
    } else {
      post_change_result(
          loop_, on_done,
          make_error(ErrorCode::kBusy, "{} alerts are queued", kMaxQueuedAlertCount));
    }
  }
  batch_runner_.add_batch(std::move(batch));
}

void AlertHandler::submit_alert(const Alert& alert, ChangeCallback on_done) {
  start_alert(alert, std::move(on_done), true);
}

void AlertHandler::start_alert(const Alert& alert, ChangeCallback on_done, bool needs_view) {
  lifecycle_.reconcile_records();
  const auto pending = std::make_shared<PendingAlert>(PendingAlert{.alert = alert,
                                                                   .start_time = loop_.now(),
                                                                   .on_done = std::move(on_done),
                                                                   .needs_view = needs_view});
  const Result<> result = admit_alert(alert).and_then([&] { return write_alert(*pending); });
  if (!result)
    return post_change_result(loop_, std::move(pending->on_done), tl::unexpected(result.error()));
  if (!pending->on_done) return;
  confirm_alert(pending, !alert.version && !is_detector(alert.actor));
  pending_alerts_.push_back(pending);
}

Result<> AlertHandler::admit_alert(const Alert& alert) {
  const auto roster = context_.roster.get();
  BIFROST_TRY(roster->check_membership(context_.local_node));
  BIFROST_TRY(validate_filter(alert.filter));
  BIFROST_TRY(validate_rate("tolerated_pps", alert.tolerated_rate));
  BIFROST_TRY(validate_rate("observed_pps", alert.observed_rate));
  if (alert.scope) BIFROST_TRY(check_scoped_alert(catalog_, alert, loop_.wall_now()));
  if (!roster->may_protect(context_.local_node.asn, alert.filter.destination)) {
    return make_error(
        ErrorCode::kForbidden,
        "the roster does not let {} protect {}, and no valid published prefix contains it; "
        "the operator can check `bifrost prefix list` and publish one with `bifrost prefix add`",
        context_.local_node.asn, alert.filter.destination);
  }
  if (alert.version) BIFROST_TRY(check_later_close(alert, *alert.version));
  if (!is_detector(alert.actor)) return {};
  // Its packets and holds have expired.
  if (const Duration age = get_alert_age(loop_, alert); age > kRetentionWindow)
    return make_error(ErrorCode::kTimeout, "the alert has waited for {:.0f} s", to_seconds(age));
  if (const auto id = context_.holds.extend_matching_hold(alert)) {
    return make_error(ErrorCode::kConflict,
                      "an operator closed incident {} during this flood of {}; only another alert "
                      "source opens a new one",
                      *id, alert.filter.destination);
  }
  return {};
}

Result<> AlertHandler::check_later_close(const Alert& alert, Version version) const {
  const TargetTable& targets = catalog_.get_target_table();
  const TargetEntry* close = targets.find_covering_close(alert.filter);
  if (close != nullptr && (targets.is_ended(alert.filter, version) ||
                           (close->value.close().is_by_operator() && close->version >= version))) {
    return make_closed_error(close->value.close().incident_id());
  }
  return {};
}

Result<> AlertHandler::write_alert(PendingAlert& pending) {
  const Alert& alert = pending.alert;
  pending.version = alert.version ? *alert.version : store_.create_version();
  pending.own_id = derive_incident_id(alert.filter, pending.version);
  // While catching up, the covering incident may already be closed, so the alert needs a record.
  const IncidentRecord* covering =
      store_.is_catching_up() ? nullptr : catalog_.find_covering_incident(alert);
  // Another copy of the alert may have arrived first.
  if (const IncidentRecord* record = catalog_.find_record(pending.own_id)) {
    if (catalog_.find_target(record->id) == nullptr) return make_closed_error(record->id);
    covering = record;
  }
  if (pending_alerts_.size() >= kMaxPendingAlerts ||
      (covering == nullptr && !lifecycle_.reserve_incident_slot())) {
    static auto& counter = get_counter("incident_busy_alerts_total", "Alerts refused as busy.");
    counter.Increment();
    const auto error = make_error(ErrorCode::kBusy, "{} incidents are open and {} alerts pending",
                                  catalog_.get_open_primaries().size(), pending_alerts_.size());
    spdlog::warn("refused the alert for {}: {}", alert.filter, error.value().message);
    return error;
  }
  // An alert that has only waited here is concurrent with the later change, so it may precede it.
  if (covering != nullptr && is_client_version(alert.version) && alert.tolerated_rate &&
      !alert.is_from_webhook &&
      catalog_.has_conflicting_rate(*covering, *alert.version, alert.tolerated_rate->pps, true)) {
    return make_error(ErrorCode::kConflict,
                      "the tolerated_pps of incident {} was changed after this alert was prepared; "
                      "send it again if it still applies",
                      covering->id);
  }
  if (covering != nullptr && needs_unscoped_record(catalog_, alert, *covering)) covering = nullptr;
  pending.id = covering != nullptr ? covering->id : pending.own_id;
  if (covering != nullptr) {
    join_incident(pending, *covering);
  } else if (!lifecycle_.open_incident(pending.id, alert, pending.version)) {
    return make_closed_error(pending.id);
  }
  pending.is_new = covering == nullptr && catalog_.find_primary(pending.id)->id == pending.id;
  const std::string target_id = catalog_.find_target(pending.id)->id;
  IncidentReplica& replica = context_.supervisor.get_replica(target_id);
  const bool is_new_flood =
      covering != nullptr && replica.get_alert_time() < loop_.now() - kAlertValidity;
  // The members reject its orders if they know of a close while it waited.
  replica.record_alert(std::max<Duration>(get_alert_age(loop_, alert) - kMaxClockSkew, 0s));
  if (is_new_flood) lifecycle_.aggregate_flooded_target(target_id);
  return {};
}

void AlertHandler::join_incident(const PendingAlert& pending, const IncidentRecord& covering) {
  const Alert& alert = pending.alert;
  wire::IncidentEvent change;
  change.set_incident_id(covering.id);
  if (!covering.covers_traffic(alert.filter)) {
    change.set_covers_all_vectors(true);
    store_.apply_change(store_.prepare_change(change, alert.actor, pending.version));
  }
  // The detector repeats its alert for as long as the flood lasts, so no close can lose it.
  if (is_detector(alert.actor)) return;

  const std::optional<PacketRate> previous_rate = catalog_.get_tolerated_rates(covering).rate;
  *change.mutable_repeated_alert()->mutable_alert() = encode_alert(alert);
  change.mutable_repeated_alert()->set_successor_id(pending.own_id);
  IncidentStore::Change repeat = store_.prepare_change(change, alert.actor, pending.version);
  const auto [time, is_first] =
      repeat_times_.try_emplace({covering.id, alert.filter, alert.actor}, loop_.now());
  if (is_first || loop_.now() - time->second >= kRepeatedAlertInterval) {
    time->second = loop_.now();
    store_.apply_change(std::move(repeat));
  } else {
    store_.write_registers(repeat);
  }
  if (alert.tolerated_rate && catalog_.get_tolerated_rates(covering).rate != previous_rate) {
    change.set_tolerated_pps(alert.tolerated_rate->pps);
    change.set_is_alert_rate(true);
    store_.append_event(std::move(change), alert.actor);
  }
}

// An alert does not wait for a quorum read, so its version may be below that of an earlier close
// with a wrong clock. The confirmation shows such a close.
void AlertHandler::confirm_alert(const std::shared_ptr<PendingAlert>& pending, bool may_rewrite) {
  store_.confirm_changes(
      [this, pending, may_rewrite](Result<Durability> durability) {
        const TargetEntry* close =
            catalog_.get_target_table().find_covering_close(pending->alert.filter);
        const bool is_misdated =
            may_rewrite && durability && close != nullptr &&
            close->version.time_us > pending->version.time_us + kMaxClockSkew / 1us &&
            loop_.now() - pending->start_time < kMaxClockSkew;
        if (is_misdated) lifecycle_.reconcile_records();
        if (is_misdated && write_alert(*pending)) return confirm_alert(pending, false);
        pending->durability = std::move(durability);
        schedule_replies();
      },
      kStorageTimeout);
}

void AlertHandler::schedule_replies() {
  if (pending_alerts_.empty() || std::exchange(has_scheduled_replies_, true)) return;
  const TimePoint now = loop_.now();
  reply_timer_ = loop_.schedule(std::max(now, earliest_reply_time_) - now, [this] {
    has_scheduled_replies_ = false;
    lifecycle_.reconcile_records();
    reply_to_alerts();
    earliest_reply_time_ = loop_.now() + kReplyGapPerAlert * std::ssize(pending_alerts_);
  });
}

void AlertHandler::reply_to_alerts() {
  Views views;
  for (std::shared_ptr<PendingAlert>& pending : std::exchange(pending_alerts_, {})) {
    if (auto reply = build_reply(*pending, views)) {
      if (*reply) {
        const IncidentRecord& incident = *catalog_.find_primary(pending->id);
        (*reply)->incident.id = incident.id;
        if (pending->needs_view) (*reply)->incident = get_view(incident, views);
        context_.supervisor.resume_incident(incident.id);
      }
      pending->on_done(std::move(*reply));
    } else {
      pending_alerts_.push_back(std::move(pending));
    }
  }
  std::erase_if(repeat_times_, [&](const auto& element) {
    return loop_.now() - element.second >= kRepeatedAlertInterval;
  });
}

const IncidentView& AlertHandler::get_view(const IncidentRecord& incident, Views& views) const {
  const auto [view, is_new] = views.try_emplace(incident.id);
  if (is_new) view->second = build_incident_view(store_, context_.supervisor, incident, false);
  return view->second;
}

// The caller adds the view to a successful reply.
std::optional<Result<IncidentChange>> AlertHandler::build_reply(PendingAlert& pending,
                                                                Views& views) {
  if (!pending.durability) return std::nullopt;
  const Alert& alert = pending.alert;
  const IncidentRecord* joined = catalog_.find_record(pending.id);
  if (joined != nullptr && joined->closure &&
      !catalog_.get_target_table().is_ended(alert.filter, pending.version)) {
    const auto& records = catalog_.get_open_records();
    const auto successor = std::ranges::find_if(records, [&](const IncidentRecord* record) {
      return !record->sole_member && record->covers_traffic(alert.filter);
    });
    if (successor != records.end()) {
      pending.id = (*successor)->id;
      record_answered_id(pending);
      pending.start_time = loop_.now();  // Its driver may have reached no node yet.
    }
  }
  // A starting replica may have learned of its removal since it accepted the alert.
  const auto found = context_.roster.get()->check_membership(context_.local_node).and_then([&] {
    return store_.find_incident(pending.id);
  });
  if (!found) return tl::unexpected(found.error());
  // The reply names the incident into which the alert's own one has been merged meanwhile.
  const IncidentRecord& incident = **found;
  const Result<Durability>& durability = *pending.durability;
  if (!durability) {
    return make_error(ErrorCode::kUnavailable,
                      "incident {} is being handled, but this replica could not store it ({}); "
                      "send the alert to another replica",
                      incident.id, durability.error().message);
  }
  const Duration age = loop_.now() - pending.start_time;
  const bool is_isolated = context_.supervisor.is_isolated(pending.id);
  const bool awaits_log = durability->copy_count > 0 && age < kStorageTimeout &&
                          !lifecycle_.is_opening_logged(incident.id);
  if (awaits_log || (is_isolated && age < kIsolationTimeout) ||
      ((incident.id != pending.id || incident.closure || age >= kIsolationTimeout) &&
       store_.is_catching_up())) {
    return std::nullopt;
  }
  if (is_isolated) {
    if (pending.id == pending.own_id) record_refusal(pending);
    return make_error(ErrorCode::kUnavailable,
                      "incident {} is stored, but this replica reaches no other node; send the "
                      "alert to another replica",
                      incident.id);
  }
  if (incident.closure && alert.version) {
    if (const Result<> order = check_later_close(alert, pending.version); !order)
      return tl::unexpected(order.error());
  }
  if (alert.infers_vector && age < kInferenceTimeout && !incident.closure &&
      get_view(incident, views).is_vector_pending) {
    return std::nullopt;
  }
  if (alert.version && pending.id == pending.own_id) record_acceptance(pending);
  return IncidentChange{
      {}, pending.is_new, durability->copy_count, durability->outcome, pending.id};
}

// A later close of the identifier that the alert first joined must not end it.
void AlertHandler::record_answered_id(const PendingAlert& pending) {
  for (const TargetEntry* alert : catalog_.get_target_table().list_at(
           RegisterKind::kAlert, pending.alert.filter.destination)) {
    if (alert->version != pending.version || alert->target.filter != pending.alert.filter) continue;
    wire::TargetRegister value = alert->value;
    value.mutable_alert()->set_record_id(pending.id);
    return store_.write_registers(
        {.version = {pending.version.time_us, pending.version.writer_id + 1},
         .writes = {encode_target_register(alert->target, std::move(value))}});
  }
}

void AlertHandler::record_refusal(const PendingAlert& pending) {
  wire::IncidentEvent change;
  change.set_incident_id(pending.id);
  change.set_is_refused(true);
  context_.supervisor.suspend_refused_incident(catalog_.find_primary(pending.id)->id);
  store_.apply_change(store_.prepare_change(std::move(change), kSystemActor, pending.version));
}

// Each copy of an alert with a version opens the same record. An acceptance of one outranks the
// refusal of another, whichever is first.
void AlertHandler::record_acceptance(const PendingAlert& pending) {
  wire::IncidentRegister value;
  value.set_incident_id(pending.id);
  value.set_is_refused(false);
  const Version version{pending.version.time_us + 1, pending.version.writer_id};
  store_.write_registers(
      {.version = version, .writes = {encode_incident_register(value, version)}});
}

}  // namespace bifrost
