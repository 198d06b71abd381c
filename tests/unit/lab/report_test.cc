// Each test changes a correct history so that it breaks one promise.
#include "tests/unit/lab/report_fixture.h"

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ReportTest, MeasuresFromTheAlert) {
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  EXPECT_EQ(create_report().incidents.at(0).named_s, 0.25);
  EXPECT_EQ(create_report().incidents.at(0).limited_s, 0.5);
}

TEST_F(ReportTest, DetectsAnOmittedMatch) {
  get_traced_packet()["matches"].erase(0);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1"));
}

TEST_F(ReportTest, DetectsASkippedPacket) {
  events_["trace"]["body"]["packets"].swap(events_["trace"]["body"]["skipped"]);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1"));
}

TEST_F(ReportTest, GapMustNameTheLinkThePacketAndTheIncompleteAnswer) {
  add_fault("kill", "probe:b-edge@64513", 5, 7);
  replace_match_by_gap();
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  const Json changes = {{"/complete", true},
                        {"/packets/0/unknown", Json::array()},
                        {"/unreached/0/gaps/0/direction", "out"}};
  for (const auto& [pointer, value] : changes.items()) {
    Json& field = events_["trace"]["body"][Json::json_pointer(pointer)];
    const Json original = std::exchange(field, value);
    EXPECT_THAT(list_broken_promises(), ElementsAre("P1")) << pointer;
    field = original;
  }
}

TEST_F(ReportTest, OnlyAPacketBeyondTheRetentionWindowIsExpired) {
  get_traced_packet().update({{"matches", Json::array()}, {"expired", true}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1"));
  events_["trace"].update({{"request_s", 90}, {"response_s", 90}});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  get_traced_packet().erase("expired");
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1"));
}

TEST_F(ReportTest, DetectsAHealthyMemberListedAsUnreached) {
  replace_match_by_gap();
  EXPECT_THAT(list_broken_promises(), ElementsAre("unreached"));
  events_["trace"]["body"]["unreached"][0] = {
      {"asn", 64513}, {"partial", false}, {"reason", "timeout"}};
  add_fault("pause", "manager:64513/0", 29, 31);
  EXPECT_THAT(list_broken_promises(), ElementsAre("unreached"));
  add_fault("kill", "manager:64513/1", 29, 31);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, InstantRestartExplainsOnlyAGapOfItsOwnProbe) {
  replace_match_by_gap();
  add_fault("wipe_disk", "probe:b-exit@64513", 12, 12);
  EXPECT_THAT(list_broken_promises(), ElementsAre("unreached"));
  add_fault("wipe_disk", "probe:b-edge@64513", 12, 12);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsAnIncidentThatKeepsListingAHealthyMember) {
  for (const double time_s : {9, 45}) {
    add_read(time_s, "open")["body"]["unreached"].push_back({{"asn", 64513}});
  }
  EXPECT_THAT(list_broken_promises(), ElementsAre("unreached"));
}

TEST_F(ReportTest, OnlyARecentClockStepExplainsAListedGap) {
  for (const double time_s : {125, 165}) {
    add_read(time_s, "open")["body"]["unreached"].push_back(
        {{"asn", 64513}, {"reason", "coverage_gap"}});
  }
  add_fault("step_clock", "manager:64512/0", 13, 14)["value"] = 30'000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("unreached"));
  add_fault("pause", "manager:64512/1", 13.5, 16);
  add_fault("pause", "manager:64512/0", 15.1, 16);
  EXPECT_THAT(list_broken_promises(), ElementsAre("unreached"));
  add_fault("pause", "manager:64512/0", 14.9, 16);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsALostSealedBucketAlsoBeforeADiskLoss) {
  add_fault("power_loss", "probe:b-edge@64513", 10, 11);
  add_fault("wipe_disk", "probe:b-edge@64513", 35, 36);
  replace_match_by_gap();
  events_["seal"] = {
      {"event", "seal"}, {"t_s", 10}, {"target", "probe:b-edge@64513"}, {"sealed_through_s", 6}};
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["seal"]["sealed_through_s"] = 7;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P4"));
}

TEST_F(ReportTest, ClockStepAcrossARebootExcusesNoLostBucket) {
  const char* probe = "probe:b-edge@64513";
  replace_match_by_gap();
  events_["seal"] = {{"event", "seal"}, {"t_s", 10}, {"target", probe}, {"sealed_through_s", 7}};
  add_fault("power_loss", probe, 10, 11);
  add_fault("step_clock", probe, 9, kForever)["value"] = 40'000;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P4"));
}

TEST_F(ReportTest, DetectsTooManyFalseMatches) {
  for (int index = 0; index < 20; ++index) {
    get_traced_packet()["matches"].push_back(
        {{"asn", 64512}, {"link", std::to_string(index)}, {"direction", "in"}});
  }
  EXPECT_THAT(list_broken_promises(), ElementsAre("false_match"));
}

TEST_F(ReportTest, DetectsAZeroRate) {
  add_rule("renewal", "renew", 28)["rate_pps"] = 0;
  EXPECT_THAT(list_broken_promises(), ElementsAre("L3"));
}

TEST_F(ReportTest, DetectsAnActiveLimitWithoutARule) {
  Json limit = events_["rule"];
  limit["state"] = "active";
  events_["incident"]["body"]["limits"].push_back(limit);
  events_["rule"]["t_s"] = 9;
  EXPECT_THAT(list_broken_promises(), ElementsAre("active"));
}

TEST_F(ReportTest, DetectsAnExcessiveTtl) {
  events_["rule"]["ttl_s"] = 121;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P3"));
}

TEST_F(ReportTest, DetectsARuleThatNeverExpires) {
  scenario_["duration_s"] = 130;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P3"));
}

TEST_F(ReportTest, DetectsAnExtensionWithoutARequester) {
  add_fault("pause", "manager:64512", 31, kForever);
  add_rule("renewal", "renew", 38.5)["ttl_s"] = 30;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["renewal"]["ttl_s"] = 60;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P3"));
}

TEST_F(ReportTest, DetectsAGapDuringAnEnforcerRestart) {
  add_fault("kill", "enforcer:64513", 15, 20);
  add_rule("removal", "remove", 20);
  add_rule("replacement", "install", 20.01);
  EXPECT_THAT(list_broken_promises(), ElementsAre("gap"));
}

TEST_F(ReportTest, LeaseMayExpireOnlyIfNoReplicaCouldRenewIt) {
  scenario_["duration_s"] = 70;
  add_rule("expiry", "expire", 68.5);
  add_fault("kill", "manager:64512/0", 10, kForever);
  EXPECT_THAT(list_broken_promises(), ElementsAre("gap"));
  add_fault("kill", "manager:64512/1", 31, 32);
  EXPECT_THAT(list_broken_promises(), ElementsAre("gap"));
  scenario_["faults"][1]["action"] = "wipe_disk";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsALimitThatOutlastsItsFlood) {
  scenario_["duration_s"] = 100;
  scenario_["flows"][0]["stop_s"] = 20;
  add_rule("renewal", "renew", 60);
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  for (const char* probe : {"probe:a-edge@64512", "probe:a-victim@64512", "probe:a-b@64512"}) {
    add_fault("kill", probe, 50, 55);
  }
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  add_fault("kill", "manager:64512/0", 50, 55);
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  add_fault("kill", "manager:64512/1", 50, 55);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DeadReplicaDelaysNoRelease) {
  scenario_["duration_s"] = 90;
  scenario_["flows"][0]["stop_s"] = 20;
  add_rule("renewal", "renew", 60);
  add_fault("kill", "manager:64512/0", 10, kForever);
  EXPECT_THAT(create_report().unchecked,
              ElementsAre(testing::Field(&Violation::promise, "release")));
  scenario_["duration_s"] = 100;
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
}

TEST_F(ReportTest, RuleMayStayForClientsWhoseHandshakesFail) {
  scenario_["duration_s"] = 100;
  scenario_["flows"][0]["stop_s"] = 20;
  add_rule("renewal", "renew", 60);
  Json& clients = add_flow(20, kMainPath);
  clients["retransmits"] = false;
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  clients["ack_loss_fraction"] = 0.5;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, RuleMayNotStayForTrafficWithinItsEarlierPeak) {
  scenario_.update({{"duration_s", 100}, {"handshakes", false}, {"warm_up_s", 20}});
  scenario_["flows"][0]["stop_s"] = 20;
  add_rule("renewal", "renew", 60);
  add_flow(400, kMainPath)["retransmits"] = false;
  EXPECT_THAT(list_broken_promises(), testing::Contains("release"));
  scenario_["flows"][1]["start_s"] = 6;
  EXPECT_THAT(list_broken_promises(), testing::Not(testing::Contains("release")));
}

TEST_F(ReportTest, RevocationMustHoldUntilAnApproval) {
  scenario_["duration_s"] = 70;
  add_action("revoke", 15);
  EXPECT_THAT(list_broken_promises(), ElementsAre("revocation"));
  add_rule("removal", "remove", 15);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_rule("return", "install", 36);
  add_fault("wipe_disk", "enforcer:64513", 32, 33);
  add_fault("wipe_disk", "manager:64513/0", 32, 33);
  EXPECT_THAT(list_broken_promises(), ElementsAre("revocation"));
  add_action("approve", 35);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_.erase("return");
  EXPECT_THAT(list_broken_promises(), ElementsAre("deadline"));
}

TEST_F(ReportTest, DetectsALimitThatStaysOrReturnsAfterAClose) {
  add_close(20);
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  add_rule("removal", "remove", 20.1);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  add_rule("revival", "install", 39);
  EXPECT_THAT(list_broken_promises(), ElementsAre("revival"));
}

TEST_F(ReportTest, LimitMayReturnOnlyAfterTheLossOfEveryCopyOfTheClose) {
  add_close(20);
  add_rule("removal", "remove", 20.1);
  add_rule("revival", "install", 39);
  for (const char* target : {"enforcer:64513", "manager:64512/0", "manager:64512/1"}) {
    EXPECT_THAT(list_broken_promises(), ElementsAre("revival")) << target;
    add_fault("wipe_disk", target, 31, 32);
  }
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["faults"][0]["action"] = "kill";
  EXPECT_THAT(list_broken_promises(), ElementsAre("revival"));
}

TEST_F(ReportTest, UnacknowledgedAlertMayLimitOnlyAfterEveryReplicaLostTheClose) {
  add_request("attempt", "attempt", 7.5, {{"path", "/v1/incidents"}, {"status", 0}});
  add_close(20);
  add_rule("removal", "remove", 20.1);
  add_rule("revival", "install", 39);
  add_fault("wipe_disk", "manager:64512/0", 31, 32);
  EXPECT_THAT(list_broken_promises(), ElementsAre("revival"));
  add_fault("restore_old_disk", "manager:64512/1", 31, 32)["snapshot_s"] = 10;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, IncidentMayBeLostOnlyWithEveryCopy) {
  add_read(39, "").update({{"status", 404}, {"body", {{"error", {{"code", "not_found"}}}}}});
  add_fault("wipe_disk", "manager:64512/1", 31, 32);
  EXPECT_THAT(list_broken_promises(), ElementsAre("stored"));
  add_fault("wipe_disk", "manager:64512/0", 31.5, 32);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsALostCloseAndAMissingCopy) {
  add_close(35);
  add_read(36, "open");
  EXPECT_THAT(list_broken_promises(), ElementsAre("stored"));
  add_read(36, "closed");
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["close"]["body"]["copy_count"] = 1;
  EXPECT_THAT(list_broken_promises(), ElementsAre("stored"));
}

TEST_F(ReportTest, OnlyAMergedAlertNeedsNoCopy) {
  events_["alert"]["body"]["copy_count"] = 0;
  EXPECT_THAT(list_broken_promises(), ElementsAre("stored"));
  events_["alert"]["status"] = 200;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsAReopenedIncident) {
  add_read(36, "closed");
  add_read(37, "open");
  EXPECT_THAT(list_broken_promises(), ElementsAre("stored"));
}

TEST_F(ReportTest, DetectsAnUnansweredRequestAlsoInAPartition) {
  events_["trace"].update({{"status", 0}, {"error", "timeout"}});
  add_fault("partition", "manager:64512/1", 29, 31);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P5"));
  add_fault("pause", "manager:64512/1", 29, 31);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, EveryQueryNeedsAResultOrABusyAnswerWithRetryAfter) {
  events_["load"] = {{"event", "query_load"}, {"load", 0}, {"sent_count", 1}};
  EXPECT_THAT(list_broken_promises(), ElementsAre("P5"));
  add_request("query", "query", 15,
              {{"load", 0}, {"status", 503}, {"body", {{"error", {{"code", "busy"}}}}}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P5"));
  events_["query"]["retry_after"] = "1";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsACrashARefusedAlertAndATruncatedHistory) {
  events_["end"] = {{"event", "exit"}, {"t_s", 39}, {"target", "enforcer:64512"}, {"signal", 11}};
  events_["alert"].update({{"status", 403}, {"body", {{"error", {{"code", "forbidden"}}}}}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("alert", "crash", "lab"));
}

}  // namespace
}  // namespace bifrost::lab
