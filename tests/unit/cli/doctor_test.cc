#include "cli/doctor.h"

#include <gmock/gmock.h>

namespace bifrost {
namespace {

using testing::ElementsAre;

auto reports(Severity severity, const char* text) {
  return testing::FieldsAre(severity, testing::_, testing::HasSubstr(text));
}

TEST(DoctorTest, ReportsConnectionClockAndCertificateProblems) {
  const Json response = Json::parse(R"({"node": "self", "certificate_expiry_unix_s": 2000,
    "connections": [
      {"node": "a", "connected": false, "last_error": "Connection refused"},
      {"node": "b", "connected": true, "responsive": false, "last_error": "",
       "clock_offset_ms": 2500, "certificate_expiry_unix_s": 1e9},
      {"node": "c", "connected": true, "responsive": true, "last_error": "old",
       "clock_offset_ms": -4500, "certificate_expiry_unix_s": 999}]})");
  EXPECT_THAT(diagnose_connections(response, 1000),
              ElementsAre(reports(Severity::kError, "a is not connected: Connection refused"),
                          reports(Severity::kError, "b does not answer"),
                          reports(Severity::kWarning, "clock of b differs by +2500 ms"),
                          reports(Severity::kError, "clock of c differs by -4500 ms"),
                          reports(Severity::kWarning, "certificate of self"),
                          reports(Severity::kError, "certificate of c")));
}

TEST(DoctorTest, ReportsProbeAndDataPlaneProblems) {
  const Json status = Json::parse(R"({"probes": [{"link": "a-b", "recording": false}],
    "enforcers": [{"name": "0", "connected": true, "data_plane_ready": false}]})");
  EXPECT_THAT(diagnose_status(status), ElementsAre(reports(Severity::kError, "link a-b"),
                                                   reports(Severity::kError, "enforcer 0")));
}

TEST(DoctorTest, ReportsRouterThatIsDownAlthoughTheDataPlaneIsReady) {
  const Json status = Json::parse(R"({"probes": [], "enforcers": [
    {"name": "0", "connected": true, "data_plane_ready": true, "warnings": ["no BGP session"]}]})");
  EXPECT_THAT(diagnose_status(status).back(), reports(Severity::kWarning, "0: no BGP session"));
}

TEST(DoctorTest, ReportsEdgeLinkWithoutAnEnforcer) {
  const Json status = Json::parse(R"({"probes": [
      {"link": "a-b", "kind": "member", "recording": true, "has_enforcer": false},
      {"link": "feed", "kind": "external", "recording": true, "has_enforcer": false},
      {"link": "edge", "kind": "external", "recording": true, "has_enforcer": true}],
    "enforcers": [{"name": "0", "connected": true, "data_plane_ready": true}]})");
  EXPECT_THAT(diagnose_status(status),
              ElementsAre(reports(Severity::kOk, "recording"),
                          reports(Severity::kWarning, "link feed cannot be limited")));
}

TEST(DoctorTest, ReportsMemberLinkWithoutAnEnforcerIfAnEdgeLinkIsUnprobed) {
  const Json status = Json::parse(R"({"has_unprobed_edge_links": true, "probes": [
      {"link": "a-b", "kind": "member", "recording": true, "has_enforcer": false},
      {"link": "b-c", "kind": "member", "recording": true, "has_enforcer": true}],
    "enforcers": [{"name": "0", "connected": true, "data_plane_ready": true}]})");
  EXPECT_THAT(diagnose_status(status),
              ElementsAre(reports(Severity::kOk, "recording"),
                          reports(Severity::kWarning, "link a-b cannot be limited")));
}

TEST(DoctorTest, ReportsNeighborThatMissedPacket) {
  const Json trace = Json::parse(R"({"complete": true, "unreached": [], "packets": [{}], "links": [
    {"asn": 1, "link": "victim", "direction": "out"},
    {"asn": 1, "link": "a-b", "direction": "in", "peer_asn": 2}]})");
  EXPECT_THAT(diagnose_trace(trace, 1),
              ElementsAre(reports(Severity::kWarning, "AS2 did not record")));
}

TEST(DoctorTest, ReportsSampledLinkWithoutAnEnforcer) {
  const Json status = Json::parse(R"({"probes": [], "sampled_links": [
      {"link": "upstream", "kind": "external", "receiving": true, "has_enforcer": false},
      {"link": "peer", "kind": "external", "receiving": true, "has_enforcer": true}],
    "enforcers": [{"name": "0", "connected": true, "data_plane_ready": true}]})");
  EXPECT_THAT(diagnose_status(status).back(),
              reports(Severity::kWarning, "link upstream cannot be limited"));
}

}  // namespace
}  // namespace bifrost
