// Legitimate packets match truly, so the evidence test does not protect their senders. The flood
// test does: an entry counts only with its excess, the offered rate beyond twice its baseline.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "evidence/tally.h"

namespace bifrost {

// Of the peak: the legitimate traffic that a partial baseline may have missed.
inline constexpr double kMaxUnseenBaselineFraction = 0.05;

// What was measured at the victim.
struct FloodProfile {
  std::optional<TimePoint> onset;
  double baseline_pps = 0;
  double peak_pps = 0;
  bool has_short_baseline = false;
  bool has_partial_baseline = false;  // The victim's probes saw only a part of its traffic.
  uint32_t revision = 0;              // How often an earlier onset has lowered the baseline.
  Duration onset_error{};  // How much earlier the flood may have begun, if no probe saw it begin.
  // Rounds that started earlier asked for the baselines of another onset.
  TimePoint onset_change_time = TimePoint::min();
  // Without the word of one other member, nothing shows a flood since `onset`.
  bool has_uncorroborated_onset = false;

  // Each driver derives the remaining fields anew.
  // When a flood began on a member's links, by its own reports. It applies to those links only.
  std::map<Asn, TimePoint> member_onsets;
  bool may_have_late_onset = false;  // `onset` was found anew, and is later than the stored one.
  bool may_be_undated = false;  // Steady traffic may be a flood that is older than the histories.
  // Samples may include traffic that never crossed the probes which measured the baseline.
  bool has_bypass_samples = false;

  bool may_omit_traffic() const { return has_partial_baseline || has_bypass_samples; }
};

// True if `profile` replaces `other`: it has a later revision, or only its baseline is complete.
bool supersedes(const FloodProfile& profile, const FloodProfile& other);

struct LinkBaseline {
  double pps = 0;
  double resolution_pps = 0;           // The rate that one sampled packet adds to `pps`.
  bool has_rise = false;               // The link's rate doubled before `pps` was measured.
  std::optional<double> pre_rise_pps;  // Absent if only coarse stored rates show that rise.
  bool has_doubled = false;            // The link has carried twice `pps` since the true onset.
};

// Returns the rate beyond which a link's traffic is excess. A link without a reliable baseline may
// carry all of the victim's legitimate traffic.
double get_excess_threshold(const std::optional<LinkBaseline>& baseline,
                            const FloodProfile& profile);

struct ExcessMeasurement {
  double offered_pps = 0;
  double excess_pps = 0;  // Zero unless the excess is statistically significant.
};

// Combines the link's own `rates` with the entry's share of the victim's samples. With
// `uses_peak_rate`, the link's peak replaces its current rate, for samples of an earlier flood.
ExcessMeasurement measure_excess(const ConfirmedEntry& entry, const wire::RateReport& rates,
                                 const std::optional<LinkBaseline>& baseline,
                                 const FloodProfile& profile, bool uses_peak_rate);

struct RateRange {
  double estimate = 0;
  double lower_bound = 0;
  std::optional<CountedRate> long_rate;  // Counted over several seconds.
};

// The same for an entry whose `rate` the caller has measured.
ExcessMeasurement test_rate(RateRange rate, const ConfirmedEntry& entry,
                            const wire::RateReport& rates,
                            const std::optional<LinkBaseline>& baseline,
                            const FloodProfile& profile);

// Marks the entries with the smallest excess, up to a sum of `tolerated_pps`.
std::vector<bool> select_minor_entries(std::span<const double> excess_pps, double tolerated_pps);

// Returns the max-min fair share of `capacity` for each demand.
std::vector<double> allocate_fair_shares(std::span<const double> demands, double capacity);

}  // namespace bifrost
