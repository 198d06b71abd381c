// Recognizes a slow link on the path from the peer. Loss cannot tell whether a flood or the
// datagrams themselves have filled a link, but only a slow link spreads out the datagrams of a
// burst, each by the time that it takes to transmit.
#pragma once

#include <deque>
#include <optional>

#include "common/clock.h"
#include "proto/datagram.pb.h"

namespace bifrost {

// An estimate that includes the IP and link headers.
double get_transmitted_bits(const wire::Datagram& datagram);

class CapacityEstimator {
 public:
  void record_arrival(const wire::Datagram& datagram, TimePoint now);
  // 0 if the path is faster than a connection's highest rate, and nullopt until that is known.
  std::optional<uint32_t> get_capacity_bps() const { return capacity_bps_; }

 private:
  struct Spacing {
    Duration gap{};  // Since the previous arrival of the same burst.
    double bit_count = 0;
  };

  uint64_t previous_number_ = 0;
  uint64_t previous_burst_number_ = 0;  // That of the burst's first datagram.
  TimePoint previous_time_;
  std::deque<Spacing> spacings_;
  std::optional<uint32_t> capacity_bps_;
};

}  // namespace bifrost
