#include "cli/token_command.h"

#include <fmt/chrono.h>

#include "api/api_config.h"
#include "cli/api_commands.h"
#include "onboarding/file_changes.h"
#include "onboarding/member_layout.h"
#include "onboarding/member_setup.h"
#include "roster/roster_file.h"

namespace bifrost {
namespace {

struct TokenArguments {
  std::string directory = kDefaultMemberDirectory;
  std::string name;
  std::string role = "operator";
  std::vector<std::string> prefixes;
};

Result<std::set<std::filesystem::path>> list_manager_files(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> files;
  std::error_code error;
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(directory, error)) {
    const std::string stem = file.stem();
    if (file.extension() == ".toml" && stem.substr(0, stem.find('-')) == "manager")
      files.insert(file);
  }
  if (!files.empty()) return files;
  return make_input_error("{} has no manager configuration; see `bifrost member init`",
                          directory.native());
}

Result<std::string> format_token_table(const TokenArguments& arguments, const std::string& file) {
  std::vector<std::string> prefixes;
  for (const std::string& text : arguments.prefixes) {
    BIFROST_ASSIGN(const Prefix prefix, parse_prefix(text));
    prefixes.push_back(quote_toml(to_string(prefix)));
  }
  std::string table =
      fmt::format("\n[[api.tokens]]\nname = {}\nrole = {}\nfile = {}\n", quote_toml(arguments.name),
                  quote_toml(arguments.role), quote_toml(file));
  if (prefixes.empty()) return table;
  return table + fmt::format("prefixes = [{}]\nhistory_since = \"{:%FT%TZ}\"\n",
                             fmt::join(prefixes, ", "), fmt::gmtime(std::time(nullptr)));
}

// Not an error, because only a running manager knows the published prefixes.
Result<> report_unlisted_prefixes(const TokenArguments& arguments) {
  const auto member_file = std::filesystem::path(arguments.directory) / kMemberFile;
  const Result<Member> member = read_member_file(member_file);
  if (!member) return {};  // A manager's host does not need this file.
  for (const std::string& text : arguments.prefixes) {
    BIFROST_ASSIGN(const Prefix prefix, parse_prefix(text));
    const auto contains_prefix = [&](const Prefix& listed) { return listed.contains(prefix); };
    if (std::ranges::any_of(member->prefixes, contains_prefix)) continue;
    fmt::print(stderr,
               "warning: {} is not inside a prefix of {}; the token can alert only for addresses "
               "that `bifrost prefix list` shows as protected\n",
               prefix, member_file.native());
  }
  return {};
}

std::string get_token_file(const std::string& name) {
  return fmt::format("manager/{}.token", name);
}

Result<> apply_token_changes(const FileChanges& changes) {
  BIFROST_TRY(write_changes(changes));
  for (const FileChange& change : changes)
    fmt::print("{} {}\n", change.is_removal ? "removed" : "wrote", change.path.native());
  fmt::print("{}\n",
             changes.empty()
                 ? "no change"
                 : "Copy the files to the managers' hosts, then: systemctl reload 'bifrost-*'");
  return {};
}

Result<> add_token(const TokenArguments& arguments) {
  BIFROST_TRY(validate_name(arguments.name));
  const std::filesystem::path directory = arguments.directory;
  const std::string token_file = get_token_file(arguments.name);
  BIFROST_ASSIGN(const std::string table, format_token_table(arguments, token_file));
  BIFROST_ASSIGN(const auto config_files, list_manager_files(directory));
  BIFROST_TRY(require_absent(directory / token_file));
  FileChanges changes = {{directory / token_file, generate_token(), FileMode::kDaemonSecret}};
  for (const std::filesystem::path& file : config_files) {
    BIFROST_ASSIGN(const TomlTable root, read_toml_file(file));
    const std::vector<TokenConfig> tokens = read_api_config(root).tokens;
    if (std::ranges::count(tokens, arguments.name, &TokenConfig::name) > 0)
      return make_input_error("{} already has a token {}", file.native(), arguments.name);
    BIFROST_ASSIGN(changes.emplace_back(), append_toml(file, table));
  }
  BIFROST_TRY(apply_token_changes(changes));
  return report_unlisted_prefixes(arguments);
}

// Deletes only the file that add_token() writes, and only if the removed entry alone names it.
Result<> remove_token(const TokenArguments& arguments) {
  BIFROST_TRY(validate_name(arguments.name));
  const auto token_file =
      std::filesystem::path(arguments.directory) / get_token_file(arguments.name);
  BIFROST_ASSIGN(const auto config_files, list_manager_files(arguments.directory));
  FileChanges changes;
  const auto is_token_file = [&](const std::filesystem::path& file) {
    std::error_code error;
    return std::filesystem::equivalent(file, token_file, error);
  };
  bool is_file_named = false;
  bool is_file_shared = false;
  for (const std::filesystem::path& file : config_files) {
    BIFROST_ASSIGN(const TomlTable root, read_toml_file(file));
    const std::vector<TokenConfig> tokens = read_api_config(root).tokens;
    if (root.contains("webhook") && root.get_table("webhook").contains("token_file"))
      is_file_shared |= is_token_file(root.get_table("webhook").get_path("token_file"));
    for (size_t index = 0; index < tokens.size(); ++index) {
      if (tokens[index].name != arguments.name) {
        is_file_shared |= is_token_file(tokens[index].file);
        continue;
      }
      is_file_named |= is_token_file(tokens[index].file);
      if (tokens.size() == 1)
        return make_input_error("{} is the only token of {}; add another one first", arguments.name,
                                file.native());
      BIFROST_ASSIGN(changes.emplace_back(), remove_toml_table(file, "api.tokens", index));
    }
  }
  if (is_file_named && !is_file_shared) changes.push_back({.path = token_file, .is_removal = true});
  return apply_token_changes(changes);
}

CLI::App& add_token_subcommand(CLI::App& group, const char* name, const char* description,
                               TokenArguments& arguments) {
  CLI::App& command = *group.add_subcommand(name, description);
  command.add_option("name", arguments.name, "The actor in the audit log")->required();
  command.add_option("-d,--directory", arguments.directory, "The member's configuration directory")
      ->type_name("DIRECTORY")
      ->capture_default_str();
  return command;
}

}  // namespace

void add_token_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("token", "Manage API tokens")->require_subcommand(1);
  const auto arguments = std::make_shared<TokenArguments>();
  CLI::App& command = add_token_subcommand(
      group, "add", "Create a token, and add it to each manager's configuration", *arguments);
  command.add_option("--role", arguments->role)
      ->transform(make_choice_validator({"operator", "read_only"}))
      ->capture_default_str();
  auto* scope = command.add_option_group("Scope")->require_option(1);
  scope->add_option("--prefix", arguments->prefixes, "What a customer may see and alert")
      ->type_name("PREFIX")
      ->delimiter(',');
  scope->add_flag("--unscoped")->description("Access to the whole member");
  set_command_action(command, [arguments] { return add_token(*arguments); });
  set_command_action(
      add_token_subcommand(group, "remove",
                           "Delete a token, and remove it from each manager's configuration",
                           *arguments),
      [arguments] { return remove_token(*arguments); });
}

}  // namespace bifrost
