#include "lease/rule.h"

namespace bifrost {
namespace {

RuleFeatures select_feature(bool is_required, RuleFeature feature) {
  return is_required ? RuleFeatures{feature} : 0;
}

}  // namespace

RuleFeatures get_required_features(const HeaderPattern& pattern) {
  return select_feature(!pattern.sources.empty(), kFeatureSources) |
         select_feature(!pattern.excluded_sources.empty(), kFeatureExcludedSources) |
         select_feature(pattern.protocol.has_value(), kFeatureProtocol) |
         select_feature(pattern.upper_layer_lengths.has_value(), kFeatureLengthRange) |
         select_feature(pattern.tcp_flags.has_value(), kFeatureTcpFlags) |
         select_feature(pattern.tcp_window.has_value(), kFeatureTcpWindow) |
         select_feature(pattern.ttls.has_value(), kFeatureTtlRange);
}

RuleFeatures get_required_features(const ClientClasses& classes) {
  return select_feature(classes.verified_rate.pps > 0, kFeatureVerifiedClass) |
         select_feature(classes.retransmitted_rate.pps > 0, kFeatureRetransmittedClass);
}

}  // namespace bifrost
