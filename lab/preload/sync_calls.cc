// Delays and counts each sync, and records the synced file or directory in the durable image.
#include <thread>

#include "lab/preload/durable_image.h"
#include "lab/preload/interpose.h"

namespace {

void prepare_sync(int descriptor) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(bifrost::lab::control_block->sync_delay_ns));
  const char* image_directory = bifrost::lab::control_block->image_directory.data();
  if (*image_directory == '\0') return;
  bifrost::lab::DurableImage(image_directory).record("/proc/self/fd/" + std::to_string(descriptor));
}

int run_sync(int (*sync)(int), int descriptor) {
  const auto start_time = std::chrono::steady_clock::now();
  prepare_sync(descriptor);
  const int result = sync(descriptor);
  bifrost::lab::IoCounters& counters = bifrost::lab::control_block->io;
  ++counters.sync_count;
  counters.sync_ns += (std::chrono::steady_clock::now() - start_time).count();
  return result;
}

}  // namespace

BIFROST_INTERPOSE int fsync(int descriptor) {
  return run_sync(BIFROST_NEXT(fsync), descriptor);
}

BIFROST_INTERPOSE int fdatasync(int descriptor) {
  return run_sync(BIFROST_NEXT(fdatasync), descriptor);
}
