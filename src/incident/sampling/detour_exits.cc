#include "incident/sampling/detour_exits.h"

#include <algorithm>
#include <ranges>

#include "profile/labels.h"

namespace bifrost {
namespace {

using ExitSamples = std::map<DirectedLink, std::vector<uint32_t>>;

// Returns, by sample, whether it passed `port` on its way to another member.
std::vector<bool> list_ixp_crossings(const EvidenceWindow::Round& round, const DirectedLink& port) {
  std::vector<bool> has_crossed(round.result->get_sample_count());
  const auto peers = round.ixp_peers.find(port);
  if (peers == round.ixp_peers.end()) return has_crossed;
  for (const uint32_t sample : peers->second | std::views::values | std::views::join)
    has_crossed[sample] = true;
  return has_crossed;
}

ExitSamples list_exit_samples(const EvidenceWindow::Round& round) {
  ExitSamples exits;
  for (const auto& [asn, member] : round.result->get_members()) {
    if (!member.has_unprobed_edge_links) continue;
    auto links = member.links | std::views::filter([](const LinkObservation& link) {
                   return link.is_edge() && !link.is_inbound();
                 });
    for (const LinkObservation& link : links) {
      const std::vector<bool> has_crossed = list_ixp_crossings(round, link.link);
      for (const uint32_t sample : link.matched_samples) {
        if (has_crossed[sample]) continue;
        const auto is_other_exit = [&](const LinkObservation& other) {
          return &other != &link && std::ranges::binary_search(other.matched_samples, sample);
        };
        if (asn != round.result->get_origin() || std::ranges::any_of(links, is_other_exit))
          exits[link.link].push_back(sample);
      }
    }
  }
  return exits;
}

}  // namespace

DetourExits find_detour_exits(const EvidenceWindow& window) {
  DetourExits detours;
  std::map<DirectedLink, double> sample_counts;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    const ExitSamples exits = list_exit_samples(round);
    for (const auto& [key, attribution] : round.attributions) {
      if (key.kind != EntryKind::kIngress || key.link.direction != wire::DIRECTION_IN) continue;
      sample_counts[key.link] += static_cast<double>(attribution.samples.size());
      for (const auto& [exit, samples] : exits) {
        std::vector<uint32_t> common;
        std::ranges::set_intersection(attribution.samples, samples, std::back_inserter(common));
        if (!common.empty()) detours[key.link][exit] += static_cast<double>(common.size());
      }
    }
  }
  for (auto& [entry, exits] : detours) {
    std::erase_if(exits, [](const auto& each) { return each.second < kMinGroupSampleCount; });
    for (double& count : exits | std::views::values) count /= sample_counts[entry];
  }
  std::erase_if(detours, [](const auto& each) { return each.second.empty(); });
  return detours;
}

}  // namespace bifrost
