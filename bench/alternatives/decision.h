#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_decision_benchmark(CLI::App& app);

}  // namespace bifrost::bench
