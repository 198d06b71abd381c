#include "incident/sampling/link_sample_request.h"

#include "common/protocol_limits.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

constexpr Duration kLinkSampleTimeout = 2s;
// A wider search window makes a round costlier, so a batch with a larger error is dropped.
constexpr Duration kMaxLinkSampleError = 1s;

struct LinkSampleCollector {
  LinkSampleRequest request;
  TimePoint start_time;
  size_t pending_member_count = 0;
  std::function<void(const WeightedSamples&)> on_done;
  WeightedSamples samples;

  void add_batch(const wire::SampleBatch& message, size_t max_count, TimePoint now) {
    SampleSet decoded = decode_link_samples(message, request, max_count, start_time, now);
    for (const Sample& sample : samples.select_new_inputs(std::move(decoded.samples)))
      samples.add_sample(sample);
    samples.widen_errors(decoded);
  }
};

}  // namespace

SampleSet decode_link_samples(const wire::SampleBatch& message, const LinkSampleRequest& request,
                              size_t max_count, TimePoint start_time, TimePoint now) {
  const auto batch = SampleBatchView::create(message);
  if (!batch || batch->empty()) return {};
  const Duration error_before = batch->get_window_before() - kMaxPathDelay;
  // With a narrower window, a stalled probe's backlog would match nowhere further upstream.
  if (std::max(error_before, batch->get_window_after()) > kMaxLinkSampleError) return {};
  // Unlike the victim's samples, these still had to cross the links further downstream.
  SampleSet decoded{select_evenly(batch->get_samples(now), max_count),
                    now - start_time + error_before, kMaxPathDelay + batch->get_window_after()};
  const TimePoint oldest_time = start_time - request.max_sample_age - kMaxLinkSampleError;
  std::erase_if(decoded.samples, [&](const Sample& sample) {
    return sample.time < oldest_time || !request.filter.matches(sample.input);
  });
  return decoded;
}

void request_link_samples(EventLoop& loop, Requester& requester, const LinkSampleRequest& request,
                          std::function<void(const WeightedSamples&)> on_done) {
  std::map<Asn, wire::Request> messages;
  for (const DirectedLink& link : request.links) {
    wire::Query::SampledLink& sampled = *messages[link.asn].mutable_query()->add_sampled_links();
    sampled.set_link(link.id.value);
    sampled.set_direction(link.direction);
  }
  const auto collector = std::make_shared<LinkSampleCollector>(
      LinkSampleCollector{request, loop.now(), messages.size(), std::move(on_done)});
  const size_t max_count_per_link = kMaxLinkSampleCount / request.links.size();
  for (auto& [asn, message] : messages) {
    message.set_priority(wire::PRIORITY_LATER_ROUND);
    message.set_incident_id(request.incident_id);
    wire::Query& query = *message.mutable_query();
    *query.mutable_watch()->mutable_filter() = encode_watched_filter(request.filter);
    query.set_max_samples_per_link(max_count_per_link);
    query.set_max_sample_age_ms(to_milliseconds(request.max_sample_age));
    const size_t max_count = max_count_per_link * query.sampled_links_size();
    requester.send_request(
        std::move(message),
        {.targets = {asn}, .reference = {loop.now()}, .timeout = kLinkSampleTimeout},
        [&loop, collector, max_count](Asn /*responder*/, const wire::Answer& answer) {
          collector->add_batch(answer.query().link_samples(), max_count, loop.now());
        },
        [collector](const std::vector<MemberFailure>& /*failures*/) {
          if (--collector->pending_member_count == 0) collector->on_done(collector->samples);
        });
  }
}

}  // namespace bifrost
