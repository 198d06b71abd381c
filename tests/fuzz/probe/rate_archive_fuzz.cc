#include <spdlog/spdlog.h>

#include <cmath>
#include <cstdlib>

#include "probe/rate_archive.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/simulated_loop.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  spdlog::set_level(spdlog::level::off);
  SimulatedLoop loop;
  const auto disk = std::make_shared<MemoryFileSystem>();
  disk->files["0.rates"].content = to_string_view({data, size});
  // The fuzzer cannot guess a checksum, so its input is also stored as a valid, recent file.
  if (wire::StoredRates rates; rates.ParseFromArray(data, static_cast<int>(size))) {
    rates.set_write_unix_ms(to_unix_ms(loop.wall_now()));
    disk->files["1.rates"].content = encode_rate_file(rates);
  }
  for (const double pps : RateArchive(loop, disk).get_earlier_history({}, wire::DIRECTION_IN)) {
    if (!std::isfinite(pps) || pps < 0) std::abort();
  }
  return 0;
}
