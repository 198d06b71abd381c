#include "incident/planning/link_overrides.h"

#include "catalog/override_scope.h"

namespace bifrost {

bool matches_override(const LimitKey& key, const LinkOverride& choice) {
  return get_directed_link(choice) == key.link && applies_to_rule(choice, key.rule);
}

const LinkOverride* find_override(const PlanInput& input, const LimitKey& key) {
  const LinkOverride* result = nullptr;
  for (const LinkOverride& choice : input.settings.link_overrides) {
    if (!matches_override(key, choice)) continue;
    if (choice.mode() == LinkOverride::MODE_LIFTED) return &choice;
    if (result == nullptr || choice.vector() == key.rule.vector) result = &choice;
  }
  return result;
}

LinkOverride::Mode get_override_mode(const PlanInput& input, const LimitKey& key) {
  const LinkOverride* choice = find_override(input, key);
  return choice == nullptr ? LinkOverride::MODE_AUTOMATIC : choice->mode();
}

void apply_operator_rate(const PlanInput& input, const LimitKey& key, wire::Limit& limit) {
  const LinkOverride* choice = find_override(input, key);
  if (choice == nullptr || !choice->has_rate_pps()) return;
  if (choice->mode() == LinkOverride::MODE_AUTOMATIC) {
    return limit.set_rate_pps(std::max(limit.rate_pps(), choice->rate_pps()));
  }
  // Release 0.4.0 stored rates of 0, which no member accepts.
  limit.set_rate_pps(choice->rate_pps() > 0 ? choice->rate_pps() : 1);
  limit.clear_classes();  // Their packets would pass in addition.
}

}  // namespace bifrost
