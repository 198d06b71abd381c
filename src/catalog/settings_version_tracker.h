// Computes the wire::SettingsVersion of a target's orders, with which the members reject a replica
// that is cut off from a confirmed override, rate or close.
#pragma once

#include <map>
#include <string>

#include "catalog/incident_catalog.h"
#include "proto/lease.pb.h"

namespace bifrost {

class SettingsVersionTracker {
 public:
  // Both must outlive the tracker.
  SettingsVersionTracker(const RegisterStore& registers, const TargetTable& targets)
      : registers_(registers), targets_(targets) {}

  // Call before the table applies a change of `key`.
  void record_change(const std::string& key, bool is_local);
  wire::SettingsVersion build_version(const IncidentRecord& target);

 private:
  const RegisterStore& registers_;
  const TargetTable& targets_;
  // A local write without a quorum does not show that this replica has the others' earlier ones. So
  // its key keeps the time that it had before, or 0.
  std::map<std::string, uint64_t> previous_times_us_;
};

}  // namespace bifrost
