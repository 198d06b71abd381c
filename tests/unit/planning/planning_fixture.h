// Builds the input of the planning stages from plain values, without a driver or a network.
#pragma once

#include <gtest/gtest.h>

#include "incident/planning/limit_planner.h"
#include "incident/planning/link_overrides.h"
#include "lease/rule.h"

namespace bifrost {

struct UdpPacket {
  uint16_t source_port = 123;
  uint16_t destination_port = 443;
  uint16_t payload_size = 34;  // Takes 100 bytes on the line.

  DigestInput build_input() const;
};

class PlanningTest : public testing::Test {
 protected:
  static constexpr Asn kMember{64513};
  const DirectedLink kEdge{kMember, LinkId{"edge"}};
  const DirectedLink kOtherEdge{kMember, LinkId{"other-edge"}};
  const DirectedLink kThirdEdge{kMember, LinkId{"third-edge"}};
  const TrafficFilter kUdp{*parse_prefix("198.18.0.1"), wire::VECTOR_UDP};

  PlanningTest();

  // These return the group's index. Add all groups before the first entry.
  size_t add_plain_group(double ceiling_pps);
  size_t add_signature_group(uint16_t source_port, double ceiling_pps);
  const TrafficFilter& get_filter(size_t group_index) const {
    return stream_.groups[group_index].filter;
  }

  // Gives one group on `link` 100 samples like `packet` and a count of `pps`.
  void add_traffic(const DirectedLink& link, size_t group_index, double pps, double ceiling_pps,
                   const UdpPacket& packet = {});
  wire::RateReport& set_count(const LimitKey& key, double pps, double ceiling_pps);
  // The lease has been in force for 30 s, and its latest sign of a flood is `flood_age` old.
  TrackedLease& add_lease(const LimitKey& key, double rate_pps, Duration flood_age = 1s);
  LinkOverride& add_override(const DirectedLink& link, LinkOverride::Mode mode);
  void set_rule_features(RuleFeatures features);

  PlanInput get_input();
  LimitPlan get_plan() { return plan_limits(get_input()); }

  const TimePoint now_ = TimePoint(1h);
  IncidentSettings settings_{.filter = kUdp};
  SampleStream stream_{SampleSource::kVictim};
  LeaseSet leases_;
  FloodFigures figures_;
  VictimCapacity capacity_;
  TrafficRate delivered_;
  wire::EnforcementReport report_;  // Of kMember, with the leases of other incidents.

 private:
  const std::array<SampleStream*, 1> streams_{&stream_};
  std::map<LimitKey, wire::RateReport> reports_;
  LinkCounts counts_;
};

}  // namespace bifrost
