// The links on which the flood of one alert really enters, according to the scenario.
#pragma once

#include "lab/report/ground_truth.h"

namespace bifrost::lab {

struct FloodEntry {
  Asn asn;
  std::string link;
  double pps = 0;
  double share = 0;
  bool is_minor = false;  // Too small for the evidence test or the flood test to require a name.
  // Without its probe's rate history, it could be all of the victim's legitimate traffic.
  bool needs_baseline = false;
  double start_s = kNever;  // Of the first flood on this link.
  double stop_s = kNever;   // Of the flood on this link that stops first.
  std::set<const FlowSpec*> floods;
  // Where it can be observed and limited: its own link or, if that has no probe, the probed links
  // on which its packets leave the network.
  std::set<LinkSide> sides;
  // The probes of `sides` and, for an unprobed link, those that rule out every other way in.
  std::set<NodeId> required_probes;
  // No combination of probes can tell this unprobed link from another member's entry.
  bool is_ambiguous = false;
  bool may_appear_as_reentry = false;  // See has_ambiguous_reentry().
  std::set<NodeId> victim_probes;      // Those that can sample its packets.
  std::set<NodeId> path_probes;
  std::set<Asn> path_networks;
  std::set<LinkSide> downstream_sides;
};

// True if the attack `flow` gives the same observations as legitimate traffic that a flood follows:
// it is the first step of a flood, and stays level for 2.5 s. Either it does not double the
// legitimate rate of its vector, or there is none and the rate doubles before any alert is
// accepted.
bool resembles_baseline(const GroundTruth& truth, const FlowSpec& flow);

// Returns the flows that match `alert` and are running at `time_s`. A flow that resembles a
// baseline counts as legitimate.
std::vector<const FlowSpec*> list_flows(const GroundTruth& truth, const AlertSpec& alert,
                                        bool is_attack, double time_s);

std::set<NodeId> list_path_probes(const Scenario& scenario, const FlowSpec& flow);

// True if `flow` reenters and no observation shows which entry came first: its packets repeat, or
// they cross a network twice and the reentry link's mean TTL includes packets that enter there.
bool has_ambiguous_reentry(const Scenario& scenario, const FlowSpec& flow);

std::vector<FloodEntry> list_flood_entries(const GroundTruth& truth, const AlertSpec& alert,
                                           double time_s);

}  // namespace bifrost::lab
