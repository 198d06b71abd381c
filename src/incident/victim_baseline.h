// The rate that the victim's own probes recorded before the onset. Probes fail and return during an
// incident, so the first figure may cover only a part of the victim's traffic. It is then a lower
// bound, and the first complete figure replaces it.
#pragma once

#include <optional>

#include "evidence/flood_test.h"
#include "incident/victim_monitor.h"

namespace bifrost {

class VictimBaseline {
 public:
  // Records which probes see the victim's traffic now.
  void record_points(const Measurement& measurement);
  // Reads the probes' baselines from `round`, which started at `start_time` with `profile`'s onset.
  void record_round(const RoundResult& round, const FloodProfile& profile, TimePoint start_time);
  // `pps` comes from the history of the probes that were recorded last.
  void set_measured_rate(double pps) { rate_ = {pps, points_, are_points_complete_}; }
  // `pps` is another driver's complete figure.
  void adopt_rate(double pps) { rate_ = {pps, {}, true}; }
  void reset_rate() { rate_.reset(); }

  std::optional<double> get_pps() const { return rate_ ? std::optional(rate_->pps) : std::nullopt; }
  bool is_complete() const { return rate_ && rate_->is_complete; }
  // True if the rate includes all traffic that the victim's probes see now.
  bool is_comparable() const { return is_complete() || covers_points(points_); }
  bool sees_all_traffic() const { return are_points_complete_; }
  // True if the rate was measured at each of `points`, which are sorted.
  bool covers_points(std::span<const SamplingPoint> points) const;

 private:
  struct Rate {
    double pps = 0;
    std::vector<SamplingPoint> points;  // Sorted.
    bool is_complete = false;
  };

  void read_points(std::span<const SamplingPoint> points, bool are_complete,
                   const RoundResult& round, const FloodProfile& profile, TimePoint start_time);

  std::optional<Rate> rate_;
  std::vector<SamplingPoint> points_;
  bool are_points_complete_ = false;
};

}  // namespace bifrost
