// A link behind a first entry keeps carrying what that entry's limit passes. This bounds that
// remainder, so that the link's rate shows whether it has a flood besides.
#pragma once

#include "incident/entry_findings.h"

namespace bifrost {

// The state of the first entries whose packets cross a link further downstream.
struct UpstreamState {
  double granted_pps = 0;  // The sum of their limits.
  TimePoint last_limit_time;
  bool has_unlimited_entry = false;
  bool has_flooding_entry = false;
  bool has_blocked_entry = false;

  bool is_limited() const { return granted_pps > 0 && !has_unlimited_entry; }
};

UpstreamState get_upstream_state(const EntryMap& entries, const Entry& entry);

// Updates `entry.exit_rates` with the rates that `round` knows, and with the peaks of `path`.
void record_exit_rates(const RoundResult& round, const FloodPath& path, Entry& entry);

// Returns the most that the limits in `upstream` can pass to the link of `entry`.
double bound_remainder_pps(const Entry& entry, const UpstreamState& upstream);

// Returns for how long the link's rates have been known, with no change in `entry.has_excess` and
// no new limit in `upstream`.
Duration get_steady_duration(const Entry& entry, const UpstreamState& upstream);

// True if the link has no excess although a first entry still floods, and its samples show no flood
// of its own.
bool is_relieved(const Entry& entry, const UpstreamState& upstream);

}  // namespace bifrost
