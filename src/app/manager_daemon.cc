#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "api/api_server.h"
#include "api/lease_sampler.h"
#include "api/webhook_notifier.h"
#include "app/api_certificate_monitor.h"
#include "app/daemon_commands.h"
#include "app/flow_listener.h"
#include "app/manager_config.h"
#include "app/node_runtime.h"
#include "app/settings_audit.h"
#include "manager/manager.h"
#include "manager/manager_metrics.h"
#include "publication/publication_service.h"
#include "roster/roster_exchange.h"
#include "rpc/roster_delivery.h"
#include "store/sqlite_storage.h"

namespace bifrost {
namespace {

// A connection that a new roster ends may be the only path of that roster. A removed replica also
// keeps its probes and enforcers, and accepts changes, until it has fetched it.
constexpr Duration kPeerRemovalDelay = 5s;
constexpr Duration kEmptyWriteInterval = 10s;

// A database that was opened on a full disk excludes backups until a write finds free space, and an
// idle manager writes nothing. Otherwise an empty write does not access the disk.
void schedule_empty_write(EventLoop& loop, EventStorage& storage, Timer& timer) {
  timer = loop.schedule_coalesced(kEmptyWriteInterval, [&] {
    loop.run_blocking([&] { std::ignore = storage.write({}); },
                      [&] { schedule_empty_write(loop, storage, timer); });
  });
}

void add_restart_files(const ManagerConfig& config, NodeRuntime& runtime) {
  if (const auto& webhook = config.webhook) {
    runtime.add_restart_file("webhook.token_file", webhook->token_file);
    runtime.add_restart_file("webhook.ca_file", webhook->ca_file);
  }
  if (const auto& oidc = config.api.oidc) {
    runtime.add_restart_file("api.oidc.client_secret_file", oidc->provider.client_secret_file);
    runtime.add_restart_file("api.oidc.ca_file", oidc->provider.ca_file);
  }
}

void apply_settings(const ManagerConfig& config, Manager& manager) {
  manager.get_probes().set_links(config.links);
  // This also ends the leases of removed links.
  manager.get_orders().set_policy(config.policy);
  manager.get_incidents().set_prefix_settings(config.prefixes, config.verdict_policy);
}

// A removed enforcer stays a peer until a restart, so that its leases can be ended.
void replace_link_nodes(const PeerAddresses& reloaded, PeerAddresses& own_nodes) {
  std::erase_if(own_nodes, [](const auto& node) { return node.first.role == Role::kProbe; });
  for (const auto& [node, address] : reloaded) {
    if (node.role != Role::kManager) own_nodes[node] = address;
  }
}

// NodeRuntime reports invalid files, and does not apply them.
void audit_certificates(const NodeConfig& config, MembershipAudit& audit) {
  const Result<TlsCredentials> credentials = load_credentials(config);
  const auto lists = read_revocation_lists(config.tls.ca_file);
  if (credentials && lists) audit.set_certificates(credentials->node.certificate, *lists);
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
  IxfFileCache ixf_cache;
  BIFROST_ASSIGN(const ManagerConfig config, read_manager_config(config_path, ixf_cache));
  const std::filesystem::path& data_directory = config.node.data_directory;
  BIFROST_ASSIGN(const auto runtime, NodeRuntime::create(config.node));
  add_restart_files(config, *runtime);
  AsioLoop& loop = runtime->get_loop();
  TlsTransport& transport = runtime->get_transport();

  BIFROST_ASSIGN(const auto roster_loader,
                 RosterLoader::create(loop, config.roster, config.node.id.asn, data_directory));
  boost::asio::thread_pool background_thread(1);
  const BackgroundExecutor run_in_background = [&](const auto& work, const auto& on_done) {
    boost::asio::post(background_thread, [&loop, work, on_done] {
      work();
      loop.post(on_done);
    });
  };
  roster_loader->set_read_executor(run_in_background);
  RosterHolder& roster = roster_loader->get_holder();
  PeerAddresses own_nodes = config.own_nodes;
  Timer peer_removal_timer;
  const auto update_peers = [&] {
    transport.apply_roster(*roster.get(), own_nodes, true);
    peer_removal_timer =
        loop.schedule(kPeerRemovalDelay, [&] { transport.apply_roster(*roster.get(), own_nodes); });
  };
  roster.subscribe_to_members(update_peers);
  update_peers();
  // Subscribes after `update_peers`, so a revoked member gets no announcement.
  RosterExchange roster_exchange(loop, transport, *roster_loader);
  RosterDelivery roster_delivery(loop, transport, *roster_loader);
  // Subscribes before the manager, which ends the limits of a prefix that is no longer protected.
  PrefixAuthority* authority = nullptr;
  roster.subscribe_to_members([&authority] {
    if (authority != nullptr) authority->validate_moved_prefixes();
  });

  BIFROST_ASSIGN(const auto storage, open_sqlite_storage(data_directory / "events.sqlite"));
  Manager manager({loop, transport, roster, roster_loader->get_signer(), *storage}, config.links,
                  config.policy);
  manager.get_incidents().set_prefix_settings(config.prefixes, config.verdict_policy);
  PublicationService publications(
      {loop, run_in_background, transport, *roster_loader, roster_exchange, manager.get_registers(),
       manager.get_log(), manager.get_requester()},
      config.rpki, config.bmp, data_directory);
  authority = &publications.get_authority();
  manager.set_publications(publications);
  BIFROST_TRY(publications.start());
  audit_certificates(config.node, publications.get_audit());
  BIFROST_ASSIGN(const auto api,
                 ApiServer::start(config.api, loop, manager, roster, roster_loader->get_signer()));
  ApiCertificateMonitor api_certificate(loop, config.api.tls);
  LeaseSampler lease_sampler(manager);
  BIFROST_TRY(manager.start());
  SettingsAuditor settings_auditor(config.node, manager.get_log());
  std::optional<WebhookNotifier> notifier;
  if (config.webhook) {
    BIFROST_ASSIGN(auto sender, WebhookSender::create(*config.webhook));
    notifier.emplace(manager, std::move(sender));
  }
  set_silent_exporter_gauge(0);
  std::optional<FlowListener> flows;
  // Until the collector has its settings, it accepts no exporter.
  const auto open_flow_ports = [&](const ManagerConfig& settings) -> Result<> {
    if (!flows && !settings.flows.listen.empty()) {
      BIFROST_ASSIGN(auto file_system, open_file_system(data_directory / "flow_rates"));
      flows.emplace(loop, manager.start_flow_collector({}, settings.detector, file_system));
    }
    for (const Endpoint& endpoint : settings.flows.listen)
      BIFROST_TRY(flows->start_listening(endpoint));
    return {};
  };
  BIFROST_TRY(open_flow_ports(config));
  if (flows) flows->get_collector().set_config(config.flows);
  ManagerMetrics metrics(manager);
  Timer empty_write_timer;
  schedule_empty_write(loop, *storage, empty_write_timer);

  runtime->add_health_check([&]() -> Result<> {
    if (const auto& error = manager.get_registers().get_write_error())
      return tl::unexpected(*error);
    BIFROST_TRY(roster_loader->check_signing_key());
    BIFROST_TRY(api_certificate.check_health());
    return check_history(manager.get_log());
  });
  runtime->add_reload_handler([&] {
    roster_loader->reload([&] { publications.get_key_rotator().handle_reload(); });
    audit_certificates(config.node, publications.get_audit());
  });
  runtime->add_settings_reloader("[api], [policy], [[prefixes]] and [[links]]", [&]() -> Result<> {
    BIFROST_ASSIGN(const ManagerConfig reloaded, read_manager_config(config_path, ixf_cache));
    BIFROST_TRY(open_flow_ports(reloaded));
    BIFROST_TRY(api->reload(reloaded.api));
    // Nothing fails from here on.
    api_certificate.read_certificate();
    if (flows) flows->get_collector().set_config(reloaded.flows);
    apply_settings(reloaded, manager);
    settings_auditor.record_reload(reloaded.node);
    replace_link_nodes(reloaded.own_nodes, own_nodes);
    update_peers();
    return {};
  });
  runtime->run();
  background_thread.stop();
  background_thread.join();  // Its work refers to the objects above.
  return {};
}

}  // namespace bifrost
