#include "lab/router/bottleneck.h"

#include <algorithm>

namespace bifrost::lab {

bool Bottleneck::admit_load(double cost, TimePoint now, const IpAddress& address) {
  // A rising rate is underestimated for one window. This bounds the admitted load during that
  // window.
  constexpr double kMaxOvershoot = 1.02;
  if (now >= window_end_) start_window(now);
  const double capacity = capacity_per_s_ * to_seconds(window_);
  Load& load = loads_[address];
  load.offered_cost += cost;
  if (load.admitted_cost > kMaxOvershoot * capacity) return false;
  load.credit += std::min(1.0, capacity / std::max(load.offered_cost, load.previous_offered_cost));
  if (load.credit < 1) return false;
  --load.credit;
  load.admitted_cost += cost;
  return true;
}

void Bottleneck::start_window(TimePoint now) {
  const bool is_adjacent = now < window_end_ + window_;
  window_end_ = (is_adjacent ? window_end_ : now) + window_;
  std::erase_if(loads_, [](const auto& entry) { return entry.second.offered_cost == 0; });
  for (auto& [address, load] : loads_) {
    load = {.previous_offered_cost = is_adjacent ? load.offered_cost : 0, .credit = load.credit};
  }
}

}  // namespace bifrost::lab
