#include "lease/rule.h"

#include <algorithm>
#include <bit>
#include <set>

namespace bifrost {
namespace {

RuleFeatures select_feature(bool is_required, RuleFeature feature) {
  return is_required ? RuleFeatures{feature} : 0;
}

}  // namespace

std::vector<std::string_view> list_feature_names(RuleFeatures features) {
  std::vector<std::string_view> names;
  for (size_t bit = 0; bit < kRuleFeatureNames.size(); ++bit) {
    if ((features >> bit & 1) != 0) names.push_back(kRuleFeatureNames[bit]);
  }
  return names;
}

RuleFeatures get_required_features(const HeaderPattern& pattern) {
  return select_feature(!pattern.sources.empty(), kFeatureSources) |
         select_feature(!pattern.excluded_sources.empty(), kFeatureExcludedSources) |
         select_feature(pattern.protocol.has_value(), kFeatureProtocol) |
         select_feature(pattern.upper_layer_lengths.has_value(), kFeatureLengthRange) |
         select_feature(pattern.tcp_flags.has_value(), kFeatureTcpFlags) |
         select_feature(pattern.tcp_window.has_value(), kFeatureTcpWindow) |
         select_feature(pattern.ttls.has_value(), kFeatureTtlRange) |
         select_feature(!pattern.source_ports.empty() || !pattern.destination_ports.empty(),
                        kFeaturePortRanges) |
         select_feature(!pattern.excluded_protocols.empty(), kFeatureExcludedProtocols) |
         select_feature(pattern.is_fragment.has_value(), kFeatureIsFragment);
}

TrafficFilter project_filter(TrafficFilter filter, RuleFeatures supported) {
  HeaderPattern& pattern = filter.pattern;
  // A condition on a transport field is valid only with its protocol.
  if (pattern.protocol && (supported & kFeatureProtocol) == 0) {
    supported &= ~(kFeatureTcpFlags | kFeatureTcpWindow | kFeaturePortRanges);
  }
  const auto keep_condition = [&](RuleFeature feature, auto& condition) {
    if ((supported & feature) == 0) condition = {};
  };
  keep_condition(kFeatureSources, pattern.sources);
  keep_condition(kFeatureExcludedSources, pattern.excluded_sources);
  keep_condition(kFeatureProtocol, pattern.protocol);
  keep_condition(kFeatureLengthRange, pattern.upper_layer_lengths);
  keep_condition(kFeatureTcpFlags, pattern.tcp_flags);
  keep_condition(kFeatureTcpWindow, pattern.tcp_window);
  keep_condition(kFeatureTtlRange, pattern.ttls);
  keep_condition(kFeaturePortRanges, pattern.source_ports);
  keep_condition(kFeaturePortRanges, pattern.destination_ports);
  keep_condition(kFeatureExcludedProtocols, pattern.excluded_protocols);
  keep_condition(kFeatureIsFragment, pattern.is_fragment);
  return filter;
}

RuleFeatures get_required_features(const ClientClasses& classes) {
  return select_feature(classes.verified_rate.pps > 0, kFeatureVerifiedClass) |
         select_feature(classes.retransmitted_rate.pps > 0, kFeatureRetransmittedClass);
}

RuleFeatures get_required_features(const Rule& rule) {
  return get_required_features(rule.match.filter.pattern) |
         get_required_features(rule.classes.value_or(ClientClasses{})) |
         select_feature(rule.bit_rate.has_value(), kFeatureBitRate) |
         select_feature(rule.match.is_count_only, kFeatureCountOnly) |
         select_feature(!rule.source_macs.empty(), kFeatureSourceMacs);
}

std::vector<std::string> format_source_macs(const Rule& rule) {
  std::vector<std::string> texts;
  std::ranges::transform(rule.source_macs, std::back_inserter(texts), format_mac_address);
  return texts;
}

Result<std::vector<MacAddress>> parse_source_macs(std::span<const std::string> texts) {
  if (texts.size() > kMaxSourceMacCount) {
    return make_input_error("source_macs has over {} addresses", kMaxSourceMacCount);
  }
  std::set<MacAddress> macs;
  for (const std::string& text : texts) {
    BIFROST_ASSIGN(const MacAddress mac, parse_mac_address(text));
    macs.insert(mac);
  }
  return std::vector(macs.begin(), macs.end());
}

Result<> check_features(RuleFeatures required, RuleFeatures supported) {
  if ((required & ~supported) == 0) return {};
  return make_input_error("the data plane does not support {}",
                          fmt::join(list_feature_names(required & ~supported), ", "));
}

int count_conditions(const TrafficFilter& filter) {
  const VectorDefinition vector = get_vector_definition(filter.vector, false);
  const std::array conditions = {
      vector.protocol || vector.requires_fragment, filter.source_port || vector.source_port,
      filter.destination_port.has_value(), filter.upper_layer_length.has_value()};
  return static_cast<int>(std::ranges::count(conditions, true)) +
         std::popcount(get_required_features(filter.pattern));
}

PacketRate get_total_rate(PacketRate rate, const std::optional<ClientClasses>& classes) {
  return classes ? rate + classes->verified_rate + classes->retransmitted_rate : rate;
}

}  // namespace bifrost
