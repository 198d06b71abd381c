#include "incident/scheduling/counted_filters.h"

#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {

std::vector<TrafficFilter> select_counted_filters(const ObservationSet& observations,
                                                  std::span<const TrafficFilter> optional_filters) {
  std::vector<TrafficFilter> filters{observations.settings.filter};
  const auto add_filter = [&](const TrafficFilter& filter) {
    if (filters.size() <= kMaxFurtherFilterCount && std::ranges::count(filters, filter) == 0 &&
        observations.settings.filter.destination.contains(filter.destination)) {
      filters.push_back(filter);
    }
  };
  for (const SampleStream* stream : observations.streams.all) {
    for (const TrafficGroup& group : stream->groups) {
      if (group.is_signature || group.uses_handshakes || !group.is_outside_flood ||
          group.surplus_pps > kCeilingMarginPps) {
        add_filter(group.filter);
      }
    }
  }
  for (const LeaseKey& key : observations.leases.get_leases() | std::views::keys)
    add_filter(key.rule);
  // The count of an overlapped group is the difference to those of the earlier groups.
  for (const SampleStream* stream : observations.streams.all) {
    for (const TrafficGroup& group : stream->groups) {
      if (!group.is_overlapped || std::ranges::count(filters, group.filter) == 0) continue;
      for (const TrafficGroup& earlier : std::span(stream->groups.data(), &group)) {
        if (intersects_as_wider(group.filter, earlier.filter)) add_filter(earlier.filter);
      }
    }
  }
  std::ranges::for_each(optional_filters, add_filter);
  return filters;
}

}  // namespace bifrost
