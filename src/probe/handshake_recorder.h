// Buffers, on a capture thread, the TCP segments of one direction that may belong to a handshake
// with a server in the member's own prefixes. A HandshakeTracker joins the two directions later.
//
// Each kind of segment has a budget. SYNs are sampled independently. SYN-ACKs and ACKs are sampled
// by a keyed hash of their flow, so that both directions and all threads keep the same flows.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "probe/input_selection.h"
#include "probe/prefix_index.h"
#include "probe/sample_history.h"
#include "probe/sampling_random.h"

namespace bifrost {

// The upper half is a hash of the flow, called its rank. The lower half is the sum of a hash of the
// addresses and a sequence number, so two keys of one connection differ as their numbers do.
using SegmentKey = uint64_t;

inline uint32_t get_flow_rank(SegmentKey key) {
  return uint32_t(key >> 32);
}

inline uint32_t get_tcp_data_size(const DigestInput& segment) {
  return std::max(segment.get_upper_layer_length() - segment.get_tcp_header_size(), 0);
}

class SegmentHash {
 public:
  explicit SegmentHash(uint64_t seed);

  FlowHash get_flow_hash() const { return {secrets_[5], secrets_[6] | 1}; }
  // Equals AnswerRecord::syn_key if the server acknowledges the SYN and `data_size` bytes.
  SegmentKey get_syn_key(const DigestInput& syn, uint32_t data_size) const;
  // `is_from_client` selects the order of the addresses and ports, so both directions agree.
  SegmentKey get_key(const DigestInput& input, bool is_from_client, uint32_t number) const;

 private:
  uint32_t get_rank(const DigestInput& input, bool is_from_client) const;

  std::array<uint64_t, 7> secrets_{};
};

struct AnswerRecord {
  AddressKey server = 0;
  uint64_t client_network = 0;  // See get_network_number().
  SegmentKey syn_key = 0;
  SegmentKey ack_key = 0;  // Of an ACK that covers the whole SYN-ACK.
  TimePoint time;
  uint32_t data_size = 0;  // Of the SYN-ACK.
};

// Returns the leading 24 or 48 bits of an address.
inline uint64_t get_network_number(AddressKey address) {
  return is_ipv6_key(address) ? uint64_t(address >> 80) : uint32_t(address) >> 8;
}

// The segments of one time slice.
struct HandshakeSegments {
  std::vector<RetainedSample> syns;  // Oldest first. `rank` and `probability` are not set.
  uint32_t syn_stride = 1;           // One SYN in this many is kept.
  std::vector<AnswerRecord> answers;
  std::vector<SegmentKey> acks;
  uint32_t max_answer_rank = UINT32_MAX;  // Flows with a higher rank are omitted.
  uint32_t max_ack_rank = UINT32_MAX;
  TimePoint first_ack_time;  // When the first of `acks` was read.
  TimePoint last_ack_time;
};

class HandshakeRecorder {
 public:
  // A faster SYN flood is sampled at a rate between these.
  static constexpr double kMinSynPps = 1 << 16;
  static constexpr double kMaxSynPps = 1 << 19;
  static constexpr double kMaxAnswerPps = 1 << 15;
  static constexpr double kMaxAckPps = 1 << 19;

  explicit HandshakeRecorder(uint64_t seed) : random_(seed), hash_(0) {}

  // Null `servers` stop the recording. All recorders of a probe need the same `hash`.
  void set_servers(std::shared_ptr<const PrefixIndex> servers, const SegmentHash& hash) {
    servers_ = std::move(servers);
    hash_ = hash;
  }
  bool is_recording() const { return servers_ != nullptr; }
  const PrefixIndex& get_servers() const { return *servers_; }  // Requires is_recording().

  // Requires is_recording(). The packets arrived within `max_read_delay_ms` before `now`.
  void add_packets(const PacketBatch& batch, const PacketColumns& columns, TimePoint now,
                   uint32_t max_read_delay_ms);

  // Returns the segments since the last call, which was `duration` ago. The next slice reuses the
  // memory of `syn_buffer`.
  HandshakeSegments take_segments(Duration duration, std::vector<RetainedSample> syn_buffer);

 private:
  struct SynPeriod {
    Duration duration{};
    size_t kept_count = 0;
    double offered_count = 0;
  };

  void add_syns(const PacketBatch& batch, const InputBits& syns, TimePoint now,
                uint32_t max_read_delay_ms);
  void halve_syns();
  void add_answer(const DigestInput& input, TimePoint now);
  void add_acks(const PacketBatch& batch, const InputBits& acks);
  uint32_t generate_skip_count();
  uint32_t compute_next_syn_stride(Duration duration);

  SamplingRandom random_;
  SegmentHash hash_;
  std::shared_ptr<const PrefixIndex> servers_;
  HandshakeSegments segments_;
  SynPeriod syn_period_;  // Since the stride was last computed.
  size_t skip_count_ = 0;
};

}  // namespace bifrost
