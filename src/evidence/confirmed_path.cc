#include "evidence/confirmed_path.h"

#include <ranges>

namespace bifrost {

std::vector<ConfirmedLink> find_path(const EvidenceWindow& window,
                                     const std::set<DirectedLink>& entries) {
  struct Candidate {
    const LinkObservation* observation = nullptr;
    std::vector<uint64_t> input_hashes;
    std::vector<uint64_t> entering_hashes;
    std::map<Asn, size_t> ixp_peer_counts;
  };
  std::map<DirectedLink, Candidate> candidates;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    std::vector<bool> is_selected(round.result->get_sample_count());
    for (const auto& [key, attribution] : round.attributions) {
      if (!entries.contains(key.link) || key.kind == EntryKind::kAdjacent) continue;
      for (const uint32_t sample : attribution.samples) {
        is_selected[sample] = true;
        if (key.kind <= EntryKind::kReentry && key.link.direction == wire::DIRECTION_IN)
          candidates[key.link].entering_hashes.push_back(round.result->get_input_hashes()[sample]);
      }
    }
    for (const auto& [link, peers] : round.ixp_peers) {
      for (const auto& [peer, samples] : peers) {
        const size_t count =
            std::ranges::count_if(samples, [&](uint32_t sample) { return is_selected[sample]; });
        if (count > 0) candidates[link].ixp_peer_counts[peer] += count;
      }
    }
    for (const MemberObservation& member : round.result->get_members() | std::views::values) {
      for (const LinkObservation& link : member.links) {
        if (link.matched_samples.empty()) continue;
        Candidate& candidate = candidates[link.link];
        candidate.observation = &link;
        for (const uint32_t sample : link.matched_samples) {
          if (!is_selected[sample]) continue;
          candidate.input_hashes.push_back(round.result->get_input_hashes()[sample]);
        }
      }
    }
  }
  const LinkConfirmer confirmer(window, {});
  std::vector<ConfirmedLink> path;
  for (const auto& [link, candidate] : candidates) {
    const auto confirmation = confirmer.confirm_link(link, candidate.input_hashes);
    if (!confirmation) continue;
    const LinkObservation& latest = *candidate.observation;
    path.push_back({std::make_unique<LinkObservation>(LinkObservation{.link = link,
                                                                      .kind = latest.kind,
                                                                      .peer_asn = latest.peer_asn,
                                                                      .rates = latest.rates}),
                    *confirmation});
    LinkObservation& confirmed = *path.back().observation;
    if (confirmer.confirm_link(link, candidate.entering_hashes)) {
      if (confirmed.kind == wire::LINK_KIND_MEMBER) confirmed.kind = wire::LINK_KIND_EXTERNAL;
      confirmed.peer_asn = {};
    } else if (!candidate.ixp_peer_counts.empty()) {
      const auto get_count = [](const auto& element) { return element.second; };
      confirmed.peer_asn =
          std::ranges::max_element(candidate.ixp_peer_counts, {}, get_count)->first;
    }
  }
  return path;
}

}  // namespace bifrost
