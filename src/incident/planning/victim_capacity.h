// What the victim can serve, and how much of that its traffic takes. See journal/verdict-gate.md.
#pragma once

#include "common/bit_rate.h"
#include "evidence/separability.h"
#include "incident/sampling/service_capacity.h"

namespace bifrost {

// A probe behind a full link counts at most its capacity, less the sampling error.
inline constexpr double kSaturatedFraction = 0.95;

struct TrafficRate {
  double pps = 0;
  double line_bps = 0;  // With the Ethernet framing.

  // `pps` packets with the mean IP size `packet_size`.
  static TrafficRate from_packets(double pps, double packet_size) {
    return {pps, compute_line_rate({pps}, {kBitsPerByte * packet_size * pps}).bps};
  }
  TrafficRate operator+(TrafficRate other) const {
    return {pps + other.pps, line_bps + other.line_bps};
  }
  TrafficRate operator*(double factor) const { return {factor * pps, factor * line_bps}; }
  TrafficRate& operator+=(TrafficRate other) { return *this = *this + other; }
};

// A packet counts for each vector that matches it, and so for VECTOR_ANY.
using RatesByVector = std::map<Vector, TrafficRate>;

void add_packet_rate(const ObservedPacket& packet, RatesByVector& rates);

// The traffic toward the prefix of a declared capacity that the incident's rules cannot match.
struct OutsideTraffic {
  RatesByVector normal_rates;
  RatesByVector delivered_rates;
  TrafficRate dropped;              // By the rules of other incidents.
  TrafficRate destination_dropped;  // The part of `dropped` that counts for a new rule.
  TrafficRate prefix_rate;          // All that the prefix receives, with the incident's traffic.
  bool has_targets = false;         // Other incidents may limit it.
};

// What a load includes of the outside traffic.
enum class LoadScope : uint8_t {
  kNormal,     // Its normal rate.
  kDelivered,  // What the prefix receives now.
  kNewRule,    // That, and what disjoint incidents of the same destination drop.
  kOffered,    // What it receives, and what all rules drop.
};

struct VictimCapacity {
  std::optional<PacketRate> packet_rate;  // The operator's.
  std::optional<BitRate> line_rate;       // The operator's.
  TrafficRate background;  // The normal traffic that the incident's filter does not match.
  ServiceCapacities services;
  std::optional<double> peak_syn_answer_pps;
  std::map<Vector, TrafficRate> normal_rates;  // The profile's means within the incident's filter.
  std::map<Vector, TrafficRate> background_rates;  // The parts of `background`.
  bool has_udp_service = false;                    // Most normal UDP packets go to one port.
  // Of `packet_rate` and `line_rate`. Absent: the outside traffic is `background`.
  std::optional<OutsideTraffic> packet_traffic;
  std::optional<OutsideTraffic> link_traffic;
  // For the gate, where a group has no ceiling because a probe of the victim is missing.
  std::map<Vector, double> fallback_ceilings_pps;
  // A probe has only just started and may have learned the flood, so those also bound a ceiling.
  bool has_recent_profile = false;

  // Sets the members that describe the normal traffic. `filter` excludes the exempt sources.
  void apply_profile(const VictimProfile& profile, const TrafficFilter& filter);

  // False if the vector's earlier peak exceeds `packet_rate`, which then describes another service.
  bool has_packet_rate(const TrafficGroup& group) const;
  // Returns the destination's normal traffic of all vectors.
  TrafficRate sum_normal_traffic() const;
  // A service does not handle as many SYNs or datagrams as its link carries.
  bool loads_service(Vector vector) const;
  // True if the victim's link alone bounds how much of `vector` it should receive. A link that is
  // full of a rare vector's flood endangers far more clients than it spares.
  bool is_bounded_by_link(Vector vector) const;
  // These return null if the prefix's normal traffic alone exceeds the capacity, which is then
  // that of each of its hosts.
  const OutsideTraffic* find_link_traffic() const;
  const OutsideTraffic* find_packet_traffic(Vector vector) const;
  // Returns the outside traffic's load on `line_rate`.
  double get_outside_line_bps(LoadScope scope) const;
  // Returns its load on `packet_rate`: its packets of `vector`, and its floods of other vectors.
  double get_outside_pps(Vector vector, LoadScope scope) const;
  // Returns the part of `line_rate` that `rate` and the outside traffic take.
  std::optional<double> get_line_fraction(TrafficRate rate,
                                          LoadScope scope = LoadScope::kNormal) const;
  // Returns the part of `packet_rate`, or of the rate at which the victim has left requests
  // unanswered, that `pps` of the vector of `group` take.
  std::optional<double> get_packet_fraction(const TrafficGroup& group, double pps) const;
};

// Returns the rate of each of `groups` in `samples`, plus what its rules drop.
std::vector<TrafficRate> measure_group_rates(std::span<const TrafficGroup> groups,
                                             const WeightedSamples& samples,
                                             std::span<const LimitedTraffic> limited);

// Returns the load as a multiple of the budget of the group at `index`: the known capacities,
// or else the ceiling of its vector at its normal packet size, or twice all normal traffic for an
// inseparable group that loads no service. Absent if none is known. `rates`
// has one element per group. `client_growth` multiplies the ceiling. With a `scope` other than
// kNormal this is the gate's budget, in which one declared capacity can replace the ceiling.
std::optional<double> get_budget_fraction(const VictimCapacity& capacity,
                                          std::span<const TrafficGroup> groups,
                                          std::span<const TrafficRate> rates, size_t index,
                                          LoadScope scope = LoadScope::kNormal,
                                          double client_growth = 1);

// An unknown budget does not restrain a verdict.
inline bool is_within_budget(std::optional<double> fraction) {
  return fraction && *fraction < kSaturatedFraction;
}

// A flood in one group exempts the others from the rate test. This ends the exemption of each
// vector above its ceiling if the victim would be saturated even without the separable floods, or
// with the gate if it would be above its budget. It sets `may_be_crowd` where promise L2 (c) still
// forbids a limit.
void enable_rate_tests(const VictimCapacity& capacity, wire::VerdictPolicy policy,
                       std::span<const TrafficRate> rates, std::span<TrafficGroup> groups);

// Returns `rates` with 0 for the separable groups, which their own rules remove.
std::vector<TrafficRate> remove_separable_rates(std::span<const TrafficGroup> groups,
                                                std::span<const TrafficRate> rates);

}  // namespace bifrost
