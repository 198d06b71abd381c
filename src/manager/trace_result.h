// The result of tracing a capture. Thousands of packets share a few paths, so each distinct outcome
// is stored once, and the JSON, which can be many times larger than the result, is written in
// chunks.
#pragma once

#include <deque>
#include <map>
#include <memory>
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
  std::vector<uint32_t> link_indexes;  // Its matches in TraceResult::links, sorted by value.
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
  // Static: the name of a SkipReason, "foreign_destination" or "future_timestamp".
  std::string_view reason;
};

struct TraceResult {
  std::vector<UnreachedMember> unreached;
  std::vector<TraceMatch> links;                // Each distinct match.
  std::map<TraceMatch, uint32_t> link_indexes;  // The inverse of `links`.
  // Parallel to `links`: the most expected false matches per packet in any batch.
  std::vector<double> false_match_rates;
  size_t searched_link_count = 0;  // The most of any batch.
  std::deque<TraceOutcome> outcomes;
  std::vector<TracedPacket> packets;  // Sorted by index, as is `skipped`.
  std::deque<SkippedPacket> skipped;
  bool is_capture_truncated = false;
  bool ignores_timestamps = false;  // Although the request did not ask for that.
  std::string hint;

  bool is_complete() const { return unreached.empty(); }
  // Returns the index of `match` in `links`.
  uint32_t add_link(const TraceMatch& match);
  // An upper bound on the JSON bytes of the packets of `outcome`.
  size_t estimate_json_size(const TraceOutcome& outcome) const;
};

size_t estimate_memory_size(const TraceOutcome& outcome);
size_t estimate_memory_size(const TraceResult& result);

// Writes the response body of POST /v1/traces. A copy continues independently.
class TraceJsonWriter {
 public:
  explicit TraceJsonWriter(std::shared_ptr<const TraceResult> result);

  // Returns "" at the end.
  std::string read_chunk();
  bool is_done() const { return is_done_; }

 private:
  void append_packet(const TracedPacket& packet, std::string& text);
  std::string format_outcome(const TraceOutcome& outcome) const;

  std::shared_ptr<const TraceResult> result_;
  std::vector<std::string> link_texts_;
  size_t skipped_count_ = 0;  // These two count the elements written so far.
  size_t packet_count_ = 0;
  uint32_t outcome_index_ = UINT32_MAX;  // Of `outcome_text_`.
  std::string outcome_text_;
  bool is_started_ = false;
  bool is_in_packet_list_ = false;
  bool is_done_ = false;
};

}  // namespace bifrost
