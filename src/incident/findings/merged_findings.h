// Unites the findings of an incident's records into the one view that the API shows.
#pragma once

#include <span>

#include "incident/findings/incident_view.h"

namespace bifrost {

struct TargetView {
  IncidentView view;
  // Otherwise the record has no driver now, and only what it has named is still true.
  bool is_current = false;
};

bool has_named_entry(const wire::IncidentFindings& findings);
// False if every limit has been withdrawn or has expired.
bool has_pending_or_held_limit(const wire::IncidentFindings& findings);

// A host and its aggregate may list the same lease.
void add_missing_limits(const wire::IncidentFindings& other, wire::IncidentFindings& findings);

// Adds the named entries, paths, limit history and chart of `earlier` as far as `view` lacks them.
// Both describe the same traffic, so no rates are added up.
void add_earlier_findings(const IncidentView& earlier, IncidentView& view);

// Adds the merged records' `parts` to `view`, which has the findings of the primary record.
// `is_primary_current` means that these cover the present traffic of all parts.
void merge_target_views(std::span<TargetView> parts, bool is_primary_current, IncidentView& view);

}  // namespace bifrost
