#include "incident/scheduling/settings_change.h"

#include <algorithm>

namespace bifrost {

bool has_same_commands(const IncidentSettings& first, const IncidentSettings& second) {
  const auto tie_values = [](const IncidentSettings& settings) {
    return std::tie(settings.id, settings.filter, settings.merged_ids, settings.tolerated_rate,
                    settings.min_automatic_rate, settings.vector_rates, settings.may_lack_override,
                    settings.hosts, settings.full_members, settings.capacity,
                    settings.link_capacity, settings.exempt_sources, settings.mode,
                    settings.verdict_policy, settings.scrubber, settings.members.sole_member,
                    settings.members.aggregating_members, settings.members.excluded_members,
                    settings.members.only_withdraws, settings.is_multihomed);
  };
  const auto encode_override = &wire::IncidentEvent::LinkOverride::SerializeAsString;
  return tie_values(first) == tie_values(second) &&
         first.aggregate_leases.size() == second.aggregate_leases.size() &&
         first.enclosing_signatures.size() == second.enclosing_signatures.size() &&
         std::ranges::equal(first.link_overrides, second.link_overrides, {}, encode_override,
                            encode_override) &&
         std::ranges::equal(first.request_overrides, second.request_overrides, {}, encode_override,
                            encode_override);
}

}  // namespace bifrost
