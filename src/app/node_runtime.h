// What every daemon needs around its state machines: logging, the data directory lock, the loop,
// the transport, signals and the /metrics and /healthz listener. Create it before the objects that
// use its loop, so that it is destroyed after them.
#pragma once

#include <functional>
#include <memory>

#include "app/node_config.h"
#include "app/pending_restart.h"
#include "rpc/asio_loop.h"
#include "rpc/tls_transport.h"

namespace bifrost {

class NodeRuntime {
 public:
  using ReloadCallback = std::function<void(const Result<>&)>;

  static Result<std::unique_ptr<NodeRuntime>> create(const NodeConfig& config);
  ~NodeRuntime();

  AsioLoop& get_loop();
  TlsTransport& get_transport();

  // `handler` runs on SIGHUP, after the TLS files have been reloaded.
  void add_reload_handler(std::function<void()> handler);
  // The same for a handler that applies `settings`. Its failure is logged, counted and listed.
  void add_settings_reloader(std::string settings, std::function<Result<>()> reload);
  // The same for a `reload` that calls its argument when it has finished.
  void add_asynchronous_reloader(std::string settings, std::function<void(ReloadCallback)> reload);
  // After a reload, `setting` is reported as pending a restart if `is_changed` returns true.
  void add_restart_check(std::string setting, std::function<bool()> is_changed);
  // The same for the content of a `file` that only the start reads. It may be empty.
  void add_restart_file(const std::string& setting, const std::filesystem::path& file);
  // /healthz answers 503 with the message of the first check that fails.
  void add_health_check(std::function<Result<>()> check);

  // Returns after SIGTERM or SIGINT.
  void run();

 private:
  struct State;
  explicit NodeRuntime(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace bifrost
