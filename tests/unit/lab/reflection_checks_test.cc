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
    add_rule("requests", "install", 9)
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

TEST_F(ReflectionChecksTest, ReportsRuleForAnotherSource) {
  events_["requests"]["pattern"]["sources"][0] = "198.19.0.1/32";
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("authority"));
}

TEST_F(ReflectionChecksTest, ReportsRuleOnLinkWithoutRequests) {
  events_["requests"]["link"] = "b-exit";
  EXPECT_THAT(list_broken_promises(), testing::ElementsAre("P2"));
}

}  // namespace
}  // namespace bifrost::lab
