// Bounds the tables that are keyed by link, whatever link names a member makes up.
#pragma once

#include <map>

#include "evidence/round_result.h"

namespace bifrost {

inline constexpr size_t kMaxLinksPerMember = 1024;

template <typename Value>
bool has_capacity_for(const std::map<DirectedLink, Value>& table, const DirectedLink& link) {
  if (table.size() < kMaxLinksPerMember || table.contains(link)) return true;
  size_t link_count = 0;
  for (auto element = table.lower_bound({.asn = link.asn});
       element != table.end() && element->first.asn == link.asn; ++element) {
    ++link_count;
  }
  return link_count < kMaxLinksPerMember;
}

}  // namespace bifrost
