// Finds the source prefixes that a flood's packets have in common and normal packets lack. The
// search only proposes; select_signature() decides. See journal/signatures.md.
#pragma once

#include <optional>
#include <span>

#include "profile/packet_statistics.h"

namespace bifrost {

// Narrows `base` to the few long prefixes in which sources of `traffic` concentrate, and neither
// `normal` nor `verified_sources` has any. The complement of the normal sources is never a result,
// because many real clients are new.
std::optional<TrafficFilter> find_source_signature(const TrafficFilter& base,
                                                   const PacketPointers& traffic,
                                                   const PacketPointers& normal,
                                                   std::span<const Prefix> verified_sources);

// Narrows `base` to those of `prefixes` that send far more than they normally do. They may have
// normal sources too: whether a packet from one is forged depends on the link where it enters.
std::optional<TrafficFilter> find_internal_signature(const TrafficFilter& base,
                                                     const PacketPointers& traffic,
                                                     const PacketPointers& normal,
                                                     std::span<const Prefix> prefixes);

}  // namespace bifrost
