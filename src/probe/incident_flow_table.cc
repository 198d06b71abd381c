#include "probe/incident_flow_table.h"

namespace bifrost {
namespace {

// A packet's proof was sent up to a round trip before it.
constexpr Duration kMinFlowRecordingTime = 2s;

}  // namespace

void IncidentFlowTable::update_hosts(std::span<const Prefix> hosts, TimePoint now,
                                     TimePoint retention_start) {
  table_.remove_flows_before(retention_start);
  if (std::ranges::equal(hosts, hosts_)) return;
  std::vector<TimePoint> start_times;
  start_times.reserve(hosts.size());
  for (const Prefix& host : hosts) {
    const auto previous = std::ranges::lower_bound(hosts_, host);
    const bool is_known = previous != hosts_.end() && *previous == host;
    start_times.push_back(is_known ? start_times_[previous - hosts_.begin()] : now);
  }
  hosts_.assign(hosts.begin(), hosts.end());
  start_times_ = std::move(start_times);
  index_ = PrefixIndex(hosts);
}

const FlowTable* IncidentFlowTable::find_table(const Sample& received) const {
  const auto has_history = [&](uint32_t index) {
    return start_times_[index] + kMinFlowRecordingTime <= received.time;
  };
  const auto indexes = index_.find_prefixes(get_destination_key(received.input));
  return std::ranges::any_of(indexes, has_history) ? &table_ : nullptr;
}

}  // namespace bifrost
