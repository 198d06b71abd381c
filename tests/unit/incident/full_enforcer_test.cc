// Which hosts are aggregated when a member refuses a rule for lack of capacity.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

// Two close hosts are flooded over d-edge2, and three more distant ones over d-edge.
class FullEnforcerTest : public IncidentTest {
 protected:
  Names limit_hosts() {
    const std::vector<std::pair<Path, std::string>> floods = {{kFromD2, "198.18.0.2"},
                                                              {kFromD2, "198.18.0.3"},
                                                              {kFromD, "198.18.4.1"},
                                                              {kFromD, "198.18.4.9"},
                                                              {kFromD, "198.18.8.1"}};
    for (const auto& [path, host] : floods) add_flow(path, 2000, host);
    run_for(3s);
    for (const auto& [path, host] : floods) {
      EXPECT_TRUE(submit_alert(make_alert(host)));
      run_for(20ms);
    }
    run_for(20s);
    Names rules;
    for (const wire::LeaseStatus& lease : get_manager('d').get_orders().list_leases()) {
      const wire::Limit& limit = lease.limit();
      rules.insert(fmt::format("{} {}", limit.link(), from_wire(limit.filter())->destination));
    }
    return rules;
  }
};

TEST_F(FullEnforcerTest, HostsOfAnotherEnforcerAreNotAggregated) {
  const NodeId node{get_asn('d'), Role::kEnforcer, "1"};
  MemoryDataPlane data_plane(loop_);
  const EnforcerService enforcer(loop_, network_.get_transport(node), data_plane, 200);
  RegisterReplica registers(loop_, network_.get_transport(node), disks_[node]);
  ASSERT_TRUE(registers.start());
  edit_links_ = [&](char /*member*/, std::vector<Link>& links) {
    for (Link& link : links) {
      if (link.id.value == "d-edge2") link.enforcer_name = node.name;
    }
  };
  max_rules_ = 2;
  start_alliance();
  for (const char* name : {"0", "1"}) network_.connect(node, {node.asn, Role::kManager, name});
  EXPECT_EQ(limit_hosts(), (Names{"d-edge2 198.18.0.2/32", "d-edge2 198.18.0.3/32",
                                  "d-edge 198.18.4.0/28", "d-edge 198.18.8.1/32"}));
}

TEST_F(FullEnforcerTest, SoleEnforcerAggregatesTheClosestHostsOfAnyLink) {
  max_rules_ = 4;
  start_alliance();
  EXPECT_EQ(limit_hosts(), (Names{"d-edge2 198.18.0.2/31", "d-edge 198.18.4.1/32",
                                  "d-edge 198.18.4.9/32", "d-edge 198.18.8.1/32"}));
}

}  // namespace
}  // namespace bifrost
