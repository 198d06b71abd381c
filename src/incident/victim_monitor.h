// Measures and samples, at the member's own probes, the traffic that reaches an incident's victim.
// The outbound direction of the edge links shows exactly that traffic. If the victim's link has no
// working probe, the inbound direction of all links stands in for it.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "evidence/rate_estimate.h"
#include "evidence/sample_set.h"
#include "packet/traffic_filter.h"
#include "trace/probe_client.h"

namespace bifrost {

struct MeasurementRequest {
  // With 0, only the rate is measured, and only at the probes that had traffic the last time.
  size_t max_sample_count = 0;
  bool includes_history = false;
  // Own links with an inbound limit in force. Their probes also see the packets that it drops.
  std::set<LinkId> limited_links;
};

using SamplingPoint = std::pair<LinkId, Direction>;

struct Measurement {
  bool is_available = false;  // At least one probe answered.
  bool is_complete = false;   // No traffic to the victim bypassed the probes that answered.
  // The samples may include traffic that leaves on an unprobed customer link.
  bool includes_bypass = false;
  std::vector<SamplingPoint> active_points;  // Those with traffic, sorted.
  RateEstimate rate;
  WeightedSamples samples;  // Not part of any earlier measurement.
  Duration sampled_duration{};
  // The current rate, then the rate of each complete second; negative where none was recorded.
  std::vector<double> history_pps;
  TimePoint history_end_time;  // End of the newest complete second.
  std::array<double, wire::Vector_ARRAYSIZE> vector_baseline_pps{};  // From the latest history.
  TimePoint time;  // When the last probe answered.
};

class VictimMonitor {
 public:
  using Callback = std::function<void(const Measurement&)>;

  VictimMonitor(EventLoop& loop, ProbeClient& probes, const TrafficFilter& filter);

  // One measurement at a time. `on_done` never runs during the call.
  void measure_traffic(MeasurementRequest request, Callback on_done);

 private:
  struct Survey;
  using SurveyCallback = std::function<void(const Survey&)>;

  std::vector<SamplingPoint> get_points(Direction direction) const;
  void survey_points(const std::vector<SamplingPoint>& points, const SurveyCallback& on_done);
  bool is_complete(const Survey& survey) const;
  void finish_measurement(const Survey& survey);

  EventLoop& loop_;
  ProbeClient& probes_;
  TrafficFilter filter_;
  MeasurementRequest request_;
  Callback on_done_;
  TimePoint sampled_through_;
  std::vector<SamplingPoint> active_points_;
  std::array<double, wire::Vector_ARRAYSIZE> vector_baseline_pps_{};
  CallbackGuard guard_;
};

}  // namespace bifrost
