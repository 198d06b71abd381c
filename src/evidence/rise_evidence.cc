#include "evidence/rise_evidence.h"

#include <algorithm>
#include <unordered_set>

#include "evidence/rate_total.h"

namespace bifrost {
namespace {

// A false match must not make an idle link part of the path.
constexpr double kMinCrossingFraction = 0.25;

// Returns the indexes of the samples of `round` that entered at `entry`.
std::vector<uint32_t> find_own_samples(const ConfirmedEntry& entry, const RoundResult& round) {
  std::unordered_set<DigestInput> inputs;
  for (const Sample& sample : entry.samples.samples) inputs.insert(sample.input);
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < round.get_sample_count(); ++index) {
    if (inputs.contains(round.get_samples().samples[index].input)) indexes.push_back(index);
  }
  return indexes;
}

double get_crossing_fraction(std::span<const uint32_t> samples, const LinkObservation& link) {
  const double count = std::ranges::count_if(samples, [&](uint32_t sample) {
    return std::ranges::binary_search(link.matched_samples, sample);
  });
  return count / std::max<size_t>(samples.size(), 1);
}

std::optional<double> find_earlier_pps(const LinkObservation& link,
                                       const LinkBaselines& baselines) {
  if (const auto baseline = baselines.find_baseline(link.link)) return baseline->pps;
  return has_rise(*link.rates) ? std::optional(link.rates->pre_onset_pps()) : std::nullopt;
}

}  // namespace

bool has_rise_on_path(const ConfirmedEntry& entry, double pps, const RoundResult& round,
                      const LinkBaselines& baselines) {
  const std::vector<uint32_t> samples = find_own_samples(entry, round);
  std::optional<Asn> first_asn;
  for (const LinkObservation* other : find_reporting_links(round)) {
    const std::optional<double> earlier_pps = find_earlier_pps(*other, baselines);
    if (!earlier_pps || pps <= kMinPathRiseFactor * *earlier_pps) continue;
    const double fraction =
        other->link == entry.key.link ? 1 : get_crossing_fraction(samples, *other);
    if (fraction < kMinCrossingFraction || fraction * pps <= kMinPathRiseFactor * *earlier_pps)
      continue;
    const Asn asn = other->link.asn;
    if (asn == round.get_origin() || asn == entry.key.link.asn || first_asn.value_or(asn) != asn)
      return true;
    first_asn = asn;
  }
  return false;
}

double get_dated_flood_pps(const RoundResult& round, Duration onset_age) {
  const auto get_increase_pps = [&](const wire::RateReport& rates) {
    if (rates.has_onset_age_ms() && get_rise_age(rates) < onset_age - kMaxRiseAgeError) return 0.0;
    if (rates.has_baseline_pps()) return rates.peak_pps() - rates.baseline_pps();
    return has_rise(rates) ? rates.peak_pps() - rates.pre_onset_pps() : 0;
  };
  return sum_rates(round, get_increase_pps).get_pps();
}

}  // namespace bifrost
