#include "incident/findings/limit_state.h"

#include "incident/planning/desired_limit.h"
#include "lease/lease.h"

namespace bifrost {
namespace {

// A limit on a reflection's requests keeps `is_flooded` set after the replies have ended.
bool has_stopped_replies(const wire::IncidentFindings& findings,
                         const wire::IncidentFindings::Entry& entry) {
  return !findings.is_delivered_unknown() && findings.delivered_pps() < entry.unlimited_pps() / 2 &&
         std::ranges::any_of(
             findings.request_limits(),
             [](const auto& lease) { return has_rule(lease.status().state()); });
}

}  // namespace

wire::LimitState get_limit_state(const IncidentView& incident,
                                 const wire::IncidentFindings::Entry& entry) {
  if (entry.limit_state() > wire::LIMIT_STATE_NO_FLOOD) return entry.limit_state();
  const DirectedLink link = get_directed_link(entry);
  // A stored entry, or one from a driver before revision 2, has no state.
  const bool has_state = entry.limit_state() != wire::LIMIT_STATE_UNSPECIFIED;
  const auto has_link_rule = [&] {
    return std::ranges::any_of(incident.findings.limits(), [&](const auto& lease) {
      const std::optional<LimitKey> key = parse_limit_key(lease);
      return key && key->link == link && has_rule(lease.status().state());
    });
  };
  if (!has_state && has_link_rule()) return wire::LIMIT_STATE_LIMITED;
  // Without its count, an entry may still carry the flood that the victim receives.
  const bool may_be_flooded = (!has_state && !entry.has_flood_ended()) ||
                              (entry.is_offered_unknown() && incident.findings.is_flooded() &&
                               !has_stopped_replies(incident.findings, entry));
  if (entry.verdict() != wire::VERDICT_FLOOD || !may_be_flooded) return wire::LIMIT_STATE_NO_FLOOD;
  // A new driver's plan has no state for an inherited entry until its evidence or count arrives.
  if (has_link_rule()) return wire::LIMIT_STATE_LIMITED;
  const auto is_lift = [&](const LinkOverride& choice) {
    return choice.mode() == LinkOverride::MODE_LIFTED && get_directed_link(choice) == link;
  };
  return std::ranges::any_of(incident.link_overrides, is_lift) ? wire::LIMIT_STATE_LIFTED
                                                               : wire::LIMIT_STATE_UNLIMITED;
}

}  // namespace bifrost
