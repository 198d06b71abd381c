// Clients that upload captures to POST /v1/traces and check every result.
#pragma once

#include "bench/trace_traffic.h"
#include "lab/report/report.h"

namespace bifrost::bench {

struct TraceLoad {
  Duration duration{};
  size_t client_count = 1;
  size_t packets_per_request = 1;
  // Requests start on this schedule. Absent: each client sends when its last request has ended.
  std::optional<double> requests_per_s;
  bool uses_one_manager = false;  // Otherwise Zipf victims, and any of their replicas.
  std::string target = "/v1/traces";
};

struct TraceLoadResult : TraceTally {
  double elapsed_s = 0;  // Until the last response.
  uint64_t request_count = 0;
  uint64_t busy_count = 0;
  uint64_t error_count = 0;
  std::vector<double> latencies_s;  // Of the results.

  double get_latency_s(double quantile) const {
    return lab::compute_quantile(latencies_s, quantile).value_or(0);
  }
};

TraceLoadResult run_trace_load(const TraceTraffic& traffic, const lab::Json& cluster,
                               const TraceLoad& load);

}  // namespace bifrost::bench
