#include "incident/sampling/profile_merge.h"

namespace bifrost {

NormalTraffic merge_normal_traffic(NormalTraffic previous, NormalTraffic latest, bool is_complete) {
  const auto get_ceiling = [](const NormalTraffic& normal) {
    return normal.ceilings_pps ? normal.ceilings_pps->at(wire::VECTOR_ANY) : 0;
  };
  latest.are_answers_visible |= previous.are_answers_visible;
  const auto get_rank = [&](const NormalTraffic& each, bool is_whole) {
    const bool is_known = get_ceiling(each) > 0;
    return std::tuple(is_known, is_known && is_whole, is_known && !each.is_recent,
                      get_ceiling(each));
  };
  if (get_rank(latest, is_complete) < get_rank(previous, !previous.is_partial)) {
    latest.ceilings_pps = previous.ceilings_pps;
    latest.is_silent = previous.is_silent;
    latest.unseen_pps = previous.unseen_pps;
    latest.is_recent = previous.is_recent;
    latest.is_partial = previous.is_partial;
    latest.has_all_probes = previous.has_all_probes;
    latest.packets = std::move(previous.packets);
  } else {
    latest.is_partial = !is_complete;
  }
  return latest;
}

}  // namespace bifrost
