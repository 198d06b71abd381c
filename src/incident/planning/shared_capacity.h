// Measures what a declared capacity carries beside an incident's own traffic: the other hosts of
// its prefix, other vectors and ports, and exempt sources.
#pragma once

#include "incident/incident_settings.h"
#include "incident/planning/victim_capacity.h"
#include "incident/sampling/prefix_monitor.h"
#include "roster/roster.h"

namespace bifrost {

// `filter` matches the incident's own traffic.
OutsideTraffic measure_outside_traffic(const PrefixTraffic& traffic, const TrafficFilter& filter,
                                       TimePoint now);

class SharedCapacity {
 public:
  // With a null `pool`, nothing is measured.
  SharedCapacity(PrefixMonitorPool* pool, const RosterHolder& roster, Asn local_asn)
      : pool_(pool), roster_(roster), local_asn_(local_asn) {}

  // Starts the measurements that `settings` need, and sets the outside traffic of `capacity`.
  void update_capacity(const IncidentSettings& settings, TimePoint now, VictimCapacity& capacity);

 private:
  struct MeasuredScope {
    std::shared_ptr<const PrefixMonitor> monitor;
    // The inputs of `traffic`, which is computed once per measurement.
    std::optional<std::tuple<TimePoint, bool, TrafficFilter>> inputs;
    OutsideTraffic traffic;
  };

  std::optional<OutsideTraffic> measure_scope(const std::optional<CapacityScope>& scope,
                                              const TrafficFilter& filter, TimePoint now,
                                              MeasuredScope& measured);

  PrefixMonitorPool* pool_;
  const RosterHolder& roster_;
  Asn local_asn_;
  MeasuredScope packet_scope_;
  MeasuredScope link_scope_;
};

}  // namespace bifrost
