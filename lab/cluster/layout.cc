#include "lab/cluster/layout.h"

#include <arpa/inet.h>
#include <sodium.h>
#include <sys/socket.h>

#include <algorithm>

#include "common/text.h"
#include "lab/preload/control_block.h"
#include "lab/scenario/json_reader.h"

namespace bifrost::lab {
namespace {

// A probe answers for all its links on one thread, which a hub's 512 links would saturate.
constexpr size_t kMaxLinksPerProbe = 64;
// Each network has a listening address and then a source address.
constexpr uint32_t kAddressBlockSize = 8192;
static_assert(2 * (kMaxNetworkCount + 1) <= kAddressBlockSize);

std::string format_loopback_address(uint32_t block, uint32_t index) {
  const uint32_t offset = block * kAddressBlockSize + 2 * index;
  return fmt::format("127.{}.{}.{}", offset >> 16, offset >> 8 & 0xff, offset & 0xff);
}

// Binds a socket without listening. With port 0 the kernel chooses a port that it then assigns to
// no other socket, and SO_REUSEADDR lets a daemon listen on it.
Result<Endpoint> reserve_endpoint(Endpoint endpoint, Layout& layout) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_shared = endpoint.port == 0;
  sockaddr_in address{AF_INET, htons(endpoint.port), {inet_addr(endpoint.host.c_str())}};
  socklen_t size = sizeof(address);
  if (!descriptor ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &is_shared, sizeof(is_shared)) != 0 ||
      bind(descriptor.get(), reinterpret_cast<sockaddr*>(&address), size) != 0 ||
      getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return make_system_error("reserve", to_string(endpoint));
  }
  layout.reservations.push_back(std::move(descriptor));
  endpoint.port = ntohs(address.sin_port);
  return endpoint;
}

Result<uint32_t> reserve_address_block(Layout& layout) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt = 1;; ++attempt) {
    const uint32_t block = 8 + randombytes_uniform(2032);  // 127.1.0.0 to 127.254.255.255
    const auto lock =
        reserve_endpoint({format_loopback_address(block, 0), kFirstLoopbackPort}, layout);
    if (lock) return block;
    if (attempt == kMaxAttemptCount) return tl::unexpected(lock.error());
  }
}

// Hands out groups of kPortsPerNode ports on one address.
class PortAllocator {
 public:
  PortAllocator(std::string host, int first_port, int port_limit)
      : host_(std::move(host)), next_port_(first_port), port_limit_(port_limit) {}

  Result<std::array<Endpoint, kPortsPerNode>> allocate_group() {
    if (next_port_ == port_limit_) {
      return make_error(ErrorCode::kTooLarge, "too many nodes for the ports of {}", host_);
    }
    std::array<Endpoint, kPortsPerNode> group;
    for (Endpoint& endpoint : group) endpoint = {host_, static_cast<uint16_t>(next_port_++)};
    return group;
  }

  Result<NodeLayout> allocate_node(NodeId id) {
    BIFROST_ASSIGN(const auto group, allocate_group());
    return NodeLayout{std::move(id), group[0], group[1], {}, {group[2], group[3]}};
  }

 private:
  std::string host_;
  int next_port_;
  int port_limit_;
};

// `host_ports` is null for a lab on one machine.
Result<> allocate_endpoints(const NetworkSpec& spec, PortAllocator* host_ports, Layout& layout) {
  NetworkLayout& network = layout.networks.at(spec.asn);
  PortAllocator ports(network.loopback_address, kFirstLoopbackPort, kPortLimit);
  PortAllocator& external_ports = host_ports != nullptr ? *host_ports : ports;
  BIFROST_ASSIGN(auto group, ports.allocate_group());
  network.dataplane = group[1];
  BIFROST_ASSIGN(group, external_ports.allocate_group());
  network.router = group[1];
  for (int index = 0; index < spec.manager_count; ++index) {
    NodeLayout& manager = network.managers.emplace_back();
    BIFROST_ASSIGN(manager, ports.allocate_node({spec.asn, Role::kManager, std::to_string(index)}));
    BIFROST_ASSIGN(group, external_ports.allocate_group());
    manager.tls = group[0];
    if (!network.is_local) continue;
    BIFROST_ASSIGN(manager.api, reserve_endpoint({"127.0.0.1", 0}, layout));
  }
  BIFROST_ASSIGN(network.enforcer, ports.allocate_node({spec.asn, Role::kEnforcer, "0"}));
  for (const LinkSpec* link : network.links) {
    if (!link->find_end(spec.asn)->has_probe) continue;
    BIFROST_ASSIGN(network.probes[link->id],
                   ports.allocate_node({spec.asn, Role::kProbe, link->id}));
  }
  return {};
}

}  // namespace

Path LabPaths::get_sample_capture(size_t alert_index) const {
  return get_capture_directory() / fmt::format("samples-{}", alert_index);
}

Path LabPaths::get_trace_capture(size_t trace_index) const {
  return get_capture_directory() / fmt::format("trace-{}", trace_index);
}

Path LabPaths::get_network_directory(Asn asn) const {
  return get_state_directory() / std::to_string(asn.value);
}

Path LabPaths::get_node_directory(const NodeId& node) const {
  return get_network_directory(node.asn) / fmt::format("{}-{}", node.role, node.name);
}

Result<HostList> load_host_list(const Path& path, const std::string& local_name) {
  constexpr size_t kMinSecretLength = 16;
  if (path.empty()) return HostList();
  BIFROST_ASSIGN(const Json document, load_json(path));
  HostList hosts;
  JsonReader reader(document);
  reader.require({"hosts", "secret"});
  reader.read_array("hosts", [&](JsonReader& element) {
    element.parse_text(hosts.names.emplace_back(), parse_name);
    hosts.names.back() = normalize_text(hosts.names.back());
    if (std::ranges::count(hosts.names, hosts.names.back()) > 1) element.fail("duplicate host");
  });
  reader.read_text("secret", hosts.secret, [&](const std::string& text) -> Result<std::string> {
    if (text.size() >= kMinSecretLength) return text;
    return make_input_error("expected at least {} characters", kMinSecretLength);
  });
  hosts.local_index =
      std::ranges::find(hosts.names, normalize_text(local_name)) - hosts.names.begin();
  if (hosts.local_index == hosts.names.size()) {
    reader.fail(fmt::format("\"hosts\" does not list {}", quote_text(local_name)));
  }
  if (const Result<> result = reader.get_result(); !result) {
    return make_input_error("{}: {}", path.string(), result.error().message);
  }
  return hosts;
}

std::vector<const NodeLayout*> NetworkLayout::list_nodes() const {
  std::vector<const NodeLayout*> nodes = {&enforcer};
  for (const auto& [link, probe] : probes) {
    if (probe.process_name == link) nodes.push_back(&probe);
  }
  for (const NodeLayout& manager : managers) nodes.push_back(&manager);
  return nodes;
}

std::vector<const NodeLayout*> NetworkLayout::list_served_probes(const NodeLayout& probe) const {
  std::vector<const NodeLayout*> served_probes;
  for (const auto& [link, other] : probes) {
    if (other.process_name == probe.process_name) served_probes.push_back(&other);
  }
  return served_probes;
}

std::map<NodeId, std::string> assign_probe_processes(const Scenario& scenario) {
  std::set<NodeId> fault_targets;
  for (const FaultSpec& fault : scenario.faults)
    fault_targets.insert(fault.nodes.begin(), fault.nodes.end());
  std::map<NodeId, std::string> process_names;
  std::map<Asn, std::vector<std::string>> shared_links;
  for (const LinkSpec& link : scenario.links) {
    for (const LinkEnd& end : link.ends) {
      if (!end.has_probe) continue;
      const NodeId probe{end.asn, Role::kProbe, link.id};
      process_names[probe] = link.id;
      if (!scenario.has_shared_probes || fault_targets.contains(probe)) continue;
      shared_links[end.asn].push_back(link.id);
    }
  }
  // Neighboring links of a scenario have similar loads, so the processes take them in turn.
  for (const auto& [asn, links] : shared_links) {
    const size_t process_count = (links.size() + kMaxLinksPerProbe - 1) / kMaxLinksPerProbe;
    for (size_t index = 0; index < links.size(); ++index) {
      process_names[{asn, Role::kProbe, links[index]}] = links[index % process_count];
    }
  }
  return process_names;
}

std::vector<const NetworkLayout*> Layout::list_local_networks() const {
  std::vector<const NetworkLayout*> local_networks;
  for (const auto& [asn, network] : networks) {
    if (network.is_local) local_networks.push_back(&network);
  }
  return local_networks;
}

std::map<Asn, size_t> assign_hosts(const Scenario& scenario, const HostList& hosts) {
  std::vector<std::pair<int, Asn>> sizes;
  sizes.reserve(scenario.networks.size());
  for (const NetworkSpec& network : scenario.networks) {
    sizes.emplace_back(network.manager_count + 2, network.asn);
  }
  for (const LinkSpec& link : scenario.links) {
    for (const LinkEnd& end : link.ends) {
      sizes[scenario.network_indexes.at(end.asn)].first += end.has_probe;
    }
  }
  std::ranges::sort(sizes, std::greater());
  std::vector<int> loads(std::max<size_t>(1, hosts.names.size()));
  std::map<Asn, size_t> host_indexes;
  for (const auto& [process_count, asn] : sizes) {
    const auto least_loaded = std::ranges::min_element(loads);
    *least_loaded += process_count;
    host_indexes[asn] = least_loaded - loads.begin();
  }
  return host_indexes;
}

Result<Layout> create_layout(const Scenario& scenario, LabPaths paths, HostList hosts) {
  Layout layout{std::move(paths), std::move(hosts)};
  BIFROST_ASSIGN(const uint32_t block, reserve_address_block(layout));
  for (const LinkSpec& link : scenario.links) {
    for (const LinkEnd& end : link.ends) layout.networks[end.asn].links.push_back(&link);
  }
  std::vector<PortAllocator> host_ports;
  host_ports.reserve(layout.hosts.names.size());
  for (const std::string& name : layout.hosts.names) {
    host_ports.emplace_back(name, kFirstHostPort, kFirstLoopbackPort);
  }
  for (const auto& [asn, host_index] : assign_hosts(scenario, layout.hosts)) {
    NetworkLayout& network = layout.networks[asn];
    network.asn = asn;
    network.is_local = host_index == layout.hosts.local_index;
    network.loopback_address = format_loopback_address(block, scenario.network_indexes.at(asn) + 1);
    BIFROST_TRY(allocate_endpoints(scenario.get_network(asn),
                                   host_ports.empty() ? nullptr : &host_ports[host_index], layout));
  }
  for (const auto& [probe, process_name] : assign_probe_processes(scenario))
    layout.networks.at(probe.asn).probes.at(probe.name).process_name = process_name;
  return layout;
}

}  // namespace bifrost::lab
