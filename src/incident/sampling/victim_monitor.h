// Measures and samples, at the member's own probes, the traffic that reaches an incident's victim.
// The outbound direction of the edge links shows exactly that traffic. If the victim's link has no
// working probe, or the member filters the flood before that link, the inbound direction of all
// links stands in for it. If those miss what the member diverts to a scrubber, the links to the
// scrubber do.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "common/callback_guard.h"
#include "common/event_loop.h"
#include "incident/sampling/flow_labeller.h"
#include "incident/sampling/history_queue.h"
#include "incident/sampling/measurement.h"
#include "trace/probe_client.h"

namespace bifrost {

// The longest interval that a measurement of the present samples.
inline constexpr Duration kMaxSampledDuration = 3s;

struct MeasurementRequest {
  TrafficFilter filter;
  // With 0, only the rate is measured, and only at the probes that had traffic the last time.
  size_t max_sample_count = 0;
  // End of an earlier interval of kHistoryStep to sample. Absent: the packets since the previous
  // measurement.
  std::optional<TimePoint> end_time;
  // Those in force on own links. Their probes also see the packets that these drop.
  std::map<LinkId, std::vector<TrafficFilter>> inbound_rules;
  FlowSource::RulesByLink inbound_limits;  // The same with their rates, for the sampled links.
  std::set<LinkId> limited_outbound_links;
  // Also asks every inbound probe, at most once a second, for a flood that the member filters.
  bool checks_inbound = true;
  // The request belongs to no incident, so it needs no handshakes and freezes no learning.
  bool is_passive = false;
  bool needs_profile = true;
};

class VictimMonitor {
 public:
  using Callback = std::function<void(Measurement)>;

  VictimMonitor(EventLoop& loop, ProbeClient& probes) : loop_(loop), probes_(probes) {}

  // One measurement at a time. `on_done` never runs during the call.
  void measure_traffic(MeasurementRequest request, Callback on_done);
  // Makes the next measurement sample the longest interval, whatever earlier ones have sampled.
  void restart_sampling() { sampled_through_ = handshakes_through_ = TimePoint::min(); }
  bool is_measuring() const { return on_done_ != nullptr; }
  // For samples from other sources.
  FlowLabeller& get_flow_labeller() { return flow_labeller_; }

 private:
  using SamplingPoint = std::pair<LinkId, Direction>;
  struct Survey;
  using SurveyCallback = std::function<void(const Survey&)>;

  TimePoint get_handshake_start() const;
  wire::SampleRequest build_request(size_t max_sample_count) const;
  std::vector<SamplingPoint> get_points(Direction direction) const;
  bool is_diversion(const SamplingPoint& point) const;
  bool is_covered_by_flows(const Link& link) const;
  bool has_unprobed_arrival() const;
  // True if the latest samples were taken before the member's filters.
  bool samples_arrivals() const;
  void select_arrivals(Survey& survey) const;
  void survey_points(const std::vector<SamplingPoint>& points, size_t max_sample_count,
                     SurveyCallback on_done);
  void send_requests(const std::vector<SamplingPoint>& points, wire::SampleRequest request,
                     SurveyCallback on_done, bool awaits_slow_probes = false);
  void record_response(const SamplingPoint& point, Result<wire::SampleResponse> result,
                       Survey& survey);
  std::optional<Duration> find_traffic_allowance() const;
  void schedule_slow_probe_timeout(const std::shared_ptr<Survey>& survey);
  void finish_outbound_measurement(const Survey& outbound);
  bool covers_history(const Survey& outbound) const;
  bool prefers_inbound(const Survey& inbound, const Survey& outbound) const;
  bool has_active_customer(const Survey& survey) const;
  bool is_complete(const Survey& survey) const;
  void finish_measurement(const Survey& survey);
  // `answering` supplies the handshakes, and may be `survey`.
  void combine_surveys(const Survey& survey, const Survey& answering);
  void join_handshakes(const std::vector<SamplingPoint>& points, Measurement measurement);
  void label_flows(Measurement measurement);

  EventLoop& loop_;
  ProbeClient& probes_;
  MeasurementRequest request_;
  Callback on_done_;
  TimePoint start_time_;  // Of the interval that is being sampled.
  TimePoint end_time_;
  TimePoint sampled_through_ = TimePoint::min();
  // Outcomes are known only after a delay, so handshakes lag behind the other samples.
  TimePoint handshakes_through_ = TimePoint::min();
  Duration ack_timeout_{};    // That delay, at the slowest probe of the latest samples.
  bool is_complete_ = false;  // Of the latest measurement.
  TimePoint failure_time_ = TimePoint::min();  // An outbound probe may lack the earlier samples.
  bool uses_flows_ = false;                    // The sampled links are one of the inbound points.
  bool is_inbound_turn_ = true;
  std::set<TimePoint> outbound_turns_;  // The ends of earlier intervals with only inbound samples.
  bool has_inbound_surplus_ = false;    // Far more traffic enters the member than leaves it.
  bool had_inbound_surplus_ = false;    // The same, of the peaks in the retention window.
  double checked_outbound_pps_ = 0;
  TimePoint next_inbound_check_time_ = TimePoint::min();
  std::vector<SamplingPoint> active_points_;
  std::set<SamplingPoint> traffic_points_;  // Their latest response had traffic, even a late one.
  Timer slow_probe_timer_;
  std::set<LinkId> victim_links_;       // The edge links on which the victim's traffic leaves.
  FlowLabeller::Reports flow_reports_;  // Of the current measurement.
  FlowLabeller flow_labeller_{probes_};
  CallbackGuard guard_;
};

}  // namespace bifrost
