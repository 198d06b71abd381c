#include "probe/legacy_rates.h"

#include "digest/degraded_mode.h"
#include "proto/rate_archive.pb.h"

namespace bifrost {
namespace {

// A shorter slice is the remainder of one that had a gap.
constexpr Duration kMinLegacySliceDuration = 500ms;
// A slice with this many entries is a priority sample, whose smallest count is its resolution.
constexpr size_t kMaxLegacyEntryCount = 256;

RateSample decode_sample(const wire::StoredRates::Slice& slice, SamplingRandom& random) {
  std::vector<RateEntry> entries;
  for (const wire::StoredRates::Entry& entry : slice.entries()) {
    if (!(entry.packet_count() > 0 && entry.packet_count() < 1e12)) continue;
    entries.push_back(
        {.destination = AddressKey{entry.destination_high()} << 64 | entry.destination_low(),
         .packet_count = entry.packet_count(),
         .vector_mask = uint16_t(entry.vector_mask() % (1U << wire::Vector_ARRAYSIZE))});
  }
  const double resolution =
      entries.size() < kMaxLegacyEntryCount
          ? 1
          : std::ranges::min(entries, {}, &RateEntry::packet_count).packet_count;
  RateSample sample(std::move(entries), std::max(resolution, 1.0));
  sample.compact(SIZE_MAX, nullptr, random);
  return sample;
}

}  // namespace

LegacyRates read_legacy_rates(FileSystem& file_system, SamplingRandom& random) {
  LegacyRates rates;
  for (const FileEntry& file : list_snapshots(file_system, kLegacyRateFormat)) {
    rates.file_names.push_back(file.name);
    wire::StoredRates message;
    if (const Result<> result = read_snapshot(file_system, kLegacyRateFormat, file, message);
        !result) {
      report_degraded_mode("damaged_rates",
                           fmt::format("{}: {}", file.name, result.error().message));
      continue;
    }
    rates.write_time_ms = message.write_time_ms();
    rates.write_unix_ms = message.write_unix_ms();
    for (int direction = 0; direction < std::min(message.slices_size(), 2); ++direction) {
      const Duration duration = 1ms * message.slices(direction).duration_ms();
      if (duration < kMinLegacySliceDuration) continue;
      rates.slices[direction].push_back(
          {duration, decode_sample(message.slices(direction), random)});
    }
  }
  return rates;
}

}  // namespace bifrost
