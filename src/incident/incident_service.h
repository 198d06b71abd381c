// A member's incidents, as one manager replica serves and drives them. Single-threaded.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "incident/alert_handler.h"
#include "incident/leasing/count_receiver.h"
#include "incident/leasing/renewal_batcher.h"
#include "incident/note_writer.h"
#include "trace/requester.h"

namespace bifrost {

inline constexpr Duration kMaxSilenceDuration = 24h;

class IncidentService {
 public:
  using ChangeCallback = bifrost::ChangeCallback;

  // Subscribes to `registers` and `log`, and handles IncidentSync messages. Construct before the
  // loop runs.
  IncidentService(EventLoop& loop, Transport& transport, RegisterStore& registers, EventLog& log,
                  const RosterHolder& roster, Requester& requester, ProbeClient& probes,
                  std::function<bool()> are_enforcers_connected);

  // Every change takes effect at once, whatever the state of disks and other nodes. It fails with
  // kUnavailable at a replica that the roster does not list. `on_done` may be null.

  // Idempotent. Errors: kInvalidArgument, kForbidden (a prefix that this member may not protect),
  // kBusy (too many active incidents), kConflict (a close is later than the alert's version, or
  // silences the detector) and those of the log.
  void submit_alert(const Alert& alert, ChangeCallback on_done);
  // The same for each of `alerts`, in slices between which the loop runs other callbacks.
  void submit_alerts(std::vector<Alert> alerts, const ChangeCallback& on_done);

  // Each of these fails with kNotFound for an unknown `id`, and with kConflict if a change that it
  // would replace is later than `version`. Without `version`, it follows every known change.
  // Idempotent. Closes the merged incidents too, and withdraws the limits at every member. The
  // detector is ignored for at least `silence`, and during a lasting flood unless that is absent.
  void close_incident(const std::string& id, const std::string& actor, ChangeCallback on_done,
                      std::optional<Version> version = {}, std::optional<Duration> silence = 0s);
  void set_tolerated_rate(const std::string& id, PacketRate rate, const std::string& actor,
                          ChangeCallback on_done, std::optional<Version> version = {});
  // Removes the rates of earlier updates and alerts, but not those of a webhook.
  void reset_tolerated_rate(const std::string& id, const std::string& actor, ChangeCallback on_done,
                            std::optional<Version> version = {});
  // Replaces the earlier choice for the same link and direction; MODE_AUTOMATIC removes it. Fails
  // with kInvalidArgument for a closed incident, a member that the roster lacks or an invalid
  // field.
  void set_link_override(const std::string& id, const LinkOverride& choice,
                         const std::string& actor, ChangeCallback on_done,
                         std::optional<Version> version = {});

  // Offers uploaded samples. Returns how many fit the incident's filter and the retention window.
  // Fails with kInvalidArgument for a closed incident.
  Result<size_t> add_samples(const std::string& id, const SampleSet& samples);
  // Offers sFlow samples to every open incident that they fit, and to those that open soon after.
  void add_flow_samples(const SampleSet& samples) { lifecycle_.add_flow_samples(samples); }

  Result<IncidentView> get_incident(const std::string& id) const;
  // Open incidents, then the most recently closed ones; each group newest first.
  std::vector<IncidentView> list_incidents() const;

  const IncidentCatalog& get_catalog() const { return catalog_; }
  // For a merged `record`, the result has only its own findings.
  IncidentView build_view(const IncidentRecord& record, bool includes_history) const;
  // See view_builder.h.
  bool is_closing(const IncidentRecord& record) const;
  bool awaits_findings(const IncidentRecord& record) const {
    return supervisor_.awaits_findings(record);
  }
  // kNotFound, or kUnavailable if the history is not current.
  tl::unexpected<Error> make_unknown_incident_error(const std::string& id) const {
    return store_.make_unknown_incident_error(id);
  }
  NoteWriter& get_notes() { return notes_; }

  // `verdict_policy` applies where no entry has one.
  void set_prefix_settings(std::vector<PrefixSettings> entries,
                           wire::VerdictPolicy verdict_policy = wire::VERDICT_POLICY_STRICT);
  const std::vector<PrefixSettings>& get_prefix_settings() const {
    return supervisor_.get_prefix_settings();
  }
  CountReceiver& get_count_receiver() { return count_receiver_; }

 private:
  Result<const IncidentRecord*> find_changeable_incident(const std::string& id) const;
  Result<const IncidentRecord*> find_open_incident(const std::string& id,
                                                   std::optional<Version> version = {}) const;
  Result<> apply_close(const std::string& id, const std::string& actor,
                       std::optional<Version> version, std::optional<Duration> silence);
  void repeat_close(const IncidentRecord& closed, const std::string& actor, Version version,
                    std::optional<Duration> silence);
  Result<> validate_override(const IncidentRecord& incident, const LinkOverride& choice) const;
  // Changes nothing, and succeeds again for a change that is in force.
  Result<IncidentStore::Change> prepare_setting(const std::string& id, wire::IncidentEvent setting,
                                                const std::string& actor,
                                                std::optional<Version> version);
  void change_setting(const std::string& id, const wire::IncidentEvent& setting,
                      const std::string& actor, ChangeCallback on_done,
                      std::optional<Version> version);
  void reply_to_change(const Result<>& result, const std::string& id, ChangeCallback on_done);

  void handle_target_register(const std::string& key, const TargetEntry* entry);
  void schedule_update(Duration delay);
  void update_incidents();
  void record_remote_alerts();

  EventLoop& loop_;
  IncidentStore store_;
  const IncidentCatalog& catalog_ = store_.get_catalog();
  CountReceiver count_receiver_;
  RenewalBatcher renewal_batcher_;
  PrefixMonitorPool prefix_monitors_;
  IncidentSupervisor supervisor_;
  DetectorHolds detector_holds_;
  IncidentContext context_;
  IncidentLifecycle lifecycle_;
  AlertHandler alerts_{context_, lifecycle_};
  NoteWriter notes_{context_};
  std::set<std::string> remote_alert_keys_;  // Of the alerts of other replicas since the update.
  std::optional<TimePoint> update_time_;
  TimePoint earliest_update_time_ = TimePoint::min();
  Timer update_timer_;
};

}  // namespace bifrost
