// Describes a flood from its samples, so that a rule catches as little other traffic as possible.
#pragma once

#include <array>

#include "evidence/sample_set.h"
#include "packet/traffic_filter.h"

namespace bifrost {

// Every vector but VECTOR_ANY. Of two that overlap, the more specific one comes first.
inline constexpr std::array kSpecificVectors = {
    wire::VECTOR_TCP_SYN,  wire::VECTOR_TCP_SYN_ACK,  wire::VECTOR_TCP_ACK, wire::VECTOR_TCP_RST,
    wire::VECTOR_FRAGMENT, wire::VECTOR_DNS_RESPONSE, wire::VECTOR_UDP,     wire::VECTOR_ICMP};

// Returns the most specific vector that covers the flood, which makes up all but
// `baseline_fraction` of the weight of `samples`. Returns VECTOR_ANY for a mixed flood.
Vector infer_vector(const WeightedSamples& samples, double baseline_fraction);

// Adds to `filter` the ports and the length on which the flood's samples agree.
TrafficFilter narrow_rule(TrafficFilter filter, const WeightedSamples& samples,
                          double baseline_fraction);

// Returns the fraction of the weight of `samples` that `filter` does not match.
double get_unmatched_fraction(const TrafficFilter& filter, const WeightedSamples& samples);

}  // namespace bifrost
