#include "flow/flow_history.h"

#include <algorithm>
#include <cmath>

namespace bifrost {
namespace {

constexpr size_t kHistoryEntryCount = 1 << 15;
// Records that are closer belong to flows that differ in a key field that Bifrost does not read.
constexpr Duration kMinActiveTimeout = 500ms;
constexpr Duration kMaxProtectedEntryAge = 70s;  // Beyond the longest supported active timeout.
constexpr int kTimeoutSmoothingFactor = 8;

// The flow's previous record, if it has one, is unknown.
void estimate_interval(bool has_total_counts, TimePoint now, const DomainTimers& timers,
                       FlowSummary& flow) {
  Duration interval = timers.active_timeout;
  if (interval == 0s && has_total_counts)
    interval = std::max(now - timers.start_time, kMinActiveTimeout);
  // A first record may exceed the active timeout by the exporter's delay.
  if (interval == 0s || flow.duration <= interval * 5 / 4) return;
  if (has_total_counts) {
    const uint64_t packet_size = flow.byte_count / flow.packet_count;
    const double fraction = to_seconds(interval) / to_seconds(flow.duration);
    flow.packet_count = uint64_t(std::round(double(flow.packet_count) * fraction));
    flow.byte_count = packet_size * flow.packet_count;
  }
  flow.duration = interval;
}

}  // namespace

void FlowHistory::reduce_to_interval(const FlowIdentity& identity, TimePoint now,
                                     DomainTimers& timers, FlowSummary& flow) {
  // This keeps the flows of a spoofed flood out.
  if (flow.packet_count == 0 || (flow.packet_count == 1 && flow.duration == 0s)) return;
  entries_.resize(kHistoryEntryCount);
  Entry& entry = entries_[identity.hash % entries_.size()];
  const Entry previous = entry;
  if (previous.hash == identity.hash || previous.packet_count < flow.packet_count ||
      previous.time < now - kMaxProtectedEntryAge) {
    entry = {identity.hash, now, flow.packet_count, flow.byte_count};
  }
  const bool is_continued =
      previous.hash == identity.hash && previous.packet_count > 0 &&
      (identity.has_total_counts
           ? previous.packet_count <= flow.packet_count && previous.byte_count <= flow.byte_count
           : previous.time <= now - kMinActiveTimeout && flow.duration > 0s);
  if (!is_continued) return estimate_interval(identity.has_total_counts, now, timers, flow);
  if (identity.has_total_counts) {
    flow.packet_count -= previous.packet_count;
    flow.byte_count -= previous.byte_count;
  }
  const Duration interval = now - previous.time;
  flow.duration = flow.duration > 0s ? std::min(flow.duration, interval) : interval;
  if (interval < kMinActiveTimeout || flow.duration < interval) return;
  entry.interval = interval;
  // Two flows that differ in an unread key field also look like one, but their records are not
  // evenly spaced.
  if (!identity.has_total_counts && std::chrono::abs(interval - previous.interval) > interval / 4)
    return;
  Duration& timeout = timers.active_timeout;
  timeout = timeout == 0s ? interval : timeout + (interval - timeout) / kTimeoutSmoothingFactor;
}

}  // namespace bifrost
