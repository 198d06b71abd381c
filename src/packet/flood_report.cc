#include "packet/flood_report.h"

#include <algorithm>

namespace bifrost {

bool FloodReport::includes_flood(const TrafficFilter& flood) const {
  return flood.destination.contains(filter.destination) &&
         (flood.vector == filter.vector || std::ranges::count(dominant_vectors, flood.vector) > 0 ||
          (filter.vector == wire::VECTOR_ANY && dominant_vectors.empty()));
}

bool FloodReport::may_include_flood(const TrafficFilter& flood) const {
  return includes_flood(flood) ||
         (filter.vector == wire::VECTOR_ANY && flood.destination.contains(filter.destination));
}

bool FloodReport::consists_of(const std::set<TrafficFilter>& floods) const {
  std::set<int> vectors;
  for (const TrafficFilter& flood : floods) {
    if (includes_flood(flood)) vectors.insert(flood.vector);
  }
  const auto is_included = [&](int vector) { return vectors.contains(vector); };
  return (filter.vector != wire::VECTOR_ANY && is_included(filter.vector)) ||
         (!vectors.empty() && std::ranges::all_of(dominant_vectors, is_included));
}

}  // namespace bifrost
