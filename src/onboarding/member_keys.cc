#include "onboarding/member_keys.h"

#include <algorithm>

#include "onboarding/member_layout.h"
#include "onboarding/roster_editing.h"
#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

using std::filesystem::path;

Result<std::vector<CertifiedKey>> read_cas(const path& directory) {
  BIFROST_ASSIGN(const auto certificates, read_certificates(directory / kCaCertificateFile));
  BIFROST_ASSIGN(const auto keys, read_private_keys(directory / kCaKeyFile));
  std::vector<CertifiedKey> cas;
  for (const Certificate& certificate : certificates) {
    BIFROST_ASSIGN(const PublicKey public_key, get_public_key(certificate));
    const auto key = std::ranges::find(keys, public_key, &PrivateKey::public_key);
    // An interrupted rotation can leave a certificate without its key.
    if (key != keys.end()) cas.push_back({certificate, *key});
  }
  if (cas.empty()) {
    return make_input_error("{} has no key for a certificate of {}",
                            (directory / kCaKeyFile).native(), kCaCertificateFile);
  }
  return cas;
}

Result<MemberKeys> read_member_keys(const path& directory) {
  MemberKeys keys;
  BIFROST_ASSIGN(keys.cas, read_cas(directory));
  BIFROST_ASSIGN(keys.signing_keys, read_private_keys(directory / kSigningKeyFile));
  BIFROST_ASSIGN(keys.revocation_lists, read_revocation_lists(directory / kCaCertificateFile));
  BIFROST_ASSIGN(keys.rotation, read_key_rotation(directory / kSigningKeyFile));
  BIFROST_ASSIGN(keys.retired_keys, read_retired_keys(directory / kSigningKeyFile));
  return keys;
}

FileChange format_ca_file(const path& directory, const MemberKeys& keys) {
  FileChange change{directory / kCaCertificateFile};
  for (const CertifiedKey& ca : keys.cas) {
    change.content += to_pem(ca.certificate);
    for (const RevocationList& list : keys.revocation_lists) {
      if (list.ca_certificate == ca.certificate) change.content += to_pem(list);
    }
  }
  return change;
}

// Returns an empty Member when no roster is installed or it does not list `asn`.
Result<Member> read_published_member(const path& directory, Asn asn) {
  const Result<SignedRoster> installed = read_installed_roster(directory);
  if (!installed && installed.error().code == ErrorCode::kNotFound) return Member();
  BIFROST_TRY(installed);
  const Member* member = installed->roster.find_member(asn);
  return member != nullptr ? *member : Member();
}

Result<> check_all_issued_by(const path& directory, const CertifiedKey& ca) {
  BIFROST_ASSIGN(const auto certificates, list_certificates(directory));
  for (const NodeCertificate& entry : certificates) {
    BIFROST_ASSIGN(const PrivateKey key, read_private_key(entry.path));
    if (!verify_credentials({{ca.certificate}, {entry.certificate, key}},
                            SystemClock().wall_now())) {
      return make_input_error("{} is not valid under the new CA; run `bifrost certificate renew`",
                              entry.path.native());
    }
  }
  return {};
}

FileChange format_signing_key_file(const path& directory, const MemberKeys& keys) {
  FileChange change{directory / kSigningKeyFile, "", FileMode::kDaemonSecret};
  for (const PrivateKey& key : keys.signing_keys) change.content += to_pem(key);
  if (keys.rotation) change.content += to_pem(*keys.rotation);
  change.content += format_retired_keys(keys.retired_keys);
  return change;
}

// Returns the keys that managers may still sign with after `previous`, which may be null. The
// command cannot tell which of its earlier results were deployed. The result has room for one more.
std::vector<PublicKey> list_keys_in_use(const KeyRotation* previous, const PublicKey& newest_key,
                                        WallTime now) {
  std::vector<PublicKey> keys =
      previous != nullptr ? previous->added_keys : std::vector<PublicKey>();
  if (std::ranges::count(keys, newest_key) == 0) keys.push_back(newest_key);
  if (std::ssize(keys) < kMaxAddedKeyCount) return keys;
  // No manager signs with a key in the first half of its grace period.
  if (now < from_unix_ms(previous->time_us / 1000) + previous->grace_period / 2)
    std::erase(keys, previous->new_key);
  keys.erase(keys.begin(), keys.end() - (kMaxAddedKeyCount - 1));
  return keys;
}

// Returns the member file's keys that `published` lists too: the oldest one, which a member of an
// earlier release may depend on however many rosters it has missed, and the latest ones.
std::vector<PublicKey> list_published_keys(const Member& member, const Member& published) {
  constexpr std::ptrdiff_t kMaxLatestKeyCount = 2;
  std::vector<PublicKey> keys = member.signing_keys;
  std::erase_if(keys, [&](const PublicKey& key) {
    return std::ranges::count(published.signing_keys, key) == 0;
  });
  if (std::ssize(keys) > 1 + kMaxLatestKeyCount)
    keys.erase(keys.begin() + 1, keys.end() - kMaxLatestKeyCount);
  return keys;
}

// Returns the serial numbers of the nodes' current certificates, and all that are revoked.
Result<std::set<SerialNumber>> list_replaced_serial_numbers(const path& directory,
                                                            const MemberKeys& keys) {
  std::set<SerialNumber> numbers;
  if (keys.rotation) numbers = keys.rotation->revocation_list.serial_numbers;
  for (const RevocationList& list : keys.revocation_lists)
    numbers.insert(list.serial_numbers.begin(), list.serial_numbers.end());
  BIFROST_ASSIGN(const auto certificates, list_certificates(directory));
  for (const NodeCertificate& entry : certificates) {
    BIFROST_ASSIGN(const SerialNumber number, get_serial_number(entry.certificate));
    numbers.insert(number);
  }
  return numbers;
}

}  // namespace

FileChange format_member_file(const path& directory, const Member& member) {
  return {directory / kMemberFile,
          "# This member's public roster entry. `bifrost member` rewrites it without comments.\n" +
              format_member(member)};
}

FileChanges format_member_keys(const path& directory, Member member, const MemberKeys& keys) {
  FileChange ca_keys{directory / kCaKeyFile, "", FileMode::kOwnerSecret};
  member.ca_certificates.clear();
  for (const CertifiedKey& ca : keys.cas) {
    ca_keys.content += to_pem(ca.key);
    member.ca_certificates.push_back(ca.certificate);
  }
  // The file's other keys are only for managers that may still use them.
  std::erase_if(member.signing_keys, [&](const PublicKey& key) {
    return std::ranges::count(keys.signing_keys, key, &PrivateKey::public_key) == 0;
  });
  if (const PublicKey& key = keys.signing_keys.back().public_key;
      std::ranges::count(member.signing_keys, key) == 0) {
    member.signing_keys.push_back(key);
  }
  return {ca_keys, format_ca_file(directory, keys), format_signing_key_file(directory, keys),
          format_member_file(directory, member)};
}

Result<FileChange> issue_credential_file(const path& directory, const CertifiedKey& ca,
                                         const NodeId& node, Duration lifetime) {
  BIFROST_ASSIGN(const CertifiedKey issued,
                 issue_certificate(ca, node, SystemClock().wall_now(), lifetime));
  return FileChange{directory / get_credential_file(node),
                    to_pem(issued.certificate) + to_pem(issued.key), FileMode::kDaemonSecret};
}

Result<CertifiedKey> read_issuing_ca(const path& directory, Asn asn) {
  BIFROST_ASSIGN(const auto cas, read_cas(directory));
  BIFROST_ASSIGN(const Member published, read_published_member(directory, asn));
  const auto newest = std::find_if(cas.rbegin(), cas.rend(), [&](const CertifiedKey& ca) {
    return std::ranges::count(published.ca_certificates, ca.certificate) > 0;
  });
  return newest != cas.rend() ? *newest : cas.front();
}

Result<std::vector<NodeCertificate>> list_certificates(const path& directory) {
  std::vector<NodeCertificate> entries;
  for (const Role role : {Role::kManager, Role::kProbe, Role::kEnforcer}) {
    const path role_directory = directory / to_string(role);
    std::error_code error;
    for (const auto& file : std::filesystem::directory_iterator(role_directory, error)) {
      if (file.path().extension() != ".pem") continue;
      const auto certificates = read_certificates(file.path());
      const Result<NodeId> node =
          certificates.and_then([](const auto& list) { return get_claimed_node(list.front()); });
      if (!node && node.error().code == ErrorCode::kIo) return tl::unexpected(node.error());
      // Other files, such as the API's certificate or a backup copy, are the operator's own.
      if (node && file.path() == directory / get_credential_file(*node)) {
        entries.push_back({file.path(), *node, certificates->front()});
      }
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_error(ErrorCode::kIo, "cannot list {}: {}", role_directory.native(),
                        error.message());
    }
  }
  if (entries.empty()) {
    return make_error(ErrorCode::kNotFound, "{} has no node certificates", directory.native());
  }
  std::ranges::sort(entries, {}, &NodeCertificate::node);
  return entries;
}

Result<FileChanges> issue_node_certificate(const path& directory, Role role,
                                           const std::string& name, Duration lifetime) {
  BIFROST_ASSIGN(const Member member, read_member_file(directory / kMemberFile));
  BIFROST_ASSIGN(const CertifiedKey ca, read_issuing_ca(directory, member.asn));
  BIFROST_ASSIGN(const FileChange change,
                 issue_credential_file(directory, ca, {member.asn, role, name}, lifetime));
  return FileChanges{change};
}

Result<FileChanges> renew_certificates(const path& directory, Duration lifetime) {
  BIFROST_ASSIGN(const auto certificates, list_certificates(directory));
  BIFROST_ASSIGN(const CertifiedKey ca, read_issuing_ca(directory, certificates.front().node.asn));
  FileChanges changes;
  for (const NodeCertificate& entry : certificates) {
    BIFROST_ASSIGN(changes.emplace_back(),
                   issue_credential_file(directory, ca, entry.node, lifetime));
  }
  return changes;
}

Result<FileChange> revoke_serial_numbers(const path& directory, std::set<SerialNumber> revoked) {
  MemberKeys keys;
  BIFROST_ASSIGN(keys.cas, read_cas(directory));
  BIFROST_ASSIGN(auto previous_lists, read_revocation_lists(directory / kCaCertificateFile));
  for (RevocationList& list : previous_lists) revoked.merge(list.serial_numbers);
  // A serial number is random, and does not say which CA of a rotation has issued it.
  for (const CertifiedKey& ca : keys.cas) {
    BIFROST_ASSIGN(keys.revocation_lists.emplace_back(),
                   sign_revocation_list(ca, revoked, SystemClock().wall_now()));
  }
  return format_ca_file(directory, keys);
}

Result<FileChanges> revoke_node_certificate(const path& directory, Role role,
                                            const std::string& name, Duration lifetime,
                                            const std::vector<SerialNumber>& serial_numbers) {
  BIFROST_TRY(validate_name(name));
  const path file = directory / get_credential_file({{}, role, name});
  std::set<SerialNumber> revoked(serial_numbers.begin(), serial_numbers.end());
  FileChanges changes;
  if (revoked.empty() || !require_absent(file)) {
    BIFROST_ASSIGN(const auto certificates, read_certificates(file));
    BIFROST_ASSIGN(const SerialNumber current, get_serial_number(certificates.front()));
    if (revoked.empty()) revoked.insert(current);
    if (revoked.contains(current)) {
      BIFROST_ASSIGN(changes, issue_node_certificate(directory, role, name, lifetime));
    }
  }
  BIFROST_ASSIGN(const FileChange ca_file, revoke_serial_numbers(directory, revoked));
  // The list comes first: after an interruption, the old serial number is then never lost.
  changes.insert(changes.begin(), ca_file);
  return changes;
}

Result<FileChanges> rotate_node_keys(const path& directory, Duration lifetime,
                                     Duration grace_period) {
  BIFROST_ASSIGN(Member member, read_member_file(directory / kMemberFile));
  BIFROST_ASSIGN(MemberKeys keys, read_member_keys(directory));
  if (member.ca_certificates.size() > 1) {
    return make_input_error("a rotation is in progress; end it with `bifrost member retire-keys`");
  }
  BIFROST_ASSIGN(const Member published, read_published_member(directory, member.asn));
  BIFROST_ASSIGN(const CertifiedKey ca, read_issuing_ca(directory, member.asn));
  const WallTime now = SystemClock().wall_now();
  KeyRotation rotation = keys.rotation ? *keys.rotation : KeyRotation();
  rotation.grace_period = grace_period;
  rotation.time_us = std::max<uint64_t>(now.time_since_epoch() / 1us, rotation.time_us + 1);
  BIFROST_ASSIGN(const auto serial_numbers, list_replaced_serial_numbers(directory, keys));
  BIFROST_ASSIGN(rotation.revocation_list, sign_revocation_list(ca, serial_numbers, now));
  std::ranges::copy(published.signing_keys, std::back_inserter(rotation.revoked_keys));
  for (const PrivateKey& key : keys.signing_keys) rotation.revoked_keys.push_back(key.public_key);
  sort_and_deduplicate(rotation.revoked_keys);

  rotation.added_keys =
      list_keys_in_use(keys.rotation.get(), keys.signing_keys.back().public_key, now);
  std::erase_if(keys.signing_keys, [&](const PrivateKey& key) {
    return std::ranges::count(rotation.added_keys, key.public_key) == 0 &&
           std::ranges::count(published.signing_keys, key.public_key) == 0;
  });
  rotation.new_key = keys.signing_keys.emplace_back(generate_private_key()).public_key;
  rotation.added_keys.push_back(rotation.new_key);
  sign_key_rotation(member.asn, ca.key, rotation);
  // A roster without the listed key would cut off the members that know only the roster's keys.
  member.signing_keys = list_published_keys(member, published);
  member.signing_keys.push_back(rotation.new_key);
  keys.rotation = std::make_shared<const KeyRotation>(std::move(rotation));

  BIFROST_ASSIGN(FileChanges changes, renew_certificates(directory, lifetime));
  // It comes first: after an interruption, the old serial numbers are then never lost.
  changes.insert(changes.begin(), format_signing_key_file(directory, keys));
  changes.push_back(format_member_file(directory, member));
  return changes;
}

Result<FileChanges> rotate_keys(const path& directory) {
  BIFROST_ASSIGN(const Member member, read_member_file(directory / kMemberFile));
  BIFROST_ASSIGN(MemberKeys keys, read_member_keys(directory));
  if (member.ca_certificates.size() > 1) {
    return make_input_error("a rotation is in progress; end it with `bifrost member retire-keys`");
  }
  keys.cas.push_back(create_ca(member.asn, SystemClock().wall_now()));
  keys.signing_keys.push_back(generate_private_key());
  return format_member_keys(directory, member, keys);
}

Result<FileChanges> retire_keys(const path& directory) {
  BIFROST_ASSIGN(Member member, read_member_file(directory / kMemberFile));
  if (member.ca_certificates.size() == 1 && member.signing_keys.size() == 1) {
    return make_input_error("no rotation is in progress; see `bifrost member rotate-keys`");
  }
  BIFROST_ASSIGN(const MemberKeys keys, read_member_keys(directory));
  if (member.ca_certificates.size() == 1) {
    member.signing_keys = {keys.signing_keys.back().public_key};
    return FileChanges{format_member_file(directory, member)};
  }
  BIFROST_ASSIGN(const Member published, read_published_member(directory, member.asn));
  if (std::ranges::count(published.ca_certificates, keys.cas.back().certificate) == 0 ||
      std::ranges::count(published.signing_keys, keys.signing_keys.back().public_key) == 0) {
    return make_input_error("{} does not list the new keys yet",
                            (directory / kRosterFile).native());
  }
  BIFROST_TRY(check_all_issued_by(directory, keys.cas.back()));
  std::vector<PublicKey> retired_keys = keys.retired_keys;
  if (keys.rotation)
    std::ranges::copy(keys.rotation->revoked_keys, std::back_inserter(retired_keys));
  for (const PrivateKey& key : keys.signing_keys) retired_keys.push_back(key.public_key);
  std::erase(retired_keys, keys.signing_keys.back().public_key);
  sort_and_deduplicate(retired_keys);
  FileChanges changes = format_member_keys(directory, member,
                                           {.cas = {keys.cas.back()},
                                            .signing_keys = {keys.signing_keys.back()},
                                            .revocation_lists = keys.revocation_lists,
                                            .retired_keys = std::move(retired_keys)});
  // A manager with an empty disk could not start from a roster file without the new keys.
  BIFROST_ASSIGN(const SignedRoster installed, read_installed_roster(directory));
  BIFROST_ASSIGN(const SignedRoster file, read_roster_file(directory / kRosterFile));
  if (installed.roster != file.roster)
    changes.insert(changes.begin(), {directory / kRosterFile, format_roster(installed)});
  return changes;
}

}  // namespace bifrost
