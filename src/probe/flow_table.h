// Remembers the flows on which the member's own hosts send, in one direction of one input. Only
// their packets create entries, so a flood adds nothing but its answers, and those have a partition
// of their own. A received packet is looked up only if it is sampled. See journal/flow-labels.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "common/packet_rate.h"
#include "packet/sample_batch.h"
#include "probe/flow_map.h"
#include "profile/flow_label.h"

namespace bifrost {

// Flows of one kind, in generations of a few seconds. A full partition drops its oldest generation,
// and remembers the times for which it therefore lacks packets.
class FlowPartition {
 public:
  static constexpr Duration kGenerationDuration = 4s;

  struct Limits {
    size_t max_entry_count = 0;
    double max_pps = 0;
    Duration max_idle_time{};  // Between a sent packet and a received one that it explains.
  };

  FlowPartition(Limits limits, uint64_t seed);

  // Call before each batch. Renews the packet budget when that is due.
  void start_batch(TimePoint now);
  // Counts a packet against the budget. Returns false if the packet must be skipped.
  bool admit_packet() { return ++packet_count_ <= max_packet_count_; }
  bool has_budget() const { return packet_count_ < max_packet_count_; }
  void skip_packets(size_t count) { packet_count_ += count; }  // Requires !has_budget().
  // These use the current generation.
  [[gnu::always_inline]] void prefetch(FlowKey key) const {
    if (!generations_.empty()) generations_.back().entries.prefetch(hash_(key));
  }
  bool has_flow(FlowKey key) {
    return get_current_generation().entries.find_entry(hash_(key)) != nullptr;
  }
  FlowEntry& add_packet(FlowKey key) {
    FlowMap& entries = get_current_generation().entries;
    entries.reserve_entries(1);
    return entries.add_packet(hash_(key), start_ms_);
  }
  // The same for many packets, which it admits, and whose entries get `numbers`. Overwrites `keys`.
  void add_packets(std::span<FlowKey> keys, std::span<const uint32_t> numbers);
  void remove_generations_before(TimePoint time);

  // Calls visit(const FlowEntry&, double sent_pps) for each generation near `time` that has `key`.
  // `sent_pps` omits the first packet.
  void visit_entries(FlowKey key, TimePoint time, const auto& visit) const {
    for (const Generation& generation : generations_) {
      if (generation.end < time - limits_.max_idle_time || generation.start > time + kMaxReplyDelay)
        continue;
      const FlowEntry* entry = generation.entries.find_entry(hash_(key));
      if (entry == nullptr) continue;
      const Duration duration = generation.end - generation.start - 1ms * entry->get_start_ms();
      visit(*entry,
            (entry->get_packet_count() - 1) / to_seconds(std::max(duration, kMinRateDuration)));
    }
  }
  // True if packets that were sent within a round trip of `time` were skipped or evicted.
  bool has_forgotten(TimePoint time) const;
  size_t get_entry_count() const;

 private:
  static constexpr Duration kMaxReplyDelay = 1s;
  static constexpr Duration kMinRateDuration = 250ms;

  struct Generation {
    TimePoint start;
    TimePoint end;
    FlowMap entries;
  };

  Generation& get_current_generation() {
    if (current_ == nullptr) [[unlikely]] {
      select_generation();
    }
    return *current_;
  }
  void select_generation();

  Limits limits_;
  size_t max_generation_size_;
  KeyedFlowHash hash_;
  std::deque<Generation> generations_;  // Oldest first.
  Generation* current_ = nullptr;       // Null until the batch has a packet of this partition.
  uint32_t start_ms_ = 0;               // The batch's time in `current_`.
  TimePoint now_;
  TimePoint budget_time_ = TimePoint::min();
  size_t packet_count_ = 0;  // Since `budget_time_`.
  size_t max_packet_count_ = 0;
  TimePoint evicted_through_ = TimePoint::min();
  std::deque<TimePoint> exceeded_budget_times_;  // Earlier values of `budget_time_`, ascending.
};

// The answers that services sent in one second, by the Vector of the requests.
using AnswerCounts = std::array<uint32_t, wire::Vector_ARRAYSIZE>;

class FlowTable {
 public:
  // In one second, the answers of this many hosts are counted exactly. The others' are estimated.
  static constexpr size_t kMaxHostCount = 2048;

  // The table records a link direction of `link_rate` packets, even if each has a flow of its own.
  explicit FlowTable(uint64_t seed, PacketRate link_rate = {});

  // Records the packets whose source is in `hosts`.
  void add_packets(const PacketBatch& batch, const PacketColumns& columns, const PrefixIndex& hosts,
                   TimePoint now);
  void remove_flows_before(TimePoint time);

  // Returns what the destination of `received` sent on its flow, at about its time. For a SYN, the
  // role is that of a server if its address and port have answered any SYN.
  FlowMatch find_match(const Sample& received) const;
  // The same for an ICMP error at `time`.
  FlowMatch find_quoted_match(FlowKey quoted_flow, TimePoint time) const;
  // Adds the answers of the hosts in `range` to `counts`, by the start of their second. Returns
  // false if none of them has sent anything.
  bool count_answers(const AddressRange& range, std::map<TimePoint, AnswerCounts>& counts) const;
  size_t get_entry_count() const;
  // True if the samples of a round that starts at `now` may be forgotten.
  bool is_overloaded(TimePoint now) const;

 private:
  struct HostSecond {
    TimePoint start;
    boost::unordered_flat_map<AddressKey, AnswerCounts, KeyedFlowHash> hosts;
  };

  // The fast path for most of what hosts send. Returns those of `acks` that are IPv4 TCP segments.
  InputBits add_ipv4_segments(const PacketBatch& batch, InputBits acks);
  void add_other_packets(const PacketBatch& batch, const InputBits& packets);
  void count_host_packet(const DigestInput& sent, Vector answered_vector);
  FlowPartition& get_segment_partition(uint8_t flags);
  void prefetch_flow(const DigestInput& sent, FlowKey key);
  // These return the Vector that `sent` answers, VECTOR_ANY if it is no answer, and nullopt if it
  // was skipped.
  std::optional<Vector> add_packet(const DigestInput& sent, FlowKey key);
  Vector add_segment(const DigestInput& sent, FlowKey key, uint8_t flags);  // It is admitted.
  std::optional<Vector> add_datagram(const DigestInput& sent, FlowKey key);
  std::optional<Vector> add_answer(FlowKey key, Vector vector);
  FlowMatch find_segment_match(const Sample& received, FlowKey key, uint8_t flags) const;
  FlowMatch find_datagram_match(const Sample& received, FlowKey key) const;

  KeyedFlowHash hash_;
  FlowPartition requests_;     // SYNs and DNS queries.
  FlowPartition connections_;  // Established TCP connections.
  FlowPartition sessions_;     // QUIC, WireGuard, and UDP clients with their sockets.
  FlowPartition answers_;      // Whatever a forged packet can cause.
  uint64_t uncounted_answer_count_ = 0;
  std::deque<HostSecond> host_seconds_;
};

}  // namespace bifrost
