#include "onboarding/starter_config.h"

#include "common/toml_reader.h"
#include "onboarding/member_layout.h"

namespace bifrost {
namespace {

constexpr std::string_view kNodeTemplate =
    R"(# Check this file with `bifrost config check`. Paths are relative to it.
asn = {0}
name = "{1}"
listen = "{2}"
data_directory = "{3}"
# metrics_listen = "127.0.0.1:{4}"

[tls]
ca_file = "{5}"
certificate_file = "{6}"
key_file = "{6}"
)";

constexpr std::string_view kManagerTemplate = R"(
[roster]
file = "{}"
trust_file = "{}"
signing_key_file = "{}"
auto_install = true  # Install a newer roster from a peer if the quorum has signed it.

[api]
listen = "{}"

[[api.tokens]]
name = "operator"
role = "operator"
file = "{}"

[[api.tokens]]
name = "read-only"
role = "read_only"
file = "{}"

[policy]
mode = "automatic"  # For limits in this network: automatic, manual or dry_run.

[[enforcers]]
name = "0"
address = "{}"
)";

constexpr std::string_view kLiveInputTemplate = R"(
[[inputs]]
type = "af_packet"
interface = {}
direction = "host"  # This host forwards the link's traffic. A mirror port needs another value.
)";

constexpr std::string_view kFeedInputTemplate = R"(
[[inputs]]
type = "pcap_stream"
listen = "{}"
# senders = ["192.0.2.1"]  # The hosts that may connect. Required unless listen is on loopback.
direction = "{}"
)";

// The systemd units can write only their StateDirectory. Any other setup is self-contained.
std::string get_data_directory(const std::filesystem::path& directory, const NodeId& node) {
  std::error_code error;
  if (std::filesystem::relative(directory, kDefaultMemberDirectory, error) != ".") {
    return fmt::format("data/{}-{}", node.role, node.name);
  }
  return fmt::format("/var/lib/bifrost/{}{}", node.role,
                     node.role == Role::kProbe ? "-" + node.name : "");
}

int suggest_metrics_port(Role role, const Endpoint& listen) {
  if (role == Role::kProbe) return listen.port + 100;
  return role == Role::kManager ? 7490 : 7491;
}

std::string format_node_config(const std::filesystem::path& directory, const NodeId& node,
                               const Endpoint& listen) {
  return fmt::format(kNodeTemplate, node.asn.value, node.name, listen,
                     get_data_directory(directory, node), suggest_metrics_port(node.role, listen),
                     kCaCertificateFile, get_credential_file(node));
}

}  // namespace

std::string format_manager_config(const std::filesystem::path& directory, const MemberSetup& setup,
                                  const ManagerAddress& manager, const Endpoint& enforcer_address) {
  return format_node_config(directory, {setup.member.asn, Role::kManager, manager.name},
                            manager.address) +
         fmt::format(kManagerTemplate, kRosterFile, kTrustFile, kSigningKeyFile, setup.api_listen,
                     kOperatorTokenFile, kReadOnlyTokenFile, enforcer_address);
}

std::string format_enforcer_config(const std::filesystem::path& directory, const MemberSetup& setup,
                                   const Endpoint& enforcer_address) {
  return format_node_config(directory, {setup.member.asn, Role::kEnforcer, "0"}, enforcer_address) +
         "\n[dataplane]\n" +
         (setup.socket_data_plane
              ? fmt::format("type = \"socket\"\naddress = \"{}\"\n", *setup.socket_data_plane)
              : "type = \"nftables\"\n");
}

std::string format_probe_config(const std::filesystem::path& directory, Asn asn,
                                const LinkSetup& setup) {
  std::string text =
      format_node_config(directory, {asn, Role::kProbe, setup.link.id.value}, *setup.link.probe);
  if (!setup.feed_in || !setup.feed_out) {
    return text + fmt::format(kLiveInputTemplate, quote_toml(setup.interface));
  }
  return text + fmt::format(kFeedInputTemplate, *setup.feed_in, "in") +
         fmt::format(kFeedInputTemplate, *setup.feed_out, "out");
}

std::string format_manager_link(const LinkSetup& setup) {
  const Link& link = setup.link;
  std::string text =
      fmt::format("[[links]]\nid = \"{}\"\nkind = \"{}\"\n", link.id, to_string(link.kind));
  if (link.peer_asn != Asn{}) text += fmt::format("peer_asn = {}\n", link.peer_asn.value);
  if (link.probe) text += fmt::format("probe = \"{}\"\n", *link.probe);
  if (setup.exporter) {
    text += fmt::format("exporter = \"{}\"\nifindexes = [{}]\n", *setup.exporter,
                        fmt::join(setup.ifindexes, ", "));
  }
  return text + fmt::format("enforcer = {}\n", quote_toml(link.enforcer_name));
}

std::string format_enforcer_link(const LinkSetup& setup) {
  return fmt::format("[[dataplane.links]]\nid = \"{}\"\ninterface = {}\n", setup.link.id,
                     quote_toml(setup.interface));
}

}  // namespace bifrost
