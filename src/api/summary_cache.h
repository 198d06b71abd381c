// The JSON of the closed incidents in lists. Decoding an incident's stored findings and formatting
// them takes about a millisecond, and each console lists 200 of them every second.
#pragma once

#include "api/visible_incident.h"

namespace bifrost {

// One element of a list. It is created on the manager's loop, and then used only on the HTTP
// thread.
class IncidentSummary {
 public:
  explicit IncidentSummary(VisibleIncident incident)
      : is_open_(incident.view.is_open()),
        incident_(std::make_unique<VisibleIncident>(std::move(incident))) {}

  bool is_open() const { return is_open_; }  // Thread-safe.
  const std::string& get_json_text();

 private:
  const bool is_open_;
  std::unique_ptr<VisibleIncident> incident_;  // Until the text has replaced it.
  std::string json_text_;
};

// Use it on the manager's loop.
class SummaryCache {
 public:
  // `reader` is of the same `catalog`, includes no history, and has a scope if `is_scoped`.
  std::shared_ptr<IncidentSummary> get_summary(const IncidentCatalog& catalog,
                                               const IncidentRecord& root, bool is_scoped,
                                               IncidentReader& reader);

 private:
  // Changes with everything that a closed incident's summary is built from: the versions of its
  // close and its final findings, and the counts of its records and of their snapshots.
  using Revision = std::tuple<Version, Version, size_t, uint64_t>;

  std::map<std::pair<std::string, bool>, std::pair<Revision, std::shared_ptr<IncidentSummary>>>
      summaries_;  // By the root's id and `is_scoped`.
};

}  // namespace bifrost
