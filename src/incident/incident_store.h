// Makes changes to incidents. A change is a write to the registers, which takes effect at once, and
// an event for the audit log and for replicas that run an earlier release.
#pragma once

#include <functional>
#include <memory>

#include "catalog/audit_restorer.h"
#include "catalog/event_importer.h"
#include "catalog/incident_retention.h"
#include "catalog/register_writes.h"
#include "catalog/settings_version_tracker.h"
#include "common/event_loop.h"

namespace bifrost {

struct Durability {
  int copy_count = 0;  // Replicas whose event log has the change and its writer's earlier ones.
  WriteOutcome outcome;
};

class IncidentStore {
 public:
  // These run after the catalog has applied a stored, local or replicated change.
  struct Handlers {
    std::function<void(const IncidentRecord& primary)> on_close;
    // `entry` is null for a deleted register.
    std::function<void(const std::string& key, const TargetEntry* entry)> on_target_register;
    std::function<void()> on_record_change;
    std::function<bool()> restores_audit_records;  // True at one of the replicas.
  };

  // Subscribes to `registers` and `log`. Construct before the loop runs.
  IncidentStore(EventLoop& loop, RegisterStore& registers, EventLog& log, Handlers handlers);

  IncidentCatalog& get_catalog() { return catalog_; }
  const IncidentCatalog& get_catalog() const { return catalog_; }
  const EventLog& get_log() const { return log_; }
  bool is_catching_up() const { return log_.get_state() == HistoryState::kCatchingUp; }
  // True while the handlers see a change of this process.
  bool is_writing() const { return is_writing_; }
  Version create_version() { return registers_.create_version(); }
  // The primary of `id`. Fails with kNotFound, or with kUnavailable if the history is not current.
  Result<const IncidentRecord*> find_incident(const std::string& id) const;
  tl::unexpected<Error> make_unknown_incident_error(const std::string& id) const;

  struct Change {
    wire::Event event;
    Version version;
    std::vector<RegisterWrite> writes;
  };

  Change prepare_change(wire::IncidentEvent change, const std::string& actor,
                        Version version) const;
  // True if a key of `change` has a higher version, or the same one with another value.
  bool is_outdated(const Change& change) const;
  // Skips the keys that have a higher version.
  void write_registers(const Change& change);
  // Writes the registers and appends the event. `on_logged` reports the log's first attempt.
  void apply_change(Change change, EventLog::AppendCallback on_logged = nullptr);
  void apply_system_change(wire::IncidentEvent change);
  // Appends an event that changes no register.
  void append_event(wire::IncidentEvent change, const std::string& actor);
  void append_snapshot(wire::IncidentEvent snapshot);
  void delete_target_register(const std::string& key);
  // Reports where the changes so far are stored. Fails if the local event log lacks one.
  // After `timeout`, reports no copy for what a disk has not acknowledged.
  void confirm_changes(std::function<void(Result<Durability>)> on_done,
                       Duration timeout = kLocalWriteTimeout);

  // For an entry with a `timed_silence`. Its duration runs on this process's monotonic clock, so
  // the result moves with a step of the wall clock.
  WallTime find_silence_end_time(const TargetEntry& silence) const;

  // Call periodically. Bounds the registers of closed incidents.
  void delete_old_registers() { retention_.delete_old_registers(); }
  SettingsVersionTracker& get_settings_versions() { return settings_versions_; }

 private:
  struct PendingAppend {
    bool is_finished = false;
    EventLog::AppendCallback on_confirmed;
  };

  struct SilenceTimeout {
    TimePoint end_time;     // On get_boot_time()'s clock.
    bool is_exact = false;  // Otherwise an upper bound, because the start is not of this clock.
  };

  TimePoint get_boot_time() const { return loop_.now() + loop_.get_suspended_duration(); }
  void track_silence(const std::string& key, const TargetEntry* entry);
  void count_copies(EventLog::AppendCallback on_done);
  wire::Event make_event(wire::IncidentEvent change, const std::string& actor) const;
  void expect_event(const wire::Register& change);

  EventLoop& loop_;
  RegisterStore& registers_;
  EventLog& log_;
  Handlers handlers_;
  IncidentCatalog catalog_;
  EventImporter importer_{registers_, catalog_};
  AuditRestorer restorer_{loop_, registers_, log_, catalog_, handlers_.restores_audit_records};
  IncidentRetention retention_{loop_, registers_, log_, catalog_};
  SettingsVersionTracker settings_versions_{registers_, catalog_.get_target_table()};
  std::shared_ptr<PendingAppend> latest_append_;            // Null once a confirmation has used it.
  std::map<std::string, SilenceTimeout> silence_timeouts_;  // By register key.
  bool is_importing_ = false;
  bool is_writing_ = false;
};

}  // namespace bifrost
