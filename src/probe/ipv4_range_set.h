// A set of IPv4 addresses whose search has no branch that depends on the address. A vector loop in
// packet_columns.cc makes the same search.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace bifrost {

class Ipv4RangeSet {
 public:
  struct Range {
    uint32_t first = 0;
    uint32_t last = 0;

    auto operator<=>(const Range&) const = default;
  };

  explicit Ipv4RangeSet(std::vector<Range> ranges = {}) {
    std::ranges::sort(ranges);
    for (const Range& range : ranges) {
      if (ranges_.empty() || range.first > uint64_t{ranges_.back().last} + 1)
        ranges_.push_back(range);
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    }
    if (ranges_.empty()) ranges_.push_back({1, 0});
    ranges_.resize(std::bit_ceil(ranges_.size()), ranges_.back());
  }

  bool contains(uint32_t address) const {
    const Range* range = ranges_.data();
    for (size_t step = ranges_.size() / 2; step > 0; step /= 2)
      range += step & -size_t{range[step].first <= address};
    return (range->first <= address) & (address <= range->last);
  }

  // Sorted and disjoint, except that copies of the last one make their number a power of two.
  const std::vector<Range>& get_ranges() const { return ranges_; }

 private:
  std::vector<Range> ranges_;
};

}  // namespace bifrost
