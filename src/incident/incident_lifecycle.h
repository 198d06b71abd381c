// Opens and closes records, so that each open target has an open identifier and no other target has
// one. Enforcers reject a closed identifier, so an alert that outlasts a close needs a new record.
#pragma once

#include "incident/detector_holds.h"
#include "incident/identifier_verifier.h"
#include "incident/incident_aggregator.h"
#include "incident/incident_store.h"
#include "incident/incident_supervisor.h"

namespace bifrost {

// The parts of an IncidentService that its helpers share. They must outlive the helpers.
struct IncidentContext {
  EventLoop& loop;
  const RosterHolder& roster;
  NodeId local_node;
  IncidentStore& store;
  IncidentSupervisor& supervisor;
  DetectorHolds& holds;
};

class IncidentLifecycle {
 public:
  IncidentLifecycle(const IncidentContext& context, std::function<bool()> are_enforcers_connected);

  // Closes the oldest idle incident if the table is full. False if none is idle.
  bool reserve_incident_slot();
  // Opens and drives the record `id` for `alert`. False if that identifier is closed.
  bool open_incident(const std::string& id, const Alert& alert, Version version);
  // Call when an alert shows a new flood of the open target `id`. The aggregate of an earlier flood
  // has ended with it.
  void aggregate_flooded_target(const std::string& id);
  // False until the first attempt to log the opening of `id` has ended.
  bool is_opening_logged(const std::string& id) const { return !unlogged_ids_.contains(id); }
  // Closes `primary`, its merged records and their targets, and withdraws the limits. Without
  // `silence`, not even a lasting flood silences the detector.
  void close_incident(const IncidentRecord& primary, const std::string& actor, Version version,
                      std::optional<Duration> silence = 0s);
  // Logs the close of `primary` if only its register has arrived.
  void log_missing_close(const IncidentRecord& primary);
  // Offers sFlow samples to every open incident that they fit, and to those that open soon after.
  void add_flow_samples(const SampleSet& samples);
  void offer_samples(const IncidentRecord& target, const SampleSet& samples);

  // Call for each change of the store.
  void handle_close(const IncidentRecord& primary);
  void handle_target_register(const TargetEntry& entry);

  // Applies the changes of the registers to the records. Cheap if there are none.
  void reconcile_records();
  // Call each of these periodically.
  void verify_records();
  void close_idle_incidents();
  void update_aggregates();
  bool has_pending_work() const { return !missing_close_times_.empty(); }

 private:
  bool open_record(const std::string& id, const wire::IncidentEvent::Opened& opened,
                   const std::string& actor, Version version);
  void start_driving(const std::string& id);
  void open_aggregate(const Aggregate& aggregate);
  void separate_from_aggregates(const std::string& id);
  wire::IncidentEvent build_close(const IncidentRecord& primary) const;
  // Closes only the identifiers, because another close has ended their targets.
  void close_identifiers(const IncidentRecord& primary);
  void close_rejected_record(const IncidentRecord& record);
  void check_alert_later(const TargetEntry& alert);
  void reopen_targets();
  void log_missing_closes();

  IncidentContext context_;
  EventLoop& loop_;
  IncidentStore& store_;
  IncidentCatalog& catalog_;
  IncidentSupervisor& supervisor_;
  std::function<bool()> are_enforcers_connected_;
  IncidentAggregator aggregator_;
  IdentifierVerifier verifier_;
  bool may_have_ended_incident_ = true;
  std::set<std::string> unlogged_ids_;
  std::set<std::string> unchecked_alert_keys_;  // Of the alerts that may lack a record.
  // Since when the log has lacked the event of another replica's close, by id.
  std::map<std::string, TimePoint> missing_close_times_;
  std::optional<TimePoint> operator_close_time_;  // While such a close is being applied.
  OfferedSampleQueue recent_flow_samples_;
};

}  // namespace bifrost
