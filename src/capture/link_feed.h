// One link's part of an input: parses its frames into batches for the link's sink, and reports the
// packets that could not be digested as a gap.
#pragma once

#include <array>
#include <span>
#include <utility>

#include "capture/capture_input.h"
#include "capture/frame_options.h"
#include "capture/offload_detector.h"
#include "capture/skip_reporter.h"

namespace bifrost {

class LinkFeed {
 public:
  LinkFeed(const FrameOptions& options, SkipReporter& skips, PacketSink& sink);

  // `frame` must stay valid until parse_queued_frames().
  [[gnu::always_inline]] void queue_frame(Direction direction, ByteSpan frame, LinkType link_type) {
    Channel& channel = channels_[direction];
    if (channel.queued_count == channel.queued_frames.size() ||
        channel.queued_link_type != link_type) [[unlikely]] {
      parse_queued_frames(direction);
      channel.queued_link_type = link_type;
    }
    channel.queued_frames[channel.queued_count++] = {frame.data(), frame.size()};
  }
  void parse_queued_frames(Direction direction);
  void parse_frames(Direction direction, std::span<const ByteSpan> frames, LinkType link_type);

  void skip_merged_frame(Direction direction) {
    ++channels_[direction].batch.skip_counts[static_cast<size_t>(SkipReason::kMerged)];
  }
  // These count for both directions, and extend the gap of the next flush().
  void add_frame_counts(uint64_t lost_count, uint64_t received_count);
  void add_upstream_loss(const UpstreamLoss& loss);

  // Delivers the partial batches. The frames since the last call arrived within [start, end].
  void flush(TimePoint start, TimePoint end);

  // Reports that `ratio` packets were lost for each one that was recently delivered.
  void report_lost_packets(double ratio);
  double count_recent_packets() const {
    return channels_[0].recent_packet_count + channels_[1].recent_packet_count;
  }
  void halve_recent_counts() {
    for (Channel& channel : channels_) channel.recent_packet_count /= 2;
  }

 private:
  struct Channel {
    uint64_t frame_count = 0;  // These two count from the last flush().
    uint64_t lost_count = 0;
    double recent_packet_count = 0;
    // The vector parser needs many frames at once.
    size_t queued_count = 0;
    LinkType queued_link_type = LinkType::kEthernet;
    std::array<ByteSpan, PacketBatch::kCapacity> queued_frames;
    OffloadDetector offload_detector;
    PacketBatch batch;
  };

  void record_pseudowires(Direction direction, std::span<const ByteSpan> frames,
                          LinkType link_type);
  size_t get_max_upper_layer_length() const;
  void deliver_batch(Direction direction);

  const FrameOptions& options_;
  SkipReporter& skips_;
  PacketSink& sink_;
  TimePoint outage_start_ = TimePoint::max();  // Of an upstream loss of unknown size.
  TimePoint upstream_loss_start_ = TimePoint::max();
  std::array<Channel, 2> channels_;  // Indexed by Direction.
};

}  // namespace bifrost
