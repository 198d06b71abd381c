#pragma once

#include <compare>

#include "common/packet_rate.h"

namespace bifrost {

// Counts are in bits of IP packets. Only a link's capacity includes the Ethernet framing.
struct BitRate {
  double bps = 0;

  auto operator<=>(const BitRate&) const = default;
  BitRate operator+(BitRate other) const { return {bps + other.bps}; }
  BitRate operator*(double factor) const { return {bps * factor}; }
  BitRate& operator+=(BitRate other) { return *this = *this + other; }
};

inline constexpr double kBitsPerByte = 8;
// The preamble, header, checksum and gap of an Ethernet frame.
inline constexpr double kFramingSize = 38;

// Returns the part of a link's capacity that traffic of these rates occupies.
constexpr BitRate compute_line_rate(PacketRate packet_rate, BitRate bit_rate) {
  return {bit_rate.bps + kBitsPerByte * kFramingSize * packet_rate.pps};
}

}  // namespace bifrost
