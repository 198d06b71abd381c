#include "evidence/concurrent_rate.h"

#include <ranges>

namespace bifrost {
namespace {

// The best of many intervals is chosen, which would favor chance clusters of fewer samples.
constexpr size_t kMinEntrySampleCount = 8;
// Fewer samples that match in two buckets may be false matches.
constexpr int kMinUndatedSampleCount = 3;
// A link that matched a sample was not idle, even if its sampled count says so.
constexpr double kMinLinkPps = 0.1;

// Returns the Poisson count whose relative error equals that of a binomial `fraction` with
// `success_count` successes. The constant fits the exact bound for a fraction of 1.
double get_equivalent_count(double success_count, double fraction) {
  return success_count / (1 - fraction * success_count / (success_count + 5));
}

}  // namespace

void ConcurrentRateEstimator::BucketSamples::add_samples(const BucketSamples& other) {
  interval = {std::min(interval.start, other.interval.start),
              std::max(interval.end, other.interval.end)};
  link_weight += other.link_weight;
  entry_weight += other.entry_weight;
  entry_count += other.entry_count;
}

void ConcurrentRateEstimator::add_round(const RoundResult& round, const LinkObservation& link,
                                        std::span<const uint32_t> entry_samples) {
  series_.push_back(&link.rate_series);
  std::vector<BucketSamples> buckets(link.bucket_intervals.size());
  for (size_t index = 0; index < link.bucket_indexes.size(); ++index) {
    const uint32_t sample = link.matched_samples[index];
    const double weight = round.get_samples().weights[sample];
    BucketSamples& bucket = buckets[link.bucket_indexes[index]];
    bucket.interval = link.bucket_intervals[link.bucket_indexes[index]];
    bucket.link_weight += weight;
    if (!std::ranges::binary_search(entry_samples, sample)) continue;
    bucket.entry_weight += weight;
    ++bucket.entry_count;
  }
  std::erase_if(buckets, [](const BucketSamples& bucket) { return bucket.link_weight == 0; });
  // No bucket dates a packet that matches in several, so only the whole round has the right mix.
  const auto is_repeated = [&](uint32_t sample) { return round.is_repeated(sample); };
  if (std::ranges::count_if(link.matched_samples, is_repeated) >= kMinUndatedSampleCount) {
    for (; buckets.size() > 1; buckets.pop_back()) buckets.front().add_samples(buckets.back());
  }
  for (const BucketSamples& bucket : buckets) buckets_.emplace(bucket.interval.end, bucket);
}

// A round's newest samples need a later round's series, and a restart empties the probe's.
std::optional<RateEstimate> ConcurrentRateEstimator::find_link_rate(
    const TimeInterval& interval) const {
  for (const RateSeries* series : std::views::reverse(series_)) {
    if (const auto rate = series->measure_sustained_rate(interval)) return rate;
  }
  return std::nullopt;
}

std::vector<ConcurrentRate> ConcurrentRateEstimator::estimate_rates() const {
  std::vector<ConcurrentRate> rates;
  BucketSamples sum{.interval = {TimePoint::max(), TimePoint::min()}};
  double represented_s = 0;
  double link_packet_count = 1;
  for (const auto& [end, bucket] : buckets_) {
    const std::optional<RateEstimate> link_rate = find_link_rate(bucket.interval);
    if (!link_rate) continue;
    // A rate also rests on about 1 s around its bucket, and several rounds may share a bucket.
    const Duration new_duration = std::min(end, sum.interval.start) - bucket.interval.start;
    const double new_fraction =
        to_seconds(new_duration) / to_seconds(bucket.interval.get_duration() + 1s);
    link_packet_count +=
        link_rate->packet_count * (represented_s == 0 ? 1 : std::max(new_fraction, 0.0));
    sum.add_samples(bucket);
    represented_s += bucket.link_weight / std::max(link_rate->pps, kMinLinkPps);
    if (sum.entry_count < kMinEntrySampleCount) continue;
    const double fraction = sum.entry_weight / sum.link_weight;
    const double relative_variance =
        1 / get_equivalent_count(sum.entry_count, fraction) + 1 / link_packet_count;
    const RateEstimate rate{sum.entry_weight / represented_s, 1 / relative_variance};
    if (!rates.empty()) {
      if (rate.get_lower_bound() <= rates.back().get_lower_bound()) continue;
      if (sum.interval.get_duration() / 1s == rates.back().interval.get_duration() / 1s)
        rates.pop_back();
    }
    rates.push_back({rate, sum.interval, fraction});
  }
  return rates;
}

}  // namespace bifrost
