// The probes of a LAG each see a part of one link's packets. These functions merge their responses
// to one request into the response that a single probe of the whole link would give.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/result.h"
#include "proto/probe.pb.h"

namespace bifrost {

template <typename Response>
struct LagResponses {
  std::vector<Response> responses;  // Not empty.
  std::vector<Error> errors;        // One for each other probe.

  // The probes that responded stand for the others, which is right only for traffic of many flows.
  // RateReport.missing_probe_count marks such an estimate.
  double get_scale() const { return double(responses.size() + errors.size()) / responses.size(); }
};

// Returns the answer of a probe that failed with `cause`: every sample is unknown. `batch` is
// valid.
wire::LookupResponse make_unknown_response(const wire::SampleBatch& batch, ErrorCode cause);

// Returns the sums, multiplied by `scale`. `reports` is not empty.
wire::RateReport merge_rate_reports(std::span<const wire::RateReport* const> reports, double scale);

// A sample is seen if any probe saw it, and not seen only if all of them say so. The trials of all
// probes count. Requires request.reports_idle_directions().
Result<wire::LookupResponse> merge_responses(const wire::LookupRequest& request,
                                             const LagResponses<wire::LookupResponse>& lag);
// A sample that matches at several probes counts as often as it was sampled. Without a match,
// which includes a poll of the peers' rates, it fails unless every probe has responded.
Result<wire::EvidenceResponse> merge_responses(const wire::EvidenceRequest& request,
                                               const LagResponses<wire::EvidenceResponse>& lag);
// Fails unless every probe has responded.
Result<wire::SummaryResponse> merge_responses(const wire::SummaryRequest& request,
                                              const LagResponses<wire::SummaryResponse>& lag);

// Changes with the version of any probe, and with their number. It is the version of a single one.
uint64_t merge_coverage_versions(std::span<const uint64_t> versions);

}  // namespace bifrost
