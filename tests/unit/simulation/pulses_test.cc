#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

// Pulses of 1 s begin at 1, 45 and 89 s. The incident is steady, so its rounds sample only clients.
TEST(PulsesTest, ClientsBetweenShortPulsesDoNotEndTheLimit) {
  spdlog::set_level(spdlog::level::off);
  const lab::Json scenario = lab::Json::parse(R"({
    "duration_s": 170, "warm_up_s": 15, "round_trip_ms": 80,
    "networks": [{"asn": 64512, "prefixes": ["198.18.0.0/22"]}, {"asn": 64513}],
    "links": [{"id": "a-b", "ends": [{"asn": 64512}, {"asn": 64513}]},
              {"id": "a-victim", "ends": [{"asn": 64512}]},
              {"id": "b-edge", "ends": [{"asn": 64513}]},
              {"id": "b-edge2", "ends": [{"asn": 64513}]}],
    "flows": [{"attack": true, "destination": "198.18.0.1", "pps": 2000, "start_s": 1,
               "stop_s": 100, "pulse": {"on_s": 1, "off_s": 43},
               "paths": [{"links": ["b-edge", "a-b", "a-victim"]}]},
              {"attack": false, "destination": "198.18.0.1", "pps": 50,
               "paths": [{"links": ["b-edge", "a-b", "a-victim"]},
                         {"links": ["b-edge2", "a-b", "a-victim"]}]}],
    "alerts": [{"at_s": 2.5, "asn": 64512, "destination": "198.18.0.1", "vector": "tcp_syn"}]})");
  std::vector<double> removal_times_s;
  for (const lab::Json& event : run_simulation(lab::parse_scenario(scenario).value())) {
    if (event.value("action", "") == "remove") removal_times_s.push_back(event.at("t_s"));
  }
  ASSERT_EQ(removal_times_s.size(), 1);
  EXPECT_NEAR(removal_times_s.front(), 90 + 65, 5);
}

}  // namespace
}  // namespace bifrost::simulation
