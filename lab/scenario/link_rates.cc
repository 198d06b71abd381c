#include "lab/scenario/link_rates.h"

#include <algorithm>

#include "lab/scenario/random.h"

namespace bifrost::lab {
namespace {

// Includes retransmissions, answers and ACKs.
double compute_peak_rate(const Scenario& scenario, const FlowSpec& flow) {
  if (flow.has_clients()) return flow.pps * (1 + kRetransmissionDelaysSeconds.size());
  if (flow.vector != wire::VECTOR_TCP_SYN) {
    return flow.pps * (flow.replies || flow.is_solicited ? 2 : 1);
  }
  return flow.pps * (flow.retransmits ? 2 : 1) + std::min(flow.pps, scenario.victim_answer_pps);
}

}  // namespace

std::vector<double> compute_background_rates(const Scenario& scenario) {
  std::vector<double> rates =
      compute_zipf_shares(scenario.links.size(), scenario.background_zipf_exponent);
  std::ranges::shuffle(rates, Random(scenario.seed));
  for (double& rate : rates) rate *= scenario.background_mean_pps * rates.size();
  return rates;
}

std::vector<double> compute_peak_rates(const Scenario& scenario) {
  std::vector<double> rates = compute_background_rates(scenario);
  const auto add_rate = [&](const std::string& link, double pps) {
    if (link.empty()) return;
    // A member link appears in two consecutive hops.
    rates[scenario.link_indexes.at(link)] += pps / scenario.get_link(link).ends.size();
  };
  for (const FlowSpec& flow : scenario.flows) {
    const double pps = compute_peak_rate(scenario, flow);
    for (const PathSpec& path : flow.paths) {
      for (const Hop& hop : path.hops) {
        add_rate(hop.inbound_link, pps * path.share);
        add_rate(hop.outbound_link, pps * path.share);
      }
    }
  }
  return rates;
}

}  // namespace bifrost::lab
