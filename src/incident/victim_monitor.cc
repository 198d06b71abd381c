#include "incident/victim_monitor.h"

#include <cmath>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kMaxSampleAge = 3s;
constexpr Duration kProbeTimeout = 1s;
// Inbound samples are used if the outbound probes miss more than a fifth of the traffic.
constexpr double kMinInboundRateRatio = 1.25;
// Time from a member's inbound probe to its outbound probe.
constexpr Duration kMaxForwardingDelay = 50ms;

bool is_valid(const wire::SampleResponse& response) {
  const auto is_finite = [](double value) { return std::isfinite(value); };
  return SampleBatchView::create(response.samples()) && is_finite(response.rates().offered_pps()) &&
         std::ranges::all_of(response.history_pps(), is_finite) &&
         std::ranges::all_of(response.vector_baseline_pps(), is_finite);
}

TimePoint get_reference_time(const wire::SampleResponse& response) {
  return TimePoint(Duration(response.reference().time_ns()));
}

double get_packet_count(const wire::SampleResponse& response) {
  return std::max<double>(response.offered_count(), response.samples().ages_ms_size());
}

void add_samples(const wire::SampleResponse& response, size_t max_count, WeightedSamples& output) {
  const SampleBatchView batch = *SampleBatchView::create(response.samples());
  const std::vector<Sample> samples =
      select_evenly(batch.get_samples(get_reference_time(response)), max_count);
  for (const Sample& sample : samples) {
    output.add_sample(sample, get_packet_count(response) / samples.size());
  }
  const Duration clock_error(response.reference().error_ns());
  // SampleSet::encode_batch() adds the path delay again.
  output.widen_errors({.error_before = batch.get_window_before() - kMaxPathDelay + clock_error,
                       .error_after = batch.get_window_after() + clock_error});
}

bool has_traffic(const wire::SampleResponse& response) {
  return response.rates().offered_pps() > 0 || response.offered_count() > 0 ||
         std::ranges::any_of(response.history_pps(), [](float pps) { return pps > 0; });
}

// A second is recorded in the sum only if it is recorded in every term.
void add_history(const wire::SampleResponse& response, Measurement& measurement) {
  std::vector<double> history{response.rates().offered_pps()};
  history.insert(history.end(), response.history_pps().begin(), response.history_pps().end());
  TimePoint end_time =
      get_reference_time(response) - std::chrono::milliseconds(response.history_age_ms());
  if (const std::vector<double>& sum = measurement.history_pps; !sum.empty()) {
    history.resize(std::min(history.size(), sum.size()));
    for (size_t index = 0; index < history.size(); ++index) {
      history[index] = std::min(history[index], sum[index]) < 0 ? -1 : history[index] + sum[index];
    }
    end_time = std::min(end_time, measurement.history_end_time);
  }
  measurement.history_pps = std::move(history);
  measurement.history_end_time = end_time;
}

}  // namespace

struct VictimMonitor::Survey {
  std::map<SamplingPoint, wire::SampleResponse> responses;
  size_t failure_count = 0;
  RateEstimate rate;
  double packet_count = 0;

  void add_response(const SamplingPoint& point, Result<wire::SampleResponse> response) {
    if (!response || !is_valid(*response)) {
      ++failure_count;
      return;
    }
    rate.pps += response->rates().offered_pps();
    rate.packet_count += response->rates().observed_packet_count();
    packet_count += get_packet_count(*response);
    responses.emplace(point, std::move(*response));
  }
};

VictimMonitor::VictimMonitor(EventLoop& loop, ProbeClient& probes, const TrafficFilter& filter)
    : loop_(loop), probes_(probes), filter_(filter), sampled_through_(loop.now() - kMaxSampleAge) {}

void VictimMonitor::measure_traffic(MeasurementRequest request, Callback on_done) {
  request_ = std::move(request);
  on_done_ = std::move(on_done);
  sampled_through_ = std::max(sampled_through_, loop_.now() - kMaxSampleAge);
  if (request_.max_sample_count == 0 && !active_points_.empty()) {
    return survey_points(active_points_,
                         [this](const auto& survey) { finish_measurement(survey); });
  }
  survey_points(get_points(wire::DIRECTION_OUT), [this](const Survey& outbound) {
    const bool has_unprobed_edge = std::ranges::any_of(
        probes_.get_links(), [](const Link& link) { return link.is_edge() && !link.probe; });
    if (!has_unprobed_edge && outbound.failure_count == 0 && outbound.packet_count > 0) {
      return finish_measurement(outbound);
    }
    survey_points(get_points(wire::DIRECTION_IN), [this, outbound](const Survey& inbound) {
      const bool prefers_inbound =
          outbound.responses.empty() || inbound.rate.pps > kMinInboundRateRatio * outbound.rate.pps;
      finish_measurement(prefers_inbound ? inbound : outbound);
    });
  });
}

std::vector<SamplingPoint> VictimMonitor::get_points(Direction direction) const {
  std::vector<SamplingPoint> points;
  for (const Link& link : probes_.get_links()) {
    const bool is_eligible = direction == wire::DIRECTION_OUT
                                 ? link.is_edge()
                                 : !request_.limited_links.contains(link.id);
    if (link.probe && is_eligible) points.emplace_back(link.id, direction);
  }
  return points;
}

void VictimMonitor::survey_points(const std::vector<SamplingPoint>& points,
                                  const SurveyCallback& on_done) {
  if (points.empty()) return loop_.post(guard_.wrap_callback([on_done] { on_done(Survey{}); }));
  wire::SampleRequest request;
  *request.mutable_filter() = to_wire(filter_);
  request.set_after_ns(sampled_through_.time_since_epoch().count());
  request.set_max_count(request_.max_sample_count);
  request.set_include_history(request_.includes_history);
  const auto state = std::make_shared<std::pair<Survey, SurveyCallback>>(Survey{}, on_done);
  for (const SamplingPoint& point : points) {
    request.set_direction(point.second);
    auto on_response = [state, point, count = points.size()](Result<wire::SampleResponse> result) {
      auto& [survey, on_survey] = *state;
      survey.add_response(point, std::move(result));
      if (survey.responses.size() + survey.failure_count == count) on_survey(survey);
    };
    probes_.request_samples(point.first, request, kProbeTimeout, guard_.wrap_callback(on_response));
  }
}

bool VictimMonitor::is_complete(const Survey& survey) const {
  if (active_points_.empty()) return false;
  const std::vector<Link>& links = probes_.get_links();
  if (active_points_[0].second == wire::DIRECTION_IN)
    return survey.responses.size() == links.size();
  // Any edge link may carry only a detour, while the victim's own link has no working probe.
  bool has_active_customer = false;
  bool has_unobserved_edge = false;
  for (const Link& link : links) {
    const SamplingPoint point{link.id, wire::DIRECTION_OUT};
    const bool is_observed = survey.responses.contains(point);
    if (link.kind == wire::LINK_KIND_CUSTOMER) {
      if (link.probe && !is_observed) return false;
      has_active_customer |= std::ranges::count(active_points_, point) > 0;
    }
    has_unobserved_edge |= link.is_edge() && !is_observed;
  }
  return has_active_customer || !has_unobserved_edge;
}

void VictimMonitor::finish_measurement(const Survey& survey) {
  Measurement measurement{
      .is_available = !survey.responses.empty(), .rate = survey.rate, .time = loop_.now()};
  TimePoint end_time = sampled_through_;
  active_points_.clear();
  if (request_.includes_history) vector_baseline_pps_ = {};
  for (const auto& [point, response] : survey.responses) {
    if (request_.max_sample_count > 0) end_time = std::max(end_time, get_reference_time(response));
    if (!has_traffic(response)) continue;
    active_points_.push_back(point);
    if (request_.includes_history) add_history(response, measurement);
    std::ranges::transform(vector_baseline_pps_, response.vector_baseline_pps(),
                           vector_baseline_pps_.begin(), std::plus{});
    if (response.samples().ages_ms().empty()) continue;
    const double fraction = get_packet_count(response) / survey.packet_count;
    add_samples(response, std::ceil(fraction * request_.max_sample_count), measurement.samples);
    if (point.second == wire::DIRECTION_IN) {
      measurement.samples.widen_errors({.error_after = kMaxForwardingDelay});
    }
  }
  if (request_.includes_history && active_points_.empty() && measurement.is_available) {
    add_history(survey.responses.begin()->second, measurement);
  }
  measurement.active_points = active_points_;
  measurement.vector_baseline_pps = vector_baseline_pps_;
  measurement.is_complete = is_complete(survey);
  measurement.includes_bypass = !active_points_.empty() &&
                                active_points_[0].second == wire::DIRECTION_IN &&
                                std::ranges::any_of(probes_.get_links(), [](const Link& link) {
                                  return link.kind == wire::LINK_KIND_CUSTOMER && !link.probe;
                                });
  measurement.sampled_duration = end_time - std::exchange(sampled_through_, end_time);
  std::exchange(on_done_, nullptr)(measurement);
}

}  // namespace bifrost
