#pragma once

#include <filesystem>
#include <variant>

#include "app/node_config.h"
#include "dataplane/flowspec_config.h"
#include "dataplane/nftables_ruleset.h"
#include "dataplane/xdp_config.h"

namespace bifrost {

struct SocketDataPlaneConfig {
  Endpoint address;
};

struct EnforcerConfig {
  NodeConfig node;
  std::variant<SocketDataPlaneConfig, NftablesConfig, FlowSpecConfig, XdpConfig> data_plane;
  size_t max_rules = 200;
};

Result<EnforcerConfig> read_enforcer_config(const TomlTable& root);

}  // namespace bifrost
