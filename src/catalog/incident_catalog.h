// The stored incidents, folded from the event log. The result depends neither on the order of the
// events nor on how often each is applied.
//
// Every alert for a new destination or filter has a record. An open record that another open record
// covers (enclosing destination, and the same vector or `any`) is merged into it. A primary record
// and its merged ones are one incident: they are listed and closed together.
//
// A merge does not change how a destination is protected. A *target* is a record with its own
// driver, and so with its own ceilings, settings, findings and leases. A target serves another
// record only if they have the same destination, or if it is the aggregate of that record's burst.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "catalog/alert.h"
#include "catalog/replica_clocks.h"
#include "common/event_log.h"

namespace bifrost {

// A further alert joins the incident without a record of its own.
inline constexpr size_t kMaxMergedRecordCount = 2048;

// From this many targets on, so does a covered alert. The rest is kept for uncovered ones.
inline constexpr size_t kMaxTargetCountForMerge = 512;

// An aggregate serves the records that are opened up to this long after it. A later alert reports
// another flood, which the prefix's ceilings and rules may miss.
inline constexpr Duration kAggregatedBurstDuration = 10s;

// Repeats of an alert within this time share one event, which bounds the log's growth.
inline constexpr Duration kRepeatedAlertInterval = 1s;

// The actor of the events that no operator or detector caused.
inline constexpr const char* kSystemActor = "bifrost";

// Orders conflicting events. An event that is not durable yet comes last.
using EventRank = std::pair<uint64_t, uint64_t>;

using LinkOverride = wire::IncidentEvent::LinkOverride;
using FindingsSnapshot = wire::IncidentEvent::Closed;

template <typename T>
struct Ordered {
  EventRank order;
  T value;
};

template <typename T>
void keep_latest(std::optional<Ordered<T>>& field, EventRank order, T value) {
  if (!field || order > field->order) field = Ordered<T>{order, std::move(value)};
}

struct Closure {
  WallTime time;
  std::string actor;
  std::string primary_id;
  wire::WriterClock writer_clock;
};

struct RepeatedAlert {
  Alert alert;
  WallTime time;
  std::string successor_id;
};

struct EventPosition {
  uint64_t writer_id = 0;
  uint64_t sequence = 0;
};

std::optional<Alert> decode_alert(const wire::IncidentEvent::Opened& message,
                                  const std::string& actor);
wire::IncidentEvent::Opened encode_alert(const Alert& alert);

struct IncidentRecord {
  std::string id;
  std::optional<Ordered<Alert>> alert;  // Absent until the opening event arrives.
  TrafficFilter filter;  // The alert's, or all vectors of its destination once it is widened.
  WallTime opened_at;
  wire::WriterClock opener_clock;
  // The opener knew of no later close. Absent in the events of release 0.1.0.
  std::optional<WallTime> latest_close_time;
  bool is_refused = false;      // The opening alert was answered with an error.
  std::string duplicate_of_id;  // The opening alert was answered with this other incident's id.
  bool is_aggregate = false;
  // Such an aggregate limits at this member only, and the records under it keep their drivers.
  std::optional<Asn> sole_member;
  bool leaves_aggregates = false;  // No aggregate of all members serves it.
  bool is_retired = false;         // It is no target, and serves no other record.
  std::set<Asn> refusing_members;  // Their policies refuse the prefix of this retired aggregate.
  // Of the event with which an alert without a vector was given to this record.
  std::optional<EventRank> widening_order;
  bool is_local = false;      // Opened by this process.
  bool is_seen_open = false;  // By this process, at the enforcers or at other members.
  bool has_parent = false;    // A release before 0.4.0 opened it for another incident's vector.
  std::optional<Ordered<PacketRate>> tolerated_rate;  // Of an update.
  std::optional<Ordered<PacketRate>> repeated_alert_rate;
  std::map<std::tuple<uint32_t, std::string, Direction>, Ordered<LinkOverride>> link_overrides;
  std::optional<Ordered<Closure>> closure;
  std::set<std::string> closed_merged_ids;
  bool lacks_merged_records = false;  // They have been removed from the catalog.
  std::map<TrafficFilter, Ordered<RepeatedAlert>> repeated_alerts;  // The latest of each filter.
  uint64_t superseded_alert_time_us = 0;  // The alerts up to this order time precede a close.
  std::optional<wire::IncidentEvent::Succession> succession;  // United over all openings.
  bool has_original_close = false;  // Otherwise each close, if any, was learned from an enforcer.
  // Of the events that came from the log, which may still lack them on the local disk.
  std::vector<EventPosition> opening_positions;
  std::vector<EventPosition> closing_positions;
  // The latest of each writer, and those of the closes after the first one. Empty once the incident
  // is no longer among the last kMaxListedClosedIncidents.
  std::map<EventRank, FindingsSnapshot> snapshots;
  uint64_t snapshot_version = 0;  // Rises with each change to `snapshots`.
  // Written before release 0.4.0, and only displayed.
  std::optional<Ordered<Vector>> legacy_vector;
  std::optional<Ordered<wire::IncidentEvent::Profile>> legacy_profile;

  // The order time of the latest of `repeated_alerts`; 0 for none.
  uint64_t get_latest_repeat_time_us() const;
  // When `alert` was received. A successor is opened later.
  EventRank get_alert_order() const {
    return succession ? EventRank{succession->alert_time_us(), 0} : alert->order;
  }
  bool is_newer_than(Duration age, const Clock& clock) const {
    return std::chrono::abs(clock.wall_now() - opened_at) < age;
  }
  bool covers_filter(const TrafficFilter& other) const;
  bool covers(const IncidentRecord& other) const {
    return (!sole_member || sole_member == other.sole_member) && covers_filter(other.filter);
  }
};

class IncidentCatalog {
 public:
  // Ignores an invalid event. An event without a logical time was created by this process and is
  // not durable yet.
  void apply_event(const wire::Event& event);

  // Until this call, stored incidents may have been closed without this replica's knowledge, so
  // a local record is never merged into one of them.
  void mark_history_verified();
  // The same for the records of incidents that other nodes have shown to be open.
  void mark_incidents_verified(const std::vector<const IncidentRecord*>& primaries);
  bool is_verified(const IncidentRecord& record) const {
    return is_history_verified_ || record.is_local || record.is_seen_open;
  }

  // Returns null until the opening event has arrived, and after the record is removed.
  const IncidentRecord* find_record(const std::string& id) const;
  // Returns the record that `id` is or is merged into, or null.
  const IncidentRecord* find_primary(const std::string& id) const;
  // Sorted by destination.
  const std::vector<const IncidentRecord*>& get_open_primaries() const;
  const std::vector<const IncidentRecord*>& get_open_records() const {
    return get_groups().records;
  }
  // Of all open incidents, sorted by destination.
  const std::vector<const IncidentRecord*>& get_targets() const { return get_groups().targets; }
  std::vector<const IncidentRecord*> get_targets(const IncidentRecord& primary) const;
  // The targets whose destinations have more than one address.
  const std::vector<const IncidentRecord*>& get_prefix_targets() const {
    return get_groups().prefix_targets;
  }
  // Returns the target that serves `id`, or null if that record is unknown, closed or retired.
  const IncidentRecord* find_target(const std::string& id) const;
  // True if `target` is an alerted destination that covers another target of its incident.
  bool covers_other_target(const IncidentRecord& target) const;
  // The other records whose leases belong to `target`.
  std::set<std::string> get_served_ids(const IncidentRecord& target) const;
  // The records whose rules may match the traffic of `target`, in its incident or as its
  // aggregates.
  std::set<std::string> get_overlapping_ids(const IncidentRecord& target) const;
  // Includes the retired ones, and those that another target serves.
  const std::vector<const IncidentRecord*>& get_open_aggregates() const {
    return get_groups().aggregates;
  }
  // Returns the aggregates that hold the rules of `target` at their sole members.
  std::vector<const IncidentRecord*> find_member_aggregates(const IncidentRecord& target) const;
  // Newest first.
  std::vector<const IncidentRecord*> get_closed_primaries(size_t max_count) const;
  std::set<std::string> get_merged_ids(const IncidentRecord& primary) const;
  // Returns `primary` and those of its merged records whose opening has arrived.
  std::vector<const IncidentRecord*> get_records(const IncidentRecord& primary) const;
  // Returns the open record that `alert` repeats, or that it widens to all vectors, or null. Only a
  // primary is widened, so that no record leaves its incident.
  const IncidentRecord* find_covering_incident(const Alert& alert) const;
  // True if the alerts that opened `primary` and its merged incidents were all refused.
  bool has_only_refused_alerts(const IncidentRecord& primary) const;
  // Returns the open primaries that a close would have included, with all of their merged
  // incidents, if its writer had known them.
  std::vector<const IncidentRecord*> find_duplicates_of_closed(const ReplicaClocks& clocks) const;
  // Returns, once each, the alerts that joined a closed record, beat its close and have no
  // successor yet.
  std::vector<RepeatedAlert> take_alerts_after_closes();
  WallTime get_latest_close_time() const { return latest_close_time_; }

  // The latest rate that was set for the destination of `record`, for its whole incident, or by an
  // alert that joined it. An aggregate has the sum of its alerts' rates.
  std::optional<PacketRate> get_tolerated_rate(const IncidentRecord& record) const {
    return find_tolerated_rates(record).operator_rate;
  }
  // Without such a rate: the highest one of the hosts that `record` shares with another incident.
  std::optional<PacketRate> get_min_automatic_rate(const IncidentRecord& record) const {
    return find_tolerated_rates(record).min_automatic_rate;
  }
  // The parts of that rate, if it is the sum of those of several vectors.
  std::map<Vector, PacketRate> get_vector_rates(const IncidentRecord& target) const;
  // The latest rate that was set on `record` itself.
  std::optional<Ordered<PacketRate>> get_own_rate(const IncidentRecord& record) const;
  // The choices that are in effect in the incident, without those whose mode is automatic.
  std::vector<LinkOverride> get_link_overrides(const IncidentRecord& primary) const;
  // One per link and vector. The rules of `target` also match the destinations inside it, so it
  // gets their lifts, and their rates as MODE_AUTOMATIC with a lower bound in `rate_pps`.
  std::vector<LinkOverride> get_target_overrides(const IncidentRecord& target) const;
  // True if an override is in effect for a destination that is a proper part of `prefix`.
  bool has_override_within(const Prefix& prefix) const;
  // The vectors that the records of `primary` name.
  std::set<Vector> get_stored_vectors(const IncidentRecord& primary) const;
  // Returns null unless `primary` is one of the last kMaxListedClosedIncidents closed ones.
  const wire::IncidentEvent::Closed* find_final_state(const IncidentRecord& primary) const;

 private:
  struct ToleratedRates {
    std::optional<PacketRate> operator_rate;
    std::optional<PacketRate> min_automatic_rate;
  };

  // A record of another incident whose alert has the traffic of `filter` in common with a primary.
  struct ForeignRecord {
    const IncidentRecord* record = nullptr;
    const TrafficFilter* filter = nullptr;
  };

  struct Groups {
    std::vector<const IncidentRecord*>
        records;  // The open ones; a filter precedes those it covers.
    std::vector<const IncidentRecord*> primaries;
    std::vector<const IncidentRecord*> targets;
    std::vector<const IncidentRecord*> prefix_targets;
    std::vector<const IncidentRecord*> aggregates;
    std::vector<const IncidentRecord*> member_aggregates;  // The targets with a sole member.
    std::vector<const IncidentRecord*> records_with_overrides;
    std::map<std::string, const IncidentRecord*> primaries_by_id;
    std::map<std::string, const IncidentRecord*> targets_by_id;
    std::map<std::string, std::set<std::string>> merged_ids;  // By the primary's id.
    std::map<std::string, std::set<std::string>> served_ids;  // By the target's id.
    std::map<std::string, std::vector<const IncidentRecord*>> overlapping_records;  // By id.
    std::map<std::string, std::vector<const IncidentRecord*>> records_with_rates;   // By primary.
    std::map<std::string, std::vector<ForeignRecord>> foreign_records;              // By primary.
  };

  // A closed record whose changes after `start_time_us` apply to an alert that beat its close.
  struct Predecessor {
    const IncidentRecord* record = nullptr;
    uint64_t start_time_us = 0;
  };

  struct ScopedOverride {
    TrafficFilter scope;  // The filter of its record when the choice was made.
    LinkOverride choice;
    EventRank order;
  };

  void assign_targets(Groups& groups) const;
  static void index_overlapping_records(Groups& groups);
  std::optional<Ordered<PacketRate>> get_updated_rate(const IncidentRecord& record) const;
  std::optional<Ordered<PacketRate>> find_rate_in_incident(const IncidentRecord& record) const;
  std::optional<Ordered<PacketRate>> sum_aggregated_rates(const IncidentRecord& aggregate) const;
  // By link and then oldest first, without those that a later choice for an enclosing destination
  // has replaced.
  std::vector<ScopedOverride> list_effective_overrides(const IncidentRecord& primary) const;
  // The same without the choices that other incidents have for its traffic.
  std::vector<ScopedOverride> list_own_overrides(const IncidentRecord& primary) const;
  static std::vector<ScopedOverride> remove_replaced_overrides(std::vector<ScopedOverride> changes);
  void apply_opened(const wire::Event& event, EventRank order, IncidentRecord& record);
  void apply_repeated_alert(const wire::Event& event, EventRank order, IncidentRecord& record);
  static void apply_succession(const wire::IncidentEvent::Succession& succession,
                               IncidentRecord& successor);
  std::vector<Predecessor> list_predecessors(const IncidentRecord& record) const;
  // True if the close of `closed` ends an alert for `filter` with the order time `time_us`.
  bool supersedes_alert(const IncidentRecord& closed, const TrafficFilter& filter,
                        uint64_t time_us) const;
  // True if `record` is a successor, and its predecessor's close has turned out to be later.
  bool has_superseded_opening(const IncidentRecord& record) const;
  // The same for its repeated alerts too.
  bool has_superseded_alerts(const IncidentRecord& record) const;
  void supersede_alerts(const wire::Event& event, IncidentRecord& record);
  ToleratedRates find_tolerated_rates(const IncidentRecord& record) const;
  void apply_closed(const wire::Event& event, EventRank order, IncidentRecord& primary);
  // True if an incident that covers `primary` was closed, and its opener did not know of that
  // close.
  bool has_closed_duplicate(const IncidentRecord& primary) const;
  void remove_old_findings();
  // Invalidates the pointers to the removed records.
  void remove_old_records();
  IncidentRecord& get_record(const std::string& id);
  const Groups& get_groups() const;

  std::map<std::string, IncidentRecord> records_;
  std::set<std::string> open_ids_;
  std::set<std::pair<EventRank, std::string>> closings_;
  std::map<EventRank, wire::IncidentEvent> final_states_;  // The most recent closes.
  std::set<std::string> unchecked_closed_ids_;             // Input of take_alerts_after_closes().
  uint64_t pending_event_count_ = 0;
  WallTime latest_close_time_;
  bool is_history_verified_ = false;
  mutable std::optional<Groups> groups_;  // Cache of the open records' grouping.
};

}  // namespace bifrost
