#include "tests/simulation/simulation.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/clients.h"
#include "tests/simulation/traffic.h"

namespace bifrost::simulation {
namespace {

thread_local const World* running_world = nullptr;

class ScenarioTimeFlag : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    if (running_world == nullptr) return;
    fmt::format_to(std::back_inserter(output), "{:.3f}", running_world->get_time_s());
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<ScenarioTimeFlag>();
  }
};

}  // namespace

void use_scenario_time_in_logs() {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<ScenarioTimeFlag>('*').set_pattern("[%* s] [%l] %v");
  spdlog::set_formatter(std::move(formatter));
}

std::vector<Json> run_simulation(const lab::Scenario& scenario) {
  World world(scenario);
  running_world = &world;
  Alliance alliance(world);
  Clients clients(world, alliance);
  Traffic traffic(world, alliance, std::bind_front(&Clients::capture_packet, &clients));

  world.record_event("start", Json::object(), 0);
  world.loop.run_for(from_seconds(scenario.duration_s - world.get_time_s()));
  while (clients.has_pending_requests()) world.loop.run_for(100ms);
  world.record_event("end", Json::object());

  running_world = nullptr;
  std::ranges::stable_sort(world.history, {},
                           [](const Json& event) { return event["t_s"].get<double>(); });
  return std::move(world.history);
}

}  // namespace bifrost::simulation
