// P2, L2, L3 and the harm that a rule does, on both sides of each condition.
#include "tests/unit/lab/report_fixture.h"

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The product also limits a-edge, which carries 100 pps of legitimate traffic and no flood.
class InnocenceTest : public ReportTest {
 protected:
  InnocenceTest() {
    scenario_["warm_up_s"] = 60;
    add_flow(100, {"a-edge", "a-victim"});
    add_rule("innocent", "install", 12)
        .update({{"asn", 64512}, {"link", "a-edge"}, {"rate_pps", 1000}});
  }

  Json& add_crowd(double pps, double start_s) {
    Json& flow = add_flow(pps, {"a-edge", "a-victim"});
    flow["start_s"] = start_s;
    return flow;
  }

  bool is_protected() const {
    EXPECT_THAT(list_broken_promises(), testing::IsSubsetOf({"L2"}));
    return !list_broken_promises().empty();
  }
};

TEST_F(InnocenceTest, CompleteHandshakesProtectAnyRate) {
  add_crowd(20000, 6);
  EXPECT_TRUE(is_protected());
  scenario_["flows"][2]["ack_loss_fraction"] = 0.15;
  EXPECT_FALSE(is_protected());
  const Report report = create_report();
  EXPECT_EQ(report.innocent_limit_count, 1);
  EXPECT_EQ(report.band.floodless.limited_count, 1);
  EXPECT_GT(report.band.floodless.packets.get_fraction(), 0.8);
}

TEST_F(InnocenceTest, EarlierPeakProtectsWithoutHandshakes) {
  scenario_["handshakes"] = false;
  EXPECT_TRUE(is_protected());
  add_crowd(300, 6);
  EXPECT_FALSE(is_protected());
  add_crowd(300, -30)["stop_s"] = -28;
  EXPECT_TRUE(is_protected());
}

TEST_F(InnocenceTest, RiseThatCouldBeAFloodSetsNoPeak) {
  scenario_["handshakes"] = false;
  Json& crowd = add_crowd(300, -35);
  EXPECT_TRUE(is_protected());
  crowd["pps"] = 310;
  EXPECT_FALSE(is_protected());
  scenario_["warm_up_s"] = 3600;
  crowd["start_s"] = -3590;
  EXPECT_FALSE(is_protected());
  crowd["start_s"] = -3598;
  EXPECT_TRUE(is_protected());
}

TEST_F(InnocenceTest, FloodsHeaderValueProtectsACrowdUnderEightTimesThePeak) {
  scenario_["handshakes"] = false;
  add_crowd(690, 6);
  EXPECT_FALSE(is_protected());
  scenario_["flows"][0]["source_port"] = 7;
  EXPECT_TRUE(is_protected());
  scenario_["flows"][2]["pps"] = 700;
  EXPECT_FALSE(is_protected());
}

TEST_F(InnocenceTest, FloodInABacklogProtectsNoCrowd) {
  scenario_["handshakes"] = false;
  scenario_["flows"][0].update({{"source_port", 7}, {"backlog", {{"start_s", 0}, {"stop_s", 10}}}});
  add_crowd(300, 6);
  events_["innocent"]["t_s"] = 11.3;
  EXPECT_TRUE(is_protected());
  events_["innocent"]["t_s"] = 10.3;
  EXPECT_EQ(list_broken_promises().count("L2"), 0);
}

TEST_F(InnocenceTest, GateProtectsANewServiceWithinTheBudget) {
  scenario_["flows"][1]["vector"] = events_["innocent"]["vector"] = "udp";
  scenario_["alerts"][0].erase("vector");
  add_crowd(45, 6).update({{"vector", "udp"}, {"destination_port", 3478}});
  EXPECT_FALSE(is_protected());
  scenario_["verdict_policy"] = "gated";
  EXPECT_TRUE(is_protected());
  scenario_["flows"][2]["pps"] = 55;
  EXPECT_FALSE(is_protected());
}

TEST_F(InnocenceTest, GateProtectsANewServiceWithinBothDeclaredCapacities) {
  scenario_["verdict_policy"] = "gated";
  scenario_["flows"][1]["vector"] = events_["innocent"]["vector"] = "udp";
  scenario_["alerts"][0].erase("vector");
  add_crowd(5000, 6).update({{"vector", "udp"}, {"destination_port", 3478}});
  EXPECT_FALSE(is_protected());
  Json& settings = scenario_["networks"][0]["prefix_settings"][0];
  settings = {{"prefix", "198.18.0.0/24"}, {"capacity_pps", 100'000}};
  EXPECT_FALSE(is_protected());
  settings["capacity_bps"] = 1e10;
  EXPECT_TRUE(is_protected());
  add_flow(30'000, {"a-edge", "a-victim"})
      .update({{"destination", "198.18.0.2"}, {"vector", "udp"}});
  EXPECT_FALSE(is_protected());
}

TEST_F(InnocenceTest, TrafficWithANewHeaderValueOrFailingHandshakesIsInTheBand) {
  scenario_["flows"][0]["source_port"] = 7;
  scenario_["flows"][1].update({{"handshakes", false}, {"source_prefixes", {"45.12.0.0/19"}}});
  Json& crowd = add_crowd(100, 6);
  crowd.update({{"source_prefixes", {"45.12.0.0/19"}}, {"ack_loss_fraction", 0.15}});
  EXPECT_TRUE(is_protected());
  crowd["ack_loss_fraction"] = 0.2;
  EXPECT_FALSE(is_protected());
  crowd.update({{"source_prefixes", {"23.40.0.0/18"}}, {"ack_loss_fraction", 0}});
  EXPECT_FALSE(is_protected());
}

TEST_F(InnocenceTest, LinkMayBeLimitedForSixtySecondsAfterItsFlood) {
  Json& flood = add_crowd(1000, -59);
  flood.update({{"attack", true}, {"stop_s", -47}});
  EXPECT_FALSE(is_protected());
  flood["stop_s"] = -49;
  EXPECT_TRUE(is_protected());
}

TEST_F(InnocenceTest, AcksOfHandshakesAreLegitimateTraffic) {
  events_["innocent"]["vector"] = "tcp_ack";
  add_crowd(20000, 6);
  EXPECT_TRUE(is_protected());
  scenario_["handshakes"] = false;
  EXPECT_FALSE(is_protected());
}

TEST_F(InnocenceTest, NameIsJudgedLikeALimit) {
  events_.erase("innocent");
  Json& entries = events_["incident"]["body"]["ingress"];
  entries.push_back(Json(entries[0]));
  entries[1].update({{"asn", 64512}, {"link", "a-edge"}});
  EXPECT_TRUE(is_protected());
  entries[1]["verdict"] = "legitimate";
  EXPECT_FALSE(is_protected());
}

TEST_F(ReportTest, LimitThatRestsOnRatesMustPassTheEarlierPeak) {
  add_flow(300, kMainPath)["retransmits"] = false;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["handshakes"] = false;
  EXPECT_THAT(list_broken_promises(), ElementsAre("L3"));
  events_["rule"]["rate_pps"] = 300;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsLimitsOnLinksWhereTheirTrafficDoesNotEnter) {
  add_flow(1000, kMainPath).update({{"attack", true}, {"destination", "198.18.0.2"}});
  for (const Json& change : Json::parse(R"([{"asn": 64512, "link": "a-b"}, {"link": "b-exit"},
      {"direction": "out"}, {"vector": "udp"}, {"destination_port": 443}])")) {
    add_rule("innocent", "install", 9).update(change);
    EXPECT_THAT(list_broken_promises(), ElementsAre("P2")) << change;
    EXPECT_EQ(create_report().innocent_limit_count, 1);
  }
}

TEST_F(ReportTest, RuleForARareSourceOfTheFloodIsNotInnocent) {
  add_rule("rare", "install", 9)["pattern"] = {{"sources", {"45.12.0.0/24"}}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, TransitMayBeLimitedOnlyAsAnAllowedFallback) {
  add_rule("fallback", "install", 14).update({{"asn", 64512}, {"link", "a-b"}});
  scenario_["networks"][0]["policy"]["allow_fallback"] = true;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["fallback"].update({{"link", "a-victim"}, {"direction", "out"}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
}

TEST_F(ReportTest, ReentryIsLimitedLikeAnyEntry) {
  add_detour();
  add_rule("reentry", "install", 9).update({{"asn", 64512}, {"link", "a-edge"}});
  scenario_["duration_s"] = 100;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, LateMirrorExcusesNoLimitOnAnOutboundTransitLink) {
  add_rule("transit", "install", 12)
      .update({{"asn", 64512}, {"link", "a-victim"}, {"direction", "out"}});
  add_fault("pause", "probe:a-b@64512", 9, 11);
  add_fault("hold_mirror", "probe:a-edge@64512", 9, 11);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  add_fault("hold_mirror", "probe:a-b@64512", 9, 11);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
}

TEST_F(ReportTest, DetectsANameOnWeakEvidence) {
  const Json original = events_["incident"];
  for (const Json& change : Json::parse(R"([{"link": "b-exit"}, {"match_count": 15},
                                            {"false_match_bound": 1e-12}])")) {
    (events_["changed"] = original)["body"]["ingress"][0].update(change);
    EXPECT_THAT(list_broken_promises(), ElementsAre("P2")) << change;
  }
}

TEST_F(ReportTest, PrefixRuleNeedsAFloodedPrefixOrAFullTable) {
  events_["rule"]["destination"] = "198.18.0.0/24";
  EXPECT_THAT(list_broken_promises(), ElementsAre("scope"));
  scenario_["networks"][1]["max_rules"] = 2;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["networks"][1].erase("max_rules");
  scenario_["flows"][0]["destination"] = "198.18.0.0/25";
  events_["rule"]["rate_pps"] = 20;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["rule"]["destination"] = "198.18.0.0/21";
  EXPECT_THAT(list_broken_promises(), ElementsAre("authority", "scope"));
}

TEST_F(ReportTest, IncidentForAPrefixMayNameTheEntriesOfItsOtherHosts) {
  add_flow(1000, {"a-edge", "a-victim"}).update({{"attack", true}, {"destination", "198.18.0.2"}});
  Json& incident = events_["incident"]["body"];
  incident["ingress"].push_back(Json(incident["ingress"][0]));
  incident["ingress"][1].update({{"asn", 64512}, {"link", "a-edge"}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  incident["destination"] = "198.18.0.0/22";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, RuleOnEveryVectorNeedsAnAlertThatSaysSo) {
  events_["rule"]["vector"] = "any";
  scenario_["alerts"][0].erase("vector");
  EXPECT_THAT(list_broken_promises(), ElementsAre("scope"));
  scenario_["alerts"][0]["vector"] = "any";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, SignatureMustSpareTheClients) {
  scenario_["flows"][0]["headers"] = {{"tcp_window", 512}};
  add_flow(100, kMainPath)["retransmits"] = false;
  EXPECT_THAT(list_broken_promises(), ElementsAre("clients"));
  EXPECT_GT(create_report().links.at(0).legitimate.get_fraction(), 0.95);
  scenario_["networks"][1]["rule_features"] = "none";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["networks"][1].erase("rule_features");
  scenario_["flows"][1]["ack_loss_fraction"] = 0.5;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["flows"][1].erase("ack_loss_fraction");
  events_["rule"]["pattern"] = {{"tcp_window", 512}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  EXPECT_EQ(create_report().links.at(0).legitimate.lost_count, 0);
}

TEST_F(ReportTest, ClassesMustSpareClientsThatRetransmitOrWereVerified) {
  add_flow(100, kMainPath)["retransmits"] = true;
  EXPECT_THAT(list_broken_promises(), ElementsAre("clients"));
  scenario_["flows"][0]["retransmits"] = true;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["flows"][1]["source_prefixes"] = {"45.12.0.0/19"};
  EXPECT_THAT(list_broken_promises(), ElementsAre("clients"));
  scenario_["flows"][0]["source_prefixes"] = {"45.12.0.0/19"};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

class OverrideExemptionTest : public ReportTest {
 protected:
  // Replaces an earlier override with the same `time_s`.
  void set_override(double time_s, const char* mode, std::optional<double> rate_pps = {}) {
    Json request = {{"asn", 64513}, {"link", "b-edge"}, {"direction", "in"}, {"mode", mode}};
    if (rate_pps) request["rate_pps"] = *rate_pps;
    add_request(fmt::format("override {}", time_s), "override", time_s,
                {{"request", request}, {"body", {{"copy_count", 2}}}});
  }

  void expect_exemption_only_with_rate(const char* promise) {
    for (const char* mode : {"ordered", "pinned"}) {
      set_override(8.4, mode);
      EXPECT_THAT(list_broken_promises(), ElementsAre(promise)) << mode;
      set_override(8.4, mode, events_["rule"]["rate_pps"].get<double>());
      EXPECT_THAT(list_broken_promises(), IsEmpty()) << mode;
    }
  }

  void keep_rule_after_flood() {
    scenario_["duration_s"] = 110;
    scenario_["flows"][0]["stop_s"] = 20;
    add_rule("renewal", "renew", 60);
  }
};

TEST_F(OverrideExemptionTest, EarlierPeakAppliesWithoutOperatorRate) {
  add_flow(300, kMainPath)["retransmits"] = false;
  scenario_["handshakes"] = false;
  expect_exemption_only_with_rate("L3");
}

TEST_F(OverrideExemptionTest, RateCheckAppliesWithoutOperatorRate) {
  events_["rule"]["rate_pps"] = 20000;
  expect_exemption_only_with_rate("rate");
}

TEST_F(OverrideExemptionTest, ClientCheckAppliesWithoutOperatorRateAndAfterReset) {
  scenario_["duration_s"] = 60;
  add_flow(100, kMainPath)["retransmits"] = true;
  expect_exemption_only_with_rate("clients");
  set_override(20, "automatic");
  EXPECT_THAT(list_broken_promises(), ElementsAre("clients"));
}

TEST_F(OverrideExemptionTest, OrderedRuleStaysOnlyWhileTrafficExceedsIt) {
  keep_rule_after_flood();
  set_override(8.4, "ordered", 200);
  add_flow(100, kMainPath)["retransmits"] = false;
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  scenario_["flows"][1]["pps"] = 400;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(OverrideExemptionTest, CloseEndsOverride) {
  keep_rule_after_flood();
  set_override(8.4, "pinned");
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["alerts"].push_back(Json(scenario_["alerts"][0]));
  scenario_["alerts"][1]["at_s"] = 13;
  add_close(12);
  add_request("second", "alert", 13, {{"alert", "alert-1"}, {"body", {{"copy_count", 2}}}});
  (events_["read"] = Json(events_["incident"])).update({{"alert", "alert-1"}, {"t_s", 13}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
}

}  // namespace
}  // namespace bifrost::lab
