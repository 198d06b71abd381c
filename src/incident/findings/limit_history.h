// Every limit that a target has had, with the drops of all installations of its rule. A rule's
// counter restarts with each installation, and a driver forgets a lease when it ends.
#pragma once

#include <map>
#include <optional>

#include "incident/planning/lease_set.h"

namespace bifrost {

// Absent if the limit's filter is invalid.
std::optional<LimitKey> find_limit_key(const wire::IncidentFindings::Lease& limit);

class LimitHistory {
 public:
  // Records `findings.limits`, the current limits according to a driver.
  void record_limits(const wire::IncidentFindings& findings, TimePoint now);
  // Adds `findings.limit_history`. Of two states of one limit, the later one stays.
  void merge_history(const wire::IncidentFindings& findings);
  // Takes the higher counts of the known limits from `answer`. Returns false if it has none.
  bool raise_drop_counts(Asn asn, const wire::OrderAnswer& answer);
  // Replaces `findings.limit_history`.
  void write_history(wire::IncidentFindings& findings) const;
  // Adds the ended limits to `findings.limits`, and gives every limit its total drop count.
  void write_totals(wire::IncidentFindings& findings) const;

 private:
  struct Entry {
    wire::IncidentFindings::Lease limit;
    TimePoint installation_time = TimePoint::min();
    uint64_t previous_counter_id = 0;
  };

  // Returns null if the key is new and its member has too many entries.
  Entry* find_or_add_entry(const LimitKey& key, TimePoint installation_time);
  static void update_entry(wire::IncidentFindings::Lease limit, TimePoint now, Entry& entry);

  std::map<LimitKey, Entry> entries_;
  std::map<Asn, size_t> entry_counts_;
};

}  // namespace bifrost
