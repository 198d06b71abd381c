#include "dataplane/flowspec_config.h"

namespace bifrost {

Duration FlowSpecConfig::get_removal_delay() const {
  // Allowance for the routers to act on an expired timer, pass on the withdrawal, and update their
  // hardware.
  constexpr Duration kRouterRemovalDelay = 20s;
  std::chrono::seconds client_retention{};
  for (const FlowSpecRouter& router : routers) {
    client_retention = std::max(client_retention, router.client_retention.value_or(0s));
  }
  return timers.get_max_retention() + client_retention + kRouterRemovalDelay;
}

}  // namespace bifrost
