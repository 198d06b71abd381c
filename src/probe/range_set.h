// A set of destination addresses, such as those with an open incident.
#pragma once

#include <span>
#include <vector>

#include "probe/prefix_index.h"

namespace bifrost {

class RangeSet {
 public:
  RangeSet() = default;
  // `ranges` may overlap and have any order.
  explicit RangeSet(std::vector<AddressRange> ranges);

  void insert(const RangeSet& other);
  RangeSet intersect(const RangeSet& other) const;
  RangeSet subtract(const RangeSet& other) const;

  bool overlaps(const AddressRange& range) const;
  bool contains(AddressKey address) const { return overlaps({address, address}); }
  bool empty() const { return ranges_.empty(); }
  std::span<const AddressRange> get_ranges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<AddressRange> ranges_;  // Sorted and disjoint.
};

}  // namespace bifrost
