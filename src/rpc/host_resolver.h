// Keeps the addresses of a list of hosts current. A name keeps its last addresses while it does not
// resolve.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "common/callback_guard.h"
#include "rpc/asio_loop.h"

namespace bifrost {

class HostResolver {
 public:
  // Receives the addresses of all hosts, with those of a repeated host repeated.
  using AddressHandler = std::function<void(const std::vector<std::string>& addresses)>;

  HostResolver(AsioLoop& loop, AddressHandler on_change)
      : loop_(loop), on_change_(std::move(on_change)) {}

  // Each host is an address or a DNS name. Calls the handler, and again after each resolution.
  void set_hosts(std::vector<std::string> hosts);

 private:
  struct Name {
    std::vector<std::string> addresses;
    Timer refresh_timer;
  };

  void resolve_name(const std::string& name);
  void publish_addresses() const;

  AsioLoop& loop_;
  AddressHandler on_change_;
  std::vector<std::string> hosts_;
  std::map<std::string, Name> names_;
  CallbackGuard guard_;
};

}  // namespace bifrost
