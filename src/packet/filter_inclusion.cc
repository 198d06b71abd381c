#include "packet/filter_inclusion.h"

#include <algorithm>

namespace bifrost {
namespace {

template <typename T>
bool includes_value(const std::optional<T>& outer, const std::optional<T>& inner) {
  return !outer || outer == inner;
}

template <typename T>
bool excludes_value(const std::optional<T>& first, const std::optional<T>& second) {
  return first && second && first != second;
}

bool includes_range(const std::optional<FieldRange>& outer,
                    const std::optional<FieldRange>& inner) {
  return !outer || (inner && outer->contains(inner->min) && outer->contains(inner->max));
}

bool includes_prefixes(const std::vector<Prefix>& outer, const std::vector<Prefix>& inner) {
  return std::ranges::all_of(inner, [&](const Prefix& part) {
    return std::ranges::any_of(outer, [&](const Prefix& prefix) { return prefix.contains(part); });
  });
}

std::optional<FieldRange> get_length_range(const TrafficFilter& filter) {
  if (const auto length = filter.upper_layer_length) return FieldRange{*length, *length};
  return filter.pattern.upper_layer_lengths;
}

}  // namespace

bool includes_filter(const TrafficFilter& outer, const TrafficFilter& inner) {
  const HeaderPattern& wide = outer.pattern;
  const HeaderPattern& narrow = inner.pattern;
  return outer.destination.contains(inner.destination) &&
         (outer.vector == wire::VECTOR_ANY || outer.vector == inner.vector) &&
         includes_value(outer.source_port, inner.source_port) &&
         includes_value(outer.destination_port, inner.destination_port) &&
         includes_range(get_length_range(outer), get_length_range(inner)) &&
         (wide.sources.empty() ||
          (!narrow.sources.empty() && includes_prefixes(wide.sources, narrow.sources))) &&
         includes_prefixes(narrow.excluded_sources, wide.excluded_sources) &&
         includes_value(wide.protocol, narrow.protocol) &&
         includes_value(wide.tcp_flags, narrow.tcp_flags) &&
         includes_value(wide.tcp_window, narrow.tcp_window) &&
         includes_range(wide.ttls, narrow.ttls);
}

bool are_disjoint(const TrafficFilter& first, const TrafficFilter& second) {
  return !first.destination.overlaps(second.destination) ||
         excludes_value(first.source_port, second.source_port) ||
         excludes_value(first.destination_port, second.destination_port) ||
         excludes_value(first.upper_layer_length, second.upper_layer_length) ||
         excludes_value(first.pattern.protocol, second.pattern.protocol) ||
         excludes_value(first.pattern.tcp_flags, second.pattern.tcp_flags) ||
         excludes_value(first.pattern.tcp_window, second.pattern.tcp_window);
}

bool may_match_same_packets(const TrafficFilter& first, const TrafficFilter& second) {
  return !are_disjoint(first, second) &&
         (first.vector == second.vector || first.vector == wire::VECTOR_ANY ||
          second.vector == wire::VECTOR_ANY);
}

TrafficFilter replace_destination(TrafficFilter filter, const Prefix& destination) {
  filter.destination = destination;
  return filter;
}

}  // namespace bifrost
