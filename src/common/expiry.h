// Expiry of map entries without a scan at every tick.
#pragma once

#include <algorithm>

#include "common/clock.h"

namespace bifrost {

// Removes the entries whose `expiry` precedes `now`, and returns their number. `min_expiry` is a
// lower bound on all expiries, which stays valid if every entry is added with the same lifetime.
size_t erase_expired_entries(auto& entries, TimePoint now, TimePoint& min_expiry) {
  if (now <= min_expiry || entries.empty()) return 0;
  const size_t count =
      std::erase_if(entries, [&](const auto& entry) { return entry.second.expiry < now; });
  min_expiry = entries.empty() ? now : TimePoint::max();
  for (const auto& entry : entries) min_expiry = std::min(min_expiry, entry.second.expiry);
  return count;
}

}  // namespace bifrost
