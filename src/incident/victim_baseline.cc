#include "incident/victim_baseline.h"

#include "evidence/link_histories.h"

namespace bifrost {
namespace {

// Just under a second, because of timer jitter. Mirrored traffic arrives in bursts.
constexpr Duration kMinCompleteBaselineDuration = 900ms;

// Returns the victim's inbound links with traffic, or none if some traffic may arrive unobserved.
std::vector<SamplingPoint> find_inbound_points(const RoundResult& round) {
  const auto member = round.get_members().find(round.get_origin());
  if (member == round.get_members().end() || round.get_sample_count() == 0 ||
      member->second.has_unprobed_edge_links || !member->second.unprobed_peers.empty()) {
    return {};
  }
  std::vector<SamplingPoint> points;
  for (const LinkObservation& link : member->second.links) {
    if (!link.is_inbound()) continue;
    // An inbound probe also counts a flood that a limit dropped before the onset.
    if (link.has_gap || (link.rates && has_baseline_rise(*link.rates))) return {};
    if (link.rates && link.rates->peak_pps() > 0)
      points.emplace_back(link.link.id, wire::DIRECTION_IN);
  }
  std::ranges::sort(points);
  return points;
}

}  // namespace

// A probe that has just started may not show its traffic yet, so a rate can become partial too.
void VictimBaseline::record_points(const Measurement& measurement) {
  points_ = measurement.active_points;
  are_points_complete_ = measurement.is_complete;
  if (are_points_complete_ && rate_ && !rate_->points.empty() &&
      rate_->points[0].second == points_[0].second) {
    rate_->is_complete = covers_points(points_);
  }
}

bool VictimBaseline::covers_points(std::span<const SamplingPoint> points) const {
  return rate_ && !points.empty() && std::ranges::includes(rate_->points, points);
}

void VictimBaseline::record_round(const RoundResult& round, const FloodProfile& profile,
                                  TimePoint start_time) {
  if (!is_complete()) read_points(points_, are_points_complete_, round, profile, start_time);
  if (!is_complete()) read_points(find_inbound_points(round), true, round, profile, start_time);
}

void VictimBaseline::read_points(std::span<const SamplingPoint> points, bool are_complete,
                                 const RoundResult& round, const FloodProfile& profile,
                                 TimePoint start_time) {
  Rate rate;
  for (const SamplingPoint& point : points) {
    const LinkObservation* link = round.find_link({round.get_origin(), point.first, point.second});
    const auto baseline =
        link != nullptr ? read_baseline(*link, profile, start_time) : std::nullopt;
    if (!baseline) continue;
    rate.pps += baseline->pps;
    if (1ms * link->rates->baseline_duration_ms() >= kMinCompleteBaselineDuration) {
      rate.points.push_back(point);
    }
  }
  rate.is_complete = are_complete && !points.empty() && rate.points.size() == points.size();
  const double previous_pps = get_pps().value_or(0);
  if (!rate.is_complete && rate.pps <= previous_pps) return;
  // A probe's baseline ends before the onset, so it misses traffic that began shortly before.
  if (profile.has_short_baseline) rate.pps = std::max(rate.pps, previous_pps);
  rate_ = std::move(rate);
}

}  // namespace bifrost
