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
  bool needs_restart = false;
  runtime->add_asynchronous_reloader("[[links]] and [[inputs]]", [&](const auto& on_done) {
    Result<ProbeConfig> reloaded = read_config();
    if (!reloaded) return on_done(tl::unexpected(reloaded.error()));
    needs_restart = !process->check_reloadable(*reloaded);
    process->reload_links(std::move(*reloaded), on_done);
  });
  runtime->add_restart_check("[[links]] or [[inputs]]", [&] { return needs_restart; });
  runtime->run();
  return {};
}

}  // namespace bifrost
