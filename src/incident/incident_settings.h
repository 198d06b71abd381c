// The stored part of an incident, as its driver needs it. Times are on the local monotonic clock.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/packet_rate.h"
#include "packet/traffic_filter.h"
#include "proto/incident_event.pb.h"

namespace bifrost {

// The members at which an incident orders, renews and withdraws leases. At a member that lacks the
// capacity for host rules, an aggregate does that in place of the hosts' incidents.
struct MemberScope {
  std::optional<Asn> sole_member;
  std::set<Asn> excluded_members;
  bool only_withdraws = false;  // The record is retired.

  bool includes(Asn asn) const {
    return sole_member.value_or(asn) == asn && !excluded_members.contains(asn);
  }
  bool is_whole_alliance() const {
    return !sole_member && excluded_members.empty() && !only_withdraws;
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
  // An upper bound. Absent while another replica responds, because that one sends its closes.
  std::optional<TimePoint> latest_alert_time;
  // At most one per directed link and vector. With MODE_AUTOMATIC, `rate_pps` is a lower bound.
  std::vector<wire::IncidentEvent::LinkOverride> link_overrides;
  bool may_lack_override = false;  // Another replica may have acknowledged one.
  // A signature rule of an aggregate hides this target's flood from its samples.
  bool has_aggregated_signature = false;
  // From the manager's settings for the longest prefix that contains the destination.
  std::optional<PacketRate> capacity;
  std::vector<Prefix> exempt_sources;  // Sorted, disjoint, and of the destination's family.
  MemberScope members;
  // True if this replica has a record with the id, whether open or closed.
  std::function<bool(const std::string& id)> is_known_id = [](const auto&) { return false; };
};

}  // namespace bifrost
