#include "rpc/host_resolver.h"

#include <algorithm>

#include "rpc/tcp.h"

namespace bifrost {
namespace {

constexpr Duration kNameRefreshInterval = 60s;

}  // namespace

void HostResolver::set_hosts(std::vector<std::string> hosts) {
  hosts_ = std::move(hosts);
  std::erase_if(names_,
                [this](const auto& entry) { return std::ranges::count(hosts_, entry.first) == 0; });
  for (const std::string& host : hosts_) {
    if (!parse_peer_address(host) && names_.try_emplace(host).second) resolve_name(host);
  }
  publish_addresses();
}

void HostResolver::resolve_name(const std::string& name) {
  resolve_host(loop_, name, guard_.wrap_callback([this, name](std::vector<std::string> addresses) {
    const auto entry = names_.find(name);
    if (entry == names_.end()) return;
    entry->second.refresh_timer =
        loop_.schedule(kNameRefreshInterval, [this, name] { resolve_name(name); });
    if (addresses.empty() || addresses == entry->second.addresses) return;
    entry->second.addresses = std::move(addresses);
    publish_addresses();
  }));
}

void HostResolver::publish_addresses() const {
  std::vector<std::string> addresses;
  for (const std::string& host : hosts_) {
    if (const auto name = names_.find(host); name != names_.end()) {
      std::ranges::copy(name->second.addresses, std::back_inserter(addresses));
    } else {
      addresses.push_back(host);
    }
  }
  on_change_(addresses);
}

}  // namespace bifrost
