#include "evidence/link_histories.h"

#include <algorithm>
#include <functional>

#include "evidence/onset.h"
#include "evidence/rate_estimate.h"

namespace bifrost {
namespace {

using RateGetter = std::function<double(const wire::RateReport&)>;

// The part of the traffic that must be steady to show that there is no flood.
constexpr double kMinSteadyFraction = 0.25;
// Of a rise, in the reports of the victim or of members other than the largest.
constexpr double kMinCorroboratedFraction = 0.2;

std::vector<const LinkObservation*> find_reporting_links(const RoundResult& round) {
  std::vector<const LinkObservation*> links;
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      if (link.rates) links.push_back(&link);
    }
  }
  return links;
}

// Inbound edge links carry different packets. Any other link may carry those of unprobed entries.
class RateTotal {
 public:
  RateTotal() = default;
  RateTotal(double edge_pps, double largest_pps) : edge_pps_(edge_pps), largest_pps_(largest_pps) {}

  void add_rate(const LinkObservation& link, double pps) {
    if (link.is_edge() && link.is_inbound()) edge_pps_ += pps;
    largest_pps_ = std::max(largest_pps_, pps);
  }
  double get_edge_pps() const { return edge_pps_; }
  double get_largest_pps() const { return largest_pps_; }
  double get_pps() const { return std::max(edge_pps_, largest_pps_); }

 private:
  double edge_pps_ = 0;
  double largest_pps_ = 0;
};

RateTotal sum_rates(const RoundResult& round, const RateGetter& get_pps) {
  RateTotal total;
  for (const LinkObservation* link : find_reporting_links(round)) {
    total.add_rate(*link, get_pps(*link->rates));
  }
  return total;
}

// Omits the largest contribution of a member other than the victim.
RateTotal sum_corroborated_rates(const RoundResult& round, const RateGetter& get_pps) {
  RateTotal total;
  RateTotal omitted;
  for (const auto& [asn, member] : round.get_members()) {
    RateTotal part;
    for (const LinkObservation& link : member.links) {
      if (link.rates) part.add_rate(link, get_pps(*link.rates));
    }
    if (asn != round.get_origin()) {
      const auto edge_pps = std::minmax({part.get_edge_pps(), omitted.get_edge_pps()});
      const auto largest_pps = std::minmax({part.get_largest_pps(), omitted.get_largest_pps()});
      part = {edge_pps.first, largest_pps.first};
      omitted = {edge_pps.second, largest_pps.second};
    }
    total = {total.get_edge_pps() + part.get_edge_pps(),
             std::max(total.get_largest_pps(), part.get_largest_pps())};
  }
  return total;
}

bool is_outbound_edge(const LinkObservation& link) {
  return link.is_edge() && !link.is_inbound();
}

bool has_rise(const wire::RateReport& rates) {
  return rates.has_onset_age_ms() || rates.has_undated_rise();
}

bool has_baseline_rise(const wire::RateReport& rates) {
  return has_rise(rates) && rates.baseline_pps() > 2 * rates.pre_onset_pps();
}

Duration get_own_onset_age(const wire::RateReport& rates) {
  return 1ms *
         (rates.has_onset_age_ms() ? rates.onset_age_ms() : rates.undated_rise().min_age_ms());
}

double get_peak_increase(const wire::RateReport& rates) {
  return std::max(0.0, rates.peak_pps() - rates.pre_onset_pps());
}

std::optional<TrafficRise> combine_rises(const RoundResult& round, const RateGetter& get_added_pps,
                                         double victim_peak_pps = 0) {
  const RateTotal added = sum_rates(round, get_added_pps);
  if (added.get_pps() == 0) return std::nullopt;
  TrafficRise rise{.age = Duration::max(), .added_pps = added.get_pps()};
  const RateTotal corroborated = sum_corroborated_rates(round, get_added_pps);
  rise.corroborated_pps = corroborated.get_pps();
  rise.is_corroborated = rise.corroborated_pps >= kMinCorroboratedFraction * rise.added_pps ||
                         (victim_peak_pps > 0 && rise.corroborated_pps >= victim_peak_pps / 2);
  const double min_added_pps = (rise.is_corroborated ? corroborated : added).get_largest_pps() / 2;
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (get_added_pps(*link->rates) < min_added_pps) continue;
    if (link->rates->has_onset_age_ms()) {
      rise.max_age = rise.age = std::min(rise.age, get_own_onset_age(*link->rates));
    } else {
      const wire::RateReport::UndatedRise& undated = link->rates->undated_rise();
      rise.age =
          std::max<Duration>(rise.members.empty() ? 0s : rise.age, 1ms * undated.min_age_ms());
      rise.max_age = std::max<Duration>(rise.max_age, 1ms * undated.max_age_ms());
    }
    rise.members.insert(link->link.asn);
  }
  const auto get_earlier_pps = [&](const wire::RateReport& rates) {
    const bool has_history =
        has_rise(rates) || std::chrono::seconds(rates.steady_s()) > rise.age + 2s;
    return has_history ? rates.pre_onset_pps() : 0;
  };
  rise.earlier_pps = sum_rates(round, get_earlier_pps).get_edge_pps();
  return rise;
}

}  // namespace

std::optional<TrafficRise> find_peak_rise(const RoundResult& round, double victim_peak_pps) {
  const auto get_added_pps = [](const wire::RateReport& rates) {
    return rates.has_onset_age_ms() ? get_peak_increase(rates) : 0;
  };
  return combine_rises(round, get_added_pps, victim_peak_pps);
}

std::optional<TrafficRise> find_undated_rise(const RoundResult& round) {
  return combine_rises(round, [](const wire::RateReport& rates) {
    return rates.has_undated_rise() ? get_peak_increase(rates) : 0;
  });
}

std::optional<TrafficRise> find_baseline_rise(const RoundResult& round, Duration onset_age) {
  return combine_rises(round, [&](const wire::RateReport& rates) {
    const bool is_earlier = has_baseline_rise(rates) && get_own_onset_age(rates) > onset_age;
    return is_earlier ? rates.baseline_pps() - rates.pre_onset_pps() : 0;
  });
}

std::optional<LinkBaseline> read_baseline(const wire::RateReport& rates,
                                          const FloodProfile& profile, TimePoint start_time) {
  if (!rates.has_baseline_pps()) return std::nullopt;
  LinkBaseline baseline{rates.baseline_pps(), rates.baseline_resolution_pps()};
  baseline.has_rise = has_baseline_rise(rates);
  if (baseline.has_rise && rates.has_onset_age_ms()) baseline.pre_rise_pps = rates.pre_onset_pps();
  // Without an onset, the probe reports the baseline of whichever onset it was last asked about.
  if (!profile.onset && profile.has_partial_baseline && rates.steady_s() >= kMinSteadyLinkSeconds &&
      baseline.pps > profile.peak_pps / 2) {
    return std::nullopt;
  }
  if (profile.onset_error == 0s || baseline.pps <= kMaxUnseenBaselineFraction * profile.peak_pps) {
    return baseline;
  }
  if (!profile.onset) return std::nullopt;
  const Duration max_onset_age = start_time - *profile.onset + profile.onset_error;
  if (!has_rise(rates) && std::chrono::seconds(rates.steady_s()) <= max_onset_age) {
    return std::nullopt;
  }
  return get_own_onset_age(rates) <= max_onset_age ? remove_rise(baseline) : baseline;
}

std::optional<LinkBaseline> remove_rise(const LinkBaseline& baseline) {
  if (!baseline.has_rise) return baseline;
  if (!baseline.pre_rise_pps) return std::nullopt;
  return LinkBaseline{*baseline.pre_rise_pps, baseline.resolution_pps};
}

size_t get_steady_second_count(const RoundResult& round) {
  std::vector<const LinkObservation*> links = find_reporting_links(round);
  std::ranges::stable_sort(links, std::greater<>{},
                           [](const LinkObservation* link) { return link->rates->steady_s(); });
  const double min_pps = kMinSteadyFraction * get_total_offered_pps(round);
  RateTotal steady;
  for (const LinkObservation* link : links) {
    steady.add_rate(*link, link->rates->offered_pps());
    if (steady.get_pps() > min_pps) return link->rates->steady_s();
  }
  return 0;
}

double get_total_offered_pps(const RoundResult& round) {
  return sum_rates(round, &wire::RateReport::offered_pps).get_pps();
}

double get_net_offered_pps(const RoundResult& round) {
  double exit_pps = 0;
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (is_outbound_edge(*link) && link->link.asn != round.get_origin()) {
      exit_pps += link->rates->offered_pps();
    }
  }
  const double total_pps = get_total_offered_pps(round);
  return std::max(total_pps - exit_pps, total_pps / 2);
}

double get_own_detour_pps(const RoundResult& round) {
  double exit_pps = 0;
  std::vector<uint32_t> exit_counts(round.get_sample_count());
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (!is_outbound_edge(*link) || link->link.asn != round.get_origin()) continue;
    exit_pps += link->rates->offered_pps();
    for (const uint32_t sample : link->matched_samples) ++exit_counts[sample];
  }
  double duplicate_count = 0;
  for (uint32_t sample = 0; sample < exit_counts.size(); ++sample) {
    if (exit_counts[sample] > 1 && !round.is_repeated(sample)) {
      duplicate_count += 1 - 1.0 / exit_counts[sample];
    }
  }
  return exit_pps * duplicate_count / std::max<size_t>(exit_counts.size(), 1);
}

double get_total_peak_pps(const RoundResult& round) {
  return sum_rates(round, &wire::RateReport::peak_pps).get_pps();
}

double get_total_baseline_pps(const RoundResult& round, const FloodProfile& profile,
                              TimePoint start_time, const LinkPredicate& is_named) {
  RateTotal reported;
  RateTotal confirmed;
  for (const LinkObservation* link : find_reporting_links(round)) {
    const wire::RateReport& rates = *link->rates;
    const auto add_baseline = [&](RateTotal& total, double pps) {
      if (pps <= 2 * kMaxUnseenBaselineFraction * profile.peak_pps || !is_named(link->link)) {
        total.add_rate(*link, pps);
      }
    };
    add_baseline(reported, read_baseline(rates, profile, start_time).value_or(LinkBaseline{}).pps);
    // A transit link includes unprobed entries. Without a rise, its baseline may be the flood.
    if (has_rise(rates)) {
      add_baseline(confirmed, std::min(rates.baseline_pps(), rates.pre_onset_pps()));
    }
  }
  return std::max(reported.get_edge_pps(), confirmed.get_largest_pps());
}

double sum_other_edge_rates(const RoundResult& round, Asn excluded_asn) {
  RateTotal total;
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (link->link.asn != excluded_asn) total.add_rate(*link, link->rates->offered_pps());
  }
  return total.get_edge_pps();
}

double get_missing_baseline_pps(const RoundResult& round, double victim_baseline_pps) {
  RateTotal missing;
  RateTotal present;
  for (const LinkObservation* link : find_reporting_links(round)) {
    const double baseline_pps = link->rates->baseline_pps();
    const RateEstimate offered{link->rates->offered_pps(),
                               static_cast<double>(link->rates->observed_packet_count())};
    const bool has_fallen = !link->has_gap && offered.get_upper_bound() < baseline_pps;
    if (has_fallen) missing.add_rate(*link, baseline_pps - offered.pps);
    present.add_rate(*link, has_fallen ? offered.pps : baseline_pps);
  }
  // A member cannot claim to miss the part of the victim's baseline that the others carry.
  return std::max(0.0,
                  std::min(missing.get_edge_pps(), victim_baseline_pps - present.get_edge_pps()));
}

}  // namespace bifrost
