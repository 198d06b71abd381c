// Sets of scenario times. `&`, `+` and `-` are intersection, union and difference.
#pragma once

#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <cmath>
#include <limits>
#include <optional>

namespace bifrost::lab {

inline constexpr double kNever = std::numeric_limits<double>::infinity();

using TimeInterval = boost::icl::right_open_interval<double>;
using TimeSet = boost::icl::interval_set<double, std::less, TimeInterval>;

// Sums the values that are added for overlapping intervals.
template <typename Value>
using TimeMap =
    boost::icl::interval_map<double, Value, boost::icl::partial_absorber, std::less,
                             boost::icl::inplace_plus, boost::icl::inter_section, TimeInterval>;

// Empty unless `from_s` is less than `to_s`.
inline TimeSet make_time_set(double from_s = -kNever, double to_s = kNever) {
  return TimeSet(TimeInterval(from_s, to_s));
}

inline TimeInterval make_closed_interval(double from_s, double to_s) {
  return {from_s, std::nextafter(to_s, kNever)};
}

inline bool covers_interval(const TimeSet& times, double from_s, double to_s) {
  return boost::icl::contains(times, make_closed_interval(from_s, to_s));
}

// Returns a part of `times` that overlaps the closed interval, or the end iterator.
inline TimeSet::const_iterator find_part(const TimeSet& times, double from_s, double to_s) {
  const TimeInterval interval = make_closed_interval(from_s, to_s);
  // Boost.ICL cannot search for an empty interval, such as one that starts at kNever.
  return boost::icl::is_empty(interval) ? times.end() : times.find(interval);
}

inline bool overlaps_interval(const TimeSet& times, double from_s, double to_s) {
  return find_part(times, from_s, to_s) != times.end();
}

inline bool contains_time(const TimeSet& times, double time_s) {
  return overlaps_interval(times, time_s, time_s);
}

// Returns the start of the first contiguous part of `times` that lasts at least `length_s`.
inline std::optional<double> find_window(const TimeSet& times, double length_s) {
  for (const auto& part : times) {
    if (part.upper() - part.lower() >= length_s) return part.lower();
  }
  return std::nullopt;
}

// Returns the first time in `times` for which `condition` holds. Tries the start of each part and
// the whole seconds within it.
template <typename Condition>
std::optional<double> find_first_second(const TimeSet& times, Condition condition) {
  for (const auto& part : times) {
    for (double time_s = part.lower(); time_s < part.upper(); time_s = std::floor(time_s) + 1) {
      if (condition(time_s)) return time_s;
    }
  }
  return std::nullopt;
}

// Returns the start of the part of `times` that contains `time_s`, or kNever.
inline double find_part_start(const TimeSet& times, double time_s) {
  const auto part = find_part(times, time_s, time_s);
  return part == times.end() ? kNever : part->lower();
}

// Returns the first start of a part of `times` at or after `from_s`, or kNever.
inline double find_next_start(const TimeSet& times, double from_s) {
  for (const auto& part : times) {
    if (part.lower() >= from_s) return part.lower();
  }
  return kNever;
}

}  // namespace bifrost::lab
