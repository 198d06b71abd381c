// The servers that a network delivers SYNs to. Each address answers a uniform sample of its SYNs,
// up to its capacity.
#pragma once

#include <map>

#include "common/address.h"
#include "common/clock.h"

namespace bifrost::lab {

class Victims {
 public:
  // Rates are measured per `window`, which must span several of the batches in which SYNs arrive.
  Victims(double answer_pps, Duration window) : answer_pps_(answer_pps), window_(window) {}

  // Returns true if `address` answers a SYN that arrives at `now`.
  bool admit_syn(const IpAddress& address, TimePoint now);

 private:
  struct Load {
    double syn_count = 0;
    double previous_syn_count = 0;
    double answer_count = 0;
    double credit = 0;  // The sum of the answer probabilities since the last answer.
  };

  void start_window(TimePoint now);

  double answer_pps_;
  Duration window_;
  TimePoint window_end_;
  std::map<IpAddress, Load> loads_;
};

}  // namespace bifrost::lab
