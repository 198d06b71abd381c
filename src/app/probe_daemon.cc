#include "app/daemon_commands.h"
#include "app/node_runtime.h"
#include "app/probe_config.h"
#include "app/probe_inputs.h"

namespace bifrost {

Result<> run_probe(const std::filesystem::path& config_path) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(config_path));
  BIFROST_ASSIGN(ProbeConfig config, read_probe_config(root));
  BIFROST_ASSIGN(const auto runtime, NodeRuntime::create(config.node));
  AsioLoop& loop = runtime->get_loop();

  BIFROST_ASSIGN(config.store.boot_id, read_boot_id());
  BIFROST_ASSIGN(auto file_system, open_file_system(config.node.data_directory / "segments"));
  const TimePoint start_time = loop.now();
  BIFROST_ASSIGN(const auto store, DigestStore::open(loop, file_system, config.store));
  BIFROST_ASSIGN(config.service.rate_file_system,
                 open_file_system(config.node.data_directory / "rates"));
  config.service.add_input_problems = std::bind_front(add_input_problems, config.inputs);
  ProbeService service(loop, runtime->get_transport(), *store, config.service);
  runtime->add_health_check([&service] { return service.check_inputs(); });

  ProbeInputs inputs(loop, service.get_recorders(), config.node.data_directory);
  for (const InputConfig& input : config.inputs) BIFROST_TRY(inputs.start_input(input));
  // The store's own gap ends when it is open, and each input's begins when that is created.
  for (const Direction direction : kDirections) {
    store->add_gap(direction, {wire::GAP_REASON_NOT_RECORDING, start_time, loop.now()});
  }
  runtime->run();
  return {};
}

}  // namespace bifrost
