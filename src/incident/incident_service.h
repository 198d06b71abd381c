// A member's incidents, as one manager replica serves and drives them. Single-threaded.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/event_log.h"
#include "common/event_loop.h"
#include "common/transport.h"
#include "incident/close_learner.h"
#include "incident/delayed_alerts.h"
#include "incident/detector_holds.h"
#include "incident/findings/incident_view.h"
#include "incident/incident_aggregator.h"
#include "incident/incident_supervisor.h"
#include "incident/stored_alert_times.h"
#include "roster/roster.h"
#include "trace/probe_client.h"
#include "trace/requester.h"

namespace bifrost {

class IncidentService {
 public:
  // Runs exactly once, never during the call, and after the change is durable.
  using ChangeCallback = std::function<void(Result<IncidentChange>)>;

  // Subscribes to `log` and handles IncidentSync messages. Construct before the loop runs.
  IncidentService(EventLoop& loop, Transport& transport, EventLog& log, const RosterHolder& roster,
                  Requester& requester, ProbeClient& probes, EnforcerCloses enforcer_closes);

  // Idempotent. Errors: kInvalidArgument, kForbidden (a prefix that this member may not protect),
  // kBusy (too many active incidents), kConflict (the detector or a delayed alert reports a flood
  // that an operator has closed) and those of the log. `on_done` may be null. Every change fails
  // with kUnavailable at a replica that the roster does not list.
  void submit_alert(const Alert& alert, ChangeCallback on_done);
  // The same for each of `alerts`, in slices between which the loop runs other callbacks.
  void submit_alerts(std::vector<Alert> alerts, const ChangeCallback& on_done);

  // Each of these fails with kNotFound for an unknown `id`.
  // Idempotent. Closes the merged incidents too, and withdraws the limits at every member, even if
  // the disk fails.
  void close_incident(const std::string& id, const std::string& actor, ChangeCallback on_done);
  // The next two fail with kConflict if the setting has been changed since `arrival_time`.
  void set_tolerated_rate(const std::string& id, PacketRate rate, const std::string& actor,
                          ChangeCallback on_done, std::optional<TimePoint> arrival_time = {});
  // Replaces the earlier choice for the same link and direction; MODE_AUTOMATIC removes it. Fails
  // with kInvalidArgument for a closed incident, a member that the roster lacks or an invalid
  // field.
  void set_link_override(const std::string& id, const LinkOverride& choice,
                         const std::string& actor, ChangeCallback on_done,
                         std::optional<TimePoint> arrival_time = {});
  // Offers uploaded samples. Returns how many fit the incident's filter and the retention window.
  // Fails with kInvalidArgument for a closed incident.
  Result<size_t> add_samples(const std::string& id, const SampleSet& samples);
  Result<IncidentView> get_incident(const std::string& id) const;

  // Offers sFlow samples to every open incident that they fit, and to those that open soon after.
  void add_flow_samples(const SampleSet& samples);

  // Open incidents, then the most recently closed ones; each group newest first.
  std::vector<IncidentView> list_incidents() const;

  void set_prefix_settings(std::vector<PrefixSettings> entries);
  const std::vector<PrefixSettings>& get_prefix_settings() const {
    return supervisor_.get_prefix_settings();
  }

 private:
  // An alert whose reply waits for the disk, the flood's vector or an answer from any node.
  struct PendingAlert {
    std::string id;
    bool is_new = false;
    bool awaits_vector = false;
    std::string own_id;  // Of the record that it opened; empty if an open incident covered it.
    TimePoint arrival_time;
    ChangeCallback on_done;
    std::string successor_id;  // See RepeatedAlert.
    // Absent until the log has answered.
    std::shared_ptr<std::optional<Result<int>>> copy_count =
        std::make_shared<std::optional<Result<int>>>();
  };

  bool is_catching_up() const { return log_.get_state() == HistoryState::kCatchingUp; }
  size_t get_replica_count() const;
  Result<> check_membership() const;
  Result<> validate_alert(const Alert& alert) const;
  void process_alert(Alert alert, ChangeCallback on_done);
  bool is_stored(const std::vector<EventPosition>& positions) const;
  Result<const IncidentRecord*> find_incident(const std::string& id) const;
  Result<const IncidentRecord*> find_open_incident(const std::string& id) const;
  std::string generate_id();
  // The incident is driven at once, and `on_stored` reports the first attempt to store it.
  void open_incident(const std::string& id, const Alert& alert, const Aggregate* aggregate,
                     const EventLog::AppendCallback& on_stored);
  // Closes the oldest idle incident if the table is full. False if none is idle.
  bool reserve_incident_slot();
  void open_aggregate(const Aggregate& aggregate);
  void separate_from_aggregates(const std::string& id);
  Result<> validate_override(const IncidentRecord& incident, const LinkOverride& choice) const;
  // Returns a callback that stores the changes of `alert` to `covering` and then runs `on_done`.
  ChangeCallback chain_alert_changes(const Alert& alert, const IncidentRecord& covering,
                                     ChangeCallback on_done);
  // Returns the alert's successor id.
  std::string store_repeated_alert(const std::string& id, const Alert& alert,
                                   EventLog::AppendCallback on_stored);
  void reopen_for_later_alerts();
  void schedule_replies();
  void reply_to_alerts();
  void record_refusal(const std::string& id);
  void record_duplicate(const std::string& id, const std::string& original_id);
  void update_history();
  void apply_stalled_closes();
  void close_duplicates();
  wire::IncidentEvent build_close(const IncidentRecord& incident) const;

  wire::Event make_event(wire::IncidentEvent change, const std::string& actor) const;
  // Takes effect at once; the log stores it in the background, before any later change.
  void record_system_change(wire::IncidentEvent change, const std::string& actor = kSystemActor);
  EventLog::AppendCallback make_reply(const std::string& id, ChangeCallback on_done);
  // Takes effect once it is durable.
  void record_decision(wire::IncidentEvent change, const std::string& actor,
                       ChangeCallback on_done);
  void record_delayed_decision(wire::IncidentEvent change, const std::string& actor,
                               ChangeCallback on_done, std::optional<TimePoint> arrival_time);
  void post_result(ChangeCallback on_done, Result<IncidentChange> result);

  void handle_event(const wire::Event& event);
  void schedule_update(Duration delay);
  void update_incidents();
  void record_remote_alerts();
  ReplicaClocks read_replica_clocks() const;
  void update_stored_alert_times();
  void end_detector_holds();
  void close_if_idle(const IncidentRecord& incident);
  void offer_samples(const IncidentRecord& incident, const SampleSet& samples);
  IncidentView build_view(const IncidentRecord& incident, bool includes_history) const;

  EventLoop& loop_;
  Transport& transport_;
  EventLog& log_;
  const RosterHolder& roster_;
  Asn local_asn_;
  IncidentCatalog catalog_;
  IncidentSupervisor supervisor_;
  IncidentAggregator aggregator_{loop_, roster_, local_asn_, catalog_, supervisor_};
  const TimePoint start_time_ = loop_.now();
  std::set<NodeId> known_replicas_;
  CloseLearner close_learner_;
  DetectorHolds detector_holds_;
  BatchRunner batch_runner_{loop_};
  DelayedAlerts delayed_alerts_{loop_, log_, catalog_, batch_runner_};
  std::set<std::string> unacknowledged_ids_;  // Openings whose first write has not ended.
  // The time and successor id of the latest repeat that this process stored, by id and filter.
  std::map<std::pair<std::string, TrafficFilter>, std::pair<TimePoint, std::string>>
      recent_repeats_;
  std::map<std::string, WallTime> remote_alert_times_;          // Since the last update, by id.
  std::map<std::string, StoredAlertTimes> stored_alert_times_;  // Of each open record, by id.
  std::vector<PendingAlert> pending_alerts_;
  // Operators' closes that are being stored and have not taken effect, with their times, by id.
  std::map<std::string, std::pair<TimePoint, wire::Event>> pending_closes_;
  std::set<std::string> idle_ids_;  // Incidents whose automatic close is being written.
  OfferedSampleQueue recent_flow_samples_;
  std::optional<TimePoint> update_time_;
  Timer update_timer_;
  Timer reply_timer_;
};

}  // namespace bifrost
