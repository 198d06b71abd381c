// Revises the kinds of named entries. While the link by which a packet first entered is unobserved,
// its reentry looks like an ingress. Such samples therefore say nothing about a link's kind once
// that first entry is known.
#pragma once

#include <functional>

#include "incident/entry.h"

namespace bifrost {

// True if the samples of `ingress`, whose link is named as a reentry, were not seen at the link's
// first entries although those were observed, and their limits do not explain the link's rate.
bool has_own_flood(const EntryMap& entries, const Tally& tally, const ConfirmedEntry& ingress);

// Records each entry's first entries. Turns an ingress whose samples nearly all reentered into a
// reentry, unless the others exceed `get_flood_threshold_pps`. Turns a boundary behind which an
// entry was found into an adjacent link.
void update_kinds_from_samples(
    EntryMap& entries, const Tally& tally, const RoundResult& round,
    const std::vector<ConfirmedEntry>& confirmed_entries,
    const std::function<double(const DirectedLink&)>& get_flood_threshold_pps);

// True if `entry` is an ingress whose rate has fallen to `threshold_pps` plus what its first
// entries' limits pass, while one of them still floods. Those limits leave too few samples to show
// that the link is a reentry.
bool is_relieved_by_first_entry(const EntryMap& entries, const Entry& entry, double threshold_pps);

}  // namespace bifrost
