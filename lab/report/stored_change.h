// A model of replication: which replicas must hold an acknowledged alert or close, and when.
// A replica keeps a change until it loses its disk, and gets it from another one whenever both are
// up for kRecoverySeconds.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

class StoredChange {
 public:
  // `acknowledgment` is a successful "alert", "close" or "action" event.
  StoredChange(const GroundTruth& truth, const Json& acknowledgment);

  // True if the response in the request event `read` has to reflect the change.
  bool must_be_visible(const Json& read) const;
  // True if some replica must still hold the change at `time_s`.
  bool has_copy(double time_s) const;
  // Returns the times at which some replica holds the change and is up according to `faults`.
  TimeSet find_effective_times(const FaultTimeline& faults) const;

 private:
  // Returns the times from `from_s` until `replica` next loses its disk.
  TimeSet extend_until_loss(const NodeId& replica, double from_s) const;
  // The same, from each time at which `replica` synchronizes with a peer that is up at
  // `peer_times`.
  TimeSet extend_from_contacts(const NodeId& replica, const TimeSet& peer_times) const;
  bool is_held_by_all_peers(const NodeId& replica, double until_s) const;

  const GroundTruth& truth_;
  const FaultTimeline& faults_;
  NodeId receiver_;
  double request_s_;
  double response_s_;
  std::set<NodeId> initial_holders_;
  std::map<NodeId, TimeSet> holding_times_;
};

}  // namespace bifrost::lab
