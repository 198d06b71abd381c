#include "incident/planning/scrubbing.h"

#include <cmath>
#include <ranges>

#include "incident/planning/victim_load.h"

namespace bifrost {
namespace {

// Estimates of the legitimate loss that differ by less count as equal, so that rules do not swap.
constexpr double kLossResolution = 0.05;

// The traffic that a rule matches on its link, at its peak.
TrafficRate get_matched_rate(const DesiredLimit& desired) {
  double packet_size = desired.count ? desired.count->bits_per_packet / kBitsPerByte : 0;
  if (packet_size == 0 && desired.evidence != nullptr) {
    for (const Sample& sample : desired.evidence->samples) {
      packet_size += static_cast<double>(sample.input.get_packet_size()) /
                     static_cast<double>(desired.evidence->samples.size());
    }
  }
  return TrafficRate::from_packets(std::max(desired.get_peak_pps(), desired.flood_pps),
                                   packet_size);
}

double get_passed_pps(const wire::Limit& limit) {
  return limit.rate_pps() + limit.classes().verified_pps() + limit.classes().retransmitted_pps();
}

bool has_operator_choice(const DesiredLimit& desired) {
  return desired.is_manual || desired.has_operator_rate;
}

// A lease that is held comes first among equals, because a withdrawal and an order leave a gap.
std::vector<DesiredLimits::iterator> rank_limits(const PlanInput& input, DesiredLimits& limits) {
  std::vector<DesiredLimits::iterator> ranked;
  for (auto limit = limits.begin(); limit != limits.end(); ++limit) ranked.push_back(limit);
  std::ranges::stable_sort(ranked, {}, [&](const auto& limit) {
    const auto& [key, desired] = *limit;
    return std::tuple(!has_operator_choice(desired),
                      std::floor(desired.legitimate_loss.value_or(1) / kLossResolution),
                      !input.leases.has_held_lease(key), -get_matched_rate(desired).pps);
  });
  return ranked;
}

// The rule will not drop its part, because its member declines it or does not answer.
bool is_unavailable(const PlanInput& input, const LimitKey& key, const DesiredLimit& desired) {
  for (const auto& [lease_key, lease] : input.leases.find_link_leases(key.link)) {
    if (lease_key.rule != key.rule) continue;
    if (lease.is_in_force()) return false;
    if (lease.status || lease.failure_count > 1) return true;
  }
  return desired.evidence == nullptr;
}

}  // namespace

TrafficRate measure_scrubber_load(const PlanInput& input, const LimitPlan& plan) {
  TrafficRate load = input.capacity.background;
  for (const DesiredLimit& desired : plan.limits | std::views::values)
    load += get_matched_rate(desired);
  const SampleStream& stream = *input.streams.front();
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      const TrafficGroup& group = stream.found_groups[index];
      if (!plan.limits.contains({entry.key.link, group.filter}) &&
          !plan.limits.contains({entry.key.link, group.plain_filter})) {
        load += get_delivered_rate(entry, index);
      }
    }
  }
  return load;
}

// Incidents that exceed the capacity together lose the same fraction of their traffic.
TrafficRate share_scrubber_capacity(const IncidentSettings& settings, TrafficRate load) {
  const auto get_share = [](double capacity, double own, double others) {
    return own + others > capacity ? capacity * own / (own + others) : capacity - others;
  };
  const ScrubberSettings& scrubber = settings.scrubber.value();
  return {get_share(scrubber.packet_rate ? scrubber.packet_rate->pps : INFINITY, load.pps,
                    settings.other_scrubbed_rate.pps),
          get_share(scrubber.line_rate ? scrubber.line_rate->bps : INFINITY, load.line_bps,
                    settings.other_scrubbed_line_rate.bps)};
}

bool passes_scrubber(const PlanInput& input, const LimitPlan& plan,
                     std::span<const DirectedLink> victim_links, TimePoint start_time) {
  std::map<TrafficFilter, double> passed_pps;
  for (const auto& [key, desired] : plan.limits) {
    // A limit that follows the excess says nothing about what the victim can take.
    const TrackedLease* lease = input.leases.find_enforced_lease(key);
    const bool is_kept =
        lease != nullptr && lease->requested.rate_pps() == desired.limit.rate_pps();
    passed_pps[key.rule] += is_kept ? 0 : get_passed_pps(desired.limit);
  }
  return std::ranges::any_of(passed_pps, [&](const auto& element) {
    const auto& [rule, rule_pps] = element;
    double delivered_pps = 0;
    double ceiling_pps = 0;
    for (const DirectedLink& link : victim_links) {
      const std::optional<LinkCount> count = input.counts.find_count(link, rule, input.now);
      if (!count || count->time < start_time) continue;
      delivered_pps += count->offered_pps;
      ceiling_pps += input.counts.find_ceiling(link, rule).value_or(0);
    }
    return delivered_pps >
           std::max<double>({rule_pps, ceiling_pps, kCeilingMarginPps,
                             input.capacity.packet_rate.value_or(PacketRate{}).pps});
  });
}

void limit_only_excess(const PlanInput& input, LimitPlan& plan) {
  const TrafficRate load = measure_scrubber_load(input, plan);
  const TrafficRate capacity = share_scrubber_capacity(input.settings, load);
  TrafficRate excess{load.pps - kSaturatedFraction * capacity.pps,
                     load.line_bps - kSaturatedFraction * capacity.line_bps};
  std::set<DirectedLink> scrubbed_links;
  for (const DesiredLimits::iterator& limit : rank_limits(input, plan.limits)) {
    auto& [key, desired] = *limit;
    const TrafficRate matched = get_matched_rate(desired);
    const double packet_bits = matched.line_bps / std::max(matched.pps, kMinFloodPps);
    const double needed_pps = std::max(excess.pps, excess.line_bps / std::max(1.0, packet_bits));
    const double max_dropped_pps = std::max(0.0, matched.pps - get_passed_pps(desired.limit));
    double dropped_pps = max_dropped_pps;
    if (!has_operator_choice(desired)) {
      if (needed_pps <= 0) {
        scrubbed_links.insert(key.link);
        plan.limits.erase(limit);
        continue;
      }
      dropped_pps = std::min(needed_pps, max_dropped_pps);
      desired.limit.set_rate_pps(desired.limit.rate_pps() +
                                 std::floor(max_dropped_pps - dropped_pps));
      if (desired.legitimate_loss && max_dropped_pps > 0)
        *desired.legitimate_loss *= dropped_pps / max_dropped_pps;
    }
    if (is_unavailable(input, key, desired)) continue;
    // Rounding must not leave a remainder for the next rule.
    excess = dropped_pps >= needed_pps
                 ? TrafficRate{}
                 : excess + TrafficRate{-dropped_pps, -dropped_pps * packet_bits};
  }
  for (const LimitKey& key : plan.limits | std::views::keys) scrubbed_links.erase(key.link);
  for (const DirectedLink& link : scrubbed_links)
    plan.limit_states[link] = wire::LIMIT_STATE_SCRUBBED;
  // The victim's samples are from before the scrubber.
  if (excess.pps <= 0 && excess.line_bps <= 0) plan.overload = {};
}

}  // namespace bifrost
