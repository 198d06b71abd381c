#include "evidence/repeat_index.h"

#include <algorithm>

#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

// False matches in a second bucket make fewer of a link's samples look repeated.
constexpr size_t kMinRepeatedSampleCount = 3;
constexpr double kMinRepeatedFraction = 0.01;

// Returns the vector masks whose samples on `link` clearly repeat less often than its others.
std::set<uint16_t> list_unique_vectors(const RoundResult& round, const LinkObservation& link,
                                       double repeated_fraction) {
  constexpr double kMinExpectedCount = 16;
  struct Counts {
    double sample_count = 0;
    size_t repeated_count = 0;
  };
  std::map<uint16_t, Counts> counts_by_mask;
  for (const uint32_t sample : link.matched_samples) {
    Counts& counts = counts_by_mask[get_vector_mask(round.get_samples().samples[sample].input)];
    ++counts.sample_count;
    counts.repeated_count += round.is_repeated(sample);
  }
  std::set<uint16_t> masks;
  for (const auto& [mask, counts] : counts_by_mask) {
    if (counts.repeated_count < kMinRepeatedSampleCount &&
        counts.sample_count * repeated_fraction >= kMinExpectedCount)
      masks.insert(mask);
  }
  return masks;
}

}  // namespace

RepeatIndex::RepeatIndex(const RoundResult& round) {
  for (uint32_t sample = 0; sample < round.get_sample_count(); ++sample) {
    may_be_repeated_.push_back(round.is_repeated(sample));
  }
  for (const auto& [asn, member] : round.get_members()) {
    for (const LinkObservation& link : member.links) {
      const size_t repeated_count = std::ranges::count_if(
          link.matched_samples, [&](uint32_t sample) { return round.is_repeated(sample); });
      repeated_counts_[&link] = repeated_count;
      if (repeated_count < kMinRepeatedSampleCount ||
          repeated_count < kMinRepeatedFraction * link.matched_samples.size()) {
        continue;
      }
      receivers_.insert(link.is_inbound() ? asn : link.peer_asn);
      const std::set<uint16_t> unique_masks = list_unique_vectors(
          round, link, static_cast<double>(repeated_count) / link.matched_samples.size());
      for (const uint32_t sample : link.matched_samples) {
        if (unique_masks.empty() ||
            !unique_masks.contains(get_vector_mask(round.get_samples().samples[sample].input)))
          may_be_repeated_[sample] = true;
      }
    }
  }
}

}  // namespace bifrost
