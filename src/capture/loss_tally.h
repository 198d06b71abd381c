// Decides how many of an input's lost frames its rates should include. The kernel's counts are
// exact. A jump in a tunnel's sequence numbers may also be an outage, a second counter of the
// session, or frames that the kernel has counted, and would then inflate a rate.
#pragma once

#include <cstdint>
#include <map>

#include "capture/sequence_tracker.h"

namespace bifrost {

class LossTally {
 public:
  struct Losses {
    uint64_t local_count = 0;
    std::map<uint32_t, uint64_t> upstream_counts;  // By UpstreamLoss::link_identifier.
  };

  // For frames that reached this host.
  void add_local_loss(uint64_t count);
  // `time` is no later than the arrival of the frame that showed the loss.
  void add_upstream_loss(const UpstreamLoss& loss, TimePoint time);

  // Returns the losses since the last call.
  Losses take_losses(TimePoint now);

 private:
  Losses losses_;
  uint64_t unseen_local_count_ = 0;  // Local losses that no sequence number has shown yet.
  TimePoint local_loss_time_ = TimePoint::min();
  TimePoint upstream_loss_time_ = TimePoint::min();
};

}  // namespace bifrost
