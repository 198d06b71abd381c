// nftables accepts any interface name. A rule for a misspelled one, or for a port of a bond or
// bridge, whose name the IP hooks never see, would be confirmed but limit nothing.
#pragma once

#include <string>

#include "common/result.h"

namespace bifrost {

// Fails unless the interface exists in this network namespace and has no master other than a VRF.
Result<> check_routed_interface(const std::string& name);

}  // namespace bifrost
