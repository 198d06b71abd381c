// The second of the three functions that decide on a limit: it finds the links where the samples
// entered and that pass the evidence test, and measures each group's traffic there. It needs only
// digests, so it also works after a flood has ended.
#pragma once

#include "evidence/limit_decision.h"
#include "evidence/link_confirmer.h"
#include "evidence/retransmissions.h"
#include "evidence/transit_counter.h"

namespace bifrost {

// A single completed handshake may be a false match.
inline constexpr uint32_t kMinVisibleHandshakeCount = 2;

struct GroupEvidence {
  SampleSet samples;
  TimePoint newest_incomplete_time = TimePoint::min();
  FailureInterval failures;
  // For an outbound link and relative weights: the rate of the distinct samples themselves.
  double min_pps = 0;
  bool is_confirmed = false;  // These samples alone pass the evidence test.
};

struct ConfirmedEntry {
  EntryKey key;  // Never kReentry: a link is judged on all packets that enter there.
  Asn upstream_asn;
  Confirmation confirmation;
  double sample_fraction = 0;  // By weight, of all samples in the window.
  double delivered_pps = 0;    // Zero if the weights are only relative.
  // For a link with transit: the most that can have entered behind it, by the latest counts.
  double max_own_pps = 0;
  Duration queue_delay{};  // The longest LinkObservation::queue_delay of its rounds.
  bool has_reentries = false;
  double reentry_fraction = 0;  // Of its samples.
  bool is_in_latest_round = false;
  TimePoint oldest_time;  // Of the rounds in which the link is this kind of entry.
  TimePoint newest_time;
  Duration confirmed_duration{};            // From the first of those rounds to the latest round.
  std::vector<LinkTraffic> traffic;         // By group, without the probe's counts.
  std::vector<LinkTraffic> own_traffic;     // The same without the packets that reenter.
  std::vector<LinkTraffic> detour_traffic;  // Only the packets that reenter, here or elsewhere.
  std::vector<GroupEvidence> groups;
};

struct FoundEntries {
  std::vector<ConfirmedEntry> entries;  // Sorted by key.
  std::vector<LinkTraffic> totals;      // By group, of all samples.
  OwnFractions own_fractions;
  // The newest completed SYN of each entry with clients, confirmed or not.
  std::map<DirectedLink, TimePoint> completion_times;
};

FoundEntries find_entries(const EvidenceWindow& window, std::span<const TrafficGroup> groups,
                          const EvidenceTest& test = {});

}  // namespace bifrost
