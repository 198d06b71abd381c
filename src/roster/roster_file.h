// The roster file, which carries its own signatures, and the trust file, which lists the
// alliance's offline keys. Signatures cover the parsed content, so line endings, comments, order
// and spelling ("AS64512" or 64512) do not affect them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/toml_reader.h"
#include "roster/roster.h"

namespace bifrost {

struct AllianceTrust {
  int quorum = 1;  // Number of distinct `keys` that must sign a roster.
  std::vector<PublicKey> keys;
  bool operator==(const AllianceTrust&) const = default;
};

struct RosterSignature {
  PublicKey key;
  std::string signature;
};

struct SignedRoster {
  Roster roster;
  std::vector<RosterSignature> signatures;
};

std::string hash_roster(const Roster& roster);
RosterSignature sign_roster(const Roster& roster, const PrivateKey& alliance_key);
// Returns the number of trusted keys with a valid signature, or an error if it is below the quorum.
Result<int> verify_roster(const SignedRoster& signed_roster, const AllianceTrust& trust);
// The same for a roster's `hash`. `version` is only for the error message.
Result<int> verify_roster_signatures(uint64_t version, std::string_view hash,
                                     const std::vector<RosterSignature>& signatures,
                                     const AllianceTrust& trust);

// Refuses a rollback: `roster` must be the accepted one or have a higher version.
Result<> check_succession(const Roster& roster, const std::filesystem::path& roster_file,
                          uint64_t accepted_version, std::string_view accepted_hash);

// Checks a member's name or contact, which reach other members' terminals and logs.
Result<std::string> parse_display_text(std::string_view text);

// These return TOML text.
std::string format_signature(const RosterSignature& signature);
std::string format_unsigned_roster(uint64_t version, const std::vector<Member>& members);
std::string format_roster(const SignedRoster& signed_roster);
std::string format_trust(const AllianceTrust& trust);
// A member file is the one [[members]] entry that a member submits to the roster's maintainer.
std::string format_member(const Member& member);

// These do not verify signatures.
Result<SignedRoster> parse_roster(const TomlTable& root);
Result<SignedRoster> read_roster_file(const std::filesystem::path& path);
Result<AllianceTrust> read_trust_file(const std::filesystem::path& path);
Result<Member> read_member_file(const std::filesystem::path& path);

// `source` names the text in error messages.
Result<SignedRoster> parse_verified_roster(std::string_view text, const std::string& source,
                                           const AllianceTrust& trust);
Result<SignedRoster> read_verified_roster(const std::filesystem::path& path,
                                          const AllianceTrust& trust);

}  // namespace bifrost
