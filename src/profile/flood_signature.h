// Finds what a flood's packets have in common and normal packets lack: a conjunction of header
// fields. The search only proposes; select_signature() decides whether the difference is more than
// chance. See journal/signatures.md.
#pragma once

#include <optional>
#include <span>

#include "profile/packet_statistics.h"

namespace bifrost {

// Counts normal packets as a uniform sample of the same size would. A profile keeps as many samples
// of a rare vector as of a frequent one. A completed handshake, which has no normal rate, counts
// once.
class NormalScale {
 public:
  explicit NormalScale(const PacketPointers& normal);

  double count_packet(const ObservedPacket& packet) const;
  double count_packets(const PacketPointers& packets) const;

 private:
  double mean_weight_pps_ = 0;
};

// Returns the NormalScale count of the packets of `normal` that `signature` matches.
double count_normal_matches(const PacketPointers& normal, const TrafficFilter& signature);

// Narrows `base` by header fields, so that it keeps as much of `traffic` as the greedy search can
// and at most `max_normal_fraction` of `normal`. All packets must fit `base`. Of equally good
// conditions it takes the one that more back ends support. Without normal packets the result is
// `base`.
std::optional<TrafficFilter> find_header_signature(const TrafficFilter& base,
                                                   const PacketPointers& traffic,
                                                   const PacketPointers& normal,
                                                   double max_normal_fraction);

}  // namespace bifrost
