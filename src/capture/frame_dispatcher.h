// The steps that all inputs share between a captured frame and the LinkFeed of its link:
// decapsulation, the choice of link and direction, and the division of losses among the links.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "capture/link_feed.h"
#include "capture/link_splitter.h"
#include "capture/loss_tally.h"

namespace bifrost {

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
  FrameDispatcher(const FrameDispatcher&) = delete;

  // `link_type` is nullopt if it is unsupported. The frames are not used after the call.
  void dispatch_frames(std::span<const ByteSpan> frames, std::optional<LinkType> link_type);
  void dispatch_frames(std::span<const FlaggedFrame> frames, LinkType link_type);

  // Extends the gap of the next flush().
  void add_upstream_loss(const UpstreamLoss& loss);
  // Adds frames that this host lost to the rates. The caller reports their gap.
  void add_local_loss(uint64_t frame_count) { losses_.add_local_loss(frame_count); }

  // Delivers the partial batches. The frames since the last call arrived within [start, end].
  void flush(TimePoint start, TimePoint end);

  // Reports `gap` for each direction that this input feeds.
  void report_gap(const CoverageGap& gap);

 private:
  struct SplitLink {
    PacketSink* sink = nullptr;
    std::unique_ptr<LinkFeed> feed;  // Created for the first frame.
    bool has_queued_frames = false;
    bool needs_flush = false;
  };
  struct SplitRoute {
    SplitLink* link = nullptr;
    Direction direction = wire::DIRECTION_IN;  // For DirectionRule::kLink.
  };

  // `get_frame` maps an index below `frame_count` to a FlaggedFrame.
  void sort_frames(size_t frame_count, LinkType link_type, const auto& get_frame);
  template <DirectionRule kRule, bool kHasTunnel, bool kIsSplit>
  void sort_frames_by_rule(size_t frame_count, LinkType link_type, auto get_frame);
  bool is_from_unlisted_sender(ByteSpan outer_frame, LinkType link_type);
  void split_frame(DirectionRule rule, Frame& frame, FrameFlags flags);
  void queue_frame(DirectionRule rule, const Frame& frame, FrameFlags flags, LinkFeed& feed);
  void track_sequence(TunnelSequence sequence);
  // Returns a Direction, or kDirections.size() if the rule does not select the frame.
  size_t find_direction(DirectionRule rule, const Frame& frame, FrameFlags flags) const;

  void update_routes();
  LinkFeed& activate_link(SplitLink& link);
  // Returns the feed that a loss of `link_identifier` concerns, or null if there is none.
  LinkFeed* find_loss_feed(uint32_t link_identifier);
  void visit_feeds(const auto& visit);
  void report_lost_packets(TimePoint now);

  // For frames whose link or direction is not known.
  void skip_frames(SkipReason reason, size_t count);
  void report_ignored_frames();

  const std::string input_name_;
  const FrameOptions options_;
  PacketSink& sink_;
  SkipReporter skips_;
  LinkFeed input_feed_;  // With a split rule, it has only the losses that concern every link.
  std::vector<uint64_t> local_macs_;
  // A direct-mapped cache of the IPv4 addresses that `tunnel_senders` contains.
  std::array<std::optional<uint32_t>, 64> listed_senders_;

  uint64_t route_version_ = 0;
  std::map<PacketSink*, SplitLink> links_;
  boost::unordered_flat_map<uint32_t, SplitRoute> routes_;
  std::vector<SplitLink*> queued_links_;  // Empty between public calls.
  std::vector<SplitLink*> unflushed_links_;

  // These describe the time since the last flush().
  uint64_t frame_count_ = 0;
  uint64_t undirected_count_ = 0;
  uint64_t unmapped_count_ = 0;
  uint32_t unmapped_identifier_ = 0;  // These two are the latest ones.
  std::optional<IpAddress> unlisted_sender_;
  std::vector<SequenceRun> sequence_runs_;  // For the merger.

  prometheus::Counter& undirected_counter_;
  prometheus::Counter& unmapped_counter_;
  prometheus::Counter& upstream_drop_counter_;
  LinkSequenceTrackers sequences_;
  size_t merger_reader_index_ = 0;
  TimePoint last_flush_start_;
  LossTally losses_;
  double recent_frame_count_ = 0;  // Halved together with the recent counts of the feeds.
  TimePoint halving_time_;
};

}  // namespace bifrost
