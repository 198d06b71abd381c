// The XDP program of a bond runs on its ports, whose settings are independent of the bond's.
#pragma once

#include <map>
#include <set>

#include "common/result.h"

namespace bifrost {

// Maps each port of the interfaces `master_indexes`, such as bonds, to its master's index. A port
// that is itself one of them is left out.
Result<std::map<uint32_t, uint32_t>> list_port_masters(const std::set<uint32_t>& master_indexes);

// Fails, and names the remedy, if the interface or one of its ports removes the outer VLAN tag
// before XDP runs.
Result<> check_vlan_tags_reach_xdp(uint32_t interface_index);

}  // namespace bifrost
