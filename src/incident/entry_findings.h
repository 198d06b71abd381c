// Converts entries and the flood's path to the findings that a driver shares, and back.
#pragma once

#include "incident/entry.h"
#include "proto/incident.pb.h"

namespace bifrost {

using EntryMessage = wire::IncidentFindings::Entry;
using FloodPath = std::map<DirectedLink, wire::IncidentFindings::PathLink>;

template <typename Message>
DirectedLink get_directed_link(const Message& message) {
  return {Asn{message.asn()}, LinkId{message.link()}, message.direction()};
}

EntryMessage encode_entry(const DirectedLink& link, const Entry& entry, TimePoint now);
// `message` was encoded at `report_time`.
Entry decode_entry(const EntryMessage& message, EntryKind kind, TimePoint report_time,
                   TimePoint now);

// Adds the links that the samples of `entries` confirm.
void update_path(const EntryMap& entries, const Tally& tally, FloodPath& path);
// Returns the highest rate that `link` has reported, or 0 if it is not on `path`.
double get_peak_pps(const FloodPath& path, const DirectedLink& link);

}  // namespace bifrost
