// Estimates a rate from few samples. One sample at 1:2,000 is no second of 2,000 packets, so the
// window grows until it has enough, and a rate below the resolution of 10 s is reported as 0.
// Samples have the time of their arrival, so those of an exporter's batch are first spread over the
// interval since its previous batch.
#pragma once

#include <vector>

#include "common/protocol_limits.h"
#include "flow/flow_store.h"
#include "proto/probe.pb.h"

namespace bifrost {

// Fewer samples in kEvidenceWindow give no rate.
inline constexpr uint32_t kMinRateSampleCount = 16;

struct SampledCount {
  double sample_count = 0;
  double packet_count = 0;
  double byte_count = 0;
};

class SampledRate {
 public:
  // The samples are complete since `start`.
  SampledRate(TimePoint start, TimePoint now);

  void add_sample(const FlowSample& sample);
  // Has no ceiling and no `counted_ms`.
  wire::RateReport build_report() const;

 private:
  TimePoint now_;
  std::vector<SampledCount> slots_;  // Newest first.
};

}  // namespace bifrost
