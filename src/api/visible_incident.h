// An incident as one token may see it. Every response about an incident is built from this type, so
// this file alone decides what a scoped token learns of the findings.
#pragma once

#include <functional>

#include "api/json.h"
#include "api/route.h"
#include "catalog/scoped_incidents.h"
#include "incident/findings/incident_view.h"
#include "roster/roster.h"

namespace bifrost {

struct VisibleIncident {
  IncidentView view;
  bool is_scoped = false;
  bool is_part = false;  // See catalog/scoped_incidents.h.
  // The limits that match its traffic, but whose destination reaches beyond the scope.
  std::vector<wire::IncidentFindings::Lease> shared_limits;
  bool lacks_findings = false;  // They are only in the event log.
  bool may_close = true;        // By check_scoped_close(), for a scoped token.
};

// Gives `view` the earliest opening of its records, because a wider alert becomes the new `root`.
void set_first_opening(const IncidentCatalog& catalog, const IncidentRecord& root,
                       IncidentView& view);

// Builds the views of one request. The references must outlive it, and the catalog must not change.
class IncidentReader {
 public:
  using ViewBuilder = std::function<IncidentView(const IncidentRecord& record)>;

  IncidentReader(const IncidentCatalog& catalog, const AccessScope* scope, ViewBuilder build_view)
      : catalog_(catalog), scope_(scope), build_view_(std::move(build_view)) {}
  // For the findings that `manager` has in memory.
  IncidentReader(Manager& manager, const Principal& token, bool includes_history);

  VisibleIncident read_incident(const IncidentRecord& root);

 private:
  IncidentView build_part_view(const IncidentRecord& root);

  const IncidentCatalog& catalog_;
  const AccessScope* scope_;
  ViewBuilder build_view_;
  std::map<std::string, IncidentView> whole_views_;  // Of the incidents that have parts.
};

// Fails alike for an unknown identifier and for one outside the scope of `token`.
Result<const IncidentRecord*> find_visible_root(Manager& manager, const Principal& token,
                                                const std::string& id);

// A current log does not make an incident current, because most findings are not stored.
inline HistoryState get_shown_history(HistoryState log_state, bool awaits_findings) {
  return log_state == HistoryState::kCurrent && awaits_findings ? HistoryState::kPossiblyStale
                                                                : log_state;
}

// An element of the list of incidents.
Json convert_visible_summary(const VisibleIncident& incident);

// Has what an incident's JSON needs from the manager, for use on the HTTP thread.
class IncidentConverter {
 public:
  explicit IncidentConverter(Manager& manager);

  Json convert(const VisibleIncident& incident) const;

 private:
  std::shared_ptr<const Roster> roster_;
  Asn local_asn_;
  HistoryState history_;
};

}  // namespace bifrost
