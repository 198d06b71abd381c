#include "probe/hold_table.h"

#include "common/fault_counter.h"
#include "common/identifiers.h"

namespace bifrost {
namespace {

constexpr size_t kMaxHoldCount = 4096;

}  // namespace

void HoldTable::add_holds(const wire::DetectorHolds& message) {
  for (const wire::DetectorHold& hold : message.holds()) {
    const Result<TrafficFilter> flood = from_wire(hold.flood());
    if (!flood || !validate_name(hold.incident_id())) continue;
    const std::pair key(*flood, hold.incident_id());
    if (entries_.size() == kMaxHoldCount && !entries_.contains(key)) {
      static FaultCounter counter("probe_ignored_holds_total",
                                  "Closed floods that did not fit the detector's table.");
      counter.record(clock_, "ignored the close of {}: the table has {} holds", *flood,
                     kMaxHoldCount);
      continue;
    }
    Entry& entry = entries_.try_emplace(key, Entry{hold, clock_.now() - 1ms * hold.silence_ms()})
                       .first->second;
    if (hold.is_ended()) entry.hold.set_is_ended(true);
  }
}

void HoldTable::remove_expired_holds() {
  std::erase_if(entries_, [&](const auto& element) {
    return clock_.now() - element.second.report_time > kDetectorSilenceTimeout;
  });
}

std::set<TrafficFilter> HoldTable::list_held_floods() const {
  std::set<TrafficFilter> floods;
  for (const auto& [key, entry] : entries_) {
    if (!entry.hold.is_ended()) floods.insert(floods.end(), key.first);
  }
  return floods;
}

void HoldTable::attach_holds(const FloodReport& report, wire::FloodAlert& alert) {
  for (auto& [key, entry] : entries_) {
    if (!report.may_include_flood(key.first)) continue;
    entry.report_time = clock_.now();
    *alert.add_holds() = entry.hold;
  }
}

}  // namespace bifrost
