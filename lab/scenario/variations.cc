#include "lab/scenario/variations.h"

#include <algorithm>

namespace bifrost::lab {
namespace {

void vary_members(Json& scenario, Random& random, const VariationProbabilities& probabilities) {
  const bool has_unprobed_links = random.draw_chance(probabilities.unprobed_links);
  for (Json& link : scenario["links"]) {
    for (Json& end : link["ends"]) {
      const Json target = format_target({Asn{end["asn"]}, Role::kProbe, link["id"]});
      const bool is_target = std::ranges::any_of(
          scenario["faults"], [&](const Json& fault) { return fault["target"] == target; });
      if (has_unprobed_links && !is_target && link["kind"] != "customer")
        end["probe"] = random.draw_chance(0.75);
    }
  }
  for (Json& network : scenario["networks"]) {
    if (random.draw_chance(0.1)) network["manager_count"] = 3;
    if (random.draw_chance(0.05)) network["policy"]["allow_fallback"] = true;
  }
}

void vary_incidents(Json& scenario, Random& random, const VariationProbabilities& probabilities) {
  const double duration_s = scenario["duration_s"];
  for (Json& flow : scenario["flows"]) {
    if (flow["attack"] && random.draw_chance(0.3))
      flow["stop_s"] = random.draw_time(20, duration_s - 5);
  }
  for (Json& alert : scenario["alerts"]) {
    if (random.draw_chance(probabilities.close))
      alert["close_s"] = random.draw_time(alert["at_s"], duration_s - 10);
    if (random.draw_chance(0.2)) alert.erase("vector");
    if (random.draw_chance(0.5)) alert.erase("observed_pps");
  }
  if (random.draw_chance(0.1)) {
    const double start_s = random.draw_time(5, duration_s - 10);
    scenario["query_loads"].push_back({{"asn", random.draw_element(scenario["networks"])["asn"]},
                                       {"start_s", start_s},
                                       {"stop_s", start_s + 5},
                                       {"packets_per_s", 500},
                                       {"packets_per_request", 20}});
  }
}

// Moves some faults into the first round or the close of an incident, and makes some last longer
// than a lease.
void vary_faults(Json& scenario, Random& random) {
  for (Json& fault : scenario["faults"]) {
    if (fault["until_s"].is_null()) continue;
    double length_s = fault["until_s"].get<double>() - fault["at_s"].get<double>();
    if (random.draw_chance(0.15)) length_s = random.draw_time(10, 100);
    if (random.draw_chance(0.35)) {
      const Json& alert = random.draw_element(scenario["alerts"]);
      const double time_s =
          alert[alert.contains("close_s") && random.draw_chance(0.5) ? "close_s" : "at_s"];
      fault["at_s"] = random.draw_time(time_s - 0.2, time_s + 0.5);
    }
    const double at_s = fault["at_s"];
    fault["until_s"] = random.draw_chance(0.03) ? Json() : Json(at_s + length_s);
    if (fault["action"] == "restore_old_disk")
      fault["snapshot_s"] = random.draw_time(0, at_s - 0.01);
  }
}

void reduce_members(Json& scenario, Random& random) {
  for (Json& network : scenario["networks"]) {
    if (random.draw_chance(0.02)) network["max_rules"] = 1 + random.draw_index(2);
    if (!random.draw_chance(0.08)) continue;
    network["manager_count"] = 1;
    const std::string target = fmt::format("manager:{}", network["asn"].get<uint32_t>());
    for (Json& fault : scenario["faults"]) {
      if (fault["target"] == target + "/1") fault["target"] = target;
    }
  }
}

// Makes `path` first cross another network between two edge links that no flow uses.
void add_reentry(Json& scenario, Json& path, Random& random) {
  std::set<Json> used_links;
  for (const Json& flow : scenario["flows"]) {
    for (const Json& other : flow["paths"]) {
      used_links.insert(other["links"].begin(), other["links"].end());
    }
  }
  std::map<Json, Json> previous_links;  // By ASN.
  std::vector<std::pair<Json, Json>> detours;
  for (const Json& link : scenario["links"]) {
    if (link["kind"] == "member" || used_links.contains(link["id"])) continue;
    const Json previous = std::exchange(previous_links[link["ends"][0]["asn"]], link["id"]);
    if (!previous.is_null()) detours.emplace_back(previous, link["id"]);
  }
  if (detours.empty()) return;
  const auto& [entry, exit] = random.draw_element(detours);
  path["links"].insert(path["links"].begin(), {entry, exit});
}

// Returns a flood that takes over the first entry of `flood` after the alert.
std::optional<Json> split_flood(Json& flood, Random& random) {
  Json later_flood = flood;
  later_flood["paths"].clear();
  Json remaining_paths = Json::array();
  for (const Json& path : flood["paths"]) {
    const bool is_first_entry = path["links"][0] == flood["paths"][0]["links"][0];
    (is_first_entry ? later_flood["paths"] : remaining_paths).push_back(path);
  }
  if (remaining_paths.empty()) return std::nullopt;
  flood["paths"] = remaining_paths;
  later_flood["id"] = "later-" + flood["id"].get<std::string>();
  later_flood["start_s"] = random.draw_time(10, flood["stop_s"].get<double>() - 10);
  if (random.draw_chance(0.5)) flood["stop_s"] = later_flood["start_s"];
  return std::make_optional(std::move(later_flood));
}

// The generator lists each alert's flood and legitimate flow together, in the order of the alerts.
void vary_flood(Json& scenario, size_t alert_index, Random& random,
                const VariationProbabilities& probabilities) {
  Json& flood = scenario["flows"][2 * alert_index];
  if (random.draw_chance(0.08)) {
    const std::string host = flood["destination"];
    const std::string prefix = host.ends_with("/128") ? host.substr(0, host.rfind(':')) + ":/64"
                                                      : host.substr(0, host.rfind('.')) + ".0/24";
    flood["destination"] = scenario["alerts"][alert_index]["destination"] = prefix;
  } else if (random.draw_chance(0.08)) {
    flood["distinct_packet_count"] = random.draw_element(std::array{1, 5, 100});
  }
  if (random.draw_chance(probabilities.reentry)) add_reentry(scenario, flood["paths"][0], random);
  if (!random.draw_chance(probabilities.moved_flood)) return;
  if (auto later_flood = split_flood(flood, random)) scenario["flows"].push_back(*later_flood);
}

// Adds traces of packets at the end of the retention window and beyond it.
void add_old_traces(Json& scenario, Random& random) {
  for (const double age_s : {random.draw_time(58, 60), random.draw_time(60, 90)}) {
    const double sent_s = random.draw_time(5, 15);
    if (sent_s + age_s > scenario["duration_s"]) continue;
    scenario["traces"].push_back(
        {{"at_s", sent_s + age_s}, {"flow", scenario["flows"][0]["id"]}, {"sent_s", sent_s}});
  }
}

}  // namespace

void vary_scenario(Json& scenario, Random& random, const VariationProbabilities& probabilities) {
  vary_members(scenario, random, probabilities);
  vary_incidents(scenario, random, probabilities);
  vary_faults(scenario, random);
  reduce_members(scenario, random);
  for (size_t index = 0; index < scenario["alerts"].size(); ++index) {
    vary_flood(scenario, index, random, probabilities);
  }
  add_old_traces(scenario, random);
}

}  // namespace bifrost::lab
