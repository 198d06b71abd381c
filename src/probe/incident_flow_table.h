// All hosts of a link share its flow table, so on an overloaded link a victim's flows are forgotten
// and its flood cannot be told from its downloads. The hosts with an incident are then recorded a
// second time, in a table that only they share.
#pragma once

#include "probe/flow_table.h"

namespace bifrost {

class IncidentFlowTable {
 public:
  explicit IncidentFlowTable(uint64_t seed) : table_(seed) {}

  // `hosts` is sorted. Also removes the flows before `retention_start`.
  void update_hosts(std::span<const Prefix> hosts, TimePoint now, TimePoint retention_start);
  void add_packets(const PacketBatch& batch, const PacketColumns& columns, TimePoint now) {
    table_.add_packets(batch, columns, index_, now);
  }
  // Returns null unless the table has recorded the destination of `received` for long enough.
  const FlowTable* find_table(const Sample& received) const;

 private:
  FlowTable table_;
  std::vector<Prefix> hosts_;
  std::vector<TimePoint> start_times_;  // One per host.
  PrefixIndex index_;                   // Of `hosts_`.
};

}  // namespace bifrost
