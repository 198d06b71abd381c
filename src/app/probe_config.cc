#include "app/probe_config.h"

#include <algorithm>

#include "common/text.h"

namespace bifrost {
namespace {

// Above this link rate, an input gets a thread of its own by default.
constexpr PacketRate kMaxInlineRate{500'000};
constexpr double kMaxRatePps = 1e9;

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

FrameOptions read_frame_options(const TomlTable& table, size_t default_mtu_bytes) {
  FrameOptions options{.tunnel = read_tunnel(table)};
  const std::string rule = table.get_choice("direction", {"in", "out", "host", "mac", "vlan"});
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
  }
  options.mtu_bytes = table.get_integer("mtu_bytes", 576, 1 << 17, default_mtu_bytes);
  options.offloads = read_offload_state(table);
  options.has_pseudowires = table.get_bool("pseudowires", false);
  if (options.tunnel) options.tunnel_senders = table.get_list("tunnel_senders", parse_prefix);
  return options;
}

InputConfig read_input(const TomlTable& table, PacketRate link_rate) {
  InputConfig input;
  const bool is_live = table.get_choice("type", {"pcap_stream", "af_packet"}) == "af_packet";
  if (is_live) {
    // The kernel marks the packets that it merges, but not those that a tunnel's sender merged.
    AfPacketOptions live{read_frame_options(table, kMaxJumboPacketSize),
                         table.get_string("interface")};
    if (!live.frames.tunnel) live.frames.offloads = OffloadState::kOff;
    live.ring_bytes = table.get_integer("ring_bytes", 1 << 20, 1 << 30, live.ring_bytes);
    input.source = std::move(live);
  } else {
    PcapStreamConfig stream{{read_frame_options(table, FrameOptions().mtu_bytes)},
                            table.get("listen", parse_endpoint)};
    if (stream.frames.direction_rule == DirectionRule::kHost) {
      table.reject_value("direction", "\"host\" requires type = \"af_packet\"");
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
  input.thread_count = table.get_integer("thread_count", 0, 64, link_rate > kMaxInlineRate ? 1 : 0);
  return input;
}

std::optional<BitRate> read_line_threshold(const TomlTable& table) {
  constexpr double kMinThresholdBps = 1e3;
  constexpr double kMaxThresholdBps = 1e15;
  if (!table.contains("threshold_bps")) return std::nullopt;
  return BitRate{table.get_number("threshold_bps", kMinThresholdBps, kMaxThresholdBps)};
}

DetectorOptions read_detector(const TomlTable& table) {
  DetectorOptions options;
  options.is_enabled = table.get_bool("enabled", options.is_enabled);
  options.includes_inbound = table.get_bool("include_inbound", options.includes_inbound);
  if (table.contains("vectors")) {
    options.vectors = table.get_list("vectors", parse_vector);
    options.includes_reflection = false;
  }
  options.includes_reflection = table.get_bool("include_reflection", options.includes_reflection);
  options.default_threshold.pps =
      table.get_number("threshold_pps", 1, kMaxRatePps, options.default_threshold.pps);
  options.default_line_threshold = read_line_threshold(table);
  options.min_increase_factor =
      table.get_number("min_increase_factor", 0, 1000, options.min_increase_factor);
  if (table.contains("min_duration_s")) {
    options.min_duration = from_seconds(table.get_number("min_duration_s", 0, 600));
  }
  for (const TomlTable& threshold : table.get_tables("thresholds")) {
    const std::optional<BitRate> line_rate = read_line_threshold(threshold);
    // An entry needs one of the two thresholds.
    const std::optional<double> default_pps = line_rate ? std::optional(kMaxRatePps) : std::nullopt;
    options.thresholds.push_back(
        {threshold.get_optional("prefix", parse_prefix),
         threshold.get_optional("vector", parse_vector),
         {threshold.get_number("threshold_pps", 1, kMaxRatePps, default_pps)},
         line_rate});
  }
  return options;
}

}  // namespace

Result<ProbeConfig> read_probe_config(const TomlTable& root) {
  ProbeConfig config{read_node_config(root, Role::kProbe)};
  config.store.link_rate.pps = root.get_number("link_rate_pps", 1, kMaxRatePps, 2'000'000);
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
  for (const TomlTable& table : root.get_tables("inputs")) {
    config.inputs.push_back(read_input(table, config.store.link_rate));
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
  BIFROST_TRY(root.finish());
  return config;
}

}  // namespace bifrost
