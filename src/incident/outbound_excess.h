// An outbound link carries its own traffic, which entered on its member's unprobed links, and
// transit. Both come in the kinds of EntryKind; to a candidate of one kind, the others are transit.
// The link's rate shows only their sum, so a candidate needs a count of its own packets:
//
// - The delivered rate counts them at the victim. It stands unless the rate balance refutes it.
// - A concurrent rate is their part of the link's count. The samples may lack transit that was
//   dropped further downstream, so it stands only if the rate balance of its interval confirms it.
#pragma once

#include "evidence/flood_test.h"
#include "incident/entry.h"

namespace bifrost {

enum class TransitResult {
  kOwnTraffic,
  kPossibleTransit,
  kDeferred,  // Further samples may decide.
};

struct FloodTestInput {
  const ConfirmedEntry& entry;
  const wire::RateReport& rates;
  std::optional<LinkBaseline> baseline;
  FloodProfile profile;
};

// `transit_baseline_pps` bounds the link's legitimate transit. `round` started at `time` and
// contains `input.rates`.
std::pair<ExcessMeasurement, TransitResult> measure_outbound_excess(const FloodTestInput& input,
                                                                    double transit_baseline_pps,
                                                                    const EntryMap& entries,
                                                                    const RoundResult& round,
                                                                    TimePoint time);

}  // namespace bifrost
