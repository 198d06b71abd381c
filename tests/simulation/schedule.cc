#include "lab/scenario/generator.h"
#include "lab/scenario/variations.h"
#include "tests/simulation/focused_faults.h"
#include "tests/simulation/irregularities.h"
#include "tests/simulation/mixed_schedule.h"
#include "tests/simulation/queued_schedule.h"
#include "tests/simulation/schedule_length.h"
#include "tests/simulation/simulation.h"
#include "tests/simulation/traffic_schedule.h"

namespace bifrost::simulation {
namespace {

using lab::Random;

lab::GeneratorOptions draw_options(uint64_t seed, Random& random) {
  const int network_count = 3 + random.draw_index(4);
  return {
      .network_count = network_count,
      .probe_count = network_count * 4 + static_cast<int>(random.draw_index(6)),
      .incident_count = random.draw_chance(0.1) ? 4 : 1 + static_cast<int>(random.draw_index(2)),
      .seed = seed,
      // A long run includes renewals, expiry and the end of the retention window.
      .duration_s = random.draw_chance(0.25) ? 160.0 : 40.0,
      .round_trip_ms = std::round(random.draw_uniform(1, 150)),
      .background_pps = 0,
      .entry_count = 1 + static_cast<int>(random.draw_index(4)),
      .flood_pps = 1000,
      .min_flood_pps = 600,
      .samples_per_s = random.draw_chance(0.3) ? 400.0 : 0.0,
      .trace_count = 6,
      .fault_count = 1 + static_cast<int>(random.draw_index(10))};
}

lab::Json generate_reflection_schedule(uint64_t seed) {
  Random random(Random{seed}());
  lab::GeneratorOptions options = draw_options(seed, random);
  options.has_reflections = true;
  options.probe_count = 6 * options.network_count;
  return lab::generate_scenario(options).value();
}

// The capacities are multiples of the victim's legitimate traffic, and some exceed its floods.
lab::Json generate_capacity_schedule(uint64_t seed) {
  Random random(Random{~seed}());
  lab::Json scenario = generate_mixed_schedule(
      seed, random.draw_chance(0.5) ? ScheduleFamily::kClients : ScheduleFamily::kFloods);
  const lab::Json& alert = scenario["alerts"][0];
  double normal_pps = 0;
  for (const lab::Json& flow : scenario["flows"]) {
    if (!flow["attack"]) normal_pps += flow["pps"].get<double>();
  }
  const double capacity_pps = std::ceil((normal_pps + 10) * random.draw_choice({2, 4, 10, 100}));
  lab::Json settings = {{"prefix", alert["destination"]}};
  if (random.draw_chance(0.8)) settings["capacity_pps"] = capacity_pps;
  if (random.draw_chance(0.8))
    settings["capacity_bps"] = capacity_pps * 8 * random.draw_choice({200, 1500});
  for (lab::Json& network : scenario["networks"]) {
    if (network["asn"] == alert["asn"]) network["prefix_settings"].push_back(settings);
  }
  return scenario;
}

lab::Json generate_queued_schedule(uint64_t seed) {
  Random random(Random{seed}());
  lab::Json scenario = generate_early_schedule(seed);
  add_path_queues(scenario, random);
  return scenario;
}

lab::Json generate_short_schedule(uint64_t seed, ScheduleFamily family) {
  if (family == ScheduleFamily::kQueues) return generate_queued_schedule(seed);
  if (family == ScheduleFamily::kCapacities) return generate_capacity_schedule(seed);
  if (family == ScheduleFamily::kFaultlessReflections) {
    lab::Json scenario = generate_reflection_schedule(seed);
    scenario["faults"].clear();
    return scenario;
  }
  if (family == ScheduleFamily::kReflections) return generate_reflection_schedule(seed);
  if (family >= ScheduleFamily::kClients) return generate_mixed_schedule(seed, family);
  if (family == ScheduleFamily::kEarly) return generate_early_schedule(seed);
  if (family == ScheduleFamily::kVaried) return generate_varied_schedule(seed);
  Random random(Random{seed}());
  if (family == ScheduleFamily::kRestart) {
    lab::Json scenario = generate_early_schedule(seed);
    scenario["faults"] = draw_early_probe_faults(lab::parse_scenario(scenario).value(), random);
    return scenario;
  }
  if (family == ScheduleFamily::kIrregular) {
    lab::Json scenario = generate_early_schedule(seed);
    add_irregularities(scenario, random);
    return scenario;
  }
  lab::Json scenario = lab::generate_scenario(draw_options(seed, random)).value();
  if (family == ScheduleFamily::kDefault) {
    lab::vary_scenario(scenario, random);
  } else {
    lab::vary_scenario(
        scenario, random,
        {.unprobed_links = 0.5, .close = 0.35, .reentry = 0.25, .moved_flood = 0.25});
    scenario["faults"] = draw_focused_faults(lab::parse_scenario(scenario).value(), /*min_count=*/2,
                                             /*max_count=*/7, random);
  }
  return scenario;
}

}  // namespace

Result<ScheduleFamily> parse_schedule_family(std::string_view text) {
  BIFROST_ASSIGN(const size_t index, lab::find_name("family", kScheduleFamilyNames, text));
  return static_cast<ScheduleFamily>(index);
}

lab::Json generate_schedule(uint64_t seed, ScheduleFamily family) {
  lab::Json scenario = generate_short_schedule(seed, family);
  Random random(lab::derive_seed(~seed, static_cast<uint64_t>(family)));
  extend_schedule(scenario, random);
  return scenario;
}

}  // namespace bifrost::simulation
