#include <spdlog/spdlog.h>

#include <cmath>
#include <cstdlib>

#include "probe/ceiling_keeper.h"
#include "tests/support/memory_file_system.h"
#include "tests/support/simulated_loop.h"

// Covers the ceilings and the rates of earlier releases. The fuzzer cannot guess a checksum, so its
// input is both a whole file and the payload of a valid one.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  spdlog::set_level(spdlog::level::off);
  const std::string input(to_string_view({data, size}));
  const std::array prefixes = {*parse_prefix("0.0.0.0/0"), *parse_prefix("::/0"),
                               *parse_prefix("198.18.0.0/22"), *parse_prefix("::1")};
  for (const SnapshotFormat& format : {kCeilingFormat, kLegacyRateFormat}) {
    SimulatedLoop loop;
    const auto disk = std::make_shared<MemoryFileSystem>();
    disk->files[fmt::format("0.{}", format.extension)].content = encode_snapshot(format, input);
    disk->files[fmt::format("1.{}", format.extension)].content = input;
    CeilingKeeper keeper(loop, disk);
    keeper.set_protected_prefixes(make_prefix_set(to_address_ranges(std::span(prefixes).first(2))));
    RateTable rates(1);
    for (int second = 0; second < 5; ++second) {
      loop.run_for(1s);
      rates.add_slice({loop.now() - 1s, loop.now()}, nullptr);
      keeper.learn_seconds(wire::DIRECTION_IN, rates);
      keeper.write_if_due();
    }
    for (const Prefix& prefix : prefixes) {
      const auto ceilings = keeper.get_table(wire::DIRECTION_IN).find_ceilings(prefix);
      for (const float pps : ceilings.value_or(VectorRates{})) {
        if (!std::isfinite(pps) || pps < 0) std::abort();
      }
    }
  }
  return 0;
}
