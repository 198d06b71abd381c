#include "onboarding/roster_editing.h"

#include <algorithm>
#include <set>

#include "common/files.h"
#include "onboarding/member_layout.h"
#include "roster/roster_file.h"
#include "roster/roster_loader.h"

namespace bifrost {
namespace {

using std::filesystem::path;

Result<FileChange> copy_content(const path& source, const path& target) {
  BIFROST_ASSIGN(std::string content, read_file(source));
  return FileChange{target, std::move(content)};
}

// Returns the members with the neighbors that their entries in `roster_file` list. A Roster omits
// those that are not members, but they become neighbors when they are added.
Result<std::vector<Member>> read_declared_members(const path& roster_file, const Roster& roster) {
  std::vector<Member> members = roster.get_members();
  if (members.empty()) return members;
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(roster_file));
  for (const TomlTable& table : root.get_tables("members")) {
    if (const auto index = roster.find_index(table.get("asn", parse_asn))) {
      members[*index].neighbors = table.get_list("neighbors", parse_asn);
    }
  }
  return members;
}

Result<FileChanges> format_next_version(const path& roster_file, const SignedRoster& current,
                                        std::vector<Member> members) {
  FileChanges changes;
  const uint64_t version = current.roster.get_version();
  // A signer must see all changes since the last signed version.
  if (!current.signatures.empty()) {
    BIFROST_ASSIGN(changes.emplace_back(),
                   copy_content(roster_file, get_previous_roster_file(roster_file)));
  }
  std::ranges::sort(members, {}, &Member::asn);
  changes.push_back({roster_file, format_unsigned_roster(version + 1, members)});
  return changes;
}

// Managers parse a CA certificate only when its member connects.
Result<> validate_certificates(const Member& member, const path& file) {
  for (const Certificate& certificate : member.ca_certificates) {
    if (const auto key = get_public_key(certificate); !key) {
      return make_input_error("{}: ca_certificates of {}: {}", file.native(), member.asn,
                              key.error().message);
    }
  }
  return {};
}

void add_overlap_warnings(const Roster& roster, std::vector<std::string>& warnings) {
  std::set<std::pair<Prefix, Asn>> claims;
  for (const Member& member : roster.get_members()) {
    for (const Prefix& prefix : member.prefixes) claims.emplace(prefix, member.asn);
    for (const Prefix& prefix : member.grants) claims.emplace(prefix, member.asn);
  }
  std::vector<std::pair<Prefix, Asn>> enclosing;
  for (const auto& [prefix, asn] : claims) {
    while (!enclosing.empty() && !enclosing.back().first.contains(prefix)) enclosing.pop_back();
    if (!enclosing.empty() && enclosing.back().second != asn) {
      warnings.push_back(fmt::format("{} and {} may both limit traffic to {}",
                                     enclosing.back().second, asn, prefix));
    }
    enclosing.emplace_back(prefix, asn);
  }
}

void add_connectivity_warnings(const Roster& roster, std::vector<std::string>& warnings) {
  if (roster.get_members().empty()) return;
  const Asn first_asn = roster.get_members().front().asn;
  std::set<Asn> reached = {first_asn};
  std::vector<Asn> queue = {first_asn};
  for (size_t index = 0; index < queue.size(); ++index) {
    for (const Asn neighbor : roster.find_member(queue[index])->neighbors) {
      if (reached.insert(neighbor).second) queue.push_back(neighbor);
    }
  }
  for (const Member& member : roster.get_members()) {
    if (reached.contains(member.asn)) continue;
    warnings.push_back(fmt::format("no path of neighbors joins {} and {}", first_asn, member.asn));
  }
}

// Returns the configurations of the managers that may run on this host. A replica's own host has
// its file under the name of manager 0, which the member may no longer list.
std::vector<TomlTable> read_manager_configs(const path& directory, const Member& member) {
  std::set<std::string> file_names = {get_manager_config_file("0")};
  for (const ManagerAddress& manager : member.managers)
    file_names.insert(get_manager_config_file(manager.name));
  std::vector<TomlTable> configs;
  for (const std::string& file_name : file_names) {
    if (auto root = read_toml_file(directory / file_name)) configs.push_back(std::move(*root));
  }
  return configs;
}

}  // namespace

Result<FileChanges> generate_alliance_key(const path& key_file) {
  const path public_key_file = path(key_file).replace_extension(".pub");
  if (public_key_file == key_file) return make_input_error("a private key must not end in .pub");
  BIFROST_TRY(require_absent(key_file));
  BIFROST_TRY(require_absent(public_key_file));
  const PrivateKey key = generate_private_key();
  return FileChanges{{key_file, to_pem(key), FileMode::kOwnerSecret},
                     {public_key_file, fmt::format("key = \"{}\"\n", to_string(key.public_key))}};
}

Result<FileChanges> create_trust_file(const path& trust_file,
                                      const std::vector<path>& public_key_files,
                                      std::optional<int> quorum) {
  BIFROST_TRY(require_absent(trust_file));
  const int key_count = static_cast<int>(public_key_files.size());
  AllianceTrust trust{.quorum = quorum.value_or(key_count / 2 + 1)};
  if (trust.quorum < 1 || trust.quorum > key_count) {
    return make_input_error("--quorum must be from 1 to {}, the number of keys", key_count);
  }
  for (const path& file : public_key_files) {
    BIFROST_ASSIGN(const TomlTable root, read_toml_file(file));
    const PublicKey key = root.get("key", parse_public_key);
    if (std::ranges::count(trust.keys, key) > 0) root.reject_value("key", "given twice");
    BIFROST_TRY(root.finish());
    trust.keys.push_back(key);
  }
  return FileChanges{{trust_file, format_trust(trust)}};
}

Result<FileChanges> merge_members(const path& roster_file, const std::vector<path>& member_files,
                                  RosterEdit edit) {
  Result<SignedRoster> current = read_roster_file(roster_file);
  if (!current && current.error().code == ErrorCode::kNotFound) current = SignedRoster();
  BIFROST_TRY(current);
  BIFROST_ASSIGN(auto members, read_declared_members(roster_file, current->roster));
  for (const path& file : member_files) {
    BIFROST_ASSIGN(Member member, read_member_file(file));
    BIFROST_TRY(validate_certificates(member, file));
    const bool was_listed =
        std::erase_if(members, [&](const Member& other) { return other.asn == member.asn; }) > 0;
    if (was_listed != (edit == RosterEdit::kUpdate)) {
      return make_input_error("{}: {} is {} in {}; use `bifrost roster {}`", file.native(),
                              member.asn, was_listed ? "already" : "not", roster_file.native(),
                              was_listed ? "update" : "add");
    }
    members.push_back(std::move(member));
  }
  return format_next_version(roster_file, *current, std::move(members));
}

Result<FileChanges> remove_member(const path& roster_file, Asn asn) {
  BIFROST_ASSIGN(const SignedRoster current, read_roster_file(roster_file));
  BIFROST_ASSIGN(auto members, read_declared_members(roster_file, current.roster));
  if (std::erase_if(members, [&](const Member& member) { return member.asn == asn; }) == 0) {
    return make_error(ErrorCode::kNotFound, "{} is not in {}", asn, roster_file.native());
  }
  return format_next_version(roster_file, current, std::move(members));
}

Result<FileChanges> sign_roster_file(const path& roster_file, const path& key_file) {
  BIFROST_ASSIGN(const SignedRoster current, read_roster_file(roster_file));
  for (const Member& member : current.roster.get_members()) {
    BIFROST_TRY(validate_certificates(member, roster_file));
  }
  BIFROST_ASSIGN(const PrivateKey key, read_private_key(key_file));
  if (verify_roster(current, {1, {key.public_key}})) return FileChanges();
  BIFROST_ASSIGN(const FileChange change,
                 append_toml(roster_file, format_signature(sign_roster(current.roster, key))));
  return FileChanges{change};
}

Result<FileChanges> install_roster(const path& directory, const path& roster_file,
                                   const std::optional<path>& trust_file) {
  BIFROST_ASSIGN(const Member member, read_member_file(directory / kMemberFile));
  if (!trust_file && require_absent(directory / kTrustFile)) {
    return make_input_error("--trust is required until a trust file is installed");
  }
  const RosterConfig config{roster_file, trust_file.value_or(directory / kTrustFile),
                            directory / kSigningKeyFile};
  BIFROST_ASSIGN(const Membership membership, read_membership(config, member.asn));
  if (const auto installed =
          read_trust_file(directory / kTrustFile)
              .and_then(std::bind_front(read_verified_roster, directory / kRosterFile))) {
    BIFROST_TRY(check_succession(*membership.roster, roster_file, installed->roster.get_version(),
                                 hash_roster(installed->roster)));
  }
  for (const TomlTable& root : read_manager_configs(directory, member)) {
    const path data_directory = root.get_path("data_directory");
    // The caller may lack the permission to read the manager's directory.
    const auto version = check_accepted_version(*membership.roster, roster_file, data_directory);
    if (!version && version.error().code != ErrorCode::kIo) return tl::unexpected(version.error());
    BIFROST_TRY(check_received_roster(membership, roster_file, data_directory));
    // A new trust file may invalidate the roster from a peer, which otherwise stays in force.
    const auto newer =
        read_auto_installed_roster(read_roster_config(root), member.asn, data_directory);
    if (newer && !trust_file) {
      BIFROST_TRY(check_succession(*membership.roster, roster_file, newer->roster.get_version(),
                                   hash_roster(newer->roster)));
    }
  }
  FileChanges changes;
  if (trust_file) {
    BIFROST_ASSIGN(changes.emplace_back(), copy_content(*trust_file, directory / kTrustFile));
  }
  BIFROST_ASSIGN(changes.emplace_back(), copy_content(roster_file, directory / kRosterFile));
  return changes;
}

Result<SignedRoster> read_installed_roster(const path& directory) {
  BIFROST_ASSIGN(SignedRoster installed, read_roster_file(directory / kRosterFile));
  BIFROST_ASSIGN(const Member member, read_member_file(directory / kMemberFile));
  for (const TomlTable& root : read_manager_configs(directory, member)) {
    const RosterConfig config = read_roster_config(root);
    const path data_directory = root.get_path("data_directory");
    if (config.auto_install) BIFROST_TRY(check_received_roster_access(data_directory));
    auto newer = read_auto_installed_roster(config, member.asn, data_directory);
    if (newer && newer->roster.get_version() > installed.roster.get_version())
      installed = std::move(*newer);
  }
  return installed;
}

std::vector<std::string> list_roster_warnings(const Roster& roster) {
  std::vector<std::string> warnings;
  add_overlap_warnings(roster, warnings);
  add_connectivity_warnings(roster, warnings);
  if (std::ranges::any_of(roster.get_members(), &Member::has_publication_rights)) {
    warnings.emplace_back(
        "managers of commit 3ceab89 refuse a roster with grants or customer_asns, and so miss its "
        "removals too; `bifrost roster status` lists the members' releases");
  }
  return warnings;
}

}  // namespace bifrost
