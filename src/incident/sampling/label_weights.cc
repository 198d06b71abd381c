#include "incident/sampling/label_weights.h"

#include <ranges>

namespace bifrost {

LinkLabelWeights measure_label_weights(const EvidenceWindow& window,
                                       std::span<const TrafficGroup> groups) {
  std::vector<const WeightedSamples*> batches;
  bool has_labels = false;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    batches.push_back(&round.result->get_samples());
    has_labels |= std::ranges::any_of(batches.back()->details, [](const SampleDetail& detail) {
      return detail.flow != FlowLabel::kUnknown || detail.answered_weight > 0;
    });
  }
  if (!has_labels) return {};
  const double pps_per_packet = get_pps_per_packet(batches);
  const double scale = pps_per_packet > 0 ? pps_per_packet : 1;
  std::map<std::pair<DirectedLink, size_t>, LabelWeights> sums;
  for (const EvidenceWindow::Round& round : window.get_rounds()) {
    const WeightedSamples& samples = round.result->get_samples();
    std::vector<std::optional<size_t>> group_indexes;
    for (size_t index = 0; index < samples.samples.size(); ++index) {
      ObservedPacket packet = samples.get_packet(index);
      packet.flow = FlowLabel::kUnknown;
      group_indexes.push_back(find_group(groups, packet));
    }
    for (const MemberObservation& member : round.result->get_members() | std::views::values) {
      for (const LinkObservation& link : member.links) {
        for (const uint32_t index : link.matched_samples) {
          if (!group_indexes[index]) continue;
          const SampleDetail& detail = samples.details[index];
          const double weight = detail.weight * scale;
          LabelWeights& sum = sums[{link.link, *group_indexes[index]}];
          (detail.flow == FlowLabel::kProven ? sum.proven : sum.unproven) += weight;
          if (detail.flow == FlowLabel::kAnswered) sum.answered += weight;
          sum.answered += detail.answered_weight * scale;
          if (detail.flow == FlowLabel::kFailed) sum.failed += detail.uniform_weight * scale;
        }
      }
    }
  }
  LinkLabelWeights weights;
  for (const auto& [key, sum] : sums) {
    if (sum.proven + sum.answered + sum.failed > 0)
      weights[{key.first, groups[key.second].filter}] = sum;
  }
  return weights;
}

}  // namespace bifrost
