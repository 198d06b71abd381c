#include "cli/onboarding_commands.h"

#include "api/document.h"
#include "cli/membership_commands.h"
#include "common/command.h"
#include "common/ifindex.h"
#include "onboarding/member_keys.h"
#include "onboarding/member_layout.h"
#include "onboarding/member_links.h"
#include "onboarding/roster_editing.h"
#include "roster/roster_diff.h"

namespace bifrost {
namespace {

using std::filesystem::path;

constexpr const char* kReloadHint =
    "Copy the files to the nodes' hosts, then: systemctl reload 'bifrost-*'";
constexpr const char* kPublishHint =
    "Copy ca.crt and signing.key to the nodes' hosts, reload them, and send member.toml to the "
    "roster's maintainer.";
constexpr const char* kSignHint =
    "The new version needs signatures: bifrost roster sign --key FILE";

// One command runs per process, so all commands share the variables that CLI11 fills.
struct Arguments {
  path directory = kDefaultMemberDirectory;
  path roster_file = kRosterFile;
  std::optional<path> trust_file;
  path key_file;
  std::vector<path> input_files;
  std::optional<int> quorum;
  MemberSetup member;
  std::vector<Endpoint> manager_addresses;
  LinkSetup link;
  NodeId node;
  std::vector<SerialNumber> serial_numbers;
  int lifetime_days = kDefaultCertificateLifetime / std::chrono::days(1);
  int grace_s = 60;
  bool shows_installed_roster = false;

  Duration get_lifetime() const { return std::chrono::days(lifetime_days); }
  path get_trust_file() const { return trust_file.value_or(kTrustFile); }
};

using ArgumentsPointer = std::shared_ptr<Arguments>;

Result<path> parse_path(std::string_view text) {
  return path(text);
}

// Stores each value of the option, converted by `parse`, in `target`: a value or a vector.
template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const char* type_name,
                               Target& target, Parser parse, const std::string& help) {
  constexpr bool kIsList = requires { target.emplace_back(); };
  const auto store = [name, &target, parse](const CLI::results_t& texts) {
    for (const std::string& text : texts) {
      auto value = parse(text);
      if (!value) throw CLI::ValidationError(name, value.error().message);
      if constexpr (kIsList) {
        target.push_back(std::move(*value));
      } else {
        target = std::move(*value);
      }
    }
    return true;
  };
  CLI::Option* option =
      command.add_option(name, CLI::callback_t(store), help)->type_name(type_name);
  return kIsList ? option->expected(1, -1)->allow_extra_args() : option;
}

CLI::App& add_command_group(CLI::App& app, const char* name, const char* description) {
  return *app.add_subcommand(name, description)->require_subcommand(1);
}

// Adds a command that writes the result of `compute_changes`, lists the files and prints `hint`.
CLI::App& add_file_command(CLI::App& parent, const char* name, const char* description,
                           std::function<Result<FileChanges>()> compute_changes,
                           const char* hint = nullptr) {
  CLI::App& command = *parent.add_subcommand(name, description);
  set_command_action(command, [compute_changes = std::move(compute_changes), hint]() -> Result<> {
    BIFROST_ASSIGN(const FileChanges changes, compute_changes());
    BIFROST_TRY(write_changes(changes));
    for (const FileChange& change : changes)
      fmt::print("{} {}\n", change.is_removal ? "removed" : "wrote", change.path.native());
    if (changes.empty() || hint != nullptr)
      fmt::print("{}\n", changes.empty() ? "no change" : hint);
    return {};
  });
  return command;
}

void add_directory_option(CLI::App& command, Arguments& arguments) {
  add_parsed_option(command, "-d,--directory", "DIRECTORY", arguments.directory, parse_path,
                    "The member's configuration directory")
      ->default_str(kDefaultMemberDirectory);
}

void add_member_options(CLI::App& command, Arguments& arguments) {
  MemberSetup& setup = arguments.member;
  add_parsed_option(command, "--asn", "ASN", setup.member.asn, parse_asn, "This network")
      ->required();
  add_parsed_option(command, "--name", "TEXT", setup.member.name, parse_display_text,
                    "Name shown to other members")
      ->required();
  add_parsed_option(command, "--contact", "TEXT", setup.member.contact, parse_display_text,
                    "How other members reach the engineer on call")
      ->required();
  add_parsed_option(command, "--prefix", "PREFIX", setup.member.prefixes, parse_prefix,
                    "Destinations that this member may protect")
      ->delimiter(',');
  add_parsed_option(command, "--grant", "PREFIX", setup.member.grants, parse_prefix,
                    "Blocks from which this member may publish prefixes without a ROA")
      ->delimiter(',');
  add_parsed_option(command, "--customer-asn", "ASN", setup.member.customer_asns, parse_asn,
                    "Customers whose ROAs let this member publish their prefixes")
      ->delimiter(',');
  add_parsed_option(command, "--manager", "HOST:PORT", arguments.manager_addresses, parse_endpoint,
                    "Where neighbors reach each manager replica")
      ->delimiter(',')
      ->required();
  add_parsed_option(command, "--enforcer", "HOST:PORT", setup.enforcer, parse_endpoint,
                    "The enforcer's address (default: on the manager's host)");
  add_parsed_option(command, "--api-listen", "HOST:PORT", setup.api_listen, parse_endpoint,
                    "Loopback address of the API and the console")
      ->default_str(to_string(setup.api_listen));
  add_parsed_option(command, "--socket-dataplane", "HOST:PORT", setup.socket_data_plane,
                    parse_endpoint, "Enforce through the socket protocol instead of nftables");
}

void add_link_options(CLI::App& command, LinkSetup& setup) {
  command.add_option("link", setup.link.id.value, "Name of the link")->required();
  add_parsed_option(command, "--kind", "KIND", setup.link.kind, parse_link_kind,
                    "What is at the far end: member, customer, external, ixp or scrubber")
      ->required();
  add_parsed_option(command, "--peer-asn", "ASN", setup.peer_asns, parse_asn,
                    "The network at the far end, or the members at an IXP")
      ->delimiter(',');
  command.add_option("--interface", setup.interface, "Linux interface to capture and limit on");
  auto* probe = add_parsed_option(command, "--probe", "HOST:PORT", setup.link.probe, parse_endpoint,
                                  "The probe's address (default: on the manager's host)");
  auto* feed_in =
      add_parsed_option(command, "--feed-in", "HOST:PORT", setup.feed_in, parse_endpoint,
                        "Receive inbound packets as PCAP-over-IP instead of capturing");
  add_parsed_option(command, "--feed-out", "HOST:PORT", setup.feed_out, parse_endpoint,
                    "The same for outbound packets")
      ->needs(feed_in);
  feed_in->needs("--feed-out");
  auto* exporter =
      add_parsed_option(command, "--exporter", "ADDRESS", setup.exporter, parse_address,
                        "The router that exports the link's flows, in place of a probe")
          ->excludes(probe, feed_in);
  add_parsed_option(command, "--ifindex", "INDEX", setup.ifindexes, parse_ifindex,
                    "The link's interfaces at its exporter")
      ->delimiter(',')
      ->needs(exporter);
  exporter->needs("--ifindex");
  command.add_flag("--unprobed", setup.is_unprobed, "The link has no probe")
      ->excludes(probe, feed_in, exporter);
}

void add_lifetime_option(CLI::App& command, Arguments& arguments) {
  command.add_option("--lifetime-days", arguments.lifetime_days, "Validity period")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
}

void add_member_commands(CLI::App& app, const ArgumentsPointer& arguments) {
  CLI::App& group = add_command_group(app, "member", "Set up this member and rotate its keys");
  const auto initialize = [arguments] {
    auto& managers = arguments->member.member.managers;
    for (const Endpoint& address : arguments->manager_addresses) {
      managers.push_back({std::to_string(managers.size()), address});
    }
    return initialize_member(arguments->directory, arguments->member);
  };
  add_member_options(
      add_file_command(group, "init", "Create the CA, keys, tokens and starter configuration",
                       initialize,
                       "Next: `bifrost member add-link` for each link, then send member.toml to "
                       "the roster's maintainer."),
      *arguments);
  add_link_options(
      add_file_command(
          group, "add-link", "Add a link, with its probe's configuration and certificate",
          [arguments] { return add_link(arguments->directory, arguments->link); },
          "Reload the managers and enforcers that are running."),
      arguments->link);
  add_file_command(
      group, "remove-link", "Remove a link, with its probe's configuration and certificate",
      [arguments] { return remove_link(arguments->directory, arguments->link.link.id); },
      "Stop the link's own probe, and reload the other daemons.")
      .add_option("link", arguments->link.link.id.value, "Name of the link")
      ->required();
  CLI::App& rotate = add_file_command(
      group, "rotate-node-keys",
      "Replace the signing key and every node's key, without a new roster",
      [arguments] {
        return rotate_node_keys(arguments->directory, arguments->get_lifetime(),
                                arguments->grace_s * 1s);
      },
      "Copy the files to the nodes' hosts, then on all of them: systemctl reload 'bifrost-*'\n"
      "The previous keys are revoked --grace-s after the first manager's reload.");
  rotate.add_option("--grace-s", arguments->grace_s, "How long the previous keys stay valid")
      ->check(CLI::Range(2, 86'400))
      ->capture_default_str();
  add_lifetime_option(rotate, *arguments);
  add_file_command(
      group, "rotate-keys", "Create a new CA and signing key beside the current ones",
      [arguments] { return rotate_keys(arguments->directory); }, kPublishHint);
  add_file_command(
      group, "retire-keys", "Remove the previous CA and signing keys",
      [arguments] { return retire_keys(arguments->directory); }, kPublishHint);
  for (CLI::App* command : group.get_subcommands({})) add_directory_option(*command, *arguments);
}

Result<> print_certificates(const path& directory) {
  Section table{.column_names = {"SUBJECT", "EXPIRES", "FILE"}};
  const auto add_row = [&](const std::string& subject, const Certificate& certificate,
                           const path& file) {
    return get_expiry_time(certificate).map([&](WallTime expiry_time) {
      table.rows.push_back({subject, format_unix_time(to_unix_seconds(expiry_time)), file});
    });
  };
  BIFROST_ASSIGN(const auto cas, read_certificates(directory / kCaCertificateFile));
  for (const Certificate& ca : cas) BIFROST_TRY(add_row("CA", ca, directory / kCaCertificateFile));
  BIFROST_ASSIGN(const auto entries, list_certificates(directory));
  for (const NodeCertificate& entry : entries) {
    BIFROST_TRY(add_row(to_string(entry.node), entry.certificate, entry.path));
  }
  fmt::print("{}", render_text({table}));
  return {};
}

void add_certificate_commands(CLI::App& app, const ArgumentsPointer& arguments) {
  CLI::App& group =
      add_command_group(app, "certificate", "Issue, renew, revoke and list node certificates");
  const auto issue_one = [arguments] {
    return issue_node_certificate(arguments->directory, arguments->node.role, arguments->node.name,
                                  arguments->get_lifetime());
  };
  CLI::App& issue = add_file_command(group, "issue", "Issue or renew one node's certificate",
                                     issue_one, kReloadHint);
  const auto revoke_one = [arguments] {
    return revoke_node_certificate(arguments->directory, arguments->node.role, arguments->node.name,
                                   arguments->get_lifetime(), arguments->serial_numbers);
  };
  CLI::App& revoke = add_file_command(
      group, "revoke", "Revoke one node's certificate, and issue another", revoke_one, kReloadHint);
  add_parsed_option(revoke, "--serial", "HEX", arguments->serial_numbers, parse_serial_number,
                    "Revoke these certificates instead of the current one")
      ->delimiter(',')
      ->allow_extra_args(false);
  for (CLI::App* command : {&issue, &revoke}) {
    add_parsed_option(*command, "role", "ROLE", arguments->node.role, parse_role,
                      "manager, probe or enforcer")
        ->required();
    command->add_option("name", arguments->node.name, "The node's name; for a probe, its link")
        ->required();
  }
  CLI::App& renew = add_file_command(
      group, "renew", "Give every node a new key and certificate",
      [arguments] { return renew_certificates(arguments->directory, arguments->get_lifetime()); },
      kReloadHint);
  for (CLI::App* command : {&issue, &revoke, &renew}) add_lifetime_option(*command, *arguments);
  set_command_action(*group.add_subcommand("list", "Show when each certificate expires"),
                     [arguments] { return print_certificates(arguments->directory); });
  for (CLI::App* command : group.get_subcommands({})) add_directory_option(*command, *arguments);
}

void add_alliance_commands(CLI::App& app, const ArgumentsPointer& arguments) {
  CLI::App& group = add_command_group(app, "alliance", "Create the keys that sign the roster");
  CLI::App& keygen = add_file_command(
      group, "keygen", "Create one signer's key pair",
      [arguments] { return generate_alliance_key(arguments->key_file); },
      "Keep the private key offline.");
  add_parsed_option(keygen, "key", "FILE", arguments->key_file, parse_path,
                    "Private key to create, such as alice.key")
      ->required();

  CLI::App& create =
      add_file_command(group, "create", "Create the trust file from public keys", [arguments] {
        return create_trust_file(arguments->get_trust_file(), arguments->input_files,
                                 arguments->quorum);
      });
  add_parsed_option(create, "keys", "FILE", arguments->input_files, parse_path,
                    "The signers' .pub files")
      ->required();
  create.add_option("--quorum", arguments->quorum, "Signatures required (default: a majority)");
  add_parsed_option(create, "--trust", "FILE", arguments->trust_file, parse_path,
                    "Trust file to create")
      ->default_str(kTrustFile);
}

void print_roster_summary(const Roster& roster, Section table) {
  table.properties.insert(table.properties.begin(),
                          {{"Version", std::to_string(roster.get_version())},
                           {"Content hash", encode_base64(hash_roster(roster))}});
  fmt::print("{}", render_text({table}));
  for (const std::string& warning : list_roster_warnings(roster)) {
    fmt::print("warning: {}\n", warning);
  }
}

Result<> print_roster(const SignedRoster& file) {
  Section table{.column_names = {"ASN", "NAME", "CONTACT", "NEIGHBORS", "PREFIXES"}};
  for (const Member& member : file.roster.get_members()) {
    std::string prefixes = fmt::format("{}", fmt::join(member.prefixes, " "));
    if (!member.grants.empty())
      prefixes += fmt::format(" (grants: {})", fmt::join(member.grants, " "));
    if (!member.customer_asns.empty())
      prefixes += fmt::format(" (customers: {})", fmt::join(member.customer_asns, " "));
    table.rows.push_back({to_string(member.asn), member.name, member.contact,
                          std::to_string(member.neighbors.size()), prefixes});
  }
  print_roster_summary(file.roster, std::move(table));
  return {};
}

// Without `old_file`, compares with the last signed text, or else with the installed roster.
Result<> print_roster_diff(std::optional<path> old_file, const path& new_file,
                           const path& directory) {
  BIFROST_ASSIGN(const SignedRoster new_roster, read_roster_file(new_file));
  if (const path previous_file = get_previous_roster_file(new_file);
      !old_file && !require_absent(previous_file)) {
    old_file = previous_file;
  }
  if (!old_file && require_absent(directory / kRosterFile)) {
    return make_input_error("neither {} nor {} exists; name the old roster before the new one",
                            get_previous_roster_file(new_file).native(),
                            (directory / kRosterFile).native());
  }
  BIFROST_ASSIGN(const SignedRoster old_roster,
                 old_file ? read_roster_file(*old_file) : read_installed_roster(directory));
  Section table{
      .properties = {{"Compared with", fmt::format("version {} in {}, content hash {}",
                                                   old_roster.roster.get_version(),
                                                   old_file.value_or(directory).native(),
                                                   encode_base64(hash_roster(old_roster.roster)))}},
      .column_names = {"ASN", "CHANGE", "FIELD", "VALUE"}};
  for (const auto& [asn, field, old_value, new_value] :
       list_roster_changes(old_roster.roster, new_roster.roster)) {
    if (!old_value.empty()) table.rows.push_back({to_string(asn), "removed", field, old_value});
    if (!new_value.empty()) table.rows.push_back({to_string(asn), "added", field, new_value});
  }
  if (table.rows.empty()) table.paragraph = "No member has changed.";
  print_roster_summary(new_roster.roster, std::move(table));
  return {};
}

void add_roster_diff_command(CLI::App& group, const ArgumentsPointer& arguments) {
  CLI::App& command =
      *group.add_subcommand("diff", "Show what a roster changes, without verifying");
  add_parsed_option(command, "files", "[[OLD] NEW]", arguments->input_files, parse_path,
                    "Default: roster.toml, against its last signed text or the installed roster")
      ->expected(1, 2);
  add_directory_option(command, *arguments);
  set_command_action(command, [arguments]() -> Result<> {
    const std::vector<path>& files = arguments->input_files;
    if (files.size() > 2) return make_input_error("expected at most 2 files, not {}", files.size());
    return print_roster_diff(files.size() == 2 ? std::optional(files.front()) : std::nullopt,
                             files.empty() ? kRosterFile : files.back(), arguments->directory);
  });
}

Result<> verify_roster_file(const Arguments& arguments) {
  BIFROST_ASSIGN(const AllianceTrust trust, read_trust_file(arguments.get_trust_file()));
  BIFROST_ASSIGN(const SignedRoster file, read_roster_file(arguments.roster_file));
  BIFROST_ASSIGN(const int signer_count, verify_roster(file, trust));
  fmt::print("roster version {} with {} members is valid: signed by {} of {} keys, quorum {}\n",
             file.roster.get_version(), file.roster.get_members().size(), signer_count,
             trust.keys.size(), trust.quorum);
  return {};
}

void add_roster_editing_commands(CLI::App& group, const ArgumentsPointer& arguments) {
  const auto add_merge_command = [&](const char* name, const char* description, RosterEdit edit) {
    CLI::App& command = add_file_command(
        group, name, description,
        [arguments, edit] {
          return merge_members(arguments->roster_file, arguments->input_files, edit);
        },
        kSignHint);
    add_parsed_option(command, "members", "FILE", arguments->input_files, parse_path,
                      "The members' member.toml files")
        ->required();
  };
  add_merge_command("add", "Add members, and create the roster if necessary", RosterEdit::kAdd);
  add_merge_command("update", "Replace members' entries", RosterEdit::kUpdate);

  CLI::App& remove = add_file_command(
      group, "remove", "Remove, and so revoke, a member",
      [arguments] { return remove_member(arguments->roster_file, arguments->node.asn); },
      kSignHint);
  add_parsed_option(remove, "asn", "ASN", arguments->node.asn, parse_asn, "The member")->required();

  CLI::App& sign = add_file_command(group, "sign", "Add one signer's signature", [arguments] {
    const path& file = arguments->roster_file;
    return (require_absent(get_previous_roster_file(file))
                ? read_roster_file(file).and_then(print_roster)
                : print_roster_diff({}, file, {}))
        .and_then([&] { return sign_roster_file(file, arguments->key_file); });
  });
  add_parsed_option(sign, "--key", "FILE", arguments->key_file, parse_path,
                    "The signer's private key")
      ->required();
}

void add_roster_commands(CLI::App& app, const ArgumentsPointer& arguments) {
  CLI::App& group = add_command_group(app, "roster", "Edit, sign, verify and install the roster");
  add_roster_editing_commands(group, arguments);
  CLI::App& show = *group.add_subcommand("show", "Show the members, without verifying");
  show.add_flag("--installed", arguments->shows_installed_roster,
                "The roster in force on this host");
  add_directory_option(show, *arguments);
  set_command_action(show, [arguments] {
    return (arguments->shows_installed_roster ? read_installed_roster(arguments->directory)
                                              : read_roster_file(arguments->roster_file))
        .and_then(print_roster);
  });

  CLI::App& verify = *group.add_subcommand("verify", "Check that a quorum has signed");
  set_command_action(verify, [arguments] { return verify_roster_file(*arguments); });
  add_parsed_option(verify, "--trust", "FILE", arguments->trust_file, parse_path, "The trust file")
      ->default_str(kTrustFile);

  CLI::App& install =
      add_file_command(group, "install", "Verify a roster and put it in force here", [arguments] {
        return install_roster(arguments->directory, arguments->roster_file, arguments->trust_file);
      });
  add_parsed_option(install, "--trust", "FILE", arguments->trust_file, parse_path,
                    "Also install this trust file");
  add_directory_option(install, *arguments);

  for (CLI::App* command : group.get_subcommands({})) {
    const bool has_positional = !command->get_options(&CLI::Option::get_positional).empty();
    add_parsed_option(*command, has_positional ? "--roster" : "roster,--roster", "FILE",
                      arguments->roster_file, parse_path, "The roster")
        ->default_str(kRosterFile);
  }
  show.get_option("--installed")->excludes("--roster");
  add_roster_diff_command(group, arguments);
  add_roster_status_command(group);
}

}  // namespace

void add_onboarding_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  add_member_commands(app, arguments);
  add_certificate_commands(app, arguments);
  add_alliance_commands(app, arguments);
  add_roster_commands(app, arguments);
  add_prefix_commands(app);
}

}  // namespace bifrost
