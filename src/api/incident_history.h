// Loads one incident with its history. The catalog has its openings, notes and close, and the
// findings of the recent incidents. The rest is read from the event log, and only from the range of
// it that the catalog has noted, so the time does not grow with the log.
#pragma once

#include "api/visible_incident.h"

namespace bifrost {

// A command, or the repeats of one alert.
struct IncidentCommand {
  wire::Event event;  // The earliest one.
  size_t count = 1;
  WallTime last_time;
};

struct IncidentOpening {
  std::string id;
  WallTime time;
  Alert alert;
  bool is_aggregate = false;
};

struct IncidentHistory {
  VisibleIncident incident;
  std::vector<IncidentOpening> openings;  // Of the root and its merged records.
  std::vector<wire::IncidentNote> notes;  // Oldest first.
  std::vector<IncidentCommand> commands;  // Newest first.
  bool is_truncated = false;              // Older commands are only in the audit log.
};

// Oldest first. A scoped token gets only the public ones.
std::vector<wire::IncidentNote> list_visible_notes(const IncidentCatalog& catalog,
                                                   const IncidentRecord& root,
                                                   const Principal& token);

// Replies to `call` with the response that `build_response` returns on the HTTP thread for the
// incident `call.id`. Without `reads_commands`, `commands` is empty.
Result<> send_incident_history(
    Manager& manager, const ApiCall& call, bool reads_commands,
    std::function<HttpResponse(const IncidentHistory&, const IncidentConverter&)> build_response);

}  // namespace bifrost
