#include "evidence/rate_series.h"

#include <limits>

namespace bifrost {
namespace {

constexpr int kMaxSliceCount = 64;
// Mirrored traffic arrives in bursts, so a shorter count is noisy however many packets it has.
constexpr Duration kAdjacentWindow = 450ms;
// A probe of version 0.2.0 reports one mean, over this time or over a stall that lasted longer.
constexpr Duration kLegacyRateWindow = 2s;
constexpr double kMaxLegacyWindowSeconds = 2.5;

}  // namespace

std::array<TimeInterval, 2> get_adjacent_intervals(const TimeInterval& interval) {
  return {{{interval.start - kAdjacentWindow, interval.start},
           {interval.end, interval.end + kAdjacentWindow}}};
}

RateSeries::RateSeries(const wire::RateReport& report, TimePoint reference_time) {
  if (!report.has_series()) {
    if (report.observed_packet_count() > report.offered_pps() * kMaxLegacyWindowSeconds) return;
    slices_.push_back({{reference_time - kLegacyRateWindow, reference_time},
                       report.offered_pps() * to_seconds(kLegacyRateWindow)});
    return;
  }
  const wire::RateSeries& series = report.series();
  const int slice_count =
      std::min({series.durations_ms_size(), series.packet_counts_size(), kMaxSliceCount});
  slices_.reserve(slice_count);
  TimePoint end = reference_time - 1ms * series.end_age_ms();
  double packet_count = 0;
  for (int index = 0; index < slice_count; ++index) {
    const TimePoint start = end - 1ms * series.durations_ms(index);
    slices_.push_back({{start, end}, static_cast<double>(series.packet_counts(index))});
    packet_count += std::max(0.0, slices_.back().packet_count);
    end = start;
  }
  observed_fraction_ = std::min(1.0, series.observed_packet_count() / std::max(packet_count, 1.0));
}

std::optional<RateEstimate> RateSeries::measure_mean_rate(const TimeInterval& interval) const {
  if (slices_.empty() || interval.start >= interval.end || interval.start < slices_.back().start ||
      interval.end > slices_.front().end) {
    return std::nullopt;
  }
  double packet_count = 0;
  for (const Slice& slice : slices_) {
    const Duration overlap =
        std::min(slice.end, interval.end) - std::max(slice.start, interval.start);
    if (overlap <= 0s) continue;
    if (slice.packet_count < 0) return std::nullopt;
    packet_count += slice.packet_count * to_seconds(overlap) / to_seconds(slice.get_duration());
  }
  return RateEstimate{packet_count / to_seconds(interval.get_duration()),
                      packet_count * observed_fraction_};
}

std::optional<RateEstimate> RateSeries::measure_sustained_rate(const TimeInterval& interval) const {
  // The packets of a slice may all have arrived in the part that `interval` overlaps.
  TimeInterval aligned = interval;
  for (const Slice& slice : slices_) {
    if (slice.start >= interval.end || slice.end <= interval.start) continue;
    aligned = {std::min(aligned.start, slice.start), std::max(aligned.end, slice.end)};
  }
  const auto [before, after] = get_adjacent_intervals(aligned);
  double pps = std::numeric_limits<double>::infinity();
  for (const TimeInterval& part : {after, aligned, before}) {
    const std::optional<RateEstimate> rate = measure_mean_rate(part);
    if (!rate) return std::nullopt;
    pps = std::min(pps, rate->pps);
  }
  return RateEstimate{pps, pps * to_seconds(after.end - before.start) * observed_fraction_};
}

}  // namespace bifrost
