// Finds the first vector of an alert that names none. A wrong one delays the limits, so each source
// is used only where it shows the flood rather than legitimate traffic.
#pragma once

#include <optional>

#include "incident/flood_profiler.h"
#include "incident/offered_sample_queue.h"
#include "incident/query_round.h"
#include "incident/victim_monitor.h"

namespace bifrost {

// For samples that give no rate. Ignores those from before the onset.
std::optional<Vector> infer_vector_from_unweighted_samples(const FloodProfiler& profiler,
                                                           const SampleSet& offered);

// Uses the samples of `measurement` if the flood reaches the victim's probes, and `offered_samples`
// if it bypasses them.
std::optional<Vector> infer_vector_from_samples(const FloodProfiler& profiler,
                                                const Measurement& measurement,
                                                const OfferedSampleQueue& offered_samples);

// The limits of a duplicate or lost incident hide the flood from the victim. Returns the vector of
// the reported leases that overlap `destination` and drop the most traffic.
std::optional<Vector> infer_vector_from_leases(const RoundOutcome& outcome,
                                               const Prefix& destination);

}  // namespace bifrost
