#include "app/probe_config.h"

#include <net/if.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <thread>

#include "app/detector_config.h"
#include "capture/bpf/ring_layout.h"
#include "capture/capture_interface.h"
#include "common/text.h"

namespace bifrost {
namespace {

// Above this link rate, an input gets a thread of its own by default.
constexpr PacketRate kMaxInlineRate{500'000};
// Many slow links can each have an interface.
constexpr size_t kSlowLinkRingBytes = 4 << 20;
// A flood may far exceed the link's usual rate, and each thread has its own samples and flow table.
constexpr size_t kMinQueueThreadCount = 4;
constexpr size_t kMaxThreadCount = 64;
constexpr PacketRate kAfPacketThreadRate{5e6};
constexpr PacketRate kXdpThreadRate{15e6};
// By default, the XDP rings hold the link's short frames for this long, within the bounds.
constexpr Duration kXdpRingDuration = 400ms;
constexpr double kMinXdpRingBytes = 16 << 20;
constexpr double kMaxRingBytes = 1 << 30;
// The same for a pcap stream of 60-byte frames. The kernel's buffers suffice for a slower link.
constexpr Duration kStreamRingDuration = 250ms;
constexpr double kStreamRecordBytes = 76;
constexpr PacketRate kMaxUnbufferedStreamRate{4e6};

Result<uint16_t> parse_vlan_id(std::string_view text) {
  const std::optional<uint64_t> id = parse_unsigned(text, 4094);
  if (!id || *id == 0) return make_input_error("{} is not a VLAN from 1 to 4094", quote_text(text));
  return uint16_t(*id);
}

std::optional<TunnelOptions> read_tunnel(const TomlTable& table) {
  const std::string name = table.get_choice("tunnel", {"none", "erspan", "gre", "vxlan"}, "none");
  TunnelOptions tunnel;
  int64_t max_id = UINT32_MAX;
  if (name == "erspan") {
    tunnel.type = TunnelType::kErspan;
    max_id = (1 << 10) - 1;
  } else if (name == "gre") {
    tunnel.type = TunnelType::kGre;
  } else if (name == "vxlan") {
    tunnel.type = TunnelType::kVxlan;
    tunnel.vxlan_port = table.get_integer("vxlan_port", 1, UINT16_MAX, tunnel.vxlan_port);
    max_id = (1 << 24) - 1;
  } else {
    return std::nullopt;
  }
  if (table.contains("tunnel_id")) tunnel.id = table.get_integer("tunnel_id", 0, max_id);
  return tunnel;
}

void read_vlans(const TomlTable& table, FrameOptions& options) {
  auto& [inbound, outbound] = options.vlan_ids;
  inbound = table.get_list("in_vlans", parse_vlan_id);
  outbound = table.get_list("out_vlans", parse_vlan_id);
  if (inbound.empty() && outbound.empty()) {
    table.reject_value("direction", "\"vlan\" requires in_vlans or out_vlans");
  }
  if (std::ranges::find_first_of(inbound, outbound) != inbound.end()) {
    table.reject_value("out_vlans", "a VLAN cannot be in both in_vlans and out_vlans");
  }
}

OffloadState read_offload_state(const TomlTable& table) {
  if (table.contains("detect_offloads") && table.contains("offloads")) {
    table.reject_value("detect_offloads", "offloads replaces it; set only one of them");
  }
  const std::string name =
      table.get_choice("offloads", {"detect", "off", "on"},
                       table.get_bool("detect_offloads", true) ? "detect" : "off");
  if (name == "detect") return OffloadState::kUnknown;
  return name == "on" ? OffloadState::kOn : OffloadState::kOff;
}

SplitRule read_split_rule(const TomlTable& table, const FrameOptions& options) {
  const std::string name = table.get_choice("split", {"none", "vlan", "tunnel_id"}, "none");
  if (name == "none") {
    if (options.direction_rule == DirectionRule::kLink) {
      table.reject_value("direction", "\"link\" requires split");
    }
    return SplitRule::kNone;
  }
  if (name == "vlan") return SplitRule::kVlan;
  if (!options.tunnel || options.tunnel->id) {
    table.reject_value("split", "\"tunnel_id\" requires a tunnel without a tunnel_id");
  }
  return SplitRule::kTunnelId;
}

FrameOptions read_frame_options(const TomlTable& table, size_t default_mtu_bytes) {
  FrameOptions options{.tunnel = read_tunnel(table)};
  const std::string rule =
      table.get_choice("direction", {"in", "out", "host", "mac", "vlan", "link"});
  if (rule == "out") {
    options.direction_rule = DirectionRule::kOutbound;
  } else if (rule == "host") {
    options.direction_rule = DirectionRule::kHost;
    if (options.tunnel) table.reject_value("direction", "\"host\" cannot be used with a tunnel");
  } else if (rule == "mac") {
    options.direction_rule = DirectionRule::kMac;
    options.local_macs = table.get_list("local_macs", parse_mac_address);
    if (options.local_macs.empty()) table.reject_value("direction", "\"mac\" requires local_macs");
  } else if (rule == "vlan") {
    options.direction_rule = DirectionRule::kVlan;
    read_vlans(table, options);
  } else if (rule == "link") {
    options.direction_rule = DirectionRule::kLink;
  }
  options.split_rule = read_split_rule(table, options);
  options.mtu_bytes = table.get_integer("mtu_bytes", 576, 1 << 17, default_mtu_bytes);
  options.offloads = read_offload_state(table);
  options.has_pseudowires = table.get_bool("pseudowires", false);
  if (options.tunnel) {
    options.tunnel_senders = table.get_list("tunnel_senders", parse_prefix);
    if (options.tunnel_senders.empty()) {
      table.reject_value("tunnel",
                         "any host could add packets to this link; list the mirroring routers' "
                         "addresses or prefixes in tunnel_senders");
    }
  }
  return options;
}

XdpInputOptions read_xdp_input(const TomlTable& table, AfPacketOptions live) {
  XdpInputOptions options{std::move(live)};
  options.pin_directory = table.get_path("pin_directory", options.pin_directory);
  options.discards_frames = table.get_bool("discard_frames", false);
  if (options.discards_frames &&
      (options.frames.tunnel || options.frames.direction_rule == DirectionRule::kHost)) {
    table.reject_value(
        "discard_frames",
        "the host needs the frames of an input with a tunnel or direction = \"host\"");
  }
  return options;
}

InputConfig read_input(const TomlTable& table) {
  InputConfig input;
  const std::string type = table.get_choice("type", {"pcap_stream", "af_packet", "xdp"});
  if (type == "af_packet" || type == "xdp") {
    // The kernel marks the packets that it merges, but not those that a tunnel's sender merged.
    AfPacketOptions live{read_frame_options(table, kMaxJumboPacketSize),
                         table.get_string("interface")};
    if (!live.frames.tunnel) live.frames.offloads = OffloadState::kOff;
    if (type == "xdp") {
      input.source = read_xdp_input(table, std::move(live));
    } else {
      input.source = std::move(live);
    }
  } else {
    PcapStreamConfig stream{{read_frame_options(table, FrameOptions().mtu_bytes)},
                            table.get("listen", parse_endpoint)};
    if (stream.frames.direction_rule == DirectionRule::kHost) {
      table.reject_value("direction", "\"host\" requires type = \"af_packet\" or \"xdp\"");
    }
    stream.senders = table.get_list("senders", parse_prefix);
    if (stream.senders.empty() && table.contains("listen") && !is_loopback(stream.listen.host)) {
      table.reject_value("listen",
                         "any host could add packets to this link; list the allowed addresses or "
                         "prefixes in senders");
    }
    stream.sender_buffer_bytes = table.get_integer("sender_buffer_bytes", 1 << 16, int64_t{1} << 40,
                                                   stream.sender_buffer_bytes);
    input.source = std::move(stream);
  }
  return input;
}

size_t choose_thread_count(size_t queue_count, PacketRate link_rate, PacketRate thread_rate) {
  const auto rate_thread_count = size_t(std::ceil(link_rate.pps / thread_rate.pps));
  return std::min({queue_count, std::max(kMinQueueThreadCount, rate_thread_count),
                   std::clamp<size_t>(std::thread::hardware_concurrency(), 1, kMaxThreadCount)});
}

// `link` is the only one of an input without a split rule, and otherwise null.
void read_input_sizing(const TomlTable& table, const ProbeLinkConfig* link, PacketRate probe_rate,
                       InputConfig& input) {
  const bool has_own_rate = link != nullptr && link->sizing;
  const PacketRate rate = has_own_rate ? link->sizing->link_rate : probe_rate;
  const bool is_fast = rate > kMaxInlineRate;
  auto* const xdp = std::get_if<XdpInputOptions>(&input.source);
  auto* const live = input.find_live_options();
  const size_t queue_count =
      live != nullptr && is_fast ? count_receive_queues(live->interface_name) : 1;
  // XDP rings wake no thread, and the event loop sleeps for up to 1 s.
  const size_t min_count = xdp != nullptr ? 1 : 0;
  input.thread_count = table.get_integer(
      "thread_count", min_count, kMaxThreadCount,
      is_fast ? choose_thread_count(queue_count, rate,
                                    xdp != nullptr ? kXdpThreadRate : kAfPacketThreadRate)
              : min_count);
  if (auto* const stream = std::get_if<PcapStreamConfig>(&input.source)) {
    const double bytes =
        std::min(rate.pps * to_seconds(kStreamRingDuration) * kStreamRecordBytes, kMaxRingBytes);
    stream->ring_bytes = table.get_integer("ring_bytes", 0, 1 << 30,
                                           rate > kMaxUnbufferedStreamRate ? size_t(bytes) : 0);
  }
  if (live == nullptr) return;
  live->queue_count = queue_count;
  if (xdp != nullptr) {
    live->ring_bytes =
        std::bit_ceil(size_t(std::clamp(rate.pps * to_seconds(kXdpRingDuration) * int{kXdpLineSize},
                                        kMinXdpRingBytes, kMaxRingBytes)));
  } else if (has_own_rate && !is_fast) {
    live->ring_bytes = kSlowLinkRingBytes;
  }
  live->ring_bytes = table.get_integer("ring_bytes", 1 << 20, 1 << 30, live->ring_bytes);
}

void read_links(const TomlTable& root, const std::vector<NamedInput>& inputs, ProbeConfig& config) {
  config.links = read_probe_links(root, config.node.id.name, inputs);
  std::vector<const ProbeLinkConfig*> sole_links(inputs.size());
  for (const ProbeLinkConfig& link : config.links) {
    for (const size_t index : link.input_indexes) {
      if (config.inputs[index].is_split()) continue;
      sole_links[index] = &link;
      config.inputs[index].sole_link = link.id;
    }
  }
  for (size_t index = 0; index < inputs.size(); ++index) {
    read_input_sizing(inputs[index].table, sole_links[index], config.store.link_rate,
                      config.inputs[index]);
  }
}

}  // namespace

const AfPacketOptions* InputConfig::find_live_options() const {
  const AfPacketOptions* xdp = std::get_if<XdpInputOptions>(&source);
  return xdp != nullptr ? xdp : std::get_if<AfPacketOptions>(&source);
}

AfPacketOptions* InputConfig::find_live_options() {
  return const_cast<AfPacketOptions*>(std::as_const(*this).find_live_options());
}

std::optional<std::string> InputConfig::find_absent_interface() const {
  const AfPacketOptions* options = find_live_options();
  if (options == nullptr || if_nametoindex(options->interface_name.c_str()) != 0)
    return std::nullopt;
  return options->interface_name;
}

Result<ProbeConfig> read_probe_config(const TomlTable& root) {
  ProbeConfig config{read_node_config(root, Role::kProbe)};
  config.store.link_rate.pps = root.get_number("link_rate_pps", 1, kMaxLinkRatePps, 2'000'000);
  if (root.contains("memory_limit_bytes")) {
    config.store.memory_limit_bytes = root.get_integer("memory_limit_bytes", 1, INT64_MAX);
  }
  config.store.sync_interval =
      1s * root.get_integer("sync_interval_s", 1, 5, config.store.sync_interval / 1s);
  config.service.status_interval = config.store.sync_interval;
  config.service.sample_history = from_seconds(
      root.get_number("sample_history_s", 0, 60, to_seconds(config.service.sample_history)));
  config.service.detector = read_detector(root.get_table("detector"));

  const int64_t default_delay_ms =
      to_milliseconds(std::exchange(config.service.max_mirror_delay, 0s));
  std::vector<NamedInput> named_inputs;
  for (const TomlTable& table : root.get_tables("inputs")) {
    const std::string name = table.contains("name") ? table.get_name("name") : "";
    if (!name.empty() && std::ranges::count(named_inputs, name, &NamedInput::name) > 0) {
      table.reject_value("name", fmt::format("input {} is listed twice", name));
    }
    named_inputs.push_back(
        {table, name, config.inputs.emplace_back(read_input(table)).get_frame_options()});
    const Duration delay =
        1ms * table.get_integer("max_mirror_delay_ms", 0, 5000, default_delay_ms);
    config.service.max_mirror_delay = std::max(config.service.max_mirror_delay, delay);
  }
  for (InputConfig& input : config.inputs) {
    if (auto* stream = std::get_if<PcapStreamConfig>(&input.source)) {
      stream->max_mirror_delay = config.service.max_mirror_delay;
    }
  }
  if (config.inputs.empty()) root.reject_value("inputs", "a probe needs an [[inputs]] table");
  read_links(root, named_inputs, config);
  BIFROST_TRY(root.finish());
  return config;
}

}  // namespace bifrost
