#include "api/alert_request.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "api/json.h"

namespace bifrost {
namespace {

using testing::HasSubstr;

TEST(AlertRequestTest, AcceptsBodyAsUsersTypeIt) {
  const Alert alert = parse_alert_request(
                          "\xEF\xBB\xBF{\"destination\": \"2001:DB8::1\",\r\n"
                          R"("vector": "TCP-SYN", "destination_port": 443, "observed_pps": null})")
                          .value();
  EXPECT_EQ(to_string(alert.filter), "tcp_syn to 2001:db8::1/128, destination port 443");
  EXPECT_FALSE(alert.infers_vector);
  EXPECT_FALSE(alert.observed_rate);
}

TEST(AlertRequestTest, InfersVectorOnlyWhenAbsent) {
  EXPECT_TRUE(parse_alert_request(R"({"destination": "192.0.2.1"})").value().infers_vector);
  EXPECT_FALSE(parse_alert_request(R"({"destination": "192.0.2.1", "vector": "any"})")
                   .value()
                   .infers_vector);
}

TEST(AlertRequestTest, NamesCauseOfEachError) {
  const std::string start = R"({"destination": "192.0.2.1", )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "empty"},
      {"[]", "expected an object"},
      {"{}", "destination is required"},
      {start, "not valid JSON at byte"},
      {std::string(1'000'000, '['), "nested more than 16"},
      {R"({"destination": 5})", "destination must be a string"},
      {start + R"("destination": "192.0.2.2"})", "repeats the field"},
      {start + R"("vectr": "udp"})", "unknown field \"vectr\""},
      {start + R"("vector": "smurf"})", "vector: "},
      {start + R"("vector": "udp", "source_port": 65536})", "source_port must be"},
      {start + R"("vector": "udp", "source_port": 1.5})", "source_port must be"},
      {start + R"("vector": "icmp", "source_port": 1})", "port"},
      {start + R"("observed_pps": -1})", "observed_pps must be"},
      {start + R"("observed_pps": 1e999})", "not valid JSON"}};
  for (const auto& [body, expected_cause] : cases) {
    const Result<Alert> alert = parse_alert_request(body);
    ASSERT_FALSE(alert) << expected_cause;
    EXPECT_THAT(alert.error().message, HasSubstr(expected_cause));
  }
}

TEST(AlertRequestTest, ValuesRoundTrip) {
  EXPECT_TRUE(rc::check([](const std::array<uint8_t, 16>& bytes, uint16_t port, uint32_t pps) {
    const Prefix prefix = make_prefix({true, bytes}, *rc::gen::inRange(0, 129));
    const Json body = {{"destination", to_string(prefix)},
                       {"vector", "udp"},
                       {"source_port", port},
                       {"tolerated_pps", pps}};
    const Alert alert = parse_alert_request(serialize_json(body)).value();
    RC_ASSERT(alert.filter == (TrafficFilter{prefix, wire::VECTOR_UDP, port}));
    RC_ASSERT(alert.tolerated_rate->pps == pps);
  }));
}

TEST(AlertRequestTest, ReadsEachFiringAlertmanagerAlertSeparately) {
  const auto alerts = parse_alertmanager_notification(R"({"version": "4", "alerts": [
      {"status": "resolved", "labels": {"destination": "192.0.2.9"}},
      {"status": "firing", "labels": {"alertname": "DiskFull"}},
      {"status": "firing", "annotations": {"observed_pps": "4.5e+06", "tolerated_pps": ""},
       "labels": {"destination": "192.0.2.1", "vector": "udp", "source_port": "123"}}]})")
                          .value();
  ASSERT_EQ(alerts.size(), 2);
  EXPECT_THAT(alerts[0].error().message, HasSubstr("destination is required"));
  EXPECT_EQ(to_string(alerts[1].value().alert.filter), "udp to 192.0.2.1/32, source port 123");
  EXPECT_EQ(alerts[1]->alert.observed_rate->pps, 4.5e6);
}

TEST(AlertRequestTest, ToleratedRateIsANumberOrAutomatic) {
  EXPECT_EQ(parse_tolerated_rate_request(R"({"tolerated_pps": 5})").value(), PacketRate{5});
  EXPECT_EQ(parse_tolerated_rate_request(R"({"tolerated_pps": "automatic"})").value(),
            std::nullopt);
  for (const char* body : {"{}", R"({"tolerated_pps": null})", R"({"tolerated_pps": "5"})"}) {
    EXPECT_FALSE(parse_tolerated_rate_request(body)) << body;
  }
}

Result<AlertmanagerAlert> parse_firing_alert(const Json& labels, const Json& annotations = {}) {
  const Json alert = {{"status", "firing"}, {"labels", labels}, {"annotations", annotations}};
  return parse_alertmanager_notification(serialize_json({{"alerts", {alert}}})).value().at(0);
}

TEST(AlertRequestTest, IgnoresOnlyTheMalformedOptionalFieldsOfAnAlertmanagerAlert) {
  const auto [alert, ignored_fields] = parse_firing_alert({{"destination", " 192.0.2.1\n"},
                                                           {"vector", "udp"},
                                                           {"source_port", "dns"},
                                                           {"destination_port", ""}},
                                                          {{"source_port", "053"},
                                                           {"destination_port", "443\r\n"},
                                                           {"observed_pps", "120k"},
                                                           {"tolerated_pps", "NaN"}})
                                           .value();
  EXPECT_EQ(to_string(alert.filter), "udp to 192.0.2.1/32, source port 53, destination port 443");
  EXPECT_FALSE(alert.observed_rate);
  EXPECT_FALSE(alert.tolerated_rate);
  EXPECT_THAT(ignored_fields, testing::ElementsAre(HasSubstr("labels.source_port = \"dns\""),
                                                   HasSubstr("120k"), HasSubstr("tolerated_pps")));
}

TEST(AlertRequestTest, InfersTheVectorOfAnAlertmanagerAlertWithAnUnknownOne) {
  const auto result =
      parse_firing_alert({{"destination", "192.0.2.1"}, {"vector", "smurf"}, {"source_port", "7"}});
  EXPECT_TRUE(result.value().alert.infers_vector);
  EXPECT_EQ(result->ignored_fields.size(), 2);
  EXPECT_THAT(parse_firing_alert({{"destination", "web"}}).error().message, HasSubstr("web"));
}

}  // namespace
}  // namespace bifrost
