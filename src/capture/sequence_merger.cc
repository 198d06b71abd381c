#include "capture/sequence_merger.h"

#include <algorithm>
#include <map>

namespace bifrost {

size_t SequenceMerger::add_reader() {
  const std::lock_guard lock(mutex_);
  complete_times_.push_back(TimePoint::min());
  return complete_times_.size() - 1;
}

std::vector<UpstreamLoss> SequenceMerger::add_runs(size_t reader_index,
                                                   std::span<const SequenceRun> runs,
                                                   TimePoint start, TimePoint end) {
  // Beyond this, the packets of a stalled reader count as lost.
  constexpr size_t kMaxPendingRunCount = 1 << 20;
  const std::lock_guard lock(mutex_);
  for (const SequenceRun& run : runs) pending_runs_.push_back({run, start, end});
  const TimePoint previous_time = std::ranges::min(complete_times_);
  complete_times_[reader_index] = start;
  if (pending_runs_.size() > kMaxPendingRunCount) return release_runs(TimePoint::max());
  const TimePoint complete_time = std::ranges::min(complete_times_);
  if (complete_time == previous_time) return {};
  return release_runs(complete_time);
}

// If a run arrived before `complete_time`, all lower numbers that were not lost have been added.
std::vector<UpstreamLoss> SequenceMerger::release_runs(TimePoint complete_time) {
  std::map<uint32_t, uint32_t> last_numbers;  // By session.
  for (const PendingRun& run : pending_runs_) {
    if (run.end >= complete_time) continue;
    uint32_t& last =
        last_numbers.try_emplace(run.first.session_key, run.first.number).first->second;
    if (int32_t(run.first.number - last) > 0) last = run.first.number;
  }
  // Positive for a run that must wait. Numbers wrap around.
  const auto get_offset = [&](const PendingRun& run) {
    const auto last = last_numbers.find(run.first.session_key);
    return last == last_numbers.end() ? 1 : int32_t(run.first.number - last->second);
  };
  const auto released = std::ranges::partition(
      pending_runs_, [&](const PendingRun& run) { return get_offset(run) > 0; });
  std::ranges::sort(released, {}, get_offset);

  std::vector<UpstreamLoss> losses;
  uint64_t received_count = 0;
  for (const PendingRun& run : released) {
    received_count += run.count;
    for (uint32_t index = 0; index < run.count; ++index) {
      const auto loss = tracker_.add_packet(
          {run.first.session_key, run.first.number + index, run.first.link_identifier}, run.start);
      if (loss) losses.push_back(*loss);
    }
  }
  if (!losses.empty()) losses.back().received_count = received_count;
  pending_runs_.erase(released.begin(), released.end());
  return losses;
}

}  // namespace bifrost
