#include "rpc/capacity_estimator.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr size_t kDatagramOverheadBytes = 100;
constexpr double kMaxSlowLinkBps = 20e6;
constexpr size_t kMinSpacedSegmentBytes = 512;
constexpr size_t kMinSpacingCount = 12;
constexpr size_t kMaxSpacingCount = 64;
constexpr Duration kMaxSpacingGap = 50ms;  // A longer one is a pause of this process.

size_t get_payload_size(const wire::Datagram& datagram) {
  return datagram.ciphertext().size() + datagram.padding().size();
}

}  // namespace

double get_transmitted_bits(const wire::Datagram& datagram) {
  return 8.0 * double(get_payload_size(datagram) + kDatagramOverheadBytes);
}

void CapacityEstimator::record_arrival(const wire::Datagram& datagram, TimePoint now) {
  const uint64_t burst_number = datagram.packet_number() - datagram.burst_index();
  const uint64_t previous_number = std::exchange(previous_number_, datagram.packet_number());
  const Duration gap = now - std::exchange(previous_time_, now);
  if (std::exchange(previous_burst_number_, burst_number) != burst_number ||
      get_payload_size(datagram) < kMinSpacedSegmentBytes || gap > kMaxSpacingGap) {
    return;
  }
  if (spacings_.size() == kMaxSpacingCount) spacings_.pop_front();
  // Jitter also spreads a burst, but unlike a queue it reorders it.
  spacings_.push_back(
      {datagram.packet_number() > previous_number ? gap : 0s, get_transmitted_bits(datagram)});
  if (spacings_.size() < kMinSpacingCount) return;

  Spacing sum;
  size_t slow_count = 0;
  for (const Spacing& spacing : spacings_) {
    sum.gap += spacing.gap;
    sum.bit_count += spacing.bit_count;
    slow_count += spacing.bit_count < kMaxSlowLinkBps * to_seconds(spacing.gap) ? 1 : 0;
  }
  // A busy process reads several datagrams at once, which shortens most gaps and lengthens a few.
  if (sum.bit_count < kMaxSlowLinkBps * to_seconds(sum.gap)) {
    if (capacity_bps_ > 0U || 3 * slow_count >= 2 * spacings_.size())
      capacity_bps_ = uint32_t(sum.bit_count / to_seconds(sum.gap));
  } else if (!capacity_bps_ || spacings_.size() == kMaxSpacingCount) {
    capacity_bps_ = 0;
  }
}

}  // namespace bifrost
