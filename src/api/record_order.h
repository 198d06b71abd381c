// The event log orders records by the time of their append, which differs from their effect if
// replicas accept changes at the same time. Both functions take `events` newest first.
#pragma once

#include <span>
#include <vector>

#include "proto/event.pb.h"

namespace bifrost {

// Exchanges the records of each tolerated rate and override until their versions decrease, so that
// the newest record is the one in force. With `adjusts_times`, for a list that is sorted by time, a
// superseded record is also dated no later than its successor.
void sort_settings_by_version(std::span<wire::Event* const> events, bool adjusts_times);

// Keeps the earliest record of a note that several replicas have accepted.
void remove_repeated_notes(std::vector<wire::Event>& events);

}  // namespace bifrost
