// Logs, at the debug level, the observations behind each round's labels and verdicts. The findings
// show only the result, which does not say why an entry is missing.
#pragma once

#include "incident/planning/assessment.h"

namespace bifrost {

// Call after `stream` has labelled `samples`. `is_traced` is false if no round follows.
void log_groups(const IncidentSettings& settings, const SampleStream& stream,
                const WeightedSamples& samples, bool is_traced, TimePoint now);

void log_assessment(const IncidentSettings& settings, const EntryKey& entry,
                    const Assessment& assessment);

}  // namespace bifrost
