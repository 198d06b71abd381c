// Revises the kinds of named entries. While the link by which a packet first entered is unobserved,
// its reentry looks like an ingress, and a large flood that reenters can hide a small one that
// enters on the same link.
//
//   Reentry to ingress:   the link's samples show a flood of its own.
//   Ingress to reentry:   its hold time is over or they showed none, and either nearly all of them
//                         reentered or the first entries' limits have relieved the link.
//   Boundary to adjacent: its samples have a first entry.
//
// A change of kind never ends a limit; only the link's own rates do.
#pragma once

#include <functional>

#include "incident/entry.h"

namespace bifrost {

struct KindEvidence {
  const Tally& tally;
  const RoundResult& round;
  TimePoint round_time;
  const std::vector<ConfirmedEntry>& confirmed_entries;  // Sorted by key.
  bool precedes_limits = false;                          // The links' own probes took the samples.
  // Returns the rate beyond which a link's traffic is excess.
  std::function<double(const DirectedLink&)> get_threshold_pps;
  double tolerated_pps = 0;
};

// Also records each entry's first entries, exits and own flood. An outbound reentry keeps its kind,
// because it must first pass the test for transit.
void update_kinds_from_samples(const KindEvidence& evidence, EntryMap& entries);

// Call after `has_excess` was updated from the entries' rates.
void update_kinds_from_rates(EntryMap& entries);

}  // namespace bifrost
