// The victim's own history may be missing, too short or changed by limits. Every probe therefore
// reports the rise in its own link's history, and these functions date a flood from those reports.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "evidence/flood_test.h"
#include "evidence/round_result.h"

namespace bifrost {

using LinkPredicate = std::function<bool(const DirectedLink&)>;

// The rises of several links, taken as one event.
struct TrafficRise {
  // Before the round: the latest onset of the largest rises. A member that lies about a later one
  // can only raise the other links' baselines.
  Duration age{};
  Duration max_age{};            // Exceeds `age` for an undated rise.
  std::set<Asn> members;         // Of the largest rises.
  bool is_corroborated = false;  // `corroborated_pps` is a substantial part of the flood.
  double added_pps = 0;
  double corroborated_pps = 0;  // The part of `added_pps` that no single other member can inflate.
  double earlier_pps = 0;       // On all links whose history reaches back before `age`.
};

// Returns the rise to the links' peak rates. `victim_peak_pps` is 0 if it is unknown.
std::optional<TrafficRise> find_peak_rise(const RoundResult& round, double victim_peak_pps);

// Returns the rise that preceded restarts of the links' probes. Its age is that of the first
// restart.
std::optional<TrafficRise> find_undated_rise(const RoundResult& round);

// Returns the rise that the links' baselines contain, for a round whose onset had `onset_age`.
std::optional<TrafficRise> find_baseline_rise(const RoundResult& round, Duration onset_age);

// Returns the baseline in `rates`, from a round that started at `start_time`. It is absent if the
// link's history does not reach back before every possible onset.
std::optional<LinkBaseline> read_baseline(const wire::RateReport& rates,
                                          const FloodProfile& profile, TimePoint start_time);

// Returns the baseline from before the rise that `baseline` contains, if any.
std::optional<LinkBaseline> remove_rise(const LinkBaseline& baseline);

// Returns the length of the history without a rise that a substantial part of the traffic has.
size_t get_steady_second_count(const RoundResult& round);

// Estimates of the rates of all traffic toward the victim.
double get_total_offered_pps(const RoundResult& round);
// The same without traffic that leaves the alliance at other members, and may be counted twice.
double get_net_offered_pps(const RoundResult& round);
double get_total_peak_pps(const RoundResult& round);
// Omits the large baselines of named links, which may be the flood before a late onset.
double get_total_baseline_pps(const RoundResult& round, const FloodProfile& profile,
                              TimePoint start_time, const LinkPredicate& is_named);

// Returns the rate that the victim's probes count twice, because it leaves its network on a detour.
double get_own_detour_pps(const RoundResult& round);

// Returns the rate that is offered on the inbound edge links of all members but `excluded_asn`.
double sum_other_edge_rates(const RoundResult& round, Asn excluded_asn);

// Returns how far the inbound edge links have fallen below their baselines, beyond counting noise.
double get_missing_baseline_pps(const RoundResult& round, double victim_baseline_pps);

}  // namespace bifrost
