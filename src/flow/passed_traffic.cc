#include "flow/passed_traffic.h"

#include <algorithm>

namespace bifrost {

size_t PassedTraffic::get_age_index(const FlowSample& sample) const {
  return size_t(std::clamp<Duration>(now_ - sample.sample.time, 0s, kRetentionWindow) / 1s);
}

void PassedTraffic::add_rule(uint32_t link_index, const SampledLinkRule& rule,
                             std::vector<FlowSample>& history) {
  MeasuredRule& measured = rules_.emplace_back(
      MeasuredRule{link_index, FlowSampleMatcher(rule.filter), rule.passed_pps});
  for (const FlowSample& each : history) {
    if (each.link_index == link_index && measured.matches(each))
      measured.matched_counts[get_age_index(each)] += each.weight;
  }
  apply_rule(measured, history);
}

void PassedTraffic::apply_rules(std::vector<FlowSample>& samples) const {
  for (const MeasuredRule& rule : rules_) apply_rule(rule, samples);
}

void PassedTraffic::apply_rule(const MeasuredRule& rule, std::vector<FlowSample>& samples) const {
  for (FlowSample& each : samples) {
    if (each.link_index != rule.link_index || !rule.matches(each)) continue;
    const double matched_count =
        std::max<double>(rule.matched_counts[get_age_index(each)], each.weight);
    each.weight *= float(std::min(1.0, rule.passed_pps / matched_count));
  }
  std::erase_if(samples, [](const FlowSample& each) { return each.weight == 0; });
}

}  // namespace bifrost
