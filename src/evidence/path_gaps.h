// Unobserved links cut a sample's path into segments. Taking each segment for a separate passage
// through the alliance would invent exits and entries, so segments are joined wherever unobserved
// member links allow it.
//
// One packet leaves a member as often as it arrives. A missing arrival is therefore explained only
// by a missing departure elsewhere, and each missing departure explains one. That also
// outweighs the denial of a link's only probe, if the packet had no other way to go.
#pragma once

#include "evidence/sample_graph.h"

namespace bifrost {

struct PathGaps {
  // For each member with a joined segment: the nodes that may have forwarded the packet to it.
  std::map<Asn, std::set<Asn>> forwarders;
  // The members with a departure that neither a match nor an unobserved member link explains.
  std::set<Asn> possible_starts;
  // The members at which the packet may have been dropped or have left the alliance unobserved.
  std::set<Asn> possible_ends;
};

// Copies of a repeated packet split and merge. With `is_repeated`, any member that received a copy
// may have forwarded one, and `possible_ends` is empty.
PathGaps find_path_gaps(const SampleGraph& graph, bool is_repeated);

}  // namespace bifrost
