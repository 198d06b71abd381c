// `bifrost-bench capture`: the CPU time per captured packet, the kernel's included.
#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

void add_capture_benchmark(CLI::App& app);

}  // namespace bifrost::bench
