// `bifrost-bench history`: what a long event log costs a manager.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_history_benchmark(CLI::App& app);

}  // namespace bifrost::bench
