// Measures what limits do for realistic victims at production rates.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_victims_benchmark(CLI::App& app);

}  // namespace bifrost::bench
