// Reads the MAC addresses of an IX-F Member Export, schema 0.5 to 1.0. Other fields are ignored,
// and so is the version, which exchanges do not keep accurate.
#pragma once

#include <string_view>

#include "common/peer_table.h"

namespace bifrost {

// An address that two ASNs list is left out, so that a report names neither. Fails if there is no
// address at all, as in the public exports of many exchanges.
Result<std::map<MacAddress, PeerName>> parse_ixf_export(std::string_view text);

}  // namespace bifrost
