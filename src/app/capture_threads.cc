#include "app/capture_threads.h"

#include <poll.h>
#include <pthread.h>

#include <algorithm>

namespace bifrost {
namespace {

// A lookup waits up to this long for a capture thread to confirm that its input is empty.
constexpr int kDrainIntervalMs = 4;
constexpr size_t kMinCaptureThreadLimit = 8;

void run_capture_thread(const std::stop_token& stop_token,
                        const std::vector<CaptureInput*>& inputs) {
  pthread_setname_np(pthread_self(), "capture");
  std::vector<pollfd> descriptors;
  descriptors.reserve(inputs.size());
  for (const CaptureInput* input : inputs) descriptors.push_back({input->get_descriptor(), POLLIN});
  while (!stop_token.stop_requested()) {
    poll(descriptors.data(), descriptors.size(), kDrainIntervalMs);
    for (CaptureInput* input : inputs) input->drain();
  }
}

}  // namespace

std::vector<std::jthread> start_capture_threads(std::span<CaptureInput* const> inputs) {
  const size_t limit =
      std::max<size_t>(std::thread::hardware_concurrency(), kMinCaptureThreadLimit);
  std::vector<std::vector<CaptureInput*>> groups(std::min(inputs.size(), limit));
  for (size_t index = 0; index < inputs.size(); ++index) {
    groups[index % groups.size()].push_back(inputs[index]);
  }
  std::vector<std::jthread> threads;
  threads.reserve(groups.size());
  for (auto& group : groups) threads.emplace_back(run_capture_thread, std::move(group));
  return threads;
}

}  // namespace bifrost
