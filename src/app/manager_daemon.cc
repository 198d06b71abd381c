#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "api/api_server.h"
#include "api/lease_sampler.h"
#include "api/webhook_notifier.h"
#include "app/daemon_commands.h"
#include "app/manager_config.h"
#include "app/node_runtime.h"
#include "common/metrics.h"
#include "manager/manager.h"
#include "manager/manager_metrics.h"
#include "roster/roster_exchange.h"
#include "store/sqlite_storage.h"

namespace bifrost {
namespace {

// A removed replica keeps its probes and enforcers, and accepts changes, until it has fetched the
// roster. No other peer will serve it.
constexpr Duration kReplicaRemovalDelay = 5s;

Result<> reload_settings(const std::filesystem::path& config_path, Manager& manager,
                         ApiServer& api) {
  BIFROST_ASSIGN(const ManagerConfig config, read_manager_config(config_path));
  BIFROST_TRY(api.reload(config.api));
  manager.get_probes().set_peer_tables(config.links);
  manager.get_orders().set_policy(config.policy);
  manager.get_incidents().set_prefix_settings(config.prefixes);
  return {};
}

Result<> check_history(const ReplicatedLog& log) {
  if (const std::optional<Error>& error = log.get_write_error()) return tl::unexpected(*error);
  if (log.get_state() != HistoryState::kPossiblyStale) return {};
  return make_error(ErrorCode::kUnavailable, "the history is possibly stale: {}",
                    log.has_caught_up()
                        ? "another replica is unreachable or ahead"
                        : "no other replica has answered since this manager started");
}

}  // namespace

Result<> run_manager(const std::filesystem::path& config_path) {
  BIFROST_ASSIGN(const ManagerConfig config, read_manager_config(config_path));
  const std::filesystem::path& data_directory = config.node.data_directory;
  BIFROST_ASSIGN(const auto runtime, NodeRuntime::create(config.node));
  AsioLoop& loop = runtime->get_loop();
  TlsTransport& transport = runtime->get_transport();

  BIFROST_ASSIGN(const auto roster_loader,
                 RosterLoader::create(loop, config.roster, config.node.id.asn, data_directory));
  boost::asio::thread_pool roster_reader(1);
  roster_loader->set_read_executor([&](const auto& work, const auto& on_done) {
    boost::asio::post(roster_reader, [&loop, work, on_done] {
      work();
      loop.post(on_done);
    });
  });
  RosterHolder& roster = roster_loader->get_holder();
  Timer replica_removal_timer;
  const auto update_peers = [&] {
    transport.apply_roster(*roster.get(), config.own_nodes, true);
    replica_removal_timer = loop.schedule(
        kReplicaRemovalDelay, [&] { transport.apply_roster(*roster.get(), config.own_nodes); });
  };
  roster.subscribe(update_peers);
  update_peers();
  // Subscribes after `update_peers`, so a revoked member gets no announcement.
  RosterExchange roster_exchange(loop, transport, *roster_loader);

  BIFROST_ASSIGN(const auto storage, open_sqlite_storage(data_directory / "events.sqlite"));
  Manager manager({loop, transport, roster, roster_loader->get_signer(), *storage}, config.links,
                  config.policy);
  manager.get_incidents().set_prefix_settings(config.prefixes);
  BIFROST_ASSIGN(const auto api, ApiServer::start(config.api, loop, manager));
  LeaseSampler lease_sampler(manager);
  BIFROST_TRY(manager.start());
  std::optional<WebhookNotifier> notifier;
  if (config.webhook) {
    BIFROST_ASSIGN(auto sender, WebhookSender::create(*config.webhook));
    notifier.emplace(manager, std::move(sender));
  }
  SflowListener sflow(loop,
                      [&](SampleSet samples) { manager.add_flow_samples(std::move(samples)); });
  if (config.sflow) BIFROST_TRY(sflow.start_listening(*config.sflow));
  ManagerMetrics metrics(manager);

  runtime->add_health_check([&]() -> Result<> {
    if (const auto& error = manager.get_registers().get_write_error())
      return tl::unexpected(*error);
    return check_history(manager.get_log());
  });
  prometheus::Counter& reload_failures =
      get_counter("config_reload_failures_total",
                  "Reloads of [api], [policy] and [[prefixes]] that were refused.");
  runtime->add_reload_handler([&] {
    roster_loader->reload();
    if (const Result<> result = reload_settings(config_path, manager, *api); !result) {
      reload_failures.Increment();
      spdlog::error("keeping the previous [api], [policy] and [[prefixes]] settings: {}",
                    result.error().message);
    }
  });
  runtime->run();
  return {};
}

}  // namespace bifrost
