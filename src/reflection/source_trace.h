// An operator's one-off trace of the packets from an own source to one UDP port. It orders nothing.
#pragma once

#include "evidence/link_confirmer.h"
#include "reflection/request_round.h"

namespace bifrost {

struct SourceTraceEntry {
  wire::Reflection::Entry link;  // Without a rule, a risk and an action.
  // Its samples, by what the local member's digests say.
  size_t unsent_count = 0;
  size_t sent_count = 0;
  size_t unknown_count = 0;
  google::protobuf::RepeatedPtrField<std::string> sample_inputs;
};

struct SourceTrace {
  std::vector<SourceTraceEntry> entries;  // By decreasing rate.
  std::vector<UnreachedMember> unreached;
  size_t sample_count = 0;
};

// Samples the source-keyed `filter` at every member for about a second. `on_done` runs once, never
// during the call.
void run_source_trace(const DriverEnvironment& environment, const TrafficFilter& filter,
                      std::function<void(SourceTrace)> on_done);

}  // namespace bifrost
