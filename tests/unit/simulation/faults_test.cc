// The simulated faults must have their effect, or schedules with them would test nothing.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/simulation.h"

namespace bifrost::simulation {
namespace {

// Traces one packet, sent at 3 s, at 5.5 s and at 12 s. Returns the events of `type`.
std::vector<lab::Json> play_faults(const char* faults, const char* type) {
  spdlog::set_level(spdlog::level::off);
  lab::Json document = lab::Json::parse(R"({
    "duration_s": 14, "networks": [{"asn": 1, "prefixes": ["198.18.0.0/22"], "manager_count": 1}],
    "links": [{"id": "edge", "ends": [{"asn": 1}]}],
    "flows": [{"id": "flow", "destination": "198.18.0.1", "pps": 100, "paths": [{"links": ["edge"]}]}],
    "traces": [{"at_s": 5.5, "flow": "flow", "sent_s": 3, "packet_count": 1},
               {"at_s": 12, "flow": "flow", "sent_s": 3, "packet_count": 1}]})");
  document["faults"] = lab::Json::parse(faults);
  std::vector<lab::Json> events = run_simulation(lab::parse_scenario(document).value());
  std::erase_if(events, [&](const lab::Json& event) { return event["event"] != type; });
  return events;
}

TEST(SimulatedFaultTest, SlowManagerAnswersInItsNextPeriod) {
  const auto traces = play_faults(
      R"([{"action": "slow", "target": "manager:1", "value": 200, "period_ms": 1000, "until_s": 9}])",
      "trace");
  EXPECT_NEAR(traces.at(0)["response_s"].get<double>(), 6.1, 0.1);
  EXPECT_NEAR(traces.at(1)["response_s"].get<double>(), 12.1, 0.1);
}

TEST(SimulatedFaultTest, HeldMirrorDeliversItsPacketsAtTheEnd) {
  const auto traces = play_faults(
      R"([{"action": "hold_mirror", "target": "probe:edge@1", "at_s": 2, "until_s": 3.4}])",
      "trace");
  EXPECT_EQ(traces.at(0)["body"]["packets"][0]["matches"].size(), 1);
  const auto held_traces = play_faults(
      R"([{"action": "hold_mirror", "target": "probe:edge@1", "at_s": 2, "until_s": 9}])", "trace");
  EXPECT_EQ(held_traces.at(0)["body"]["packets"][0]["matches"].size(), 0);
}

TEST(SimulatedFaultTest, ProbeWithAFullDiskAcknowledgesNoSeal) {
  const auto seals = play_faults(R"([{"action": "full_disk", "target": "probe:edge@1", "at_s": 2},
                                     {"action": "kill", "target": "probe:edge@1", "at_s": 10}])",
                                 "seal");
  EXPECT_NEAR(seals.at(0)["sealed_through_s"].get<double>(), 1, 1.01);
}

}  // namespace
}  // namespace bifrost::simulation
