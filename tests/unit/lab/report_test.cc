// Each test changes a correct history so that it breaks one promise.
#include "lab/report/report.h"

#include <gmock/gmock.h>

namespace bifrost::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr double kForever = 1000;

class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    add_request("alert", "alert", 8, {{"status", 201}, {"body", {{"copy_count", 2}}}});
    add_request("incident", "incident", 8.25, Json::parse(R"({"body": {
      "destination": "198.18.0.1/32", "vector": "tcp_syn", "limits": [], "reentries": [],
      "ingress": [{"asn": 64513, "link": "b-edge", "direction": "in", "share": 1,
                   "match_count": 64, "false_match_bound": 1e-100}]}})"));
    add_request("trace", "trace", 30, Json::parse(R"({"trace": 0,
      "packets": [{"path": 0, "sent_s": 6, "delivered_s": 6.1}],
      "body": {"complete": true, "unreached": [], "skipped": [], "packets": [{"index": 0,
        "unknown": [], "matches": [{"asn": 64513, "link": "b-edge", "direction": "in"},
                                   {"asn": 64512, "link": "a-b", "direction": "in"},
                                   {"asn": 64512, "link": "a-victim", "direction": "out"}]}]}})"));
    add_rule("rule", "install", 8.5);
  }

  // The following functions return references that are valid until the next event is added.
  Json& add_request(const std::string& key, const char* type, double time_s, const Json& fields) {
    Json& event = events_[key] = {{"event", type},         {"t_s", time_s},
                                  {"request_s", time_s},   {"response_s", time_s},
                                  {"alert", "alert-0"},    {"status", 200},
                                  {"asn", 64512},          {"manager", "manager:64512/1"},
                                  {"body", Json::object()}};
    event.update(fields);
    return event;
  }

  Json& add_read(double time_s, const char* state) {
    return add_request(fmt::format("read {}", time_s), "read", time_s,
                       {{"body", {{"state", state}, {"unreached", Json::array()}}}});
  }

  void add_close(double time_s) {
    scenario_["alerts"][0]["close_s"] = time_s;
    add_request("close", "close", time_s, {{"body", {{"copy_count", 2}}}});
  }

  Json& add_rule(const std::string& key, const char* action, double time_s) {
    return events_[key] = {{"event", "rule"},
                           {"t_s", time_s},
                           {"action", action},
                           {"asn", 64513},
                           {"link", "b-edge"},
                           {"direction", "in"},
                           {"destination", "198.18.0.1/32"},
                           {"vector", "tcp_syn"},
                           {"rate_pps", 200},
                           {"ttl_s", 60}};
  }

  Json& add_fault(const char* action, const char* target, double at_s, double until_s) {
    const size_t index = scenario_["faults"].size();
    scenario_["faults"].push_back(
        {{"action", action}, {"target", target}, {"at_s", at_s}, {"until_s", until_s}});
    for (const auto& [phase, time_s] : {std::pair("begin", at_s), {"end", until_s}}) {
      events_[fmt::format("{} {}", phase, index)] = {{"event", "fault"},
                                                     {"fault", index},
                                                     {"phase", phase},
                                                     {"t_s", time_s},
                                                     {"completed_s", time_s}};
    }
    return scenario_["faults"].back();
  }

  Json& add_flow(double pps, std::initializer_list<std::string> links) {
    scenario_["flows"].push_back({{"destination", "198.18.0.1"}, {"pps", pps}});
    scenario_["flows"].back()["paths"][0]["links"] = links;
    return scenario_["flows"].back();
  }

  // Makes the flood leave the alliance on b-exit and reenter on a-edge.
  void add_detour() {
    scenario_["flows"][0]["paths"][0]["links"] = {"b-edge", "b-exit", "a-edge", "a-victim"};
    events_.erase("trace");
  }

  Json& get_traced_packet() { return events_["trace"]["body"]["packets"][0]; }

  // Makes the trace report a gap instead of the match on the entry link.
  void replace_match_by_gap() {
    get_traced_packet()["matches"].erase(0);
    get_traced_packet()["unknown"].push_back(64513);
    events_["trace"]["body"].update(Json::parse(R"({"complete": false, "unreached": [
      {"asn": 64513, "partial": true, "reason": "coverage_gap",
       "gaps": [{"link": "b-edge", "direction": "in", "reason": "not_recording"}]}]})"));
  }

  Report create_report() const {
    std::vector<Json> events(events_.begin(), events_.end());
    std::ranges::stable_sort(events, {}, [](const Json& event) { return event.value("t_s", 0.0); });
    return check_history(parse_scenario(scenario_).value(), events).value();
  }

  std::set<std::string> list_broken_promises() const {
    std::set<std::string> promises;
    for (const Violation& violation : create_report().violations)
      promises.insert(violation.promise);
    return promises;
  }

  Json scenario_ = Json::parse(R"({"duration_s": 40,
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}, {"asn": 64513}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513, "probe": false}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]}, {"id": "a-edge", "ends": [{"asn": 64512}]},
              {"id": "b-exit", "ends": [{"asn": 64513}]}, {"id": "b-edge", "ends": [{"asn": 64513}]}],
    "flows": [{"attack": true, "destination": "198.18.0.1", "pps": 45000, "start_s": 5,
               "paths": [{"links": ["b-edge", "a-b", "a-victim"]}]}],
    "alerts": [{"at_s": 8, "asn": 64512, "destination": "198.18.0.1", "vector": "tcp_syn"}],
    "traces": [{"at_s": 30, "flow": "flow-0", "sent_s": 6}],
    "query_loads": [{"asn": 64512, "start_s": 10, "stop_s": 20, "packets_per_s": 500}]})");
  Json events_ = Json::parse(R"({"end": {"event": "end", "t_s": 1000}})");  // By an arbitrary key.
};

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

TEST_F(ReportTest, DetectsInnocentLimits) {
  for (const Json& change : Json::parse(R"([{"asn": 64512, "link": "a-b"}, {"link": "b-exit"},
                                            {"direction": "out"}, {"vector": "udp"}])")) {
    add_rule("innocent", "install", 9).update(change);
    events_["innocent"]["rate_pps"] = 1;
    EXPECT_THAT(list_broken_promises(), ElementsAre("P2")) << change;
    EXPECT_EQ(create_report().innocent_limit_count, 1);
  }
}

TEST_F(ReportTest, ReentryMayBeLimitedOnlyIfTheFirstEntryFailed) {
  add_detour();
  add_rule("reentry", "install", 9).update({{"asn", 64512}, {"link", "a-edge"}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  add_fault("pause", "manager:64513", 8.6, 10);
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["reentry"]["t_s"] = 56;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
}

TEST_F(ReportTest, ReentryMayBeLimitedButNotNamedBehindAnUnlimitedMinorEntry) {
  add_detour();
  add_rule("reentry", "install", 14).update({{"asn", 64512}, {"link", "a-edge"}});
  Json& legitimate_flow = add_flow(22500, {"b-edge", "a-b", "a-victim"});
  EXPECT_EQ(create_report().innocent_limit_count, 1);
  events_.erase("rule");
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  events_["incident"]["body"]["ingress"][0].update({{"asn", 64512}, {"link", "a-edge"}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  legitimate_flow["pps"] = 22499;
  EXPECT_EQ(create_report().innocent_limit_count, 1);
}

TEST_F(ReportTest, NamedReentryMustHaveBeenObscuredAtTheCloseOrTheEndOfItsFlood) {
  scenario_["flows"][0]["stop_s"] = kForever;
  add_detour();
  add_fault("pause", "probe:b-exit@64513", 9, 10);
  Json& event = events_["late"] = Json(events_["incident"]);
  event["t_s"] = 100;
  event["body"]["ingress"][0].update({{"asn", 64512}, {"link", "a-edge"}});
  scenario_["alerts"][0]["close_s"] = 54;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  event["body"]["state"] = "closed";
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["alerts"][0]["close_s"] = scenario_["flows"][0]["stop_s"] = 56;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2"));
  scenario_["flows"][0]["stop_s"] = 54;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, DetectsAnInnocentNameAndWeakEvidence) {
  const Json original = events_["incident"];
  for (const Json& change : Json::parse(R"([{"link": "b-exit"}, {"match_count": 15},
                                            {"false_match_bound": 1e-12}])")) {
    (events_["changed"] = original)["body"]["ingress"][0].update(change);
    EXPECT_THAT(list_broken_promises(), ElementsAre("P2")) << change;
  }
}

TEST_F(ReportTest, DetectsARuleBeyondTheRequestersPrefixes) {
  events_["rule"]["destination"] = "198.18.0.0/21";
  EXPECT_THAT(list_broken_promises(), ElementsAre("authority"));
}

TEST_F(ReportTest, DetectsAZeroAndAnIneffectiveRate) {
  for (const double rate_pps : {0, 5000}) {
    add_rule("renewal", "renew", 28)["rate_pps"] = rate_pps;
    EXPECT_THAT(list_broken_promises(), ElementsAre("rate")) << rate_pps;
  }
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
  add_fault("kill", "manager:64512/1", 31, 32);  // It restarts with a possibly stale history.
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
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_F(ReportTest, ReentryLimitMayStayOnlyForRepeatedPacketsWithAnUnprobedExit) {
  add_detour();
  scenario_["duration_s"] = 100;
  add_rule("reentry", "install", 9).update({{"asn", 64512}, {"link", "a-edge"}});
  scenario_["links"][3]["ends"][0]["probe"] = false;
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
  scenario_["flows"][0]["distinct_packet_count"] = 1;
  EXPECT_THAT(list_broken_promises(), IsEmpty());
  scenario_["links"][3]["ends"][0]["probe"] = true;
  EXPECT_THAT(list_broken_promises(), ElementsAre("release"));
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

TEST_F(ReportTest, DetectsACrashARefusedAlertAndATruncatedHistory) {
  events_["end"] = {{"event", "exit"}, {"t_s", 39}, {"target", "enforcer:64512"}, {"signal", 11}};
  events_["alert"].update({{"status", 403}, {"body", {{"error", {{"code", "forbidden"}}}}}});
  EXPECT_THAT(list_broken_promises(), ElementsAre("alert", "crash", "lab"));
}

}  // namespace
}  // namespace bifrost::lab
