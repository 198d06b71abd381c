#include "evidence/link_rises.h"

#include <algorithm>

#include "evidence/link_histories.h"
#include "evidence/rate_total.h"

namespace bifrost {
namespace {

// A rise is dated when this part of it has happened. A late onset only raises baselines, and an
// earlier stage is found in them afterward.
constexpr double kDatedFraction = 0.75;
// A restart follows the rise by any time, so the first restarts are the closest to it.
constexpr double kUndatedFraction = 0.25;
// Fewer matches do not measure a rise's part of the traffic.
constexpr size_t kMinRiseSampleCount = 16;

}  // namespace

LinkRises LinkRises::find_peak_rises(const RoundResult& round, double victim_peak_pps,
                                     bool includes_undated) {
  LinkRises rises(round, victim_peak_pps);
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (includes_undated ? has_rise(*link->rates) : link->rates->has_onset_age_ms()) {
      rises.add_rise(*link, link->rates->peak_pps());
    }
  }
  return rises;
}

LinkRises LinkRises::find_baseline_rises(const RoundResult& round, double victim_peak_pps,
                                         Duration onset_age) {
  LinkRises rises(round, victim_peak_pps);
  for (const LinkObservation* link : find_reporting_links(round)) {
    if (has_baseline_rise(*link->rates) && get_rise_age(*link->rates) > onset_age) {
      rises.add_rise(*link, link->rates->baseline_pps());
    }
  }
  return rises;
}

void LinkRises::add_rise(const LinkObservation& link, double pps) {
  const wire::RateReport& rates = *link.rates;
  if (pps <= rates.pre_onset_pps()) return;
  if (rises_.empty()) {
    total_pps_ = std::max(total_pps_, get_corroborated_peak_pps(*round_));
  }
  const Duration age = get_rise_age(rates);
  rises_.push_back({&link, age, std::max<Duration>(age, 1ms * rates.undated_rise().max_age_ms()),
                    pps - rates.pre_onset_pps()});
}

std::optional<TrafficRise> LinkRises::get_corroborated_rise() const {
  if (sum_added_rates(rises_, round_->get_origin()) == 0) return std::nullopt;
  return combine_rises(rises_, round_->get_origin());
}

std::map<Asn, TrafficRise> LinkRises::get_member_rises(double min_fraction) const {
  std::map<Asn, Rises> rises_by_member;
  for (const LinkRise& rise : rises_) rises_by_member[rise.link->link.asn].push_back(rise);
  std::map<Asn, TrafficRise> member_rises;
  for (const auto& [asn, rises] : rises_by_member) {
    if (sum_added_rates(rises, asn) < min_fraction * total_pps_) continue;
    member_rises.emplace(asn, combine_rises(rises, asn));
  }
  return member_rises;
}

double LinkRises::sum_added_rates(std::span<const LinkRise> rises, Asn trusted_asn) {
  RateTotal total(trusted_asn);
  for (const LinkRise& rise : rises) total.add_rate(*rise.link, rise.added_pps);
  return total.get_corroborated_pps();
}

// Returns the greatest age at which the rises so far had added `pps`.
Duration LinkRises::find_age(Rises rises, Duration LinkRise::* age, double pps, Asn trusted_asn) {
  std::ranges::stable_sort(rises, std::greater<>{}, age);
  const auto is_too_early = [&](const LinkRise& rise) {
    return sum_added_rates({std::as_const(rises).data(), &rise + 1}, trusted_asn) < pps;
  };
  return (*std::partition_point(rises.begin(), rises.end() - 1, is_too_early)).*age;
}

TrafficRise LinkRises::combine_rises(const Rises& rises, Asn trusted_asn) const {
  TrafficRise result{.added_pps = sum_added_rates(rises, trusted_asn)};
  const double undated_pps = kUndatedFraction * result.added_pps;
  const double dated_pps = kDatedFraction * result.added_pps;
  result.max_age = find_age(rises, &LinkRise::max_age, dated_pps, trusted_asn);
  result.age = std::min(result.max_age, find_age(rises, &LinkRise::age, undated_pps, trusted_asn));

  RateTotal victim_added(round_->get_origin());
  for (const LinkRise& rise : rises) {
    if (rise.link->link.asn == round_->get_origin())
      victim_added.add_rate(*rise.link, rise.added_pps);
  }
  result.victim_added_pps = victim_added.get_pps();
  result.total_pps = std::max(total_pps_, result.added_pps);

  const auto get_earlier_pps = [&](const wire::RateReport& rates) {
    const bool has_history =
        has_rise(rates) || std::chrono::seconds(rates.steady_s()) > result.max_age + 2s;
    return has_history ? rates.pre_onset_pps() : 0;
  };
  result.other_pps =
      std::max(result.total_pps, result.added_pps / get_sample_fraction(rises)) - result.added_pps;
  if (!has_victim_peak_ && round_->get_sample_count() < kMinRiseSampleCount) {
    result.other_pps = std::numeric_limits<double>::infinity();
  }
  result.earlier_pps = sum_rates(*round_, get_earlier_pps).get_edge_pps(result.other_pps);
  return result;
}

double LinkRises::get_sample_fraction(const Rises& rises) const {
  std::vector<bool> is_matched(round_->get_sample_count());
  for (const LinkRise& rise : rises) {
    for (const uint32_t sample : rise.link->matched_samples) is_matched[sample] = true;
  }
  const size_t count = std::count(is_matched.begin(), is_matched.end(), true);
  return static_cast<double>(std::max(count, kMinRiseSampleCount)) /
         std::max(is_matched.size(), kMinRiseSampleCount);
}

}  // namespace bifrost
