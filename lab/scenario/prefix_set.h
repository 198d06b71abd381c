// Tests an address against many prefixes in logarithmic time.
#pragma once

#include <algorithm>
#include <vector>

#include "packet/header_pattern.h"

namespace bifrost::lab {

class PrefixSet {
 public:
  explicit PrefixSet(std::vector<Prefix> prefixes)
      : prefixes_(normalize_prefixes(std::move(prefixes))) {}

  bool contains(const IpAddress& address) const {
    const auto next = std::ranges::upper_bound(prefixes_, address, {}, &Prefix::address);
    return next != prefixes_.begin() && std::prev(next)->contains(address);
  }

 private:
  std::vector<Prefix> prefixes_;  // Sorted and disjoint.
};

}  // namespace bifrost::lab
