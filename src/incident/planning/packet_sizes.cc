#include "incident/planning/packet_sizes.h"

#include <cmath>

namespace bifrost {
namespace {

std::optional<double> measure_limit_length(const LimitKey& key, const DesiredLimit& desired) {
  const int header_size = key.rule.destination.address.is_ipv6 ? 40 : 20;
  // Below 1 pps, `bits_per_packet` is no mean.
  if (!desired.count || desired.count->offered_pps < 1 || desired.count->bits_per_packet == 0)
    return std::nullopt;
  return std::clamp<double>(desired.count->bits_per_packet / kBitsPerByte - header_size, 1,
                            UINT16_MAX);
}

}  // namespace

void set_mean_lengths(const PlanInput& input, DesiredLimits& limits) {
  for (auto& [key, desired] : limits) {
    // The clients' SYNs are longer than a flood's, but the back end's default is close to both.
    if (!input.leases.get_rule_support(key.link).is_router_wide() ||
        key.rule.vector == wire::VECTOR_TCP_SYN) {
      continue;
    }
    const std::optional<double> length = measure_limit_length(key, desired);
    if (!length) continue;
    const TrackedLease* lease = input.leases.find_enforced_lease(key);
    if (lease != nullptr && is_similar_length(lease->requested.mean_length(), *length)) {
      desired.limit.set_mean_length(lease->requested.mean_length());
    } else if (!is_similar_length(desired.limit.mean_length(), *length)) {
      desired.limit.set_mean_length(std::lround(*length));
    }
  }
}

}  // namespace bifrost
