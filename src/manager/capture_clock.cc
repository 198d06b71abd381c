#include "manager/capture_clock.h"

#include <algorithm>

#include "common/fault_counter.h"
#include "trace/probe_nodes.h"

namespace bifrost {
namespace {

constexpr Duration kAnchorInterval = 1s;
constexpr Duration kMinStep = 100ms;
constexpr size_t kMaxPeerCount = 15;  // For one median.

}  // namespace

tl::expected<CaptureAge, CaptureTimeError> ClockReadings::get_age(WallTime capture_time) const {
  if (capture_time > all.back() + kCaptureTimeError) {
    return tl::unexpected(CaptureTimeError::kInFuture);
  }
  capture_time = std::max(capture_time, WallTime());
  const auto first = std::ranges::lower_bound(all, capture_time - kCaptureTimeError);
  const WallTime expiry = capture_time + kBucketLifetime + kCaptureTimeError;
  const auto end = std::ranges::upper_bound(all, expiry);
  if (first == end) return tl::unexpected(CaptureTimeError::kExpired);
  // If most readings say that the packet has expired, the window must reach the expired interval.
  // Otherwise the search at the remaining readings would give a silent "not seen".
  const WallTime last = all[all.size() / 2] > expiry ? expiry : *std::prev(end);
  const WallTime nominal = std::clamp(local, *first, last);
  return CaptureAge{.age = nominal - capture_time,
                    .window = {.before = kCaptureTimeError + (last - nominal),
                               .after = kCaptureTimeError + (nominal - *first)}};
}

CaptureClock::CaptureClock(EventLoop& loop, const Transport& transport, const RosterHolder& roster,
                           const std::vector<Link>& links)
    : loop_(loop), transport_(transport), roster_(roster) {
  set_links(links);
  record_anchor();
}

void CaptureClock::set_links(const std::vector<Link>& links) {
  probes_ = list_probe_nodes(transport_.get_local_node().asn, links);
}

void CaptureClock::record_anchor() {
  const Anchor anchor{loop_.now(), loop_.wall_now()};
  if (!anchors_.empty()) {
    // Moved to the present, because a pause can hide how recent a step is.
    Anchor& previous = anchors_.back();
    previous = {anchor.time, previous.wall_time + (anchor.time - previous.time)};
    const Duration step = anchor.wall_time - previous.wall_time;
    if (std::chrono::abs(step) < kMinStep) {
      anchors_.pop_back();
    } else {
      static FaultCounter steps("wall_clock_steps_total", "Steps of the manager's wall clock.");
      steps.record(loop_, "the wall clock stepped by {:.3f} s", to_seconds(step));
    }
  }
  anchors_.push_back(anchor);
  while (anchors_.front().time < anchor.time - kBucketLifetime) anchors_.pop_front();
  anchor_timer_ = loop_.schedule_coalesced(kAnchorInterval, [this] { record_anchor(); });
}

// An even number of clocks has two medians.
void CaptureClock::append_medians(const std::vector<NodeId>& peers, ClockReadings& readings) const {
  std::vector<WallTime> times;
  for (const NodeId& peer : peers) {
    if (times.size() == kMaxPeerCount) break;
    const auto status = transport_.get_peer_status(peer);
    if (status) times.push_back(readings.local + status->wall_clock_offset);
  }
  if (times.empty()) return;
  std::ranges::sort(times);
  readings.all.push_back(times[(times.size() - 1) / 2]);
  readings.all.push_back(times[times.size() / 2]);
}

ClockReadings CaptureClock::read_clocks() const {
  ClockReadings readings{.local = loop_.wall_now()};
  readings.all.push_back(readings.local);
  for (const Anchor& anchor : anchors_) {
    readings.all.push_back(anchor.wall_time + (loop_.now() - anchor.time));
  }
  append_medians(probes_, readings);

  std::vector<NodeId> neighbors;
  const auto roster = roster_.get();
  if (const Member* member = roster->find_member(transport_.get_local_node().asn)) {
    for (const Asn asn : member->neighbors) {
      for (const ManagerAddress& manager : roster->find_member(asn)->managers) {
        neighbors.push_back({asn, Role::kManager, manager.name});
      }
    }
  }
  append_medians(neighbors, readings);
  std::ranges::sort(readings.all);
  return readings;
}

}  // namespace bifrost
