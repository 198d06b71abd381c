#include "dataplane/flowspec_routes.h"

#include <algorithm>
#include <bit>

#include "dataplane/client_allowances.h"
#include "packet/header_size.h"

namespace bifrost {
namespace {

// A TCP header with the usual options of a SYN.
constexpr int kTcpControlSegmentSize = 40;

bool is_covered(const Prefix& prefix, const std::vector<Prefix>& prefixes) {
  return std::ranges::any_of(prefixes, [&](const Prefix& outer) { return outer.contains(prefix); });
}

// A route without a source stands for every source.
std::vector<std::optional<Prefix>> list_limited_sources(const HeaderPattern& pattern) {
  if (pattern.sources.empty()) return {std::nullopt};
  std::vector<std::optional<Prefix>> sources;
  for (const Prefix& source : pattern.sources) {
    if (!is_covered(source, pattern.excluded_sources)) sources.emplace_back(source);
  }
  return sources;
}

// True if a route for `prefix` would precede one of the pattern's limited routes.
bool refines_limited_source(const Prefix& prefix, const HeaderPattern& pattern) {
  return pattern.sources.empty() ||
         (is_covered(prefix, pattern.sources) && std::ranges::count(pattern.sources, prefix) == 0);
}

std::vector<Prefix> list_exempt_sources(const HeaderPattern& pattern) {
  std::vector<Prefix> sources = pattern.excluded_sources;
  std::erase_if(sources,
                [&](const Prefix& source) { return !refines_limited_source(source, pattern); });
  return sources;
}

// An estimate that is too small would limit below the rule's rate, so this is the largest size
// until the requester has measured one.
int get_packet_size(const Rule& rule, const FlowRouteOptions& options) {
  const TrafficFilter& filter = rule.match.filter;
  const int header_size = get_assumed_header_size(filter);
  if (filter.upper_layer_length) return header_size + *filter.upper_layer_length;
  if (rule.mean_length > 0) return header_size + rule.mean_length;
  const uint8_t tcp_flags = filter.pattern.tcp_flags.value_or(
      get_vector_definition(filter.vector, false).tcp_flags_value);
  const int size = (tcp_flags & (kTcpFlagSyn | kTcpFlagRst)) != 0
                       ? header_size + kTcpControlSegmentSize
                       : options.packet_size_bytes;
  const std::optional<FieldRange>& lengths = filter.pattern.upper_layer_lengths;
  return lengths ? std::clamp(size, header_size + lengths->min, header_size + lengths->max) : size;
}

FlowRate to_flow_rate(double rate_pps, const Rule& rule, const FlowRouteOptions& options) {
  const int units_per_packet = options.uses_packet_rate ? 1 : get_packet_size(rule, options);
  // A router may round a fraction down to 0, which discards every packet.
  return {static_cast<float>(std::max(1.0, rate_pps) * units_per_packet), options.uses_packet_rate};
}

void add_required_routes(const Rule& rule, const FlowRouteOptions& options, FlowRoutes& routes) {
  const TrafficFilter& filter = rule.match.filter;
  const auto sources = list_limited_sources(filter.pattern);
  const std::vector<TrafficFilter> parts = partition_flow_filter(filter);
  const size_t share_count = std::max<size_t>(1, sources.size() * parts.size());
  FlowRate rate = to_flow_rate(rule.rate.pps / share_count, rule, options);
  if (rule.bit_rate) {
    const double bytes_per_s = std::max(1.0, rule.bit_rate->bps / kBitsPerByte / share_count);
    rate.units_per_s = std::min(rate.units_per_s, static_cast<float>(bytes_per_s));
  }
  const auto add_route = [&](const FlowNlri& nlri) {
    FlowAction& action = routes[nlri];
    if (!action || rate.units_per_s < action->units_per_s) action = rate;
  };
  for (const TrafficFilter& part : parts) {
    for (const std::optional<Prefix>& source : sources) {
      add_route(encode_flow_nlri(part, source));
      if (has_path_mtu_limit(filter)) add_route(encode_flow_nlri(part, source, true));
    }
    for (const Prefix& source : list_exempt_sources(filter.pattern))
      routes.try_emplace(encode_flow_nlri(part, source));
  }
}

// `index` is a position in the verified sources. Ranks count in powers of two, so that small
// changes of the order change no route.
double get_verified_route_pps(const ClientClasses& classes, size_t index) {
  return classes.verified_rate.pps / std::bit_floor(index + 1);
}

void add_verified_route(const Rule& rule, size_t index, const FlowRouteOptions& options,
                        FlowRoutes& routes) {
  const TrafficFilter& filter = rule.match.filter;
  const Prefix& network = rule.classes.value().verified_sources[index];
  if (!refines_limited_source(network, filter.pattern) ||
      is_covered(network, filter.pattern.excluded_sources)) {
    return;
  }
  const double rate_pps = get_verified_route_pps(rule.classes.value(), index);
  const std::vector<TrafficFilter> parts = partition_flow_filter(filter);
  if (routes.size() + parts.size() > options.max_route_count) return;
  const FlowRate rate = to_flow_rate(rate_pps / parts.size(), rule, options);
  for (const TrafficFilter& part : parts) routes.try_emplace(encode_flow_nlri(part, network), rate);
}

}  // namespace

size_t count_required_routes(const TrafficFilter& filter) {
  const size_t count_per_part =
      list_limited_sources(filter.pattern).size() * (has_path_mtu_limit(filter) ? 2 : 1) +
      list_exempt_sources(filter.pattern).size();
  return std::max<size_t>(1, count_per_part * partition_flow_filter(filter).size());
}

std::string describe_route_excess(const Rule& rule) {
  const TrafficFilter& filter = rule.match.filter;
  std::vector<std::string> parts;
  if (filter.upper_layer_length || filter.pattern.upper_layer_lengths) {
    parts.emplace_back("IP options and extension headers can evade the length condition");
  }
  if (rule.classes && rule.classes->verified_sources.size() > 1) {
    double total_pps = 0;
    for (size_t index = 0; index < rule.classes->verified_sources.size(); ++index) {
      total_pps += get_verified_route_pps(*rule.classes, index);
    }
    parts.push_back(
        fmt::format("the routes of verified sources can pass up to {:.0f} pps", total_pps));
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

FlowRoutes build_flow_routes(const std::map<RuleMatch, Rule>& rules,
                             const FlowRouteOptions& options) {
  FlowRoutes routes;
  std::vector<const Rule*> classified_rules;
  for (const auto& [match, rule] : rules) {
    add_required_routes(rule, options, routes);
    if (rule.classes && rule.classes->verified_rate.pps > 0) classified_rules.push_back(&rule);
  }
  for (size_t index = 0; !classified_rules.empty(); ++index) {
    std::erase_if(classified_rules, [&](const Rule* rule) {
      return index >= rule->classes->verified_sources.size();
    });
    for (const Rule* rule : classified_rules) {
      if (routes.size() >= options.max_route_count) return routes;
      add_verified_route(*rule, index, options, routes);
    }
  }
  return routes;
}

}  // namespace bifrost
