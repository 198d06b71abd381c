#include "bench/incident_scenario.h"

#include "lab/scenario/generator.h"
#include "lab/scenario/random.h"

namespace bifrost::bench {
namespace {

using lab::Json;

constexpr double kFirstFloodSeconds = 1;
constexpr double kDetectionSeconds = 2;
// The first flood has 12 s of history.
constexpr double kWarmUpSeconds = 11;
constexpr size_t kFailedMemberCount = 4;

class WaveScheduler {
 public:
  WaveScheduler(const WaveOptions& options, Json& scenario)
      : options_(options), scenario_(scenario), random_(options.seed) {
    for (const Json& link : scenario["links"]) link_ends_[link["id"]] = link["ends"];
  }

  void schedule_waves() {
    for (int wave = 0; wave < options_.wave_count; ++wave) {
      for (int rank = 0; rank < kIncidentsPerWave; ++rank) schedule_incident(wave, rank);
      if (options_.has_faults) add_faults(wave);
    }
    scenario_["alert_hedge_ms"] = options_.alert_hedge_ms;
    if (!options_.has_faults) {
      for (const double time_s : {get_start_s(0), get_start_s(options_.wave_count) + 1}) {
        scenario_["usage_samples"].push_back({{"at_s", time_s}});
      }
    }
    scenario_["warm_up_s"] = kWarmUpSeconds;
    scenario_["verdict_policy"] = "gated";
    // The outcome of the last connections is known when their timeout has passed.
    scenario_["duration_s"] = get_start_s(options_.wave_count) + lab::kConnectTimeoutSeconds;
  }

 private:
  double get_start_s(int wave) const {
    const double observation_s = options_.has_faults ? 6 : 3;
    return kFirstFloodSeconds +
           wave * std::ceil(kDetectionSeconds + options_.alert_spread_s + observation_s);
  }

  double draw_alert_time_s(int wave) {
    return get_start_s(wave) + kDetectionSeconds + random_.draw_uniform(0, options_.alert_spread_s);
  }

  // The generator emits a flood and then its legitimate flow for each incident.
  Json& get_flow(int wave, int rank, bool is_flood) {
    return scenario_["flows"][2 * (wave * kIncidentsPerWave + rank) + (is_flood ? 0 : 1)];
  }

  // Like a real victim's, the clients predate the probes. A flow that starts later is a crowd.
  void schedule_incident(int wave, int rank) {
    const double start_s = get_start_s(wave);
    const double stop_s = get_start_s(wave + 1);
    for (const bool is_flood : {true, false}) {
      get_flow(wave, rank, is_flood)
          .update({{"pps", get_flow(0, rank, is_flood)["pps"]},
                   {"start_s", is_flood ? start_s : 0},
                   {"stop_s", stop_s}});
    }
    Json& alert = scenario_["alerts"][wave * kIncidentsPerWave + rank];
    alert.update({{"at_s", draw_alert_time_s(wave)},
                  {"observed_pps", get_flow(0, rank, true)["pps"]},
                  {"close_s", stop_s}});
    alert["samples"].update({{"start_s", start_s + 1}, {"stop_s", stop_s - 0.5}});
  }

  void add_faults(int wave) {
    if (options_.fault_kind == FaultKind::kManagers) return add_manager_faults(wave);
    const size_t count = options_.fault_kind == FaultKind::kTransit ? 1 : kFailedMemberCount;
    const double max_delay_s = options_.fault_kind == FaultKind::kDriver ? 0.03 : 0;
    for (size_t index = 0; index < count; ++index) {
      const int rank = random_.draw_index(kIncidentsPerWave);
      const double alert_s = scenario_["alerts"][wave * kIncidentsPerWave + rank]["at_s"];
      scenario_["faults"].push_back(
          {{"at_s", alert_s + random_.draw_uniform(-0.01, max_delay_s)},
           {"until_s", get_start_s(wave + 1) + 0.1},
           {"action", "pause"},
           {"target", draw_frozen_target(get_flow(wave, rank, true), index % 2 == 0)}});
    }
  }

  // Draws from the flood's longest path, which has a transit member unless the alliance is tiny.
  std::string draw_frozen_target(const Json& flood, bool is_victim_probe) {
    const Json& links = std::ranges::max_element(flood["paths"], {}, [](const Json& path) {
                          return path["links"].size();
                        })->at("links");
    const auto get_asn = [&](const std::string& link) -> uint32_t {
      return link_ends_.at(link)[0]["asn"];
    };
    if (options_.fault_kind == FaultKind::kDriver) {
      return fmt::format("manager:{}/0", get_asn(links.back()));
    }
    if (options_.fault_kind == FaultKind::kProbe) {
      const std::string link = is_victim_probe ? links.back() : links[links.size() / 2];
      return fmt::format("probe:{}@{}", link, get_asn(link));
    }
    std::vector<uint32_t> asns;
    for (const Json& link : links) {
      for (const Json& end : link_ends_.at(link)) {
        if (end["asn"] != get_asn(links.front()) && end["asn"] != get_asn(links.back())) {
          asns.push_back(end["asn"]);
        }
      }
    }
    if (asns.empty()) asns.push_back(get_asn(links.front()));
    return fmt::format("manager:{}", random_.draw_element(asns));
  }

  void add_manager_faults(int wave) {
    std::set<uint32_t> failed_asns;
    while (failed_asns.size() < std::min(kFailedMemberCount, scenario_["networks"].size() / 2)) {
      const Json& flood = get_flow(wave, random_.draw_index(kIncidentsPerWave), true);
      const Json& link = random_.draw_element(random_.draw_element(flood["paths"])["links"]);
      const uint32_t asn = random_.draw_element(link_ends_.at(link))["asn"];
      const bool fails_all_replicas = failed_asns.empty() && wave % 2 == 1;
      if (!failed_asns.insert(asn).second) continue;
      const std::string replica =
          fails_all_replicas ? "" : fmt::format("/{}", random_.draw_index(2));
      scenario_["faults"].push_back({{"at_s", draw_alert_time_s(wave)},
                                     {"until_s", get_start_s(wave + 1) + 0.1},
                                     {"action", random_.draw_index(2) == 0 ? "kill" : "pause"},
                                     {"target", fmt::format("manager:{}{}", asn, replica)}});
    }
  }

  const WaveOptions& options_;
  Json& scenario_;
  lab::Random random_;
  std::map<std::string, Json> link_ends_;
};

}  // namespace

Result<Json> generate_wave_scenario(const WaveOptions& options) {
  lab::GeneratorOptions generator{
      .network_count = options.network_count,
      .probe_count = options.probe_count,
      .incident_count = options.wave_count * kIncidentsPerWave,
      .seed = options.seed,
      .background_destination_count = options.background_destination_count,
      .trace_count = 0};
  generator.samples_per_s *= options.wave_count;
  BIFROST_ASSIGN(Json scenario, lab::generate_scenario(generator));
  WaveScheduler(options, scenario).schedule_waves();
  return scenario;
}

}  // namespace bifrost::bench
