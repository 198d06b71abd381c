// Revises the kinds of named entries. While the link by which a packet first entered is unobserved,
// its reentry looks like an ingress, and a large flood that reenters can hide a small one that
// enters on the same link.
//
//   Reentry to ingress:   the link's samples show a flood of its own.
//   Ingress to reentry:   they have shown none for the hold time, and either nearly all of them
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
  // Returns the rate beyond which a link's own traffic is a flood.
  std::function<double(const DirectedLink&)> get_flood_threshold_pps;
};

// Also records each entry's first entries, exits and own flood. An outbound reentry keeps its kind,
// because it must first pass the test for transit.
void update_kinds_from_samples(const KindEvidence& evidence, EntryMap& entries);

// Call after the entries' rates have changed.
void update_kinds_from_rates(EntryMap& entries);

}  // namespace bifrost
