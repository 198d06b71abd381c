// The victim's link carries more hosts than the probes' tables, which have their minimum sizes
// here.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class BusyVictimLinkTest : public IncidentTest {
 protected:
  static constexpr int kVictimCount = 8;
  inline static const Path kFromOwnEdge = {"a-edge", "a-victim"};

  static std::string get_victim(int index) { return fmt::format("198.18.0.{}", 2 * index + 1); }

  Flow& add_udp_flow(const Path& path, double pps, int victim_index) {
    Flow& flow = add_flow(path, pps, get_victim(victim_index));
    flow.spec.vector = wire::VECTOR_UDP;
    return flow;
  }

  void start_busy_alliance() {
    Flow& neighbors = add_flow(kFromOwnEdge, 100'000, "2001:db8::");
    neighbors.spec.vector = wire::VECTOR_TCP_ACK;
    neighbors.host_count = 60'000;
    start_alliance();
    for (const int index : {0, 1}) {
      get_service(index).set_prefix_settings({{.prefix = *parse_prefix("198.18.0.0/20"),
                                               .verdict_policy = wire::VERDICT_POLICY_GATED}});
    }
    run_for(10s);
  }

  void alert_victims() {
    for (int index = 0; index < kVictimCount; ++index)
      ASSERT_TRUE(submit_alert({.filter = {*parse_prefix(get_victim(index)), wire::VECTOR_UDP}}));
  }
};

TEST_F(BusyVictimLinkTest, FalseAlertsLimitNoClientsOfEvictedHosts) {
  for (int index = 0; index < kVictimCount; ++index) add_udp_flow(kFromOwnEdge, 25, index);
  start_busy_alliance();
  alert_victims();
  expect_limits_throughout({}, 20s);
}

TEST_F(BusyVictimLinkTest, ReflectionsOnEvictedHostsGetRulesOnTheirPort) {
  for (int index = 0; index < kVictimCount; ++index) add_udp_flow(kFromB, 10, index);
  start_busy_alliance();
  for (int index = 0; index < kVictimCount; ++index)
    add_udp_flow(kFromB, 3000, index).spec.source_port = 123;
  run_for(2s);
  alert_victims();
  run_for(5s);
  EXPECT_THAT(get_rules(), testing::SizeIs(kVictimCount));
  for (const Rule& rule : get_rules()) EXPECT_EQ(rule.match.filter.source_port, 123);
}

TEST_F(BusyVictimLinkTest, FloodsFromSeveralSourcePortsAreLimited) {
  start_busy_alliance();
  std::vector<const Flow*> floods;
  for (int index = 0; index < kVictimCount; ++index) {
    for (int port_index = 0; port_index < 2 + index; ++port_index) {
      Flow& flood = add_udp_flow(kFromB, 2000, index);
      flood.spec.source_port = 3000 + 777 * port_index;
      if (port_index == 0 || port_index == 1 + index) floods.push_back(&flood);
    }
  }
  run_for(2s);
  alert_victims();
  run_for(5s);
  for (const Flow* flood : floods)
    EXPECT_LT(measure_delivered_pps(*flood, 500ms), 0.1 * flood->pps);
}

}  // namespace
}  // namespace bifrost
