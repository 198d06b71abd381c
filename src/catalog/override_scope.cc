#include "catalog/override_scope.h"

#include "packet/filter_algebra.h"

namespace bifrost {

bool is_udp_part(Vector vector) {
  return vector == wire::VECTOR_DNS_RESPONSE || vector == wire::VECTOR_FRAGMENT;
}

bool applies_to_rule(const wire::IncidentEvent::LinkOverride& choice, const TrafficFilter& rule) {
  // A rule for more traffic spares a lifted link, and passes at least an overridden rate.
  const bool applies_to_wider_rule =
      choice.mode() == wire::IncidentEvent::LinkOverride::MODE_LIFTED ||
      choice.mode() == wire::IncidentEvent::LinkOverride::MODE_AUTOMATIC;
  if (choice.vector() != wire::VECTOR_ANY && rule.vector != wire::VECTOR_ANY &&
      choice.vector() != rule.vector &&
      !(choice.vector() == wire::VECTOR_UDP && is_udp_part(rule.vector)) &&
      !(applies_to_wider_rule && rule.vector == wire::VECTOR_UDP && is_udp_part(choice.vector()))) {
    return false;
  }
  if (!choice.has_scope()) return true;
  const Result<TrafficFilter> scope = from_wire(choice.scope());
  if (!scope) return true;
  return intersects(*scope, replace_destination(rule, scope->destination));
}

}  // namespace bifrost
