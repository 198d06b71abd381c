// Lists of prefixes for tests.
#pragma once

#include <random>

#include "roster/prefix_lists.h"

namespace bifrost {

inline std::vector<Prefix> parse_prefixes(const std::vector<std::string>& texts) {
  std::vector<Prefix> prefixes;
  prefixes.reserve(texts.size());
  for (const std::string& text : texts) prefixes.push_back(parse_prefix(text).value());
  sort_and_deduplicate(prefixes);
  return prefixes;
}

// Returns sorted prefixes of both families, with lengths from `min_length` to the maximum.
inline std::vector<Prefix> generate_prefixes(size_t count, uint64_t seed, int min_length = 0) {
  std::mt19937_64 random(seed);
  std::vector<Prefix> prefixes;
  while (prefixes.size() < count) {
    IpAddress address{.is_ipv6 = random() % 2 == 0};
    std::generate_n(address.bytes.begin(), address.get_bytes().size(), std::ref(random));
    const int length = min_length + int(random() % (address.get_bit_count() + 1 - min_length));
    prefixes.push_back(make_prefix(address, length));
  }
  sort_and_deduplicate(prefixes);
  return prefixes;
}

}  // namespace bifrost
