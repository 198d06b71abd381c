#include "digest/bucket_sealer.h"

#include <system_error>

#include "digest/degraded_mode.h"

namespace bifrost {
namespace {

// Bounds the staging memory of buckets that are being sealed.
constexpr size_t kMaxThreadCount = 4;

SealedContents build_contents(const StagingAreas& areas) {
  return {std::make_shared<const DestinationSummary>(get_destination_slots(areas)),
          std::make_shared<const DestinationSummary>(get_network_slots(areas)),
          std::make_shared<const DestinationSummary>(get_protected_slots(areas)),
          std::make_shared<const FingerprintFilter>(FingerprintFilter::build(areas))};
}

}  // namespace

void BucketSealer::seal_areas(const StagingAreas& areas, size_t packet_count,
                              const Callback& on_done) {
  if (packet_count > max_inline_packet_count_) {
    if (start_thread(areas, on_done)) return;
    report_degraded_mode(
        "seal_on_loop",
        fmt::format("no thread is available to seal {} packets; queries wait", packet_count));
  }
  on_done(build_contents(areas));
}

bool BucketSealer::start_thread(const StagingAreas& areas, const Callback& on_done) {
  if (threads_.size() >= kMaxThreadCount) return false;
  const auto thread = threads_.emplace(threads_.end());
  try {
    *thread = std::jthread([this, thread, areas, on_done] {
      loop_.post(guard_.wrap_callback([this, thread, on_done, contents = build_contents(areas)] {
        threads_.erase(thread);
        on_done(contents);
      }));
    });
  } catch (const std::system_error&) {
    threads_.erase(thread);
    return false;
  }
  return true;
}

}  // namespace bifrost
