// Scenarios with one victim at production rates, behind a link and services of finite capacity.
#pragma once

#include "lab/scenario/victim_traffic.h"

namespace bifrost::lab {

inline constexpr int kVictimEntryCount = 6;

struct VictimFlood {
  FloodKind kind = FloodKind::kPlainSyn;
  double pps = 0;
  std::map<int, double> entry_shares;  // By the index of the entry.
  bool retransmits = false;            // For SYNs.
};

struct VictimCase {
  std::string name;
  uint64_t seed = 1;
  VictimKind victim = VictimKind::kWeb;
  double normal_pps = 100'000;
  // The capacities, as multiples of the normal load.
  double link_headroom = 3;
  double udp_headroom = 3;
  double syn_headroom = 10;
  bool has_configured_capacities = false;  // The managers' [[prefixes]] entry has them.
  bool is_ipv6 = false;
  bool is_asymmetric = false;  // No probe sees what the victim sends.
  bool is_tapped = false;      // See LinkSpec.
  bool uses_flowspec = false;
  bool alert_names_vector = false;
  double alert_delay_s = 1;
  double crowd_factor = 1;  // The legitimate rate rises by this factor when the floods start.
  // A UDP service that starts on a new port at that time, as a part of `normal_pps`.
  double new_service_fraction = 0;
  std::vector<VictimFlood> floods;

  bool is_separable() const;
  // True if the operator has given the capacities or the legitimate rate at most doubles.
  bool is_within_budget() const {
    return has_configured_capacities || crowd_factor + new_service_fraction <= 2;
  }
  std::string describe() const;
};

VictimCase generate_victim_case(uint64_t seed);
// For comparing verdict policies. Of every five seeds, one each has a flood alone, a flood beside a
// crowd, and under a false alert a crowd, a new service and normal traffic.
VictimCase generate_mixed_victim_case(uint64_t seed);
// Cases in which earlier planners placed harmful or useless limits.
std::vector<VictimCase> list_named_victim_cases();

// Divides all rates, capacities and session counts by `rate_scale`.
Json build_victim_scenario(const VictimCase& victim_case, double rate_scale = 1);

}  // namespace bifrost::lab
