#include "lab/router/victims.h"

#include <algorithm>

namespace bifrost::lab {

bool Victims::admit_syn(const IpAddress& address, TimePoint now) {
  // A rising rate is underestimated for one window. This bounds the answers during that window.
  constexpr double kMaxOvershoot = 1.02;
  if (now >= window_end_) start_window(now);
  const double capacity = answer_pps_ * to_seconds(window_);
  Load& load = loads_[address];
  ++load.syn_count;
  if (load.answer_count > kMaxOvershoot * capacity) return false;
  load.credit += std::min(1.0, capacity / std::max(load.syn_count, load.previous_syn_count));
  if (load.credit < 1) return false;
  --load.credit;
  ++load.answer_count;
  return true;
}

void Victims::start_window(TimePoint now) {
  const bool is_adjacent = now < window_end_ + window_;
  window_end_ = (is_adjacent ? window_end_ : now) + window_;
  std::erase_if(loads_, [](const auto& entry) { return entry.second.syn_count == 0; });
  for (auto& [address, load] : loads_) {
    load = {.previous_syn_count = is_adjacent ? load.syn_count : 0, .credit = load.credit};
  }
}

}  // namespace bifrost::lab
