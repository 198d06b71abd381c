#include "bench/congestion_scenario.h"

#include <ranges>

#include "common/protocol_limits.h"
#include "lab/scenario/random.h"

namespace bifrost::bench {
namespace {

using lab::Json;

constexpr uint32_t kCongestedVictimAsn = 64512;
constexpr uint32_t kCongestedTransitAsn = 64513;
constexpr uint32_t kBackupTransitAsn = 65000;
constexpr double kFirstAlertSeconds = 4;
constexpr double kOutageSeconds = 8;
constexpr int kUsageIntervalCount = 6;
constexpr double kFloodLeadSeconds = 2;  // Before its alert.
constexpr double kMaxClientLeadSeconds = 70;
constexpr int kEntriesPerFlood = 4;

// The members whose daemons all stop in the middle of the alerts, and return together.
enum class Outage { kNone, kHub, kIngresses };

struct CongestionCase {
  Json impairment = Json::object();
  uint32_t asn = kCongestedVictimAsn;
  double round_trip_ms = 40;
  bool begins_after_alerts = false;
  bool restarts_managers = false;
  Outage outage = Outage::kNone;
  double sync_delay_ms = 0;                  // At every node.
  std::optional<double> rule_changes_per_s;  // At every router.
  // These replace the options.
  std::optional<int> network_count;
  std::optional<int> incident_count;
  double alert_interval_s = 2;
  double flood_pps = 2000;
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
      {"round_trip_300", {.round_trip_ms = 300}},
      {"hub_outage", {.outage = Outage::kHub}},
      {"member_outage", {.outage = Outage::kIngresses}},
      {"slow_sync", {.sync_delay_ms = 500}},
      // Every flood enters at each of the four ingresses, whose routers hold 200 rules.
      {"slow_router",
       {.rule_changes_per_s = 250,
        .network_count = 6,
        .incident_count = 150,
        .alert_interval_s = 0,
        .flood_pps = 400}}};
  return kCases;
}

void add_members(int network_count, const CongestionCase& spec, Json& scenario) {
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
  if (spec.outage == Outage::kHub) {
    for (const Json& network : Json(scenario["networks"])) {
      const uint32_t asn = network["asn"];
      if (asn == kCongestedTransitAsn) continue;
      add_link(fmt::format("backup-{}", asn), "member", {kBackupTransitAsn, asn});
    }
    scenario["networks"].push_back({{"asn", kBackupTransitAsn}});
  }
  if (!spec.rule_changes_per_s) return;
  for (Json& network : scenario["networks"])
    network["rule_changes_per_s"] = *spec.rule_changes_per_s;
}

// The clients share the first entry's link with the flood.
void add_congested_incident(int index, const CongestionOptions& options, const CongestionCase& spec,
                            lab::Random& random, Json& scenario) {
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
  const std::string destination = fmt::format("198.18.{}.{}", index % 256, 1 + index / 256);
  const double alert_s =
      kFirstAlertSeconds + index * spec.alert_interval_s + random.draw_time(0, 1);
  const double stop_s = alert_s + options.incident_duration_s;
  scenario["flows"].push_back({{"id", fmt::format("flood-{}", index)},
                               {"attack", true},
                               {"destination", destination},
                               {"pps", spec.flood_pps},
                               {"start_s", alert_s - kFloodLeadSeconds},
                               {"stop_s", stop_s},
                               {"paths", paths}});
  scenario["flows"].push_back({{"id", fmt::format("clients-{}", index)},
                               {"destination", destination},
                               {"pps", 20},
                               {"start_s", std::max(0.0, alert_s - kMaxClientLeadSeconds)},
                               {"stop_s", stop_s},
                               {"paths", {{{"links", paths[0]["links"]}}}}});
  scenario["alerts"].push_back({{"id", fmt::format("alert-{}", index)},
                                {"at_s", alert_s},
                                {"close_s", stop_s},
                                {"poll_until_s", stop_s + to_seconds(kMaxRuleLifetime)},
                                {"asn", kCongestedVictimAsn},
                                {"destination", destination},
                                {"vector", "tcp_syn"}});
  scenario["duration_s"] = std::max(stop_s + 3, scenario.value("duration_s", 0.0));
}

void add_impairment(const CongestionCase& spec, Json& scenario) {
  Json fault = spec.impairment;
  const double start_s = spec.begins_after_alerts
                             ? scenario["alerts"].back()["at_s"].get<double>() + 3
                             : kFirstAlertSeconds - kFloodLeadSeconds;
  fault.update(
      {{"action", "impair"}, {"target", fmt::format("manager:{}", spec.asn)}, {"at_s", start_s}});
  scenario["faults"] = Json::array({fault});
  if (!spec.restarts_managers) return;
  scenario["faults"].push_back({{"action", "kill"},
                                {"target", fmt::format("manager:{}", kCongestedVictimAsn)},
                                {"at_s", start_s},
                                {"until_s", start_s + 0.1}});
}

// Applies `fault` to every daemon of the member.
void add_member_fault(uint32_t asn, Json fault, Json& scenario) {
  std::vector targets = {fmt::format("manager:{}", asn), fmt::format("enforcer:{}", asn)};
  for (const Json& link : scenario["links"]) {
    for (const Json& end : link["ends"]) {
      if (end["asn"] != asn) continue;
      targets.push_back(fmt::format("probe:{}@{}", link["id"].get<std::string>(), asn));
    }
  }
  for (const std::string& target : targets) {
    fault["target"] = target;
    scenario["faults"].push_back(fault);
  }
}

void add_member_faults(const CongestionCase& spec, int network_count, Json& scenario) {
  const double outage_s = scenario["alerts"][scenario["alerts"].size() / 3]["at_s"];
  const Json kill = {
      {"action", "kill"}, {"at_s", outage_s}, {"until_s", outage_s + kOutageSeconds}};
  if (spec.outage == Outage::kHub) add_member_fault(kCongestedTransitAsn, kill, scenario);
  for (int index = 0; spec.outage == Outage::kIngresses && index < network_count * 0.3; ++index) {
    add_member_fault(kCongestedTransitAsn + 1 + index, kill, scenario);
  }
  if (spec.sync_delay_ms == 0) return;
  for (const Json& network : Json(scenario["networks"])) {
    add_member_fault(network["asn"], {{"action", "slow_sync"}, {"value", spec.sync_delay_ms}},
                     scenario);
  }
}

}  // namespace

std::vector<std::string> list_congestion_cases() {
  const auto names = get_congestion_cases() | std::views::keys;
  return {names.begin(), names.end()};
}

Json generate_congestion_scenario(const std::string& name, CongestionOptions options) {
  const CongestionCase& spec = get_congestion_cases().at(name);
  options.network_count = spec.network_count.value_or(options.network_count);
  Json scenario = {{"seed", options.seed},
                   {"round_trip_ms", spec.round_trip_ms},
                   {"warm_up_s", 10},
                   {"verdict_policy", "gated"},
                   {"background", {{"mean_pps", 10}}}};
  add_members(options.network_count, spec, scenario);
  lab::Random random(options.seed);
  for (int index = 0; index < spec.incident_count.value_or(options.incident_count); ++index) {
    add_congested_incident(index, options, spec, random, scenario);
  }
  add_impairment(spec, scenario);
  add_member_faults(spec, options.network_count, scenario);
  if (!options.samples_usage) return scenario;
  const double last_alert_s = scenario["alerts"].back()["at_s"];
  for (int index = 0; index <= kUsageIntervalCount; ++index) {
    scenario["usage_samples"].push_back({{"at_s", last_alert_s * index / kUsageIntervalCount}});
  }
  return scenario;
}

}  // namespace bifrost::bench
