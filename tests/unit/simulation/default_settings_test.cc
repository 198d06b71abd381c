#include <gtest/gtest.h>

#include "tests/simulation/schedule_check.h"

namespace bifrost::simulation {
namespace {

TEST(DefaultSettingsTest, DefaultRateOfSmallFloodIsWithinThePromisedMargin) {
  const lab::Json scenario = lab::Json::parse(R"({"duration_s": 25, "rate_scale": 1,
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}, {"asn": 64513}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]}, {"id": "b-edge", "ends": [{"asn": 64513}]}],
    "flows": [{"attack": true, "destination": "198.18.0.1", "pps": 1000, "start_s": 2,
               "paths": [{"links": ["b-edge", "a-b", "a-victim"]}]}],
    "alerts": [{"at_s": 5, "asn": 64512, "destination": "198.18.0.1", "vector": "tcp_syn"}]})");
  const lab::Report report = check_schedule(scenario).value().report;
  EXPECT_TRUE(report.incidents.at(0).limited_s);
  for (const lab::Violation& violation : report.violations) ADD_FAILURE() << violation.message;
}

}  // namespace
}  // namespace bifrost::simulation
