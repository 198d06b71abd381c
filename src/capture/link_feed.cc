#include "capture/link_feed.h"

#include <algorithm>

#include "capture/pseudowire.h"
#include "common/protocol_limits.h"
#include "packet/frame_format.h"

namespace bifrost {

LinkFeed::LinkFeed(const FrameOptions& options, SkipReporter& skips, PacketSink& sink)
    : options_(options), skips_(skips), sink_(sink) {
  for (Channel& channel : channels_) {
    channel.offload_detector = OffloadDetector(options_.offloads == OffloadState::kOn);
  }
}

[[gnu::noinline]] void LinkFeed::parse_queued_frames(Direction direction) {
  Channel& channel = channels_[direction];
  parse_frames(direction, {channel.queued_frames.data(), std::exchange(channel.queued_count, 0)},
               channel.queued_link_type);
}

[[gnu::noinline]] void LinkFeed::parse_frames(Direction direction, std::span<const ByteSpan> frames,
                                              LinkType link_type) {
  Channel& channel = channels_[direction];
  PacketBatch& batch = channel.batch;
  while (!frames.empty()) {
    const auto group = frames.first(std::min(frames.size(), batch.get_free_count()));
    if (batch.packet_count == 0) batch.has_source_macs = sink_.needs_source_macs(direction);
    parse_packets(group, link_type, batch);
    if (options_.offloads != OffloadState::kOff) {
      for (const DigestInput& input : channel.offload_detector.inspect_frames(
               group, link_type, get_max_upper_layer_length())) {
        sink_.mark_flow_uncertain(direction, input);
      }
    }
    record_pseudowires(direction, group, link_type);
    frames = frames.subspan(group.size());
    if (batch.get_free_count() == 0) deliver_batch(direction);
  }
}

void LinkFeed::record_pseudowires(Direction direction, std::span<const ByteSpan> frames,
                                  LinkType link_type) {
  const PseudowireFindings findings = find_pseudowires(frames, link_type);
  const size_t lost_count =
      options_.has_pseudowires ? findings.mpls_frame_count : findings.unreadable_count;
  channels_[direction].lost_count += lost_count;
  skips_.count_frames(SkipReason::kUnsupportedLinkType, lost_count);
  PacketBatch& batch = channels_[direction].batch;
  for (const ParsedPacket& packet : findings.packets) {
    if (batch.get_free_count() == 0) deliver_batch(direction);
    const size_t index = batch.packet_count++;
    batch.inputs[index] = packet.input;
    batch.ttls[index] = packet.ttl;
    batch.quoted_flows[index] = batch.source_macs[index] = 0;
  }
}

size_t LinkFeed::get_max_upper_layer_length() const {
  return options_.mtu_bytes - frame_format::kIpv4HeaderSize;
}

void LinkFeed::deliver_batch(Direction direction) {
  Channel& channel = channels_[direction];
  PacketBatch& batch = channel.batch;
  channel.frame_count += batch.packet_count + batch.get_lost_count();
  channel.recent_packet_count += double(batch.packet_count);
  if (batch.packet_count > 0) sink_.record_packets(direction, batch);

  // An oversized packet is recorded as well, in case it did cross the link in one piece.
  const size_t max_length = get_max_upper_layer_length();
  if (batch.max_upper_layer_length > max_length) {
    for (Channel& any_channel : channels_) any_channel.offload_detector.record_oversized_packet();
    batch.skip_counts[static_cast<size_t>(SkipReason::kMerged)] += std::ranges::count_if(
        batch.get_inputs(),
        [&](const DigestInput& input) { return input.get_upper_layer_length() > max_length; });
  }
  channel.lost_count += batch.get_lost_count();
  for (size_t index = 0; index < kSkipReasonCount; ++index) {
    skips_.count_frames(static_cast<SkipReason>(index), batch.skip_counts[index]);
  }
  batch.clear();
}

void LinkFeed::add_frame_counts(uint64_t lost_count, uint64_t received_count) {
  for (Channel& channel : channels_) {
    channel.frame_count += lost_count + received_count;
    channel.lost_count += lost_count;
  }
}

void LinkFeed::add_upstream_loss(const UpstreamLoss& loss) {
  TimePoint& start = loss.lost_count == 0 ? outage_start_ : upstream_loss_start_;
  start = std::min(start, loss.start);
  if (loss.lost_count > 0) add_frame_counts(loss.lost_count, loss.received_count);
}

void LinkFeed::flush(TimePoint start, TimePoint end) {
  const TimePoint loss_start = std::exchange(upstream_loss_start_, TimePoint::max());
  const TimePoint outage_start = std::exchange(outage_start_, TimePoint::max());
  const auto extend_start = [&](TimePoint time) {
    return std::min(start, std::max(time, end - kBucketLifetime));
  };
  for (const Direction direction : kDirections) {
    if (!options_.has_direction(direction)) continue;
    if (outage_start != TimePoint::max()) {
      sink_.report_gap(direction,
                       {wire::GAP_REASON_CAPTURE_DROPS, extend_start(outage_start), end});
    }
    deliver_batch(direction);
    Channel& channel = channels_[direction];
    const auto offloads = channel.offload_detector.finish_interval(start, end);
    skips_.count_frames(SkipReason::kMerged, offloads.merged_count);
    const uint64_t lost_count = std::exchange(channel.lost_count, 0) + offloads.merged_count;
    const uint64_t frame_count = std::max(std::exchange(channel.frame_count, 0), lost_count);
    if (lost_count == 0) continue;
    sink_.report_gap(direction, {wire::GAP_REASON_CAPTURE_DROPS,
                                 extend_start(std::min(loss_start, offloads.start)), end,
                                 double(lost_count) / double(frame_count)});
  }
}

void LinkFeed::report_lost_packets(double ratio) {
  for (const Direction direction : kDirections) {
    const double count = ratio * channels_[direction].recent_packet_count;
    if (count > 0) sink_.report_lost_packets(direction, count);
  }
}

}  // namespace bifrost
