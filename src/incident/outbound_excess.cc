#include "incident/outbound_excess.h"

#include <ranges>

#include "incident/transit_balance.h"

namespace bifrost {
namespace {

// Legitimate transit counts toward a link's rate up to this part of the link's baseline.
constexpr double kMaxTransitFraction = 0.5;

// A rate is noisy if one packet adds more than this, as it does to an exact count over 3 s.
constexpr double kMaxLongResolutionPps = 1.0 / 3;

RateRange to_rate_range(const RateEstimate& rate) {
  RateRange range{rate.pps, rate.get_lower_bound()};
  if (rate.pps < kMaxLongResolutionPps * rate.packet_count)
    range.long_rate = {rate.pps, rate.pps / rate.packet_count};
  return range;
}

struct OutboundTest {
  const FloodTestInput& input;
  double transit_baseline_pps;
  const EntryMap& entries;
  const RoundResult& round;

  // The baseline includes legitimate transit, so the own rate needs that much less to double it.
  ExcessMeasurement test_own_rate(RateRange rate, double link_fraction) const {
    std::optional<LinkBaseline> baseline = input.baseline;
    if (baseline && baseline->pps > 0) {
      const double transit_pps =
          std::min({rate.estimate / link_fraction - rate.estimate, transit_baseline_pps,
                    kMaxTransitFraction * baseline->pps});
      const double factor = 1 - transit_pps / (2 * baseline->pps);
      baseline->pps *= factor;
      baseline->resolution_pps *= factor;
    }
    return test_rate(rate, input.entry, input.rates, baseline, input.profile);
  }

  ExcessMeasurement test_delivered_rate(const RateEstimate& rate) const {
    // Copies of a repeated packet may also have been delivered over other links.
    const RateEstimate link_rate{input.rates.offered_pps(),
                                 static_cast<double>(input.rates.observed_packet_count())};
    const double max_pps = link_rate.packet_count > 0 ? link_rate.get_upper_bound() : rate.pps;
    RateRange range = to_rate_range(rate);
    if (max_pps < rate.pps) range = {max_pps, std::min(range.lower_bound, max_pps)};
    return test_own_rate(range, input.entry.link_fraction);
  }

  // Missing matches for a small part of a large transit would be enough for an excess.
  bool may_be_transit(double pps, const TimeInterval& interval) const {
    if (input.entry.link_fraction >= 0.5) return false;
    const DirectedLink& link = input.entry.key.link;
    return !round.find_link(link)->rate_series.measure_mean_rate(interval) ||
           measure_rate_balance(entries, round, link.asn, interval).max_pps < pps / 2;
  }

  // Probes close their slices at different times, so a step or a burst distorts one interval's
  // balance.
  bool is_confirmed(const ExcessMeasurement& measurement, const TimeInterval& interval) const {
    const auto [before, after] = get_adjacent_intervals(interval);
    return is_in_balance(measurement, interval) && is_in_balance(measurement, before) &&
           is_in_balance(measurement, after);
  }

  bool is_in_balance(const ExcessMeasurement& measurement, const TimeInterval& interval) const {
    const auto& [link, kind] = input.entry.key;
    const RateBalance balance = measure_rate_balance(entries, round, link.asn, interval);
    if (balance.has_unknown_arrivals && kind != EntryKind::kBoundary) return false;
    const double threshold_pps = measurement.offered_pps - measurement.excess_pps;
    return balance.min_pps - sum_sibling_rates(interval) >
           std::max(threshold_pps, measurement.offered_pps / 2);
  }

  // Returns the part of the balance that the member's other outbound entries explain.
  double sum_sibling_rates(const TimeInterval& interval) const {
    const DirectedLink& link = input.entry.key.link;
    double sum_pps = 0;
    for (const LinkObservation& sibling : round.get_members().at(link.asn).links) {
      const auto named = entries.find(sibling.link);
      if (sibling.is_inbound() || sibling.link == link || named == entries.end() ||
          named->second.kind != EntryKind::kIngress)
        continue;
      sum_pps += named->second.link_fraction *
                 sibling.rate_series.measure_mean_rate(interval).value_or(RateEstimate{}).pps;
    }
    return sum_pps;
  }
};

}  // namespace

std::pair<ExcessMeasurement, TransitResult> measure_outbound_excess(const FloodTestInput& input,
                                                                    double transit_baseline_pps,
                                                                    const EntryMap& entries,
                                                                    const RoundResult& round,
                                                                    TimePoint time) {
  using enum TransitResult;
  const OutboundTest test{input, transit_baseline_pps, entries, round};
  const ConfirmedEntry& entry = input.entry;
  ExcessMeasurement delivered;
  if (entry.delivered_rate) delivered = test.test_delivered_rate(*entry.delivered_rate);
  if (delivered.excess_pps > 0 &&
      (entry.key.kind == EntryKind::kBoundary ||
       !test.may_be_transit(delivered.offered_pps, get_recent_interval(time)))) {
    return {delivered, kOwnTraffic};
  }
  for (const ConcurrentRate& rate : std::views::reverse(entry.concurrent_rates)) {
    const ExcessMeasurement measurement =
        test.test_own_rate(to_rate_range(rate), rate.link_fraction);
    if (measurement.excess_pps > 0 && test.is_confirmed(measurement, rate.interval)) {
      return {measurement, kOwnTraffic};
    }
  }
  if (entry.delivered_rate) return {delivered, delivered.excess_pps > 0 ? kDeferred : kOwnTraffic};
  // This product mixes two intervals, so it decides only whether to ask for further samples.
  const double pps = input.rates.offered_pps() * entry.link_fraction;
  const ExcessMeasurement possible = test.test_own_rate({pps, pps}, entry.link_fraction);
  return {possible, possible.excess_pps > 0 ? kDeferred : kPossibleTransit};
}

}  // namespace bifrost
