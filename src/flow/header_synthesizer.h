// Builds packet headers that a flow record may stand for. What the record leaves open is random
// among its possible values, so that a signature covers all of them.
#pragma once

#include <vector>

#include "capture/flow_record.h"
#include "probe/sampling_random.h"

namespace bifrost {

class HeaderSynthesizer {
 public:
  // Call once for each record, before build_header().
  void record_flow(const FlowSummary& flow);
  FlowRecord::Content build_header(const FlowSummary& flow, SamplingRandom& random) const;

 private:
  bool select_later_fragment(const FlowSummary& flow, SamplingRandom& random) const;

  // A direct-mapped cache of the address pairs whose packets may have been first fragments.
  std::vector<size_t> fragmenting_pairs_ = std::vector<size_t>(1 << 16);
};

}  // namespace bifrost
