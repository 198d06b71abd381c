#include "capture/frame_dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/protocol_limits.h"
#include "common/recent_warnings.h"
#include "common/text.h"
#include "packet/frame_format.h"
#include "packet/link_headers.h"

namespace bifrost {
namespace {

// Returns 0 for a frame without a tag.
uint16_t find_vlan_id(const Frame& frame) {
  if (frame.stripped_vlan_id != 0) return frame.stripped_vlan_id;
  if (!frame_format::is_vlan_tag(load_big_u16(&frame.bytes[12]))) return 0;
  return load_big_u16(&frame.bytes[14]) & 0x0fff;
}

bool has_ethernet_header(const Frame& frame) {
  return frame.link_type == LinkType::kEthernet && frame.bytes.size() >= 16;
}

// The lists are short, and std::find() unrolls for long ones.
template <typename T>
bool contains_value(const std::vector<T>& values, T value) {
  bool is_found = false;
  for (const T candidate : values) is_found |= candidate == value;
  return is_found;
}

std::string_view describe_loss(SkipReason reason) {
  switch (reason) {
    case SkipReason::kMerged:
      return "packets were merged by an offload or exceed mtu_bytes; run `ethtool -K INTERFACE gro "
             "off lro off tso off gso off tx off` on the capturing host and, for a veth, on its "
             "peer, or raise mtu_bytes";
    case SkipReason::kTruncated:
      return "frames are cut before the end of the digest input; raise the snapshot length";
    default:
      return "frames have a link type or link header that this input cannot read, such as MACsec, "
             "a pseudowire or an unknown EtherType; exclude them from the mirror";
  }
}

}  // namespace

bool FrameOptions::has_direction(Direction direction) const {
  if (direction_rule == DirectionRule::kVlan) return !vlan_ids[direction].empty();
  return direction_rule !=
         (direction == wire::DIRECTION_IN ? DirectionRule::kOutbound : DirectionRule::kInbound);
}

FrameDispatcher::FrameDispatcher(std::string input_name, FrameOptions options, PacketSink& sink)
    : input_name_(std::move(input_name)),
      options_(std::move(options)),
      sink_(sink),
      undirected_counter_(get_counter("probe_undirected_frames_total",
                                      "Frames that the input's direction rule does not select.")),
      upstream_drop_counter_(
          get_counter("probe_upstream_drops_total",
                      "Frames missing from a tunnel's sequence or dropped by a pcapng sender.")) {
  for (const MacAddress& address : options_.local_macs) {
    local_macs_.push_back(encode_mac_address(address));
  }
  for (Channel& channel : channels_) {
    channel.offload_detector = OffloadDetector(options_.offloads == OffloadState::kOn);
  }
  if (options_.sequence_merger) merger_reader_index_ = options_.sequence_merger->add_reader();
}

[[gnu::always_inline]] inline void FrameDispatcher::track_sequence(TunnelSequence sequence) {
  if (!options_.sequence_merger) {
    if (const auto loss = sequences_.add_packet(sequence, last_flush_start_)) {
      add_upstream_loss(*loss);
    }
    return;
  }
  SequenceRun* const run = sequence_runs_.empty() ? nullptr : &sequence_runs_.back();
  if (run != nullptr && run->first.session_key == sequence.session_key &&
      run->first.number + run->count == sequence.number) {
    ++run->count;
  } else {
    sequence_runs_.push_back({sequence});
  }
}

[[gnu::always_inline]] inline size_t FrameDispatcher::find_direction(DirectionRule rule,
                                                                     const Frame& frame,
                                                                     FrameFlags flags) const {
  switch (rule) {
    case DirectionRule::kInbound:
      return wire::DIRECTION_IN;
    case DirectionRule::kOutbound:
      return wire::DIRECTION_OUT;
    case DirectionRule::kHost:
      return flags.is_sent_by_host ? wire::DIRECTION_OUT : wire::DIRECTION_IN;
    case DirectionRule::kMac:
      if (contains_value(local_macs_, load_big_u64(&frame.bytes[6]) >> 16)) {
        return wire::DIRECTION_OUT;
      }
      if (contains_value(local_macs_, load_big_u64(frame.bytes.data()) >> 16)) {
        return wire::DIRECTION_IN;
      }
      break;
    case DirectionRule::kVlan:
      for (const Direction direction : kDirections) {
        if (contains_value(options_.vlan_ids[direction], find_vlan_id(frame))) return direction;
      }
      break;
  }
  return kDirections.size();
}

[[gnu::always_inline]] inline void FrameDispatcher::queue_frame(DirectionRule rule,
                                                                const Frame& frame,
                                                                FrameFlags flags) {
  const bool needs_ethernet = rule == DirectionRule::kMac || rule == DirectionRule::kVlan;
  if (needs_ethernet && !has_ethernet_header(frame)) [[unlikely]] {
    return skip_frames(SkipReason::kUnsupportedLinkType, 1);
  }
  const size_t direction = find_direction(rule, frame, flags);
  if (direction == kDirections.size()) {
    ++undirected_count_;
    return;
  }
  Channel& channel = channels_[direction];
  if (flags.is_merged) [[unlikely]] {
    ++channel.batch.skip_counts[static_cast<size_t>(SkipReason::kMerged)];
    return;
  }
  if (channel.queued_count == channel.queued_frames.size() ||
      channel.queued_link_type != frame.link_type) [[unlikely]] {
    parse_queued_frames(kDirections[direction]);
    channel.queued_link_type = frame.link_type;
  }
  channel.queued_frames[channel.queued_count++] = {frame.bytes.data(), frame.bytes.size()};
}

[[gnu::noinline]] bool FrameDispatcher::is_from_unlisted_sender(ByteSpan outer_frame,
                                                                LinkType link_type) {
  const auto packet = parse_packet(outer_frame, link_type);
  if (!packet) return false;
  const IpAddress source = packet->input.get_source();
  if (std::ranges::any_of(options_.tunnel_senders,
                          [&](const Prefix& sender) { return sender.contains(source); })) {
    return false;
  }
  unlisted_sender_ = source;
  return true;
}

template <DirectionRule kRule, bool kHasTunnel>
[[gnu::flatten, gnu::noinline]] void FrameDispatcher::sort_frames_by_rule(size_t frame_count,
                                                                          LinkType link_type,
                                                                          auto get_frame) {
  const TunnelOptions tunnel = options_.tunnel.value_or(TunnelOptions());
  const bool checks_sender = !options_.tunnel_senders.empty();
  for (size_t index = 0; index < frame_count; ++index) {
    const auto& [bytes, flags] = get_frame(index);
    // On a mirror port, the host's own transmissions are not traffic of the link.
    if (flags.is_sent_by_host && kRule != DirectionRule::kHost) continue;
    // GCC 12 copies a whole span through the stack, which stalls the loads of its fields.
    Frame frame{{bytes.data(), bytes.size()}, link_type, flags.stripped_vlan_id};
    if constexpr (kHasTunnel) {
      std::optional<SkipReason> reason = decapsulate_frame(frame, tunnel);
      if (checks_sender && reason != SkipReason::kNotIp &&
          is_from_unlisted_sender(bytes, link_type)) {
        reason = SkipReason::kNotIp;
      }
      if (reason) [[unlikely]] {
        skip_frames(*reason, 1);
        continue;
      }
      if (frame.has_sequence) track_sequence(frame.sequence);
    }
    queue_frame(kRule, frame, flags);
  }
}

// Each combination of options has its own loop, which tests none of them per frame.
void FrameDispatcher::sort_frames(size_t frame_count, LinkType link_type, const auto& get_frame) {
  const auto sort_if_selected = [&]<DirectionRule kRule>() {
    if (options_.direction_rule != kRule) return;
    if (options_.tunnel) return sort_frames_by_rule<kRule, true>(frame_count, link_type, get_frame);
    sort_frames_by_rule<kRule, false>(frame_count, link_type, get_frame);
  };
  sort_if_selected.template operator()<DirectionRule::kInbound>();
  sort_if_selected.template operator()<DirectionRule::kOutbound>();
  sort_if_selected.template operator()<DirectionRule::kHost>();
  sort_if_selected.template operator()<DirectionRule::kMac>();
  sort_if_selected.template operator()<DirectionRule::kVlan>();
  for (const Direction direction : kDirections) parse_queued_frames(direction);
}

[[gnu::noinline]] void FrameDispatcher::parse_queued_frames(Direction direction) {
  Channel& channel = channels_[direction];
  parse_frames(direction, {channel.queued_frames.data(), std::exchange(channel.queued_count, 0)},
               channel.queued_link_type);
}

void FrameDispatcher::dispatch_frames(std::span<const ByteSpan> frames,
                                      std::optional<LinkType> link_type) {
  if (!link_type) return skip_frames(SkipReason::kUnsupportedLinkType, frames.size());
  if (!options_.tunnel && options_.direction_rule == DirectionRule::kInbound) {
    return parse_frames(wire::DIRECTION_IN, frames, *link_type);
  }
  if (!options_.tunnel && options_.direction_rule == DirectionRule::kOutbound) {
    return parse_frames(wire::DIRECTION_OUT, frames, *link_type);
  }
  sort_frames(frames.size(), *link_type, [frames](size_t index) {
    return FlaggedFrame{{frames[index].data(), frames[index].size()}};
  });
}

void FrameDispatcher::dispatch_frames(std::span<const FlaggedFrame> frames, LinkType link_type) {
  sort_frames(frames.size(), link_type,
              [frames](size_t index) -> const FlaggedFrame& { return frames[index]; });
}

[[gnu::noinline]] void FrameDispatcher::add_upstream_loss(const UpstreamLoss& loss) {
  if (loss.lost_count == 0) {
    outage_start_ = std::min(outage_start_, loss.start);
    return;
  }
  if (upstream_drop_counter_.Value() == 0) {
    spdlog::warn("input {}: {} frames were lost before they reached the probe", input_name_,
                 loss.lost_count);
  }
  upstream_drop_counter_.Increment(double(loss.lost_count));
  upstream_loss_start_ = std::min(upstream_loss_start_, loss.start);
  for (Channel& channel : channels_) {
    channel.frame_count += loss.lost_count + loss.received_count;
    channel.lost_count += loss.lost_count;
  }
}

void FrameDispatcher::flush(TimePoint start, TimePoint end) {
  last_flush_start_ = start;
  if (options_.sequence_merger) {
    const auto losses =
        options_.sequence_merger->add_runs(merger_reader_index_, sequence_runs_, start, end);
    sequence_runs_.clear();
    for (const UpstreamLoss& loss : losses) add_upstream_loss(loss);
  }
  if (undirected_count_ > 0)
    undirected_counter_.Increment(double(std::exchange(undirected_count_, 0)));
  const TimePoint loss_start = std::exchange(upstream_loss_start_, TimePoint::max());
  const auto extend_start = [&](TimePoint time) {
    return std::min(start, std::max(time, end - kBucketLifetime));
  };
  if (outage_start_ != TimePoint::max()) {
    report_gap({wire::GAP_REASON_CAPTURE_DROPS,
                extend_start(std::exchange(outage_start_, TimePoint::max())), end});
  }
  for (const Direction direction : kDirections) {
    if (!options_.has_direction(direction)) continue;
    deliver_batch(direction);
    Channel& channel = channels_[direction];
    const auto offloads = channel.offload_detector.finish_interval(last_flush_start_, end);
    count_skipped_frames(SkipReason::kMerged, offloads.merged_count);
    const uint64_t lost_count = std::exchange(channel.lost_count, 0) + offloads.merged_count;
    const uint64_t frame_count = std::max(std::exchange(channel.frame_count, 0), lost_count);
    if (lost_count == 0) continue;
    sink_.report_gap(direction, {wire::GAP_REASON_CAPTURE_DROPS,
                                 extend_start(std::min(loss_start, offloads.start)), end,
                                 double(lost_count) / double(frame_count)});
  }
  record_loss_warnings();
}

void FrameDispatcher::report_gap(const CoverageGap& gap) {
  for (const Direction direction : kDirections) {
    if (options_.has_direction(direction)) sink_.report_gap(direction, gap);
  }
}

void FrameDispatcher::parse_frames(Direction direction, std::span<const ByteSpan> frames,
                                   LinkType link_type) {
  PacketBatch& batch = channels_[direction].batch;
  while (!frames.empty()) {
    const size_t count = std::min(frames.size(), batch.get_free_count());
    if (batch.packet_count == 0) batch.has_source_macs = sink_.needs_source_macs(direction);
    parse_packets(frames.first(count), link_type, batch);
    if (options_.has_pseudowires && link_type == LinkType::kEthernet) {
      count_possible_pseudowires(channels_[direction], frames.first(count));
    }
    if (options_.offloads != OffloadState::kOff) {
      channels_[direction].offload_detector.inspect_frames(frames.first(count), link_type,
                                                           get_max_upper_layer_length());
    }
    frames = frames.subspan(count);
    if (batch.get_free_count() == 0) deliver_batch(direction);
  }
}

// Such a frame is recorded as well, in case it is IP.
void FrameDispatcher::count_possible_pseudowires(Channel& channel,
                                                 std::span<const ByteSpan> frames) {
  using frame_format::kEthernetHeaderSize;
  const size_t count = std::ranges::count_if(frames, [](ByteSpan frame) {
    if (frame.size() < kEthernetHeaderSize) return false;
    const IpPayloadResult payload =
        remove_link_headers(load_big_u16(&frame[12]), frame.subspan(kEthernetHeaderSize));
    return payload && payload->follows_mpls;
  });
  channel.lost_count += count;
  count_skipped_frames(SkipReason::kUnsupportedLinkType, count);
}

size_t FrameDispatcher::get_max_upper_layer_length() const {
  return options_.mtu_bytes - frame_format::kIpv4HeaderSize;
}

void FrameDispatcher::deliver_batch(Direction direction) {
  Channel& channel = channels_[direction];
  PacketBatch& batch = channel.batch;
  channel.frame_count += batch.packet_count + batch.get_lost_count();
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
    if (batch.skip_counts[index] == 0) continue;
    count_skipped_frames(static_cast<SkipReason>(index), batch.skip_counts[index]);
  }
  batch.clear();
}

[[gnu::noinline]] void FrameDispatcher::skip_frames(SkipReason reason, size_t count) {
  count_skipped_frames(reason, count);
  if (!is_coverage_loss(reason)) return;
  for (Channel& channel : channels_) {
    channel.frame_count += count;
    channel.lost_count += count;
  }
}

void FrameDispatcher::count_skipped_frames(SkipReason reason, size_t count) {
  if (count == 0) return;
  prometheus::Counter*& counter = skip_counters_[static_cast<size_t>(reason)];
  if (counter == nullptr) {
    counter = &get_counter("probe_skipped_frames_total", "Frames that cannot be traced.",
                           {{"reason", to_string(reason)}});
  }
  counter->Increment(double(count));
  if (is_coverage_loss(reason)) unreported_reasons_.set(static_cast<size_t>(reason));
}

void FrameDispatcher::record_loss_warnings() {
  for (size_t index = 0; index < kSkipReasonCount; ++index) {
    if (!unreported_reasons_[index]) continue;
    const auto reason = static_cast<SkipReason>(index);
    record_warning(input_name_ + to_string(reason),
                   fmt::format("input {}: {}", input_name_, describe_loss(reason)));
  }
  unreported_reasons_.reset();
  if (const auto sender = std::exchange(unlisted_sender_, std::nullopt)) {
    record_warning(
        input_name_ + "tunnel_senders",
        fmt::format("input {}: ignoring the tunnel from {}, which is not in tunnel_senders",
                    input_name_, *sender));
  }
}

}  // namespace bifrost
