// What really happened in a run, indexed for the checks.
#pragma once

#include "lab/report/fault_timeline.h"
#include "lab/report/traffic_truth.h"

namespace bifrost::lab {

// An "install" or "renew" at a router.
struct RuleUpdate {
  double time_s = 0;
  double expiry_s = 0;
  double rate_pps = 0;      // Including the client classes.
  double own_rate_pps = 0;  // Without them.
};

// One rule at a router, from its installation to its removal or expiry.
struct RuleInterval {
  LinkSide side;
  TrafficFilter filter;
  double begin_s = 0;
  double end_s = kNever;
  bool is_removed = false;  // By the enforcer, before its expiry.
  std::vector<RuleUpdate> updates;

  TimeSet get_times() const { return make_time_set(begin_s, end_s); }
};

class GroundTruth {
 public:
  // Both arguments must outlive this object. Throws if an event lacks a field.
  GroundTruth(const Scenario& scenario, const std::vector<Json>& events);

  const Scenario& get_scenario() const { return scenario_; }
  const FaultTimeline& get_faults() const { return faults_; }
  // Omits slow nodes and full disks, which excuse no deadline.
  const FaultTimeline& get_outages() const { return outages_; }
  const TrafficTruth& get_traffic() const { return traffic_; }
  const std::vector<RuleInterval>& get_rules() const { return rules_; }
  // Those for any destination, which limit a reflection's requests. get_rules() omits them.
  const std::vector<RuleInterval>& get_source_rules() const { return source_rules_; }

  const EventList& list_events(const std::string& type) const;
  const EventList& list_events(const std::string& type, const AlertSpec& alert) const;
  // Returns the alert's "alert" or "close" event if it has a 2xx status, and otherwise null.
  const Json* find_acknowledgment(const std::string& type, const AlertSpec& alert) const;
  NodeId get_manager(const Json& request_event) const;

  // Returns the rules on the side of one of `parts` that match some of its packets to
  // `destination`.
  std::vector<const RuleInterval*> list_rules(const Selection& parts,
                                              const Prefix& destination) const;
  // Returns the times at which the network's router held its own or its policy's max_rules.
  TimeSet find_full_table_times(Asn asn) const;
  // Returns the times from the operator's revocation of a limit on `side` until its approval.
  TimeSet find_revoked_times(const LinkSide& side, const Prefix& destination) const;
  // Returns when an operator lifted the "action" event `revocation`, or kNever.
  double find_approval_time(const Json& revocation) const;

 private:
  void index_faults();
  void index_rules();

  const Scenario& scenario_;
  std::map<std::string, EventList> events_;  // By "TYPE", and by "TYPE ALERT".
  FaultTimeline faults_;
  FaultTimeline outages_;
  TrafficTruth traffic_;
  std::vector<RuleInterval> rules_;
  std::vector<RuleInterval> source_rules_;
  std::multimap<LinkSide, size_t> rule_indexes_;
};

Asn get_asn(const Json& object);
LinkSide get_link_side(const Json& object);
Prefix get_destination(const Json& object);
std::string format_link_side(const LinkSide& side);
std::string format_rule(const RuleInterval& rule);
// Returns the packets that `alert` asks about.
TrafficFilter get_alert_filter(const AlertSpec& alert);
// Calls `visit_entry` for each entry in the lists of the "incident" event.
void visit_listed_entries(const Json& event, const std::function<void(const Json&)>& visit_entry);
// True if the incident in the body of `event` covers more destinations than `alert`, because it has
// absorbed other hosts' incidents.
bool is_widened(const Json& event, const AlertSpec& alert);
bool is_named(const Json& entry);

// Where packets that enter the alliance at `hop` can be limited: the first side that has a probe.
std::optional<LinkSide> find_entry_side(const Scenario& scenario, const Hop& hop);
// True if `part` enters or reenters the alliance at its side, or in its network on unprobed links.
bool is_at_entry(const Scenario& scenario, const StreamPart& part);
bool may_protect(const NetworkSpec& network, const Prefix& destination);
int get_rule_capacity(const NetworkSpec& network);
// True if `policy` sets `key` to `value`, for all requesters or for some.
bool has_policy_value(const Json& policy, const char* key, bool value);
// True if the network's policy may refuse or delay a limit for which it has capacity.
bool may_refuse_limit(const NetworkSpec& network, const Prefix& destination);
// True if the network's policy may refuse, delay or loosen a limit.
bool has_restrictive_policy(const NetworkSpec& network);

}  // namespace bifrost::lab
