#include "tests/simulation/focused_faults.h"

#include <algorithm>

namespace bifrost::simulation {
namespace {

constexpr double kEarliestFaultSeconds = 3;

class FocusedFaultGenerator {
 public:
  FocusedFaultGenerator(const lab::Scenario& scenario, lab::Random& random)
      : scenario_(scenario), random_(random) {
    const lab::AlertSpec& alert = random.draw_element(scenario.alerts);
    event_times_s_.assign(3, alert.at_s);  // Repetition is the weight in the draw.
    if (alert.close_s) event_times_s_.insert(event_times_s_.end(), 3, *alert.close_s);
    for (const lab::FlowSpec& flow : scenario.flows) {
      if (!flow.is_attack || flow.destination != alert.destination) continue;
      event_times_s_.insert(event_times_s_.end(), {flow.start_s, flow.stop_s});
      for (const lab::PathSpec& path : flow.paths) paths_.push_back(&path);
    }
  }

  lab::Json draw_fault(std::span<const std::string_view> actions) {
    const std::string_view action = random_.draw_element(actions);
    const double length_s =
        random_.draw_time(0.1, random_.draw_element(std::array{1, 4, 10, 10, 25, 100}));
    const double spread_s = random_.draw_chance(0.5) ? 0.4 : 3;
    double at_s = random_.draw_element(event_times_s_);
    at_s += random_.draw_time(-spread_s, spread_s);
    if (random_.draw_chance(0.25) && at_s - length_s > kEarliestFaultSeconds) at_s -= length_s;
    if (const double latest_s = scenario_.duration_s - 3;
        at_s < kEarliestFaultSeconds || at_s > latest_s) {
      at_s = random_.draw_time(kEarliestFaultSeconds, latest_s);
    }
    event_times_s_.insert(event_times_s_.end(), {at_s, at_s + length_s});
    lab::Json fault = {{"at_s", at_s},
                       {"until_s", at_s + length_s},
                       {"action", action},
                       {"target", draw_target()}};
    if (action == "step_clock") fault["value"] = std::round(random_.draw_uniform(-60000, 60000));
    if (action == "restore_old_disk") fault["snapshot_s"] = random_.draw_time(0, at_s - 0.01);
    if (action == "slow") {
      fault.update({{"value", random_.draw_choice({5, 50, 300})}, {"period_ms", 900}});
    }
    if (action == "hold_mirror" && !fault["target"].get<std::string>().starts_with("probe:")) {
      fault["action"] = "partition";
    }
    return fault;
  }

 private:
  // At least half of the targets are in the victim's network.
  std::string draw_target() {
    const std::vector<lab::Hop>& hops = random_.draw_element(paths_)->hops;
    const lab::Hop& hop = random_.draw_chance(0.5) ? hops.back() : random_.draw_element(hops);
    const std::string& link = random_.draw_chance(0.5) ? hop.inbound_link : hop.outbound_link;
    const size_t choice = random_.draw_index(10);
    if (choice < 4 && scenario_.has_probe(hop.asn, link)) {
      return lab::format_target({hop.asn, Role::kProbe, link});
    }
    if (choice == 4) return lab::format_target({hop.asn, Role::kEnforcer});
    if (choice == 5) return fmt::format("manager:{}", hop.asn.value);
    const size_t replica = random_.draw_index(scenario_.get_network(hop.asn).manager_count);
    return lab::format_target({hop.asn, Role::kManager, std::to_string(replica)});
  }

  const lab::Scenario& scenario_;
  lab::Random& random_;
  std::vector<double> event_times_s_;
  std::vector<const lab::PathSpec*> paths_;
};

}  // namespace

lab::Json draw_focused_faults(const lab::Scenario& scenario, size_t min_count, size_t max_count,
                              lab::Random& random, std::span<const std::string_view> actions) {
  FocusedFaultGenerator generator(scenario, random);
  const size_t fault_count = min_count + random.draw_index(max_count - min_count + 1);
  lab::Json faults = lab::Json::array();
  while (faults.size() < fault_count) faults.push_back(generator.draw_fault(actions));
  return faults;
}

lab::Json draw_early_probe_faults(const lab::Scenario& scenario, lab::Random& random) {
  std::vector<NodeId> probes;
  const auto add_probe = [&](Asn asn, const std::string& link) {
    if (scenario.has_probe(asn, link)) probes.push_back({asn, Role::kProbe, link});
  };
  for (const lab::FlowSpec& flow : scenario.flows) {
    for (const lab::PathSpec& path : flow.paths) {
      add_probe(path.hops.front().asn, path.hops.front().inbound_link);
      add_probe(path.hops.back().asn, path.hops.back().outbound_link);
    }
  }
  lab::Json faults = lab::Json::array();
  for (size_t count = probes.empty() ? 0 : 1 + random.draw_index(3); count > 0; --count) {
    const double at_s = random.draw_time(0, scenario.alerts[0].at_s + 1);
    faults.push_back({{"at_s", at_s},
                      {"until_s", at_s + random.draw_choice({0.2, 1.0, 3.0})},
                      {"action", random.draw_choice({"kill", "pause", "power_loss", "wipe_disk"})},
                      {"target", lab::format_target(random.draw_element(probes))}});
  }
  return faults;
}

}  // namespace bifrost::simulation
