// Converts between an incident's findings and the snapshots in which the event log stores them.
// Any replica may write one, so a view is the union of all of them.
#pragma once

#include "incident/findings/incident_view.h"

namespace bifrost {

// Stores at most 256 KiB of findings, with the limits as withdrawn, and a thinned rate history.
void store_snapshot(const IncidentView& view, FindingsSnapshot& snapshot);

// Adds what the snapshots of `record` have and `view` lacks. It changes no current figure or limit.
// `includes_history` selects the chart, the timelines and the limit history.
void add_stored_findings(const IncidentRecord& record, IncidentView& view,
                         bool includes_history = true);

// Sets the findings of the closed `primary`. They depend only on the stored events.
void load_final_findings(const IncidentCatalog& catalog, const IncidentRecord& primary,
                         IncidentView& view);

// False for a closed `record` that another target served at the close, or whose last snapshot is
// lost.
bool has_final_figures(const IncidentRecord& record);

// Removes the chart's points after `end_time`.
void truncate_rate_history(WallTime end_time, IncidentView& view);

// True if `view` ends several seconds before `other`.
bool is_outdated_by(const IncidentView& view, const IncidentView& other);

}  // namespace bifrost
