// What incidents cost real daemons, net of their idle load.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_cost_benchmark(CLI::App& app);

}  // namespace bifrost::bench
