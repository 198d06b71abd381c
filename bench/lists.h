// `bifrost-bench lists`: the time of the API's lists and timelines with many stored incidents.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_lists_benchmark(CLI::App& app);

}  // namespace bifrost::bench
