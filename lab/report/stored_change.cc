#include "lab/report/stored_change.h"

#include <algorithm>

namespace bifrost::lab {

using enum FaultEffect;

StoredChange::StoredChange(const GroundTruth& truth, const Json& acknowledgment)
    : truth_(truth),
      faults_(truth.get_faults()),
      receiver_(truth.get_manager(acknowledgment)),
      request_s_(acknowledgment.at("request_s")),
      response_s_(acknowledgment.at("response_s")) {
  const std::vector<NodeId> replicas = list_managers(truth.get_scenario(), receiver_.asn);
  const bool has_all_copies =
      acknowledgment.at("body").value("copy_count", 1) == std::ssize(replicas);
  for (const NodeId& replica : replicas) {
    TimeSet& times = holding_times_[replica];
    if (replica != receiver_ && !has_all_copies) continue;
    initial_holders_.insert(replica);
    times = extend_until_loss(replica, request_s_);
  }
  for (std::map<NodeId, TimeSet> previous; previous != holding_times_;) {
    previous = holding_times_;
    for (auto& [replica, times] : holding_times_) {
      for (const auto& [peer, peer_times] : previous) {
        times += extend_from_contacts(replica, peer_times & faults_.get_uptime(peer));
      }
    }
  }
}

bool StoredChange::must_be_visible(const Json& read) const {
  const NodeId replica = truth_.get_manager(read);
  const double from_s = read.at("request_s");
  const double to_s = read.at("response_s");
  if (from_s <= response_s_) return false;
  if (initial_holders_.contains(replica)) {
    if (!faults_.has_fault(replica, kDiskLost, request_s_, to_s)) return true;
    const bool has_caught_up = read.at("body").value("history", "") == "current";
    if (has_caught_up && is_held_by_all_peers(replica, to_s)) return true;
  }
  return from_s - kRecoverySeconds > response_s_ &&
         covers_interval(holding_times_.at(replica), from_s - kRecoverySeconds, to_s);
}

bool StoredChange::has_copy(double time_s) const {
  return std::ranges::any_of(
      holding_times_, [&](const auto& entry) { return contains_time(entry.second, time_s); });
}

TimeSet StoredChange::find_effective_times(const FaultTimeline& faults) const {
  TimeSet times;
  for (const auto& [replica, holding_times] : holding_times_) {
    times += holding_times & faults.get_uptime(replica);
  }
  return times;
}

TimeSet StoredChange::extend_until_loss(const NodeId& replica, double from_s) const {
  return make_time_set(from_s,
                       find_next_start(faults_.get_fault_times(replica, kDiskLost), from_s));
}

TimeSet StoredChange::extend_from_contacts(const NodeId& replica, const TimeSet& peer_times) const {
  TimeSet times;
  for (const auto& part : faults_.get_uptime(replica) & peer_times) {
    if (part.upper() - part.lower() < kRecoverySeconds) continue;
    times += extend_until_loss(replica, part.lower());
  }
  return times;
}

bool StoredChange::is_held_by_all_peers(const NodeId& replica, double until_s) const {
  return holding_times_.size() > 1 && std::ranges::all_of(holding_times_, [&](const auto& entry) {
           return entry.first == replica ||
                  (initial_holders_.contains(entry.first) &&
                   !faults_.has_fault(entry.first, kDiskLost, request_s_, until_s));
         });
}

}  // namespace bifrost::lab
