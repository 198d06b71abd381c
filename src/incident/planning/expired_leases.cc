#include "incident/planning/expired_leases.h"

namespace bifrost {

void name_expired_leases(const PlanInput& input, std::map<DirectedLink, EntryVerdict>& entries) {
  for (const auto& [link, status] : input.leases.get_expired_leases()) {
    const wire::Limit& limit = status.limit();
    if (limit.lacks_flood() || limit.placement() == wire::PLACEMENT_FALLBACK) continue;
    const auto count = input.counts.find_count(link, input.settings.filter, input.now);
    if (!count || count->peak_pps <= count->ceiling_pps.value_or(INFINITY) ||
        count->peak_time < input.now - kMaxFloodSampleAge) {
      continue;
    }
    EntryVerdict& entry = entries[link];
    if (entry.verdict == wire::VERDICT_FLOOD) continue;
    entry = {.kind = limit.placement() == wire::PLACEMENT_REENTRY ? EntryKind::kReentry
                                                                  : EntryKind::kIngress,
             .confirmation = {status.match_count(), status.false_match_bound()},
             .verdict = wire::VERDICT_FLOOD,
             .reason = wire::VERDICT_REASON_LIMIT_EXCEEDED,
             .ceiling_pps = count->ceiling_pps,
             .judged_pps = count->peak_pps};
  }
}

}  // namespace bifrost
