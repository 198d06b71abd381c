// Turns a closed bucket's staging areas into its filter. A large bucket takes milliseconds, which
// would delay queries on the loop's thread and could wait for a stalled disk on the disk thread, so
// it gets a thread of its own. A probe with little traffic never starts one.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <thread>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "digest/bucket.h"

namespace bifrost {

struct SealedContents {
  std::shared_ptr<const DestinationSummary> destinations;
  std::shared_ptr<const DestinationSummary> networks;
  std::shared_ptr<const DestinationSummary> protected_destinations;
  std::shared_ptr<const FingerprintFilter> filter;
};

class BucketSealer {
 public:
  using Callback = std::function<void(const SealedContents&)>;

  BucketSealer(EventLoop& loop, size_t max_inline_packet_count)
      : loop_(loop), max_inline_packet_count_(max_inline_packet_count) {}

  // Calls `on_done` on the loop's thread, during this call or later, unless the sealer is destroyed
  // first.
  void seal_areas(const StagingAreas& areas, size_t packet_count, const Callback& on_done);

 private:
  bool start_thread(const StagingAreas& areas, const Callback& on_done);

  EventLoop& loop_;
  const size_t max_inline_packet_count_;
  CallbackGuard guard_;
  std::list<std::jthread> threads_;
};

}  // namespace bifrost
