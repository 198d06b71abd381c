#include "evidence/lost_samples.h"

#include <algorithm>
#include <cmath>

#include "packet/traffic_filter.h"
#include "profile/labels.h"

namespace bifrost {
namespace {

struct LossyEntry {
  Attribution* attribution = nullptr;
  double loss_per_match = 0;
};

// The lost samples of one class of packets, and how many its matches predict.
struct ClassLoss {
  size_t lost_count = 0;
  double expected_count = 0;
  double variance = 0;

  bool exceeds_bound(double max_loss_per_match) const {
    constexpr double kMaxHashImbalance = 1.5;
    // Traffic of many flows has this many losses per expected one before its first match with a
    // probability of at most 2^-8.
    constexpr double kMaxLossRun = 8;
    return double(lost_count) > kMaxHashImbalance * expected_count + 4 * std::sqrt(variance) +
                                    kMaxLossRun * max_loss_per_match;
  }
};

// Moves each class of at least `min_count` samples that exceeds its bound from `lost_samples` to
// `unexplained_samples`. `get_class` maps a DigestInput to a map key.
void move_unexplained_samples(const RoundResult& round, std::span<const LossyEntry> entries,
                              const auto& get_class, size_t min_count,
                              std::vector<uint32_t>& lost_samples,
                              std::vector<uint32_t>& unexplained_samples) {
  const auto classify_sample = [&](uint32_t sample) {
    return std::invoke(get_class, round.get_samples().samples[sample].input);
  };
  std::map<decltype(classify_sample(0)), ClassLoss> losses;
  for (const uint32_t sample : lost_samples) ++losses[classify_sample(sample)].lost_count;
  double max_loss_per_match = 1;
  for (const auto& [attribution, loss_per_match] : entries) {
    max_loss_per_match = std::max(max_loss_per_match, loss_per_match);
    for (const uint32_t sample : attribution->samples) {
      const auto loss = losses.find(classify_sample(sample));
      if (loss == losses.end()) continue;
      loss->second.expected_count += loss_per_match;
      loss->second.variance += loss_per_match * (1 + loss_per_match);
    }
  }
  const auto unexplained = std::ranges::partition(lost_samples, [&](uint32_t sample) {
    const ClassLoss& loss = losses.at(classify_sample(sample));
    return loss.lost_count < min_count || !loss.exceeds_bound(max_loss_per_match);
  });
  std::ranges::copy(unexplained, std::back_inserter(unexplained_samples));
  lost_samples.erase(unexplained.begin(), unexplained.end());
}

bool has_missing_entry_probe(const MemberObservation& member) {
  return std::ranges::any_of(member.links, [](const LinkObservation& link) {
    return link.is_edge() && link.is_inbound() && link.has_missing_probe();
  });
}

}  // namespace

std::vector<uint32_t> distribute_lost_samples(const RoundResult& round, Asn asn,
                                              std::vector<uint32_t> lost_samples,
                                              std::map<EntryKey, Attribution>& attributions) {
  std::vector<LossyEntry> entries;
  double expected_count = 0;
  for (auto& [key, attribution] : attributions) {
    if (key.link.asn != asn || key.kind != EntryKind::kIngress ||
        key.link.direction != wire::DIRECTION_IN)
      continue;
    const double fraction = round.find_link(key.link)->partial_loss_fraction;
    entries.push_back({&attribution, fraction / (1 - fraction)});
    expected_count += entries.back().loss_per_match * double(attribution.samples.size());
  }
  std::vector<uint32_t> unexplained_samples;
  if (has_missing_entry_probe(*round.find_member(asn))) {
    if (expected_count == 0) return lost_samples;
    // Every LAG hash keeps a flow on one member. Sources under 1% of the samples average out.
    move_unexplained_samples(round, entries, &DigestInput::get_source,
                             std::max(kMinGroupSampleCount, round.get_sample_count() / 100),
                             lost_samples, unexplained_samples);
    move_unexplained_samples(round, entries, get_vector_mask, 0, lost_samples, unexplained_samples);
  }
  if (expected_count == 0) return {};
  for (const auto& [attribution, loss_per_match] : entries)
    attribution->weight_factor += loss_per_match * double(lost_samples.size()) / expected_count;
  return unexplained_samples;
}

}  // namespace bifrost
