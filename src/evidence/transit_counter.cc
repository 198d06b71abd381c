#include "evidence/transit_counter.h"

#include <ranges>

namespace bifrost {
namespace {

// A fallback also stands for the boundaries behind it.
bool is_transit(const EntryKey* start, const LinkObservation& link) {
  return start != nullptr && start->link != link.link &&
         (start->kind == EntryKind::kIngress || !link.is_inbound());
}

}  // namespace

void TransitCounter::add_round(const EvidenceWindow::Round& round,
                               std::span<const std::optional<size_t>> group_indexes) {
  std::vector<const EntryKey*> starts(round.result->get_sample_count());
  for (const auto& [key, attribution] : round.attributions) {
    if (key.kind != EntryKind::kIngress && key.kind != EntryKind::kBoundary) continue;
    for (const uint32_t sample : attribution.samples) starts[sample] = &key;
  }
  for (const MemberObservation& member : round.result->get_members() | std::views::values) {
    for (const LinkObservation& link : member.links) {
      if (!link.has_transit() || link.matched_samples.empty()) continue;
      std::vector<Counts>& counts = counts_.try_emplace(link.link, groups_.size()).first->second;
      // Identical packets have several first entries, of which `starts` keeps only the last.
      const auto ingress = round.attributions.find({link.link, EntryKind::kIngress});
      const auto enters_on_link = [&](uint32_t sample) {
        return ingress != round.attributions.end() &&
               std::ranges::binary_search(ingress->second.samples, sample);
      };
      for (const uint32_t sample : link.matched_samples) {
        const std::optional<size_t> group_index = group_indexes[sample];
        if (!group_index) continue;
        ++counts[*group_index].matched_count;
        if (is_transit(starts[sample], link) && !enters_on_link(sample))
          ++counts[*group_index].transit_count;
      }
    }
  }
}

OwnFractions TransitCounter::get_own_fractions() const {
  OwnFractions fractions;
  for (const auto& [link, counts] : counts_) {
    for (size_t index = 0; index < counts.size(); ++index) {
      if (counts[index].matched_count < kMinGroupSampleCount) continue;
      fractions[{link, groups_[index].filter}] =
          1 - counts[index].transit_count / counts[index].matched_count;
    }
  }
  return fractions;
}

}  // namespace bifrost
