// The main job while a flood congests the managers' own traffic.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_congestion_benchmark(CLI::App& app);

}  // namespace bifrost::bench
