#include "incident/planning/packet_sizes.h"

#include <cmath>

#include "packet/filter_algebra.h"
#include "packet/header_size.h"

namespace bifrost {
namespace {

// The count of a rule includes the packets that a narrower route takes first. Returns the mean
// length of the other samples, if there is such a route.
std::optional<double> measure_remaining_length(const PlanInput& input, const LimitKey& key,
                                               const DesiredLimit& desired) {
  std::vector<TrafficFilter> rules;
  for (const auto& [other, lease] : input.leases.find_link_leases(key.link)) {
    if (lease.is_in_force() && intersects_as_wider(key.rule, other.rule) &&
        !contains(other.rule, key.rule)) {
      rules.push_back(other.rule);
    }
  }
  if (rules.empty() || desired.evidence == nullptr) return std::nullopt;
  double length_sum = 0;
  int sample_count = 0;
  for (const Sample& sample : desired.evidence->samples) {
    if (std::ranges::any_of(rules, [&](const auto& rule) { return rule.matches(sample.input); }))
      continue;
    length_sum += sample.input.get_upper_layer_length();
    ++sample_count;
  }
  return sample_count > 0 ? std::optional(length_sum / sample_count) : std::nullopt;
}

std::optional<double> measure_limit_length(const PlanInput& input, const LimitKey& key,
                                           const DesiredLimit& desired) {
  if (const auto length = measure_remaining_length(input, key, desired)) return length;
  // Below 1 pps, `bits_per_packet` is no mean.
  if (!desired.count || desired.count->offered_pps < 1 || desired.count->bits_per_packet == 0)
    return std::nullopt;
  return std::clamp<double>(
      desired.count->bits_per_packet / kBitsPerByte - get_assumed_header_size(key.rule), 1,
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
    const std::optional<double> length = measure_limit_length(input, key, desired);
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
