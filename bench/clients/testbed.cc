#include "bench/clients/testbed.h"

#include <sys/wait.h>

#include <fstream>

#include "common/identifiers.h"
#include "http/http_client.h"
#include "lab/cluster/processes.h"

namespace bifrost::bench {
namespace {

using nlohmann::json;

// The share of the flood's rate that a victim of finite capacity serves.
constexpr double kVictimCapacityShare = 0.25;

// Without ARP, a frame goes to the sender's own MAC address, which every interface has.
constexpr std::string_view kRouteFunctions = R"(
add_address() {{ ip link set dev $1 arp off; ip {family} address add {network}$2/{length} dev $1; }}
add_route() {{ ip {family} route add $1 via {network}$2; }}
)";

// The outside accepts every address as its own. Like a firewall, it ignores unsolicited segments.
constexpr std::string_view kOutsideScript = R"(
add_address transit 1; add_address clean 5; add_address tap 13
add_route {member_prefix} 14
ip {family} rule add iif transit table 100; ip {family} rule add iif clean table 100
ip {family} route add local default dev lo table 100
nft 'add table inet host; add chain inet host output {{ type filter hook output priority 0; }}
  add rule inet host output tcp flags rst drop'
)";

constexpr std::string_view kIngressScript = R"(
add_address transit 2; add_address clean 6; add_address core 9
add_route default 1; add_route {clean_link_prefix} 5; add_route {member_prefix} 10
ip address add 198.51.100.2/24 dev control
)";

constexpr std::string_view kHomeScript = R"(
add_address core 10; add_address access 17
add_route default 9; add_route {victim} 18; ip {family} route add blackhole {member_prefix}
ip address add 198.51.100.1/24 dev control
)";

constexpr std::string_view kVictimScript = R"(
add_address access 18; ip {family} address add {victim} dev access
add_route default 17
)";

constexpr std::string_view kMemberScript = R"(
cd '{directory}'; PATH='{program_directory}':$PATH
bifrost member init -d home --asn 64512 --name home --contact noc@home.example \
  --manager 198.51.100.1:7400 --prefix {member_prefix}
bifrost member add-link access -d home --kind customer --interface access
bifrost member add-link core -d home --kind member --peer-asn 64513 --interface core
bifrost member init -d ingress --asn 64513 --name ingress --contact noc@ingress.example \
  --manager 198.51.100.2:7400
bifrost member add-link core -d ingress --kind member --peer-asn 64512 --interface core
bifrost member add-link transit -d ingress --kind external --interface transit
bifrost member add-link clean -d ingress --kind external --interface clean
bifrost alliance keygen signer.key
bifrost alliance create signer.pub
bifrost roster add home/member.toml ingress/member.toml
bifrost roster sign --key signer.key
for member in home ingress; do
  bifrost roster install roster.toml --trust alliance.toml -d $member
done
)";

}  // namespace

Testbed::Testbed(const Cell& cell, const CellOptions& options, std::filesystem::path directory)
    : cell_(cell), options_(options), plan_(cell.is_ipv6), directory_(std::move(directory)) {}

Testbed::~Testbed() {
  for (const auto& [pid, log_file] : daemon_logs_) kill(pid, SIGKILL);
  for (const auto& [pid, log_file] : daemon_logs_) waitpid(pid, nullptr, 0);
}

Result<> Testbed::start() {
  BIFROST_TRY(create_private_directories(directory_));
  if (cell_.back_end == BackEnd::kXdp) {
    BIFROST_ASSIGN(bpf_file_system_, BpfFileSystem::create());
  }
  BIFROST_TRY(create_links());
  BIFROST_TRY(configure_routes());
  BIFROST_TRY(configure_victim());
  BIFROST_TRY(configure_members());
  BIFROST_TRY(start_test_router());
  for (const char* member : {"home", "ingress"}) BIFROST_TRY(start_daemons(member));
  const auto is_ready = [this](const char* member) {
    const Result<json> status = call_manager(member, "GET", "/v1/status");
    const auto has_flag = [&](const char* list, const char* flag) {
      return std::ranges::all_of(status->at(list), [&](const json& node) { return node.at(flag); });
    };
    return status && status->at("ready") && has_flag("probes", "recording") &&
           has_flag("enforcers", "data_plane_ready");
  };
  if (lab::wait_until([&] { return is_ready("home") && is_ready("ingress"); }, 60s)) return {};
  BIFROST_TRY(check_daemons());
  return make_error(ErrorCode::kTimeout, "the daemons were not ready after 60 s");
}

Result<> Testbed::create_links() {
  for (NetworkNamespace* network : {&outside_, &ingress_, &home_, &victim_}) {
    BIFROST_ASSIGN(*network, NetworkNamespace::create());
    BIFROST_TRY(network->run_script(
        fmt::format("sysctl net.ipv4.ip_forward={0} net.ipv6.conf.all.forwarding={0}"
                    " net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0"
                    " net.ipv6.conf.default.accept_dad=0 net.ipv4.tcp_syncookies=1",
                    network == &ingress_ || network == &home_ ? 1 : 0)));
  }
  BIFROST_TRY(outside_.add_veth("tap", outside_, "tap-peer"));
  BIFROST_TRY(outside_.add_veth("transit", ingress_, "transit"));
  BIFROST_TRY(outside_.add_veth("clean", ingress_, "clean"));
  BIFROST_TRY(ingress_.add_veth("core", home_, "core"));
  BIFROST_TRY(ingress_.add_veth("control", home_, "control"));
  return home_.add_veth("access", victim_, "access");
}

Result<> Testbed::configure_routes() const {
  for (const auto& [network, script] :
       {std::pair(&outside_, kOutsideScript), std::pair(&ingress_, kIngressScript),
        std::pair(&home_, kHomeScript), std::pair(&victim_, kVictimScript)}) {
    // Each link has four addresses.
    BIFROST_TRY(network->run_script(
        fmt::format(fmt::runtime(std::string(kRouteFunctions).append(script)),
                    fmt::arg("family", cell_.is_ipv6 ? "-6" : "-4"),
                    fmt::arg("network", cell_.is_ipv6 ? "2001:db8:ffff::0.0.0." : "198.19.0."),
                    fmt::arg("length", cell_.is_ipv6 ? 126 : 30), fmt::arg("victim", plan_.victim),
                    fmt::arg("member_prefix", plan_.member_prefix),
                    fmt::arg("clean_link_prefix", plan_.clean_link_prefix))));
  }
  return {};
}

Result<> Testbed::configure_victim() const {
  const std::string match =
      fmt::format("{0} daddr {1}", cell_.is_ipv6 ? "ip6" : "ip", plan_.victim);
  const double capacity_pps = kVictimCapacityShare * options_.flood_pps;
  const std::string capacity_rule =
      fmt::format("tcp flags syn / syn,ack limit rate over {:.0f}/second burst {:.0f} packets drop",
                  capacity_pps, std::max(5.0, capacity_pps / 20));
  std::string counters;
  for (int dscp = 0; dscp < 32; ++dscp) {
    counters += fmt::format("{} dscp {} counter comment \"{}\"\n", cell_.is_ipv6 ? "ip6" : "ip",
                            dscp, dscp);
  }
  BIFROST_TRY(victim_.run_script(fmt::format(R"(nft 'table inet victim {{
      chain count_dscp {{
        {}
      }}
      chain input {{
        type filter hook prerouting priority -450
        {} jump count_dscp
        meta l4proto udp drop
        {}
      }}
    }}')",
                                             counters, match,
                                             cell_.has_finite_victim ? capacity_rule : "")));
  return {};
}

Result<> Testbed::configure_members() const {
  BIFROST_TRY(home_.run_script(
      fmt::format(fmt::runtime(kMemberScript), fmt::arg("directory", directory_.native()),
                  fmt::arg("program_directory", lab::get_program_directory().native()),
                  fmt::arg("member_prefix", plan_.member_prefix))));
  if (options_.detector_threshold_pps > 0) {
    std::ofstream(directory_ / "home/probe-access.toml", std::ios::app)
        << fmt::format("\n[detector]\nthreshold_pps = {}\n", options_.detector_threshold_pps);
  }
  const std::filesystem::path file = directory_ / "ingress/enforcer.toml";
  BIFROST_ASSIGN(std::string config, read_file(file));
  // Only the links' interfaces follow this setting.
  constexpr std::string_view kDefaultType = "type = \"nftables\"";
  const size_t offset = config.find(kDefaultType);
  if (cell_.back_end == BackEnd::kXdp) {
    config.replace(
        offset, kDefaultType.size(),
        fmt::format("type = 'xdp'\npin_directory = '{}'\nretransmission_table_bytes = {}",
                    bpf_file_system_.get_path().native(), 16 << 20));
  } else if (cell_.back_end == BackEnd::kFlowSpec) {
    config.replace(
        offset, config.npos,
        fmt::format("type = 'flowspec'\nrouter_id = '198.51.100.2'\nrouters = [{{address = '{}'}}]",
                    kTestRouterAddress));
  } else if (cell_.back_end != BackEnd::kNftables) {
    config.replace(offset, config.npos,
                   fmt::format("type = 'socket'\naddress = '{}'", kTestRouterAddress));
  }
  return write_file_atomically(file, config);
}

Result<> Testbed::start_test_router() {
  if (cell_.back_end == BackEnd::kNftables || cell_.back_end == BackEnd::kXdp) return {};
  const NetworkNamespace::Scope scope(ingress_);
  // libnftables is not thread-safe, and aborts in a process with over 1,024 descriptors.
  const auto run_script = [this](const std::string& script) -> Result<std::string> {
    const std::filesystem::path file = directory_ / "router.nft";
    std::ofstream(file) << script << '\n';
    return ingress_.run_script(fmt::format("nft --json {} --file '{}'",
                                           script.starts_with("list set ") ? "" : "--terse",
                                           file.native()));
  };
  const RuleFeatures features = cell_.back_end == BackEnd::kSocket ? kAllRuleFeatures : 0;
  return test_router_.start(
      cell_.back_end == BackEnd::kFlowSpec
          ? create_flowspec_protocol(run_script)
          : create_socket_protocol(test_router_.get_loop(), features, run_script));
}

const NetworkNamespace& Testbed::get_router(const std::string& member) const {
  return member == "home" ? home_ : ingress_;
}

Result<> Testbed::start_daemons(const std::string& member) {
  const NetworkNamespace::Scope scope(get_router(member));
  for (std::filesystem::path file : std::filesystem::directory_iterator(directory_ / member)) {
    const std::string stem = file.stem();
    const std::string role = stem.substr(0, stem.find('-'));
    if (file.extension() != ".toml" || !parse_role(role)) continue;
    const lab::Command command = {"/usr/bin/setpriv",
                                  "--pdeathsig=KILL",
                                  lab::get_program_directory() / "bifrost",
                                  role,
                                  "--config",
                                  file};
    BIFROST_ASSIGN(const pid_t pid, lab::spawn_process(command, file.replace_extension(".log")));
    daemon_logs_[pid] = file;
  }
  return {};
}

Result<> Testbed::check_daemons() const {
  for (const auto& [pid, log_file] : daemon_logs_) {
    if (lab::is_process_alive(pid)) continue;
    return make_error(ErrorCode::kUnavailable, "a daemon ended: {}", lab::read_log_tail(log_file));
  }
  return test_router_.get_status();
}

Result<json> Testbed::call_manager(const std::string& member, const std::string& method,
                                   const std::string& path, const std::string& body) const {
  const NetworkNamespace::Scope scope(get_router(member));
  BIFROST_ASSIGN(const std::string token,
                 read_file(directory_ / member / "manager/operator.token"));
  BIFROST_ASSIGN(const auto client,
                 HttpClient::create({"127.0.0.1:7480", token.substr(0, token.find('\n')), 10s}));
  BIFROST_ASSIGN(const HttpResponse response, client->send({method, path, body}));
  if (response.status / 100 == 2) return json::parse(response.body);
  return make_error(ErrorCode::kIo, "{} {}: {}", method, path, response.body);
}

Result<std::string> Testbed::send_alert() const {
  json alert = {{"destination", to_string(plan_.victim)}};
  if (cell_.headers != FloodHeaders::kCapture) alert["vector"] = "tcp_syn";
  BIFROST_ASSIGN(const json incident, call_manager("home", "POST", "/v1/incidents", alert.dump()));
  return incident.at("id").get<std::string>();
}

Result<json> Testbed::fetch_incident(const std::string& id) const {
  return call_manager("home", "GET", "/v1/incidents/" + id);
}

Result<> Testbed::close_incident(const std::string& id) const {
  BIFROST_TRY(call_manager("home", "DELETE", "/v1/incidents/" + id));
  return {};
}

Result<json> Testbed::fetch_ingress_leases() const {
  BIFROST_ASSIGN(const json response, call_manager("ingress", "GET", "/v1/leases"));
  return response.at("leases");
}

Result<std::map<int, uint64_t>> Testbed::read_delivered_counts() const {
  BIFROST_ASSIGN(const std::string output,
                 victim_.run_script("nft --json list chain inet victim count_dscp"));
  std::map<int, uint64_t> counts;
  for (const json listing = json::parse(output); const json& entry : listing.at("nftables")) {
    if (!entry.contains("rule")) continue;
    const json& rule = entry.at("rule");
    counts[std::stoi(rule.at("comment").get<std::string>())] =
        rule.at("expr").back().at("counter").at("packets");
  }
  return counts;
}

}  // namespace bifrost::bench
