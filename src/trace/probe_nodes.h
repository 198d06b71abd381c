#pragma once

#include <set>
#include <span>
#include <vector>

#include "common/link.h"

namespace bifrost {

// Returns each probe of `links` once, in their order.
inline std::vector<NodeId> list_probe_nodes(Asn local_asn, std::span<const Link> links) {
  std::vector<NodeId> nodes;
  std::set<std::string> names;
  for (const Link& link : links) {
    for (const std::string& name : link.list_probe_names()) {
      if (names.insert(name).second) nodes.push_back({local_asn, Role::kProbe, name});
    }
  }
  return nodes;
}

}  // namespace bifrost
