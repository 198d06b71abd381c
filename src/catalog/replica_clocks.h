// Orders the wall times in events of different replicas. The offset that is measured now applies to
// an earlier timestamp only if its writer's wall clock has not been stepped since. A step or a
// reboot changes that clock's epoch: its wall time at monotonic time 0.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/transport.h"
#include "proto/incident_event.pb.h"

namespace bifrost {

struct ReplicaTime {
  WallTime time;
  wire::WriterClock clock;
};

wire::WriterClock make_writer_clock(const std::string& replica_name, const Clock& clock);

// A snapshot of the local clock and those of the connected replicas.
class ReplicaClocks {
 public:
  ReplicaClocks(const std::string& local_name, const Clock& clock, TimePoint process_start_time);

  void add_replica(const std::string& name, const PeerStatus& status);

  // False also if the order is unknown: a writer is not in the snapshot, or its epoch has changed.
  bool is_before(const ReplicaTime& first, const ReplicaTime& second) const;
  // True if the local replica wrote `first`, and this process started before `second`. Unlike
  // is_before(), this works across a reboot. `first` must not be an event of this process.
  bool has_restart_between(const ReplicaTime& first, const ReplicaTime& second) const;
  // Returns nullopt if the writer's clock is unknown or has another epoch.
  std::optional<TimeEstimate> to_local_time(const ReplicaTime& time) const;
  bool has_replica(const std::string& name) const { return statuses_.contains(name); }

 private:
  std::string local_name_;
  TimePoint process_start_time_;
  TimePoint now_;
  WallTime local_epoch_;
  std::map<std::string, PeerStatus> statuses_;
};

}  // namespace bifrost
