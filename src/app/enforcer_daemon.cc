#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "app/daemon_commands.h"
#include "app/decision_file.h"
#include "app/drop_counter_file.h"
#include "app/enforcer_config.h"
#include "app/enforcer_register_storage.h"
#include "app/lease_file.h"
#include "app/node_runtime.h"
#include "app/previous_data_plane.h"
#include "common/recent_warnings.h"
#include "dataplane/flowspec_data_plane.h"
#include "dataplane/nftables_data_plane.h"
#include "dataplane/socket_data_plane.h"
#include "dataplane/xdp_data_plane.h"
#include "digest/file_system.h"
#include "enforcer/enforcer_service.h"
#include "roster/roster_relay.h"
#include "store/register_replica.h"

namespace bifrost {
namespace {

std::unique_ptr<DataPlane> create_data_plane(AsioLoop& loop, const SocketDataPlaneConfig& config) {
  return std::make_unique<SocketDataPlane>(
      loop, [&loop, address = config.address] { return connect_tcp(loop, address); });
}

std::unique_ptr<DataPlane> create_data_plane(AsioLoop& loop, const NftablesConfig& config) {
  return std::make_unique<NftablesDataPlane>(loop, config, create_libnftables_runner());
}

std::unique_ptr<DataPlane> create_data_plane(AsioLoop& loop, const FlowSpecConfig& config) {
  return std::make_unique<FlowSpecDataPlane>(loop, config, [&loop](const BgpRouter& router) {
    return connect_tcp(loop, router.address, router.tcp);
  });
}

std::unique_ptr<DataPlane> create_data_plane(AsioLoop& loop, const XdpConfig& config) {
  return std::make_unique<XdpDataPlane>(loop, config);
}

// `data_plane` was created from `initial`. The other back ends have no list of links.
Result<> reload_links(const EnforcerConfig& initial, DataPlane& data_plane) {
  BIFROST_ASSIGN(const EnforcerConfig config,
                 read_toml_file(initial.node.file).and_then(read_enforcer_config));
  if (config.data_plane.index() != initial.data_plane.index()) {
    return make_input_error("changing dataplane.type needs a restart");
  }
  if (const auto* nftables = std::get_if<NftablesConfig>(&config.data_plane)) {
    static_cast<NftablesDataPlane&>(data_plane).set_links(nftables->interfaces);
  } else if (const auto* xdp = std::get_if<XdpConfig>(&config.data_plane)) {
    static_cast<XdpDataPlane&>(data_plane).set_links(xdp->links);
  }
  return {};
}

std::vector<std::string> list_bgp_passwords(const EnforcerConfig& config) {
  std::vector<std::string> passwords;
  if (const auto* flowspec = std::get_if<FlowSpecConfig>(&config.data_plane)) {
    for (const auto& router : flowspec->routers) passwords.push_back(router.peer.tcp.md5_password);
  }
  std::erase(passwords, "");
  return passwords;
}

}  // namespace

Result<> run_enforcer(const std::filesystem::path& config_path) {
  BIFROST_ASSIGN(EnforcerConfig config, read_toml_file(config_path).and_then(read_enforcer_config));
  BIFROST_ASSIGN(const auto runtime, NodeRuntime::create(config.node));
  AsioLoop& loop = runtime->get_loop();
  BIFROST_ASSIGN(const std::string boot_id, read_boot_id());
  if (auto* nftables = std::get_if<NftablesConfig>(&config.data_plane)) nftables->boot_id = boot_id;
  PreviousDataPlane previous_data_plane(loop, config);
  const std::unique_ptr<DataPlane> data_plane = std::visit(
      [&](const auto& settings) { return create_data_plane(loop, settings); }, config.data_plane);
  DecisionFile decision_file(config.node.data_directory / "decisions");
  DropCounterFile counter_file(config.node.data_directory / "drop_counters");
  LeaseFile lease_file(config.node.data_directory / "leases", boot_id);
  EnforcerService service(loop, runtime->get_transport(), *data_plane, config.max_rules);
  const auto post_result = [&loop](const StoreCallback& on_done) {
    return [&loop, on_done](bool is_stored) { loop.post(std::bind_front(on_done, is_stored)); };
  };
  service.attach_decision_storage(
      decision_file.read_decisions(),
      [&](const wire::StoredDecisions& decisions, WriteMode mode, const StoreCallback& on_done) {
        decision_file.write_decisions(decisions, mode, post_result(on_done));
      });
  service.attach_counter_storage(
      counter_file.read_counters(),
      [&](const wire::StoredDropCounters& counters, WriteMode mode, const StoreCallback& on_done) {
        counter_file.write_counters(counters, mode, post_result(on_done));
      });
  service.attach_lease_storage(lease_file.read_leases(),
                               std::bind_front(&LeaseFile::write_leases, &lease_file));
  EnforcerRegisterStorage register_storage(config.node.data_directory / "registers.sqlite");
  // The data plane uses the loop's background thread, and a stalled disk must delay no rule change.
  boost::asio::thread_pool register_writer(1);
  const RegisterWriteFunction write_registers =
      make_register_write_function(register_storage, [&](const auto& work, const auto& on_done) {
        boost::asio::post(register_writer, [&loop, work, on_done] {
          work();
          loop.post(on_done);
        });
      });
  RegisterReplica registers(loop, runtime->get_transport(), register_storage, {},
                            [&](RegisterUpdate update, const auto& on_done) {
                              write_registers(std::move(update),
                                              [&service, on_done](const Result<>& result) {
                                                service.set_register_write_failed(!result);
                                                on_done(result);
                                              });
                            });
  BIFROST_TRY(registers.start());
  RosterRelay roster_relay(runtime->get_transport());
  runtime->add_health_check([&] { return service.check_health(); });
  runtime->add_settings_reloader("[[dataplane.links]]", [&] {
    return reload_links(config, *data_plane).map([&] {
      service.set_links(data_plane->list_links());
    });
  });
  runtime->add_restart_check("password_file", [&] {
    const auto reloaded = read_toml_file(config_path).and_then(read_enforcer_config);
    return reloaded && list_bgp_passwords(*reloaded) != list_bgp_passwords(config);
  });
  // The reload's check for a pending restart follows its handlers.
  runtime->add_reload_handler(
      [&] { loop.post([&] { service.set_process_warnings(list_recent_warnings()); }); });
  runtime->run();
  return {};
}

}  // namespace bifrost
