// Makes a data plane's rules equal to those that a lease table needs. It sends only differences,
// retries failures, and lists the data plane periodically to read counters and repair drift. The
// first listing restores the leases that the previous process left in force.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/event_loop.h"
#include "dataplane/data_plane.h"
#include "enforcer/drop_ledger.h"
#include "enforcer/lease_snapshot.h"
#include "lease/lease_table.h"

namespace bifrost {

class RuleSynchronizer {
 public:
  using StoreFunction = bifrost::StoreFunction<wire::StoredDropCounters>;

  // `on_event` runs after each event from the data plane, and must lead to send_changes().
  RuleSynchronizer(EventLoop& loop, DataPlane& data_plane, LeaseTable& table,
                   std::function<void()> on_event);

  // A router's restart resets its counters. `store` runs after each listing that changed a count,
  // and when a lease ends or returns.
  void attach_counter_storage(const wire::StoredDropCounters& stored, StoreFunction store);

  // Has no effect unless the data plane is router-wide, because the others store the leases.
  void attach_lease_storage(wire::StoredLeases stored, LeaseSnapshot::StoreFunction store);

  void mark_dirty(const RuleMatch& match) { dirty_matches_.insert(match); }
  void send_changes();
  // Returns the matches whose installed rule or error has changed since the last call.
  std::set<RuleMatch> take_updated_matches() { return std::exchange(updated_matches_, {}); }
  // For a lease that has ended, or is live without a rule.
  void record_lease_without_rule(const std::string& lease_id, const RuleMatch& match);
  std::map<std::string, uint64_t> list_inherited_drop_counts() const {
    return ledger_.list_inherited_counts();
  }
  // Returns, once, what a rule had dropped just before its removal.
  std::optional<uint64_t> take_final_drop_count(const RuleMatch& match);
  // See wire::LeaseStatus. It is unknown for an earlier process's rule that has no stored count.
  uint64_t get_drop_counter_id(const RuleMatch& match) const;

  // Fails until the data plane is available and has been listed.
  const Result<>& get_readiness() const { return readiness_; }
  bool has_restored_leases() const { return has_restored_leases_; }
  RuleFeatures get_features() const { return data_plane_.get_traits().features; }
  // The data plane's, and the cause for one of the rule changes that it refuses.
  std::vector<std::string> list_warnings() const;
  std::string describe_bypass(const RuleMatch& match) const {
    return data_plane_.describe_bypass(match);
  }
  bool hides_drops(const RuleMatch& match) const { return data_plane_.hides_drops(match); }
  // Absent until the counter of the installed rule has been read after a long enough interval.
  std::optional<double> find_drop_pps(const RuleMatch& match) const;
  bool is_in_flight(const RuleMatch& match) const { return in_flight_matches_.contains(match); }
  // Returns null unless the data plane has confirmed a rule for `match`.
  const Rule* find_installed_rule(const RuleMatch& match) const;
  // Returns why the data plane may differ from the table for `match`, or "".
  std::string get_error(const RuleMatch& match) const;
  // True if no rule of the data plane can still carry the ended lease `lease_id`.
  bool has_removed_lease(const std::string& lease_id) const;

 private:
  using RuleChanges = std::vector<std::pair<RuleMatch, std::optional<Rule>>>;

  struct DropRate {
    uint64_t packet_count = 0;
    TimePoint time;
    std::optional<double> pps;
  };

  DropCounter& get_drop_counter(const RuleMatch& match);
  void start_drop_counter(const RuleMatch& match);
  void record_holders(const RuleMatch& match);
  // Makes the latest count of a rule without leases its final one, until a listing raises it.
  void retain_final_drop_count(const RuleMatch& match);
  void store_drop_counters();
  void measure_drop_rates();
  void handle_availability(const Result<>& availability);
  void request_listing();
  void schedule_listing();
  void schedule_expiry_count();
  void read_final_drop_counts();
  void record_counts(const std::vector<Rule>& rules);
  void restore_leases(const std::vector<Rule>& rules);
  void handle_listing(const std::vector<Rule>& rules);
  bool has_room_for_all(const RuleChanges& changes) const;
  void send_change(const RuleMatch& match, const std::optional<Rule>& rule);
  void handle_result(const RuleMatch& match, const std::optional<Rule>& rule,
                     const Result<>& result);

  EventLoop& loop_;
  DataPlane& data_plane_;
  LeaseTable& table_;
  std::function<void()> on_event_;
  Result<> readiness_;
  bool has_restored_leases_ = false;
  std::map<RuleMatch, DropRate> drop_rates_;  // Of the rules whose drops a probe may miss.
  std::map<RuleMatch, Rule> installed_rules_;
  std::map<RuleMatch, std::string> errors_;
  std::set<RuleMatch> dirty_matches_;
  std::set<RuleMatch> in_flight_matches_;
  std::set<RuleMatch> updated_matches_;
  std::map<RuleMatch, DropLedger::Counter> drop_counters_;
  DropLedger ledger_;
  std::optional<LeaseSnapshot> snapshot_;
  bool has_unstored_end_ = false;
  // Since the file was replaced. Absent if the next write must replace it.
  std::optional<size_t> appended_record_count_;
  bool has_failed_write_ = false;
  bool is_storing_ = false;
  bool has_deferred_write_ = false;
  StoreFunction store_counters_;
  uint64_t last_counter_id_ = loop_.wall_now().time_since_epoch().count();  // Differs by process.
  std::map<RuleMatch, uint64_t> final_drop_counts_;
  TimePoint next_final_count_time_ = TimePoint::min();
  Timer listing_timer_;
  Timer expiry_count_timer_;
  std::optional<Timer> retry_timer_;
};

}  // namespace bifrost
