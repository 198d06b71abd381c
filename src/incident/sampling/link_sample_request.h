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

// `on_done` runs once, never during the call, with at most kMaxLinkSampleCount samples that match
// `request.filter`. The members choose them, so like uploads they carry no rate: each weight is 1.
void request_link_samples(EventLoop& loop, Requester& requester, const LinkSampleRequest& request,
                          std::function<void(const WeightedSamples&)> on_done);

}  // namespace bifrost
