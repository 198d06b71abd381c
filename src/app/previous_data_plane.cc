#include "app/previous_data_plane.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "common/protocol_limits.h"
#include "dataplane/nftables_data_plane.h"
#include "dataplane/socket_data_plane.h"
#include "dataplane/xdp_hooks.h"

namespace bifrost {
namespace {

template <typename BackEnd, typename Format>
std::string format_back_end(const EnforcerConfig& config, Format format_setting) {
  const BackEnd* back_end = std::get_if<BackEnd>(&config.data_plane);
  return back_end == nullptr ? "" : std::string(std::invoke(format_setting, *back_end));
}

Result<> delete_nftables_tables(const std::string& name) {
  BIFROST_ASSIGN(const std::string table, parse_table_name(name));
  spdlog::info("deleting the previous nftables table {}", table);
  BIFROST_TRY(create_libnftables_runner()(build_teardown_script({.table = table})));
  return {};
}

}  // namespace

void PreviousDataPlane::Setting::store_current(const Result<>& cleanup) {
  if (previous == current) return;
  const Result<> result = cleanup.and_then([&] { return write_file_atomically(path, current); });
  if (result) {
    previous = current;
  } else {
    spdlog::warn("rules of a previous data plane may last until they expire: {}",
                 result.error().message);
  }
}

PreviousDataPlane::PreviousDataPlane(AsioLoop& loop, const EnforcerConfig& config)
    : loop_(loop),
      config_(config),
      table_(read_setting("nftables_table",
                          format_back_end<NftablesConfig>(config, &NftablesConfig::table))),
      pin_directory_(read_setting("xdp_pin_directory",
                                  format_back_end<XdpConfig>(config, &XdpConfig::pin_directory))),
      router_address_(read_setting("socket_address", format_back_end<SocketDataPlaneConfig>(
                                                         config,
                                                         [](const SocketDataPlaneConfig& socket) {
                                                           return to_string(socket.address);
                                                         }))),
      timer_(loop.schedule(kHandoverTime, [this] { remove_rules(); })) {
  if (!table_.is_abandoned()) table_.store_current();
  if (!pin_directory_.current.empty()) {
    pin_directory_.store_current(pin_directory_.is_abandoned()
                                     ? move_pins(pin_directory_.previous, pin_directory_.current)
                                     : Result<>());
  }
  if (!router_address_.is_abandoned()) router_address_.store_current();
}

PreviousDataPlane::Setting PreviousDataPlane::read_setting(const char* file_name,
                                                           std::string current) const {
  const std::filesystem::path path = config_.node.data_directory / file_name;
  return {path, read_file(path).value_or(""), std::move(current)};
}

void PreviousDataPlane::remove_rules() {
  if (table_.is_abandoned()) table_.store_current(delete_nftables_tables(table_.previous));
  if (pin_directory_.is_abandoned()) {
    spdlog::info("detaching the programs of the previous pin_directory {}",
                 pin_directory_.previous);
    pin_directory_.store_current(detach_pinned_programs(pin_directory_.previous));
  }
  if (router_address_.is_abandoned()) remove_router_rules();
}

// The previous address may lead to the current router. A router closes its connection when another
// arrives, so the current back end then reconnects and closes this one before any rule is removed.
void PreviousDataPlane::remove_router_rules() {
  const Result<Endpoint> address = parse_endpoint(router_address_.previous);
  if (!address) return router_address_.store_current();
  close_router_after(kMaxRuleLifetime);  // By then, the router has removed the rules by itself.
  router_ = std::make_unique<SocketDataPlane>(
      loop_, [this, endpoint = *address] { return connect_tcp(loop_, endpoint); });
  const bool may_be_current = !router_address_.current.empty();
  router_->start([this, may_be_current](const Result<>& availability) {
    const bool was_connected = std::exchange(is_router_connected_, availability.has_value());
    removal_timer_.cancel();
    if (availability) {
      removal_timer_ = loop_.schedule(may_be_current ? 2 * SocketDataPlane::kMaxReconnectDelay : 0s,
                                      [this] { remove_listed_rules(); });
    } else if (was_connected && may_be_current) {
      spdlog::info("the previous address {} leads to the current router", router_address_.previous);
      close_router_after(0s);
    }
  });
}

void PreviousDataPlane::remove_listed_rules() {
  spdlog::info("removing the rules of the previous socket router {}", router_address_.previous);
  router_->list_rules([this](const std::vector<Rule>& rules) {
    for (const Rule& rule : rules) router_->remove_rule(rule.match, [](const Result<>&) {});
    router_->list_rules([this](const std::vector<Rule>&) { close_router_after(0s); });
  });
}

void PreviousDataPlane::close_router_after(Duration delay) {
  timer_ = loop_.schedule(delay, [this] {
    removal_timer_.cancel();
    router_.reset();
    router_address_.store_current();
  });
}

}  // namespace bifrost
