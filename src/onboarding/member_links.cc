#include "onboarding/member_links.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/enum_names.h"
#include "common/ifindex.h"
#include "onboarding/member_keys.h"
#include "onboarding/member_layout.h"
#include "onboarding/starter_config.h"
#include "roster/roster_file.h"

namespace bifrost {
namespace {

using std::filesystem::path;

constexpr uint16_t kFirstProbePort = 7500;
// An enforcer requires the setting, so that its links are not omitted by mistake.
constexpr std::string_view kEmptyLinkList = "links = []";

std::optional<TomlTable> find_link_table(const TomlTable& parent, const LinkId& link) {
  for (const TomlTable& table : parent.get_tables("links")) {
    if (table.get_name("id") == link.value) return table;
  }
  return std::nullopt;
}

// Checks that the link's interfaces are unused, and returns a port that no probe uses.
Result<uint16_t> check_existing_links(const TomlTable& root, const LinkSetup& setup) {
  std::set<uint16_t> used_ports;
  for (const char* key : {"probes", "enforcers"}) {
    for (const TomlTable& table : root.get_tables(key))
      used_ports.insert(table.get("address", parse_endpoint).port);
  }
  for (const TomlTable& table : root.get_tables("links")) {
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
    BIFROST_ASSIGN(changes.emplace_back(),
                   append_toml(config_file, format_enforcer_link(setup), kEmptyLinkList));
  }
  return root->get_name("name");
}

// Returns the option whose value differs from the link's configuration, or null.
const char* find_changed_option(const path& directory, const TomlTable& table,
                                const LinkSetup& setup) {
  const Link& link = setup.link;
  const std::optional<Endpoint> probe = table.get_optional("probe", parse_endpoint);
  if (table.get("kind", parse_link_kind) != link.kind) return "--kind";
  if (table.get_optional("peer_asn", parse_asn).value_or(Asn{}) != link.peer_asn)
    return "--peer-asn";
  if (table.get_optional("exporter", parse_address) != setup.exporter) return "--exporter";
  if (!std::ranges::is_permutation(table.get_list("ifindexes", parse_ifindex), setup.ifindexes))
    return "--ifindex";
  if ((probe || table.contains("probes")) == setup.is_unprobed) return "--unprobed";
  if (link.probe && link.probe != probe) return "--probe";
  if (const auto enforcer = read_toml_file(directory / kEnforcerConfigFile)) {
    const auto entry = find_link_table(enforcer->get_table("dataplane"), link.id);
    if (entry && entry->get_string("interface") != setup.interface) return "--interface";
  }
  const auto probe_config = read_toml_file(directory / get_probe_config_file(link.id));
  if (!probe_config) return nullptr;
  const auto has_input = [&](const char* key, auto parse, const auto& value) {
    return std::ranges::any_of(probe_config->get_tables("inputs"), [&](const TomlTable& input) {
      return input.get_optional(key, parse) == value;
    });
  };
  if (setup.feed_in && !has_input("listen", parse_endpoint, setup.feed_in)) return "--feed-in";
  if (setup.feed_out && !has_input("listen", parse_endpoint, setup.feed_out)) return "--feed-out";
  const auto parse_text = [](std::string_view text) { return Result<std::string>(text); };
  return setup.feed_in || has_input("interface", parse_text, setup.interface) ? nullptr
                                                                              : "--interface";
}

// Completes `setup.link`, and adds the files of a link that the first manager lacks.
Result<> create_link(const path& directory, const Member& member, const TomlTable& root,
                     LinkSetup& setup, FileChanges& changes) {
  Link& link = setup.link;
  BIFROST_ASSIGN(const uint16_t free_port, check_existing_links(root, setup));
  if (!setup.is_unprobed) {
    BIFROST_ASSIGN(link.probe, choose_address(member, link.probe, Role::kProbe, free_port));
    BIFROST_TRY(add_probe(directory, member.asn, setup, changes));
  }
  BIFROST_ASSIGN(link.enforcer_name, add_link_to_enforcer(directory, setup, changes));
  return {};
}

// The daemon of `root` would refuse its configuration without the link.
Result<> check_link_unreferenced(const TomlTable& root, const LinkId& link) {
  const auto parse_link = [](std::string_view text) {
    return Result<LinkId>(LinkId{std::string(text)});
  };
  const auto check_table = [&](const TomlTable& table, const char* key,
                               const char* name) -> Result<> {
    if (std::ranges::count(table.get_list(key, parse_link), link) == 0) return {};
    return make_input_error("{}: {} names the link {}; remove it there first",
                            root.get_file_path().native(), name, link);
  };
  for (const TomlTable& table : root.get_tables("prefixes"))
    BIFROST_TRY(check_table(table.get_table("scrubber"), "link", "[[prefixes]]"));
  for (const TomlTable& table : root.get_table("dataplane").get_tables("scopes"))
    BIFROST_TRY(check_table(table, "links", "[[dataplane.scopes]]"));
  for (const TomlTable& table : root.get_table("dataplane").get_tables("redirects"))
    BIFROST_TRY(check_table(table, "link", "[[dataplane.redirects]]"));
  return {};
}

// A probe refuses an input that has neither a split rule nor a link, and a file without inputs.
Result<> remove_own_inputs(const TomlTable& root, const TomlTable& link, FileChange& change) {
  const std::vector<std::string> names =
      link.get_list("inputs", [](std::string_view text) { return Result<std::string>(text); });
  const auto is_own = [&](const TomlTable& input) {
    return std::ranges::count(names, input.get_string("name", "")) > 0 &&
           input.get_choice("split", {"none", "vlan", "tunnel_id"}, "none") == "none";
  };
  const std::vector<TomlTable> inputs = root.get_tables("inputs");
  if (std::ranges::all_of(inputs, is_own)) return {};
  for (size_t index = inputs.size(); index-- > 0;) {
    if (is_own(inputs[index])) BIFROST_TRY(remove_toml_table(change, "inputs", index));
  }
  return {};
}

// Removes the entry of `link` from the [[links]] of `file`, or of its table `parent_name`.
Result<> remove_link_entry(const path& file, std::string_view parent_name, const LinkId& link,
                           FileChanges& changes) {
  const Result<TomlTable> root = read_toml_file(file);
  if (!root && root.error().code == ErrorCode::kNotFound) return {};
  BIFROST_TRY(root);
  BIFROST_TRY(check_link_unreferenced(*root, link));
  const auto tables =
      (parent_name.empty() ? *root : root->get_table(parent_name)).get_tables("links");
  const auto table = std::ranges::find(tables, link.value,
                                       [](const TomlTable& each) { return each.get_name("id"); });
  if (table == tables.end()) return {};
  BIFROST_ASSIGN(
      changes.emplace_back(),
      remove_toml_table(file, parent_name.empty() ? "links" : fmt::format("{}.links", parent_name),
                        table - tables.begin()));
  if (!parent_name.empty() && tables.size() == 1)
    return insert_toml_setting(changes.back(), fmt::format("[{}]", parent_name), kEmptyLinkList);
  return remove_own_inputs(*root, *table, changes.back());
}

Result<> remove_own_probe(const path& directory, Asn asn, const LinkId& link,
                          FileChanges& changes) {
  const path config_file = directory / get_probe_config_file(link);
  const path credential_file = directory / get_credential_file({asn, Role::kProbe, link.value});
  if (!require_absent(credential_file)) {
    BIFROST_ASSIGN(const auto certificates, read_certificates(credential_file));
    BIFROST_ASSIGN(const SerialNumber number, get_serial_number(certificates.front()));
    BIFROST_ASSIGN(changes.emplace_back(), revoke_serial_numbers(directory, {number}));
  }
  for (const path& file : {config_file, credential_file}) {
    if (!require_absent(file)) changes.push_back({.path = file, .is_removal = true});
  }
  return {};
}

// The configuration does not record which members an IXP port reaches.
bool may_reach_peer(const TomlTable& root, const LinkId& removed_link, Asn peer) {
  return std::ranges::any_of(root.get_tables("links"), [&](const TomlTable& table) {
    return table.get_name("id") != removed_link.value &&
           (table.get("kind", parse_link_kind) == wire::LINK_KIND_IXP ||
            table.get_optional("peer_asn", parse_asn) == peer);
  });
}

}  // namespace

Result<FileChanges> add_link(const path& directory, LinkSetup setup) {
  BIFROST_ASSIGN(Member member, read_member_file(directory / kMemberFile));
  setup.is_unprobed |= setup.exporter.has_value();
  BIFROST_TRY(validate_link(setup, member.asn));
  Link& link = setup.link;
  if (link.kind != wire::LINK_KIND_IXP && !setup.peer_asns.empty()) {
    link.peer_asn = setup.peer_asns.front();
    if (!link.is_member_link()) setup.peer_asns.clear();  // It is no neighbor in the roster.
  }
  FileChanges changes;
  for (const ManagerAddress& manager : member.managers) {
    const path config_file = directory / get_manager_config_file(manager.name);
    BIFROST_ASSIGN(const TomlTable root, read_toml_file(config_file));
    if (const std::optional<TomlTable> table = find_link_table(root, link.id)) {
      if (const char* option = find_changed_option(directory, *table, setup)) {
        return make_input_error(
            "{} already has the link {}, with another {}; run `bifrost member remove-link` first",
            config_file.native(), link.id, option);
      }
      link.probe = table->get_optional("probe", parse_endpoint);
      link.enforcer_name = table->get_string("enforcer", "");
      continue;
    }
    if (manager == member.managers.front())
      BIFROST_TRY(create_link(directory, member, root, setup, changes));
    BIFROST_ASSIGN(changes.emplace_back(), append_toml(config_file, format_manager_link(setup)));
  }
  const size_t neighbor_count = member.neighbors.size();
  for (const Asn peer : setup.peer_asns) {
    if (std::ranges::count(member.neighbors, peer) == 0) member.neighbors.push_back(peer);
  }
  if (member.neighbors.size() > neighbor_count)
    changes.push_back(format_member_file(directory, member));
  return changes;
}

Result<FileChanges> remove_link(const path& directory, const LinkId& link) {
  BIFROST_TRY(validate_name(link.value));
  BIFROST_ASSIGN(Member member, read_member_file(directory / kMemberFile));
  BIFROST_ASSIGN(const TomlTable root,
                 read_toml_file(directory / get_manager_config_file(member.managers[0].name)));
  FileChanges changes;
  BIFROST_TRY(remove_link_entry(directory / kEnforcerConfigFile, "dataplane", link, changes));
  if (const std::optional<TomlTable> table = find_link_table(root, link)) {
    if (table->contains("probe"))
      BIFROST_TRY(remove_own_probe(directory, member.asn, link, changes));
    const auto parse_file = [](std::string_view name) {
      return Result<std::string>(get_probe_config_file({std::string(name)}));
    };
    for (const std::string& file : table->get_list("probes", parse_file))
      BIFROST_TRY(remove_link_entry(directory / file, "", link, changes));
    const std::optional<Asn> peer = table->get_optional("peer_asn", parse_asn);
    if (table->get("kind", parse_link_kind) == wire::LINK_KIND_MEMBER && peer &&
        !may_reach_peer(root, link, *peer) && std::erase(member.neighbors, *peer) > 0) {
      changes.push_back(format_member_file(directory, member));
    }
  }
  // The first manager's file comes last, so that a repetition completes an interrupted removal.
  for (const ManagerAddress& manager : member.managers | std::views::reverse) {
    BIFROST_TRY(
        remove_link_entry(directory / get_manager_config_file(manager.name), "", link, changes));
  }
  return changes;
}

}  // namespace bifrost
