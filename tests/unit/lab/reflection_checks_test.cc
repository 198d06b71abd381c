#include "tests/unit/lab/report_fixture.h"

namespace bifrost::lab {
namespace {

// Forged requests enter on b-edge and leave on b-exit, and a rule limits them from 9 s.
class ReflectionChecksTest : public ReportTest {
 protected:
  ReflectionChecksTest() {
    Json& requests = add_requests({"b-edge", "b-exit"});
    requests.update({{"attack", true}, {"pps", 5000}, {"start_s", 5}});
    requests["reflection"]["paths"][0]["links"] = {"a-edge", "a-victim"};
    events_["incident"]["body"]["reflections"] = Json::parse(R"([{"port": 123, "entries": [
      {"asn": 64513, "link": "b-edge", "direction": "in", "origin": "outside"}]}])");
    add_request_rule("requests", "install", 9);
  }

  void add_request_rule(const std::string& key, const char* action, double time_s) {
    add_rule(key, action, time_s)
        .update({{"destination", "0.0.0.0/0"},
                 {"vector", "udp"},
                 {"destination_port", 123},
                 {"rate_pps", 1},
                 {"pattern", {{"sources", Json::array({"198.18.0.1/32"})}}}});
  }

  Json& add_requests(const std::vector<std::string>& links) {
    Json& flow = add_flow(100, links);
    flow.update({{"destination", "203.0.113.0/24"},
                 {"vector", "udp"},
                 {"destination_port", 123},
                 {"source_prefixes", Json::array({"198.18.0.1/32"})}});
    return flow;
  }
};

TEST_F(ReflectionChecksTest, AcceptsRuleThatSparesTheVictimsQueries) {
  add_requests({"a-victim", "a-edge"});
  EXPECT_THAT(list_broken_promises(), testing::IsEmpty());
  const ReflectionReport report = create_report().reflections.at(0);
  EXPECT_EQ(report.limited_s, 1);
  EXPECT_GT(report.queries.offered_count, 0);
}

TEST_F(ReflectionChecksTest, ReportsDroppedQueries) {
  add_requests({"a-victim", "a-edge", "b-edge", "b-exit"});
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("own_queries"));
}

TEST_F(ReflectionChecksTest, ReportsEntryThatIsNotNamed) {
  events_["incident"]["body"].erase("reflections");
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("deadline"));
}

// The alert covers the replies, which have a rule.
class RequestDeadlineTest : public ReflectionChecksTest {
 protected:
  RequestDeadlineTest() {
    scenario_["duration_s"] = 60;
    scenario_["alerts"][0]["vector"] = "udp";
    events_.erase("requests");
  }

  bool has_missed_deadline(const char* verb) const {
    return std::ranges::any_of(create_report().violations, [&](const Violation& violation) {
      return violation.message.find("link b-edge (in) was due") != std::string::npos &&
             violation.message.find(verb) != std::string::npos;
    });
  }
};

TEST_F(RequestDeadlineTest, FaultOfANodeThatTheRuleDoesNotNeedExcusesNoDeadline) {
  add_fault("kill", "manager:64513/0", 10, 100);
  EXPECT_TRUE(has_missed_deadline("not limited within 30 s"));
  EXPECT_FALSE(has_missed_deadline("not named"));
  events_["incident"]["body"].erase("reflections");
  EXPECT_TRUE(has_missed_deadline("not named within 10 s"));
}

TEST_F(RequestDeadlineTest, DeadlineDoesNotRunWhileTheEnforcerIsDown) {
  add_fault("kill", "enforcer:64513", 20, 40);
  EXPECT_FALSE(has_missed_deadline("not limited"));
}

TEST_F(ReflectionChecksTest, ReportsRuleForAnotherSource) {
  events_["requests"]["pattern"]["sources"][0] = "198.19.0.1/32";
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("authority"));
}

TEST_F(ReflectionChecksTest, ReportsRuleOnLinkWithoutRequests) {
  events_["requests"]["link"] = "b-exit";
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("P2"));
}

TEST_F(ReflectionChecksTest, FewRepliesMayLoseTheirRuleOnlyWhileTheirRequestsAreLimited) {
  scenario_["duration_s"] = 80;
  scenario_["alerts"][0]["vector"] = "udp";
  Json few_requests = scenario_["flows"][1];
  few_requests["pps"] = 2;
  for (Json& flow : scenario_["flows"]) flow["stop_s"] = 20;
  scenario_["flows"].push_back(few_requests);
  events_["requests"].update({{"rate_pps", 10'000}, {"ttl_s", 100}});
  const Json reply_rule = {{"asn", 64512}, {"link", "a-edge"}, {"vector", "udp"}, {"rate_pps", 1}};
  events_["rule"].update(reply_rule);
  events_["rule"]["ttl_s"] = 100;
  add_rule("removal", "remove", 70).update(reply_rule);
  EXPECT_THAT(list_broken_promises(), testing::Not(testing::Contains("gap")));
  add_request_rule("request removal", "remove", 60);
  EXPECT_THAT(list_broken_promises(), testing::Contains("gap"));
}

// The requests and the flood end at 20 s, and the rule on the requests is renewed until 120 s.
class RequestRuleReleaseTest : public ReflectionChecksTest {
 protected:
  RequestRuleReleaseTest() {
    scenario_["duration_s"] = 120;
    for (Json& flow : scenario_["flows"]) flow["stop_s"] = 20;
    for (const double time_s : {50, 100}) add_request_rule(std::to_string(time_s), "renew", time_s);
    add_rule("reply removal", "remove", 60);
    add_fault("kill", "manager:64513/0", 10, 100);
  }
};

TEST_F(RequestRuleReleaseTest, RuleMustEndAfterItsRequestsDespiteAFailedReplica) {
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("release"));
  events_.erase(std::to_string(100.0));
  add_request_rule("removal", "remove", 90);
  EXPECT_THAT(list_broken_promises(), testing::IsEmpty());
}

TEST_F(RequestRuleReleaseTest, RuleMayStayWhileItsProbeCannotCountTheRequests) {
  add_fault("kill", "probe:b-edge@64513", 55, 70);
  EXPECT_THAT(list_broken_promises(), testing::IsEmpty());
}

TEST_F(ReflectionChecksTest, RuleMustEndAfterTheCloseDespiteAFailedReplica) {
  add_fault("kill", "manager:64513/0", 10, 100);
  add_close(15);
  add_rule("removal", "remove", 16);
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("release"));
  add_request_rule("request removal", "remove", 16);
  EXPECT_THAT(list_broken_promises(), testing::IsEmpty());
  add_request_rule("revival", "install", 38);
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("revival"));
}

}  // namespace
}  // namespace bifrost::lab
