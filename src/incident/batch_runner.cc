#include "incident/batch_runner.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr Duration kMaxBatchSliceDuration = 50ms;
// Bounds the work that the tasks of one slice leave for a later callback.
constexpr int kMaxSliceTaskCount = 256;

}  // namespace

void BatchRunner::add_batch(Batch batch) {
  if (batch.empty()) return;
  if (batches_.empty()) timer_ = loop_.schedule(0s, [this] { run_slice(); });
  batches_.push_back(std::move(batch));
}

size_t BatchRunner::count_pending_tasks() const {
  size_t count = 0;
  for (const Batch& batch : batches_) count += batch.size();
  return count;
}

void BatchRunner::run_slice() {
  const TimePoint start_time = loop_.now();
  for (int count = 0; count < kMaxSliceTaskCount && !batches_.empty(); ++count) {
    Batch batch = std::move(batches_.front());
    batches_.pop_front();
    const std::function<void()> task = std::move(batch.front());
    batch.pop_front();
    if (!batch.empty()) batches_.push_back(std::move(batch));
    task();
    if (loop_.now() - start_time >= kMaxBatchSliceDuration) break;
  }
  if (batches_.empty()) return;
  timer_ = loop_.schedule(
      std::clamp<Duration>((loop_.now() - start_time) / 2, 1ms, kMaxBatchSliceDuration),
      [this] { run_slice(); });
}

}  // namespace bifrost
