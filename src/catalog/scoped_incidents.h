// Relates incidents to an AccessScope. An incident within the scope is seen whole. Of an incident
// that reaches beyond it, each widest record within the scope is seen as an incident of its own, a
// *part*. Either kind is named by its *root*: the primary, or that widest record.
#pragma once

#include "catalog/access_scope.h"
#include "catalog/incident_catalog.h"

namespace bifrost {

// Bound the storage that one scope can take from the others.
inline constexpr size_t kDailyIncidentCountPerScopedTarget = 10;
inline constexpr size_t kMaxDailyScopedNoteCount = 100;

// In the next two functions, a null `scope` is the whole member.
// Returns null if `id` is unknown, or names a record outside `scope`.
const IncidentRecord* find_root(const IncidentCatalog& catalog, const std::string& id,
                                const AccessScope* scope);
std::vector<const IncidentRecord*> list_roots(const IncidentCatalog& catalog,
                                              const IncidentRecord& primary,
                                              const AccessScope* scope);
// Returns `root`, and then the other records of its incident or part.
std::vector<const IncidentRecord*> list_root_records(const IncidentCatalog& catalog,
                                                     const IncidentRecord& root);

// These fail with kForbidden for what exceeds the scope or its quotas. The messages name nothing
// outside the scope.
// Requires `alert.scope`. Fails with kBusy if the member has no room for another scoped target.
Result<> check_scoped_alert(const IncidentCatalog& catalog, const Alert& alert, WallTime now);
// A scoped token may close only what scoped tokens have opened and no operator has adjusted.
Result<> check_scoped_close(const IncidentCatalog& catalog, const IncidentRecord& root);
Result<> check_scoped_note(const IncidentCatalog& catalog, const AccessScope& scope, WallTime now);

}  // namespace bifrost
