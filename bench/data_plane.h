#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

// Packets per second that one core drops with each kernel back end.
void add_data_plane_benchmark(CLI::App& app);

}  // namespace bifrost::bench
