#include "incident/detector_holds.h"

#include "catalog/alert.h"
#include "common/event_log.h"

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
  return lease.status().expires_in_ms() > 0 && 1ms * lease.flood_age_ms() < kDetectorSilenceTimeout;
}

}  // namespace

DetectorHolds::DetectorHolds(const Clock& clock, Transport& transport, const ProbeClient& probes)
    : clock_(clock), transport_(transport), probes_(probes) {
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

DetectorHolds::Hold& DetectorHolds::find_or_add_hold(const HoldKey& key, uint64_t close_time_us,
                                                     Duration flood_age) {
  std::vector<Hold>& holds = holds_[key.first];
  const auto hold = std::ranges::find(holds, key.second, &Hold::flood);
  if (hold != holds.end()) return *hold;
  return holds.emplace_back(Hold{key.second, close_time_us, clock_.now() - flood_age});
}

void DetectorHolds::end_hold(const HoldKey& key) {
  end_times_[key] = clock_.now();
  if (const auto holds = holds_.find(key.first); holds != holds_.end()) {
    std::erase_if(holds->second, [&](const Hold& hold) { return hold.flood == key.second; });
  }
}

void DetectorHolds::apply_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (change.ends_detector_hold() && holds_.contains(change.incident_id())) {
    // A hold whose flood this replica has heard of ends by its own timeout.
    std::vector<Hold>& holds = holds_.at(change.incident_id());
    std::erase_if(holds, [&](const Hold& hold) {
      const auto is_same = [&](const wire::TrafficFilter& flood) {
        return from_wire(flood) == hold.flood;
      };
      return hold.detector_name.empty() &&
             (change.ended_floods().empty() || std::ranges::any_of(change.ended_floods(), is_same));
    });
    if (holds.empty()) holds_.erase(change.incident_id());
  }
  const Duration age = clock_.wall_now() - from_unix_ms(event.unix_ms());
  const auto& ages_ms = change.closed().held_flood_ages_ms();
  for (int index = 0; index < change.closed().held_floods_size(); ++index) {
    const Result<TrafficFilter> flood = from_wire(change.closed().held_floods(index));
    if (!flood) continue;
    const HoldKey key{change.incident_id(), *flood};
    if (end_times_.contains(key)) continue;
    // An event has no order time until it is stored.
    const uint64_t time_us =
        event.logical_time() == 0 ? event.unix_ms() * 1000 : get_order_time_us(event);
    Hold& hold =
        find_or_add_hold(key, time_us, 1ms * (index < ages_ms.size() ? ages_ms[index] : 0));
    // A learned close only estimates the time and the floods of the original one.
    if (change.closed().is_learned() && hold.is_shared) continue;
    hold.close_time_us = time_us;
    if (change.closed().is_learned() || age > kDetectorSilenceTimeout) continue;
    hold.is_shared = true;
    unsent_keys_.insert(key);
  }
  if (!change.has_opened() || change.opened().is_aggregate() || is_detector(event.actor())) return;
  const Result<TrafficFilter> filter = from_wire(change.opened().filter());
  const uint64_t alert_time_us = change.opened().has_succession()
                                     ? change.opened().succession().alert_time_us()
                                     : get_order_time_us(event);
  for (auto& [id, holds] : holds_) {
    std::erase_if(holds, [&, &id = id](const Hold& hold) {
      const bool is_ended = filter && filter->destination.overlaps(hold.flood.destination) &&
                            alert_time_us > hold.close_time_us;
      if (is_ended && age < kDisconnectedDetectorTimeout) {
        end_times_[{id, hold.flood}] = clock_.now();
        unsent_keys_.emplace(id, hold.flood);
      }
      return is_ended;
    });
  }
}

wire::Envelope DetectorHolds::encode_holds(
    const std::function<bool(const HoldKey&)>& is_selected) const {
  wire::Envelope envelope;
  wire::DetectorHolds& message = *envelope.mutable_detector_holds();
  const auto add_hold = [&](const HoldKey& key, uint64_t close_time_us, Duration silence) {
    if (!is_selected(key)) return;
    wire::DetectorHold& hold = *message.add_holds();
    hold.set_incident_id(key.first);
    *hold.mutable_flood() = to_wire(key.second);
    hold.set_close_time_us(close_time_us);
    hold.set_silence_ms(to_milliseconds(silence));
    hold.set_is_ended(end_times_.contains(key));
  };
  for (const auto& [id, holds] : holds_) {
    for (const Hold& hold : holds) {
      if (hold.is_shared)
        add_hold({id, hold.flood}, hold.close_time_us, clock_.now() - hold.silence_start_time);
    }
  }
  for (const auto& [key, time] : end_times_) add_hold(key, 0, 0s);
  return envelope;
}

void DetectorHolds::send_changed_holds() {
  if (unsent_keys_.empty()) return;
  const wire::Envelope message =
      encode_holds([&](const HoldKey& key) { return unsent_keys_.contains(key); });
  bool has_full_queue = false;
  for (const Link& link : probes_.get_links()) {
    const NodeId probe = get_probe_node(link);
    has_full_queue |= transport_.get_peer_status(probe) && !transport_.send(probe, message);
  }
  if (!has_full_queue) unsent_keys_.clear();
}

NodeId DetectorHolds::get_probe_node(const Link& link) const {
  return {transport_.get_local_node().asn, Role::kProbe, link.id.value};
}

void DetectorHolds::add_reported_holds(const Alert& alert) {
  for (const wire::DetectorHold& message : alert.holds) {
    const Result<TrafficFilter> flood = from_wire(message.flood());
    if (!flood || !validate_name(message.incident_id())) continue;
    const HoldKey key{message.incident_id(), *flood};
    if (message.is_ended()) {
      end_hold(key);
    } else if (!end_times_.contains(key)) {
      find_or_add_hold(key, message.close_time_us()).is_shared = true;
    }
  }
}

bool DetectorHolds::is_held(const FloodReport& report) const {
  std::set<TrafficFilter> floods;
  for (const auto& [id, holds] : holds_) {
    for (const Hold& hold : holds) {
      if (report.includes_flood(hold.flood)) floods.insert(hold.flood);
    }
  }
  return report.consists_of(floods);
}

const std::string* DetectorHolds::extend_matching_hold(const Alert& alert) {
  add_reported_holds(alert);
  const FloodReport report = make_report(alert);
  if (!is_held(report)) return nullptr;
  const std::string* closed_id = nullptr;
  for (auto& [id, holds] : holds_) {
    for (Hold& hold : holds) {
      if (!report.may_include_flood(hold.flood)) continue;
      hold.silence_start_time = hold.report_time = clock_.now();
      hold.detector_name = alert.actor;
      if (report.includes_flood(hold.flood)) closed_id = &id;
    }
  }
  return closed_id;
}

bool DetectorHolds::forbids_record(const IncidentRecord& record) const {
  const FloodReport report = make_report(record.alert->value);
  if (!is_detector(record.alert->value.actor) || !record.repeated_alerts.empty() ||
      !record.link_overrides.empty() || record.tolerated_rate || !is_held(report)) {
    return false;
  }
  const auto forbids = [&](const Hold& hold) {
    const Duration delay = record.opened_at - from_unix_ms(hold.close_time_us / 1000);
    return report.includes_flood(hold.flood) && delay > 0s && delay < kDetectorSilenceTimeout;
  };
  return std::ranges::any_of(
      holds_, [&](const auto& element) { return std::ranges::any_of(element.second, forbids); });
}

bool DetectorHolds::is_detector_connected(const std::string& name) const {
  return std::ranges::any_of(probes_.get_links(), [&](const Link& link) {
    if (!link.probe || (!name.empty() && name != kDetectorActorPrefix + link.id.value))
      return false;
    const auto status = transport_.get_peer_status(get_probe_node(link));
    return status && status->is_responsive;
  });
}

std::vector<wire::IncidentEvent> DetectorHolds::remove_ended_holds() {
  std::erase_if(end_times_, [&](const auto& element) {
    return clock_.now() - element.second > kDisconnectedDetectorTimeout;
  });
  std::vector<wire::IncidentEvent> changes;
  for (auto& [id, holds] : holds_) {
    for (Hold& hold : holds) {
      if (!is_detector_connected(hold.detector_name)) hold.silence_start_time = clock_.now();
    }
    wire::IncidentEvent change;
    std::erase_if(holds, [&](const Hold& hold) {
      const bool has_ended = clock_.now() - hold.silence_start_time > kDetectorSilenceTimeout ||
                             clock_.now() - hold.report_time > kDisconnectedDetectorTimeout;
      if (has_ended) *change.add_ended_floods() = to_wire(hold.flood);
      return has_ended;
    });
    if (!holds.empty() && change.ended_floods().empty()) continue;
    change.set_incident_id(id);
    change.set_ends_detector_hold(true);
    changes.push_back(std::move(change));
  }
  std::erase_if(holds_, [](const auto& element) { return element.second.empty(); });
  return changes;
}

}  // namespace bifrost
