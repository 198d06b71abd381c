// Turns the records of a flow that outlasts its active timeout into those of disjoint intervals.
//
// Such records may keep the start time of the flow's first packet, with delta counts (Junos) or
// with total counts (RFC 7012). The memory is fixed, and keeps the flows with the most packets.
#pragma once

#include <vector>

#include "capture/flow_record.h"

namespace bifrost {

// What one observation domain's records have shown of its timers.
struct DomainTimers {
  TimePoint start_time;       // Of its first datagram.
  Duration active_timeout{};  // 0 until a flow has kept its start time at regular intervals.
};

struct FlowIdentity {
  size_t hash = 0;  // Of the domain, the flow key and the start time.
  bool has_total_counts = false;
};

class FlowHistory {
 public:
  // Reduces the counts and the duration of `flow` to the time since its previous record.
  void reduce_to_interval(const FlowIdentity& identity, TimePoint now, DomainTimers& timers,
                          FlowSummary& flow);

 private:
  struct Entry {
    size_t hash = 0;
    TimePoint time = TimePoint::min();
    uint64_t packet_count = 0;
    uint64_t byte_count = 0;
    Duration interval{};  // Since the previous record of the flow. 0 without one.
  };

  std::vector<Entry> entries_;  // Direct-mapped. Empty until it is needed.
};

}  // namespace bifrost
