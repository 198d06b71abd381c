#include "tests/simulation/irregularities.h"

#include <algorithm>

namespace bifrost::simulation {
namespace {

using lab::Json;
using lab::Random;

// Returns host `index` (1 to 9) of the /24 or /64 that contains `destination`, or for `index` 0
// that whole prefix.
std::string format_subnet_destination(const std::string& destination, int index) {
  const bool is_ipv6 = destination.find(':') != std::string::npos;
  const int length = index == 0 ? (is_ipv6 ? 64 : 24) : (is_ipv6 ? 128 : 32);
  return fmt::format("{}{}/{}", destination.substr(0, destination.find_last_of(".:") + 1), index,
                     length);
}

// Appends a copy of `element` to `array`, under a unique id and with the fields of `overrides`.
void append_copy(Json& array, Json element, const Json& overrides) {
  element["id"] = fmt::format("{}-{}", element["id"].get<std::string>(), array.size());
  element.update(overrides);
  array.push_back(std::move(element));
}

void add_second_victim_link(Json& scenario, Random& random) {
  Json& links = scenario["links"];
  const Json first_id = scenario["flows"][0]["paths"][0]["links"].back();
  append_copy(
      links, *std::ranges::find_if(links, [&](const Json& link) { return link["id"] == first_id; }),
      Json::object());
  links.back()["ends"][0]["probe"] = random.draw_chance(0.7);
  for (Json& flow : scenario["flows"]) {
    for (Json& path : flow["paths"]) {
      if (random.draw_chance(0.5)) path["links"].back() = links.back()["id"];
    }
  }
}

// The victim is a host inside its member's network.
void remove_victim_link_from_paths(Json& scenario) {
  for (Json& flow : scenario["flows"]) {
    for (Json& path : flow["paths"]) path["links"].erase(path["links"].size() - 1);
  }
}

void vary_legitimate_rate(Json& scenario, Random& random) {
  Json& flow = scenario["flows"][1];
  const double time_s = random.draw_time(0.1, scenario["duration_s"]);
  if (random.draw_chance(0.25)) {
    flow["stop_s"] = time_s;
    return;
  }
  append_copy(scenario["flows"], flow,
              {{random.draw_choice({"start_s", "stop_s"}), time_s},
               {"pps", flow["pps"].get<double>() * random.draw_choice({0.2, 0.5})}});
}

// The flow starts during the incident, and is too small to count as a further vector.
void add_late_legitimate_vector(Json& scenario, Random& random) {
  const Json& flood = scenario["flows"][0];
  if (flood["vector"] == "any") return;
  const double incident_s =
      std::max(flood.value("start_s", 0.0), scenario["alerts"][0].value("at_s", 0.0));
  append_copy(scenario["flows"], scenario["flows"][1],
              {{"vector", flood["vector"] == "icmp" ? "udp" : "icmp"},
               {"pps", flood["pps"].get<double>() * random.draw_choice({0.02, 0.05})},
               {"start_s", incident_s + random.draw_time(2, 3)},
               {"stop_s", nullptr}});
}

void vary_flood_packets(Json& scenario, Random& random) {
  Json& flood = scenario["flows"][0];
  if (flood["vector"] != "udp" && flood["vector"] != "tcp_syn") {
    flood["vector"] = "any";
    for (Json& alert : scenario["alerts"]) {
      if (alert.contains("vector")) alert["vector"] = "any";
    }
    return;
  }
  const char* key = random.draw_choice({"source_port", "destination_port"});
  flood[key] = 1900;
  if (random.draw_chance(0.5)) return;
  for (Json& alert : scenario["alerts"]) alert.update({{"vector", flood["vector"]}, {key, 1900}});
}

// The alert's figure comes from another instrument, or from another moment.
void distort_observed_rate(Json& scenario, Random& random) {
  const double pps = scenario["flows"][0]["pps"].get<double>() * random.draw_choice({2, 10});
  for (Json& alert : scenario["alerts"]) alert["observed_pps"] = pps;
}

// Adds steady traffic to the next host. The alert may cover it, or a false alert may name it.
void add_neighbor_host(Json& scenario, Random& random) {
  const std::string destination = scenario["flows"][0]["destination"];
  const std::string neighbor = format_subnet_destination(destination, 2);
  const std::string subnet = format_subnet_destination(destination, 0);
  if (destination == subnet) return;
  append_copy(scenario["flows"], scenario["flows"][1], {{"destination", neighbor}});
  Json& alerts = scenario["alerts"];
  if (const size_t choice = random.draw_index(3); choice == 0) {
    for (Json& alert : alerts) alert["destination"] = subnet;
  } else if (choice == 1) {
    append_copy(alerts, alerts[0],
                {{"destination", neighbor}, {"at_s", random.draw_time(1, scenario["duration_s"])}});
  }
}

}  // namespace

void add_irregularities(Json& scenario, Random& random) {
  if (random.draw_chance(0.35)) {
    add_second_victim_link(scenario, random);
  } else if (random.draw_chance(0.15)) {
    remove_victim_link_from_paths(scenario);
  }
  if (random.draw_chance(0.3)) vary_flood_packets(scenario, random);
  if (random.draw_chance(0.2)) distort_observed_rate(scenario, random);
  if (random.draw_chance(0.4)) add_neighbor_host(scenario, random);
  if (random.draw_chance(0.5)) vary_legitimate_rate(scenario, random);
  if (random.draw_chance(0.2)) add_late_legitimate_vector(scenario, random);
}

}  // namespace bifrost::simulation
