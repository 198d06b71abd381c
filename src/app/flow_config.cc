#include "app/flow_config.h"

#include "app/listen_addresses.h"
#include "common/ifindex.h"

namespace bifrost {
namespace {

constexpr uint16_t kDefaultFlowPort = 6343;
constexpr size_t kMaxSampledLinkCountPerMember = 4096;

void add_link_interfaces(const TomlTable& table, const LinkId& link, FlowConfig& config) {
  const IpAddress address = table.get("exporter", parse_address);
  const std::vector<uint32_t> ifindexes = table.get_list("ifindexes", parse_ifindex);
  if (address.bytes == IpAddress().bytes)
    table.reject_value("exporter", "expected the source address of the router's datagrams");
  if (ifindexes.empty())
    table.reject_value("ifindexes", "list the interfaces of the link at its exporter");
  for (const uint32_t ifindex : ifindexes) {
    const LinkId& owner = config.exporters[address].links.try_emplace(ifindex, link).first->second;
    if (config.exporters[address].ignored_ifindexes.contains(ifindex))
      table.reject_value("ifindexes",
                         fmt::format("ifIndex {} is also in ignored_ifindexes", ifindex));
    if (owner != link) {
      table.reject_value(
          "ifindexes", fmt::format("ifIndex {} of {} belongs to link {}", ifindex, address, owner));
    }
  }
}

void read_exporters(const TomlTable& flows, FlowConfig& config) {
  for (const TomlTable& table : flows.get_tables("exporters")) {
    const IpAddress address = table.get("address", parse_address);
    const auto [exporter, is_new] = config.exporters.try_emplace(address);
    if (!is_new) table.reject_value("address", fmt::format("{} is listed twice", address));
    if (table.contains("sampling_rate"))
      exporter->second.sampling_rate = table.get_integer("sampling_rate", 1, UINT32_MAX);
    exporter->second.default_ifindex =
        table.get_optional("default_ifindex", parse_ifindex).value_or(0);
    for (const uint32_t ifindex : table.get_list("ignored_ifindexes", parse_ifindex))
      exporter->second.ignored_ifindexes.insert(ifindex);
  }
}

// A manager also receives datagrams on the port of its own `listen`.
void add_flow_port(const TomlTable& root, const TomlTable& table, std::string_view key,
                   const Endpoint& endpoint, FlowConfig& config) {
  if (std::ranges::count(config.listen, endpoint) > 0) return;
  std::vector<Endpoint> others = config.listen;
  others.push_back(root.get("listen", parse_endpoint));
  for (const Endpoint& other : others) {
    if (!has_common_port(endpoint, other)) continue;
    table.reject_value(
        key, fmt::format("flow export on {} would use the same UDP port as {}{}", endpoint, other,
                         &other == &others.back() ? ", the manager's listen" : ""));
  }
  config.listen.push_back(endpoint);
}

}  // namespace

FlowConfig read_flow_config(const TomlTable& root, std::vector<Link>& links) {
  const TomlTable flows = root.get_table("flows");
  FlowConfig config;
  for (const Endpoint& endpoint : flows.get_list("listen", parse_endpoint))
    add_flow_port(root, flows, "listen", endpoint, config);
  if (flows.contains("listen") && config.listen.empty())
    flows.reject_value("listen", "expected at least one HOST:PORT");
  read_exporters(flows, config);
  if (root.contains("sflow")) {
    const TomlTable table = root.get_table("sflow");
    add_flow_port(root, table, "listen", table.get("listen", parse_endpoint), config);
    config.agents = table.get_list("agents", parse_prefix);
    if (config.agents.empty())
      table.reject_value("agents", "list the addresses or prefixes from which sFlow is accepted");
  }
  const std::vector<TomlTable> tables = root.get_tables("links");
  size_t sampled_count = 0;
  for (size_t index = 0; index < links.size(); ++index) {
    const TomlTable& table = tables[index];
    Link& link = links[index];
    if (!table.contains("exporter") && !table.contains("ifindexes")) continue;
    if (link.probe)
      table.reject_value("exporter",
                         "a link has a probe or an exporter; add its interfaces to the exporter's "
                         "ignored_ifindexes");
    if (link.is_scrubber())
      table.reject_value("exporter",
                         "a scrubber returns packets that another link has counted; add its "
                         "interfaces to the exporter's ignored_ifindexes");
    if (++sampled_count > kMaxSampledLinkCountPerMember)
      table.reject_value("exporter", fmt::format("at most {} links may have an exporter",
                                                 kMaxSampledLinkCountPerMember));
    if (config.listen.empty())
      add_flow_port(root, table, "exporter", {"0.0.0.0", kDefaultFlowPort}, config);
    link.is_sampled = true;
    add_link_interfaces(table, link.id, config);
  }
  return config;
}

}  // namespace bifrost
