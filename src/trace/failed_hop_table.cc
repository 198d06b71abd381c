#include "trace/failed_hop_table.h"

#include <algorithm>

namespace bifrost {
namespace {

bool has_recent_hop(const std::map<Hop, TimePoint>& times, const HopPath& path,
                    TimePoint min_time) {
  return std::ranges::any_of(path, [&](Hop hop) {
    const auto entry = times.find(hop);
    return entry != times.end() && entry->second >= min_time;
  });
}

}  // namespace

void FailedHopTable::apply_statement(const Member& member, std::vector<Asn> unavailable_asns,
                                     TimePoint request_time) {
  std::ranges::sort(unavailable_asns);
  for (const Asn neighbor : member.neighbors) {
    const Hop hop{member.asn, neighbor};
    if (std::ranges::binary_search(unavailable_asns, neighbor)) {
      report_times_[hop] = confirmation_times_[hop] = clock_.now();
      continue;
    }
    // A report since `request_time` may be newer than the statement.
    const auto report = report_times_.find(hop);
    if (report != report_times_.end() && report->second <= request_time)
      report_times_.erase(report);
    confirmation_times_.erase(hop);
  }
}

void FailedHopTable::remove_expired_entries() {
  const TimePoint min_time = clock_.now() - kEntryLifetime;
  for (auto* times : {&report_times_, &confirmation_times_}) {
    std::erase_if(*times, [&](const auto& entry) { return entry.second < min_time; });
  }
}

bool FailedHopTable::has_failed_hop(const HopPath& path, TimePoint min_time) const {
  return has_recent_hop(report_times_, path, min_time);
}

bool FailedHopTable::has_confirmed_hop(const HopPath& path, TimePoint min_time) const {
  return has_recent_hop(confirmation_times_, path, min_time);
}

RouteCosts FailedHopTable::compute_costs() const {
  RouteCosts costs;
  for (const auto& [hop, time] : report_times_) {
    costs.hops.emplace_hint(
        costs.hops.end(), hop,
        confirmation_times_.contains(hop) ? kConfirmedHopCost : kReportedHopCost);
    uint64_t& relay_cost = costs.relays[hop.to];
    relay_cost = relay_cost == 0 ? kUnreachedRelayCost : kDownRelayCost;
  }
  return costs;
}

}  // namespace bifrost
