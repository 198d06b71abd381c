// What all parts of one simulation share: the scenario, true time, randomness and the history.
#pragma once

#include "lab/scenario/random.h"
#include "lab/scenario/scenario.h"
#include "tests/support/simulated_loop.h"

namespace bifrost::simulation {

using lab::Json;

inline Duration draw_duration(lab::Random& random, Duration min, Duration max) {
  return min + Duration(random.draw_index((max - min).count() + 1));
}

struct World {
  explicit World(const lab::Scenario& played_scenario) : scenario(played_scenario) {}

  double get_time_s() const { return to_seconds(loop.wall_now() - start_time); }

  void run_at(double time_s, std::function<void()> callback) {
    loop.post_after(from_seconds(time_s - get_time_s()), std::move(callback));
  }

  // Each `name` is an independent stream, so an additional draw by one process or on one network
  // path changes no other. The reference stays valid for the whole simulation.
  lab::Random& get_random_stream(const std::string& name) {
    uint64_t seed = ~scenario.seed;
    for (const char character : name) seed = lab::Random(seed)() + character;
    return random_streams.try_emplace(name, lab::Random(seed)()).first->second;
  }

  // Appends an event in the format of the lab's history. `time_s` defaults to the current time.
  void record_event(std::string_view type, Json fields, std::optional<double> time_s = {}) {
    fields["event"] = type;
    fields["t_s"] = time_s.value_or(get_time_s());
    fields["unix_s"] = to_unix_seconds(start_time) + time_s.value_or(get_time_s());
    history.push_back(std::move(fields));
  }

  const lab::Scenario& scenario;
  SimulatedLoop loop;
  std::map<std::string, lab::Random> random_streams;
  const WallTime start_time = loop.wall_now() + from_seconds(scenario.warm_up_s + 1);
  std::vector<Json> history;
};

}  // namespace bifrost::simulation
