#include "evidence/repeat_index.h"

#include <algorithm>

namespace bifrost {
namespace {

// False matches in a second bucket make fewer of a link's samples look repeated.
constexpr size_t kMinRepeatedSampleCount = 3;
constexpr double kMinRepeatedFraction = 0.01;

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
      for (const uint32_t sample : link.matched_samples) may_be_repeated_[sample] = true;
    }
  }
}

}  // namespace bifrost
