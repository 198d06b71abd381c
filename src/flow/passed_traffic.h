// A router samples before its rate limits. This estimates what those pass: in each second, a rule
// scales the weights of its samples down to its rate.
#pragma once

#include <array>

#include "common/protocol_limits.h"
#include "flow/flow_store.h"
#include "trace/flow_source.h"

namespace bifrost {

// Ignores the conditions on fields that a synthetic sample lacks.
class FlowSampleMatcher {
 public:
  explicit FlowSampleMatcher(const TrafficFilter& filter)
      : filter_(filter), flow_filter_(reduce_to_flow_fields(filter)) {}

  bool operator()(const FlowSample& each) const {
    return (each.is_synthetic ? flow_filter_ : filter_)
        .matches_with_ttl(each.sample.input, each.ttl);
  }

 private:
  TrafficFilter filter_;
  TrafficFilter flow_filter_;
};

class PassedTraffic {
 public:
  explicit PassedTraffic(TimePoint now) : now_(now) {}

  // Measures what `rule` matches in `history`, and leaves there what it passes.
  void add_rule(uint32_t link_index, const SampledLinkRule& rule, std::vector<FlowSample>& history);
  // Applies all rules to other samples of the retention window.
  void apply_rules(std::vector<FlowSample>& samples) const;

 private:
  struct MeasuredRule {
    uint32_t link_index = 0;
    FlowSampleMatcher matches;
    double passed_pps = 0;
    std::array<double, kRetentionWindow / 1s + 1> matched_counts{};  // By age in seconds.
  };

  size_t get_age_index(const FlowSample& sample) const;
  void apply_rule(const MeasuredRule& rule, std::vector<FlowSample>& samples) const;

  TimePoint now_;
  std::vector<MeasuredRule> rules_;
};

}  // namespace bifrost
