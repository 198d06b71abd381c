// A change is confirmed once a majority of the managers and enforcers has its registers, but only
// managers store its audit record. One lost disk can therefore take the record of a confirmed
// change. The restorer finds the registers for which the event log has no event, and rebuilds it.
#pragma once

#include "catalog/incident_catalog.h"
#include "common/event_loop.h"

namespace bifrost {

class AuditRestorer {
 public:
  // `may_write` must be true at one replica only. The references must outlive the restorer.
  AuditRestorer(EventLoop& loop, const RegisterStore& registers, EventLog& log,
                const IncidentCatalog& catalog, std::function<bool()> may_write)
      : loop_(loop),
        registers_(registers),
        log_(log),
        catalog_(catalog),
        may_write_(std::move(may_write)) {}

  // For a stored register, or one from another node.
  void expect_event(const wire::Register& change);
  // For each event of the log.
  void confirm_event(const wire::Event& event);

 private:
  struct MissingEvent {
    Version version;
    TimePoint arrival_time;
  };

  void schedule_restoration();
  void restore_events();
  std::optional<wire::Event> build_event(const wire::Register& entry) const;
  void erase_key(const std::string& key);

  EventLoop& loop_;
  const RegisterStore& registers_;
  EventLog& log_;
  const IncidentCatalog& catalog_;
  std::function<bool()> may_write_;
  std::map<std::string, MissingEvent> missing_events_;  // By the register's key.
  std::set<std::pair<Version, std::string>> missing_versions_;
  std::optional<Timer> timer_;
};

}  // namespace bifrost
