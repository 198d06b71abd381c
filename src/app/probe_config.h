// A probe's configuration file.
#pragma once

#include <filesystem>
#include <variant>
#include <vector>

#include "app/node_config.h"
#include "app/probe_link_config.h"
#include "capture/pcap_stream_input.h"
#include "capture/xdp_input.h"
#include "digest/digest_store.h"
#include "probe/probe_service.h"

namespace bifrost {

struct PcapStreamConfig : PcapStreamOptions {
  Endpoint listen;

  bool operator==(const PcapStreamConfig&) const = default;
};

struct InputConfig {
  std::variant<PcapStreamConfig, AfPacketOptions, XdpInputOptions> source;
  size_t thread_count = 0;  // 0: the input runs on the event loop's thread.
  LinkId sole_link;         // Without a split rule.

  bool operator==(const InputConfig&) const = default;
  bool is_split() const { return get_frame_options().split_rule != SplitRule::kNone; }
  // Null for a pcap stream.
  const AfPacketOptions* find_live_options() const;
  AfPacketOptions* find_live_options();
  // The name of the interface that the input reads, if the host does not have it.
  std::optional<std::string> find_absent_interface() const;
  const FrameOptions& get_frame_options() const {
    return std::visit([](const auto& options) -> const FrameOptions& { return options.frames; },
                      source);
  }
};

struct ProbeConfig {
  NodeConfig node;
  DigestStoreOptions store;
  ProbeOptions service;
  std::vector<InputConfig> inputs;
  std::vector<ProbeLinkConfig> links;
};

Result<ProbeConfig> read_probe_config(const TomlTable& root);

}  // namespace bifrost
