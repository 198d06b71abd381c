#include "trace/match_compaction.h"

#include <algorithm>
#include <ranges>

#include "common/protocol_limits.h"
#include "packet/sample_batch.h"

namespace bifrost {

void compact_matches(wire::DirectionResult& result, size_t max_bytes) {
  if (result.ByteSizeLong() <= max_bytes) return;
  auto& buckets = *result.mutable_matches();
  // Ages are 0 without a watch; a probe lists the buckets of its memory from the oldest.
  std::stable_sort(
      buckets.pointer_begin(), buckets.pointer_end(),
      [](const auto* left, const auto* right) { return left->end_age_ms() > right->end_age_ms(); });
  std::vector<uint8_t> is_matched(kMaxSamplesPerQuery);
  size_t byte_count = 0;
  for (wire::BucketMatches& bucket : buckets | std::views::reverse) {
    auto indexes = decode_index_set(bucket.samples(), kMaxSamplesPerQuery);
    if (!indexes) continue;  // The receiver's validation reports it.
    std::erase_if(*indexes,
                  [&](uint32_t index) { return std::exchange(is_matched[index], 1) != 0; });
    byte_count += bucket.ByteSizeLong();
    if (byte_count <= max_bytes) continue;
    bucket.clear_samples();
    if (!indexes->empty()) *bucket.mutable_samples() = encode_index_set(*indexes);
  }
  buckets.erase(std::remove_if(buckets.begin(), buckets.end(),
                               [](const auto& bucket) { return !bucket.has_samples(); }),
                buckets.end());
}

}  // namespace bifrost
