// Merging the findings of an open incident visits all of its records, and each alert of a burst
// adds a record and gets the incident as its reply. So the views of a large incident share one
// merge, for a time that is proportional to its cost. Stored fields and settings are never cached.
#pragma once

#include <map>

#include "incident/findings/incident_view.h"

namespace bifrost {

class MergedViewCache {
 public:
  explicit MergedViewCache(const Clock& clock) : clock_(clock) {}

  // Sets the findings of `view`, which has no history. Returns false on a cache miss.
  bool fill_view(IncidentView& view) const;
  // Keeps the findings of `view`, unless `record_count` is small.
  void add_view(const IncidentView& view, size_t record_count);
  void remove_expired_views();

 private:
  struct Entry {
    IncidentView view;
    TimePoint creation_time;
    TimePoint expiry_time;
  };

  const Clock& clock_;
  std::map<std::string, Entry> entries_;  // By the primary's id.
};

}  // namespace bifrost
