// Runs frames through a complete ProbeService on one thread and in simulated time: parsing,
// hashing, staging, the rate table, sealing, checksums and record encoding. Only the system calls
// of capture and of the disk are left out.
#pragma once

#include "bench/ingest_traffic.h"
#include "common/result.h"
#include "digest/keyed_hash.h"

namespace bifrost::bench {

enum class ProbeRole {
  kTransit,
  kWatching,  // Also counts the flood exactly, as every probe on its path does during an incident.
  kVictim,    // Also keeps samples of it, and the victim answers one SYN in 10,000.
  kHosting,   // Half of the other traffic goes to the member's own prefixes.
};

struct PipelineOptions {
  ProbeRole role = ProbeRole::kTransit;
  HashImplementation hash_implementation = detect_hash_implementation();
  bool warms_free_pages = true;
};

struct IngestResult {
  double mpps = 0;  // Per second of CPU time.
  double bits_per_packet = 0;
  double false_match_rate = 0;  // Per bucket.
};

// Fails if a recorded packet is not found or a gap is reported.
Result<IngestResult> run_probe_pipeline(const TrafficProfile& profile,
                                        const PipelineOptions& options, uint64_t seed);

}  // namespace bifrost::bench
