#include "incident/detector_holds.h"

#include <ranges>

#include "trace/probe_nodes.h"

namespace bifrost {
namespace {

// A restarted replica has current findings by then.
constexpr Duration kFirstFindingsTimeout = 10s;
// A probe may never return.
constexpr Duration kDisconnectedDetectorTimeout = 15min;
// A flood lasts through pauses of 45 s. Its latest sign is up to 3 s older than its last packet,
// and the detector needs up to 3 s for the next pulse.
constexpr Duration kMaxHeldPauseDuration = 51s;

FloodReport make_report(const Alert& alert) {
  return {alert.filter, alert.dominant_vectors};
}

// True if the samples or rules of `findings` show a flood of `vector`.
bool shows_vector(const wire::IncidentFindings& findings, Vector vector) {
  const auto is_sampled = [&](const std::string& bytes) {
    DigestInput input;
    std::ranges::copy(bytes.substr(0, input.bytes.size()), input.bytes.begin());
    return matches_vector(input, vector);
  };
  const std::optional<uint16_t> source_port = get_vector_definition(vector, false).source_port;
  const auto is_limited = [&](const wire::IncidentFindings::Lease& lease) {
    const Result<TrafficFilter> rule = from_wire(lease.status().limit().filter());
    return source_port && rule && rule->source_port == source_port;
  };
  return std::ranges::any_of(findings.sample_inputs(), is_sampled) ||
         std::ranges::any_of(findings.limits(), is_limited);
}

std::set<int> list_flood_vectors(const wire::IncidentFindings& findings) {
  std::set<int> vectors(findings.vectors().begin(), findings.vectors().end());
  const bool may_overlap = vectors.contains(wire::VECTOR_UDP) ||
                           vectors.contains(wire::VECTOR_DNS_RESPONSE) ||
                           vectors.contains(wire::VECTOR_FRAGMENT);
  // The detector reports these parts of a UDP flood under their own vectors.
  for (const Vector vector : {wire::VECTOR_DNS_RESPONSE, wire::VECTOR_FRAGMENT}) {
    if (may_overlap && shows_vector(findings, vector)) vectors.insert(vector);
  }
  return vectors;
}

bool limits_flood(const wire::IncidentFindings::Lease& lease) {
  // The limit history also has the limits on a reflection's requests.
  return !lease.status().limit().filter().has_source() && lease.status().expires_in_ms() > 0 &&
         1ms * lease.flood_age_ms() < kDetectorSilenceTimeout;
}

}  // namespace

DetectorHolds::DetectorHolds(const Clock& clock, Transport& transport, const ProbeClient& probes,
                             IncidentStore& store)
    : clock_(clock), transport_(transport), probes_(probes), store_(store) {
  transport.add_connection_handler([this](const NodeId& peer, bool is_connected) {
    if (!is_connected || peer.role != Role::kProbe || (holds_.empty() && end_times_.empty()))
      return;
    transport_.send(peer, encode_holds([](const HoldKey&) { return true; }));
  });
}

void DetectorHolds::add_held_floods(const IncidentRecord& target, const IncidentReplica* replica,
                                    wire::IncidentEvent::Closed& closed) const {
  const TimePoint now = clock_.now();
  TimePoint flood_time = TimePoint::min();
  IncidentView view;
  if (replica != nullptr) {
    replica->fill_view(view, false);
    if (view.findings.is_flooded()) flood_time = now;
  }
  // A flood that was seen to stop is backdated, so that its hold covers only a pause.
  constexpr Duration kPausedExtraAge = kDetectorSilenceTimeout - kMaxHeldPauseDuration;
  // A lifted or revoked limit no longer dates its flood. The reports, one per second, show a flood
  // for kEvidenceWindow after its last sign.
  if (replica != nullptr && view.findings.is_pulsed() &&
      replica->get_flood_time() > now - kDetectorSilenceTimeout &&
      std::ranges::none_of(view.findings.limits(), limits_flood)) {
    flood_time =
        std::max(flood_time, replica->get_flood_time() + 1s - kEvidenceWindow - kPausedExtraAge);
  }
  for (const wire::IncidentFindings::Lease& lease : view.findings.limits()) {
    // A rule hides its flood, so only its member can show that it has ended.
    const bool is_unobserved =
        std::ranges::count(view.unreached, Asn{lease.asn()}, &UnreachedMember::asn) > 0;
    const Duration extra_age = is_unobserved ? 0s : kPausedExtraAge;
    if ((is_unobserved || view.findings.is_pulsed()) && limits_flood(lease))
      flood_time = std::max(flood_time, now - 1ms * lease.flood_age_ms() - extra_age);
  }
  std::set<int> vectors = list_flood_vectors(view.findings);
  // A flood whose end is not stored may have lasted until this process started.
  if (wire::IncidentFindings stored;
      now - start_time_ < kFirstFindingsTimeout && !target.snapshots.empty() &&
      stored.ParseFromString(target.snapshots.rbegin()->second.findings()) &&
      (stored.is_flooded() || std::ranges::any_of(stored.limit_history(), limits_flood))) {
    flood_time = std::max(flood_time, start_time_);
    if (vectors.empty()) vectors = list_flood_vectors(stored);
  }
  if (flood_time < now - kDetectorSilenceTimeout) return;
  for (const int vector : vectors) {
    *closed.add_held_floods() =
        to_wire(TrafficFilter{target.filter.destination, static_cast<Vector>(vector)});
    closed.add_held_flood_ages_ms(to_milliseconds(now - flood_time));
  }
}

void DetectorHolds::apply_register(const std::string& key, const TargetEntry* entry) {
  if (entry == nullptr) {
    const auto deleted = holds_by_register_.extract(key);
    const auto hold = deleted ? holds_.find(deleted.mapped()) : holds_.end();
    // A hold whose flood this replica has heard of ends by its own timeout.
    if (hold != holds_.end() && hold->second.detector_name.empty()) holds_.erase(hold);
    return;
  }
  has_unchecked_change_ = true;
  if (!entry->value.has_flood_silence()) return;
  const wire::TargetRegister::Silence& silence = entry->value.flood_silence();
  const HoldKey& hold_key = holds_by_register_[key] = {entry->target.filter, silence.incident_id()};
  if (end_times_.contains(hold_key)) return;
  Hold& hold =
      holds_.try_emplace(hold_key, Hold{.report_time = clock_.now() - 1ms * silence.flood_age_ms()})
          .first->second;
  if (silence.is_estimated() && hold.is_shared) return;
  hold.close_time_us = entry->version.time_us;
  if (silence.is_estimated() ||
      clock_.wall_now() - from_unix_ms(silence.unix_ms()) > kDetectorSilenceTimeout) {
    return;
  }
  hold.is_shared = true;
  unsent_keys_.insert(hold_key);
}

void DetectorHolds::update_holds() {
  end_alerted_silences();
  if (!store_.is_catching_up()) remove_expired_holds();
  send_changed_holds();
}

void DetectorHolds::end_alerted_silences() {
  if (!std::exchange(has_unchecked_change_, false)) return;
  std::erase_if(holds_, [&](const auto& element) {
    const auto& [key, hold] = element;
    if (!targets_.has_external_alert_after(key.first.destination, hold.close_time_us)) return false;
    end_times_[key] = clock_.now();
    unsent_keys_.insert(key);
    return true;
  });
  std::vector<std::string> ended_keys;
  for (const TargetEntry* silence : targets_.list_all(RegisterKind::kSilence)) {
    if (targets_.has_external_alert_after(silence->target.filter.destination,
                                          silence->version.time_us)) {
      ended_keys.push_back(silence->key);
    }
  }
  for (const std::string& key : ended_keys) store_.delete_target_register(key);
}

void DetectorHolds::remove_expired_holds() {
  const TimePoint now = clock_.now();
  std::erase_if(end_times_, [&](const auto& element) {
    return now - element.second > kDisconnectedDetectorTimeout;
  });
  std::set<HoldKey> expired;
  for (auto& [key, hold] : holds_) {
    if (!is_detector_connected(hold.detector_name)) hold.silence_start_time = now;
    if (now - hold.silence_start_time > kDetectorSilenceTimeout ||
        now - hold.report_time > kDisconnectedDetectorTimeout) {
      expired.insert(key);
    }
  }
  if (expired.empty()) return;
  for (const auto& [register_key, key] : std::map(holds_by_register_)) {
    if (expired.contains(key)) store_.delete_target_register(register_key);
  }
  std::map<std::string, wire::IncidentEvent> events;
  for (const HoldKey& key : expired) {
    holds_.erase(key);
    *events[key.second].add_ended_floods() = to_wire(key.first);
  }
  for (auto& [id, event] : events) {
    event.set_incident_id(id);
    event.set_ends_detector_hold(true);
    store_.append_event(std::move(event), kSystemActor);
  }
}

wire::Envelope DetectorHolds::encode_holds(
    const std::function<bool(const HoldKey&)>& is_selected) const {
  wire::Envelope envelope;
  wire::DetectorHolds& message = *envelope.mutable_detector_holds();
  const auto add_hold = [&](const HoldKey& key, uint64_t close_time_us, Duration silence) {
    if (!is_selected(key)) return;
    wire::DetectorHold& hold = *message.add_holds();
    *hold.mutable_flood() = to_wire(key.first);
    hold.set_incident_id(key.second);
    hold.set_close_time_us(close_time_us);
    hold.set_silence_ms(to_milliseconds(silence));
    hold.set_is_ended(end_times_.contains(key));
  };
  for (const auto& [key, hold] : holds_) {
    if (hold.is_shared) add_hold(key, hold.close_time_us, clock_.now() - hold.silence_start_time);
  }
  for (const auto& [key, time] : end_times_) add_hold(key, 0, 0s);
  return envelope;
}

void DetectorHolds::send_changed_holds() {
  if (unsent_keys_.empty()) return;
  const wire::Envelope message =
      encode_holds([&](const HoldKey& key) { return unsent_keys_.contains(key); });
  bool has_full_queue = false;
  for (const NodeId& probe :
       list_probe_nodes(transport_.get_local_node().asn, probes_.get_links())) {
    has_full_queue |= transport_.get_peer_status(probe) && !transport_.send(probe, message);
  }
  if (!has_full_queue) unsent_keys_.clear();
}

void DetectorHolds::add_reported_holds(const Alert& alert) {
  for (const wire::DetectorHold& message : alert.holds) {
    const Result<TrafficFilter> flood = from_wire(message.flood());
    if (!flood || !validate_name(message.incident_id())) continue;
    const HoldKey key{*flood, message.incident_id()};
    if (message.is_ended()) {
      end_times_[key] = clock_.now();
      holds_.erase(key);
    } else if (!end_times_.contains(key)) {
      const auto [hold, is_new] =
          holds_.try_emplace(key, Hold{message.close_time_us(), clock_.now()});
      hold->second.is_shared = true;
      has_unchecked_change_ |= is_new;
    }
  }
}

bool DetectorHolds::is_held(const FloodReport& report) const {
  std::set<TrafficFilter> floods;
  for (const HoldKey& key : holds_ | std::views::keys) {
    if (report.includes_flood(key.first)) floods.insert(key.first);
  }
  return report.consists_of(floods);
}

const TargetEntry* DetectorHolds::find_timed_silence(const FloodReport& report,
                                                     WallTime time) const {
  for (const TargetEntry* silence :
       targets_.list_enclosing(RegisterKind::kSilence, report.filter.destination)) {
    const TrafficFilter& filter = silence->target.filter;
    if (silence->value.has_timed_silence() && time < store_.find_silence_end_time(*silence) &&
        (filter.vector == wire::VECTOR_ANY || report.consists_of({filter}))) {
      return silence;
    }
  }
  return nullptr;
}

std::optional<std::string> DetectorHolds::extend_matching_hold(const Alert& alert) {
  add_reported_holds(alert);
  end_alerted_silences();
  const FloodReport report = make_report(alert);
  std::optional<std::string> closed_id;
  if (const TargetEntry* silence = find_timed_silence(report, clock_.wall_now()))
    closed_id = silence->value.timed_silence().incident_id();
  if (!is_held(report)) return closed_id;
  for (auto& [key, hold] : holds_) {
    if (!report.may_include_flood(key.first)) continue;
    hold.silence_start_time = hold.report_time = clock_.now();
    hold.detector_name = alert.actor;
    if (report.includes_flood(key.first)) closed_id = key.second;
  }
  return closed_id;
}

bool DetectorHolds::forbids_record(const IncidentRecord& record) const {
  if (!is_detector(record.alert->value.actor)) return false;
  const FloodReport report = make_report(record.alert->value);
  const auto follows_hold = [&](const auto& element) {
    const Duration delay = record.opened_at - from_unix_ms(element.second.close_time_us / 1000);
    return report.includes_flood(element.first.first) && delay > 0s &&
           delay < kDetectorSilenceTimeout;
  };
  const TargetEntry* silence = find_timed_silence(report, record.opened_at);
  if ((silence == nullptr || silence->version > record.alert->version) &&
      (std::ranges::none_of(holds_, follows_hold) || !is_held(report))) {
    return false;
  }
  const IncidentCatalog& catalog = store_.get_catalog();
  return !targets_.has_external_alert_after(record.filter.destination,
                                            record.alert->version.time_us) &&
         !catalog.has_own_override(record) && !catalog.has_own_update(record);
}

bool DetectorHolds::is_detector_connected(const std::string& name) const {
  return std::ranges::any_of(probes_.get_links(), [&](const Link& link) {
    if (link.is_sampled && probes_.get_flow_source() != nullptr &&
        (name.empty() || name == std::string(kDetectorActorPrefix) + kFlowDetectorName)) {
      return probes_.get_flow_source()->is_receiving(link.id);
    }
    if (!link.probe || (!name.empty() && name != kDetectorActorPrefix + link.id.value))
      return false;
    return std::ranges::any_of(list_probe_nodes(transport_.get_local_node().asn, {&link, 1}),
                               [&](const NodeId& probe) {
                                 const auto status = transport_.get_peer_status(probe);
                                 return status && status->is_responsive;
                               });
  });
}

}  // namespace bifrost
