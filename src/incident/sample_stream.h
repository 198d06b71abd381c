// The samples of one source. Sources differ in their weights and in who chose them, so each has its
// own tally and its own schedule of rounds.
#pragma once

#include "incident/entry_table.h"
#include "incident/round_schedule.h"

namespace bifrost {

struct SampleStream {
  struct Batch {
    WeightedSamples samples;
    Duration sampled_duration{};  // Zero if the weights are only relative.
  };

  SampleSource source;
  RoundSchedule schedule;
  Tally tally{};
  bool has_new_evidence = false;
  // Samples have been requested. The other streams' rounds do not wait for them.
  bool is_collecting = false;
  std::optional<Batch> unsent_batch;
};

}  // namespace bifrost
