// A member whose replicas run different releases.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class MixedReleasesTest : public IncidentTest {
 protected:
  // Limits a flood's signature, and adds the rule of 100 pps that release 0.3.0 would have left.
  void add_rule_for_any_vector(double client_pps) {
    traffic_.are_answers_visible = true;
    add_clients(kFromC, client_pps);
    start_alliance();
    add_flow(kFromC, 1500).spec.headers.tcp_window = 512;
    Alert alert = make_alert();
    alert.filter.vector = wire::VECTOR_ANY;
    open_incident(alert);
    const SampleSet samples = capture_delivered(1s);
    OrderService& orders = get_manager('c').get_orders();
    const auto request = std::make_shared<wire::Request>();
    wire::Order& order = *request->mutable_order();
    order.set_incident_id(id_);
    order.set_target_asn(get_asn('c').value);
    order.set_nonce(orders.create_nonce(get_asn('a'), {}));
    wire::LimitOrder& limit = *order.add_limits();
    limit.set_lifetime_ms(60'000);
    limit.mutable_limit()->set_link("c-edge");
    limit.mutable_limit()->set_rate_pps(100);
    *limit.mutable_limit()->mutable_filter() = to_wire(alert.filter);
    *limit.mutable_evidence() = samples.encode_batch(loop_.now());
    orders.handle_order({get_asn('a'), request, {loop_.now()}, loop_.now() + 3s},
                        [](const wire::Answer&) {});
    run_for(100ms);
    ASSERT_EQ(get_rules().size(), 2);
  }
};

TEST_F(MixedReleasesTest, VectorRulesReplaceTheRuleForAnyVectorOfRelease030) {
  add_rule_for_any_vector(100);
  expect_limits_throughout({"c-edge"}, 20s);
  ASSERT_EQ(get_rules().size(), 1);
  EXPECT_EQ(get_rules()[0].match.filter.vector, wire::VECTOR_TCP_SYN);
}

}  // namespace
}  // namespace bifrost
