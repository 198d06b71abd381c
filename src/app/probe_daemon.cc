#include "app/daemon_commands.h"
#include "app/node_runtime.h"
#include "app/probe_process.h"

namespace bifrost {

Result<> run_probe(const std::filesystem::path& config_path) {
  const auto read_config = [&] { return read_toml_file(config_path).and_then(read_probe_config); };
  BIFROST_ASSIGN(const ProbeConfig config, read_config());
  BIFROST_ASSIGN(const auto runtime, NodeRuntime::create(config.node));
  BIFROST_ASSIGN(const auto process,
                 ProbeProcess::start(runtime->get_loop(), runtime->get_transport(), config));
  runtime->add_health_check([&] { return process->check_inputs(); });
  runtime->add_settings_reloader("[[links]] and [[inputs]]", [&] {
    return read_config().and_then(std::bind_front(&ProbeProcess::reload_links, process.get()));
  });
  runtime->run();
  return {};
}

}  // namespace bifrost
