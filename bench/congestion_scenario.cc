#include "bench/congestion_scenario.h"

#include <ranges>

#include "lab/scenario/random.h"

namespace bifrost::bench {
namespace {

using lab::Json;

constexpr uint32_t kCongestedVictimAsn = 64512;
constexpr uint32_t kCongestedTransitAsn = 64513;
constexpr double kFirstAlertSeconds = 4;
constexpr double kAlertIntervalSeconds = 2;
constexpr double kFloodLeadSeconds = 2;  // Before its alert.
constexpr int kEntriesPerFlood = 4;

struct CongestionCase {
  Json impairment = Json::object();
  uint32_t asn = kCongestedVictimAsn;
  double round_trip_ms = 40;
  bool begins_after_alerts = false;
  bool restarts_managers = false;
};

const std::map<std::string, CongestionCase>& get_congestion_cases() {
  static const std::map<std::string, CongestionCase> kCases = {
      {"lossless", {}},
      {"victim_50", {.impairment = {{"inbound_loss", 0.5}}}},
      {"victim_90", {.impairment = {{"inbound_loss", 0.9}}}},
      {"victim_90_queued", {.impairment = {{"inbound_loss", 0.9}, {"queue_ms", 200}}}},
      {"victim_90_restart", {.impairment = {{"inbound_loss", 0.9}}, .restarts_managers = true}},
      {"victim_100", {.impairment = {{"inbound_loss", 1}}, .begins_after_alerts = true}},
      {"transit_50", {.impairment = {{"inbound_loss", 0.5}}, .asn = kCongestedTransitAsn}},
      {"narrow_link", {.impairment = {{"rate_bps", 10e6}}}},
      {"path_mtu", {.impairment = {{"path_mtu", 1400}}}},
      {"firewall", {.impairment = {{"drops_connections", true}}}},
      {"round_trip_300", {.round_trip_ms = 300}}};
  return kCases;
}

void add_members(int network_count, Json& scenario) {
  const auto add_link = [&](const std::string& id, const char* kind,
                            const std::vector<uint32_t>& asns) {
    Json link = {{"id", id}, {"kind", kind}};
    for (const uint32_t asn : asns) link["ends"].push_back({{"asn", asn}});
    scenario["links"].push_back(std::move(link));
  };
  scenario["networks"] = {{{"asn", kCongestedVictimAsn}, {"prefixes", {"198.18.0.0/16"}}},
                          {{"asn", kCongestedTransitAsn}}};
  add_link("customer", "customer", {kCongestedVictimAsn});
  add_link("uplink", "member", {kCongestedVictimAsn, kCongestedTransitAsn});
  for (int index = 0; index < network_count - 2; ++index) {
    const uint32_t asn = kCongestedTransitAsn + 1 + index;
    scenario["networks"].push_back({{"asn", asn}});
    add_link(fmt::format("transit-{}", index), "member", {kCongestedTransitAsn, asn});
    add_link(fmt::format("edge-{}", index), "external", {asn});
  }
}

// The clients share the first entry's link with the flood.
void add_congested_incident(int index, const CongestionOptions& options, lab::Random& random,
                            Json& scenario) {
  const int ingress_count = options.network_count - 2;
  std::set<size_t> ingresses;
  while (std::ssize(ingresses) < std::min(kEntriesPerFlood, ingress_count)) {
    ingresses.insert(random.draw_index(ingress_count));
  }
  Json paths;
  for (const size_t ingress : ingresses) {
    paths.push_back({{"share", 1.0 / ingresses.size()},
                     {"links",
                      {fmt::format("edge-{}", ingress), fmt::format("transit-{}", ingress),
                       "uplink", "customer"}}});
  }
  const std::string destination = fmt::format("198.18.{}.1", index);
  const double alert_s =
      kFirstAlertSeconds + index * kAlertIntervalSeconds + random.draw_time(0, 1);
  const double stop_s = alert_s + options.incident_duration_s;
  scenario["flows"].push_back({{"id", fmt::format("flood-{}", index)},
                               {"attack", true},
                               {"destination", destination},
                               {"pps", 2000},
                               {"start_s", alert_s - kFloodLeadSeconds},
                               {"stop_s", stop_s},
                               {"paths", paths}});
  scenario["flows"].push_back({{"id", fmt::format("clients-{}", index)},
                               {"destination", destination},
                               {"pps", 20},
                               {"stop_s", stop_s},
                               {"paths", {{{"links", paths[0]["links"]}}}}});
  scenario["alerts"].push_back({{"id", fmt::format("alert-{}", index)},
                                {"at_s", alert_s},
                                {"close_s", stop_s},
                                {"asn", kCongestedVictimAsn},
                                {"destination", destination},
                                {"vector", "tcp_syn"}});
  scenario["duration_s"] = stop_s + 3;
}

}  // namespace

std::vector<std::string> list_congestion_cases() {
  const auto names = get_congestion_cases() | std::views::keys;
  return {names.begin(), names.end()};
}

Json generate_congestion_scenario(const std::string& name, const CongestionOptions& options) {
  const CongestionCase& spec = get_congestion_cases().at(name);
  Json scenario = {{"seed", options.seed},
                   {"round_trip_ms", spec.round_trip_ms},
                   {"warm_up_s", 10},
                   {"background", {{"mean_pps", 10}}}};
  add_members(options.network_count, scenario);
  lab::Random random(options.seed);
  for (int index = 0; index < options.incident_count; ++index) {
    add_congested_incident(index, options, random, scenario);
  }
  Json fault = spec.impairment;
  const double start_s = spec.begins_after_alerts
                             ? scenario["alerts"].back()["at_s"].get<double>() + 3
                             : kFirstAlertSeconds - kFloodLeadSeconds;
  fault.update(
      {{"action", "impair"}, {"target", fmt::format("manager:{}", spec.asn)}, {"at_s", start_s}});
  scenario["faults"] = Json::array({fault});
  if (spec.restarts_managers) {
    scenario["faults"].push_back({{"action", "kill"},
                                  {"target", fmt::format("manager:{}", kCongestedVictimAsn)},
                                  {"at_s", start_s},
                                  {"until_s", start_s + 0.1}});
  }
  return scenario;
}

}  // namespace bifrost::bench
