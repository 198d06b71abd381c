// Goodput, busy answers and lapsed leases when incidents exceed the managers' CPU time.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_overload_benchmark(CLI::App& app);

}  // namespace bifrost::bench
