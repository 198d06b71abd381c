// Writes the audit records of changes to the roster and to keys.
#pragma once

#include "common/event_log.h"
#include "roster/roster_loader.h"

namespace bifrost {

class MembershipAudit {
 public:
  // An empty value is absent.
  struct Change {
    std::string name;
    std::string old_value;
    std::string new_value;
  };

  // From now on, records each change of the roster in force and of a member's signing keys.
  MembershipAudit(EventLoop& loop, EventLog& log, RosterLoader& loader, const NodeId& local_node);

  // Call at the start and after each reload, with this manager's certificate and its CA file's
  // lists.
  void set_certificates(const Certificate& certificate, const std::vector<RevocationList>& lists);
  void record_revocations(const RevocationList& list);

 private:
  void record_changes(const char* action, const std::vector<Change>& changes);
  void record_roster_changes();

  EventLoop& loop_;
  EventLog& log_;
  const RosterHolder& holder_;
  const std::string actor_;
  std::shared_ptr<const Roster> base_;  // These are as of the latest record.
  std::multimap<Asn, KeyUpdate> key_updates_;
  std::optional<SerialNumber> serial_number_;
  std::set<SerialNumber> revoked_numbers_;
};

// The result has the first 200 of `changes`.
wire::Event build_configuration_event(const char* action,
                                      const std::vector<MembershipAudit::Change>& changes,
                                      const std::string& actor);

}  // namespace bifrost
