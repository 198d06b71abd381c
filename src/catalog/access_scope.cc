#include "catalog/access_scope.h"

#include <algorithm>

namespace bifrost {

std::optional<WallTime> find_start_time(const PrefixStartTimes& times, const Prefix& destination) {
  std::optional<WallTime> start_time;
  for (int length = 0; length <= destination.length && !times.empty(); ++length) {
    const auto entry = times.find(make_prefix(destination.address, length));
    if (entry != times.end())
      start_time = std::min(entry->second, start_time.value_or(entry->second));
  }
  return start_time;
}

WallTime AccessScope::get_history_start(const Prefix& destination) const {
  return std::max(history_start_time,
                  find_start_time(prefix_start_times, destination).value_or(WallTime()));
}

bool AccessScope::contains(const Prefix& destination) const {
  const auto next = std::ranges::upper_bound(prefixes, destination);
  return next != prefixes.begin() && std::prev(next)->contains(destination);
}

bool AccessScope::overlaps(const Prefix& destination) const {
  const auto next = std::ranges::upper_bound(prefixes, destination);
  return contains(destination) || (next != prefixes.end() && destination.contains(*next));
}

std::shared_ptr<const AccessScope> make_scope(AccessScope scope) {
  std::vector<Prefix> prefixes = std::exchange(scope.prefixes, {});
  std::ranges::sort(prefixes);
  for (const Prefix& prefix : prefixes) {
    if (!scope.contains(prefix)) scope.prefixes.push_back(prefix);
  }
  return std::make_shared<const AccessScope>(std::move(scope));
}

}  // namespace bifrost
