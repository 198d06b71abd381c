// Asks members for samples of their own links, which their probes take in front of any limit.
#pragma once

#include <functional>

#include "common/event_loop.h"
#include "evidence/round_result.h"
#include "packet/traffic_filter.h"
#include "trace/requester.h"

namespace bifrost {

struct LinkSampleRequest {
  std::string incident_id;
  TrafficFilter filter;
  std::vector<DirectedLink> links;  // From 1 to kMaxSampledLinkCount.
  Duration max_sample_age{};
};

// Returns up to `max_count` samples of a member's answer that fit the filter and the age of
// `request`. The ages in `message` count from an instant between `start_time` and `now`.
SampleSet decode_link_samples(const wire::SampleBatch& message, const LinkSampleRequest& request,
                              size_t max_count, TimePoint start_time, TimePoint now);

// `on_done` runs once, never during the call, with at most kMaxLinkSampleCount samples that match
// `request.filter`. The members choose them, so like uploads they carry no rate: each weight is 1.
void request_link_samples(EventLoop& loop, Requester& requester, const LinkSampleRequest& request,
                          std::function<void(const WeightedSamples&)> on_done);

}  // namespace bifrost
