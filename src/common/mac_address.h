// Ethernet addresses.
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace bifrost {

using MacAddress = std::array<uint8_t, 6>;

// Accepts "02:00:5e:10:00:01", "02-00-5E-10-00-01" and "0200.5e10.0001".
Result<MacAddress> parse_mac_address(std::string_view text);
std::string format_mac_address(const MacAddress& address);

// Messages and per-packet code hold an address as a big-endian number of 48 bits.
inline uint64_t encode_mac_address(const MacAddress& address) {
  return boost::endian::load_big_u48(address.data());
}

inline MacAddress decode_mac_address(uint64_t number) {
  MacAddress address;
  boost::endian::store_big_u48(address.data(), number);
  return address;
}

}  // namespace bifrost
