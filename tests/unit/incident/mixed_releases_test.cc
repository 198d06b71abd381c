// A member whose replicas run different releases.
#include <gtest/gtest-spi.h>

#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class MixedReleasesTest : public IncidentTest {
 protected:
  // Release 0.4.0 parses merged_incident_ids as an unknown field.
  void remove_merged_ids_from_orders(char member) {
    network_.set_interceptor(
        [asn = get_asn(member), original_hashes = std::map<std::string, std::string>()](
            const NodeId& sender, const NodeId& receiver, wire::Envelope& envelope) mutable {
          if (wire::Request request;
              receiver.asn == asn &&
              request.ParseFromString(envelope.delegation().request().payload()) &&
              !request.order().merged_incident_ids().empty()) {
            wire::Signed& message = *envelope.mutable_delegation()->mutable_request();
            const std::string original_hash = hash_request(message);
            request.mutable_order()->clear_merged_incident_ids();
            message = FakeSigner(Asn{message.signer_asn()})
                          .sign(SignatureDomain::kRequest, request.SerializeAsString());
            original_hashes[hash_request(message)] = original_hash;
          }
          if (sender.asn != asn || !envelope.has_delegation_reply()) return true;
          for (wire::Signed& message : *envelope.mutable_delegation_reply()->mutable_answers()) {
            wire::Answer answer;
            answer.ParseFromString(message.payload());
            if (!original_hashes.contains(answer.request_hash())) continue;
            answer.set_request_hash(original_hashes.at(answer.request_hash()));
            message = FakeSigner(asn).sign(SignatureDomain::kAnswer, answer.SerializeAsString());
          }
          return true;
        });
  }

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

TEST_F(MixedReleasesTest, KnownIssueAcksThatAnInheritedRuleDropsCauseAPlainSynRule) {
  add_rule_for_any_vector(400);
  run_for(20s);
  const auto is_plain = [](const Rule& rule) { return rule.match.filter == make_alert().filter; };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::count_if(get_rules(), is_plain), 0),
                          "Which is: 1");
  run_for(60s);
  EXPECT_EQ(std::ranges::count_if(get_rules(), is_plain), 0);
}

TEST_F(MixedReleasesTest, VectorRulesReplaceTheRuleForAnyVectorOfRelease030) {
  add_rule_for_any_vector(100);
  expect_limits_throughout({"c-edge"}, 20s);
  ASSERT_EQ(get_rules().size(), 1);
  EXPECT_EQ(get_rules()[0].match.filter.vector, wire::VECTOR_TCP_SYN);
}

// The upgrade of a victim makes a merged host a target again, as this second alert does.
TEST_F(MixedReleasesTest, KnownIssueIngressOfRelease040MissesRevocationOfAnotherIdentifier) {
  policies_['c'].revocation_hold = 1s;
  start_alliance();
  remove_merged_ids_from_orders('c');
  add_flow(kFromC, 2000);
  open_incident(make_alert("198.18.0.0/24"));
  run_for(2s);
  revoke_lease('c');
  expect_limits_throughout({}, 3s);
  open_incident();
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_limited_links(), Names{}), "c-edge");
}

}  // namespace
}  // namespace bifrost
