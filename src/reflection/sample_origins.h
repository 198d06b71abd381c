// Decides from the victim's own digests whether its member has sent a sample.
#pragma once

#include "evidence/evidence_window.h"

namespace bifrost {

enum class SampleOrigin : uint8_t {
  kUnsent,    // Every probe on the member's way out answered "not seen", or saw it only in transit.
  kUnknown,   // One of them has a gap, or its mirror may be stalled.
  kSent,      // It matches the member's digests. That may be a false match.
  kOwnQuery,  // The member has sampled it, and it was not in transit.
};

// `round` is the result of a request round. Returns one value per sample. Unprobed links are not
// considered.
std::vector<SampleOrigin> classify_samples(const RoundResult& round);

struct EnteredRequest {
  Sample sample;
  uint64_t input_hash = 0;
  SampleOrigin origin = SampleOrigin::kUnknown;
};

// The samples of an evidence window that entered on one link.
struct LinkRequests {
  std::vector<EnteredRequest> requests;
  SampleSet errors;                              // Has no samples.
  const LinkObservation* observation = nullptr;  // The latest one. It belongs to the window.
  Asn boundary_asn;  // Set if nothing is known upstream, so that the link is no entry.
};

std::map<DirectedLink, LinkRequests> collect_link_requests(const EvidenceWindow& window);

}  // namespace bifrost
