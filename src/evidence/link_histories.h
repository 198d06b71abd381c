// Interprets the rates and baselines that probes report, for one link and in total.
#pragma once

#include <functional>
#include <optional>

#include "evidence/flood_test.h"
#include "evidence/round_result.h"

namespace bifrost {

// Histories of whole seconds may date one rise this far apart.
inline constexpr Duration kMaxRiseAgeError = 2s;

using LinkPredicate = std::function<bool(const DirectedLink&)>;

// True if the link's own history has a rise, dated or not.
bool has_rise(const wire::RateReport& rates);
// True if the link's baseline was measured after that rise.
bool has_baseline_rise(const wire::RateReport& rates);
// For an undated rise, returns the age of the probe's restart.
Duration get_rise_age(const wire::RateReport& rates);

// Returns the onset that applies to the links of `asn` instead of the profile's.
std::optional<TimePoint> find_member_onset(Asn asn, const FloodProfile& profile);

// Returns the baseline of `link`, from a round that started at `start_time`. It is absent if the
// link's history does not reach back before every possible onset.
std::optional<LinkBaseline> read_baseline(const LinkObservation& link, const FloodProfile& profile,
                                          TimePoint start_time);

// Returns the baseline from before the rise that `baseline` contains, if any.
std::optional<LinkBaseline> remove_rise(const LinkBaseline& baseline);

// Returns the length of a history without a rise. Stored rates have no exact times, so they count
// up to kMinSteadyLinkSeconds.
size_t get_steady_second_count(const wire::RateReport& rates);
// Returns the length of the history without a rise that a substantial part of the traffic has.
size_t get_steady_second_count(const RoundResult& round);

// Estimates of the rates of all traffic toward the victim.
double get_total_offered_pps(const RoundResult& round);
// The same without traffic that leaves the alliance at other members, and may be counted twice.
double get_net_offered_pps(const RoundResult& round);
// No single other member can inflate these two. The increase is from the baselines to the peaks.
double get_corroborated_peak_pps(const RoundResult& round);
double get_corroborated_increase_pps(const RoundResult& round);
// Each other member counts with at most `max_member_pps`. Omits the large baselines of named links
// that have not doubled since, which are the flood before a late onset.
double get_total_baseline_pps(const RoundResult& round, const FloodProfile& profile,
                              TimePoint start_time, const LinkPredicate& is_named,
                              double max_member_pps);

// Returns the rate that the victim's probes count twice, because it leaves its network on a detour.
double get_own_detour_pps(const RoundResult& round);

}  // namespace bifrost
