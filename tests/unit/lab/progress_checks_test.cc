// L4 and L1, on both sides of each condition.
#include "tests/unit/lab/report_fixture.h"

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The product names and limits nothing.
class ProgressTest : public ReportTest {
 protected:
  ProgressTest() {
    for (const char* key : {"rule", "incident", "trace"}) events_.erase(key);
  }

  bool is_due() const {
    EXPECT_THAT(list_broken_promises(), testing::IsSubsetOf({"deadline"}));
    return !list_broken_promises().empty();
  }

  Json& get_flood() { return scenario_["flows"][0]; }
};

TEST_F(ProgressTest, HandshakesNeedNoHistory) {
  get_flood()["start_s"] = -5;
  EXPECT_TRUE(is_due());
  scenario_["handshakes"] = false;
  EXPECT_FALSE(is_due());
  const Report report = create_report();
  EXPECT_EQ(report.incidents.at(0).entries.at(0).exemption, "band");
  EXPECT_EQ(report.band.flooded.entry_count, 1);
  EXPECT_EQ(report.band.flooded.limited_count, 0);
  EXPECT_EQ(report.band.flooded.packets.get_fraction(), 0);
}

TEST_F(ProgressTest, HandshakesNeedThirtyAnswersAndAThirdOfTheLinks) {
  get_flood().update({{"start_s", -5}, {"pps", 1000}});
  scenario_["victim_answer_pps"] = 2.9;
  EXPECT_FALSE(is_due());
  scenario_["victim_answer_pps"] = 5000;
  add_flow(1990, kMainPath);
  EXPECT_TRUE(is_due());
  scenario_["flows"][1]["pps"] = 2010;
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, RateNeedsTenTimesThePeakAndTenRecordedSeconds) {
  scenario_["handshakes"] = false;
  add_flow(4500, kMainPath);
  EXPECT_TRUE(is_due());
  add_flow(1, kMainPath).update({{"start_s", 1}, {"stop_s", 2}});
  EXPECT_FALSE(is_due());
  scenario_["flows"].erase(2);
  get_flood()["start_s"] = 4.9;
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, GateNeedsFailedHandshakesOrAnExceededBudget) {
  scenario_["verdict_policy"] = "gated";
  get_flood().update({{"pps", 1500}, {"source_port", 7}});
  add_flow(1000, {"a-edge", "a-victim"});
  EXPECT_TRUE(is_due());
  scenario_["handshakes"] = false;
  EXPECT_FALSE(is_due());
  get_flood()["pps"] = 1600;
  EXPECT_TRUE(is_due());
  // Without a header value, the clients' ACKs count toward the peak too.
  get_flood().erase("source_port");
  EXPECT_FALSE(is_due());
  get_flood()["pps"] = 4100;
  EXPECT_TRUE(is_due());
  add_flow(100, {"a-edge", "a-victim"})["start_s"] = 6;
  EXPECT_FALSE(is_due());
  get_flood()["pps"] = 19'000;
  EXPECT_TRUE(is_due());
}

TEST_F(ProgressTest, DeclaredCapacityReplacesTheBudget) {
  scenario_.update({{"verdict_policy", "gated"}, {"handshakes", false}});
  get_flood().update({{"pps", 1500}, {"source_port", 7}});
  add_flow(1000, {"a-edge", "a-victim"});
  EXPECT_FALSE(is_due());
  Json& settings = scenario_["networks"][0]["prefix_settings"][0];
  settings = {{"prefix", "198.18.0.0/24"}, {"capacity_pps", 1900}};
  EXPECT_TRUE(is_due());
  get_flood()["pps"] = 10'000;
  settings["capacity_pps"] = 10'000;
  EXPECT_FALSE(is_due());
  settings["capacity_bps"] = 1e6;
  EXPECT_TRUE(is_due());
}

TEST_F(ProgressTest, RateDoesNotCountWhereOnlyTheClientsAnswersAreVisible) {
  get_flood()["handshakes"] = false;
  add_flow(100, {"a-edge", "a-victim"});
  EXPECT_TRUE(is_due());
  add_flow(100, kMainPath);
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, FloodOfAcksMustExceedThoseOfTheHandshakes) {
  get_flood()["vector"] = scenario_["alerts"][0]["vector"] = "tcp_ack";
  Json& clients = add_flow(4500, kMainPath);
  EXPECT_TRUE(is_due());
  clients["pps"] = 4600;
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, FloodOfAllVectorsNeedsAHundredPacketsOfOne) {
  scenario_["alerts"][0].erase("vector");
  get_flood().update({{"vector", "any"}, {"pps", 400}});
  EXPECT_TRUE(is_due());
  get_flood()["pps"] = 79;
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, UnprobedEntryIsNotDueIfItsPacketsReturnToItsNetwork) {
  scenario_["links"][2]["ends"][0]["probe"] = false;
  scenario_["links"].push_back(Json::parse(R"({"id": "a-exit", "ends": [{"asn": 64512}]})"));
  get_flood()["paths"][0]["links"] = {"a-edge", "a-victim"};
  EXPECT_TRUE(is_due());
  get_flood()["paths"][0]["links"] = {"a-edge", "a-exit", "b-edge", "a-b", "a-victim"};
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, SilentLinkCountsAsFivePacketsPerSecond) {
  scenario_["handshakes"] = false;
  add_flow(100, {"a-edge", "a-victim"});
  get_flood()["pps"] = 50;
  EXPECT_TRUE(is_due());
  get_flood()["pps"] = 49;
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, HeaderValueMakesASmallFloodDue) {
  scenario_["handshakes"] = false;
  add_flow(45000, kMainPath)["source_prefixes"] = {"45.12.0.0/19"};
  EXPECT_FALSE(is_due());
  const Json flood = get_flood();
  for (const Json& change : Json::parse(R"([
      {"headers": {"tcp_window": 512}}, {"headers": {"ttl": 250}}, {"headers": {"tcp_mss": 0}},
      {"source_port": 7}, {"destination_port": 81}, {"source_prefixes": ["23.40.0.0/18"]}])")) {
    (get_flood() = flood).update(change);
    EXPECT_TRUE(is_due()) << change;
  }
  for (const Json& change : Json::parse(R"([{"headers": {"tcp_window": 8192}},
      {"headers": {"ttl": 60}}, {"source_prefixes": ["45.12.0.0/24"]}])")) {
    (get_flood() = flood).update(change);
    EXPECT_FALSE(is_due()) << change;
  }
}

TEST_F(ProgressTest, HistoryIsLostOnlyWithItsDisk) {
  scenario_.update({{"handshakes", false}, {"warm_up_s", 20}});
  for (const char* probe : {"probe:b-edge@64513", "probe:a-victim@64512", "probe:a-b@64512"}) {
    add_fault("power_loss", probe, 6, 7);
  }
  EXPECT_TRUE(is_due());
  scenario_["faults"][1]["action"] = "wipe_disk";
  EXPECT_TRUE(is_due());
  scenario_["faults"][2]["action"] = "wipe_disk";
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, HeaderValueNeedsTheHistoryOfTheVictimsLastProbe) {
  scenario_["handshakes"] = false;
  add_flow(45000, kMainPath);
  get_flood()["source_port"] = 7;
  Json& fault = add_fault("wipe_disk", "probe:a-b@64512", 6, 7);
  EXPECT_TRUE(is_due());
  fault["target"] = "probe:a-victim@64512";
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, ShortFloodNeedsSixteenDistinctPackets) {
  get_flood().update({{"stop_s", 10}, {"distinct_packet_count", 16}});
  EXPECT_TRUE(is_due());
  get_flood()["distinct_packet_count"] = 15;
  EXPECT_FALSE(is_due());
  get_flood()["stop_s"] = 20;
  EXPECT_TRUE(is_due());
}

TEST_F(ProgressTest, CopyBehindADecoyMustRaiseTheDestinationsRateTenfold) {
  scenario_["handshakes"] = false;
  add_flow(100, {"a-edge", "a-victim"});
  add_flow(5000, {"a-edge", "a-victim"})
      .update({{"attack", true}, {"start_s", 5}, {"source_port", 7}});
  for (const auto& [pps, exemption] : {std::pair(900, ""), {890, "band"}}) {
    get_flood()["pps"] = pps;
    EXPECT_EQ(create_report().incidents.at(0).entries.at(1).exemption, exemption);
  }
}

TEST_F(ProgressTest, FloodThatNobodyReportedForTenMinutesNeedsHandshakes) {
  scenario_.update({{"handshakes", false}, {"duration_s", 700}});
  for (const auto& [time_s, is_expected] : {std::pair(605, true), {606, false}}) {
    scenario_["alerts"][0]["at_s"] = time_s;
    events_["alert"].update({{"t_s", time_s}, {"request_s", time_s}, {"response_s", time_s}});
    EXPECT_EQ(is_due(), is_expected);
  }
}

TEST_F(ProgressTest, EndedFloodMustBeNamedWhileItIsRetained) {
  scenario_["duration_s"] = 100;
  get_flood()["stop_s"] = 7;
  for (const auto& [time_s, is_expected] : {std::pair(45, true), {60, false}}) {
    scenario_["alerts"][0]["at_s"] = time_s;
    events_["alert"].update({{"t_s", time_s}, {"request_s", time_s}, {"response_s", time_s}});
    EXPECT_EQ(is_due(), is_expected);
  }
}

TEST_F(ProgressTest, EndedFloodIsDueOnlyWhileAProbeWithItsSamplesIsReachable) {
  get_flood()["stop_s"] = 7;
  add_fault("partition", "probe:a-victim@64512", 7.5, kForever);
  EXPECT_TRUE(is_due());
  add_fault("kill", "probe:a-b@64512", 0, 7.5);
  EXPECT_FALSE(is_due());
}

TEST_F(ProgressTest, NodeIsDownIfTwoSlowFaultsLeaveItNoTime) {
  const Json slices = {{"value", 100}, {"period_ms", 1000}};
  add_fault("slow", "manager:64512", 6, kForever).update(slices);
  add_fault("slow", "manager:64512", 7.05, kForever).update(slices);
  EXPECT_TRUE(is_due());
  add_fault("slow", "manager:64512", 7.5, kForever).update(slices);
  EXPECT_FALSE(is_due());
}

TEST_F(ReportTest, EntryNeedsOnePercentAndAHundredPackets) {
  Json& flood = add_flow(460, {"a-edge", "a-victim"});
  flood.update({{"attack", true}, {"start_s", 5}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  flood["pps"] = 450;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  EXPECT_EQ(create_report().incidents.at(0).entries.at(1).exemption, "minor");
  scenario_["flows"][0]["pps"] = 40;
  flood["pps"] = 9.9;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  flood["pps"] = 10.1;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, ScenarioThatEndsBeforeADeadlineDoesNotPass) {
  scenario_["duration_s"] = 35;
  EXPECT_EQ(convert_report(create_report())["passed"], true);
  events_.erase("rule");
  const Report report = create_report();
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_TRUE(report.is_inconclusive());
  EXPECT_EQ(report.incidents.at(0).entries.at(0).exemption, "unchecked");
  EXPECT_EQ(convert_report(report)["passed"], false);
}

TEST_F(ReportTest, DeadlinesApplyUnlessAllReplicasFailAtOnce) {
  events_["rule"]["t_s"] = 38.1;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  events_.erase("rule");
  add_fault("kill", "manager:64513/0", 7, 33);
  add_fault("kill", "manager:64513/1", 39, kForever);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  add_fault("slow", "manager:64513", 7, kForever)["value"] = 5;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  add_fault("pause", "manager:64513", 7, kForever);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  EXPECT_EQ(create_report().incidents.at(0).entries.at(0).exemption, "unreachable");
}

TEST_F(ReportTest, MemberThatMayHaveLostARevocationNeedNotGrantALease) {
  events_.erase("rule");
  add_fault("kill", "manager:64513/0", 2, kForever);
  add_fault("kill", "enforcer:64513", 3, 4);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  add_fault("wipe_disk", "manager:64513/1", 3, 4);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

// The enforcer cannot tell this from a partition in which both managers confirmed a revocation.
TEST_F(ReportTest, MemberWhoseEnforcerLostAllManagersMayHaveLostARevocation) {
  events_.erase("rule");
  add_fault("kill", "manager:64513/0", 2, kForever);
  add_fault("kill", "manager:64513/1", 3, 4);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  add_fault("wipe_disk", "manager:64513/1", 3, 4);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, ToleratedFloodIsDueOnceTheToleratedRateIsLowered) {
  events_.erase("rule");
  scenario_["duration_s"] = 46;
  scenario_["alerts"][0]["tolerated_pps"] = 45000;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_lowering_alert();
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, RepeatedPacketsHideAnUnprobedEntryOnlyBehindAnUnprobedLink) {
  events_.erase("trace");
  scenario_["networks"].push_back({{"asn", 64514}});
  for (const Json& link : Json::parse(R"([
      {"id": "c-edge", "ends": [{"asn": 64514, "probe": false}]},
      {"id": "a-c", "ends": [{"asn": 64512}, {"asn": 64514}]},
      {"id": "b-c", "ends": [{"asn": 64513}, {"asn": 64514, "probe": false}]}])")) {
    scenario_["links"].push_back(link);
  }
  scenario_["flows"][0]["paths"].push_back({{"links", {"c-edge", "a-c", "a-victim"}}});
  scenario_["flows"][0]["distinct_packet_count"] = 5;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  scenario_["links"].back()["ends"][0]["probe"] = false;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["flows"][0].erase("distinct_packet_count");
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, LimitMustCoverTheNextPulse) {
  scenario_["duration_s"] = 68;
  scenario_["flows"][0]["pulse"] = {{"on_s", 15}, {"off_s", 44}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_rule("removal", "remove", 63);
  EXPECT_THAT(list_broken_promises(), ElementsAre("gap"));
  scenario_["flows"][0]["pulse"]["off_s"] = 46;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, RefusingPolicyExemptsTheLimitButNotTheName) {
  events_.erase("rule");
  Json& policy = scenario_["networks"][1]["policy"];
  policy["min_rate_pps"] = 500;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  policy["max_rules"] = 0;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  policy = {{"mode", "dry_run"}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_.erase("incident");
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, ManualPolicyExemptsTheLimitUntilItsApproval) {
  events_.erase("rule");
  scenario_["networks"][1]["policy"] = {{"mode", "manual"}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_action("approve", 9);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, ApprovalOfAnotherFloodsSignatureRequiresAFurtherLeaseRequest) {
  scenario_["networks"][1]["policy"] = {{"mode", "manual"}};
  add_flow(45000, kMainPath)
      .update({{"attack", true}, {"start_s", 5}, {"headers", {{"tcp_window", 512}}}});
  add_flow(100, {"a-edge", "a-victim"});
  events_["rule"]["pattern"] = {{"tcp_window", 512}};
  add_action("approve", 8.5);
  events_["approve"]["lease"] = "first";
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));

  const auto set_awaiting_lease = [&](double time_s, const char* id, const char* link) {
    Json& event = events_["lease request"] = Json(events_["incident"]);
    event.update({{"t_s", time_s}, {"request_s", time_s}, {"response_s", time_s}});
    event["body"]["limits"].push_back({{"id", id},
                                       {"asn", 64513},
                                       {"link", link},
                                       {"direction", "in"},
                                       {"vector", "tcp_syn"},
                                       {"state", "awaiting_approval"}});
  };
  set_awaiting_lease(20, "first", "b-edge");
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  set_awaiting_lease(20, "second", "b-exit");
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  set_awaiting_lease(39.5, "second", "b-edge");
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  set_awaiting_lease(20, "second", "b-edge");
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_action("approve", 9);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, RuleDatesANameOnlyWithinOnePollInterval) {
  events_["incident"]["t_s"] = 18.5;
  events_["rule"]["t_s"] = 17.9;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  for (const double rule_s : {17.4, 18.1}) {
    events_["rule"]["t_s"] = rule_s;
    EXPECT_THAT(list_broken_promises(), ElementsAre("deadline")) << rule_s;
  }
}

TEST_F(ReportTest, OnlyTheVerdictFloodNamesAnEntry) {
  events_["incident"]["body"]["ingress"][0]["verdict"] = "undecided";
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, LaterFaultDoesNotExcuseALateName) {
  events_["incident"]["t_s"] = 26;
  add_fault("kill", "probe:b-edge@64513", 20, 25);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, RuleThatMissesTheFloodIsNoLimit) {
  events_["rule"]["pattern"] = {{"tcp_window", 512}};
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2", "deadline"));
  events_["rule"]["pattern"] = {{"tcp_window", 65535}};  // Half of the flood.
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
}

TEST_F(ReportTest, DetectsAMissedEntryThatStartsAfterTheAlert) {
  add_flow(45000, {"a-edge", "a-victim"}).update({{"attack", true}, {"start_s", 20}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, FloodThatChangesItsHeadersHasANewDeadline) {
  scenario_["flows"][0].update({{"source_port", 7}, {"stop_s", 20}});
  events_["rule"]["pattern"] = {{"ttls", {1, 128}}};
  add_flow(45000, kMainPath)
      .update({{"attack", true}, {"start_s", 20}, {"headers", {{"ttl", 250}}}});
  scenario_["duration_s"] = 52;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["duration_s"] = 60;
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
}

TEST_F(ReportTest, FurtherFloodDoesNotExcuseTheFirst) {
  events_["rule"]["rate_pps"] = 20000;
  add_flow(100, kMainPath).update({{"attack", true}, {"start_s", 12}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
}

TEST_F(ReportTest, SlowNodeOrFullDiskExcusesNoLateName) {
  events_["incident"]["t_s"] = 26;
  events_["rule"]["t_s"] = 26;
  events_.erase("trace");
  add_fault("slow", "manager:64512", 7, kForever)["value"] = 5;
  add_fault("slow", "probe:b-edge@64513", 7, kForever)["value"] = 5;
  add_fault("full_disk", "probe:a-victim@64512", 7, kForever);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, MixedFloodMayKeepOnlyTheVectorsOfLegitimateTraffic) {
  scenario_["flows"][0]["vector"] = "any";
  scenario_["alerts"][0].erase("vector");
  events_["rule"].update({{"vector", "udp"}, {"rate_pps", 1}});
  for (const char* vector : {"tcp_syn", "tcp_syn_ack", "tcp_rst"}) {
    add_flow(1000, {"a-edge", "a-victim"})["vector"] = vector;
  }
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
  add_flow(1000, {"a-edge", "a-victim"})["vector"] = "icmp";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["flows"].back()["pps"] = 100;
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
}

TEST_F(ReportTest, OnlyALinkWithClientsMayPassWhatTheVictimServes) {
  add_flow(10, {"a-edge", "a-victim"});
  events_["rule"]["rate_pps"] = 5000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
  add_flow(10, kMainPath)["retransmits"] = false;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["rule"]["rate_pps"] = 7000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
}

TEST_F(ReportTest, LimitMustHalveAFloodThatClassesSeparateFromTheClients) {
  scenario_["flows"][0]["pps"] = 1000;
  add_flow(1000, kMainPath);
  events_["rule"]["rate_pps"] = 1100;
  EXPECT_FALSE(list_broken_promises().contains("rate"));
  events_["rule"]["rate_pps"] = 1200;
  EXPECT_TRUE(list_broken_promises().contains("rate"));
  add_flow(3000, kMainPath)["start_s"] = 12;
  events_["rule"]["rate_pps"] = 5000;
  EXPECT_FALSE(list_broken_promises().contains("rate"));
  scenario_["flows"].erase(2);
  scenario_["flows"][0]["retransmits"] = true;
  EXPECT_FALSE(list_broken_promises().contains("rate"));
  scenario_["flows"][0]["retransmits"] = false;
  scenario_["networks"][1]["rule_features"] = "flowspec";
  EXPECT_FALSE(list_broken_promises().contains("rate"));
}

TEST_F(ReportTest, LossCountsDropsButNotPacketsInFlight) {
  add_flow(100, kMainPath)["vector"] = "udp";
  const Scenario scenario = parse_scenario(scenario_).value();
  std::vector<Json> events(events_.begin(), events_.end());
  recompute_traffic(scenario, events);
  events.push_back(Json::parse(R"({"event": "traffic", "t_s": 39, "start_s": 38, "asn": 64513,
      "flows": [{"flow": "flow-1", "path": 0, "offered_count": 50}]})"));
  const IncidentReport incident = check_history(scenario, events).value().incidents.at(0);
  EXPECT_EQ(incident.legitimate_lost_fraction, 0);
  EXPECT_NEAR(incident.flood_removed_fraction.value_or(0), 1 - 200.0 / 45000, 1e-6);
}

TEST_F(ReportTest, LimitMustFollowALoweredToleratedRate) {
  scenario_["duration_s"] = 68;
  scenario_["alerts"][0]["tolerated_pps"] = 40000;
  events_["rule"]["rate_pps"] = 40000;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_lowering_alert();
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
  add_rule("renewal", "renew", 28)["rate_pps"] = 100;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, ListedEntryNeedsItsShareAndAReason) {
  Json& entry = events_["incident"]["body"]["ingress"][0];
  entry["match_count"] = 100;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  const Json original = entry;
  for (const Json& change :
       Json::parse(R"([{"share": 0}, {"share": 0.4}, {"reason": "unspecified"}])")) {
    (entry = original).update(change);
    EXPECT_THAT(list_broken_promises(), ElementsAre("L1")) << change;
  }
}

TEST_F(ReportTest, InitialShareMayCoverOnlyTheFirstPacketsOfAFlood) {
  add_flow(100, {"a-edge", "a-victim"}).update({{"start_s", -5}, {"ack_loss_fraction", 1}});
  Json& entry = events_["incident"]["body"]["ingress"][0];
  entry.update({{"match_count", 100}, {"share", 0.08}});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  entry["match_count"] = 1000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("L1"));
  entry["match_count"] = 100;
  events_["incident"]["t_s"] = 15.1;
  EXPECT_THAT(list_broken_promises(), ElementsAre("L1"));
}

TEST_F(ReportTest, ShareMayBeThatOfTheLegitimateTrafficAfterTheFlood) {
  add_flow(180000, {"a-edge", "a-victim"}).update({{"start_s", -5}, {"stop_s", 30}});
  add_flow(10, kMainPath)["retransmits"] = false;
  scenario_["flows"][0]["stop_s"] = 20;
  Json& event = events_["late"] = Json(events_["incident"]);
  event["body"]["ingress"][0]["match_count"] = 100;
  event["t_s"] = 29;
  EXPECT_THAT(list_broken_promises(), ElementsAre("L1"));
  event["t_s"] = 32;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, EntryInTheBandMustStillBeListed) {
  scenario_["handshakes"] = false;
  add_flow(9000, {"a-edge", "a-victim"}).update({{"attack", true}, {"start_s", -5}});
  Json& event = events_["last"] = Json(events_["incident"]);
  event["t_s"] = 39;
  event["body"]["used_sample_count"] = 5000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("L1"));
  event["body"]["undecided"][0] = {
      {"asn", 64512},  {"link", "a-edge"},       {"direction", "in"}, {"verdict", "undecided"},
      {"share", 0.17}, {"reason", "no_ceiling"}, {"match_count", 800}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

}  // namespace
}  // namespace bifrost::lab
