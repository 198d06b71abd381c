// The links on which the flood of one alert really enters, and when L4 applies to each.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

// An acknowledged alert, until the first close that may apply to it.
struct OpenIncident {
  OpenIncident(const GroundTruth& truth, const AlertSpec& spec, const Json& acknowledgment);

  const AlertSpec& alert;
  TrafficFilter filter;
  double sent_s = 0;
  double end_s = 0;      // The close, or the scenario's end.
  TimeSet driven_times;  // When some replica of the victim holds it and is up.
  Selection packets;     // All that match the alert, legitimate ones too.
  CountSeries flood_counts;
};

// The flood streams of one vector and destination that enter on one link.
struct FloodEntry {
  Asn asn;
  std::string link;
  // Where it can be observed and limited: its own link or, if that has no probe, the probed link on
  // which its packets leave the network.
  std::optional<LinkSide> side;
  TrafficFilter filter;  // The alert's, narrowed to the entry's vector.
  bool has_header_value = false;
  Selection floods;
  // The probe of `side` and, for an unprobed link, those that rule out every other way in.
  std::set<NodeId> required_probes;
  // No combination of probes can tell this unprobed link from another member's entry.
  bool is_ambiguous = false;
};

// Returns the entries that are active while the incident is open, or in the 60 s before.
std::vector<FloodEntry> list_flood_entries(const GroundTruth& truth, const OpenIncident& incident);

// The times at which the conditions of L4 hold for the preceding 10 s.
struct DueTimes {
  TimeSet sized;     // The entry has 1% of the flood and 100 packets, whatever the evidence.
  TimeSet labelled;  // Handshakes or a header value show the flood.
  TimeSet rated;     // Its rate shows the flood.
  TimeSet due;       // Either.
  TimeSet retained;  // `due`, and as long afterwards as probes must still hold that evidence.
};

// Requires `entry.side`.
DueTimes find_due_times(const GroundTruth& truth, const OpenIncident& incident,
                        const FloodEntry& entry);

// True if the last probe of `victim` on each of `parts` recorded 10 s before the first flood to
// `destination` and still holds them at `time_s`. An earlier probe may have seen only some clients.
bool has_victim_history(const GroundTruth& truth, const Selection& parts, Asn victim,
                        const Prefix& destination, double time_s);

}  // namespace bifrost::lab
