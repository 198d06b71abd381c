#include "app/node_runtime.h"

#include <malloc.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>

#include "app/node_logging.h"
#include "common/files.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "http/http_server.h"

namespace bifrost {
namespace {

// The usual soft limit of 1,024 is too low for a manager with many neighbors and API clients.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

struct NodeRuntime::State {
  NodeConfig config;
  FileDescriptor directory_lock;
  AsioLoop loop;
  std::unique_ptr<TlsTransport> transport;
  std::unique_ptr<HttpServer> metrics_server;
  std::vector<std::function<void()>> reload_handlers;
  std::vector<std::function<Result<>()>> health_checks;
  RestartChecks restart_checks;
  prometheus::Counter& reload_failures =
      get_counter("tls_reload_failures_total", "Reloads of the TLS files that were refused.");
  prometheus::Gauge& reload_failure_gauge =
      get_gauge("tls_reload_failed", "1 if the latest reload of the TLS files was refused.");

  Result<> load_revocation_lists() const {
    BIFROST_ASSIGN(const auto lists, read_revocation_lists(config.tls.ca_file));
    for (const RevocationList& list : lists) transport->add_revocation_list(list);
    return {};
  }

  // A new certificate goes to the peers before the list that revokes the old one.
  void reload_files() {
    const Result<> result = load_credentials(config)
                                .and_then([&](const TlsCredentials& credentials) {
                                  return transport->set_credentials(credentials);
                                })
                                .and_then([&] { return load_revocation_lists(); });
    reload_failure_gauge.Set(result ? 0 : 1);
    if (result) {
      clear_warning("tls_reload");
      spdlog::info("reloaded the TLS files");
    } else {
      reload_failures.Increment();
      set_warning("tls_reload",
                  "TLS reload failed, keeping the old certificate: " + result.error().message);
    }
    for (const auto& handler : reload_handlers) handler();
    report_pending_restart(config, restart_checks);
  }

  Result<> check_health() const {
    if (loop.wall_now() > transport->get_certificate_expiry()) {
      return make_error(ErrorCode::kUnavailable, "this node's certificate has expired");
    }
    if (transport->is_own_certificate_revoked()) {
      return make_error(ErrorCode::kUnavailable, "this node's certificate is revoked");
    }
    for (const auto& check : health_checks) BIFROST_TRY(check());
    return {};
  }

  HttpResponse handle_request(const HttpRequest& request) const {
    if (request.get_path() == "/metrics") {
      return {.body = serialize_metrics(), .content_type = "text/plain; version=0.0.4"};
    }
    if (request.get_path() != "/healthz") {
      return make_error_response(404, "not_found", "expected /metrics or /healthz");
    }
    const Result<> health = check_health();
    return health ? HttpResponse{.body = R"({"status":"ok"})"}
                  : make_error_response(503, "unhealthy", health.error().message);
  }

  Result<> start_metrics_server() {
    const auto handler = [this](const HttpRequest& request, const HttpResponder& respond) {
      respond(handle_request(request));
    };
    const HttpServerOptions options{.listen = *config.metrics_listen, .max_connection_count = 32};
    BIFROST_ASSIGN(metrics_server, HttpServer::listen(loop.get_io_context(), options, handler));
    return {};
  }
};

Result<std::unique_ptr<NodeRuntime>> NodeRuntime::create(const NodeConfig& config) {
  configure_logging(config);
  raise_descriptor_limit();
  umask(S_IRWXG | S_IRWXO);  // SQLite would create a database that every user can read.
  auto state = std::make_unique<State>();
  state->config = config;
  state->loop.add_signal_handler(SIGHUP, [&state = *state] { state.reload_files(); });
  for (const int signal_number : {SIGTERM, SIGINT}) {
    state->loop.add_signal_handler(signal_number, [&loop = state->loop] { loop.stop(); });
  }
  BIFROST_ASSIGN(const TlsCredentials credentials, load_credentials(config));
  BIFROST_ASSIGN(state->directory_lock, lock_data_directory(config.data_directory));
  BIFROST_ASSIGN(state->transport, TlsTransport::create(state->loop, config.listen, credentials));
  BIFROST_TRY(state->transport->open_revocation_directory(config.data_directory / "revocations"));
  BIFROST_TRY(state->load_revocation_lists());
  report_pending_restart(config, {});
  if (config.metrics_listen) BIFROST_TRY(state->start_metrics_server());
  return std::unique_ptr<NodeRuntime>(new NodeRuntime(std::move(state)));
}

NodeRuntime::NodeRuntime(std::unique_ptr<State> state) : state_(std::move(state)) {}

NodeRuntime::~NodeRuntime() = default;

AsioLoop& NodeRuntime::get_loop() {
  return state_->loop;
}

TlsTransport& NodeRuntime::get_transport() {
  return *state_->transport;
}

void NodeRuntime::add_reload_handler(std::function<void()> handler) {
  state_->reload_handlers.push_back(std::move(handler));
}

void NodeRuntime::add_settings_reloader(std::string settings, std::function<Result<>()> reload) {
  add_asynchronous_reloader(
      std::move(settings),
      [reload = std::move(reload)](const ReloadCallback& on_done) { on_done(reload()); });
}

void NodeRuntime::add_asynchronous_reloader(std::string settings,
                                            std::function<void(ReloadCallback)> reload) {
  auto& failures = get_counter("config_reload_failures_total", "Reloads of settings that failed.");
  auto& gauge = get_gauge("config_reload_failed", "1 if the latest reload of settings failed.");
  const auto report_result = [&failures, &gauge,
                              settings = std::move(settings)](const Result<>& result) {
    gauge.Set(result ? 0 : 1);
    if (result) {
      clear_warning("reload");
      return spdlog::info("reloaded {}", settings);
    }
    failures.Increment();
    set_warning("reload",
                fmt::format("keeping the previous {}: {}", settings, result.error().message));
  };
  add_reload_handler(std::bind_front(std::move(reload), report_result));
}

void NodeRuntime::add_restart_check(std::string setting, std::function<bool()> is_changed) {
  state_->restart_checks.emplace(std::move(setting), std::move(is_changed));
}

void NodeRuntime::add_restart_file(const std::string& setting, const std::filesystem::path& file) {
  if (file.empty()) return;
  const auto read_content = [file] { return read_file(file).value_or(""); };
  add_restart_check(setting, [=, initial = read_content()] { return read_content() != initial; });
}

void NodeRuntime::add_health_check(std::function<Result<>()> check) {
  state_->health_checks.push_back(std::move(check));
}

void NodeRuntime::run() {
  malloc_trim(0);  // Returns the memory of the parsed configuration and roster to the system.
  spdlog::info("started, listening on {}", state_->transport->get_listen_endpoint());
  state_->loop.run();
  spdlog::info("stopping");
}

}  // namespace bifrost
