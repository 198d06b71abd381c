#include "incident/sampling/victim_monitor.h"

#include <cmath>
#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

constexpr Duration kProbeTimeout = 1s;
// The allowance of a probe whose round trip is kProbeTimeout.
constexpr Duration kMaxExtraAllowance = 1500ms;
// Admits the response of a probe that has recovered since its allowance was measured.
constexpr Duration kSlowProbeTimeout = 100ms;
// Inbound samples are used if the outbound probes miss more than a fifth of the traffic.
constexpr double kMinInboundRateRatio = 1.25;
// They take turns if it is at least the smallest entry that must be found.
constexpr double kMinMissedFraction = 0.01;
constexpr double kMinMissedPps = 5;
// Time from a member's inbound probe to its outbound probe.
constexpr Duration kMaxForwardingDelay = 50ms;
// A probe answers "not seen" only after its mirror delay, so newer samples would delay the round.
constexpr Duration kMinSampleAge = 60ms;
// A slow client's ACK corrects its outcome later. The newest outcomes are therefore a small part of
// a long interval, but would be all that a sequence of short ones contains.
constexpr Duration kMinLaterHandshakeAge = 1s;
// Show which part of a limited link's rate its rules do not match.
constexpr size_t kPolledSampleCount = 256;
constexpr size_t kMaxProfileCount = 2048;
constexpr Duration kInboundCheckInterval = 1s;
// A probe's count lacks its newest time slice.
constexpr Duration kMaxUncountedDuration = 1s;

// Stands for all sampled links. No link has an empty name.
const std::pair<LinkId, Direction> kFlowPoint{{}, wire::DIRECTION_IN};

bool has_surplus(double inbound_pps, double outbound_pps) {
  return inbound_pps > kMinInboundRateRatio * outbound_pps + kMinMissedPps;
}

bool has_traffic(const wire::SampleResponse& response) {
  return response.rates().peak_pps() > 0 || response.offered_count() > 0;
}

bool has_missing_probe(const wire::SampleResponse& response) {
  return response.rates().missing_probe_count() > 0;
}

// `indexes` has the index in `details` of each awaited ACK.
void apply_ack_lookups(const auto& responses, std::span<const size_t> indexes,
                       std::span<SampleDetail> details) {
  const auto visit_details = [&](const wire::IndexSet& set, const auto& visit) {
    for (const uint32_t index :
         decode_index_set(set, indexes.size()).value_or(std::vector<uint32_t>())) {
      visit(details[indexes[index]]);
    }
  };
  for (const wire::SampleResponse& response : responses) {
    visit_details(response.found_acks(),
                  [](SampleDetail& detail) { detail.handshake = Handshake::kComplete; });
  }
  for (const wire::SampleResponse& response : responses) {
    visit_details(response.unknown_acks(), [](SampleDetail& detail) {
      if (detail.handshake == Handshake::kComplete) return;
      detail.handshake = Handshake::kUnknown;
      detail.handshake_weight = detail.answered_weight = 0;
    });
  }
}

}  // namespace

struct VictimMonitor::Survey {
  std::map<SamplingPoint, wire::SampleResponse> responses;
  std::set<SamplingPoint> pending_points;
  size_t point_count = 0;
  size_t failure_count = 0;
  double offered_pps = 0;
  double peak_pps = 0;
  double packet_count = 0;   // In the sampled interval.
  bool is_diverted = false;  // The responses are those of the links to a scrubber.
  SurveyCallback on_done;

  void add_response(const SamplingPoint& point, Result<wire::SampleResponse> response) {
    if (!response) {
      ++failure_count;
      return;
    }
    offered_pps += response->rates().offered_pps();
    peak_pps += response->rates().peak_pps();
    packet_count += static_cast<double>(response->offered_count());
    responses.emplace(point, std::move(*response));
  }

  // Includes a LAG of which only some probes have answered.
  bool has_failure() const {
    return failure_count > 0 ||
           std::ranges::any_of(responses | std::views::values, has_missing_probe);
  }

  bool observes_point(const SamplingPoint& point) const {
    const auto response = responses.find(point);
    return response != responses.end() && !has_missing_probe(response->second);
  }

  double sum_incomplete_pps() const {
    double pps = 0;
    for (const auto& [point, response] : responses) pps += estimate_incomplete_pps(response);
    return pps;
  }

  // After a failover, only the idle link has a profile of the traffic.
  std::vector<const wire::SampleResponse*> list_useful_responses() const {
    std::vector<const wire::SampleResponse*> useful;
    for (const auto& [point, response] : responses) {
      if (has_traffic(response) || response.profile().weights_pps_size() > 0)
        useful.push_back(&response);
    }
    return useful;
  }

  std::vector<SamplingPoint> list_active_points() const {
    std::vector<SamplingPoint> points;
    for (const auto& [point, response] : responses) {
      if (has_traffic(response)) points.push_back(point);
    }
    return points;
  }

  void finish() { std::exchange(on_done, nullptr)(*this); }
};

void VictimMonitor::measure_traffic(MeasurementRequest request, Callback on_done) {
  request_ = std::move(request);
  on_done_ = std::move(on_done);
  outbound_turns_.erase(outbound_turns_.begin(),
                        outbound_turns_.lower_bound(loop_.now() - kMaxFloodSampleAge));
  end_time_ = std::min(request_.end_time.value_or(TimePoint::max()), loop_.now() - kMinSampleAge);
  start_time_ = end_time_ - (request_.end_time ? kHistoryStep : kMaxSampledDuration);
  start_time_ = std::clamp(request_.end_time ? loop_.now() - kMaxFloodSampleAge : sampled_through_,
                           start_time_, end_time_);
  if (request_.max_sample_count == 0 && !active_points_.empty()) {
    const auto finish = samples_arrivals() ? &VictimMonitor::finish_measurement
                                           : &VictimMonitor::finish_outbound_measurement;
    return survey_points(active_points_, 0, std::bind_front(finish, this));
  }
  survey_points(
      get_points(wire::DIRECTION_OUT), request_.max_sample_count, [this](const Survey& outbound) {
        // The flood may leave on an unprobed link, or end at a scrubber.
        const bool may_miss_flood = std::ranges::any_of(probes_.get_links(), [](const Link& link) {
          return link.is_scrubber() || link.is_sampled || (link.is_edge() && !link.probe);
        });
        if (outbound.has_failure()) failure_time_ = loop_.now();
        // A probe's samples are far denser, and have handshakes.
        uses_flows_ = probes_.get_flow_source() != nullptr && !has_active_customer(outbound) &&
                      std::ranges::any_of(probes_.get_links(), &Link::is_sampled);
        victim_links_.clear();
        for (const auto& [point, response] : outbound.responses) {
          if (has_traffic(response)) victim_links_.insert(point.first);
        }
        if (request_.end_time && outbound_turns_.erase(*request_.end_time) > 0)
          return finish_measurement(outbound);
        if (!may_miss_flood && !has_inbound_surplus_ &&
            (request_.end_time ? covers_history(outbound)
                               : failure_time_ < end_time_ && outbound.offered_pps > 0)) {
          return finish_outbound_measurement(outbound);
        }
        const auto kept = std::make_shared<Survey>(Survey{.responses = outbound.responses,
                                                          .failure_count = outbound.failure_count,
                                                          .offered_pps = outbound.offered_pps,
                                                          .peak_pps = outbound.peak_pps,
                                                          .packet_count = outbound.packet_count});
        survey_points(get_points(wire::DIRECTION_IN), request_.max_sample_count,
                      [this, kept](const Survey& inbound) {
                        has_inbound_surplus_ &= inbound.has_failure() ||
                                                has_surplus(inbound.offered_pps, kept->offered_pps);
                        is_inbound_turn_ ^= request_.max_sample_count > 0 && !request_.end_time;
                        if (!prefers_inbound(inbound, *kept)) return finish_measurement(*kept);
                        if (request_.end_time && has_unprobed_arrival() &&
                            kept->packet_count >= kMinGroupSampleCount)
                          outbound_turns_.insert(*request_.end_time);
                        // Answers to forged sources may leave on another link than their SYNs
                        // entered.
                        const bool lacks_answers =
                            inbound.is_diverted ||
                            kept->sum_incomplete_pps() >
                                kMinInboundRateRatio * inbound.sum_incomplete_pps();
                        combine_surveys(inbound, lacks_answers ? *kept : inbound);
                      });
      });
}

// A probe may have restarted while no manager asked it, and a filtered flood may have ended.
bool VictimMonitor::covers_history(const Survey& outbound) const {
  const Duration age = loop_.now() - start_time_;
  return failure_time_ < start_time_ && !had_inbound_surplus_ &&
         std::ranges::all_of(
             outbound.responses | std::views::values,
             [&](const auto& response) {
               return 1ms * response.rates().counted_ms() + kMaxUncountedDuration >= age;
             });
}

// A SYN proxy or a filter inside the member hides a flood from the outbound probes. The check
// delays no measurement, because any of the member's probes may be frozen.
void VictimMonitor::finish_outbound_measurement(const Survey& outbound) {
  if (request_.checks_inbound && !has_inbound_surplus_ && !outbound.has_failure() &&
      loop_.now() >= next_inbound_check_time_) {
    next_inbound_check_time_ = loop_.now() + kInboundCheckInterval;
    // A probe's rate may be a time slice old, so a falling rate must not count as a surplus.
    const double outbound_pps =
        std::max(outbound.offered_pps, std::exchange(checked_outbound_pps_, outbound.offered_pps));
    send_requests(
        get_points(wire::DIRECTION_IN), build_request(0),
        [this, outbound_pps, peak_pps = outbound.peak_pps](const Survey& inbound) {
          had_inbound_surplus_ = has_surplus(inbound.peak_pps, peak_pps);
          if (!has_surplus(inbound.offered_pps, outbound_pps)) return;
          has_inbound_surplus_ = true;
          active_points_.clear();
        },
        /*awaits_slow_probes=*/true);
  }
  finish_measurement(outbound);
}

// If each direction may miss some traffic, they take turns.
bool VictimMonitor::prefers_inbound(const Survey& inbound, const Survey& outbound) const {
  if (!has_active_customer(outbound)) {
    // The outbound probes may see only a detour.
    return outbound.responses.empty() ||
           kMinInboundRateRatio * inbound.peak_pps > outbound.peak_pps ||
           (is_inbound_turn_ && inbound.peak_pps > 0);
  }
  const double missed_count = inbound.packet_count - outbound.packet_count;
  const double min_count = kMinGroupSampleCount + kMinMissedFraction * outbound.packet_count;
  // A LAG with a missing probe has extrapolated counts, and can label only its own samples.
  const bool has_partial_lag =
      std::ranges::any_of(outbound.responses | std::views::values, [](const auto& response) {
        return has_missing_probe(response) && response.offered_count() > 0;
      });
  // In a flood's first second, the probes' rates lag behind their samples by different times.
  if ((!request_.end_time && missed_count >= 0 &&
       has_surplus(inbound.offered_pps, outbound.offered_pps)) ||
      missed_count > std::max(min_count, outbound.packet_count)) {
    // Traffic that arrives on an unprobed link passes only the outbound probes.
    return is_inbound_turn_ || request_.end_time || (!has_unprobed_arrival() && !has_partial_lag) ||
           outbound.packet_count == 0;
  }
  // What arrives on one unprobed link can offset what leaves on another, so equal counts say
  // nothing.
  const std::vector<Link>& links = probes_.get_links();
  const bool may_be_offset = std::ranges::any_of(
      links, [](const Link& link) { return link.kind == wire::LINK_KIND_CUSTOMER && !link.probe; });
  if (has_partial_lag && !may_be_offset) return false;
  const bool may_be_cancelled = may_be_offset && std::ranges::count_if(links, [](const Link& link) {
                                                   return !link.probe;
                                                 }) > 1;
  return is_inbound_turn_ && inbound.packet_count > 0 &&
         (may_be_cancelled || (may_be_offset ? std::abs(missed_count) : missed_count) > min_count);
}

TimePoint VictimMonitor::get_handshake_start() const {
  const Duration min_age = std::max(kMinLaterHandshakeAge, ack_timeout_);
  return std::max(handshakes_through_, end_time_ - kMaxSampledDuration - min_age);
}

wire::SampleRequest VictimMonitor::build_request(size_t max_sample_count) const {
  wire::SampleRequest request;
  *request.mutable_filter() = to_wire(request_.filter);
  request.set_after_ns(start_time_.time_since_epoch().count());
  request.set_before_ns(end_time_.time_since_epoch().count());
  request.set_is_passive(request_.is_passive);
  if (max_sample_count == 0) return request;
  request.set_max_count(max_sample_count);
  if (!request_.end_time && request_.needs_profile) request.set_max_profile_count(kMaxProfileCount);
  if (request_.is_passive) return request;
  request.set_max_handshake_count(max_sample_count);
  if (!request_.end_time) {
    request.set_max_verified_source_count(kMaxVerifiedSourceCount);
    request.set_handshakes_after_ns(get_handshake_start().time_since_epoch().count());
  }
  return request;
}

std::vector<VictimMonitor::SamplingPoint> VictimMonitor::get_points(Direction direction) const {
  std::vector<SamplingPoint> points;
  for (const Link& link : probes_.get_links()) {
    if (link.probe && (direction == wire::DIRECTION_IN || link.is_edge())) {
      points.emplace_back(link.id, link.is_scrubber() ? wire::DIRECTION_OUT : direction);
    }
  }
  if (direction == wire::DIRECTION_IN && uses_flows_) points.push_back(kFlowPoint);
  return points;
}

bool VictimMonitor::is_diversion(const SamplingPoint& point) const {
  return std::ranges::any_of(probes_.get_links(), [&](const Link& link) {
    return link.is_scrubber() && link.id == point.first;
  });
}

bool VictimMonitor::is_covered_by_flows(const Link& link) const {
  return uses_flows_ && link.is_sampled && probes_.get_flow_source()->is_receiving(link.id);
}

bool VictimMonitor::has_unprobed_arrival() const {
  return std::ranges::any_of(probes_.get_links(), [this](const Link& link) {
    return link.kind != wire::LINK_KIND_CUSTOMER && !link.is_scrubber() && !link.probe &&
           !is_covered_by_flows(link);
  });
}

bool VictimMonitor::samples_arrivals() const {
  return !active_points_.empty() &&
         (active_points_[0].second == wire::DIRECTION_IN || is_diversion(active_points_[0]));
}

// A diverted packet passes an inbound probe and a scrubber's, and must be counted once.
void VictimMonitor::select_arrivals(Survey& survey) const {
  if (std::ranges::none_of(survey.responses | std::views::keys,
                           std::bind_front(&VictimMonitor::is_diversion, this))) {
    return;
  }
  Survey inbound;
  Survey diverted{.is_diverted = true};
  for (auto& [point, response] : survey.responses)
    (is_diversion(point) ? diverted : inbound).add_response(point, std::move(response));
  Survey& selected =
      inbound.responses.empty() || has_surplus(diverted.offered_pps, inbound.offered_pps) ? diverted
                                                                                          : inbound;
  selected.failure_count = survey.failure_count;
  selected.point_count = selected.responses.size() + survey.failure_count;
  selected.on_done = std::move(survey.on_done);
  survey = std::move(selected);
}

void VictimMonitor::survey_points(const std::vector<SamplingPoint>& points, size_t max_sample_count,
                                  SurveyCallback on_done) {
  send_requests(points, build_request(max_sample_count), std::move(on_done));
}

void VictimMonitor::record_response(const SamplingPoint& point, Result<wire::SampleResponse> result,
                                    Survey& survey) {
  if (survey.pending_points.erase(point) == 0) return;
  if (const auto rules = request_.inbound_rules.find(point.first);
      result && point.second == wire::DIRECTION_IN && rules != request_.inbound_rules.end()) {
    remove_limited_traffic(rules->second, *result);
  }
  // A failed probe counts as none, so the other probes' flows stand in for its own.
  if (!result) flow_reports_[point.first].clear();
  if (result && result->has_handshakes()) {
    flow_reports_[point.first].assign(result->flows().begin(), result->flows().end());
    flow_labeller_.set_missing_probe_count(point.first, result->rates().missing_probe_count());
  }
  survey.add_response(point, std::move(result));
  if (!survey.pending_points.empty()) return;
  select_arrivals(survey);
  survey.finish();
}

// Returns the largest round trip allowance of the probes that the samples come from: those of the
// victim's own links, or else all with its traffic. Returns nullopt if no probe has its traffic.
std::optional<Duration> VictimMonitor::find_traffic_allowance() const {
  std::optional<Duration> any_allowance;
  std::optional<Duration> customer_allowance;
  for (const auto& [id, direction] : traffic_points_) {
    const std::optional allowance = probes_.get_round_trip_allowance(id);
    any_allowance = std::max(any_allowance, allowance);
    const auto link = std::ranges::find(probes_.get_links(), id, &Link::id);
    if (direction == wire::DIRECTION_OUT && link != probes_.get_links().end() &&
        link->kind == wire::LINK_KIND_CUSTOMER) {
      customer_allowance = std::max(customer_allowance, allowance);
    }
  }
  return customer_allowance && !has_inbound_surplus_ ? customer_allowance : any_allowance;
}

// A slow probe that supplies no samples must not delay those of the others.
void VictimMonitor::schedule_slow_probe_timeout(const std::shared_ptr<Survey>& survey) {
  const auto are_slower_than = [&](Duration allowance) {
    return std::ranges::all_of(survey->pending_points, [&](const SamplingPoint& point) {
      return probes_.get_round_trip_allowance(point.first) > allowance + kMaxExtraAllowance;
    });
  };
  if (survey->pending_points.empty() || !are_slower_than(0s)) return;
  const std::optional<Duration> allowance = find_traffic_allowance();
  if (!allowance || !are_slower_than(*allowance)) return;
  slow_probe_timer_ = loop_.schedule(kSlowProbeTimeout, [this, survey] {
    for (const SamplingPoint& point : std::set(survey->pending_points)) {
      record_response(
          point, make_error(ErrorCode::kTimeout, "the probe of link {} timed out", point.first),
          *survey);
    }
  });
}

void VictimMonitor::send_requests(const std::vector<SamplingPoint>& points,
                                  wire::SampleRequest request, SurveyCallback on_done,
                                  bool awaits_slow_probes) {
  const auto survey = std::make_shared<Survey>();
  survey->point_count = points.size();
  survey->pending_points.insert(points.begin(), points.end());
  survey->on_done = std::move(on_done);
  if (points.empty()) return loop_.post(guard_.wrap_callback([survey] { survey->finish(); }));
  const auto handle_response =
      [this, survey, awaits_slow_probes, has_rates = !request.has_awaited_acks()](
          const SamplingPoint& point, Result<wire::SampleResponse> result) {
        if (result && !is_valid_response(*result))
          result = make_input_error("invalid sample response");
        if (has_rates) traffic_points_.erase(point);
        if (has_rates && result && has_traffic(*result)) traffic_points_.insert(point);
        // The last response ends the measurement, whose callback may destroy this monitor.
        const bool has_more = survey->pending_points.size() > 1;
        record_response(point, std::move(result), *survey);
        if (!has_more || awaits_slow_probes) return;
        // The check visits every pending link. A response from the same probe cannot change it.
        if (probes_.get_round_trip_allowance(point.first) !=
            probes_.get_round_trip_allowance(survey->pending_points.begin()->first)) {
          schedule_slow_probe_timeout(survey);
        }
      };
  if (!awaits_slow_probes) schedule_slow_probe_timeout(survey);
  const bool is_poll = request.max_count() == 0 && !request.has_awaited_acks();
  for (const SamplingPoint& point : points) {
    request.set_direction(point.second);
    if (point == kFlowPoint) {
      if (is_poll) request.set_max_count(0);
      loop_.post(guard_.wrap_callback([this, handle_response, request] {
        handle_response(kFlowPoint,
                        probes_.get_flow_source()->draw_samples(request, request_.inbound_limits));
      }));
      continue;
    }
    if (is_poll) {
      const bool has_rules =
          point.second == wire::DIRECTION_IN && request_.inbound_rules.contains(point.first);
      request.set_max_count(has_rules ? kPolledSampleCount : 0);
    }
    probes_.request_samples(point.first, request, kProbeTimeout,
                            guard_.wrap_callback(std::bind_front(handle_response, point)));
  }
}

bool VictimMonitor::has_active_customer(const Survey& survey) const {
  return std::ranges::any_of(probes_.get_links(), [&](const Link& link) {
    const auto response = survey.responses.find({link.id, wire::DIRECTION_OUT});
    return link.kind == wire::LINK_KIND_CUSTOMER && response != survey.responses.end() &&
           has_traffic(response->second);
  });
}

bool VictimMonitor::is_complete(const Survey& survey) const {
  if (active_points_.empty()) return false;
  const std::vector<Link>& links = probes_.get_links();
  if (samples_arrivals()) {
    return std::ranges::all_of(links, [&](const Link& link) {
      return link.is_scrubber() || is_covered_by_flows(link) ||
             survey.observes_point({link.id, wire::DIRECTION_IN});
    });
  }
  // Any edge link may carry only a detour, while the victim's own link has no working probe.
  bool has_unobserved_edge = false;
  for (const Link& link : links) {
    const bool is_observed = survey.observes_point({link.id, wire::DIRECTION_OUT});
    if (link.kind == wire::LINK_KIND_CUSTOMER && link.probe && !is_observed) return false;
    has_unobserved_edge |= link.is_edge() && !is_observed;
  }
  return has_active_customer(survey) || !has_unobserved_edge;
}

void VictimMonitor::finish_measurement(const Survey& survey) {
  combine_surveys(survey, survey);
}

void VictimMonitor::combine_surveys(const Survey& survey, const Survey& answering) {
  const bool is_poll = request_.max_sample_count == 0 && !active_points_.empty();
  active_points_ = survey.list_active_points();
  const std::vector<SamplingPoint> answering_points = answering.list_active_points();
  const bool precedes_limit =
      std::ranges::any_of(answering_points, [&](const SamplingPoint& point) {
        return request_.limited_outbound_links.contains(point.first);
      });
  if (request_.max_sample_count > 0)
    flow_labeller_.set_reports(std::exchange(flow_reports_, {}), victim_links_);
  const TimePoint now = loop_.now();
  const bool is_first = sampled_through_ == TimePoint::min();
  const bool has_two_surveys = &answering != &survey;
  const SampleSelection selection{request_.max_sample_count / (has_two_surveys ? 2 : 1),
                                  std::max<Duration>(end_time_ - start_time_, 1ms),
                                  is_first ? end_time_ : now - kMinLaterHandshakeAge,
                                  precedes_limit};
  Measurement measurement = combine_responses(survey.list_useful_responses(), selection);
  const std::vector<const wire::SampleResponse*> responses = answering.list_useful_responses();
  if (has_two_surveys) {
    const Measurement answers = combine_responses(responses, selection);
    replace_handshakes(answers, measurement);
    // A scrubber's links are idle in normal times, so they have no profile.
    if (survey.is_diverted && answers.profile) measurement.profile = answers.profile;
  }
  measurement.lacks_outbound_samples =
      request_.end_time && outbound_turns_.contains(*request_.end_time);
  measurement.is_available = !survey.responses.empty();
  // A poll omits the links without traffic, which does not make them unobserved.
  is_complete_ = is_complete(survey) ||
                 (is_poll && is_complete_ && !survey.has_failure() && !active_points_.empty());
  measurement.is_complete = is_complete_;
  if (measurement.profile) {
    measurement.profile->answers = flow_labeller_.sum_answer_rates();
    measurement.profile->normal.has_all_probes = failure_time_ == TimePoint::min() &&
                                                 !survey.has_failure() &&
                                                 survey.responses.size() >= survey.point_count;
  }
  WeightedSamples& samples = measurement.samples;
  samples.is_partial = survey.has_failure() || (samples_arrivals() && has_unprobed_arrival());
  if (samples_arrivals()) {
    samples.widen_errors({.error_after = kMaxForwardingDelay});
  }
  if (request_.max_sample_count > 0 && !request_.end_time && measurement.is_available) {
    const Duration duration = end_time_ - kMinLaterHandshakeAge - get_handshake_start();
    const auto is_unanswered = [&](const wire::SampleResponse* response) {
      return response->handshakes().answered_pps() == 0 &&
             1ms * response->handshakes().known_ms() >= duration;
    };
    if (duration >= 1s && !survey.has_failure() && std::ranges::all_of(responses, is_unanswered)) {
      samples.unanswered_duration = duration;
      samples.unanswered_end = end_time_ - kMinLaterHandshakeAge;
    }
    ack_timeout_ = {};
    for (const wire::SampleResponse* response : responses) {
      ack_timeout_ = std::max<Duration>(
          ack_timeout_, get_max_ack_lag(responses) + 1ms * response->handshakes().ack_timeout_ms());
    }
    // A silence stays in the next interval, because a backlog may follow it.
    if (!samples.samples.empty()) sampled_through_ = end_time_;
    for (size_t index = 0; index < samples.samples.size(); ++index) {
      if (samples.details[index].handshake == Handshake::kUnknown) continue;
      handshakes_through_ = std::max(handshakes_through_, samples.samples[index].time);
    }
  }
  join_handshakes(answering_points, std::move(measurement));
}

// With per-packet load balancing, a client's ACK may take another link than its SYN. To each probe
// alone, that handshake is a flood's.
void VictimMonitor::join_handshakes(const std::vector<SamplingPoint>& points,
                                    Measurement measurement) {
  std::vector<size_t> indexes;
  std::vector<Sample> syns;
  wire::AwaitedAcks awaited;
  for (size_t index = 0; index < measurement.samples.details.size(); ++index) {
    const SampleDetail& detail = measurement.samples.details[index];
    if (detail.handshake != Handshake::kIncomplete || !detail.ack_number) continue;
    indexes.push_back(index);
    syns.push_back(measurement.samples.samples[index]);
    awaited.add_ack_numbers(*detail.ack_number);
  }
  if (points.size() < 2 || syns.empty()) {
    return label_flows(std::move(measurement));
  }
  *awaited.mutable_syns() = encode_sample_batch(syns, end_time_, 0s, 0s);
  wire::SampleRequest request = build_request(0);
  *request.mutable_awaited_acks() = std::move(awaited);
  request.set_handshakes_after_ns(
      std::ranges::min(syns, {}, &Sample::time).time.time_since_epoch().count());
  send_requests(
      points, std::move(request),
      [this, indexes, measurement = std::move(measurement)](const Survey& survey) mutable {
        apply_ack_lookups(survey.responses | std::views::values, indexes,
                          measurement.samples.details);
        label_flows(std::move(measurement));
      });
}

void VictimMonitor::label_flows(Measurement measurement) {
  WeightedSamples unlabelled = std::exchange(measurement.samples, {});
  // What arrives on one link may be the reply to a request that left on another.
  std::set<LinkId> sampled_links;
  if (!samples_arrivals() || active_points_.size() == 1) {
    for (const SamplingPoint& point : active_points_) sampled_links.insert(point.first);
  }
  flow_labeller_.label_samples(
      std::move(unlabelled), request_.filter.destination,
      [this, measurement = std::move(measurement)](WeightedSamples samples) mutable {
        measurement.samples = std::move(samples);
        std::exchange(on_done_, nullptr)(std::move(measurement));
      },
      std::move(sampled_links));
}

}  // namespace bifrost
