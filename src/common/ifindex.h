#pragma once

#include <cstdint>

#include "common/result.h"
#include "common/text.h"

namespace bifrost {

// The number of a router's interface in SNMP and in flow export.
inline Result<uint32_t> parse_ifindex(std::string_view text) {
  const std::optional<uint64_t> ifindex = parse_unsigned(text, UINT32_MAX);
  if (!ifindex || *ifindex == 0)
    return make_input_error("{} is not an ifIndex from 1 to {}", quote_text(text), UINT32_MAX);
  return uint32_t(*ifindex);
}

}  // namespace bifrost
