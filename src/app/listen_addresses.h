// Finds the addresses of a configuration that cannot be bound together.
#pragma once

#include "app/node_config.h"

namespace bifrost {

struct ListenAddress {
  std::string setting;
  Endpoint endpoint;
};

// An IPv6 wildcard also receives IPv4. Names are not resolved, and the kernel chooses port 0.
bool has_common_port(const Endpoint& left, const Endpoint& right);

// `addresses` are the daemon's TCP listeners besides those of `node`.
Result<> check_listen_addresses(const NodeConfig& node, std::vector<ListenAddress> addresses);

}  // namespace bifrost
