#include "incident/planning/link_loads.h"

#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {

double get_earlier_peak_pps(std::optional<double> ceiling_pps) {
  return std::max(0.0, ceiling_pps.value_or(0) - kCeilingMarginPps) / 2;
}

double LinkLoad::get_growth() const {
  return (unproven_pps + proven_pps) / std::max(1.0, get_earlier_peak_pps(ceiling_pps));
}

double find_common_growth(const LinkLoads& loads, double peak_pps) {
  // Rerouting may have taken the clients from a small link.
  constexpr double kMaxIgnoredFraction = 0.05;
  std::multimap<double, double> peaks_by_growth;
  double total_peak_pps = 0;
  for (const LinkLoad& load : loads | std::views::values) {
    const double link_peak_pps = get_earlier_peak_pps(load.ceiling_pps);
    peaks_by_growth.emplace(load.get_growth(), link_peak_pps);
    total_peak_pps += link_peak_pps;
  }
  if (peak_pps > total_peak_pps)
    peaks_by_growth.emplace(0, peak_pps - std::exchange(total_peak_pps, peak_pps));
  double ignored_pps = 0;
  for (const auto& [growth, link_peak_pps] : peaks_by_growth) {
    ignored_pps += link_peak_pps;
    if (ignored_pps > kMaxIgnoredFraction * total_peak_pps) return std::max(1.0, growth);
  }
  return 1;
}

double measure_client_growth(const LinkLoads& loads) {
  double pps = 0;
  double peak_pps = 0;
  for (const LinkLoad& load : loads | std::views::values) {
    if (load.needs_rule) continue;
    pps += load.unproven_pps + load.proven_pps;
    peak_pps += std::max(load.ceiling_pps / 2, 1.0);
  }
  return pps > peak_pps ? pps / peak_pps : 1;
}

double sum_capped_pps(const LinkLoads& loads, double max_growth) {
  double pps = 0;
  for (const LinkLoad& load : loads | std::views::values) {
    // No rule passes less than the ceiling.
    const double max_pps = std::max(
        load.ceiling_pps, max_growth * std::max(1.0, get_earlier_peak_pps(load.ceiling_pps)));
    pps += std::clamp(max_pps - load.proven_pps, 0.0, load.unproven_pps);
  }
  return pps;
}

double sum_ceiling_excess_pps(const LinkLoads& loads, double available_pps) {
  std::multimap<double, const LinkLoad*> limited;  // The first reaches its ceiling first.
  double total_pps = 0;
  for (const LinkLoad& load : loads | std::views::values) {
    if (!load.needs_rule) continue;
    limited.emplace(load.unproven_pps / std::max(1.0, load.ceiling_pps), &load);
    total_pps += load.unproven_pps;
  }
  double remaining_pps = available_pps;
  double shared_pps = total_pps;
  for (const LinkLoad* load : limited | std::views::values) {
    const double min_pps =
        std::clamp(load->ceiling_pps - load->proven_pps, 0.0, load->unproven_pps);
    if (min_pps * shared_pps <= remaining_pps * load->unproven_pps) {
      return available_pps - remaining_pps * total_pps / std::max(1.0, shared_pps);
    }
    remaining_pps -= min_pps;
    shared_pps -= load->unproven_pps;
  }
  return limited.empty() ? 0 : available_pps;
}

}  // namespace bifrost
