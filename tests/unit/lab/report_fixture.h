// A scenario and a history that keeps every promise, for tests to change.
#pragma once

#include <gmock/gmock.h>

#include "lab/report/report.h"
#include "tests/support/fluid_traffic.h"

namespace bifrost::lab {

inline constexpr double kForever = 1000;
inline const std::vector<std::string> kMainPath = {"b-edge", "a-b", "a-victim"};

class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    add_request("alert", "alert", 8, {{"status", 201}, {"body", {{"copy_count", 2}}}});
    add_request("incident", "incident", 8.25, Json::parse(R"({"body": {
      "destination": "198.18.0.1/32", "vector": "tcp_syn", "limits": [], "reentries": [],
      "ingress": [{"asn": 64513, "link": "b-edge", "direction": "in", "share": 1,
                   "verdict": "flood", "reason": "handshakes_incomplete",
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

  // Revokes or approves the lease on b-edge.
  void add_action(const char* action, double time_s) {
    add_request(action, "action", time_s,
                {{"action", action},
                 {"asn", 64513},
                 {"manager", "manager:64513/0"},
                 {"link", "b-edge"},
                 {"destination", "198.18.0.1/32"},
                 {"vector", "tcp_syn"},
                 {"body", {{"copy_count", 2}, {"applied", true}}}});
  }

  // Sets tolerated_pps to 100 at 15 s.
  void add_lowering_alert() {
    scenario_["alerts"].push_back(Json(scenario_["alerts"][0]));
    scenario_["alerts"][1].update({{"at_s", 15}, {"tolerated_pps", 100}});
    add_request("lowering", "alert", 15, {{"alert", "alert-1"}, {"body", {{"copy_count", 2}}}});
    (events_["read"] = Json(events_["incident"])).update({{"alert", "alert-1"}, {"t_s", 15}});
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

  Json& add_flow(double pps, const std::vector<std::string>& links) {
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
    const Scenario scenario = parse_scenario(scenario_).value();
    recompute_traffic(scenario, events);
    return check_history(scenario, events).value();
  }

  std::set<std::string> list_broken_promises() const {
    std::set<std::string> promises;
    for (const Violation& violation : create_report().violations)
      promises.insert(violation.promise);
    return promises;
  }

  Json scenario_ = Json::parse(R"({"duration_s": 40, "verdict_policy": "strict",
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

}  // namespace bifrost::lab
