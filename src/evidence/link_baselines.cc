#include "evidence/link_baselines.h"

#include <algorithm>

#include "evidence/link_histories.h"
#include "evidence/link_map.h"
#include "evidence/rate_estimate.h"
#include "evidence/rate_total.h"

namespace bifrost {
namespace {

// A slower link may be idle for an evidence window by chance.
constexpr double kMinMissedPps = 1;

}  // namespace

void LinkBaselines::record_round(const RoundResult& round, TimePoint start_time) {
  max_offered_pps_ = std::max(max_offered_pps_, get_net_offered_pps(round));
  max_detour_pps_ = std::max(max_detour_pps_, get_own_detour_pps(round));
  if (start_time < profile_.onset_change_time) return;
  if (onset_change_time_ != profile_.onset_change_time) remove_outdated_baselines();
  onset_change_time_ = profile_.onset_change_time;
  onset_ = profile_.onset;
  record_edge_rates(round);
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (has_capacity_for(baselines_, link->link)) record_link(*link, start_time);
  }
}

void LinkBaselines::record_link(const LinkObservation& link, TimePoint start_time) {
  const std::optional<TimePoint> onset = find_member_onset(link.link.asn, profile_);
  const auto known = baselines_.find(link.link);
  if (known != baselines_.end()) {
    const std::optional<TimePoint>& previous = known->second.member_onset;
    if (!onset || (previous && std::chrono::abs(*previous - *onset) <= kMaxRiseAgeError)) return;
  }
  const std::optional<LinkBaseline> baseline = read_baseline(link, profile_, start_time);
  if (!baseline) {
    baselines_.erase(link.link);
    return;
  }
  // Before its latest rise, a named link may have carried its own flood.
  const bool may_include_flood = known != baselines_.end()
                                     ? baseline->pps > known->second.baseline.pps
                                     : has_rise(*link.rates) && !link.rates->has_baseline_pps();
  if (!may_include_flood || !is_named_(link.link)) baselines_[link.link] = {*baseline, onset};
}

void LinkBaselines::record_edge_rates(const RoundResult& round) {
  // A member stops reporting a link that has had no traffic for an evidence window.
  for (auto& [link, rate] : edge_rates_) {
    const bool is_omitted = round.get_sample_count() > 0 &&
                            round.get_members().contains(link.asn) &&
                            round.find_link(link) == nullptr;
    if (is_omitted && rate.baseline_pps >= kMinMissedPps) rate.present_pps = 0;
  }
  for (const LinkObservation* link : find_reporting_links(round)) {
    const wire::RateReport& rates = *link->rates;
    if (!link->is_edge() || !link->is_inbound() || !rates.has_baseline_pps() ||
        !has_capacity_for(edge_rates_, link->link))
      continue;
    const RateEstimate offered{rates.offered_pps(),
                               static_cast<double>(rates.observed_packet_count())};
    const bool has_fallen = !link->has_gap && offered.get_upper_bound() < rates.baseline_pps();
    edge_rates_[link->link] = {rates.baseline_pps(),
                               has_fallen ? offered.pps : rates.baseline_pps()};
  }
}

double LinkBaselines::get_missing_pps() const {
  double missing_pps = 0;
  double present_pps = 0;
  for (const auto& [link, rate] : edge_rates_) {
    missing_pps += rate.baseline_pps - rate.present_pps;
    present_pps += rate.present_pps;
  }
  // A member cannot claim to miss the part of the victim's baseline that the others carry.
  return std::max(0.0, std::min(missing_pps, profile_.baseline_pps - present_pps));
}

void LinkBaselines::remove_outdated_baselines() {
  edge_rates_.clear();
  const bool is_later = onset_ && profile_.onset > onset_;
  // A small steady baseline holds no flood, and the link's history may not reach an earlier onset.
  std::erase_if(baselines_, [&](const auto& element) {
    const LinkBaseline& baseline = element.second.baseline;
    // Before a later onset, a named link carried its own flood.
    if (is_later) return !is_named_(element.first);
    return baseline.has_rise || baseline.pps > kMaxUnseenBaselineFraction * profile_.peak_pps;
  });
}

std::optional<LinkBaseline> LinkBaselines::find_baseline(const DirectedLink& link) const {
  const auto known = baselines_.find(link);
  if (known == baselines_.end()) return std::nullopt;
  // On a link that is known to carry the flood, the rise is the flood.
  return is_named_(link) ? remove_rise(known->second.baseline) : known->second.baseline;
}

double LinkBaselines::get_legitimate_pps(const DirectedLink& link) const {
  const LinkBaseline baseline = find_baseline(link).value_or(LinkBaseline{});
  if (includes_dropped_flood(link)) return 0;
  const bool may_be_omitted = profile_.may_omit_traffic() && baseline.has_doubled;
  return may_be_omitted ? baseline.pps : std::min(baseline.pps, profile_.baseline_pps);
}

bool LinkBaselines::includes_dropped_flood(const DirectedLink& link) const {
  const LinkBaseline baseline = find_baseline(link).value_or(LinkBaseline{});
  // A partial baseline is a lower bound, so it cannot show that a link's baseline is too high.
  if (profile_.may_omit_traffic() && (!is_named_(link) || baseline.has_doubled)) return false;
  // The victim's baseline may come from probes that its legitimate traffic does not cross.
  // A flood at least doubles the traffic, so up to half of it may be legitimate.
  const bool has_flood_evidence = baseline.has_rise || is_named_(link);
  if (!has_flood_evidence && 2 * baseline.pps < std::max(profile_.peak_pps, max_offered_pps_)) {
    return false;
  }
  if (profile_.baseline_pps == 0 &&
      baseline.pps < 2 * kMaxUnseenBaselineFraction * profile_.peak_pps) {
    return false;
  }
  return baseline.pps >
         1.5 * widen_partial_baseline(profile_.baseline_pps) + 8 * baseline.resolution_pps;
}

double LinkBaselines::widen_partial_baseline(double baseline_pps) const {
  if (!profile_.may_omit_traffic()) return baseline_pps;
  const double peak_pps = std::max(profile_.peak_pps - max_detour_pps_, max_offered_pps_);
  return std::max(baseline_pps, kMaxUnseenBaselineFraction * peak_pps);
}

}  // namespace bifrost
