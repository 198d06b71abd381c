#include "catalog/access_scope.h"

#include <algorithm>

namespace bifrost {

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
