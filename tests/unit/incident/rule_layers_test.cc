// What a rule matches on a link that carries both a flood and clients, for each kind of back end.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

// The parameter says whether the probes see the victim's answers.
class RuleLayerTest : public IncidentTest, public testing::WithParamInterface<bool> {
 protected:
  RuleLayerTest() {
    traffic_.are_answers_visible = GetParam();
    traffic_.victim_answer_pps = 1000;
    flood_.spec.headers.tcp_window = 512;  // No client has it.
  }

  void start_flood() {
    start_alliance();
    run_for(5s);
    flood_.pps = 4000;
    open_incident();
    run_for(2s);
  }

  void exempt_sources(const Prefix& sources) {
    for (const int index : {0, 1}) {
      get_service(index).set_prefix_settings(
          {{.prefix = make_alert().filter.destination, .exempt_sources = {sources}}});
    }
  }

  // The member has no rule features, and reports no ceiling and only the count of the whole filter.
  void omit_optional_answer_fields(char member) {
    const auto edit_answer = [](wire::QueryAnswer& answer, size_t /*sample_count*/) {
      answer.mutable_enforcement()->clear_rule_support();
      for (wire::LinkResult& link : *answer.mutable_links()) {
        for (wire::DirectionResult& result : *link.mutable_results()) {
          result.clear_further_rates();
          result.mutable_rates()->clear_ceiling_pps();
          result.mutable_rates()->clear_peak_age_ms();
          result.mutable_rates()->clear_counted_ms();
        }
      }
    };
    data_plane_traits_[member] = {};
    edit_answers(member, edit_answer, [](wire::Query& query) {
      query.clear_limit_request();
      if (query.has_watch()) query.mutable_watch()->clear_further_filters();
    });
  }

  const Flow& clients_ = add_clients(kFromC, 150);
  const Flow& other_clients_ = add_clients(kFromD, 150);
  Flow& flood_ = add_flow(kFromC, 0);
};

TEST_P(RuleLayerTest, SignatureDropsFloodAndNoClient) {
  start_flood();
  EXPECT_EQ(get_rule("c-edge").match.filter.pattern.tcp_window, 512);
  EXPECT_LT(measure_delivered_pps(flood_, 80s), 0.01 * flood_.pps);
  EXPECT_EQ(get_rule("c-edge").match.filter.pattern.tcp_window, 512);
  EXPECT_EQ(clients_.dropped_count + other_clients_.dropped_count, 0);
}

TEST_F(IncidentTest, RuleSparesTheServicesPortAndAnOlderRelayAcceptsItsWatch) {
  Flow& clients = add_flow(kFromC, 300);
  clients.spec.vector = wire::VECTOR_UDP;
  clients.spec.destination_port = 51820;
  start_alliance();
  run_for(10s);
  int extended_watch_count = 0;
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    wire::Request request;
    request.ParseFromString(message.delegation().request().payload());
    for (wire::TrafficFilter filter : request.query().watch().further_filters()) {
      if (!filter.pattern().has_extension()) continue;
      ++extended_watch_count;
      filter.mutable_pattern()->clear_extension();
      EXPECT_TRUE(from_wire(filter));
    }
    return true;
  });
  Flow& flood = add_flow(kFromC, 4000);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.destination_ports = {0, UINT16_MAX};
  open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
  run_for(5s);
  EXPECT_LT(measure_delivered_pps(flood, 10s), 0.02 * flood.pps);
  EXPECT_EQ(clients.dropped_count, 0);
  EXPECT_GT(extended_watch_count, 0);
  network_.set_interceptor(nullptr);
}

TEST_P(RuleLayerTest, SignatureFollowsChangingFlood) {
  start_flood();
  for (const uint16_t window : {1024, 2048, 512, 4096}) {
    run_for(10s);
    flood_.spec.headers.tcp_window = window;
    run_for(3s);
    EXPECT_LT(measure_delivered_pps(flood_, 3s), 0.02 * flood_.pps) << "window " << window;
  }
  run_for(65s);
  EXPECT_EQ(get_rule("c-edge").match.filter.pattern.tcp_window, 4096);
  EXPECT_EQ(clients_.dropped_count + other_clients_.dropped_count, 0);
}

TEST_P(RuleLayerTest, ChangeIsSeenAtLimitedLinkThatStandsInForVictimProbe) {
  unprobed_ends_ = {"a-victim@a"};
  flood_.path = {"a-edge", "a-victim"};
  start_flood();
  for (const uint16_t window : {1024, 2048, 4096}) {
    run_for(17s);
    flood_.spec.headers.tcp_window = window;
    run_for(2s);
    EXPECT_LT(measure_delivered_pps(flood_, 2s), 0.02 * flood_.pps) << "window " << window;
  }
}

TEST_P(RuleLayerTest, ClassesSpareClientsOnceFloodCopiesThem) {
  start_flood();
  flood_.spec.headers = {};
  run_for(5s);
  EXPECT_GT(measure_success_fraction(clients_, 65s), 0.95);
  EXPECT_LT(measure_delivered_pps(flood_, 3s), 0.11 * flood_.pps);
  EXPECT_EQ(get_rule("c-edge").match.filter, make_alert().filter);
  EXPECT_TRUE(get_rule("c-edge").classes);
  EXPECT_EQ(other_clients_.dropped_count, 0);
}

TEST_P(RuleLayerTest, NewRuleWithClassesIsNotReportedAsHarmful) {
  flood_.spec.headers = {};
  start_flood();
  for (int second = 0; second < 12; ++second) {
    EXPECT_EQ(get_view().findings.limits().at(0).legitimate_loss_fraction(), 0) << second << " s";
    run_for(1s);
  }
}

TEST_P(RuleLayerTest, ExemptSourcesAreNeverDropped) {
  const Prefix sources = parse_prefix("203.0.113.0/24").value();
  // With the flood's header value, only the exemption can spare these packets.
  const Flow& monitoring = add_flow(kFromC, 50);
  monitoring.spec.source_prefixes = {sources};
  start_alliance();
  exempt_sources(sources);
  monitoring.spec.headers = flood_.spec.headers;
  flood_.pps = 4000;
  open_incident();
  run_for(2s);
  EXPECT_LT(measure_delivered_pps(flood_, 5s), 0.01 * flood_.pps);
  flood_.spec.headers = {};
  run_for(5s);
  EXPECT_LT(measure_delivered_pps(flood_, 5s), 0.15 * flood_.pps);
  EXPECT_EQ(monitoring.dropped_count, 0);
}

TEST_P(RuleLayerTest, ExemptionAppliesToRulesInForce) {
  const Prefix sources = parse_prefix("203.0.113.0/24").value();
  start_flood();
  exempt_sources(sources);
  run_for(6s);
  const Flow& monitoring = add_flow(kFromC, 50);
  monitoring.spec.source_prefixes = {sources};
  monitoring.spec.headers = flood_.spec.headers;
  EXPECT_LT(measure_delivered_pps(flood_, 75s), 0.02 * flood_.pps);
  EXPECT_EQ(monitoring.dropped_count, 0);
}

TEST_P(RuleLayerTest, BackEndThatCannotExemptSourcesGetsNoRule) {
  data_plane_traits_['c'] = {.features = kAllRuleFeatures & ~kFeatureExcludedSources};
  start_alliance();
  exempt_sources(parse_prefix("203.0.113.0/24").value());
  flood_.pps = 4000;
  open_incident();
  expect_limits_throughout({}, 10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(get_view().findings.limits().at(0).status().refusal(), wire::REFUSAL_UNSUPPORTED);
}

TEST_P(RuleLayerTest, MinimalIngressGetsPlainRuleForAsLongAsFloodLasts) {
  omit_optional_answer_fields('c');
  start_flood();
  expect_limits_throughout({"c-edge"}, 80s);
  const Rule rule = get_rule("c-edge");
  EXPECT_EQ(rule.match.filter, make_alert().filter);
  EXPECT_FALSE(rule.classes);
  EXPECT_THAT(rule.rate.pps, testing::AllOf(testing::Ge(clients_.pps), testing::Le(1100)));
  flood_.pps = 0;
  expect_limits_throughout({"c-edge"}, 55s);
  run_for(20s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_P(RuleLayerTest, MinimalIngressKeepsPortRuleWithoutItsCount) {
  omit_optional_answer_fields('c');
  flood_.spec.headers = {};
  flood_.spec.destination_port = 22;
  start_flood();
  expect_limits_throughout({"c-edge"}, 150s);
  EXPECT_EQ(get_rule("c-edge").match.filter.destination_port, 22);
  EXPECT_EQ(clients_.dropped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(AnswersVisible, RuleLayerTest, testing::Bool());

TEST_F(IncidentTest, ClassesRemoveCopyAsSmallAsItsClientsUntilItEnds) {
  traffic_.are_answers_visible = true;
  const Flow& clients = add_clients(kFromC, 400);
  Flow& flood = add_flow(kFromC, 0);
  start_alliance();
  flood.pps = 400;
  open_incident();
  run_for(2s);
  const uint64_t dropped_count = flood.dropped_count;
  expect_limits_throughout({"c-edge"}, 200s);
  EXPECT_GT(flood.dropped_count - dropped_count, 0.8 * 200 * flood.pps);
  EXPECT_GT(measure_success_fraction(clients, 20s), 0.99);
  flood.pps = 0;
  run_for(70s);
  EXPECT_EQ(get_limited_links(), Names{});
}

using PlainRuleTest = IncidentTest;

TEST_F(PlainRuleTest, PassesGrowingFloodUntilVictimLeavesSynsUnanswered) {
  data_plane_traits_['c'] = {};
  traffic_.are_answers_visible = true;
  traffic_.victim_answer_pps = 3000;
  const Flow& clients = add_clients(kFromC, 100);
  Flow& flood = add_flow(kFromC, 0);
  start_alliance();
  flood.pps = 500;
  open_incident();
  run_for(10s);
  flood.pps = 2500;
  EXPECT_GT(measure_success_fraction(clients, 10s), 0.98);
  EXPECT_GT(get_rule("c-edge").rate.pps, flood.pps);
  flood.pps = 6000;
  run_for(10s);
  for (int step = 0; step < 8; ++step) {
    EXPECT_NEAR(get_rule("c-edge").rate.pps, 3000, 400) << "step " << step;
    run_for(10s);
  }
}

TEST_F(PlainRuleTest, IsWithdrawnForASignatureThatLacksCapacity) {
  max_rules_ = 1;
  add_flow(kFromC, 100).spec.vector = wire::VECTOR_UDP;
  Flow& flood = add_flow(kFromC, 0);
  flood.spec.vector = wire::VECTOR_UDP;
  start_alliance();
  flood.pps = 3000;
  open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
  run_for(2s);
  EXPECT_FALSE(get_rule("c-edge").match.filter.upper_layer_length);
  flood.spec.headers.payload_size = 900;
  run_for(50s);
  EXPECT_EQ(get_rule("c-edge").match.filter.upper_layer_length, 908);
}

TEST_F(PlainRuleTest, HasTheMeanLengthOfItsTraffic) {
  data_plane_traits_['c'] = {.is_router_wide = true};
  add_flow(kFromC, 100).spec.vector = wire::VECTOR_UDP;
  Flow& flood = add_flow(kFromC, 0);
  flood.spec.vector = wire::VECTOR_ICMP;
  flood.spec.headers.payload_size = 900;
  start_alliance();
  run_for(5s);
  flood.pps = 3000;
  open_incident({.filter = {make_alert().filter.destination}});
  run_for(25s);
  EXPECT_EQ(get_rule("").mean_length, 908);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.headers = {};
  run_for(80s);
  EXPECT_EQ(get_rule("").match.filter.vector, wire::VECTOR_UDP);
  EXPECT_EQ(get_rule("").mean_length, 64);
}

TEST_F(PlainRuleTest, MeanLengthReturnsToThatOfTheClientsAfterAnOrderedFlood) {
  data_plane_traits_['c'] = {.is_router_wide = true};
  Flow& clients = add_flow(kFromC, 20);
  Flow& flood = add_flow(kFromC, 0);
  clients.spec.vector = flood.spec.vector = wire::VECTOR_UDP;
  clients.spec.headers.payload_size = flood.spec.headers.payload_size = 100;
  start_alliance();
  run_for(5s);
  flood.pps = 3000;
  open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
  override_link("c-edge", LinkOverride::MODE_PINNED, 200);
  run_for(10s);
  EXPECT_EQ(get_rule("").mean_length, 108);
  flood.pps = 0;
  clients.spec.headers.payload_size = 1200;
  run_for(5s);
  EXPECT_NEAR(get_rule("").mean_length, 1208, 250);
}

TEST_F(IncidentTest, AllVectorsOfYoungFloodAreLimitedWithinTwoSeconds) {
  add_clients(kFromD, 100);
  std::vector<Flow*> floods;
  for (const Vector vector : {wire::VECTOR_UDP, wire::VECTOR_ICMP}) {
    add_flow(kFromD, 50).spec.vector = vector;
    floods.push_back(&add_flow(kFromC, 0));
    floods.back()->spec.vector = vector;
  }
  floods[0]->spec.source_port = 123;
  start_alliance();
  run_for(5s);
  for (Flow* flood : floods) flood->pps = 3000;
  run_for(400ms);
  ASSERT_TRUE(submit_alert({.filter = {make_alert().filter.destination}}));
  run_for(2s);
  for (const Flow* flood : floods) EXPECT_LT(measure_delivered_pps(*flood, 1s), 100);
}

class RouterWideLengthRuleTest : public IncidentTest {
 protected:
  // The flood differs from the legitimate packets only in its length.
  void SetUp() override {
    data_plane_traits_['c'] = {.is_router_wide = true};
    legitimate_.spec.vector = flood_.spec.vector = wire::VECTOR_UDP;
    flood_.spec.headers.payload_size = 900;
    start_alliance();
    flood_.pps = 3000;
    open_incident({.filter = {make_alert().filter.destination, wire::VECTOR_UDP}});
    run_for(2s);
    ASSERT_EQ(get_rule("").match.filter.upper_layer_length, 908);
  }

  const Flow& legitimate_ = add_flow(kFromC, 100);
  Flow& flood_ = add_flow(kFromC, 0);
};

TEST_F(RouterWideLengthRuleTest, StaysNarrowWhileItWorks) {
  EXPECT_LT(measure_delivered_pps(flood_, 80s), 0.01 * flood_.pps);
  EXPECT_EQ(legitimate_.dropped_count, 0);
}

TEST_F(RouterWideLengthRuleTest, StaysNarrowIfOperatorLowersItsRate) {
  set_tolerated_pps(2900);
  run_for(30s);
  set_tolerated_pps(10);
  run_for(30s);
  EXPECT_EQ(legitimate_.dropped_count, 0);
}

TEST_F(RouterWideLengthRuleTest, IsWidenedIfIpOptionsEvadeIt) {
  flood_.has_ip_options = true;
  run_for(20s);
  for (int step = 0; step < 30; ++step) {
    ASSERT_LT(measure_delivered_pps(flood_, 5s), 0.12 * flood_.pps) << "step " << step;
  }
}

}  // namespace
}  // namespace bifrost
