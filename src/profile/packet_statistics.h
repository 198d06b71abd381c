// Selections and statistics of sampled packets.
#pragma once

#include <vector>

#include "common/clock.h"
#include "profile/observed_packet.h"

namespace bifrost {

using PacketPointers = std::vector<const ObservedPacket*>;

double sum_weights(const PacketPointers& packets);
PacketPointers select_packets(const PacketPointers& packets, const TrafficFilter& filter);
PacketPointers select_established_packets(
    PacketPointers packets);  // Those that are not provisional.
// Returns at most 1,024 evenly spaced packets.
PacketPointers thin_packets(const PacketPointers& packets);

size_t count_handshakes(const PacketPointers& packets, Handshake handshake);
// Of the known handshakes, erring low.
double estimate_failed_fraction(const PacketPointers& packets);

// A flow's packets share their header values, so its further samples are no further evidence.
size_t count_independent_samples(const PacketPointers& packets);
bool consists_of_copies(const PacketPointers& packets);
// A UDP client's constant polls are copies if they have no IP identification: in IPv6, or with
// the value 0 that some stacks give unfragmentable packets. Any other value changes between polls.
bool may_be_polls(const PacketPointers& packets);
// Most of a transfer comes from a few sources, and its packets differ unless they are polls.
bool resembles_transfer(const PacketPointers& packets);
// True if `signature` matches only some of the packets that a flood in `packets` repeats.
bool splits_repeated_packets(const TrafficFilter& signature, const PacketPointers& packets);

// `counts` has each sample's time and packet count. Returns the most packets in 1 s, erring low.
double bound_peak_count(std::vector<std::pair<TimePoint, double>> counts);

}  // namespace bifrost
