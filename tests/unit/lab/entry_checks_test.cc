// The checks of each flood entry, on both sides of each exemption.
#include "tests/unit/lab/report_fixture.h"

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ReportTest, DeadlinesApplyUnlessAllReplicasFailAtOnce) {
  events_["rule"]["t_s"] = 38.1;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  events_.erase("rule");
  add_fault("kill", "manager:64513/0", 7, 33);
  add_fault("kill", "manager:64513/1", 39, kForever);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  add_fault("pause", "manager:64513", 7, kForever);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  EXPECT_EQ(create_report().incidents.at(0).entries.at(0).exemption, "unreachable");
}

TEST_F(ReportTest, DeadlinesNeedOneDiskFromBeforeTheFloodOrAnObservedRate) {
  for (const char* key : {"rule", "incident", "trace"}) events_.erase(key);
  for (const char* probe : {"probe:b-edge@64513", "probe:a-victim@64512", "probe:a-b@64512"}) {
    EXPECT_THAT(list_broken_promises(), ElementsAre("deadline")) << probe;
    add_fault("wipe_disk", probe, 6, 7);
  }
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["faults"][0]["action"] = "power_loss";
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  scenario_["faults"][0]["action"] = "wipe_disk";
  scenario_["alerts"][0]["observed_pps"] = 45000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, AnotherEntrysHistoryCountsOnlyForADominantEntry) {
  events_.erase("trace");
  for (Json* side : {&events_["rule"], &events_["incident"]["body"]["ingress"][0]}) {
    side->update({{"asn", 64512}, {"link", "a-edge"}});
  }
  scenario_["flows"][0]["paths"].push_back({{"links", {"a-edge", "a-victim"}}});
  for (const char* probe : {"probe:b-edge@64513", "probe:a-victim@64512", "probe:a-b@64512"}) {
    EXPECT_THAT(list_broken_promises(), ElementsAre("deadline")) << probe;
    add_fault("wipe_disk", probe, 6, 7);
  }
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["flows"][0]["paths"][1]["share"] = 0.99;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, DiskLossesAfterTheFirstContactExcuseNoDeadline) {
  for (const char* key : {"rule", "incident", "trace"}) events_.erase(key);
  for (const char* probe : {"probe:b-edge@64513", "probe:a-victim@64512", "probe:a-b@64512"}) {
    add_fault("wipe_disk", probe, 13.1, 14);
  }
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

TEST_F(ReportTest, EntryIsMinorUpToExactlyThreeTimesItsLegitimateRate) {
  for (const char* key : {"rule", "incident"}) events_.erase(key);
  scenario_["flows"].push_back(Json(scenario_["flows"][0]));
  scenario_["flows"][1].update({{"attack", false}, {"pps", 22500 - 1e-9}});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["flows"][1]["pps"] = 22499.99;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, DeadlinesNeedAnObservableFloodThatDoublesItsVectorsRate) {
  for (const char* key : {"rule", "incident", "trace"}) events_.erase(key);
  Json& legitimate_flow = add_flow(41000, {"a-edge", "a-victim"});
  scenario_["alerts"][0].erase("vector");
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  legitimate_flow["vector"] = "udp";
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  legitimate_flow.erase("vector");
  scenario_["links"].push_back(
      Json::parse(R"({"id": "a-unprobed", "ends": [{"asn": 64512, "probe": false}]})"));
  add_flow(200, {"a-unprobed", "a-victim"}).update({{"attack", true}, {"start_s", 5}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  scenario_["links"][1]["ends"][0]["probe"] = false;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, SmallEntryIsExemptOnlyAfterItsProbeLostItsDisk) {
  for (const char* key : {"rule", "incident", "trace"}) events_.erase(key);
  add_flow(15000, {"a-edge", "a-victim"});
  Json& fault = add_fault("power_loss", "probe:b-edge@64513", 6, 7);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  fault["action"] = "wipe_disk";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, EntryBehindALimitIsExemptOnlyIfItsProbeGivesNoSamples) {
  add_detour();
  events_.erase("incident");
  events_["rule"].update({{"asn", 64512}, {"link", "a-edge"}});
  add_fault("pause", "probe:b-edge@64513", 7, 9);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  scenario_["networks"][1]["policy"]["share_samples"] = false;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["networks"][1] = {{"asn", 64513}, {"prefixes", {"198.18.0.0/24"}}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, ProbeOffThePathDoesNotObscureAFirstEntry) {
  add_detour();
  scenario_["links"][0]["ends"][1]["probe"] = true;
  add_rule("reentry", "install", 9).update({{"asn", 64512}, {"link", "a-edge"}});
  Json& fault = add_fault("pause", "probe:a-b@64513", 7, 10);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  fault["target"] = "probe:b-exit@64513";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsAMissedEntryThatWasMinorAtTheAlert) {
  for (const char* key : {"rule", "incident", "trace"}) events_.erase(key);
  scenario_["flows"].push_back(Json(scenario_["flows"][0]));
  scenario_["flows"][0]["pps"] = 4;
  scenario_["flows"][1]["start_s"] = 20;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, DetectsALimitThatWouldMissTheNextPulse) {
  scenario_["duration_s"] = 70;
  scenario_["flows"][0]["stop_s"] = 20;
  add_rule("removal", "remove", 64);
  EXPECT_THAT(list_broken_promises(), ElementsAre("gap"));
  add_rule("removal", "remove", 65);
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

TEST_F(ReportTest, OnlyALevelFirstStepThatDoublesBeforeTheAlertMayBeABaseline) {
  scenario_["flows"].push_back(Json(scenario_["flows"][0]));
  scenario_["flows"][1]["start_s"] = 7.5;
  add_flow(10, {"a-edge", "a-victim"})["vector"] = "udp";
  events_["rule"]["rate_pps"] = 45000;
  events_.erase("incident");
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  const Json changes = {
      {"/flows/1/start_s", 7.4}, {"/flows/1/pps", 44000}, {"/flows/2/vector", "tcp_syn"}};
  for (const auto& [pointer, value] : changes.items()) {
    Json& field = scenario_[Json::json_pointer(pointer)];
    const Json original = std::exchange(field, value);
    EXPECT_THAT(list_broken_promises(), ElementsAre("deadline", "rate")) << pointer;
    field = original;
  }
  events_["alert"]["request_s"] = 7.4;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline", "rate"));
}

TEST_F(ReportTest, TrafficThatStopsBeforeTheDeadlineCountsAsAnyEntrysBaseline) {
  for (const char* key : {"rule", "incident"}) events_.erase(key);
  Json& flow = add_flow(15000, {"a-edge", "a-victim"});
  flow["stop_s"] = 18;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  flow["stop_s"] = 7;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  flow["pps"] = 14999;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
  flow["pps"] = 15000;
  scenario_["flows"][0]["start_s"] = 19;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, FurtherVectorIsDueAboveAnEighthOfThePeak) {
  scenario_["alerts"][0].erase("vector");
  Json& flow = add_flow(5625, {"a-edge", "a-victim"});
  flow.update({{"attack", true}, {"vector", "udp"}, {"start_s", 12}});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  flow["pps"] = 5626;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, FirstStepThatDoesNotDoubleTheRateMayBeABaseline) {
  add_flow(200000, {"b-edge", "a-b", "a-victim"}).update({{"attack", true}, {"start_s", 8.2}});
  events_["rule"]["rate_pps"] = 45000;
  Json& legitimate_flow = add_flow(45001, {"a-edge", "a-victim"});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  legitimate_flow["pps"] = 45000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("rate"));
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

TEST_F(ReportTest, LaterFaultDoesNotExcuseALateName) {
  events_["incident"]["t_s"] = 26;
  add_fault("kill", "probe:b-edge@64513", 20, 25);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, RuleThatMissesTheFloodIsNoLimit) {
  events_["rule"]["destination_port"] = 443;
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, DetectsAMissedEntryThatStartsAfterTheAlert) {
  Json flood = scenario_["flows"][0];
  flood["start_s"] = 20;
  flood["paths"][0]["links"] = {"a-edge", "a-victim"};
  scenario_["flows"].push_back(flood);
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

}  // namespace
}  // namespace bifrost::lab
