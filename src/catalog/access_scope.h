// The part of a member that a customer's token may see and alert.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/clock.h"

namespace bifrost {

// The open targets of all scopes together. The remaining ones are kept for the member itself.
inline constexpr size_t kMaxScopedTargetCount = 256;

// The prefixes that the configuration lists for one token or one [[api.oidc.grants]] entry.
struct PrefixGrant {
  std::string holder;
  std::vector<Prefix> prefixes;
};

// Since when a holder has had each prefix. They may be nested.
using PrefixStartTimes = std::map<Prefix, WallTime>;

// Returns the earliest time of the prefixes that contain `destination`.
std::optional<WallTime> find_start_time(const PrefixStartTimes& times, const Prefix& destination);

struct AccessScope {
  std::vector<Prefix> prefixes;  // Sorted and disjoint.
  size_t max_target_count = 16;  // Of the open targets that scoped tokens have alerted within them.
  WallTime history_start_time;   // The incidents that were closed earlier are outside the scope.
  std::vector<PrefixGrant> grants;
  PrefixStartTimes prefix_start_times;  // See api/prefix_tenure.h.

  // Earlier notes and closes may be those of a previous holder of `destination`.
  WallTime get_history_start(const Prefix& destination) const;
  // True if one of `prefixes` contains all of `destination`.
  bool contains(const Prefix& destination) const;
  bool overlaps(const Prefix& destination) const;
};

// Sorts `scope.prefixes`, and removes those that another one contains.
std::shared_ptr<const AccessScope> make_scope(AccessScope scope);

}  // namespace bifrost
