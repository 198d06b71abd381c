// The query parameters with which lists select by time and destination.
#pragma once

#include "common/address.h"
#include "http/http_message.h"

namespace bifrost {

struct ListFilter {
  std::optional<Prefix> destination;
  WallTime start_time = WallTime::min();
  WallTime end_time = WallTime::max();  // Exclusive.

  bool selects_destination(const Prefix& other) const {
    return !destination || destination->overlaps(other);
  }
  // True if the filter's interval overlaps the one from `first` to `last`.
  bool selects_interval(WallTime first, WallTime last) const {
    return first < end_time && last >= start_time;
  }
};

// Reads `destination`, `since` and `until`; an empty value is absent. A time is an RFC 3339 time,
// by default in UTC; a date, which includes that whole day; Unix seconds; or an age such as "90m",
// "24h" or "7d".
Result<ListFilter> read_list_filter(const QueryParameters& query, WallTime now);

// The same forms, except for an age. A date is the start of that day.
Result<WallTime> parse_absolute_time(std::string_view text);

// Reads `limit`, an integer from 1 to 1,000.
Result<size_t> read_page_size(const QueryParameters& query, size_t default_size);

}  // namespace bifrost
