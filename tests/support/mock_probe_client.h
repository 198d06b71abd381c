#pragma once

#include <gmock/gmock.h>

#include "packet/sample_batch.h"
#include "trace/probe_client.h"

namespace bifrost {

class MockProbeClient : public ProbeClient {
 public:
  const std::vector<Link>& get_links() const override { return links; }
  MOCK_METHOD(void, request_lookup,
              (const LinkId&, wire::LookupRequest, Duration, Callback<wire::LookupResponse>),
              (override));
  MOCK_METHOD(void, request_samples,
              (const LinkId&, wire::SampleRequest, Duration, Callback<wire::SampleResponse>),
              (override));
  MOCK_METHOD(void, request_evidence,
              (const LinkId&, wire::EvidenceRequest, Duration, Callback<wire::EvidenceResponse>),
              (override));

  std::vector<Link> links;
};

// Returns the response of a probe that has sampled every packet up to `now`.
inline wire::SampleResponse make_sample_response(const std::vector<Sample>& samples,
                                                 TimePoint now) {
  wire::SampleResponse response;
  *response.mutable_reference() = to_wire(TimeEstimate{now});
  *response.mutable_samples() = encode_sample_batch(samples, now, 1s, 0s);
  response.set_offered_count(samples.size());
  return response;
}

}  // namespace bifrost
