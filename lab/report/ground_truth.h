// What really happened in a run, indexed for the checks.
#pragma once

#include <functional>

#include "lab/report/fault_timeline.h"

namespace bifrost::lab {

// One direction of one network's end of a link.
struct LinkSide {
  Asn asn;
  std::string link;
  std::string direction;

  NodeId get_probe() const { return {asn, Role::kProbe, link}; }
  auto operator<=>(const LinkSide&) const = default;
};

// An "install" or "renew" at a router.
struct RuleUpdate {
  double time_s = 0;
  double expiry_s = 0;
  double rate_pps = 0;
};

// One rule at a router, from its installation to its removal or expiry.
struct RuleInterval {
  LinkSide side;
  Prefix destination;
  Vector vector = wire::VECTOR_ANY;
  std::optional<uint16_t> source_port;
  std::optional<uint16_t> destination_port;
  std::optional<uint16_t> upper_layer_length;
  double begin_s = 0;
  double end_s = kNever;
  bool is_removed = false;  // By the enforcer, before its expiry.
  std::vector<RuleUpdate> updates;
};

using EventList = std::vector<std::reference_wrapper<const Json>>;

class GroundTruth {
 public:
  // Both arguments must outlive this object. Throws if an event lacks a field.
  GroundTruth(const Scenario& scenario, const std::vector<Json>& events);

  const Scenario& get_scenario() const { return scenario_; }
  const FaultTimeline& get_faults() const { return faults_; }
  const std::vector<RuleInterval>& get_rules() const { return rules_; }

  const EventList& list_events(const std::string& type) const;
  const EventList& list_events(const std::string& type, const AlertSpec& alert) const;
  // Returns the alert's "alert" or "close" event if it has a 2xx status, and otherwise null.
  const Json* find_acknowledgment(const std::string& type, const AlertSpec& alert) const;
  NodeId get_manager(const Json& request_event) const;

  // Returns the times at which a rule on `side` matched the packets of `flow` to `destination`.
  TimeSet find_limited_times(const LinkSide& side, const FlowSpec& flow,
                             const Prefix& destination) const;
  // Returns the times at which the network's router held its own or its policy's max_rules.
  TimeSet find_full_table_times(Asn asn) const;
  // The mean over the routers' counting intervals that lie within the given one, if there is any.
  std::optional<double> measure_delivered_pps(const FlowSpec& flow, double from_s,
                                              double to_s) const;

 private:
  void index_faults();
  void index_rules();

  const Scenario& scenario_;
  std::map<std::string, EventList> events_;  // By "TYPE", and by "TYPE ALERT".
  FaultTimeline faults_;
  std::vector<RuleInterval> rules_;
  std::map<std::pair<std::string, int>, uint64_t> delivered_counts_;  // By flow and second.
};

Asn get_asn(const Json& object);
LinkSide get_link_side(const Json& object);
Prefix get_destination(const Json& object);
std::string format_link_side(const LinkSide& side);

// Returns the hop's inbound and outbound side.
std::array<LinkSide, 2> list_link_sides(const Hop& hop);
// Where packets that enter the alliance at `hop` can be limited: the first side that has a probe.
std::optional<LinkSide> find_entry_side(const Scenario& scenario, const Hop& hop);
bool may_protect(const NetworkSpec& network, const Prefix& destination);
// True if `policy` sets `key` to `value`, for all requesters or for some.
bool has_policy_value(const Json& policy, const char* key, bool value);
// True if the network's policy may refuse or delay a limit for which it has capacity.
bool may_refuse_limit(const NetworkSpec& network, const Prefix& destination);
// True if the network's policy may refuse, delay or loosen a limit.
bool has_restrictive_policy(const NetworkSpec& network);
// True if some packet of `flow` has that destination and vector.
bool does_flow_overlap(const FlowSpec& flow, const Prefix& destination, Vector vector);

}  // namespace bifrost::lab
