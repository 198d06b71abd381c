#include "probe/range_set.h"

#include <algorithm>

namespace bifrost {

RangeSet::RangeSet(std::vector<AddressRange> ranges) {
  if (!std::ranges::is_sorted(ranges)) std::ranges::sort(ranges);
  ranges_.reserve(ranges.size());
  for (const AddressRange& range : ranges) {
    if (ranges_.empty() || ranges_.back().last < range.first) {
      ranges_.push_back(range);
    } else {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    }
  }
}

void RangeSet::insert(const RangeSet& other) {
  if (other.empty() || other == *this) return;
  std::vector<AddressRange> ranges(ranges_.size() + other.ranges_.size());
  std::ranges::merge(ranges_, other.ranges_, ranges.begin());
  *this = RangeSet(std::move(ranges));
}

RangeSet RangeSet::intersect(const RangeSet& other) const {
  RangeSet result;
  for (const AddressRange& range : ranges_) {
    auto next = std::ranges::lower_bound(other.ranges_, range.first, {}, &AddressRange::last);
    for (; next != other.ranges_.end() && next->first <= range.last; ++next) {
      result.ranges_.push_back(
          {std::max(range.first, next->first), std::min(range.last, next->last)});
    }
  }
  return result;
}

RangeSet RangeSet::subtract(const RangeSet& other) const {
  if (other == *this) return {};
  RangeSet complement;
  complement.ranges_.reserve(other.ranges_.size() + 1);
  AddressKey first = 0;
  for (const AddressRange& range : other.ranges_) {
    if (first < range.first) complement.ranges_.push_back({first, range.first - 1});
    first = range.last + 1;
  }
  if (other.empty() || first != 0) complement.ranges_.push_back({first, ~AddressKey{0}});
  return intersect(complement);
}

bool RangeSet::overlaps(const AddressRange& range) const {
  const auto next = std::ranges::lower_bound(ranges_, range.first, {}, &AddressRange::last);
  return next != ranges_.end() && next->first <= range.last;
}

}  // namespace bifrost
