// The steps that all inputs share between a captured frame and the sink: decapsulation, direction,
// parsing, batching, and reporting the packets that could not be digested as a gap.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "capture/capture_input.h"
#include "capture/offload_detector.h"
#include "capture/sequence_merger.h"
#include "capture/tunnel.h"
#include "common/address.h"
#include "common/mac_address.h"
#include "common/metrics.h"

namespace bifrost {

enum class DirectionRule {
  kInbound,
  kOutbound,
  kHost,  // The probe runs on the router: frames that its host sends are outbound.
  kMac,   // Outbound from one of `local_macs`, and inbound to one of them.
  kVlan,  // By the outer VLAN tag.
};

// Whether the host that captured the frames merges packets or leaves their checksums partial. The
// frames cannot prove either: a sender can forge a partial checksum, and one occurs by chance.
enum class OffloadState { kUnknown, kOff, kOn };

struct FrameOptions {
  DirectionRule direction_rule = DirectionRule::kInbound;
  std::vector<MacAddress> local_macs;
  std::array<std::vector<uint16_t>, 2> vlan_ids;  // Indexed by Direction.
  std::optional<TunnelOptions> tunnel;            // The direction rule sees the inner frame.
  // A longer IP packet was merged by an offload from packets that have other digests.
  size_t mtu_bytes = 1500;
  // Shorter merged packets are recognized by their partial checksums.
  OffloadState offloads = OffloadState::kUnknown;
  bool has_pseudowires = false;        // An MPLS payload that resembles IP may be one.
  std::vector<Prefix> tunnel_senders;  // If not empty, other outer sources are ignored.
  // Shared by the dispatchers of a fanout group, and otherwise null.
  std::shared_ptr<SequenceMerger> sequence_merger;

  bool has_direction(Direction direction) const;
};

// What the kernel reports about a frame.
struct FrameFlags {
  uint16_t stripped_vlan_id = 0;  // Of an outer tag that is no longer in the frame, or 0.
  bool is_sent_by_host = false;
  bool is_merged = false;
};

struct FlaggedFrame {
  ByteSpan bytes;
  FrameFlags flags;
};

class FrameDispatcher {
 public:
  // `input_name` is for log lines.
  FrameDispatcher(std::string input_name, FrameOptions options, PacketSink& sink);

  // `link_type` is nullopt if it is unsupported. The frames are not used after the call.
  void dispatch_frames(std::span<const ByteSpan> frames, std::optional<LinkType> link_type);
  void dispatch_frames(std::span<const FlaggedFrame> frames, LinkType link_type);

  // Extends the gap of the next flush().
  void add_upstream_loss(const UpstreamLoss& loss);

  // Delivers the partial batches. The frames since the last call arrived within [start, end].
  void flush(TimePoint start, TimePoint end);

  // Reports `gap` for each direction that this input feeds.
  void report_gap(const CoverageGap& gap);

 private:
  struct Channel {
    PacketBatch batch;
    uint64_t frame_count = 0;  // These two count from the last flush().
    uint64_t lost_count = 0;
    OffloadDetector offload_detector;
    // The vector parser needs many frames at once. The queue is empty between public calls.
    std::array<ByteSpan, PacketBatch::kCapacity> queued_frames;
    size_t queued_count = 0;
    LinkType queued_link_type = LinkType::kEthernet;
  };

  // `get_frame` maps an index below `frame_count` to a FlaggedFrame.
  void sort_frames(size_t frame_count, LinkType link_type, const auto& get_frame);
  template <DirectionRule kRule, bool kHasTunnel>
  void sort_frames_by_rule(size_t frame_count, LinkType link_type, auto get_frame);
  bool is_from_unlisted_sender(ByteSpan outer_frame, LinkType link_type);
  void queue_frame(DirectionRule rule, const Frame& frame, FrameFlags flags);
  void track_sequence(TunnelSequence sequence);
  void parse_queued_frames(Direction direction);
  // Returns a Direction, or kDirections.size() if the rule does not select the frame.
  size_t find_direction(DirectionRule rule, const Frame& frame, FrameFlags flags) const;
  void parse_frames(Direction direction, std::span<const ByteSpan> frames, LinkType link_type);
  void count_possible_pseudowires(Channel& channel, std::span<const ByteSpan> frames);
  size_t get_max_upper_layer_length() const;
  void deliver_batch(Direction direction);
  // For frames whose direction is not known.
  void skip_frames(SkipReason reason, size_t count);
  void count_skipped_frames(SkipReason reason, size_t count);
  void record_loss_warnings();

  std::string input_name_;
  FrameOptions options_;
  PacketSink& sink_;
  std::array<Channel, 2> channels_;                                     // Indexed by Direction.
  std::array<prometheus::Counter*, kSkipReasonCount> skip_counters_{};  // Created on first use.
  std::bitset<kSkipReasonCount> unreported_reasons_;
  std::optional<IpAddress> unlisted_sender_;  // The latest since the last flush().
  std::vector<uint64_t> local_macs_;
  uint64_t undirected_count_ = 0;  // Since the last flush().
  prometheus::Counter& undirected_counter_;
  prometheus::Counter& upstream_drop_counter_;
  SequenceTracker sequences_;
  size_t merger_reader_index_ = 0;
  std::vector<SequenceRun> sequence_runs_;  // For the merger, since the last flush().
  TimePoint last_flush_start_;
  TimePoint outage_start_ = TimePoint::max();  // Of an upstream loss of unknown size.
  TimePoint upstream_loss_start_ = TimePoint::max();
};

}  // namespace bifrost
