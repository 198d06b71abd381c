// One replica's part in one incident: it is either the driver or a standby.
//
// The driver reports its findings to the standbys, which serve them and continue from them. When
// the driver is silent, impaired or much slower than they are, the standbys take over in rendezvous
// order. Of two healthy drivers, the one that has not completed a round steps down, or else the one
// that ranks later. Until the first round has completed, no limit may be in force, so the standbys
// ping the driver and replace a frozen one in about 0.1 s.
#pragma once

#include <memory>

#include "incident/findings/incident_view.h"
#include "incident/findings/limit_history.h"
#include "incident/incident_driver.h"
#include "incident/replica_set.h"

namespace bifrost {

class IncidentReplica {
 public:
  IncidentReplica(const DriverEnvironment& environment, ReplicaSet& replicas, std::string id,
                  DriverCallbacks callbacks);

  // Call periodically, and when `settings` change, while this replica may act on the incident.
  // With `takes_precedence`, it starts to drive without waiting for its turn.
  void update_role(IncidentSettings settings, bool takes_precedence);
  // `original` has the same filter, and its opening event has not arrived. This replica drives at
  // once if the driver of `original` fails first.
  void expect_driver_of(const IncidentReplica& original) {
    expected_driver_name_ = original.driver_name_;
  }
  // Continues the work under `id`, into which the incident was merged.
  void change_incident(std::string id, DriverCallbacks callbacks);
  // `stored` are the reflections in the incident's snapshots.
  void set_stored_reflections(const Reflections& stored);
  // Keeps the last findings for display.
  void stop_driving();

  void handle_report(const std::string& sender, wire::DriverReport report);
  // Asks `sender` for a report if the update does not apply to the latest one.
  void handle_rate_update(const std::string& sender, const wire::RateUpdate& update);
  void handle_report_request();
  // Queues `samples`, or forwards them to the driver.
  void offer_samples(const SampleSet& samples);
  void queue_samples(const SampleSet& samples, uint64_t omitted_count);
  // Records that `asn` has withdrawn the leases of `incident_id` after the incident was closed.
  void mark_limits_withdrawn(const std::string& incident_id, Asn asn,
                             const wire::OrderAnswer& answer);
  void record_alert(Duration age = 0s) { alert_time_ = std::max(alert_time_, loop_.now() - age); }
  // This process opened the incident while another replica may have held a duplicate, and has
  // received all of its alerts since.
  void set_unshared_opening(bool is_unshared) { has_unshared_opening_ = is_unshared; }
  bool has_unshared_opening() const { return has_unshared_opening_; }

  const IncidentDriver* get_driver() const { return driver_.get(); }
  // The latest findings that were sent or received.
  const wire::IncidentFindings& get_reported_findings() const { return report_.findings(); }
  bool has_completed_round() const { return has_completed_round_; }
  // True if a driver at any replica has completed a round and is not impaired.
  bool has_healthy_driver() const {
    return has_recent_report() && report_.has_completed_round() && !report_.is_impaired();
  }
  // True if the driver has just sent a rate update, so that its findings change only slowly.
  bool is_steady() const;
  bool has_known_driver() const { return !driver_name_.empty(); }
  // True if a healthy replica reports that it drives this incident with `filter`.
  bool is_driven_remotely(const TrafficFilter& filter) const;
  TimePoint get_report_time() const { return report_time_; }
  TimePoint get_driver_start_time() const { return driver_start_time_; }
  // Of the latest alert that this process received.
  TimePoint get_alert_time() const { return alert_time_; }
  // Of the latest report of a flood.
  TimePoint get_flood_time() const { return flood_time_; }
  // Of the latest report of a lease that a member holds.
  TimePoint get_lease_time() const { return lease_time_; }
  // Of the latest alert, flood or limit, and no earlier than this object's creation.
  TimePoint get_activity_time() const { return std::max(activity_time_, alert_time_); }
  LimitHistory& get_limit_history() { return limit_history_; }
  TimelineRecorder& get_timeline() { return timeline_; }
  void fill_view(IncidentView& view, bool includes_history) const;
  // Restores the state of those `findings.limits` whose member has not confirmed the close yet.
  void show_unconfirmed_limits(wire::IncidentFindings& findings) const;

 private:
  bool has_recent_report() const;
  Duration scale_threshold(Duration min_threshold, Duration per_member) const;
  bool is_much_slower(Duration scheduling_delay, Duration other_delay) const;
  bool is_slow(const wire::DriverReport& report) const;
  bool is_driver_responsive() const;
  bool has_healthy_remote_driver() const;
  // Marks a `report` as impaired whose driver has lacked a node that this replica reaches.
  void check_missing_nodes(wire::DriverReport& report);
  // True if the local driver lacks a node that the driver of `report` has.
  bool lacks_node_of(const wire::DriverReport& report) const;
  bool is_takeover_due();
  bool has_sent_costly_round() const;
  void ping_driver(IncidentSettings settings);
  void discard_stale_driver();
  void start_driving(IncidentSettings settings);
  void schedule_report(Duration max_delay);
  void send_report();
  bool send_rate_update();
  void schedule_next_point();
  void store_report(std::string driver_name, wire::DriverReport report);
  void store_rate_update(const wire::RateUpdate& update);
  void record_activity();
  void add_rate_point();

  DriverEnvironment environment_;
  EventLoop& loop_;
  ReplicaSet& replicas_;
  std::string id_;
  DriverCallbacks callbacks_;
  OfferedSampleQueue offered_samples_;
  std::unique_ptr<IncidentDriver> driver_;

  std::string driver_name_;           // The author of `report_`.
  std::string expected_driver_name_;  // Until the first report.
  Reflections stored_reflections_;
  wire::HeldProfile profile_;  // The latest that a driver reported.
  TimePoint next_profile_time_ = TimePoint::min();
  wire::DriverReport report_;
  bool has_completed_round_ = false;
  bool had_visible_answers_ = false;  // Some report had the victim's handshake rate.
  bool has_unshared_opening_ = false;
  TimePoint report_time_;
  TimePoint steady_time_ = TimePoint::min();  // Of the latest rate update.
  bool has_new_findings_ = false;             // Since this replica's latest report.
  TimePoint active_time_ = report_time_;  // The latest report of a driver that was not suspended.
  std::optional<TimePoint> next_report_time_;
  Timer report_timer_;
  TimePoint creation_time_ = report_time_;
  Timer ping_timer_;
  bool has_driver_missed_ping_ = false;  // Since `report_`.
  std::optional<TimePoint> driverless_since_;
  std::optional<TimePoint> missing_node_since_;  // See check_missing_nodes().
  TimePoint update_time_ = report_time_;
  TimePoint earliest_takeover_time_ = TimePoint::min();
  TimePoint driver_start_time_;
  bool has_replaced_slow_driver_ = false;  // At `driver_start_time_`.
  TimePoint alert_time_ = TimePoint::min();
  TimePoint flood_time_ = TimePoint::min();
  TimePoint lease_time_ = TimePoint::min();
  TimePoint activity_time_ = report_time_;
  google::protobuf::RepeatedField<int> vectors_;  // Of the latest report that named any.
  double peak_pps_ = 0;
  LimitHistory limit_history_;
  TimelineRecorder timeline_;
  std::vector<RatePoint> rate_history_;
  TimePoint next_rate_point_time_;
};

}  // namespace bifrost
