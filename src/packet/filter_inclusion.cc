#include "packet/filter_inclusion.h"

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

template <typename T>
bool excludes_value(const std::optional<T>& first, const std::optional<T>& second) {
  return first && second && first != second;
}

}  // namespace

bool includes_filter(const TrafficFilter& outer, const TrafficFilter& inner) {
  return (outer.vector == wire::VECTOR_ANY || outer.vector == inner.vector) &&
         contains(outer, inner);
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
