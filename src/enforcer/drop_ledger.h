// Keeps each lease's drop count cumulative: across resets of the data plane's counter, across the
// enforcer's restarts, and across the removal and return of its rule. Concurrent leases of one rule
// share a counter. The ledger also remembers which leases have ended, because a saved ruleset can
// still hold their rules.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "enforcer/store_function.h"
#include "lease/rule.h"
#include "proto/enforcer.pb.h"

namespace bifrost {

struct DropCounter {
  uint64_t id = 0;  // See wire::LeaseStatus.
  uint64_t earlier_count = 0;
  uint64_t listed_count = 0;

  uint64_t get_total() const { return earlier_count + listed_count; }
  void record_count(uint64_t count);
  // For a counter from a saved ruleset, whose drops the total includes.
  void restore_count(uint64_t count);
  auto operator<=>(const DropCounter&) const = default;
};

class DropLedger {
 public:
  using Counter = std::shared_ptr<DropCounter>;

  void load_records(const wire::StoredDropCounters& stored);
  // Returns all records for kReplace, and otherwise those that have changed since the last call.
  wire::StoredDropCounters take_records(WriteMode mode);
  bool has_changed_records() const;
  size_t get_record_count() const { return records_.size(); }

  // Returns the counter that one of the leases last had, or null.
  Counter find_counter(const std::set<std::string>& lease_ids) const;
  // Returns the counter of a rule that the previous process left in force, or null.
  Counter find_inherited_counter(const RuleMatch& match) const;
  // By lease id: the counts of the previous process's leases that have not had a rule since.
  std::map<std::string, uint64_t> list_inherited_counts() const;

  // Both return true if that changes whether the lease has ended.
  bool record_rule(const std::string& lease_id, const RuleMatch& match, Counter counter);
  // `rule_expiry` is that of the last rule that carried the lease.
  bool record_end(const std::string& lease_id, TimePoint rule_expiry);
  // Ends the previous process's leases that were not restored.
  void end_inherited_leases(TimePoint now);
  // True if a rule with this expiry is from before the lease's end.
  bool has_ended(const std::string& lease_id, TimePoint rule_expiry) const;

 private:
  struct Record {
    Counter counter;
    std::optional<RuleMatch> match;  // Absent once the lease has ended, and in older files.
    std::optional<TimePoint> ended_expiry;
    bool is_inherited = false;
    std::optional<DropCounter> stored_counter;  // Absent if another field has changed since.
  };

  std::map<std::string, Record> records_;  // By lease id.
  std::deque<std::string> ended_ids_;      // Oldest first.
};

}  // namespace bifrost
