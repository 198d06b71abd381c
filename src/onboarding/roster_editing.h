// What the roster's maintainer, its signers and the members do with roster and trust files.
#pragma once

#include <optional>

#include "onboarding/file_changes.h"
#include "roster/roster_file.h"

namespace bifrost {

// The public key's file is `key_file` with the extension ".pub".
Result<FileChanges> generate_alliance_key(const std::filesystem::path& key_file);
// The default `quorum` is a majority of the keys.
Result<FileChanges> create_trust_file(const std::filesystem::path& trust_file,
                                      const std::vector<std::filesystem::path>& public_key_files,
                                      std::optional<int> quorum);

inline std::filesystem::path get_previous_roster_file(const std::filesystem::path& roster_file) {
  return roster_file.native() + ".previous";
}

// Adding never replaces an entry, so a submitted file cannot take over another member unnoticed.
enum class RosterEdit { kAdd, kUpdate };

// These raise the version, drop the signatures and keep the last signed text in
// get_previous_roster_file().
Result<FileChanges> merge_members(const std::filesystem::path& roster_file,
                                  const std::vector<std::filesystem::path>& member_files,
                                  RosterEdit edit);
Result<FileChanges> remove_member(const std::filesystem::path& roster_file, Asn asn);

Result<FileChanges> sign_roster_file(const std::filesystem::path& roster_file,
                                     const std::filesystem::path& key_file);

// Copies a roster to a member's directory if its managers would accept it. `trust_file` replaces
// the installed trust file.
Result<FileChanges> install_roster(const std::filesystem::path& directory,
                                   const std::filesystem::path& roster_file,
                                   const std::optional<std::filesystem::path>& trust_file);

// Returns the roster file of a member's directory, or a newer roster that a manager of this host
// has installed by itself.
Result<SignedRoster> read_installed_roster(const std::filesystem::path& directory);

// Describes what is valid but that a signer should confirm: prefixes that several members may
// protect, fields that earlier releases refuse, and members that queries cannot reach.
std::vector<std::string> list_roster_warnings(const Roster& roster);

}  // namespace bifrost
