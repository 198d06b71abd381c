// Each manager sends its own view of the published prefixes, which is smaller while it catches up
// or lacks ROAs. A probe forgets the normal traffic of a prefix that it stops watching, and
// watching gives no authority, so it watches the union of its managers' views.
#pragma once

#include <map>
#include <set>

#include "common/identifiers.h"
#include "proto/probe.pb.h"

namespace bifrost {

class SetupMerger {
 public:
  // Returns `setup` with the prefixes of the other `connected_managers`, and with all previous ones
  // if every view is incomplete.
  const wire::ProbeSetup& merge_setup(const NodeId& sender, wire::ProbeSetup setup,
                                      const std::set<NodeId>& connected_managers);

 private:
  std::map<NodeId, wire::ProbeSetup> setups_;
  wire::ProbeSetup merged_;
};

}  // namespace bifrost
