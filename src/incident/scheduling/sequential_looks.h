// Every member on a flood's paths gets every sample of a round, but only the smallest entries need
// them all. So a part goes first, and the rest follows only if that *first look* shows a link that
// it cannot decide. The looks are disjoint rounds, so P2 counts their trials and evaluations like
// any others. See journal/sequential-looks.md.
#pragma once

#include "incident/planning/lease_set.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

// An entry with 3% of the samples has fewer than 16 with probability 1e-3.
inline constexpr size_t kFirstLookSampleCount = 1024;

// Leaves a first look in `samples` and returns the rest. Each part represents all packets. Returns
// nullopt and changes nothing if the samples are few, if many are copies, or if the rules of
// `groups` need all completed handshakes to locate the clients.
std::optional<WeightedSamples> split_looks(WeightedSamples& samples,
                                           std::span<const TrafficGroup> groups);

// True if more samples may show a flood that no rule in `leases` matches, on a link where samples
// of `first_look` have entered. It misses an entry with 1% of the samples with probability 4e-5,
// or 4e-4 on a link with transit. Also true if a rule is wider than its signature of SYNs.
bool needs_second_look(const SampleStream& stream, const RoundResult& first_look,
                       const LeaseSet& leases);

}  // namespace bifrost
