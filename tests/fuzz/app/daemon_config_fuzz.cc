#include <cstdlib>

#include "app/enforcer_config.h"
#include "app/manager_config.h"
#include "app/probe_config.h"

// Every error must name the file.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  const auto check_reader = [&](auto read_config) {
    const auto config = parse_toml(to_string_view({data, size}), "node.toml").and_then(read_config);
    if (!config && !config.error().message.starts_with("node.toml")) std::abort();
  };
  check_reader(parse_manager_config);
  check_reader(read_probe_config);
  check_reader(read_enforcer_config);
  return 0;
}
