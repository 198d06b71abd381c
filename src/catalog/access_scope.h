// The part of a member that a customer's token may see and alert.
#pragma once

#include <memory>
#include <vector>

#include "common/address.h"
#include "common/clock.h"

namespace bifrost {

// The open targets of all scopes together. The remaining ones are kept for the member itself.
inline constexpr size_t kMaxScopedTargetCount = 256;

struct AccessScope {
  std::vector<Prefix> prefixes;  // Sorted and disjoint.
  size_t max_target_count = 16;  // Of the open targets that scoped tokens have alerted within them.
  WallTime history_start_time;   // The incidents that were closed earlier are outside the scope.

  // True if one of `prefixes` contains all of `destination`.
  bool contains(const Prefix& destination) const;
  bool overlaps(const Prefix& destination) const;
};

// Sorts `scope.prefixes`, and removes those that another one contains.
std::shared_ptr<const AccessScope> make_scope(AccessScope scope);

}  // namespace bifrost
