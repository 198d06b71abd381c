#include "onboarding/member_setup.h"

#include <sodium.h>

#include <algorithm>
#include <set>

#include "common/ifindex.h"
#include "onboarding/member_keys.h"
#include "onboarding/member_layout.h"
#include "onboarding/starter_config.h"
#include "roster/roster_file.h"

namespace bifrost {
namespace {

using std::filesystem::path;

constexpr uint16_t kDefaultEnforcerPort = 7420;
constexpr uint16_t kFirstProbePort = 7500;

std::string generate_token() {
  std::array<uint8_t, 24> bytes;
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}\n", fmt::join(bytes, ""));
}

Result<Endpoint> choose_address(const Member& member, const std::optional<Endpoint>& address,
                                Role role, uint16_t default_port) {
  if (address) return *address;
  if (member.managers.size() == 1) return Endpoint{"127.0.0.1", default_port};
  return make_input_error("--{} is required: all {} managers must be able to reach that address",
                          role, member.managers.size());
}

// Checks that `link` is new, and returns a port that no probe uses.
Result<uint16_t> check_existing_links(const path& config_file, const LinkSetup& setup) {
  const Link& link = setup.link;
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(config_file));
  std::set<uint16_t> used_ports;
  for (const TomlTable& table : root.get_tables("links")) {
    if (table.get_name("id") == link.id.value) {
      return make_input_error("{} already has the link {}", config_file.native(), link.id);
    }
    if (const auto probe = table.get_optional("probe", parse_endpoint)) {
      used_ports.insert(probe->port);
    }
    if (table.get_optional("exporter", parse_address) != setup.exporter) continue;
    for (const uint32_t ifindex : table.get_list("ifindexes", parse_ifindex)) {
      if (std::ranges::count(setup.ifindexes, ifindex) > 0)
        return make_input_error("ifIndex {} belongs to link {}", ifindex, table.get_name("id"));
    }
  }
  uint16_t port = kFirstProbePort;
  while (used_ports.contains(port)) ++port;
  return port;
}

Result<> validate_link(const LinkSetup& setup, Asn local_asn) {
  const Link& link = setup.link;
  BIFROST_TRY(validate_name(link.id.value));
  if (link.is_member_link() && setup.peer_asns.size() != 1) {
    return make_input_error("exactly one --peer-asn is required with --kind member");
  }
  if (link.is_scrubber() && !setup.peer_asns.empty()) {
    return make_input_error("--peer-asn is not valid with --kind scrubber");
  }
  if (link.kind != wire::LINK_KIND_IXP && setup.peer_asns.size() > 1) {
    return make_input_error("several --peer-asn are valid only with --kind ixp");
  }
  if (std::ranges::count(setup.peer_asns, local_asn) > 0)
    return make_input_error("--peer-asn is this member's own ASN");
  if (!setup.is_unprobed && setup.interface.empty() && !setup.feed_in) {
    return make_input_error(
        "expected --interface, --feed-in with --feed-out, --exporter or --unprobed");
  }
  if (link.is_scrubber() && setup.exporter)
    return make_input_error("--exporter is not valid with --kind scrubber");
  return {};
}

Result<> add_probe(const path& directory, Asn asn, const LinkSetup& setup, FileChanges& changes) {
  const path config_file = directory / get_probe_config_file(setup.link.id);
  BIFROST_TRY(require_absent(config_file));
  BIFROST_ASSIGN(const CertifiedKey ca, read_issuing_ca(directory, asn));
  BIFROST_ASSIGN(changes.emplace_back(),
                 issue_credential_file(directory, ca, {asn, Role::kProbe, setup.link.id.value}));
  changes.push_back({config_file, format_probe_config(directory, asn, setup)});
  return {};
}

// Returns the name of the enforcer, or "" when it cannot limit the link.
Result<std::string> add_link_to_enforcer(const path& directory, const LinkSetup& setup,
                                         FileChanges& changes) {
  const path config_file = directory / kEnforcerConfigFile;
  const Result<TomlTable> root = read_toml_file(config_file);
  if (!root && root.error().code == ErrorCode::kNotFound) return "";
  BIFROST_TRY(root);
  const auto type =
      root->get_table("dataplane").get_choice("type", {"nftables", "xdp", "flowspec", "socket"});
  if (setup.link.is_scrubber()) {
    // Such a link hosts no limit, so it needs an enforcer only for a redirect.
    const auto is_redirect = [&](const TomlTable& entry) {
      return entry.get_name("link") == setup.link.id.value;
    };
    if (std::ranges::none_of(root->get_table("dataplane").get_tables("redirects"), is_redirect))
      return "";
  } else if (type == "nftables" || type == "xdp") {
    if (setup.interface.empty()) return "";
    BIFROST_ASSIGN(changes.emplace_back(), append_toml(config_file, format_enforcer_link(setup)));
  }
  return root->get_name("name");
}

}  // namespace

Result<FileChanges> initialize_member(const path& directory, const MemberSetup& setup) {
  const Member& member = setup.member;
  BIFROST_ASSIGN(const Endpoint enforcer_address,
                 choose_address(member, setup.enforcer, Role::kEnforcer, kDefaultEnforcerPort));
  const CertifiedKey ca = create_ca(member.asn, SystemClock().wall_now());
  FileChanges changes = format_member_keys(directory, member, {{ca}, {generate_private_key()}});
  for (const char* token_file : {kOperatorTokenFile, kReadOnlyTokenFile}) {
    changes.push_back({directory / token_file, generate_token(), FileMode::kDaemonSecret});
  }
  for (const ManagerAddress& manager : member.managers) {
    BIFROST_ASSIGN(
        changes.emplace_back(),
        issue_credential_file(directory, ca, {member.asn, Role::kManager, manager.name}));
    changes.push_back({directory / get_manager_config_file(manager.name),
                       format_manager_config(directory, setup, manager, enforcer_address)});
  }
  BIFROST_ASSIGN(changes.emplace_back(),
                 issue_credential_file(directory, ca, {member.asn, Role::kEnforcer, "0"}));
  changes.push_back({directory / kEnforcerConfigFile,
                     format_enforcer_config(directory, setup, enforcer_address)});
  for (const FileChange& change : changes) BIFROST_TRY(require_absent(change.path));
  return changes;
}

Result<FileChanges> add_link(const path& directory, LinkSetup setup) {
  BIFROST_ASSIGN(Member member, read_member_file(directory / kMemberFile));
  setup.is_unprobed |= setup.exporter.has_value();
  BIFROST_TRY(validate_link(setup, member.asn));
  Link& link = setup.link;
  if (link.kind != wire::LINK_KIND_IXP && !setup.peer_asns.empty()) {
    link.peer_asn = setup.peer_asns.front();
    if (!link.is_member_link()) setup.peer_asns.clear();  // It is no neighbor in the roster.
  }
  BIFROST_ASSIGN(
      const uint16_t free_port,
      check_existing_links(directory / get_manager_config_file(member.managers[0].name), setup));

  FileChanges changes;
  if (!setup.is_unprobed) {
    BIFROST_ASSIGN(link.probe, choose_address(member, link.probe, Role::kProbe, free_port));
    BIFROST_TRY(add_probe(directory, member.asn, setup, changes));
  }
  BIFROST_ASSIGN(link.enforcer_name, add_link_to_enforcer(directory, setup, changes));
  for (const ManagerAddress& manager : member.managers) {
    BIFROST_ASSIGN(
        changes.emplace_back(),
        append_toml(directory / get_manager_config_file(manager.name), format_manager_link(setup)));
  }
  const size_t neighbor_count = member.neighbors.size();
  for (const Asn peer : setup.peer_asns) {
    if (std::ranges::count(member.neighbors, peer) == 0) member.neighbors.push_back(peer);
  }
  if (member.neighbors.size() > neighbor_count)
    changes.push_back(format_member_file(directory, member));
  return changes;
}

}  // namespace bifrost
