// A member's incidents, as a view of its registers. The result depends neither on the order in
// which they arrive nor on how often each is applied. The event log adds only the findings.
//
// A record gives an identifier to a target, from an opening alert to a close. An open record that
// another open record covers is merged into it. A primary record and its merged ones are one
// incident: they are listed and closed together. Alerts, closes and settings belong to the targets,
// so they need no identifier to be ordered.
//
// A merge does not change how a destination is protected. The records that get_targets() returns
// have their own drivers, and so their own ceilings, findings and leases. One of them serves
// another record only if they have the same destination, or if it is the aggregate of that record's
// burst.
#pragma once

#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "catalog/alert.h"
#include "catalog/target_overrides.h"
#include "catalog/target_table.h"
#include "catalog/tolerated_rates.h"
#include "common/clock.h"
#include "common/event_log.h"

namespace bifrost {

inline constexpr const char* kIncidentKeyPrefix = "incident/";
inline constexpr const char* kRetentionHorizonKey = "retention/incidents";

// A further alert joins the incident without a record of its own.
inline constexpr size_t kMaxMergedRecordCount = 2048;

// From this many targets on, so does a covered alert. The rest is kept for uncovered ones.
inline constexpr size_t kMaxTargetCountForMerge = 512;

// An aggregate serves the records that are opened up to this long after it. A later alert reports
// another flood, which the prefix's ceilings and rules may miss.
inline constexpr Duration kAggregatedBurstDuration = 10s;

using FindingsSnapshot = wire::IncidentEvent::Closed;

template <typename T>
struct Versioned {
  Version version;
  T value;
};

struct Closure {
  WallTime time;
  std::string actor;
  std::string primary_id;
  // Only for a primary: its settings at the close.
  std::vector<LinkOverride> link_overrides;
  std::optional<PacketRate> tolerated_rate;
};

struct EventPosition {
  uint64_t writer_id = 0;
  uint64_t sequence = 0;
};

struct IncidentRecord {
  std::string id;
  std::optional<Versioned<Alert>> alert;  // Absent until the opening arrives.
  TrafficFilter filter;  // The alert's, or all vectors of its destination once it is widened.
  WallTime opened_at;
  WallTime repeated_at;           // Of the latest alert that joined it.
  uint64_t settings_time_us = 0;  // Earlier settings of its target belong to a closed incident.
  bool is_refused = false;        // Every copy of its alert was answered with an error.
  bool is_aggregate = false;
  // Such an aggregate limits at this member only, and the records under it keep their drivers.
  std::optional<Asn> sole_member;
  bool leaves_aggregates = false;  // No aggregate of all members serves it.
  bool is_retired = false;         // It is no target, and serves no other record.
  std::set<Asn> refusing_members;  // Their policies refuse the prefix of this retired aggregate.
  // Of the event with which an alert without a vector was given to this record.
  std::optional<Version> widening_version;
  bool is_verified = false;  // This process has opened it, or has seen it open at other nodes.
  std::string parent_id;     // A release before 0.4.0 opened it for a vector of that incident.
  std::optional<Versioned<Closure>> closure;  // The earliest one.
  std::set<std::string> closed_merged_ids;
  uint64_t repeated_close_time_us = 0;  // Of an operator's latest close after the first one.
  bool is_successor = false;            // Its alert first joined a record that was closed.
  std::map<std::string, wire::IncidentNote> notes;  // By id.

  // The remaining fields come from the event log.
  // The range of its events, and the latest of them that is_timeline_command(). 0 for none.
  uint64_t first_logical_time = 0;
  uint64_t last_logical_time = 0;
  uint64_t last_command_logical_time = 0;
  // Of its closing events, which the local disk may still lack.
  std::vector<EventPosition> closing_positions;
  // The findings of the earliest closing event. Like `snapshots`, they are kept only while the
  // incident is open or among the last kMaxListedClosedIncidents.
  std::optional<Versioned<FindingsSnapshot>> final_state;
  // The latest of each writer, and those of the closes after the first one.
  std::map<Version, FindingsSnapshot> snapshots;
  uint64_t snapshot_version = 0;  // Rises with each change to `snapshots`.
  // Written by earlier releases, and only displayed.
  std::string duplicate_of_id;
  std::optional<Versioned<Vector>> legacy_vector;
  std::optional<Versioned<wire::IncidentEvent::Profile>> legacy_profile;

  // Oldest first, without the repeats that other replicas have accepted.
  std::vector<wire::IncidentNote> list_notes() const;
  // Requires `alert`. A client's version may be much older than its request.
  uint64_t get_opening_time_us() const;
  TargetKey get_target_key() const { return {filter, sole_member}; }
  bool is_newer_than(Duration age, const Clock& clock) const {
    return std::chrono::abs(clock.wall_now() - opened_at) < age;
  }
  bool covers_traffic(const TrafficFilter& other) const { return covers_target(filter, other); }
  bool covers(const IncidentRecord& other) const {
    return (!sole_member || sole_member == other.sole_member) && covers_traffic(other.filter);
  }
};

// True if one of them is a retry of the other.
bool is_repeated_note(const wire::IncidentNote& first, const wire::IncidentNote& second);

// True for the changes of which the registers keep only the latest, but a timeline shows each.
inline bool is_timeline_command(const wire::IncidentEvent& change) {
  return change.has_repeated_alert() || change.has_tolerated_pps() ||
         change.clears_tolerated_rate() || change.has_link_override() || change.has_silence_s();
}

// Derives the register's key from `value`. Each close of an identifier has a key of its own.
RegisterWrite encode_incident_register(const wire::IncidentRegister& value, Version version);

class IncidentCatalog {
 public:
  // These ignore invalid values.
  // Returns the primary whose close `change` is or completes, or null. A tombstone removes its
  // record.
  const IncidentRecord* apply_incident_register(const wire::Register& change);
  // Returns the new entry, or null.
  const TargetEntry* apply_target_register(const wire::Register& change);
  // Removes the records that the wire::RetentionHorizon in `change` has passed.
  void apply_horizon_register(const wire::Register& change);
  // Takes the findings of `event`. One without a sequence is not durable yet.
  void apply_event(const wire::Event& event);

  const TargetTable& get_target_table() const { return target_table_; }

  // Until this call, stored incidents may have been closed without this replica's knowledge, so
  // a verified record is never merged into one of them.
  void mark_history_verified();
  // The same for one record, which need not exist yet.
  void mark_record_verified(const std::string& id);
  bool is_verified(const IncidentRecord& record) const {
    return is_history_verified_ || record.is_verified;
  }

  // Returns null until the opening has arrived, and after the record is removed.
  const IncidentRecord* find_record(const std::string& id) const;
  // By id. Those without an `alert` are incomplete.
  const std::map<std::string, IncidentRecord>& get_all_records() const { return records_; }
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
  // The same as a lazy range.
  auto view_closed_primaries() const {
    return closings_ | std::views::reverse | std::views::values |
           std::views::filter(
               [](const IncidentRecord* record) { return record->alert.has_value(); });
  }
  // Valid until the next change.
  const std::set<std::string>& get_merged_ids(const IncidentRecord& primary) const;
  // Returns `primary` and those of its merged records whose opening has arrived.
  std::vector<const IncidentRecord*> get_records(const IncidentRecord& primary) const;
  // Returns the open record that `alert` repeats, or that it widens to all vectors, or null. Only a
  // primary is widened, so that no record leaves its incident.
  const IncidentRecord* find_covering_incident(const Alert& alert) const;
  // True if the alerts that opened `primary` and its merged incidents were all refused.
  bool has_only_refused_alerts(const IncidentRecord& primary) const;
  // Returns the identifiers that exceed kMaxClosedRecordCount, those of the oldest closes, and
  // those behind the horizon that an old disk or event has restored.
  std::vector<std::string> list_expired_ids() const;
  // True if the horizon has passed an identifier that was in use at `time_us`.
  bool is_behind_horizon(const std::string& id, uint64_t time_us) const {
    return time_us <= horizon_time_us_ && !retained_ids_.contains(id);
  }
  uint64_t get_horizon_time_us() const { return horizon_time_us_; }
  // The highest version among the tombstones of identifiers, and among those of targets too.
  uint64_t get_expiry_time_us() const { return expiry_time_us_; }
  uint64_t get_deletion_time_us() const {
    return std::max(expiry_time_us_, target_deletion_time_us_);
  }

  // Returns the latest alert for the destination of `record` that it covers, or null.
  const TargetEntry* find_latest_alert(const IncidentRecord& record) const;
  // Returns the open primaries whose alerts closes have all ended. The writer of such a close did
  // not know their identifiers.
  std::vector<const IncidentRecord*> find_ended_incidents() const;
  // Returns the open primaries whose latest alerts all joined `closed`, up to `time_us`. Their
  // senders know no other identifier.
  std::vector<const IncidentRecord*> find_successors(const IncidentRecord& closed,
                                                     uint64_t time_us) const;
  // True if no close has ended `alert`, although the record that it joined is closed.
  bool lacks_record(const TargetEntry& alert) const;

  // The next functions take an open record.
  ToleratedRates get_tolerated_rates(const IncidentRecord& record) const;
  // See list_displayed_overrides() and resolve_link_overrides().
  std::vector<LinkOverride> get_link_overrides(const IncidentRecord& primary) const;
  std::vector<LinkOverride> get_target_overrides(const IncidentRecord& target) const;
  // These consider only the commands that were given to `record` itself.
  bool has_own_update(const IncidentRecord& record) const;
  bool has_own_override(const IncidentRecord& record) const;
  // True if a rate of `pps` at `version` would replace a later one for the destination of `record`,
  // or another one with that version. An alert may repeat a later rate.
  bool has_conflicting_rate(const IncidentRecord& record, Version version,
                            std::optional<double> pps, bool is_from_alert) const;
  // True if an operator has set a rate or an override of `primary` after `version`.
  bool has_later_setting(const IncidentRecord& primary, Version version) const;
  // The registers of `kind` that overlap `record` and are in effect.
  TargetTable::Entries list_settings(const IncidentRecord& record, RegisterKind kind) const;
  // True if an override is in effect for a destination that is a proper part of `prefix`.
  bool has_override_within(const Prefix& prefix) const;

  // The vectors that the records of `primary` name.
  std::set<Vector> get_stored_vectors(const IncidentRecord& primary) const;
  // Returns null unless `primary` is one of the last kMaxListedClosedIncidents closed ones.
  const FindingsSnapshot* find_final_state(const IncidentRecord& primary) const;

 private:
  struct Groups {
    // The open ones. A filter precedes those that it covers.
    std::vector<const IncidentRecord*> records;
    std::vector<const IncidentRecord*> primaries;
    std::vector<const IncidentRecord*> targets;
    std::vector<const IncidentRecord*> prefix_targets;
    std::vector<const IncidentRecord*> aggregates;
    std::vector<const IncidentRecord*> member_aggregates;  // The targets with a sole member.
    std::map<std::string, const IncidentRecord*> primaries_by_id;
    std::map<std::string, const IncidentRecord*> targets_by_id;
    std::map<std::string, std::set<std::string>> merged_ids;  // By the primary's id.
    std::map<std::string, std::set<std::string>> served_ids;  // By the target's id.
    std::map<std::string, std::vector<const IncidentRecord*>> overlapping_records;  // By id.
  };

  void apply_opening(const wire::IncidentRegister::Opening& opening, Version version,
                     IncidentRecord& record);
  void apply_close(const wire::IncidentRegister::Close& close, Version version,
                   IncidentRecord& primary);
  void remove_record(const std::string& id);
  bool keeps_findings(const IncidentRecord& record) const;
  void remove_old_findings();
  IncidentRecord& get_record(const std::string& id);
  void mark_changed(const IncidentRecord& record);
  const Groups& get_groups() const;
  // Groups the open records within `destination`, which no open record's destination contains.
  void update_groups(const Prefix& destination) const;
  Groups build_groups(std::vector<const IncidentRecord*> records) const;
  std::span<const IncidentRecord* const> list_records_at(const Prefix& destination) const;
  // The open records whose destinations contain `destination`, in the order of Groups::records.
  std::vector<const IncidentRecord*> list_enclosing_records(const Prefix& destination) const;
  void assign_targets(Groups& groups) const;
  static void index_overlapping_records(Groups& groups);
  bool is_ended(const IncidentRecord& record) const;
  bool is_ended_by_repeated_close(const TargetEntry& alert) const;
  bool is_in_effect(const TargetEntry& setting, const IncidentRecord& record) const;

  TargetTable target_table_;
  std::map<std::string, IncidentRecord> records_;
  std::set<std::pair<Prefix, std::string>> open_ids_;  // With their destinations.
  // The closed primaries, and the version of the oldest one that keeps its findings.
  std::map<std::pair<Version, std::string>, const IncidentRecord*> closings_;
  mutable std::optional<Version> min_listed_version_;  // Filled on first use.
  size_t opened_record_count_ = 0;  // Of the records with an `alert`, open or closed.
  uint64_t expiry_time_us_ = 0;
  uint64_t target_deletion_time_us_ = 0;
  uint64_t horizon_time_us_ = 0;  // 0 for none.
  std::set<std::string> retained_ids_;
  std::set<std::string> restored_ids_;  // They are behind the horizon, but have a register.
  bool is_history_verified_ = false;
  // Records affect each other only if their destinations overlap, so a change regroups only those.
  mutable std::optional<Groups> groups_;
  mutable std::set<Prefix> changed_destinations_;  // Since `groups_` was updated.
};

}  // namespace bifrost
