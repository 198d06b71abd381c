// The stored part of an incident, as its driver needs it. Times are on the local monotonic clock.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/prefix_settings.h"
#include "common/bit_rate.h"
#include "common/clock.h"
#include "common/identifiers.h"
#include "common/packet_rate.h"
#include "packet/traffic_filter.h"
#include "proto/incident.pb.h"
#include "proto/incident_event.pb.h"

namespace bifrost {

// The members at which an incident orders, renews and withdraws leases. At a member that lacks the
// capacity for host rules, an aggregate's rules replace those that they make redundant.
struct MemberScope {
  std::optional<Asn> sole_member;
  std::set<Asn> aggregating_members;  // They have such an aggregate for this destination.
  std::set<Asn> excluded_members;     // Those of them whose aggregate has an operator's settings.
  bool only_withdraws = false;        // The record is retired.

  bool includes(Asn asn) const {
    return sole_member.value_or(asn) == asn && !excluded_members.contains(asn);
  }
  bool is_whole_alliance() const {
    return !sole_member && aggregating_members.empty() && !only_withdraws;
  }
};

struct IncidentSettings {
  std::string id;
  TrafficFilter filter;
  std::set<std::string> merged_ids;       // Of the records that this target serves.
  std::set<std::string> overlapping_ids;  // A member's decisions on these cover this target too.
  // Releases before 0.4.0 ordered each further vector under its own id, which revocations name.
  std::map<Vector, std::string> legacy_vector_ids;
  std::optional<PacketRate> observed_rate;
  std::optional<PacketRate> tolerated_rate;
  std::optional<PacketRate> min_automatic_rate;  // Applies without `tolerated_rate`.
  std::map<Vector, PacketRate> vector_rates;     // The parts of `tolerated_rate`, if it is a sum.
  // An upper bound. Absent while another replica responds, because that one sends its closes.
  std::optional<TimePoint> latest_alert_time;
  // At most one per directed link and vector. With MODE_AUTOMATIC, `rate_pps` is a lower bound.
  std::vector<wire::IncidentEvent::LinkOverride> link_overrides;
  std::vector<wire::IncidentEvent::LinkOverride> request_overrides;  // With `selects_requests`.
  bool may_lack_override = false;  // Another replica may have acknowledged one.
  wire::SettingsVersion settings_version;
  // For an aggregate: the sorted destinations of the alerts to whose drivers it may leave a flood.
  std::vector<Prefix> hosts;
  // For an aggregate of all members: those that lack the capacity for another target's rule.
  std::set<Asn> full_members;
  // The prefix rules in force of the aggregates at `members.aggregating_members`, and those with
  // `min_host_rule_pps` of an aggregate that this target has left.
  std::vector<wire::IncidentFindings::Lease> aggregate_leases;
  // The signature rules in force of wider targets, which may hide this target's flood.
  std::vector<wire::IncidentFindings::Lease> enclosing_signatures;
  // From the manager's settings for the longest prefix that contains the destination.
  std::optional<PacketRate> capacity;
  std::optional<BitRate> link_capacity;  // Compare it with compute_line_rate().
  // Present with `capacity` and with `link_capacity`.
  std::optional<CapacityScope> capacity_scope;
  std::optional<CapacityScope> link_capacity_scope;
  std::vector<Prefix> exempt_sources;  // Sorted, disjoint, and of the destination's family.
  wire::RequesterMode mode = wire::REQUESTER_MODE_AUTOMATIC;
  wire::VerdictPolicy verdict_policy = wire::VERDICT_POLICY_STRICT;
  std::optional<ScrubberSettings> scrubber;
  std::optional<bool> is_multihomed;
  // What the other targets would send to the same scrubber without their limits.
  PacketRate other_scrubbed_rate;
  BitRate other_scrubbed_line_rate;
  MemberScope members;
  // True if this replica has a record with the id, whether open or closed.
  std::function<bool(const std::string& id)> is_known_id = [](const auto&) { return false; };

  // Returns the traffic that the incident's rules may match.
  TrafficFilter get_limitable_filter() const {
    TrafficFilter limitable = filter;
    limitable.pattern.excluded_sources = exempt_sources;
    return limitable;
  }
};

}  // namespace bifrost
