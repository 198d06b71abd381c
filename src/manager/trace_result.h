// The result of tracing a capture. Thousands of packets share a few paths, so each distinct outcome
// is stored and formatted once.
#pragma once

#include <string>
#include <vector>

#include "trace/unreached.h"

namespace bifrost {

struct TraceMatch {
  Asn asn;
  LinkId link;
  Direction direction = wire::DIRECTION_IN;
  LinkKind kind = wire::LINK_KIND_MEMBER;
  Asn peer_asn;  // For a member link.
  auto operator<=>(const TraceMatch&) const = default;
};

struct TraceOutcome {
  std::vector<TraceMatch> matches;  // Sorted.
  std::vector<Asn> unknown;  // Sorted. Members that may have carried the packet on other links.
  bool is_expired = false;   // Older than every bucket.
  size_t packet_count = 0;
};

struct TracedPacket {
  uint32_t index = 0;  // In the capture.
  uint32_t outcome_index = 0;
  bool may_be_merged = false;  // It has no match, and an offload may be the cause.
};

struct SkippedPacket {
  uint32_t index = 0;
  std::string reason;  // The name of a SkipReason, "foreign_destination" or "future_timestamp".
};

struct TraceResult {
  std::vector<UnreachedMember> unreached;
  std::vector<TraceOutcome> outcomes;
  std::vector<TracedPacket> packets;  // Sorted by index, as is `skipped`.
  std::vector<SkippedPacket> skipped;

  bool is_complete() const { return unreached.empty(); }
};

// Returns an upper bound on the bytes that format_json() writes for the packets of `outcome`.
size_t estimate_json_size(const TraceOutcome& outcome);

// Returns the response body of POST /v1/traces: "complete", "unreached", "packets", "skipped", and
// "links", which has {"asn", "link", "direction", "kind", "peer_asn", "match_count"} for each
// directed link with a match.
std::string format_json(const TraceResult& result);

}  // namespace bifrost
