#include "incident/planning/packet_sizes.h"

#include <cmath>

#include "packet/filter_algebra.h"
#include "packet/header_size.h"

namespace bifrost {
namespace {

constexpr int kFullPacketSize = 1500;

// A weighted mean of upper-layer lengths.
class MeanLength {
 public:
  void add_length(double length, double weight = 1) {
    length_sum_ += weight * length;
    weight_sum_ += weight;
  }
  void add_count(const std::optional<LinkCount>& count, const TrafficFilter& rule) {
    // Below 1 pps, `bits_per_packet` is no mean.
    if (!count || count->offered_pps < 1 || count->bits_per_packet == 0) return;
    add_length(count->bits_per_packet / kBitsPerByte - get_assumed_header_size(rule),
               count->offered_pps);
  }
  void add_current_samples(const SampleSet& set, const TrafficFilter& rule, TimePoint now) {
    for (const Sample& sample : set.samples) {
      if (sample.time > now - kEvidenceWindow && rule.matches(sample.input))
        add_length(sample.input.get_upper_layer_length());
    }
  }
  std::optional<double> get_mean() const {
    if (weight_sum_ == 0) return std::nullopt;
    return std::clamp<double>(length_sum_ / weight_sum_, 1, UINT16_MAX);
  }

 private:
  double length_sum_ = 0;
  double weight_sum_ = 0;
};

// Means over several links. Many limits may share one, so each is computed once per plan.
class SharedLengths {
 public:
  explicit SharedLengths(const PlanInput& input) : input_(input) {}

  // By the counts of all router-wide links of the member. Its scopes are unknown here.
  std::optional<double> measure_member_length(const LimitKey& key) {
    const auto [mean, is_new] =
        member_means_.try_emplace({key.link.asn, key.link.direction, key.rule});
    if (!is_new) return mean->second.get_mean();
    for (const DirectedLink& link : input_.counts.list_links(key.link.asn)) {
      if (link.direction == key.link.direction &&
          input_.leases.get_rule_support(link).is_router_wide()) {
        mean->second.add_count(input_.counts.find_count(link, key.rule, input_.now), key.rule);
      }
    }
    return mean->second.get_mean();
  }

  // By the victim's samples, which include the links without a count.
  std::optional<double> measure_victim_length(const TrafficFilter& rule) {
    const auto [mean, is_new] = victim_means_.try_emplace(rule);
    if (!is_new) return mean->second.get_mean();
    for (const auto& round : input_.streams.front()->window.get_rounds())
      mean->second.add_current_samples(round.result->get_samples(), rule, input_.now);
    return mean->second.get_mean();
  }

 private:
  const PlanInput& input_;
  std::map<std::tuple<Asn, Direction, TrafficFilter>, MeanLength> member_means_;
  std::map<TrafficFilter, MeanLength> victim_means_;
};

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
  MeanLength mean;
  for (const Sample& sample : desired.evidence->samples) {
    if (std::ranges::none_of(rules, [&](const auto& rule) { return rule.matches(sample.input); }))
      mean.add_length(sample.input.get_upper_layer_length());
  }
  return mean.get_mean();
}

std::optional<double> measure_link_length(const PlanInput& input, const LimitKey& key,
                                          const DesiredLimit& desired) {
  if (const auto length = measure_remaining_length(input, key, desired)) return length;
  MeanLength mean;
  mean.add_count(desired.count, key.rule);
  return mean.get_mean();
}

// False if the flood's size cannot throttle clients: the rule matches none, or only TCP segments
// without a payload.
bool may_match_longer_clients(const PlanInput& input, const TrafficFilter& rule) {
  const uint8_t vector_flags = get_vector_definition(rule.vector, false).tcp_flags_value;
  if ((rule.pattern.tcp_flags.value_or(vector_flags) & (kTcpFlagSyn | kTcpFlagRst)) != 0)
    return false;
  return std::ranges::none_of(input.streams.front()->groups, [&](const TrafficGroup& group) {
    return group.filter == rule && group.is_signature && group.has_normal_packets &&
           group.normal_pps == 0;
  });
}

// For a link without a count. A size that nothing has confirmed for kEvidenceWindow may be that of
// an ended flood, so it is replaced by a full packet's. An order with 0 would keep it.
std::optional<double> estimate_uncounted_length(const PlanInput& input, const LimitKey& key,
                                                const DesiredLimit& desired,
                                                SharedLengths& shared_lengths) {
  const TrackedLease* lease = input.leases.find_enforced_lease(key);
  if (lease == nullptr || lease->requested.mean_length() == 0 ||
      lease->count_time > input.now - kEvidenceWindow) {
    return std::nullopt;
  }
  MeanLength link_mean;
  if (desired.evidence != nullptr)
    link_mean.add_current_samples(*desired.evidence, key.rule, input.now);
  if (const auto length = link_mean.get_mean()) return length;
  if (const auto length = shared_lengths.measure_victim_length(key.rule)) return length;
  const int length = kFullPacketSize - get_assumed_header_size(key.rule);
  const std::optional<FieldRange>& lengths = key.rule.pattern.upper_layer_lengths;
  return lengths ? std::clamp<int>(length, lengths->min, lengths->max) : length;
}

// Absent if the limit keeps its length.
std::optional<double> measure_limit_length(const PlanInput& input, const LimitKey& key,
                                           const DesiredLimit& desired,
                                           SharedLengths& shared_lengths) {
  const std::optional<double> link_length = measure_link_length(input, key, desired);
  if (!may_match_longer_clients(input, key.rule)) return link_length;
  if (!desired.count)
    return link_length ? link_length
                       : estimate_uncounted_length(input, key, desired, shared_lengths);
  if (desired.count->offered_pps > desired.limit.rate_pps()) return link_length;
  // The link is within its rate, and the route also matches the clients of the router's other
  // links.
  const std::optional<double> length =
      std::max(link_length, shared_lengths.measure_member_length(key));
  return length ? length : shared_lengths.measure_victim_length(key.rule);
}

}  // namespace

void set_mean_lengths(const PlanInput& input, DesiredLimits& limits) {
  SharedLengths shared_lengths(input);
  for (auto& [key, desired] : limits) {
    // The clients' SYNs are longer than a flood's, but the back end's default is close to both.
    if (!input.leases.get_rule_support(key.link).is_router_wide() ||
        key.rule.vector == wire::VECTOR_TCP_SYN) {
      continue;
    }
    const std::optional<double> length = measure_limit_length(input, key, desired, shared_lengths);
    const TrackedLease* lease = input.leases.find_enforced_lease(key);
    const uint32_t current_length = lease != nullptr ? lease->requested.mean_length() : 0;
    if (!length) {
      // The member keeps its value after an order with 0, so `requested` must keep it too.
      if (desired.limit.mean_length() == 0) desired.limit.set_mean_length(current_length);
    } else if (is_similar_length(current_length, *length)) {
      desired.limit.set_mean_length(current_length);
    } else if (!is_similar_length(desired.limit.mean_length(), *length)) {
      desired.limit.set_mean_length(std::lround(*length));
    }
  }
}

}  // namespace bifrost
