#include "probe/sample_responder.h"

#include "common/protocol_limits.h"
#include "probe/flow_queries.h"

namespace bifrost {

void SampleResponder::encode_samples(std::span<const RetainedSample> samples,
                                     TimePoint reference_time, auto& message) const {
  std::vector<Sample> inputs;
  inputs.reserve(samples.size());
  uint32_t max_read_delay_ms = 0;
  for (const RetainedSample& retained : samples) {
    inputs.push_back(retained.sample);
    message.mutable_ttls()->push_back(char(retained.ttl));
    max_read_delay_ms = std::max(max_read_delay_ms, retained.max_read_delay_ms);
  }
  const Duration window_before = kMaxPathDelay + max_mirror_delay_ + 1ms * max_read_delay_ms;
  *message.mutable_samples() = encode_sample_batch(inputs, reference_time, window_before, 0s);
}

Result<> SampleResponder::handle_request(const wire::SampleRequest& request,
                                         const PeerStatus& manager, Callback on_done) {
  if (request.has_awaited_acks() || request.has_flow_lookup()) {
    BIFROST_ASSIGN(wire::SampleResponse response, request.has_flow_lookup()
                                                      ? look_up_flows(request, manager)
                                                      : find_awaited_acks(request, manager));
    on_done(std::move(response));
    return {};
  }
  if (request.filter().has_source()) return sample_source(request, manager).map(on_done);
  BIFROST_ASSIGN(const TrafficFilter filter, from_wire(request.filter()));
  SampleQuery query{.filter = filter,
                    .direction = request.direction(),
                    .after = {manager.to_local_time(request.after_ns()), manager.clock_error},
                    .min_count = request.min_count(),
                    .max_count = request.max_count(),
                    .timeout = 1ms * request.timeout_ms(),
                    .is_passive = request.is_passive()};
  if (request.has_before_ns()) query.before = manager.to_local_time(request.before_ns());
  std::optional<TimePoint> handshake_start;
  if (request.has_handshakes_after_ns()) {
    handshake_start = manager.to_local_time(request.handshakes_after_ns());
  }
  return sampler_.draw_samples(query, [this, filter, request, handshake_start,
                                       on_done = std::move(on_done)](const DrawnSamples& drawn) {
    const Direction direction = request.direction();
    wire::SampleResponse response;
    response.set_request_id(request.request_id());
    *response.mutable_reference() = to_wire(TimeEstimate{drawn.end});
    encode_samples(drawn.samples, drawn.end, response);
    response.set_offered_count(drawn.offered_count);
    if (!request.is_passive()) monitor_.watch_filters({&filter, 1}, Asn{request.requester_asn()});
    *response.mutable_rates() = monitor_.report_rates(filter, direction, drawn.end);
    if (!sampler_.is_own_prefix(filter.destination)) return on_done(std::move(response));

    if (request.max_handshake_count() > 0) {
      if (std::ranges::any_of(drawn.samples, &RetainedSample::quoted_flow)) {
        for (const RetainedSample& retained : drawn.samples)
          response.add_quoted_flows(retained.quoted_flow);
      }
      for (wire::FlowReport& report :
           build_flow_reports(sampler_.get_recorders(), filter.destination, sampler_.get_time()))
        *response.add_flows() = std::move(report);
      *response.mutable_handshakes() =
          build_handshake_report(filter, direction, handshake_start.value_or(drawn.start),
                                 drawn.end, request.max_handshake_count());
    }
    if (request.max_profile_count() > 0) {
      *response.mutable_profile() =
          profiles_.build_profile(filter.destination, direction, request.max_profile_count());
    }
    if (request.max_verified_source_count() > 0) {
      *response.mutable_verified_sources() =
          encode_source_networks(profiles_.get_table(direction).list_verified_sources(
              filter.destination,
              std::min<size_t>(request.max_verified_source_count(), kMaxVerifiedSourceCount)));
    }
    on_done(std::move(response));
  });
}

// It does not wait for `min_count`. The rates tell for how long the filter has been watched.
Result<wire::SampleResponse> SampleResponder::sample_source(const wire::SampleRequest& request,
                                                            const PeerStatus& manager) {
  BIFROST_ASSIGN(const TrafficFilter filter, from_wire(request.filter()));
  BIFROST_TRY(sources_.watch_filters({&filter, 1}, Asn{request.requester_asn()}));
  const std::vector<RetainedSample> samples = sources_.draw_samples(
      filter, request.direction(), manager.to_local_time(request.after_ns()), request.max_count());
  const TimePoint now = sampler_.get_time();
  wire::SampleResponse response;
  response.set_request_id(request.request_id());
  *response.mutable_reference() = to_wire(TimeEstimate{now});
  encode_samples(samples, now, response);
  response.set_offered_count(samples.size());
  *response.mutable_rates() = sources_.report_rates(filter, request.direction(), now);
  return response;
}

wire::HandshakeReport SampleResponder::build_handshake_report(const TrafficFilter& filter,
                                                              Direction direction, TimePoint start,
                                                              TimePoint end, size_t max_count) {
  HandshakeMonitor& handshakes = sampler_.get_handshakes();
  handshakes.update_trackers();
  SampleCandidates candidates(std::min(max_count, kMaxSamplesPerQuery));
  const HandshakeTracker& tracker = handshakes.get_tracker(direction);
  const Duration ack_timeout = tracker.compute_ack_timeout(filter.destination);
  const TimePoint known_end = std::min(end, tracker.get_known_through(ack_timeout));
  tracker.visit_handshakes(
      start, known_end,
      [&](const RetainedSample& syn) {
        if (syn.matches(filter)) candidates.add_sample(syn);
      },
      find_sample_partition(filter.destination));
  const std::vector<RetainedSample> samples = candidates.take_samples();
  wire::HandshakeReport report;
  encode_samples(samples, end, report);
  std::vector<uint32_t> completed_indexes;
  for (uint32_t index = 0; index < samples.size(); ++index) {
    if (samples[index].is_completed) completed_indexes.push_back(index);
    report.add_ack_numbers(samples[index].is_completed ? 0 : samples[index].ack_number);
  }
  *report.mutable_completed() = encode_index_set(completed_indexes);

  const Prefix& destination = filter.destination;
  const HandshakeRates rates = handshakes.measure_rates(filter, direction, start, known_end);
  report.set_known_ms(to_milliseconds(rates.known_time));
  report.set_ack_timeout_ms(to_milliseconds(ack_timeout));
  const TimePoint read_through = tracker.get_acks_read_through();
  report.set_ack_lag_ms(to_milliseconds(end - std::min(end, read_through)));
  report.set_answered_pps(rates.answered_pps);
  report.set_completed_pps(rates.completed_pps);
  report.set_peak_answered_pps(rates.peak_answered_pps);
  const ProfileTable& profile = profiles_.get_table(direction);
  report.set_are_answers_visible(!samples.empty() || rates.peak_answered_pps > 0 ||
                                 profile.are_answers_visible(destination));
  if (find_ceilings(destination, direction) && profile.get_learned_time(destination) > 0s) {
    const double usual_pps = profile.get_completed_pps(destination);
    if (usual_pps > 0 || profile.bound_unseen_pps(destination) == 0)
      report.set_usual_completed_pps(usual_pps);
  }
  return report;
}

Result<wire::SampleResponse> SampleResponder::find_awaited_acks(const wire::SampleRequest& request,
                                                                const PeerStatus& manager) {
  // The SYNs' times are another probe's, whose mirror delay and clock error are unknown here.
  constexpr Duration kMaxSynTimeError = 2s;
  const wire::AwaitedAcks& awaited = request.awaited_acks();
  BIFROST_ASSIGN(const SampleBatchView syns, SampleBatchView::create(awaited.syns()));
  if (std::cmp_not_equal(awaited.ack_numbers_size(), syns.size())) {
    return make_input_error("awaited_acks has {} ack_numbers for {} syns",
                            awaited.ack_numbers_size(), syns.size());
  }
  HandshakeMonitor& handshakes = sampler_.get_handshakes();
  handshakes.update_trackers();
  const TimePoint start = manager.to_local_time(request.handshakes_after_ns()) - kMaxSynTimeError;
  wire::SampleResponse response;
  response.set_request_id(request.request_id());
  const HandshakeTracker& tracker = handshakes.get_tracker(request.direction());
  const std::vector<uint32_t> found_indexes =
      tracker.find_acks(syns.get_inputs(), {awaited.ack_numbers().data(), syns.size()}, start);
  *response.mutable_found_acks() = encode_index_set(found_indexes);
  // The oldest SYN arrived at handshakes_after_ns.
  const auto& ages_ms = awaited.syns().ages_ms();
  const TimePoint reference_time = manager.to_local_time(request.handshakes_after_ns()) +
                                   1ms * (ages_ms.empty() ? 0 : std::ranges::max(ages_ms));
  std::vector<uint32_t> unknown_indexes;
  for (uint32_t index = 0; index < syns.size(); ++index) {
    if (!std::ranges::binary_search(found_indexes, index) &&
        tracker.may_lack_ack(syns.get_sample(index, reference_time))) {
      unknown_indexes.push_back(index);
    }
  }
  *response.mutable_unknown_acks() = encode_index_set(unknown_indexes);
  return response;
}

Result<wire::SampleResponse> SampleResponder::look_up_flows(const wire::SampleRequest& request,
                                                            const PeerStatus& manager) {
  const wire::FlowLookup& lookup = request.flow_lookup();
  BIFROST_ASSIGN(const SampleBatchView batch, SampleBatchView::create(lookup.samples()));
  const std::span<const FlowKey> quoted_flows(lookup.quoted_flows().data(),
                                              lookup.quoted_flows_size());
  if (!quoted_flows.empty() && quoted_flows.size() != batch.size()) {
    return make_input_error("flow_lookup has {} quoted_flows for {} samples", quoted_flows.size(),
                            batch.size());
  }
  std::vector<Sample> samples;
  samples.reserve(batch.size());
  for (size_t index = 0; index < batch.size(); ++index)
    samples.push_back(batch.get_sample(index, manager.to_local_time(request.before_ns())));
  wire::SampleResponse response;
  response.set_request_id(request.request_id());
  for (const Direction direction : kDirections) {
    *response.add_flow_matches() = encode_flow_matches(
        direction, match_flows(sampler_.get_recorders(), direction, samples, quoted_flows));
  }
  return response;
}

}  // namespace bifrost
