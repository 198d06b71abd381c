#include "catalog/scoped_incidents.h"

#include <algorithm>
#include <ranges>

namespace bifrost {
namespace {

constexpr Duration kQuotaPeriod = 24h;

// The distinct filters that scoped tokens have alerted and no close has ended.
std::set<TrafficFilter> list_scoped_targets(const IncidentCatalog& catalog) {
  const TargetTable& targets = catalog.get_target_table();
  std::set<TrafficFilter> filters;
  const Prefix* previous = nullptr;
  for (const IncidentRecord* record : catalog.get_open_records()) {
    if (record->alert->value.is_scoped) filters.insert(record->alert->value.filter);
    if (previous != nullptr && *previous == record->filter.destination) continue;
    previous = &record->filter.destination;
    for (const TargetEntry* alert : targets.list_at(RegisterKind::kAlert, *previous)) {
      if (alert->value.alert().alert().is_scoped() &&
          !targets.is_ended(alert->target.filter, alert->version)) {
        filters.insert(alert->target.filter);
      }
    }
  }
  return filters;
}

size_t count_recent_scoped_records(const IncidentCatalog& catalog, const AccessScope& scope,
                                   WallTime now) {
  return std::ranges::count_if(
      catalog.get_all_records() | std::views::values, [&](const IncidentRecord& record) {
        return record.alert && record.alert->value.is_scoped &&
               record.opened_at > now - kQuotaPeriod && scope.contains(record.filter.destination);
      });
}

}  // namespace

std::vector<const IncidentRecord*> list_roots(const IncidentCatalog& catalog,
                                              const IncidentRecord& primary,
                                              const AccessScope* scope) {
  if (scope == nullptr) return {&primary};
  if (!scope->overlaps(primary.filter.destination)) return {};
  const auto is_visible = [&](const IncidentRecord& record) {
    const Prefix& destination = record.filter.destination;
    return scope->contains(destination) &&
           (!primary.closure ||
            primary.closure->value.time >= scope->get_history_start(destination));
  };
  if (is_visible(primary)) return {&primary};
  std::vector<const IncidentRecord*> records = catalog.get_records(primary);
  std::erase_if(records, [&](const IncidentRecord* record) {
    return record->sole_member || !is_visible(*record);
  });
  // A filter sorts before those that it covers.
  std::ranges::sort(records, {}, [](const IncidentRecord* record) {
    return std::tie(record->filter, record->alert->version);
  });
  std::vector<const IncidentRecord*> roots;
  std::vector<const IncidentRecord*> enclosing_roots;
  for (const IncidentRecord* record : records) {
    std::erase_if(enclosing_roots, [&](const IncidentRecord* root) {
      return !root->filter.destination.contains(record->filter.destination);
    });
    const auto covers_record = [&](const IncidentRecord* root) { return root->covers(*record); };
    if (std::ranges::any_of(enclosing_roots, covers_record)) continue;
    roots.push_back(record);
    enclosing_roots.push_back(record);
  }
  return roots;
}

const IncidentRecord* find_root(const IncidentCatalog& catalog, const std::string& id,
                                const AccessScope* scope) {
  const IncidentRecord* primary = catalog.find_primary(id);
  if (primary == nullptr || scope == nullptr) return primary;
  const IncidentRecord& record = *catalog.find_record(id);
  for (const IncidentRecord* root : list_roots(catalog, *primary, scope)) {
    if (root == primary || root->covers(record)) return root;
  }
  return nullptr;
}

std::vector<const IncidentRecord*> list_root_records(const IncidentCatalog& catalog,
                                                     const IncidentRecord& root) {
  const IncidentRecord& primary = *catalog.find_primary(root.id);
  std::vector<const IncidentRecord*> records = catalog.get_records(primary);
  if (&root == &primary) return records;
  std::erase_if(records, [&](const IncidentRecord* record) {
    return record == &root || !root.covers(*record);
  });
  records.insert(records.begin(), &root);
  return records;
}

Result<> check_scoped_alert(const IncidentCatalog& catalog, const Alert& alert, WallTime now) {
  const AccessScope& scope = *alert.scope;
  if (!scope.contains(alert.filter.destination)) {
    return make_error(ErrorCode::kForbidden, "{} is outside the prefixes of token {}",
                      alert.filter.destination, alert.actor);
  }
  if (alert.tolerated_rate)
    return make_error(ErrorCode::kForbidden, "a scoped token may not set tolerated_pps");
  const IncidentRecord* covering = catalog.find_covering_incident(alert);
  // The alert would get no record of its own.
  if (covering != nullptr && !scope.contains(covering->filter.destination))
    return make_error(ErrorCode::kBusy, "the incident that covers the alert is full");
  const std::set<TrafficFilter> targets = list_scoped_targets(catalog);
  if (covering != nullptr && targets.contains(alert.filter)) return {};

  const auto is_in_scope = [&](const TrafficFilter& filter) {
    return scope.contains(filter.destination);
  };
  if (std::cmp_greater_equal(std::ranges::count_if(targets, is_in_scope), scope.max_target_count)) {
    return make_error(ErrorCode::kForbidden,
                      "the prefixes of token {} already have {} open targets (max_targets); close "
                      "an incident first",
                      alert.actor, scope.max_target_count);
  }
  if (targets.size() >= kMaxScopedTargetCount)
    return make_error(ErrorCode::kBusy, "scoped tokens have {} open targets", targets.size());
  const size_t max_daily_count = kDailyIncidentCountPerScopedTarget * scope.max_target_count;
  if (covering == nullptr && count_recent_scoped_records(catalog, scope, now) >= max_daily_count) {
    return make_error(ErrorCode::kForbidden,
                      "the prefixes of token {} have had {} incidents within 24 hours", alert.actor,
                      max_daily_count);
  }
  return {};
}

Result<> check_scoped_close(const IncidentCatalog& catalog, const IncidentRecord& root) {
  const auto make_refusal = [&](std::string_view cause) {
    return make_error(ErrorCode::kForbidden, "a scoped token may not close incident {}, because {}",
                      root.id, cause);
  };
  if (catalog.find_primary(root.id) != &root) return make_refusal("it is part of a wider incident");
  for (const IncidentRecord* record : catalog.get_records(root)) {
    if (!record->is_aggregate && !record->alert->value.is_scoped)
      return make_refusal("the network's operator or detector has alerted it");
  }
  if (root.sole_member) return make_refusal("it aggregates other incidents");
  if (!root.closure && (!catalog.get_link_overrides(root).empty() ||
                        catalog.get_tolerated_rates(root).rate.has_value())) {
    return make_refusal("the network's operator has set a rate or an override for it");
  }
  return {};
}

Result<> check_scoped_note(const IncidentCatalog& catalog, const AccessScope& scope, WallTime now) {
  size_t note_count = 0;
  for (const IncidentRecord& record : catalog.get_all_records() | std::views::values) {
    if (record.notes.empty() || !record.alert || !scope.contains(record.filter.destination))
      continue;
    note_count += std::ranges::count_if(record.notes | std::views::values, [&](const auto& note) {
      return note.is_scoped() && from_unix_ms(note.unix_ms()) > now - kQuotaPeriod;
    });
  }
  if (note_count < kMaxDailyScopedNoteCount) return {};
  return make_error(ErrorCode::kForbidden,
                    "this token's prefixes have had {} notes within 24 hours",
                    kMaxDailyScopedNoteCount);
}

}  // namespace bifrost
