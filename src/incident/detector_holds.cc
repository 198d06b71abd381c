#include "incident/detector_holds.h"

#include "catalog/alert.h"
#include "common/event_log.h"

namespace bifrost {
namespace {

// As long as a limit outlasts the pauses of its flood.
constexpr Duration kDetectorSilenceTimeout = 65s;

}  // namespace

void DetectorHolds::apply_event(const wire::Event& event) {
  const wire::IncidentEvent& change = event.incident();
  if (change.ends_detector_hold()) holds_.erase(change.incident_id());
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

const std::string* DetectorHolds::extend_matching_hold(const TrafficFilter& filter) {
  for (auto& [id, holds] : holds_) {
    for (Hold& hold : holds) {
      if (!hold.flood.destination.contains(filter.destination) ||
          (filter.vector != wire::VECTOR_ANY && hold.flood.vector != wire::VECTOR_ANY &&
           filter.vector != hold.flood.vector)) {
        continue;
      }
      hold.report_time = clock_.now();
      return &id;
    }
  }
  return nullptr;
}

std::vector<std::string> DetectorHolds::remove_ended_holds() {
  std::vector<std::string> ids;
  for (auto& [id, holds] : holds_) {
    std::erase_if(holds, [&](const Hold& hold) {
      return clock_.now() - hold.report_time > kDetectorSilenceTimeout;
    });
    if (holds.empty()) ids.push_back(id);
  }
  for (const std::string& id : ids) holds_.erase(id);
  return ids;
}

}  // namespace bifrost
