#pragma once

#include "bench/benchmark.h"

namespace bifrost::bench {

// Real TCP clients behind a flooded link, without and with Bifrost's limits.
void add_clients_benchmark(CLI::App& app);

}  // namespace bifrost::bench
