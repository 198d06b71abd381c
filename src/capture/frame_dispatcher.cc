#include "capture/frame_dispatcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "common/recent_warnings.h"
#include "packet/frame_format.h"
#include "packet/link_headers.h"

namespace bifrost {
namespace {

// Lost frames are divided among the links and directions like the frames of about twice this time.
constexpr Duration kRecentCountHalfLife = 250ms;

constexpr uint16_t kUnreadableVlanId = UINT16_MAX;

bool has_ethernet_header(const Frame& frame) {
  return frame.link_type == LinkType::kEthernet && frame.bytes.size() >= 16;
}

// Returns 0 for a frame without a tag.
uint16_t find_vlan_id(const Frame& frame) {
  if (frame.stripped_vlan_id != 0) return frame.stripped_vlan_id;
  if (!has_ethernet_header(frame)) return kUnreadableVlanId;
  const uint16_t type = load_big_u16(&frame.bytes[12]);
  if (frame_format::is_vlan_tag(type)) return load_big_u16(&frame.bytes[14]) & 0x0fff;
  return find_outer_vlan_id(type, frame.bytes.subspan(frame_format::kEthernetHeaderSize))
      .value_or(kUnreadableVlanId);
}

// Returns nullopt unless `frame` is untagged IPv4.
std::optional<uint32_t> find_plain_ipv4_source(ByteSpan frame, LinkType link_type) {
  constexpr size_t kSourceOffset = frame_format::kEthernetHeaderSize + 12;
  if (link_type != LinkType::kEthernet || frame.size() < kSourceOffset + 4 ||
      load_big_u16(&frame[12]) != frame_format::kEtherTypeIpv4) {
    return std::nullopt;
  }
  return load_big_u32(&frame[kSourceOffset]);
}

// The lists are short, and std::find() unrolls for long ones.
template <typename T>
bool contains_value(const std::vector<T>& values, T value) {
  bool is_found = false;
  for (const T candidate : values) is_found |= candidate == value;
  return is_found;
}

}  // namespace

FrameDispatcher::FrameDispatcher(std::string input_name, FrameOptions options, PacketSink& sink)
    : input_name_(std::move(input_name)),
      options_(std::move(options)),
      sink_(sink),
      skips_(input_name_),
      input_feed_(options_, skips_, sink),
      undirected_counter_(get_counter("probe_undirected_frames_total",
                                      "Frames that the input's direction rule does not select.")),
      unmapped_counter_(get_counter("probe_unmapped_frames_total",
                                    "Frames whose VLAN or tunnel identifier belongs to no link.")),
      upstream_drop_counter_(
          get_counter("probe_upstream_drops_total",
                      "Frames missing from a tunnel's sequence or dropped by a pcapng sender.")) {
  for (const MacAddress& address : options_.local_macs) {
    local_macs_.push_back(encode_mac_address(address));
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
      run->first.link_identifier == sequence.link_identifier &&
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
    case DirectionRule::kLink:
      break;
  }
  return kDirections.size();
}

[[gnu::always_inline]] inline void FrameDispatcher::queue_frame(DirectionRule rule,
                                                                const Frame& frame,
                                                                FrameFlags flags, LinkFeed& feed) {
  const bool needs_ethernet = rule == DirectionRule::kMac || rule == DirectionRule::kVlan;
  if (needs_ethernet && !has_ethernet_header(frame)) [[unlikely]] {
    return skip_frames(SkipReason::kUnsupportedLinkType, 1);
  }
  const size_t direction = find_direction(rule, frame, flags);
  if (direction == kDirections.size()) {
    if (rule == DirectionRule::kVlan && find_vlan_id(frame) == kUnreadableVlanId) {
      return skip_frames(SkipReason::kUnsupportedLinkType, 1);
    }
    ++undirected_count_;
  } else if (flags.is_merged) [[unlikely]] {
    feed.skip_merged_frame(kDirections[direction]);
  } else {
    feed.queue_frame(kDirections[direction], frame.bytes, frame.link_type);
  }
}

[[gnu::always_inline]] inline void FrameDispatcher::split_frame(DirectionRule rule, Frame& frame,
                                                                FrameFlags flags) {
  const bool is_split_by_vlan = options_.split_rule == SplitRule::kVlan;
  if (is_split_by_vlan && frame.has_sequence) track_sequence(frame.sequence);
  const uint32_t identifier = is_split_by_vlan ? find_vlan_id(frame) : frame.tunnel_id;
  if (is_split_by_vlan && identifier == kUnreadableVlanId) [[unlikely]] {
    return skip_frames(flags.is_merged ? SkipReason::kMerged : SkipReason::kUnsupportedLinkType, 1);
  }
  const auto route = routes_.find(identifier);
  if (route == routes_.end()) [[unlikely]] {
    ++unmapped_count_;
    unmapped_identifier_ = identifier;
    return;
  }
  if (!is_split_by_vlan && frame.has_sequence) {
    frame.sequence.link_identifier = identifier;
    track_sequence(frame.sequence);
  }
  SplitLink& link = *route->second.link;
  if (!link.has_queued_frames) {
    link.has_queued_frames = true;
    queued_links_.push_back(&link);
    activate_link(link);
  }
  if (rule == DirectionRule::kLink) {
    rule = route->second.direction == wire::DIRECTION_IN ? DirectionRule::kInbound
                                                         : DirectionRule::kOutbound;
  }
  queue_frame(rule, frame, flags, *link.feed);
}

[[gnu::noinline]] bool FrameDispatcher::is_from_unlisted_sender(ByteSpan outer_frame,
                                                                LinkType link_type) {
  const auto packet = parse_packet(outer_frame, link_type);
  if (!packet) return false;
  const IpAddress source = packet->input.get_source();
  if (std::ranges::any_of(options_.tunnel_senders,
                          [&](const Prefix& sender) { return sender.contains(source); })) {
    if (const auto address = find_plain_ipv4_source(outer_frame, link_type))
      listed_senders_[*address % listed_senders_.size()] = address;
    return false;
  }
  unlisted_sender_ = source;
  return true;
}

template <DirectionRule kRule, bool kHasTunnel, bool kIsSplit>
[[gnu::flatten, gnu::noinline]] void FrameDispatcher::sort_frames_by_rule(size_t frame_count,
                                                                          LinkType link_type,
                                                                          auto get_frame) {
  const DirectionRule rule = kIsSplit ? options_.direction_rule : kRule;
  const TunnelOptions tunnel = options_.tunnel.value_or(TunnelOptions());
  const bool checks_sender = !options_.tunnel_senders.empty();
  for (size_t index = 0; index < frame_count; ++index) {
    const auto& [bytes, flags] = get_frame(index);
    // On a mirror port, the host's own transmissions are not traffic of the link.
    if (flags.is_sent_by_host && rule != DirectionRule::kHost) continue;
    // GCC 12 copies a whole span through the stack, which stalls the loads of its fields.
    Frame frame{{bytes.data(), bytes.size()}, link_type, flags.stripped_vlan_id};
    if constexpr (kHasTunnel) {
      std::optional<SkipReason> reason = decapsulate_frame(frame, tunnel);
      const auto sender = find_plain_ipv4_source(bytes, link_type);
      const bool is_listed = sender && listed_senders_[*sender % listed_senders_.size()] == sender;
      if (checks_sender && !is_listed && reason != SkipReason::kNotIp &&
          is_from_unlisted_sender(bytes, link_type)) {
        reason = SkipReason::kNotIp;
      }
      if (reason) [[unlikely]] {
        skip_frames(*reason, 1);
        continue;
      }
      if (!kIsSplit && frame.has_sequence) track_sequence(frame.sequence);
    }
    if constexpr (kIsSplit) {
      split_frame(rule, frame, flags);
    } else {
      queue_frame(rule, frame, flags, input_feed_);
    }
  }
}

// Without a split rule, each combination of options has its own loop, which tests none per frame.
void FrameDispatcher::sort_frames(size_t frame_count, LinkType link_type, const auto& get_frame) {
  const auto sort_by_rule = [&]<DirectionRule kRule, bool kIsSplit>() {
    options_.tunnel
        ? sort_frames_by_rule<kRule, true, kIsSplit>(frame_count, link_type, get_frame)
        : sort_frames_by_rule<kRule, false, kIsSplit>(frame_count, link_type, get_frame);
  };
  if (options_.split_rule != SplitRule::kNone) {
    update_routes();
    sort_by_rule.template operator()<DirectionRule::kLink, true>();
    for (SplitLink* link : queued_links_) {
      link->has_queued_frames = false;
      for (const Direction direction : kDirections) link->feed->parse_queued_frames(direction);
    }
    queued_links_.clear();
    return;
  }
  const auto sort_if_selected = [&]<DirectionRule kRule>() {
    if (options_.direction_rule == kRule) sort_by_rule.template operator()<kRule, false>();
  };
  sort_if_selected.template operator()<DirectionRule::kInbound>();
  sort_if_selected.template operator()<DirectionRule::kOutbound>();
  sort_if_selected.template operator()<DirectionRule::kHost>();
  sort_if_selected.template operator()<DirectionRule::kMac>();
  sort_if_selected.template operator()<DirectionRule::kVlan>();
  for (const Direction direction : kDirections) input_feed_.parse_queued_frames(direction);
}

void FrameDispatcher::dispatch_frames(std::span<const ByteSpan> frames,
                                      std::optional<LinkType> link_type) {
  frame_count_ += frames.size();
  if (!link_type) return skip_frames(SkipReason::kUnsupportedLinkType, frames.size());
  const bool is_plain = !options_.tunnel && options_.split_rule == SplitRule::kNone;
  if (is_plain && options_.direction_rule == DirectionRule::kInbound) {
    return input_feed_.parse_frames(wire::DIRECTION_IN, frames, *link_type);
  }
  if (is_plain && options_.direction_rule == DirectionRule::kOutbound) {
    return input_feed_.parse_frames(wire::DIRECTION_OUT, frames, *link_type);
  }
  sort_frames(frames.size(), *link_type, [frames](size_t index) {
    return FlaggedFrame{{frames[index].data(), frames[index].size()}};
  });
}

void FrameDispatcher::dispatch_frames(std::span<const FlaggedFrame> frames, LinkType link_type) {
  frame_count_ += frames.size();
  sort_frames(frames.size(), link_type,
              [frames](size_t index) -> const FlaggedFrame& { return frames[index]; });
}

void FrameDispatcher::update_routes() {
  const LinkSplitter* splitter = sink_.get_splitter();
  if (splitter == nullptr || route_version_ == splitter->get_version()) return;
  route_version_ = splitter->get_version();
  std::map<PacketSink*, SplitLink> previous_links = std::exchange(links_, {});
  routes_.clear();
  for (const auto& [identifier, route] : splitter->get_routes()) {
    links_.insert(previous_links.extract(route.sink));
    SplitLink& link = links_.try_emplace(route.sink, route.sink).first->second;
    routes_[identifier] = {&link, route.direction.value_or(wire::DIRECTION_IN)};
  }
}

[[gnu::noinline]] LinkFeed& FrameDispatcher::activate_link(SplitLink& link) {
  if (!link.feed) link.feed = std::make_unique<LinkFeed>(options_, skips_, *link.sink);
  if (!std::exchange(link.needs_flush, true)) unflushed_links_.push_back(&link);
  return *link.feed;
}

LinkFeed* FrameDispatcher::find_loss_feed(uint32_t link_identifier) {
  if (link_identifier == kAllLinks) return &input_feed_;
  const auto route = routes_.find(link_identifier);
  return route == routes_.end() ? nullptr : &activate_link(*route->second.link);
}

void FrameDispatcher::visit_feeds(const auto& visit) {
  visit(input_feed_);
  for (const SplitLink& link : links_ | std::views::values) {
    if (link.feed) visit(*link.feed);
  }
}

[[gnu::noinline]] void FrameDispatcher::add_upstream_loss(const UpstreamLoss& loss) {
  if (loss.lost_count > 0 && upstream_drop_counter_.Value() == 0) {
    spdlog::warn("input {}: {} frames were lost before they reached the probe", input_name_,
                 loss.lost_count);
  }
  upstream_drop_counter_.Increment(double(loss.lost_count));
  losses_.add_upstream_loss(loss, last_flush_start_);
  if (LinkFeed* feed = find_loss_feed(loss.link_identifier)) feed->add_upstream_loss(loss);
}

void FrameDispatcher::flush(TimePoint start, TimePoint end) {
  last_flush_start_ = start;
  update_routes();
  if (options_.sequence_merger) {
    const auto losses =
        options_.sequence_merger->add_runs(merger_reader_index_, sequence_runs_, start, end);
    sequence_runs_.clear();
    for (const UpstreamLoss& loss : losses) add_upstream_loss(loss);
  }
  if (options_.split_rule != SplitRule::kNone) input_feed_.add_frame_counts(0, frame_count_);
  input_feed_.flush(start, end);
  for (SplitLink* link : unflushed_links_) {
    link->needs_flush = false;
    link->feed->flush(start, end);
  }
  unflushed_links_.clear();
  report_lost_packets(end);
  report_ignored_frames();
}

void FrameDispatcher::report_lost_packets(TimePoint now) {
  const uint64_t frame_count = std::exchange(frame_count_, 0);
  recent_frame_count_ += double(frame_count);
  const LossTally::Losses losses = losses_.take_losses(now);
  double common_count = double(losses.local_count);
  for (const auto& [identifier, count] : losses.upstream_counts) {
    const auto route = routes_.find(identifier);
    if (identifier == kAllLinks) {
      if (double(count) <= kMaxLossRatio * recent_frame_count_) common_count += double(count);
    } else if (route != routes_.end()) {
      LinkFeed& feed = *route->second.link->feed;
      const double ratio = double(count) / feed.count_recent_packets();
      if (ratio <= kMaxLossRatio) feed.report_lost_packets(ratio);
    }
  }
  if (common_count > 0 && recent_frame_count_ > 0) {
    visit_feeds(
        [&](LinkFeed& feed) { feed.report_lost_packets(common_count / recent_frame_count_); });
  }
  if (frame_count == 0 || now < halving_time_) return;
  halving_time_ = now + kRecentCountHalfLife;
  recent_frame_count_ /= 2;
  visit_feeds([](LinkFeed& feed) { feed.halve_recent_counts(); });
}

void FrameDispatcher::report_gap(const CoverageGap& gap) {
  for (const Direction direction : kDirections) {
    if (options_.has_direction(direction)) sink_.report_gap(direction, gap);
  }
}

[[gnu::noinline]] void FrameDispatcher::skip_frames(SkipReason reason, size_t count) {
  skips_.count_frames(reason, count);
  if (is_coverage_loss(reason)) input_feed_.add_frame_counts(count, 0);
}

void FrameDispatcher::report_ignored_frames() {
  skips_.record_warnings();
  if (undirected_count_ > 0) {
    undirected_counter_.Increment(double(std::exchange(undirected_count_, 0)));
  }
  if (unmapped_count_ > 0) {
    unmapped_counter_.Increment(double(std::exchange(unmapped_count_, 0)));
    record_warning(
        input_name_ + "unmapped",
        fmt::format("input {}: ignoring the frames of {} {}, which no link lists", input_name_,
                    options_.split_rule == SplitRule::kVlan ? "VLAN" : "tunnel",
                    unmapped_identifier_));
  }
  if (const auto sender = std::exchange(unlisted_sender_, std::nullopt)) {
    record_warning(
        input_name_ + "tunnel_senders",
        fmt::format("input {}: ignoring the tunnel from {}, which is not in tunnel_senders",
                    input_name_, *sender));
  }
}

}  // namespace bifrost
