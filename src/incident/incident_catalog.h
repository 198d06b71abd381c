// The stored incidents, folded from the event log. The result depends neither on the order of the
// events nor on how often each is applied.
//
// Every alert that a replica could not merge has a record. An open record that another open record
// covers (same vector, enclosing destination) is merged into it. The records that are not merged
// are the primary ones: only they are listed and driven.
//
// An incident whose alert named no vector gets a sibling record for each further vector that floods
// its destination. A sibling is driven by itself, but shown and closed as a part of its parent.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "evidence/flood_test.h"
#include "incident/incident_view.h"
#include "incident/replica_clocks.h"
#include "proto/event.pb.h"

namespace bifrost {

// The number of closed incidents that are listed, and whose findings are kept in memory.
inline constexpr size_t kMaxListedClosedIncidents = 200;

// The actor of the events that no operator or detector caused.
inline constexpr const char* kSystemActor = "bifrost";

// Orders conflicting events. An event that is not durable yet comes last.
using EventRank = std::pair<uint64_t, uint64_t>;

template <typename T>
struct Ordered {
  EventRank order;
  T value;
};

struct Closure {
  WallTime time;
  std::string actor;
  std::string primary_id;
  wire::WriterClock writer_clock;
};

struct IncidentRecord {
  std::string id;
  std::optional<Ordered<Alert>> alert;  // Absent until the opening event arrives.
  WallTime opened_at;
  wire::WriterClock opener_clock;
  // The opener knew of no later close. Absent in the events of release 0.1.0.
  std::optional<WallTime> latest_close_time;
  bool is_flood_dated = false;  // The vector was inferred from traffic with an onset.
  bool is_refused = false;      // The opening alert was answered with an error.
  std::string duplicate_of_id;  // The opening alert was answered with this other incident's id.
  bool is_aggregate = false;
  bool covers_all_vectors = false;  // It was opened for, or given to, an alert without a vector.
  std::set<std::string> sibling_ids;
  bool is_local = false;  // Opened by this process.
  std::optional<Ordered<Vector>> inferred_vector;
  std::optional<Ordered<PacketRate>> tolerated_rate;
  // The earliest of the profiles that no other one supersedes.
  std::optional<Ordered<wire::IncidentEvent::Profile>> profile;
  double baseline_pps = 0;  // The largest of those profiles.
  double peak_pps = 0;      // The largest of all profiles.
  std::optional<Ordered<Closure>> closure;
  std::set<std::string> closed_merged_ids;

  TrafficFilter get_filter() const;
  bool is_vector_pending() const { return alert->value.infers_vector && !inferred_vector; }
  bool covers(const TrafficFilter& filter, bool is_filter_vector_pending) const;
};

class IncidentCatalog {
 public:
  // Ignores an invalid event. An event without a logical time was created by this process and is
  // not durable yet.
  void apply_event(const wire::Event& event);

  // Until this call, stored incidents may have been closed without this replica's knowledge, so
  // a local record is never merged into one of them.
  void mark_history_verified();
  bool is_verified(const IncidentRecord& record) const {
    return is_history_verified_ || record.is_local;
  }

  // Returns the record that `id` is or is merged into, or null.
  const IncidentRecord* find_primary(const std::string& id) const;
  // Sorted by destination.
  const std::vector<const IncidentRecord*>& get_open_primaries() const;
  // Newest first.
  std::vector<const IncidentRecord*> get_closed_primaries(size_t max_count) const;
  std::set<std::string> get_merged_ids(const IncidentRecord& primary) const;
  // Returns the open parent of `primary` if it is a sibling that has one, and otherwise `primary`.
  const IncidentRecord& get_root(const IncidentRecord& primary) const;
  // Returns the siblings of `primary` and of its merged records: those that are open, or that were
  // closed with it. They may be merged into other incidents.
  std::vector<const IncidentRecord*> find_siblings(const IncidentRecord& primary) const;
  // Returns the distinct primaries that drive the siblings of `primary`. Empty if it is closed.
  std::vector<const IncidentRecord*> find_sibling_primaries(const IncidentRecord& primary) const;
  // Returns the ids of the merged records, the siblings and the siblings' duplicates.
  std::set<std::string> find_dependent_ids(const IncidentRecord& primary) const;
  // True if `primary` stands for an alert without a vector.
  bool covers_all_vectors(const IncidentRecord& primary) const;
  // Returns the profile of `primary`, or that of a merged duplicate if it supersedes the former.
  std::optional<FloodProfile> find_profile(const IncidentRecord& primary) const;
  // True if the alerts that opened `primary` and its merged incidents were all refused.
  bool has_only_refused_alerts(const IncidentRecord& primary) const;
  // Returns the open primaries that a close would have included, with all of their merged
  // incidents, if its writer had known them.
  std::vector<const IncidentRecord*> find_duplicates_of_closed(const ReplicaClocks& clocks) const;
  WallTime get_latest_close_time() const { return latest_close_time_; }
  // Returns the records that are merged into `primary`, and those of the last `max_closed_count`
  // closed incidents whose destination overlaps its own.
  std::vector<const IncidentRecord*> find_predecessors(const IncidentRecord& primary,
                                                       size_t max_closed_count) const;
  // The operator's latest figure for `primary` or one of its duplicates, or else for its parent.
  std::optional<PacketRate> get_tolerated_rate(const IncidentRecord& primary) const;

  // Fills the stored fields only.
  IncidentView build_view(const IncidentRecord& primary) const;

 private:
  struct Groups {
    std::vector<const IncidentRecord*> primaries;
    std::map<std::string, const IncidentRecord*> primaries_by_id;
    std::map<std::string, std::set<std::string>> merged_ids;
  };

  void apply_opened(const wire::Event& event, EventRank order, IncidentRecord& record);
  void apply_closed(const wire::Event& event, EventRank order, IncidentRecord& primary);
  // True if an incident that covers `primary` was closed, and its opener did not know of that
  // close.
  bool has_closed_duplicate(const IncidentRecord& primary) const;
  IncidentRecord& get_record(const std::string& id);
  const Groups& get_groups() const;

  std::map<std::string, IncidentRecord> records_;
  std::set<std::string> open_ids_;
  std::set<std::pair<EventRank, std::string>> closings_;
  std::map<EventRank, std::string> final_findings_;  // Of the most recent closings.
  WallTime latest_close_time_;
  bool is_history_verified_ = false;
  mutable std::optional<Groups> groups_;  // Cache of the open records' grouping.
};

}  // namespace bifrost
