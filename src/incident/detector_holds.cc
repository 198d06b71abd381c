#include "incident/detector_holds.h"

#include "catalog/alert.h"
#include "common/event_log.h"

namespace bifrost {
namespace {

// As long as a limit outlasts the pauses of its flood.
constexpr Duration kDetectorSilenceTimeout = 65s;
// A probe may never return.
constexpr Duration kDisconnectedDetectorTimeout = 15min;

// True if `report` has packets of `flood`, whose VECTOR_ANY stands for the protocols without a
// vector.
bool includes_flood(const Alert& report, const TrafficFilter& flood) {
  return flood.destination.contains(report.filter.destination) &&
         (flood.vector == report.filter.vector ||
          std::ranges::count(report.dominant_vectors, flood.vector) > 0 ||
          (report.filter.vector == wire::VECTOR_ANY && report.dominant_vectors.empty()));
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

}  // namespace

void add_held_floods(const Prefix& destination, const wire::IncidentFindings& findings,
                     wire::IncidentEvent::Closed& closed) {
  if (!findings.is_flooded()) return;
  std::set<int> vectors(findings.vectors().begin(), findings.vectors().end());
  const bool may_overlap = vectors.contains(wire::VECTOR_UDP) ||
                           vectors.contains(wire::VECTOR_DNS_RESPONSE) ||
                           vectors.contains(wire::VECTOR_FRAGMENT);
  // The detector reports these parts of a UDP flood under their own vectors.
  for (const Vector vector : {wire::VECTOR_DNS_RESPONSE, wire::VECTOR_FRAGMENT}) {
    if (may_overlap && shows_vector(findings, vector)) vectors.insert(vector);
  }
  for (const int vector : vectors) {
    *closed.add_held_floods() = to_wire(TrafficFilter{destination, static_cast<Vector>(vector)});
  }
}

void DetectorHolds::apply_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (change.ends_detector_hold() && holds_.contains(change.incident_id())) {
    // A hold whose flood this replica has heard of ends by its own timeout.
    std::vector<Hold>& holds = holds_.at(change.incident_id());
    std::erase_if(holds, [](const Hold& hold) { return hold.detector_name.empty(); });
    if (holds.empty()) holds_.erase(change.incident_id());
  }
  if (!change.closed().held_floods().empty()) {
    std::vector<Hold>& holds = holds_[change.incident_id()] = {};
    for (const wire::TrafficFilter& message : change.closed().held_floods()) {
      const Result<TrafficFilter> flood = from_wire(message);
      if (flood) holds.push_back({*flood, get_order_time_us(event), clock_.now()});
    }
  }
  if (!change.has_opened() || change.opened().is_aggregate() || is_detector(event.actor())) return;
  const Result<TrafficFilter> filter = from_wire(change.opened().filter());
  for (auto& [id, holds] : holds_) {
    std::erase_if(holds, [&](const Hold& hold) {
      return filter && filter->destination.contains(hold.flood.destination) &&
             get_order_time_us(event) > hold.close_time_us;
    });
  }
}

bool DetectorHolds::is_held(const Alert& report) const {
  std::set<int> vectors;
  for (const auto& [id, holds] : holds_) {
    for (const Hold& hold : holds) {
      if (includes_flood(report, hold.flood)) vectors.insert(hold.flood.vector);
    }
  }
  const auto is_held_vector = [&](int vector) { return vectors.contains(vector); };
  return (report.filter.vector != wire::VECTOR_ANY && is_held_vector(report.filter.vector)) ||
         (!vectors.empty() && std::ranges::all_of(report.dominant_vectors, is_held_vector));
}

const std::string* DetectorHolds::extend_matching_hold(const Alert& alert) {
  if (!is_held(alert)) return nullptr;
  const std::string* closed_id = nullptr;
  for (auto& [id, holds] : holds_) {
    for (Hold& hold : holds) {
      // A report of all vectors does not name the minor ones.
      const bool may_be_minor = alert.filter.vector == wire::VECTOR_ANY &&
                                hold.flood.destination.contains(alert.filter.destination);
      if (!may_be_minor && !includes_flood(alert, hold.flood)) continue;
      hold.silence_start_time = hold.report_time = clock_.now();
      hold.detector_name = alert.actor;
      if (includes_flood(alert, hold.flood)) closed_id = &id;
    }
  }
  return closed_id;
}

bool DetectorHolds::forbids_record(const IncidentRecord& record) const {
  if (!is_detector(record.alert->value.actor) || !record.repeated_alerts.empty() ||
      !record.link_overrides.empty() || record.tolerated_rate || !is_held(record.alert->value)) {
    return false;
  }
  const auto forbids = [&](const Hold& hold) {
    const Duration delay = record.opened_at - from_unix_ms(hold.close_time_us / 1000);
    return includes_flood(record.alert->value, hold.flood) && delay > 0s &&
           delay < kDetectorSilenceTimeout;
  };
  return std::ranges::any_of(
      holds_, [&](const auto& element) { return std::ranges::any_of(element.second, forbids); });
}

bool DetectorHolds::is_detector_connected(const std::string& name) const {
  return std::ranges::any_of(probes_.get_links(), [&](const Link& link) {
    if (!link.probe || (!name.empty() && name != kDetectorActorPrefix + link.id.value))
      return false;
    const auto status =
        transport_.get_peer_status({transport_.get_local_node().asn, Role::kProbe, link.id.value});
    return status && status->is_responsive;
  });
}

std::vector<std::string> DetectorHolds::remove_ended_holds() {
  std::vector<std::string> ids;
  for (auto& [id, holds] : holds_) {
    for (Hold& hold : holds) {
      if (!is_detector_connected(hold.detector_name)) hold.silence_start_time = clock_.now();
    }
    std::erase_if(holds, [&](const Hold& hold) {
      return clock_.now() - hold.silence_start_time > kDetectorSilenceTimeout ||
             clock_.now() - hold.report_time > kDisconnectedDetectorTimeout;
    });
    if (holds.empty()) ids.push_back(id);
  }
  for (const std::string& id : ids) holds_.erase(id);
  return ids;
}

}  // namespace bifrost
