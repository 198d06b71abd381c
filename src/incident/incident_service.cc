#include "incident/incident_service.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "common/fault_counter.h"
#include "common/metrics.h"
#include "common/text.h"

namespace bifrost {
namespace {

constexpr size_t kMaxOpenIncidents = 1024;
constexpr size_t kMaxPendingAlerts = 4096;
constexpr size_t kMaxLinkOverrideCount = 1024;
constexpr Duration kUpdateInterval = 200ms;
constexpr Duration kInferenceTimeout = 1s;
constexpr Duration kIsolationTimeout = 3s;
// A close normally reaches the log before its order reaches the enforcers.
constexpr Duration kCloseReplicationTimeout = 3s;
constexpr Duration kIdleTimeout = 15min;

wire::Event make_event(wire::IncidentEvent change, const std::string& actor) {
  wire::Event event;
  event.set_actor(actor);
  *event.mutable_incident() = std::move(change);
  return event;
}

Result<> validate_rate(std::string_view name, std::optional<PacketRate> rate) {
  if (!rate || (std::isfinite(rate->pps) && rate->pps >= 0)) return {};
  return make_input_error("{} must be a non-negative number, not {}", name, rate->pps);
}

}  // namespace

IncidentService::IncidentService(EventLoop& loop, Transport& transport, EventLog& log,
                                 const RosterHolder& roster, Requester& requester,
                                 ProbeClient& probes, ClosePredicate is_closed)
    : loop_(loop),
      transport_(transport),
      log_(log),
      roster_(roster),
      is_closed_(std::move(is_closed)),
      local_asn_(transport.get_local_node().asn),
      supervisor_({loop, roster, requester, probes, local_asn_}, transport, log, catalog_, [this] {
        if (pending_alerts_.empty()) return;
        reply_timer_ = loop_.schedule(0s, [this] { reply_to_alerts(); });
      }) {
  log.subscribe([this](const wire::Event& event) { handle_event(event); });
  transport.add_connection_handler([this](const NodeId& peer, bool /*is_connected*/) {
    if (peer.asn != local_asn_ || peer.role != Role::kManager) return;
    known_replicas_.insert(peer);
    schedule_update(0s);
  });
}

void IncidentService::submit_alert(const Alert& alert, ChangeCallback on_done) {
  update_history();
  if (const Result<> validity = validate_alert(alert); !validity) {
    return post_result(std::move(on_done), tl::unexpected(validity.error()));
  }
  // While catching up, the covering incident may already be closed, so the alert needs a record.
  const IncidentRecord* covering =
      is_catching_up() ? nullptr : catalog_.find_covering_incident(alert);
  if (pending_alerts_.size() >= kMaxPendingAlerts ||
      (covering == nullptr && !reserve_incident_slot())) {
    static auto& counter = get_counter("incident_busy_alerts_total", "Alerts refused as busy.");
    counter.Increment();
    const auto error = make_error(ErrorCode::kBusy, "{} incidents are open and {} alerts pending",
                                  catalog_.get_open_primaries().size(), pending_alerts_.size());
    spdlog::warn("refused the alert for {}: {}", alert.filter, error.value().message);
    return post_result(std::move(on_done), error);
  }
  const std::string id = covering != nullptr ? covering->id : open_incident(alert, nullptr);
  supervisor_.get_replica(catalog_.find_target(id)->id).record_alert();
  if (covering != nullptr) on_done = chain_alert_changes(alert, *covering, std::move(on_done));
  store_opening(id);
  if (on_done) {
    pending_alerts_.push_back({id, covering == nullptr && catalog_.find_primary(id)->id == id,
                               alert.infers_vector, covering == nullptr ? id : "", loop_.now(),
                               std::move(on_done)});
  }
  schedule_update(0s);
}

IncidentService::ChangeCallback IncidentService::chain_alert_changes(const Alert& alert,
                                                                     const IncidentRecord& covering,
                                                                     ChangeCallback on_done) {
  wire::IncidentEvent change;
  change.set_incident_id(covering.id);
  const auto chain_change = [&] {
    on_done = [this, change, actor = alert.actor, on_done](Result<IncidentChange> result) {
      if (!result) return post_result(on_done, std::move(result));
      record_decision(change, actor, on_done);
    };
  };
  if (alert.tolerated_rate && alert.tolerated_rate != catalog_.get_tolerated_rate(covering)) {
    change.set_tolerated_pps(alert.tolerated_rate->pps);
    chain_change();
  }
  if (!covering.has_durable_widening() &&
      (covering.widening_order || !covering.covers_filter(alert.filter))) {
    change.set_covers_all_vectors(true);
    catalog_.apply_event(make_event(change, alert.actor));  // Takes effect even if the disk fails.
    chain_change();
  }
  return on_done;
}

Result<> IncidentService::validate_alert(const Alert& alert) const {
  BIFROST_TRY(validate_filter(alert.filter));
  BIFROST_TRY(validate_rate("tolerated_pps", alert.tolerated_rate));
  BIFROST_TRY(validate_rate("observed_pps", alert.observed_rate));
  if (!roster_.get()->may_protect(local_asn_, alert.filter.destination)) {
    return make_error(ErrorCode::kForbidden, "the roster does not let {} protect {}", local_asn_,
                      alert.filter.destination);
  }
  return {};
}

std::string IncidentService::open_incident(const Alert& alert, const Aggregate* aggregate) {
  std::string id = fmt::format("{:016x}", loop_.generate_random());
  wire::IncidentEvent change;
  change.set_incident_id(id);
  wire::IncidentEvent::Opened& opened = *change.mutable_opened();
  *opened.mutable_filter() = to_wire(alert.filter);
  opened.set_infers_vector(alert.infers_vector);
  opened.set_is_aggregate(aggregate != nullptr);
  if (aggregate && aggregate->sole_member)
    opened.set_sole_member_asn(aggregate->sole_member->value);
  opened.set_latest_close_unix_ms(to_unix_ms(catalog_.get_latest_close_time()));
  if (alert.observed_rate) opened.set_observed_pps(alert.observed_rate->pps);
  if (alert.tolerated_rate) opened.set_tolerated_pps(alert.tolerated_rate->pps);
  wire::Event event = make_event(std::move(change), alert.actor);
  event.set_unix_ms(to_unix_ms(loop_.wall_now()));
  spdlog::info("incident {}: opened for {} by {}", id, alert.filter, quote_text(alert.actor));

  catalog_.apply_event(event);
  unstored_openings_[id] = {std::move(event)};
  store_opening(id);
  const IncidentRecord& incident = *catalog_.find_target(id);
  if (incident.id != id) return id;
  if (const auto filter = aggregator_.find_dense_aggregate(incident)) {
    open_aggregate({*filter});
  } else {
    supervisor_.start_driving(incident);
    offer_samples(incident, recent_flow_samples_.get_samples());
  }
  return id;
}

bool IncidentService::reserve_incident_slot() {
  if (catalog_.get_targets().size() < kMaxOpenIncidents) return true;
  const IncidentRecord* oldest = nullptr;
  for (const IncidentRecord* incident : catalog_.get_targets()) {
    if ((oldest == nullptr || incident->opened_at < oldest->opened_at) &&
        supervisor_.is_idle(*incident)) {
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
      {.filter = filter, .infers_vector = filter.vector == wire::VECTOR_ANY, .actor = kSystemActor},
      &aggregate);
}

void IncidentService::store_opening(const std::string& id) {
  const auto opening = unstored_openings_.find(id);
  if (opening == unstored_openings_.end() ||
      std::exchange(opening->second.is_being_written, true)) {
    return;
  }
  append_with_clock(opening->second.event, [this, id](const Result<int>& copy_count) {
    if (copy_count) {
      unstored_openings_.erase(id);
    } else {
      // The incident is still driven, and the next alert for it repeats the write.
      unstored_openings_.at(id).is_being_written = false;
      spdlog::error("incident {}: not stored: {}", id, copy_count.error().message);
    }
    for (PendingAlert& alert : pending_alerts_) {
      if (alert.id == id) alert.copy_count = copy_count;
    }
    reply_to_alerts();
  });
}

void IncidentService::reply_to_alerts() {
  for (PendingAlert& alert : std::exchange(pending_alerts_, {})) {
    const Result<const IncidentRecord*> record = find_incident(alert.id);
    if (!record) {
      alert.on_done(tl::unexpected(record.error()));
      continue;
    }
    const IncidentRecord& incident = **record;
    const Duration age = loop_.now() - alert.arrival_time;
    const bool is_isolated = supervisor_.is_isolated(alert.id);
    if (!alert.copy_count) {
      alert.on_done(make_error(ErrorCode::kUnavailable,
                               "incident {} is being handled, but this replica could not store it "
                               "({}); send the alert to another replica",
                               incident.id, alert.copy_count.error().message));
    } else if (unstored_openings_.contains(alert.id) ||
               ((incident.id != alert.id || age >= kIsolationTimeout) && is_catching_up()) ||
               (alert.awaits_vector && age < kInferenceTimeout && !incident.closure &&
                build_view(incident, false).is_vector_pending) ||
               (is_isolated && age < kIsolationTimeout)) {
      pending_alerts_.push_back(std::move(alert));
    } else if (unstored_openings_.contains(incident.id)) {
      // The reply names the incident into which the alert's own one has been merged meanwhile.
      alert.id = incident.id;
      store_opening(incident.id);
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
      alert.on_done(IncidentChange{build_view(incident, false), alert.is_new, *alert.copy_count});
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

// The enforcers' record stands in for a close that the log lacks. While the stored close may still
// arrive, the record is applied in memory only. If no replica holds one, its writer's disk failed.
void IncidentService::update_history() {
  if (log_.has_caught_up()) catalog_.mark_history_verified();
  if (is_catching_up()) return;
  const bool is_current = log_.get_state() == HistoryState::kCurrent;
  auto close_times = std::exchange(unstored_close_times_, {});
  for (const IncidentRecord* incident : std::vector(catalog_.get_open_primaries())) {
    if (!is_closed_(incident->id)) continue;
    const auto close_time = close_times.try_emplace(incident->id, loop_.now()).first;
    if (is_current && loop_.now() - close_time->second < kCloseReplicationTimeout) {
      unstored_close_times_.insert(*close_time);
      continue;
    }
    static FaultCounter counter("incident_closes_from_enforcers_total",
                                "Closes that this replica learned from an enforcer's record.");
    counter.record(loop_, "incident {}: another replica has closed it", incident->id);
    wire::Event event = make_event(build_close(*incident), kSystemActor);
    event.set_unix_ms(to_unix_ms(loop_.wall_now()));
    // A merged incident may be newer than the close. The others have records of their own.
    event.mutable_incident()->mutable_closed()->clear_merged_incident_ids();
    catalog_.apply_event(event);
    if (is_current) log_.append(std::move(event), nullptr);
  }
}

// A sender that gets no answer repeats its alert at another replica, where the incident may be
// closed before the first record arrives.
void IncidentService::close_duplicates() {
  ReplicaClocks clocks(transport_.get_local_node().name, loop_, start_time_);
  for (const NodeId& replica : known_replicas_) {
    if (const auto status = transport_.get_peer_status(replica)) {
      clocks.add_replica(replica.name, *status);
    }
  }
  for (const IncidentRecord* incident : catalog_.find_duplicates_of_closed(clocks)) {
    record_system_change(build_close(*incident));
  }
}

wire::IncidentEvent IncidentService::build_close(const IncidentRecord& incident) const {
  const IncidentView view = build_view(incident, true);
  const std::set<std::string> merged_ids = catalog_.get_merged_ids(incident);
  wire::IncidentEvent change;
  change.set_incident_id(incident.id);
  change.mutable_closed()->mutable_merged_incident_ids()->Assign(merged_ids.begin(),
                                                                 merged_ids.end());
  store_final_state(view, *change.mutable_closed());
  return change;
}

void IncidentService::close_incident(const std::string& id, const std::string& actor,
                                     ChangeCallback on_done) {
  const auto incident = find_incident(id);
  if (!incident) return post_result(std::move(on_done), tl::unexpected(incident.error()));
  if ((*incident)->closure) {
    return post_result(std::move(on_done), IncidentChange{build_view(**incident, false)});
  }
  const std::string closed_id = (*incident)->id;
  if (actor != kSystemActor) pending_close_times_.emplace(closed_id, loop_.now());
  const wire::IncidentEvent change = build_close(**incident);
  record_decision(change, actor, [=, this](Result<IncidentChange> result) {
    if (!result) {
      wire::Event event = make_event(change, actor);
      event.set_unix_ms(to_unix_ms(loop_.wall_now()));
      handle_event(event);
      result = make_error(ErrorCode::kUnavailable,
                          "the limits of incident {} are being withdrawn, but this replica could "
                          "not store the close: {}",
                          closed_id, result.error().message);
    }
    pending_close_times_.erase(closed_id);
    if (on_done) on_done(std::move(result));
  });
}

void IncidentService::set_tolerated_rate(const std::string& id, PacketRate rate,
                                         const std::string& actor, ChangeCallback on_done) {
  const auto incident =
      validate_rate("tolerated_pps", rate).and_then([&] { return find_open_incident(id); });
  if (!incident) return post_result(std::move(on_done), tl::unexpected(incident.error()));
  wire::IncidentEvent change;
  change.set_incident_id((*incident)->id);
  change.set_tolerated_pps(rate.pps);
  record_decision(std::move(change), actor, std::move(on_done));
}

void IncidentService::set_link_override(const std::string& id, const LinkOverride& choice,
                                        const std::string& actor, ChangeCallback on_done) {
  const auto incident = find_open_incident(id);
  const Result<> validity = incident.and_then(
      [&](const IncidentRecord* record) { return validate_override(*record, choice); });
  if (!validity) return post_result(std::move(on_done), tl::unexpected(validity.error()));
  wire::IncidentEvent change;
  change.set_incident_id((*incident)->id);
  *change.mutable_link_override() = choice;
  record_decision(std::move(change), actor, std::move(on_done));
}

Result<> IncidentService::validate_override(const IncidentRecord& incident,
                                            const LinkOverride& choice) const {
  BIFROST_TRY(validate_name(choice.link()));
  if (choice.has_rate_pps()) BIFROST_TRY(validate_rate("rate_pps", PacketRate{choice.rate_pps()}));
  if (choice.mode() == LinkOverride::MODE_AUTOMATIC) return {};
  if (roster_.get()->find_member(Asn{choice.asn()}) == nullptr) {
    return make_input_error("{} is not a member of the alliance", Asn{choice.asn()});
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
  return make_error(ErrorCode::kNotFound, "there is no incident {}", quote_text(id));
}

Result<const IncidentRecord*> IncidentService::find_open_incident(const std::string& id) const {
  BIFROST_ASSIGN(const IncidentRecord* incident, find_incident(id));
  if (incident->closure) return make_input_error("incident {} is closed", incident->id);
  return incident;
}

IncidentView IncidentService::build_view(const IncidentRecord& incident,
                                         bool includes_history) const {
  IncidentView view = build_stored_view(catalog_, incident);
  if (!includes_history) view.rate_history.clear();
  supervisor_.fill_view(incident, view, includes_history);
  for (const IncidentRecord* aggregate : catalog_.find_member_aggregates(incident)) {
    if (catalog_.find_primary(aggregate->id) == &incident) continue;
    IncidentView aggregate_view;
    if (const IncidentReplica* replica = supervisor_.find_replica(aggregate->id))
      replica->fill_view(aggregate_view, false);
    view.findings.mutable_limits()->MergeFrom(aggregate_view.findings.limits());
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

void IncidentService::append_with_clock(wire::Event event, EventLog::AppendCallback on_done) {
  *event.mutable_incident()->mutable_writer_clock() =
      make_writer_clock(transport_.get_local_node().name, loop_);
  log_.append(std::move(event), std::move(on_done));
}

void IncidentService::record_system_change(wire::IncidentEvent change) {
  wire::Event event = make_event(std::move(change), kSystemActor);
  handle_event(event);
  log_.append(std::move(event), nullptr);
}

void IncidentService::record_decision(wire::IncidentEvent change, const std::string& actor,
                                      ChangeCallback on_done) {
  auto on_stored = [this, id = change.incident_id(),
                    on_done = std::move(on_done)](const Result<int>& result) {
    if (!on_done) return;
    if (!result) return on_done(tl::unexpected(result.error()));
    on_done(find_incident(id).map([&](const IncidentRecord* incident) {
      return IncidentChange{build_view(*incident, false), false, *result};
    }));
  };
  append_with_clock(make_event(std::move(change), actor), std::move(on_stored));
}

void IncidentService::post_result(ChangeCallback on_done, Result<IncidentChange> result) {
  if (!on_done) return;
  loop_.post([on_done = std::move(on_done), result = std::move(result)] { on_done(result); });
}

void IncidentService::handle_event(const wire::Event& event) {
  if (!event.has_incident()) return;
  catalog_.apply_event(event);
  if (event.incident().has_closed()) {
    const auto pending = pending_close_times_.extract(event.incident().incident_id());
    supervisor_.withdraw_limits(event, pending ? std::optional(pending.mapped()) : std::nullopt);
  }
  schedule_update(0s);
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
  update_history();
  close_duplicates();
  supervisor_.update_replicas();
  reply_to_alerts();
  for (const IncidentRecord* incident : std::vector(catalog_.get_open_primaries())) {
    close_if_idle(*incident);
  }
  for (wire::IncidentEvent& retirement : aggregator_.find_retirements()) {
    spdlog::info("incident {}: retiring the aggregate", retirement.incident_id());
    record_system_change(std::move(retirement));
  }
  for (const Aggregate& aggregate : aggregator_.find_capacity_aggregates()) {
    open_aggregate(aggregate);
  }
  open_gauge.Set(catalog_.get_open_primaries().size());
  if (!catalog_.get_open_primaries().empty() || !pending_alerts_.empty()) {
    schedule_update(kUpdateInterval);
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
