// A manager's asynchronous calls to its own probes.
#pragma once

#include <functional>
#include <vector>

#include "common/link.h"
#include "common/result.h"
#include "common/transport.h"
#include "proto/probe.pb.h"
#include "trace/flow_source.h"

namespace bifrost {

// The client sets `request_id`. Instants in requests and in responses are on the local clock.
// A callback runs exactly once and never during the call. Its errors are kUnavailable (the link is
// unprobed or its probe is down), kBusy, and kTimeout after `timeout`, which should exceed the
// request's own `timeout_ms`.
class ProbeClient {
 public:
  template <typename Response>
  using Callback = std::function<void(Result<Response> response)>;

  virtual ~ProbeClient() = default;

  // Every link of the local member, unprobed ones too. Constant while the process runs.
  virtual const std::vector<Link>& get_links() const = 0;

  virtual void request_lookup(const LinkId& link, wire::LookupRequest request, Duration timeout,
                              Callback<wire::LookupResponse> on_done) = 0;
  virtual void request_samples(const LinkId& link, wire::SampleRequest request, Duration timeout,
                               Callback<wire::SampleResponse> on_done) = 0;
  virtual void request_evidence(const LinkId& link, wire::EvidenceRequest request, Duration timeout,
                                Callback<wire::EvidenceResponse> on_done) = 0;
  // Returns the time that a call to a slow probe of `link` gets beyond its timeout.
  virtual Duration get_round_trip_allowance(const LinkId& /*link*/) const { return {}; }

  // Answers for the links with Link::is_sampled. Null if the manager receives no flow export.
  FlowSource* get_flow_source() const { return flow_source_; }
  void set_flow_source(FlowSource* source) { flow_source_ = source; }

 private:
  FlowSource* flow_source_ = nullptr;
};

}  // namespace bifrost
