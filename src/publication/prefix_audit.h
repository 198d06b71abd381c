// Writes the audit records of the API's prefix changes. Only managers store events, so a lost disk
// can take the record of a confirmed change. Each manager therefore keeps its latest records in a
// ring of registers too, from which the member's first manager restores those that the log lacks.
#pragma once

#include <map>

#include "common/register_store.h"
#include "publication/membership_audit.h"

namespace bifrost {

class PrefixAudit {
 public:
  // Construct before `registers` and `log` start.
  PrefixAudit(EventLoop& loop, RegisterStore& registers, EventLog& log, const RosterHolder& roster,
              NodeId local_node);

  // Call right after the change's write, so that its confirmation covers the record.
  void record_changes(const std::vector<MembershipAudit::Change>& changes,
                      const std::string& actor);

 private:
  std::string select_register_key() const;
  void handle_event(const wire::Event& event);
  void schedule_restoration();
  void restore_events();

  EventLoop& loop_;
  RegisterStore& registers_;
  EventLog& log_;
  const RosterHolder& roster_;
  const NodeId local_node_;
  std::set<std::pair<int64_t, uint64_t>> logged_ids_;  // Of the latest records.
  std::map<std::string, TimePoint> unchecked_keys_;    // With the time of the register's arrival.
  std::optional<Timer> timer_;
};

}  // namespace bifrost
