// The examples of docs/outcomes.md. Its links A and B are c-edge and d-edge.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class DocumentedOutcomeTest : public IncidentTest {
 protected:
  Flow& add_udp_flow(const Path& path, double pps) {
    Flow& flow = add_flow(path, pps);
    flow.spec.vector = wire::VECTOR_UDP;
    return flow;
  }

  void learn_traffic(std::optional<PacketRate> capacity = {}) {
    min_rate_ = PacketRate{50};
    start_alliance();
    for (const int index : {0, 1}) {
      get_service(index).set_prefix_settings({{.prefix = make_alert().filter.destination,
                                               .capacity = capacity,
                                               .verdict_policy = wire::VERDICT_POLICY_GATED}});
    }
    run_for(5s);
  }

  void alert_without_vector() {
    open_incident({.filter = {make_alert().filter.destination}});
    run_for(5s);
  }

  Flow& clients_on_a_ = add_udp_flow(kFromC, 1000);
  Flow& clients_on_b_ = add_udp_flow(kFromD, 1000);
};

TEST_F(DocumentedOutcomeTest, SmallReflectionIsOnlyProposed) {
  learn_traffic();
  add_udp_flow(kFromC, 1000).spec.source_port = 123;
  alert_without_vector();
  expect_limits_throughout({}, 5s);
  EXPECT_EQ(get_links(get_view().findings.undecided_entries()), Names{"c-edge"});
  EXPECT_EQ(get_view().findings.proposals_size(), 1);
}

TEST_F(DocumentedOutcomeTest, LargeReflectionIsLimitedByItsPort) {
  learn_traffic();
  Flow& flood = add_udp_flow(kFromC, 20'000);
  flood.spec.source_port = 123;
  alert_without_vector();
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_NEAR(measure_delivered_pps(flood, 5s), 100, 20);
  EXPECT_LT(clients_on_a_.dropped_count + clients_on_b_.dropped_count, 5);
}

TEST_F(DocumentedOutcomeTest, CopyingFloodIsCutToTheLinksCeiling) {
  learn_traffic();
  add_udp_flow(kFromC, 20'000);
  alert_without_vector();
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_NEAR(get_rule("c-edge").rate.pps, 2300, 200);
  EXPECT_NEAR(measure_delivered_pps(clients_on_a_, 5s), 100, 30);
}

TEST_F(DocumentedOutcomeTest, CopyingFloodIsCutToTheFreeCapacity) {
  learn_traffic(PacketRate{10'000});
  add_udp_flow(kFromC, 20'000);
  alert_without_vector();
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_NEAR(get_rule("c-edge").rate.pps, 8500, 400);
  EXPECT_NEAR(measure_delivered_pps(clients_on_a_, 5s), 400, 60);
}

TEST_F(DocumentedOutcomeTest, CrowdOnBothLinksIsOnlyProposed) {
  learn_traffic();
  clients_on_a_.pps = clients_on_b_.pps = 3000;
  alert_without_vector();
  expect_limits_throughout({}, 5s);
  EXPECT_EQ(get_view().findings.proposals_size(), 2);
}

TEST_F(DocumentedOutcomeTest, ForgedSynsAreLimitedWithinTheBudget) {
  traffic_.are_answers_visible = true;
  const Flow& clients = add_clients(kFromC, 100);
  learn_traffic(PacketRate{100'000});
  const Flow& flood = add_flow(kFromC, 20'000);
  alert_without_vector();
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_NEAR(measure_delivered_pps(flood, 5s), 100, 30);
  EXPECT_GT(measure_success_fraction(clients, 5s), 0.99);
}

}  // namespace
}  // namespace bifrost
