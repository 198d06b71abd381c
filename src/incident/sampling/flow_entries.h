// Turns what sampled links have reported into entries of the victim's stream, so that they get
// verdicts, limits and renewals as the entries with digests do.
#pragma once

#include "evidence/entries.h"
#include "incident/sampling/label_weights.h"

namespace bifrost {

// One lookup of sampled links' headers in the digests of the victim's member.
struct HeaderLookup {
  explicit HeaderLookup(std::shared_ptr<const RoundResult> result);

  EvidenceWindow window;  // Has that one round.
  LinkConfirmer confirmer;
};

struct FlowLinkEvidence {
  DirectedLink link;
  TimePoint query_time;
  Confirmation confirmation;
  // With EVIDENCE_GRADE_SAMPLED, only those that `victim_link` matched or that a confirmed link's
  // router-wide rule drops. The weights are the rates that reached the victim, or 0 if unknown.
  WeightedSamples headers;
  bool is_synthetic = false;
  // The rest is set if `victim_link` matched all of `headers`.
  std::shared_ptr<const HeaderLookup> lookup;
  DirectedLink victim_link;
  std::vector<uint64_t> input_hashes;  // One per header.
};

struct FlowEvidence {
  std::vector<FlowLinkEvidence> links;     // Sorted by link.
  std::set<DirectedLink> confirmed_links;  // Now or earlier. A limit hides a link's headers.
  std::set<Asn> pending_members;           // Their latest headers are being looked up.
};

void add_flow_entries(const FlowEvidence& flows, std::span<const TrafficGroup> groups,
                      FoundEntries& found, LinkLabelWeights& label_weights);

// A lookup asks at most this many of the victim's links.
inline constexpr size_t kMaxConfirmingLinkCount = 4;

}  // namespace bifrost
