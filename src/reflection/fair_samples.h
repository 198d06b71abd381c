// Merges the samples of several links or members, so that a small flood keeps all of its samples
// beside a large one.
#pragma once

#include "evidence/sample_set.h"

namespace bifrost {

// Appends up to `max_count` samples of `parts` that `merged` lacks, and widens its errors.
inline void merge_samples_fairly(std::vector<SampleSet> parts, size_t max_count,
                                 SampleSet& merged) {
  std::ranges::stable_sort(parts, {}, [](const SampleSet& part) { return part.samples.size(); });
  for (size_t index = 0; index < parts.size(); ++index) {
    if (parts[index].samples.empty()) continue;
    const std::vector<Sample> selected =
        select_evenly(merged.select_new_inputs(std::move(parts[index].samples)),
                      max_count / (parts.size() - index));
    max_count -= selected.size();
    merged.samples.insert(merged.samples.end(), selected.begin(), selected.end());
    merged.widen_errors(parts[index]);
  }
}

}  // namespace bifrost
