// Sorts the samples by vector, and holds what the later stages know about each vector.
#pragma once

#include "profile/labels.h"
#include "profile/packet_statistics.h"

namespace bifrost {

// A ceiling is twice the peak, so traffic below this many ceilings can be a crowd of 8 times it.
inline constexpr double kCrowdCeilingFactor = 4;
// Rerouting moves traffic between links, but does not take the destination above its earlier peak.
inline constexpr double kMinRiseCeilingFactor = 0.6;
// The part of the normal packets that a signature may match.
inline constexpr double kMaxNormalFraction = 0.005;
// A count of n is at most n plus this, at 95% confidence for n = 0.
inline constexpr double kUnseenCountMargin = 3;
// The vectors, three other protocols and the rest.
inline constexpr size_t kMaxPlainGroupCount = 12;

// The earlier rates of a vector at the destination, without the traffic that is still proven.
struct Baseline {
  std::optional<double> ceiling_pps;
  double mean_pps = 0;
  double client_growth = 1;  // The factor by which the clients have grown since.

  // A crowd multiplies the peak behind the ceiling, but not its counting margin.
  double scale_ceiling(double factor) const;
  // The highest second, less the part that chance adds to a steady rate.
  double estimate_peak_pps() const;
};

// `ceiling_pps` and `profile` include the proven traffic, of which `proven_pps` arrives now.
Baseline compute_baseline(std::optional<double> ceiling_pps, const PacketPointers& profile,
                          double proven_pps);

struct VectorTraffic {
  VectorTraffic(const LabelInput& label_input, const TrafficFilter& filter, PacketPointers packets);

  // Moves the packets of `signature` from `rest` to a new group.
  void add_signature(const TrafficFilter& signature);
  // A limited signature stays a group, because the victim receives too little of it to find it
  // again.
  void add_limited_traffic(const LimitedTraffic& limited);

  double get_rest_pps() const { return sum_weights(rest) + dropped_pps; }
  // An alert that names the vector is itself the sign that the vector floods.
  bool is_named() const { return input.filter.vector != wire::VECTOR_ANY; }
  // True if the profile's lack of this vector means that the vector is not normal.
  bool can_lack_vector() const;
  bool lacks_profile() const;
  // The rate that this vector may normally have although the profile lacks it, or else 0.
  double get_unseen_pps() const;
  // The ceiling of such traffic is that of all vectors, so only the profile shows that it is new.
  bool is_new_protocol() const;
  bool exceeds_ceiling(double pps, double factor = 1) const;
  bool matches_known_service(const TrafficFilter& signature) const;
  // Returns the normal packets with which to compare `signature`. If only provisional ones match
  // it, they may be the start of its flood.
  PacketPointers select_reference(const TrafficFilter& signature) const;
  TimePoint get_time(const ObservedPacket* sample) const {
    return input.sample_times[sample - input.samples.data()];
  }

  const LabelInput& input;
  TrafficGroup plain;
  PacketPointers unproven;
  PacketPointers rest;  // The unproven samples that no signature matches.
  PacketPointers proven;
  PacketPointers profile;
  PacketPointers normal;  // What a signature must spare: the profile, clients and proven samples.
  Baseline baseline;
  std::vector<TrafficGroup> signatures;
  std::optional<TrafficFilter> source_filter;  // Of a lease that is no signature.
  double offered_pps = 0;                      // Before the limits.
  double dropped_pps = 0;                      // By plain rules.
  double paused_pps = 0;  // The part of `dropped_pps` that a plain rule no longer receives.
  bool follows_clients = false;
  bool has_rare_ports = false;  // The alert's ports match almost none of the vector's profile.
};

// Returns each vector that has samples or a limit, narrower vectors first.
std::vector<VectorTraffic> split_by_vector(const LabelInput& input);

// True if `filter` has neither a vector nor a protocol.
bool is_catch_all(const TrafficFilter& filter);

}  // namespace bifrost
