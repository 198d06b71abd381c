#include "evidence/link_baselines.h"

#include <algorithm>

#include "evidence/link_histories.h"
#include "evidence/link_map.h"

namespace bifrost {

void LinkBaselines::record_round(const RoundResult& round, TimePoint start_time) {
  max_offered_pps_ = std::max(max_offered_pps_, get_net_offered_pps(round));
  max_detour_pps_ = std::max(max_detour_pps_, get_own_detour_pps(round));
  if (start_time < profile_.onset_change_time) return;
  if (onset_change_time_ != profile_.onset_change_time) remove_outdated_baselines();
  onset_change_time_ = profile_.onset_change_time;
  onset_ = profile_.onset;
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      if (!link.rates || !has_capacity_for(baselines_, link.link)) continue;
      if (const auto baseline = read_baseline(*link.rates, profile_, start_time)) {
        baselines_.try_emplace(link.link, *baseline);
      }
    }
  }
}

void LinkBaselines::remove_outdated_baselines() {
  std::erase_if(baselines_, [&](const auto& element) {
    const auto& [link, baseline] = element;
    if (onset_ && profile_.onset > onset_) return true;
    // One member alone must not turn the start of small legitimate traffic into flood.
    return baseline.pps > kMaxUnseenBaselineFraction * profile_.peak_pps ||
           (baseline.has_rise && (!profile_.has_uncorroborated_onset || is_named_(link)));
  });
}

std::optional<LinkBaseline> LinkBaselines::find_baseline(const DirectedLink& link) const {
  const auto baseline = baselines_.find(link);
  if (baseline == baselines_.end()) return std::nullopt;
  // On a link that is known to carry the flood, the rise is the flood.
  return is_named_(link) ? remove_rise(baseline->second) : baseline->second;
}

double LinkBaselines::get_legitimate_pps(const DirectedLink& link) const {
  const LinkBaseline baseline = find_baseline(link).value_or(LinkBaseline{});
  return includes_dropped_flood(link) ? 0 : std::min(baseline.pps, profile_.baseline_pps);
}

bool LinkBaselines::includes_dropped_flood(const DirectedLink& link) const {
  const LinkBaseline baseline = find_baseline(link).value_or(LinkBaseline{});
  // The victim's baseline may come from probes that its legitimate traffic does not cross.
  const bool has_flood_evidence = baseline.has_rise || is_named_(link);
  if ((profile_.baseline_pps == 0 || !has_flood_evidence) &&
      baseline.pps < 2 * kMaxUnseenBaselineFraction * profile_.peak_pps) {
    return false;
  }
  return baseline.pps >
         1.5 * widen_partial_baseline(profile_.baseline_pps) + 8 * baseline.resolution_pps;
}

double LinkBaselines::widen_partial_baseline(double baseline_pps) const {
  if (!profile_.has_partial_baseline) return baseline_pps;
  const double peak_pps = std::max(profile_.peak_pps - max_detour_pps_, max_offered_pps_);
  return std::max(baseline_pps, kMaxUnseenBaselineFraction * peak_pps);
}

}  // namespace bifrost
