#include "app/config_command.h"

#include <sys/stat.h>

#include <set>

#include "app/enforcer_config.h"
#include "app/manager_config.h"
#include "app/probe_config.h"
#include "common/command.h"
#include "common/files.h"
#include "onboarding/member_layout.h"

namespace bifrost {
namespace {

using std::filesystem::path;

struct CheckOptions {
  std::vector<std::string> paths = {kDefaultMemberDirectory};
  bool is_syntax_only = false;
};

// This command usually runs as root. A daemon instead reads root's files through the group of its
// role's set-group-ID directory.
Result<> check_secret_permissions(const path& file) {
  struct stat status = {};
  struct stat directory = {};
  if (stat(file.c_str(), &status) != 0) return {};
  if ((status.st_mode & S_IROTH) != 0) {
    fmt::print("warning: {} is a secret, but its mode lets every user read it\n", file.native());
    return {};
  }
  const bool is_in_role_directory = stat(file.parent_path().c_str(), &directory) == 0 &&
                                    (directory.st_mode & S_ISGID) != 0 && directory.st_gid != 0;
  const bool is_group_readable =
      status.st_gid == directory.st_gid && (status.st_mode & S_IRGRP) != 0;
  if (!is_in_role_directory || status.st_uid != 0 || is_group_readable) return {};
  return make_input_error(
      "the daemon's user cannot read {0}; run: chgrp --reference={1} {0} && chmod 640 {0}",
      file.native(), file.parent_path().native());
}

Result<TlsCredentials> check_credentials(const NodeConfig& config) {
  BIFROST_ASSIGN(TlsCredentials credentials, load_credentials(config));
  BIFROST_TRY(check_secret_permissions(config.tls.key_file));
  BIFROST_ASSIGN(const WallTime expiry_time, get_expiry_time(credentials.node.certificate));
  const Duration remaining_time = expiry_time - SystemClock().wall_now();
  if (remaining_time < kExpiryWarningPeriod) {
    fmt::print("warning: {} expires in {} hours\n", config.tls.certificate_file.native(),
               remaining_time / 1h);
  }
  return credentials;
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
    BIFROST_TRY(check_secret_permissions(token.file));
  if (const std::optional<OidcConfig>& oidc = config.api.oidc) {
    BIFROST_TRY(OidcProvider::create(oidc->provider));
    BIFROST_TRY(check_secret_permissions(oidc->provider.client_secret_file));
  }
  if (config.webhook) {
    BIFROST_TRY(WebhookSender::create(*config.webhook));
    BIFROST_TRY(check_secret_permissions(config.webhook->token_file));
  }
  if (config.api.tls) {
    BIFROST_TRY(check_tls_files(*config.api.tls));
    BIFROST_TRY(check_secret_permissions(config.api.tls->key_file));
  }
  BIFROST_ASSIGN(const Membership membership,
                 read_membership(config.roster, config.node.id.asn, config.node.data_directory));
  BIFROST_TRY(check_secret_permissions(config.roster.signing_key_file));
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
    if (!is_syntax_only) BIFROST_TRY(check_manager_files(config));
    return config.node;
  }
  const auto get_node = [](const auto& config) { return config.node; };
  Result<NodeConfig> node = make_input_error(
      "{}:1: expected [roster] for a manager, [[inputs]] for a probe or [dataplane] for an "
      "enforcer; a roster is checked by `bifrost roster verify`",
      file.native());
  if (root.contains("inputs")) node = read_probe_config(root).map(get_node);
  if (root.contains("dataplane")) node = read_enforcer_config(root).map(get_node);
  if (node && !is_syntax_only) BIFROST_TRY(check_credentials(*node));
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
