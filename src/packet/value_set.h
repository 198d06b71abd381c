// Sets of integers as lists of ranges. A list is normalized if its ranges are sorted and neither
// overlap nor touch; equal sets then have equal lists.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

namespace bifrost {

// Includes both bounds.
template <typename Value>
struct ValueRange {
  Value min = 0;
  Value max = 0;

  bool contains(Value value) const { return min <= value && value <= max; }
  auto operator<=>(const ValueRange&) const = default;
};

template <typename Value>
using ValueSet = std::vector<ValueRange<Value>>;

using FieldRange = ValueRange<uint16_t>;
using FieldSet = ValueSet<uint16_t>;

template <typename Value>
bool contains_value(const ValueSet<Value>& ranges, Value value) {
  return std::ranges::any_of(ranges, [&](const auto& range) { return range.contains(value); });
}

template <typename Value>
ValueSet<Value> normalize_ranges(ValueSet<Value> ranges) {
  std::ranges::sort(ranges);
  ValueSet<Value> merged;
  for (const ValueRange<Value>& range : ranges) {
    if (!merged.empty() && (range.min <= merged.back().max || range.min - merged.back().max == 1)) {
      merged.back().max = std::max(merged.back().max, range.max);
    } else {
      merged.push_back(range);
    }
  }
  return merged;
}

// The remaining functions require and return normalized lists.
template <typename Value>
ValueSet<Value> intersect_ranges(const ValueSet<Value>& first, const ValueSet<Value>& second) {
  ValueSet<Value> common;
  for (auto left = first.begin(), right = second.begin();
       left != first.end() && right != second.end();) {
    const ValueRange<Value> range{std::max(left->min, right->min), std::min(left->max, right->max)};
    if (range.min <= range.max) common.push_back(range);
    ++(left->max < right->max ? left : right);
  }
  return common;
}

// Returns the other values of the type: complement_ranges(FieldSet{{53, 53}}) is "not 53".
template <typename Value>
ValueSet<Value> complement_ranges(const ValueSet<Value>& ranges) {
  constexpr auto kMax = static_cast<Value>(~Value{0});
  ValueSet<Value> gaps;
  Value next = 0;
  for (const ValueRange<Value>& range : ranges) {
    if (range.min > next) gaps.push_back({next, static_cast<Value>(range.min - 1)});
    if (range.max == kMax) return gaps;
    next = range.max + 1;
  }
  gaps.push_back({next, kMax});
  return gaps;
}

template <typename Value>
bool contains_ranges(const ValueSet<Value>& outer, const ValueSet<Value>& inner) {
  return std::ranges::all_of(inner, [&](const ValueRange<Value>& part) {
    return std::ranges::any_of(outer, [&](const ValueRange<Value>& range) {
      return range.min <= part.min && part.max <= range.max;
    });
  });
}

}  // namespace bifrost
