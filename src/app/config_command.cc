#include "app/config_command.h"

#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <set>

#include "app/api_certificate_monitor.h"
#include "app/enforcer_config.h"
#include "app/listen_addresses.h"
#include "app/manager_config.h"
#include "app/probe_config.h"
#include "common/command.h"
#include "common/files.h"
#include "onboarding/member_layout.h"
#include "roster/revocation_list.h"

namespace bifrost {
namespace {

using std::filesystem::path;

struct CheckOptions {
  std::vector<std::string> paths = {kDefaultMemberDirectory};
  bool is_syntax_only = false;
};

// Returns the status of `directory` if it is a role's: set-group-ID, with the group of its daemon.
std::optional<struct stat> read_role_directory(const path& directory) {
  struct stat status = {};
  if (stat(directory.c_str(), &status) != 0 || (status.st_mode & S_ISGID) == 0 ||
      status.st_gid == 0) {
    return std::nullopt;
  }
  return status;
}

// The daemon's user is the one whose primary group is that of `role_directory`, or its owner.
bool is_readable_by_daemon(const struct stat& file, const struct stat& role_directory) {
  const passwd* owner = getpwuid(file.st_uid);
  if (file.st_uid != 0 && (file.st_uid == role_directory.st_uid ||
                           (owner != nullptr && owner->pw_gid == role_directory.st_gid))) {
    return true;
  }
  if ((file.st_mode & S_IRGRP) == 0) return false;
  if (file.st_gid == role_directory.st_gid) return true;
  const group* file_group = getgrgid(file.st_gid);
  for (char** name = file_group != nullptr ? file_group->gr_mem : nullptr;
       name != nullptr && *name != nullptr; ++name) {
    const passwd* member = getpwnam(*name);
    if (member != nullptr && member->pw_gid == role_directory.st_gid) return true;
  }
  return false;
}

// This command usually runs as root, which can read every file.
Result<> check_secret_permissions(const NodeConfig& config, const path& file) {
  struct stat status = {};
  if (stat(file.c_str(), &status) != 0) return {};
  if ((status.st_mode & S_IROTH) != 0) {
    fmt::print("warning: {} is a secret, but its mode lets every user read it\n", file.native());
    return {};
  }
  // An access control list can name the daemon's user.
  if (getxattr(file.c_str(), "system.posix_acl_access", nullptr, 0) > 0) return {};
  for (const path& directory : {config.tls.key_file.parent_path(), file.parent_path()}) {
    const std::optional<struct stat> role_directory = read_role_directory(directory);
    if (!role_directory) continue;
    if (is_readable_by_daemon(status, *role_directory)) return {};
    return make_input_error(
        "the daemon's user cannot read {0}; run: chgrp --reference={1} {0} && chmod 640 {0}",
        file.native(), directory.native());
  }
  return {};
}

Result<> check_bgp_passwords(const NodeConfig& config, const TomlTable& data_plane) {
  for (const TomlTable& router : data_plane.get_tables("routers")) {
    if (router.contains("password_file"))
      BIFROST_TRY(check_secret_permissions(config, router.get_path("password_file")));
  }
  return {};
}

Result<> check_expiry(const path& file, WallTime expiry_time, Duration warning_period) {
  const WallTime now = SystemClock().wall_now();
  if (expiry_time < now) return make_input_error("{} has expired", file.native());
  if (expiry_time < now + warning_period)
    fmt::print("warning: {} expires in {} hours\n", file.native(), (expiry_time - now) / 1h);
  return {};
}

// A daemon applies the lists of its ca_file, and those that it has stored from its peers.
Result<> check_not_revoked(const NodeConfig& config, const CertifiedKey& node) {
  BIFROST_ASSIGN(const SerialNumber serial_number, get_serial_number(node.certificate));
  std::vector<path> files = {config.tls.ca_file};
  std::error_code ignored;
  for (const path& file :
       std::filesystem::directory_iterator(config.data_directory / "revocations", ignored)) {
    files.push_back(file);
  }
  for (const path& file : files) {
    for (const RevocationList& list :
         read_revocation_lists(file).value_or(std::vector<RevocationList>())) {
      if (!list.serial_numbers.contains(serial_number) ||
          !verify_credentials({{list.ca_certificate}, node}, SystemClock().wall_now())) {
        continue;
      }
      return make_input_error("{} is revoked by {}; copy the node's new certificate to this host",
                              config.tls.certificate_file.native(), file.native());
    }
  }
  return {};
}

Result<TlsCredentials> check_credentials(const NodeConfig& config) {
  BIFROST_ASSIGN(TlsCredentials credentials, load_credentials(config));
  BIFROST_TRY(check_secret_permissions(config, config.tls.key_file));
  BIFROST_TRY(check_not_revoked(config, credentials.node));
  BIFROST_ASSIGN(const WallTime expiry_time, get_expiry_time(credentials.node.certificate));
  BIFROST_TRY(check_expiry(config.tls.certificate_file, expiry_time, kExpiryWarningPeriod));
  return credentials;
}

Result<> check_manager_addresses(const ManagerConfig& config) {
  std::map<std::string, NodeId> nodes;
  for (const auto& [node, address] : config.own_nodes) {
    const auto [other, is_new] = nodes.emplace(to_string(address), node);
    if (is_new) continue;
    return make_input_error("{}: {} and {} have the same address {}", config.node.file.native(),
                            other->second, node, address);
  }
  std::vector<ListenAddress> addresses = {{"api.listen", config.api.listen}};
  if (config.bmp.listen) addresses.push_back({"bmp.listen", *config.bmp.listen});
  return check_listen_addresses(config.node, std::move(addresses));
}

Result<NodeConfig> check_probe_addresses(const ProbeConfig& config) {
  std::vector<ListenAddress> addresses;
  for (size_t index = 0; index < config.inputs.size(); ++index) {
    if (const auto* stream = std::get_if<PcapStreamConfig>(&config.inputs[index].source))
      addresses.push_back({fmt::format("input {}", index + 1), stream->listen});
  }
  BIFROST_TRY(check_listen_addresses(config.node, std::move(addresses)));
  return config.node;
}

Result<NodeConfig> check_enforcer_addresses(const EnforcerConfig& config) {
  BIFROST_TRY(check_listen_addresses(config.node, {}));
  return config.node;
}

// Checks that neighbors, which know only the roster, will accept this manager.
Result<> check_roster_entry(const ManagerConfig& config, const Roster& roster,
                            const CertifiedKey& certified_key) {
  const NodeId& node = config.node.id;
  const Member& member = *roster.find_member(node.asn);
  if (std::ranges::count(member.managers, node.name, &ManagerAddress::name) == 0) {
    return make_input_error("{} does not list {}", config.roster.file.native(), node);
  }
  if (!verify_credentials({member.ca_certificates, certified_key}, SystemClock().wall_now())) {
    return make_input_error("{} does not list the CA that issued {}", config.roster.file.native(),
                            config.node.tls.certificate_file.native());
  }
  for (const Link& link : config.links) {
    if (!link.is_member_link() || roster.find_member(link.peer_asn) != nullptr) continue;
    fmt::print("warning: link {} has kind \"member\", but the roster does not list {}\n", link.id,
               link.peer_asn);
  }
  return {};
}

Result<> check_manager_files(const ManagerConfig& config) {
  BIFROST_ASSIGN(const TlsCredentials credentials, check_credentials(config.node));
  BIFROST_TRY(TokenSet::load(config.api.tokens));
  for (const TokenConfig& token : config.api.tokens)
    BIFROST_TRY(check_secret_permissions(config.node, token.file));
  if (const std::optional<OidcConfig>& oidc = config.api.oidc) {
    BIFROST_TRY(OidcProvider::create(oidc->provider));
    BIFROST_TRY(check_secret_permissions(config.node, oidc->provider.client_secret_file));
  }
  if (config.webhook) {
    BIFROST_TRY(WebhookSender::create(*config.webhook));
    BIFROST_TRY(check_secret_permissions(config.node, config.webhook->token_file));
  }
  if (config.api.tls) {
    BIFROST_TRY(check_tls_files(*config.api.tls));
    BIFROST_TRY(check_secret_permissions(config.node, config.api.tls->key_file));
    BIFROST_ASSIGN(const WallTime expiry_time, read_expiry_time(*config.api.tls));
    BIFROST_TRY(
        check_expiry(config.api.tls->certificate_file, expiry_time, kApiExpiryWarningPeriod));
  }
  BIFROST_ASSIGN(const Membership membership,
                 read_membership(config.roster, config.node.id.asn, config.node.data_directory));
  BIFROST_TRY(check_secret_permissions(config.node, config.roster.signing_key_file));
  BIFROST_TRY(
      check_accepted_version(*membership.roster, config.roster.file, config.node.data_directory));
  BIFROST_TRY(check_received_roster(membership, config.roster.file, config.node.data_directory));
  const auto newer =
      read_auto_installed_roster(config.roster, config.node.id.asn, config.node.data_directory);
  return check_roster_entry(config, newer ? newer->roster : *membership.roster, credentials.node);
}

// Infers the role from the tables that only it has.
Result<NodeConfig> check_file(const path& file, bool is_syntax_only) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(file));
  if (root.contains("roster") || root.contains("api")) {
    BIFROST_ASSIGN(const ManagerConfig config, parse_manager_config(root));
    BIFROST_TRY(check_manager_addresses(config));
    if (!is_syntax_only) BIFROST_TRY(check_manager_files(config));
    return config.node;
  }
  Result<NodeConfig> node = make_input_error(
      "{}:1: expected [roster] for a manager, [[inputs]] for a probe or [dataplane] for an "
      "enforcer; a roster is checked by `bifrost roster verify`",
      file.native());
  if (root.contains("inputs")) node = read_probe_config(root).and_then(check_probe_addresses);
  if (root.contains("dataplane"))
    node = read_enforcer_config(root).and_then(check_enforcer_addresses);
  if (!node || is_syntax_only) return node;
  BIFROST_TRY(check_credentials(*node));
  if (root.contains("dataplane"))
    BIFROST_TRY(check_bgp_passwords(*node, root.get_table("dataplane")));
  return node;
}

Result<std::set<path>> list_config_files(const path& argument) {
  std::error_code error;
  if (!std::filesystem::is_directory(argument, error)) return std::set{argument};
  std::set<path> files;
  for (const path& file : std::filesystem::directory_iterator(argument, error)) {
    const std::string stem = file.stem();
    if (file.extension() == ".toml" && parse_role(stem.substr(0, stem.find('-')))) {
      files.insert(file);
    }
  }
  if (error) return make_input_error("cannot list {}: {}", argument.native(), error.message());
  if (files.empty()) {
    return make_input_error("{} has no daemon configuration; see `bifrost member init`",
                            argument.native());
  }
  return files;
}

Result<> check_files(const CheckOptions& options) {
  std::vector<std::string> errors;
  for (const std::string& argument : options.paths) {
    BIFROST_ASSIGN(const auto files, list_config_files(argument));
    for (const path& file : files) {
      if (const Result<NodeConfig> node = check_file(file, options.is_syntax_only)) {
        fmt::print("ok: {}: {} on {}\n", file.native(), node->id, node->listen);
      } else {
        errors.push_back(node.error().message);
      }
    }
  }
  if (!errors.empty()) return make_input_error("{}", fmt::join(errors, "\nerror: "));
  return {};
}

}  // namespace

void add_config_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("config", "Check configuration")->require_subcommand(1);
  CLI::App& command =
      *group.add_subcommand("check", "Check daemon configuration and the files that it names");
  const auto options = std::make_shared<CheckOptions>();
  command.add_option("paths,-c,--config", options->paths, "Configuration files or directories")
      ->type_name("FILE")
      ->capture_default_str();
  command.add_flag("--syntax-only", options->is_syntax_only,
                   "Do not read certificates, tokens or the roster");
  set_command_action(command, [options] { return check_files(*options); });
}

}  // namespace bifrost
