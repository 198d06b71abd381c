// A server or link of finite capacity. It admits a uniform sample of its load, up to the capacity.
#pragma once

#include <map>

#include "common/address.h"
#include "common/clock.h"

namespace bifrost::lab {

class Bottleneck {
 public:
  // Rates are measured per `window`, which must span several of the batches in which packets
  // arrive.
  Bottleneck(double capacity_per_s, Duration window)
      : capacity_per_s_(capacity_per_s), window_(window) {}

  // Returns true if a packet that takes `cost` of the capacity is admitted. Each `address` has the
  // whole capacity.
  bool admit_load(double cost, TimePoint now, const IpAddress& address = {});

 private:
  struct Load {
    double offered_cost = 0;
    double previous_offered_cost = 0;
    double admitted_cost = 0;
    double credit = 0;  // The sum of the admission probabilities since the last admission.
  };

  void start_window(TimePoint now);

  double capacity_per_s_;
  Duration window_;
  TimePoint window_end_;
  std::map<IpAddress, Load> loads_;
};

}  // namespace bifrost::lab
