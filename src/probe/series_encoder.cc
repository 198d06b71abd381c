#include "probe/series_encoder.h"

#include <cmath>
#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kSeriesDuration = kEvidenceWindow + 1s;
// Older slices are merged until they span kMinMergedDuration.
constexpr Duration kMaxUnmergedAge = 3s;
constexpr Duration kMinMergedDuration = 900ms;
constexpr int64_t kUnknownCount = -1;

// Removes the counts of `slice` from the end of `exact_counts`.
std::optional<TrafficCount> take_slice_count(const RateSlice& slice, const TrafficFilter& filter,
                                             std::span<const ExactCount>& exact_counts) {
  if (exact_counts.empty() || exact_counts.front().start > slice.start) {
    // The table keeps the ports and length of only one packet per destination and slice.
    if (filter.source_port || filter.destination_port || filter.upper_layer_length) {
      return std::nullopt;
    }
    return slice.sample.count_packets(filter);
  }
  uint64_t packet_count = 0;
  while (!exact_counts.empty() && exact_counts.back().start >= slice.start) {
    packet_count += exact_counts.back().packet_count;
    exact_counts = exact_counts.first(exact_counts.size() - 1);
  }
  return TrafficCount{static_cast<double>(packet_count), packet_count};
}

void append_slice(int64_t duration_ms, int64_t packet_count, bool may_merge,
                  wire::RateSeries& series) {
  const int last = series.durations_ms_size() - 1;
  if (!may_merge || 1ms * series.durations_ms(last) >= kMinMergedDuration ||
      std::min(packet_count, series.packet_counts(last)) == kUnknownCount) {
    series.add_durations_ms(duration_ms);
    series.add_packet_counts(packet_count);
    return;
  }
  series.set_durations_ms(last, series.durations_ms(last) + duration_ms);
  series.set_packet_counts(last, series.packet_counts(last) + packet_count);
}

}  // namespace

wire::RateSeries encode_rate_series(const RateTable& table, const TrafficFilter& filter,
                                    std::span<const ExactCount> exact_counts,
                                    TimePoint reference_time) {
  wire::RateSeries series;
  const std::span<const RateSlice> slices = table.get_recent_slices(kSeriesDuration);
  if (slices.empty()) return series;
  const auto get_age_ms = [&](TimePoint time) { return to_milliseconds(reference_time - time); };
  series.set_end_age_ms(get_age_ms(slices.back().end));
  for (const RateSlice& slice : std::views::reverse(slices)) {
    const std::optional<TrafficCount> count = take_slice_count(slice, filter, exact_counts);
    if (!count) break;
    const bool is_known = !slice.has_gap && !slice.has_stall;
    append_slice(get_age_ms(slice.start) - get_age_ms(slice.end),
                 is_known ? std::llround(count->packet_count) : kUnknownCount,
                 slice.end < slices.back().end - kMaxUnmergedAge, series);
    if (is_known) {
      series.set_observed_packet_count(series.observed_packet_count() + count->observed_count);
    }
  }
  return series;
}

}  // namespace bifrost
