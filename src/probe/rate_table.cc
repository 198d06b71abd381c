#include "probe/rate_table.h"

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr size_t kMaxSliceEntryCount = 1024;
constexpr Duration kMinMergedAge = 4s;

}  // namespace

void RateTable::add_slice(RateSlice slice, const PrefixIndex* destinations) {
  const TimePoint now = slice.end;
  slice.max_request_counts = slice.sample.compute_max_request_counts();
  slice.sample.compact(kMaxSliceEntryCount, destinations, random_);
  slices_.push_back(std::move(slice));
  slices_.erase(slices_.begin(),
                std::ranges::upper_bound(slices_, now - kRetentionWindow, {}, &RateSlice::end));
  merge_oldest_second(now - kMinMergedAge);
}

void RateTable::merge_oldest_second(TimePoint before) {
  const auto first = std::ranges::find_if(
      slices_, [](const RateSlice& slice) { return slice.end - slice.start < kMinSecondDuration; });
  if (first == slices_.end()) return;
  const auto last = std::ranges::lower_bound(
      first, slices_.end(), first->start + kMinSecondDuration, {}, &RateSlice::end);
  if (last == slices_.end() || last->end > before) return;
  for (const RateSlice& slice : std::span(first + 1, last + 1)) {
    first->end = slice.end;
    first->end_lag = slice.end_lag;
    first->sample.merge(slice.sample);
    first->is_complete &= slice.is_complete;
  }
  first->sample.compact(kMaxSliceEntryCount, nullptr, random_);
  slices_.erase(first + 1, last + 1);
}

}  // namespace bifrost
