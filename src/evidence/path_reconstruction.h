// Finds where each sample entered the alliance. Paths are built only from link, direction and the
// member at the far end, never from source addresses. An unknown answer or a missing member is
// never read as absence.
#pragma once

#include <map>
#include <vector>

#include "evidence/round_result.h"

namespace bifrost {

// In order of precedence, for a link that has samples of several kinds.
enum class EntryKind {
  // The first entry. On an outbound link, the real entry is one of the member's unprobed links.
  kIngress,
  kReentry,   // An entry after the sample left the alliance elsewhere.
  kBoundary,  // Nothing is known further upstream.
  kAdjacent,  // The next member's link that faces the first entry's member.
};

struct EntryKey {
  DirectedLink link;
  EntryKind kind = EntryKind::kIngress;
  auto operator<=>(const EntryKey&) const = default;
};

struct Attribution {
  std::vector<uint32_t> samples;           // Sorted.
  std::vector<uint32_t> repeated_samples;  // Those of `samples` that may have copies. Sorted.
  Asn upstream_asn;                        // The member behind a boundary or an adjacent link.
  // Above 1 if `samples` also represent those that the link's probe has lost.
  double weight_factor = 1;
  // Set by the window: the copies among `samples` whose input certainly starts at this member.
  size_t own_copy_count = 0;
};

// By IXP port and member: the samples that crossed between the two.
using IxpPeers = std::map<DirectedLink, std::map<Asn, std::vector<uint32_t>>>;

struct RoundPaths {
  // A sample has several first entries if identical packets entered on several links.
  std::map<EntryKey, Attribution> attributions;
  // By sample: its matches are those of copies that took different paths.
  std::vector<bool> has_several_paths;
  IxpPeers ixp_peers;
  std::vector<bool> has_looped;  // By sample: a customer of the origin returned it.
};

RoundPaths attribute_samples(const RoundResult& round);

}  // namespace bifrost
