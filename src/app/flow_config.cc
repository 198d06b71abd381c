#include "app/flow_config.h"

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
    for (const uint32_t ifindex : table.get_list("ignored_ifindexes", parse_ifindex))
      exporter->second.ignored_ifindexes.insert(ifindex);
  }
}

}  // namespace

FlowConfig read_flow_config(const TomlTable& root, std::vector<Link>& links) {
  const TomlTable flows = root.get_table("flows");
  FlowConfig config{.listen = flows.get_list("listen", parse_endpoint)};
  if (flows.contains("listen") && config.listen.empty())
    flows.reject_value("listen", "expected at least one HOST:PORT");
  read_exporters(flows, config);
  if (root.contains("sflow")) {
    const TomlTable table = root.get_table("sflow");
    const Endpoint endpoint = table.get("listen", parse_endpoint);
    if (std::ranges::count(config.listen, endpoint) == 0) config.listen.push_back(endpoint);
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
    if (config.listen.empty()) config.listen = {{"0.0.0.0", kDefaultFlowPort}};
    link.is_sampled = true;
    add_link_interfaces(table, link.id, config);
  }
  return config;
}

}  // namespace bifrost
