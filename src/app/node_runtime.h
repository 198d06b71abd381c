// What every daemon needs around its state machines: logging, the data directory lock, the loop,
// the transport, signals and the /metrics and /healthz listener. Create it before the objects that
// use its loop, so that it is destroyed after them.
#pragma once

#include <functional>
#include <memory>

#include "app/node_config.h"
#include "rpc/asio_loop.h"
#include "rpc/tls_transport.h"

namespace bifrost {

class NodeRuntime {
 public:
  static Result<std::unique_ptr<NodeRuntime>> create(const NodeConfig& config);
  ~NodeRuntime();

  AsioLoop& get_loop();
  TlsTransport& get_transport();

  // `handler` runs on SIGHUP, after the TLS files have been reloaded.
  void add_reload_handler(std::function<void()> handler);
  // The same for a handler that applies `settings`. Its failure is logged, counted and listed.
  void add_settings_reloader(std::string settings, std::function<Result<>()> reload);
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
