// The differences between two rosters, for their signers and for the audit log.
#pragma once

#include "roster/roster.h"

namespace bifrost {

// An added value has no `old_value`, and a removed one no `new_value`.
struct RosterChange {
  Asn asn;
  std::string field;  // As in the roster file, or "member" for a whole entry.
  std::string old_value;
  std::string new_value;
  bool operator==(const RosterChange&) const = default;
};

// Lists each changed value of every signed field, by member. An added member has all of its values.
std::vector<RosterChange> list_roster_changes(const Roster& old_roster, const Roster& new_roster);

}  // namespace bifrost
