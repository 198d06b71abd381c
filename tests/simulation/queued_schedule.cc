#include "tests/simulation/queued_schedule.h"

#include <algorithm>

namespace bifrost::simulation {
namespace {

lab::Json draw_queue(const lab::Scenario& scenario, Direction direction, lab::Random& random) {
  const double delay_s = random.draw_time(0.5, 5);
  lab::Json queue = {{"direction", to_string(direction)}, {"delay_s", delay_s}};
  // The flood itself may be what fills the queue.
  const double start_s = random.draw_chance(0.5) ? 0 : scenario.flows[0].start_s;
  queue["start_s"] = start_s;
  switch (random.draw_index(3)) {
    case 0:
      queue["drain_s"] =
          std::max(start_s + delay_s, scenario.alerts[0].at_s) + random.draw_time(0, 3);
      queue["drain_factor"] = random.draw_choice({1.5, 3.0, 10.0});
      break;
    case 1:
      queue["release_interval_s"] = std::exchange(queue["delay_s"], 0);
      break;
    default:
      break;
  }
  return queue;
}

}  // namespace

void add_path_queues(lab::Json& scenario, lab::Random& random) {
  const lab::Scenario parsed = lab::parse_scenario(scenario).value();
  for (size_t count = 1 + random.draw_index(2); count > 0; --count) {
    const std::vector<lab::Hop>& hops = random.draw_element(parsed.flows[0].paths).hops;
    const size_t hop_index = random.draw_index(hops.size());
    const lab::Hop& hop = hops[hop_index];
    const bool is_on_link = hop_index > 0 && random.draw_chance(0.5);
    const std::string& link = is_on_link ? hop.inbound_link : hop.outbound_link;
    for (lab::Json& end : scenario["links"][parsed.link_indexes.at(link)]["ends"]) {
      if (end["asn"] != hop.asn.value) continue;
      end["queue"] =
          draw_queue(parsed, is_on_link ? wire::DIRECTION_IN : wire::DIRECTION_OUT, random);
    }
  }
}

}  // namespace bifrost::simulation
