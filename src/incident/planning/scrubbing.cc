#include "incident/planning/scrubbing.h"

#include <cmath>
#include <ranges>

#include "incident/planning/limit_overlaps.h"
#include "incident/planning/victim_load.h"
#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

// Estimates of the legitimate loss that differ by less count as equal, so that rules do not swap.
constexpr double kLossResolution = 0.05;

// A rule of the plan, and the traffic that it matches at its peak.
struct ExcessRule {
  LimitKey key;
  const TrackedLease* held_lease = nullptr;
  double own_pps = 0;
  double transit_pps = 0;  // It entered the alliance elsewhere, and is counted there.
  double packet_size = 0;
  bool has_operator_choice = false;
  double loss_rank = 0;

  TrafficRate get_rate(double pps) const { return TrafficRate::from_packets(pps, packet_size); }
  // Upstream rules come before those that share their packets. A lease that is held comes first
  // among equals, so that the rules do not swap.
  auto get_rank() const {
    return std::tuple(!has_operator_choice, transit_pps > 0, loss_rank, held_lease == nullptr,
                      -own_pps);
  }
};

double get_passed_pps(const wire::Limit& limit) {
  return limit.rate_pps() + limit.classes().verified_pps() + limit.classes().retransmitted_pps();
}

double estimate_packet_size(const DesiredLimit& desired) {
  if (desired.count && desired.count->bits_per_packet > 0)
    return desired.count->bits_per_packet / kBitsPerByte;
  return desired.evidence == nullptr ? 0 : measure_mean_size(*desired.evidence);
}

// Returns the flood that enters the alliance at a link which also has transit or reentries, or
// nullopt for any other link. Its `flood_pps` is a current fraction of an earlier peak, and so
// rises with each cut upstream. The latest samples do not, but a rule on the link hides some of
// them.
std::optional<double> estimate_own_pps(const PlanInput& input, const LimitKey& key,
                                       const DesiredLimit& desired) {
  const SampleStream& stream = *input.streams.front();
  const bool is_reentry = desired.limit.placement() == wire::PLACEMENT_REENTRY;
  const bool has_reentries =
      is_reentry || std::ranges::any_of(stream.found.entries, [&](const ConfirmedEntry& entry) {
        return entry.key.link == key.link && entry.has_reentries;
      });
  if (!has_reentries && !has_transit(input.streams, key.link, desired.limit.placement()))
    return std::nullopt;
  const bool is_limited = input.leases.find_enforced_lease(key) != nullptr;
  if (const std::optional<OwnTraffic> own = measure_own_traffic(stream.window, key)) {
    if (!is_limited) return own->delivered_pps;
    if (desired.count) return own->fraction * desired.count->offered_pps;
  }
  if (is_reentry) return 0;
  if (desired.flood_pps == 0) return std::nullopt;
  return is_limited || desired.delivered_pps == 0
             ? desired.flood_pps
             : std::min(desired.flood_pps, desired.delivered_pps);
}

std::vector<ExcessRule> list_excess_rules(const PlanInput& input, const DesiredLimits& limits) {
  std::vector<ExcessRule> rules;
  for (const auto& [key, desired] : limits) {
    ExcessRule& rule = rules.emplace_back(
        ExcessRule{.key = key,
                   .own_pps = std::max(desired.get_peak_pps(), desired.flood_pps),
                   .packet_size = estimate_packet_size(desired),
                   .has_operator_choice = desired.is_manual || desired.has_operator_rate,
                   .loss_rank = std::floor(desired.legitimate_loss.value_or(1) / kLossResolution)});
    for (const auto& [lease_key, lease] : input.leases.find_link_leases(key.link)) {
      if (lease_key.rule == key.rule && lease.is_held()) rule.held_lease = &lease;
    }
    if (rule.own_pps == 0 && !desired.count) rule.own_pps = get_passed_pps(desired.limit);
    if (const std::optional<double> own_pps = estimate_own_pps(input, key, desired))
      rule.transit_pps = std::max(0.0, std::exchange(rule.own_pps, *own_pps) - *own_pps);
  }
  // While counts lag behind a cut upstream, the difference can exceed what enters elsewhere.
  for (ExcessRule& rule : rules) {
    if (rule.transit_pps == 0) continue;
    double other_pps = 0;
    for (const ExcessRule& other : rules) {
      if (other.key.link != rule.key.link && intersects(other.key.rule, rule.key.rule))
        other_pps += other.own_pps;
    }
    rule.transit_pps = std::min(rule.transit_pps, other_pps);
  }
  std::ranges::stable_sort(rules, {}, &ExcessRule::get_rank);
  return rules;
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

// Raises the rate of a rule that would drop `dropped_pps`, if fewer suffice. Returns its drops.
double reduce_drops(DesiredLimit& desired, double dropped_pps, double needed_pps) {
  if (dropped_pps <= needed_pps) return dropped_pps;
  desired.limit.set_rate_pps(desired.limit.rate_pps() + std::floor(dropped_pps - needed_pps));
  if (desired.legitimate_loss) *desired.legitimate_loss *= needed_pps / dropped_pps;
  return needed_pps;
}

}  // namespace

TrafficRate measure_scrubber_load(const PlanInput& input, const LimitPlan& plan) {
  TrafficRate load = input.capacity.background;
  for (const ExcessRule& rule : list_excess_rules(input, plan.limits))
    load += rule.get_rate(rule.own_pps);
  const SampleStream& stream = *input.streams.front();
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (entry.key.kind == EntryKind::kAdjacent) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      const TrafficGroup& group = stream.found_groups[index];
      if (!plan.limits.contains({entry.key.link, group.filter}) &&
          !plan.limits.contains({entry.key.link, group.plain_filter})) {
        const TrafficRate rate = get_delivered_rate(entry, index);
        const double own_fraction = 1 - entry.reentry_fraction;
        load += {own_fraction * rate.pps, own_fraction * rate.line_bps};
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
  std::map<TrafficFilter, double> upstream_drops_pps;
  bool awaits_rule = false;
  for (const ExcessRule& rule : list_excess_rules(input, plan.limits)) {
    DesiredLimit& desired = plan.limits.at(rule.key);
    double transit_pps = rule.transit_pps;
    for (const auto& [filter, pps] : upstream_drops_pps) {
      if (intersects(filter, rule.key.rule)) transit_pps = std::max(0.0, transit_pps - pps);
    }
    const double needed_pps = std::max(excess.pps, excess.line_bps / rule.get_rate(1).line_bps);
    // A lease stays until the load is known, and until the rules that replace it are in force.
    const bool is_kept = rule.held_lease != nullptr &&
                         (!desired.count || input.streams.front()->found.entries.empty() ||
                          (needed_pps <= 0 && awaits_rule));
    if (is_kept && !rule.has_operator_choice) desired.limit = rule.held_lease->requested;
    double dropped_pps = std::max(0.0, rule.own_pps + transit_pps - get_passed_pps(desired.limit));
    if (!is_kept && !rule.has_operator_choice) {
      if (needed_pps <= 0) {
        scrubbed_links.insert(rule.key.link);
        plan.limits.erase(rule.key);
        continue;
      }
      dropped_pps = reduce_drops(desired, dropped_pps, needed_pps);
    }
    if (is_unavailable(input, rule.key, desired)) continue;
    awaits_rule |= input.leases.find_enforced_lease(rule.key) == nullptr;
    upstream_drops_pps[rule.key.rule] += dropped_pps;
    // Rounding must not leave a remainder for the next rule.
    excess = dropped_pps >= needed_pps ? TrafficRate{} : excess + rule.get_rate(-dropped_pps);
  }
  for (const LimitKey& key : plan.limits | std::views::keys) scrubbed_links.erase(key.link);
  for (const DirectedLink& link : scrubbed_links)
    plan.limit_states[link] = wire::LIMIT_STATE_SCRUBBED;
  // The victim's samples are from before the scrubber.
  if (excess.pps <= 0 && excess.line_bps <= 0) plan.overload = {};
}

}  // namespace bifrost
