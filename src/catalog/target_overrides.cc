#include "catalog/target_overrides.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "packet/filter_algebra.h"

namespace bifrost {
namespace {

auto get_link_key(const LinkOverride& choice) {
  return std::tuple(choice.asn(), choice.link(), choice.direction(), choice.selects_requests());
}

bool replaces_override(const TargetEntry& later, const TargetEntry& earlier,
                       const TrafficFilter& filter) {
  if (get_link_key(later.value.link_override()) != get_link_key(earlier.value.link_override()) &&
      !lifts_request_order(later.value.link_override(), earlier.value.link_override())) {
    return false;
  }
  const TrafficFilter& scope = later.target.filter;
  TrafficFilter earlier_scope = earlier.target.filter;
  // A choice for all vectors cannot exclude one, so a later reset for one vector ends it.
  if (later.value.link_override().mode() == LinkOverride::MODE_AUTOMATIC &&
      scope.destination == earlier_scope.destination && covers_target(earlier_scope, scope) &&
      (scope.vector == earlier_scope.vector || overlaps_target(scope, filter))) {
    return true;
  }
  if (earlier_scope.destination.contains(filter.destination))
    earlier_scope.destination = filter.destination;
  if (earlier_scope.vector == wire::VECTOR_ANY ||
      (scope.vector != earlier_scope.vector && intersects_as_wider(earlier_scope, filter))) {
    earlier_scope.vector = filter.vector;
  }
  return covers_target(scope, earlier_scope);
}

// Of a separate incident with a wider vector, only a lift applies to `filter`, and only on a link
// for which `filter` has no choice of its own.
void remove_wider_vector_overrides(const TrafficFilter& filter, TargetTable::Entries& effective) {
  std::set<decltype(get_link_key({}))> overridden_links;
  for (const TargetEntry* setting : effective) {
    const LinkOverride& choice = setting->value.link_override();
    if (choice.mode() != LinkOverride::MODE_AUTOMATIC &&
        covers_target(setting->target.filter, filter)) {
      overridden_links.insert(get_link_key(choice));
    }
  }
  std::erase_if(effective, [&](const TargetEntry* setting) {
    const TrafficFilter& scope = setting->target.filter;
    const LinkOverride& choice = setting->value.link_override();
    return !overlaps_target(scope, filter) && intersects_as_wider(scope, filter) &&
           (choice.mode() != LinkOverride::MODE_LIFTED ||
            overridden_links.contains(get_link_key(choice)));
  });
}

LinkOverride get_scoped_choice(const TargetEntry& setting) {
  LinkOverride choice = setting.value.link_override();
  choice.set_vector(setting.target.filter.vector);
  return choice;
}

}  // namespace

bool lifts_request_order(const LinkOverride& later, const LinkOverride& earlier) {
  return later.mode() == LinkOverride::MODE_LIFTED && !later.selects_requests() &&
         (earlier.mode() == LinkOverride::MODE_ORDERED ||
          earlier.mode() == LinkOverride::MODE_PINNED) &&
         get_link_key(earlier) == std::tuple(later.asn(), later.link(), later.direction(), true);
}

TargetTable::Entries list_effective_overrides(const TrafficFilter& filter,
                                              TargetTable::Entries settings) {
  std::ranges::sort(settings, {}, [](const TargetEntry* setting) {
    const LinkOverride& choice = setting->value.link_override();
    return std::tuple(choice.asn(), choice.link(), choice.direction(), setting->version,
                      setting->key);
  });
  TargetTable::Entries effective;
  for (const TargetEntry* setting : settings) {
    std::erase_if(effective, [&](const TargetEntry* earlier) {
      return replaces_override(*setting, *earlier, filter);
    });
    effective.push_back(setting);
  }
  remove_wider_vector_overrides(filter, effective);
  return effective;
}

std::vector<LinkOverride> list_displayed_overrides(const TrafficFilter& filter,
                                                   const TargetTable::Entries& settings) {
  std::vector<LinkOverride> overrides;
  for (const TargetEntry* setting : list_effective_overrides(filter, settings)) {
    if (setting->value.link_override().mode() != LinkOverride::MODE_AUTOMATIC)
      overrides.push_back(get_scoped_choice(*setting));
  }
  return overrides;
}

std::vector<LinkOverride> resolve_link_overrides(const TrafficFilter& filter,
                                                 const TargetTable::Entries& settings) {
  const Prefix& destination = filter.destination;
  std::map<std::pair<decltype(get_link_key({})), TrafficFilter>, LinkOverride> choices;
  for (const TargetEntry* setting : list_effective_overrides(filter, settings)) {
    const TrafficFilter& scope = setting->target.filter;
    LinkOverride choice = get_scoped_choice(*setting);
    if (scope.vector == filter.vector) choice.set_vector(wire::VECTOR_ANY);
    TrafficFilter traffic = scope;
    traffic.destination = destination;
    if (traffic.vector == wire::VECTOR_ANY) traffic.vector = filter.vector;
    TrafficFilter vector_traffic = filter;
    vector_traffic.vector = traffic.vector;
    if (choice.mode() == LinkOverride::MODE_LIFTED && !contains(traffic, vector_traffic)) {
      *choice.mutable_scope() = to_wire(scope);
    } else {
      traffic = {destination};
    }
    traffic.vector = choice.vector();
    const auto [known, is_new] = choices.try_emplace({get_link_key(choice), traffic}, choice);
    LinkOverride& result = known->second;
    // The choice of another vector's incident orders no limit for this one.
    const bool is_enclosing =
        scope.destination.contains(destination) && overlaps_target(scope, filter);
    // A choice for one port does not end the lift of another.
    if (result.mode() == LinkOverride::MODE_LIFTED && !covers_target(scope, filter)) continue;
    if (is_enclosing || choice.mode() == LinkOverride::MODE_LIFTED) {
      result = choice;
    } else if (is_new) {
      result.set_mode(LinkOverride::MODE_AUTOMATIC);
    } else {
      if (choice.has_rate_pps())
        result.set_rate_pps(std::max(result.rate_pps(), choice.rate_pps()));
      if (choice.has_rate_bps())
        result.set_rate_bps(std::max(result.rate_bps(), choice.rate_bps()));
    }
    if (choice.mode() == LinkOverride::MODE_AUTOMATIC && (is_new || is_enclosing)) {
      choices.erase(known);
    }
  }
  std::vector<LinkOverride> overrides;
  for (LinkOverride& choice : choices | std::views::values) overrides.push_back(std::move(choice));
  return overrides;
}

}  // namespace bifrost
