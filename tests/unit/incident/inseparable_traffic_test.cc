// Known issues in which the probes or a router cannot separate a flood from legitimate packets.
// journal/bug-inseparable-traffic.md has the second ground truth of each.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class InseparableTrafficTest : public IncidentTest {
 protected:
  Flow& add_udp_flow(const Path& path, double pps) {
    Flow& flow = add_flow(path, pps);
    flow.spec.vector = wire::VECTOR_UDP;
    return flow;
  }

  void open_udp_incident() {
    open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
    run_for(5s);
  }

  // Limits a flood on b-edge, beside UDP clients on d-edge.
  void limit_other_flood() {
    add_udp_flow(kFromD, 100).spec.destination_port = 443;
    start_alliance();
    run_for(5s);
    add_udp_flow(kFromB, 3000).spec.source_port = 123;
    open_udp_incident();
    ASSERT_EQ(get_limited_links(), Names{"b-edge"});
  }
};

TEST_F(InseparableTrafficTest, KnownIssueCrowdFromANewPrefixIsLimited) {
  limit_other_flood();
  Flow& crowd = add_udp_flow(kFromD2, 2000);
  crowd.spec.destination_port = 443;
  crowd.spec.source_prefixes = {*parse_prefix("203.0.113.0/24")};
  run_for(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{"b-edge"}),
                          R"({ "b-edge", "d-edge2" })");
}

TEST_F(InseparableTrafficTest, KnownIssueNewServiceIsLimited) {
  limit_other_flood();
  add_udp_flow(kFromD, 100).spec.destination_port = 3478;
  run_for(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{"b-edge"}),
                          R"({ "b-edge", "d-edge" })");
}

TEST_F(InseparableTrafficTest, KnownIssueRouterWithoutTheSignaturesMatchDropsClients) {
  data_plane_traits_['c'] = {};
  const Flow& clients = add_udp_flow(kFromC, 100);
  start_alliance();
  run_for(5s);
  Flow& flood = add_udp_flow(kFromC, 3000);
  flood.spec.headers.ttl = 250;
  open_udp_incident();
  ASSERT_LT(measure_delivered_pps(flood, 5s), 0.12 * flood.pps);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(measure_delivered_pps(clients, 10s), 0.9 * clients.pps),
                          "clients");
}

TEST_F(InseparableTrafficTest, KnownIssueRouterWithoutClassesPassesCopiedSyns) {
  data_plane_traits_['c'] = {.is_router_wide = true};
  traffic_.are_answers_visible = true;
  traffic_.victim_answer_pps = 1000;
  add_clients(kFromC, 150);
  start_alliance();
  const Flow& flood = add_flow(kFromC, 4000);
  open_incident();
  run_for(10s);
  const double delivered_pps = measure_delivered_pps(flood, 10s);
  ASSERT_LT(delivered_pps, 1.1 * traffic_.victim_answer_pps);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delivered_pps, 0.05 * flood.pps), "delivered_pps");
}

TEST_F(InseparableTrafficTest, KnownIssueIpOptionsEvadeAFlowSpecLengthUntilTheRuleIsWidened) {
  data_plane_traits_['c'] = {.is_router_wide = true};
  add_udp_flow(kFromC, 100);
  start_alliance();
  Flow& flood = add_udp_flow(kFromC, 3000);
  flood.spec.headers.payload_size = 900;
  flood.has_ip_options = true;
  open_udp_incident();
  ASSERT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(measure_delivered_pps(flood, 5s), 0.12 * flood.pps), "flood");
}

TEST_F(InseparableTrafficTest, KnownIssueFloodThatForgesExemptSourcesPasses) {
  const Prefix sources = *parse_prefix("203.0.113.0/24");
  add_udp_flow(kFromC, 100);
  start_alliance();
  for (const int index : {0, 1}) {
    get_service(index).set_prefix_settings(
        {{.prefix = make_alert().filter.destination, .exempt_sources = {sources}}});
  }
  Flow& flood = add_udp_flow(kFromC, 3000);
  flood.spec.source_prefixes = {sources};
  open_udp_incident();
  run_for(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(flood.dropped_count, 0), "dropped_count");
}

}  // namespace
}  // namespace bifrost
