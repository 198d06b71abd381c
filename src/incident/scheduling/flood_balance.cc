#include "incident/scheduling/flood_balance.h"

#include <cmath>

#include "common/protocol_limits.h"
#include "incident/planning/limit_overlaps.h"
#include "incident/planning/unexplained_traffic.h"

namespace bifrost {
namespace {

// The smallest entry that must be found (L4) has this part of its vector's flood.
constexpr double kMinEntryFraction = 0.01;
// An entry can hide in the difference between a rule's rate and what arrives of it, so only this
// part of the rates counts, and only up to `kMaxPassedFraction` of the flood.
constexpr double kMinArrivingFraction = 0.8;
constexpr double kMaxPassedFraction = 0.02;
constexpr double kMaxCountChange = 0.25;
constexpr double kCountDeviations = 4;
// Clients alone do not exceed their rule's rates by this factor.
constexpr double kMinFloodFactor = 4;

struct VectorBalance {
  double suspect_pps = 0;  // At the victim.
  double limited_pps = 0;  // The counts of the rules in force.
  double passed_pps = 0;   // The part of `limited_pps` that no class of those rules passes.
};

std::map<Vector, VectorBalance> balance_vectors(const WeightedSamples& samples,
                                                std::span<const TrafficGroup> groups,
                                                const LeaseSet& leases) {
  const std::vector<double> suspect_pps = measure_suspect_rates(samples, groups);
  std::map<Vector, VectorBalance> balances;
  for (size_t index = 0; index < groups.size(); ++index) {
    balances[groups[index].plain_filter.vector].suspect_pps += suspect_pps[index];
  }
  for (const auto& [key, lease] : leases.get_leases()) {
    if (!lease.is_in_force() || !lease.count) continue;
    VectorBalance& balance = balances[key.rule.vector];
    balance.limited_pps += lease.count->offered_pps;
    balance.passed_pps += std::min(lease.count->offered_pps, lease.status->limit().rate_pps());
  }
  return balances;
}

// True if an entry without a limit exceeds its ceiling, and most of its SYNs have no answer. Its
// verdict then depends on which link the completed handshakes take, which only a round shows.
bool has_unanswered_entry(const ObservationSet& observations) {
  const SampleStream& stream = observations.streams.own;
  for (const ConfirmedEntry& entry : stream.found.entries) {
    if (!observations.leases.find_link_leases(entry.key.link).empty()) continue;
    for (size_t index = 0; index < entry.traffic.size(); ++index) {
      const TrafficGroup& group = stream.found_groups[index];
      const LinkTraffic& traffic = entry.traffic[index];
      if (group.uses_handshakes && traffic.answered_pps < traffic.delivered_pps / 2 &&
          traffic.delivered_pps > observations.counts.find_ceiling(entry.key.link, group.filter)
                                      .value_or(group.ceiling_pps.value_or(INFINITY))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void FloodBalance::record_round(TimePoint start_time) {
  round_time_ = start_time;
  is_round_explained_ = are_samples_explained_;
  round_counts_pps_.clear();
  for (const auto& [key, lease] : observations_.leases.get_leases()) {
    if (lease.count) round_counts_pps_[key] = lease.count->offered_pps;
  }
}

void FloodBalance::record_samples(const WeightedSamples& samples) {
  const SampleStream& stream = observations_.streams.own;
  const Measurement& victim = observations_.victim;
  max_victim_pps_ = std::max({max_victim_pps_, victim.peak_pps, victim.offered_pps});
  are_samples_explained_ =
      victim.is_complete && !samples.is_partial &&
      std::ranges::all_of(stream.groups, [&](const TrafficGroup& group) {
        return !group.is_signature ||
               std::ranges::count(stream.found_groups, group.filter, &TrafficGroup::filter) > 0;
      });
  std::optional<double> min_entry_pps;
  for (const VectorBalance& balance :
       balance_vectors(samples, stream.groups, observations_.leases) | std::views::values) {
    // The victim's own rate bounds the flood, so that no member's count can hide an entry.
    const double flood_pps =
        std::min(max_victim_pps_, std::max(balance.limited_pps, balance.suspect_pps));
    const double entry_pps = std::max(2 * kMinFloodPps, kMinEntryFraction * flood_pps);
    const double passed_pps = std::min(balance.passed_pps, kMaxPassedFraction * flood_pps);
    if (balance.suspect_pps <= kMinArrivingFraction * passed_pps + entry_pps / 2) continue;
    are_samples_explained_ = false;
    min_entry_pps = std::min(min_entry_pps.value_or(entry_pps), entry_pps);
  }
  min_entry_pps_ = min_entry_pps.value_or(0);
}

// The count of any other rule may be its clients', which only traced handshakes can show.
bool FloodBalance::is_kept_by_counts(const LeaseKey& key, const TrackedLease& lease) const {
  const std::vector<TrafficGroup>& groups = observations_.streams.own.found_groups;
  const auto group = std::ranges::find(groups, key.rule, &TrafficGroup::filter);
  return (group != groups.end() && is_separable(*group)) ||
         (lease.count->offered_pps > kMinFloodFactor * lease.get_total_pps() &&
          lease.flood_time > lease.count->time - kEvidenceWindow);
}

bool FloodBalance::are_limits_steady() const {
  // An aggregate and its hosts exchange their rules by what the samples show of each host.
  const IncidentSettings& settings = observations_.settings;
  if (!is_round_explained_ || !settings.hosts.empty() || !settings.members.is_whole_alliance() ||
      !settings.aggregate_leases.empty() || has_unanswered_entry(observations_)) {
    return false;
  }
  const LeaseSet::Leases& leases = observations_.leases.get_leases();
  return leases.size() == round_counts_pps_.size() &&
         std::ranges::all_of(leases, [&](const auto& element) {
           const auto& [key, lease] = element;
           const auto earlier = round_counts_pps_.find(key);
           if (earlier == round_counts_pps_.end() || !lease.count || !lease.is_in_force() ||
               lease.discovery_time > round_time_ ||
               lease.requested.placement() != wire::PLACEMENT_INGRESS ||
               has_transit(observations_.streams.all, key.link, wire::PLACEMENT_INGRESS)) {
             return false;
           }
           const auto [min_pps, max_pps] = std::minmax(earlier->second, lease.count->offered_pps);
           return max_pps - min_pps <=
                      kMaxCountChange * max_pps + kCountDeviations * std::sqrt(max_pps) &&
                  is_kept_by_counts(key, lease);
         });
}

}  // namespace bifrost
