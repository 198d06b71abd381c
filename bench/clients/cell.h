// One combination of back end, address family, flood and victim.
#pragma once

#include <filesystem>
#include <string>

#include "common/clock.h"

namespace bifrost::bench {

enum class BackEnd {
  kNftables,
  kXdp,
  kFlowSpec,
  kSocket,       // A router with all features of the socket protocol.
  kBasicSocket,  // One with none.
};

enum class FloodHeaders {
  kFixed,     // One window and TTL, and no options.
  kCopied,    // The headers of recent clients' SYNs, TTL included.
  kRepeated,  // The same, and each SYN is sent again after 1 s.
  kCapture,   // A capture file, in a loop.
};

enum class FloodSources { kRandom, kInternal, kClientPrefixes, kClientAddresses };

struct Cell {
  std::string name;
  BackEnd back_end = BackEnd::kNftables;
  bool is_ipv6 = false;
  FloodHeaders headers = FloodHeaders::kFixed;
  FloodSources sources = FloodSources::kRandom;
  std::filesystem::path capture_file;
  bool has_finite_victim = false;  // Otherwise it answers every SYN, with cookies.
  bool has_growing_flood = false;  // It reaches its full rate only after the alert.
};

struct CellOptions {
  double flood_pps = 20'000;
  double client_rate = 250;  // Connections per second.
  double warm_up_s = 15;
  double unlimited_s = 4;  // Duration of the measurement before the alert.
  double settling_s = 3;   // From the alert to the next measurement.
  double limited_s = 8;
  double detector_threshold_pps = 0;  // Above 0, the cell measures the built-in detector instead.
  uint64_t seed = 0;
};

inline constexpr Duration kClientTimeout = 3s;

}  // namespace bifrost::bench
