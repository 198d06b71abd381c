#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_pruning_benchmark(CLI::App& app);

}  // namespace bifrost::bench
