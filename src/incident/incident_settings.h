// The stored part of an incident, as its driver needs it. Times are on the local monotonic clock.
#pragma once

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

  bool includes(Asn asn) const {
    return sole_member.value_or(asn) == asn && !excluded_members.contains(asn);
  }
  bool is_whole_alliance() const { return !sole_member && excluded_members.empty(); }
};

struct IncidentSettings {
  std::string id;
  TrafficFilter filter;
  std::set<std::string> merged_ids;
  std::optional<PacketRate> observed_rate;
  std::optional<PacketRate> tolerated_rate;
  // An upper bound. Absent while another replica responds, because that one sends its closes.
  std::optional<TimePoint> latest_alert_time;
  std::vector<wire::IncidentEvent::LinkOverride> link_overrides;  // At most one per directed link.
  // From the manager's settings for the longest prefix that contains the destination.
  std::optional<PacketRate> capacity;
  std::vector<Prefix> exempt_sources;  // Sorted, disjoint, and of the destination's family.
  MemberScope members;
};

}  // namespace bifrost
