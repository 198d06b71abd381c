// A member's CA, signing key and node certificates, in its configuration directory.
//
// rotate_node_keys() replaces every key that a node holds, and needs no new roster. A rotation of
// the CA has three steps, so that no node ever presents a key that another does not yet accept:
// rotate_keys() publishes new keys beside the old ones; renew_certificates() moves the nodes to the
// new CA once the roster lists it; retire_keys() removes the old keys.
#pragma once

#include "onboarding/file_changes.h"
#include "roster/key_rotation.h"
#include "roster/roster.h"

namespace bifrost {

// `cas` and `signing_keys` are ordered from oldest to newest.
struct MemberKeys {
  std::vector<CertifiedKey> cas;
  std::vector<PrivateKey> signing_keys;
  std::vector<RevocationList> revocation_lists;
  std::shared_ptr<const KeyRotation> rotation;  // May be null.
  std::vector<PublicKey> retired_keys;
};

struct NodeCertificate {
  std::filesystem::path path;
  NodeId node;
  Certificate certificate;
};

FileChange format_member_file(const std::filesystem::path& directory, const Member& member);
// Returns the key files, and the member file with the public halves of `keys`.
FileChanges format_member_keys(const std::filesystem::path& directory, Member member,
                               const MemberKeys& keys);
Result<FileChange> issue_credential_file(const std::filesystem::path& directory,
                                         const CertifiedKey& ca, const NodeId& node,
                                         Duration lifetime = kDefaultCertificateLifetime);

// Returns the newest CA that the installed roster lists, or else the oldest.
Result<CertifiedKey> read_issuing_ca(const std::filesystem::path& directory, Asn asn);
Result<std::vector<NodeCertificate>> list_certificates(const std::filesystem::path& directory);

Result<FileChanges> issue_node_certificate(const std::filesystem::path& directory, Role role,
                                           const std::string& name, Duration lifetime);
Result<FileChanges> renew_certificates(const std::filesystem::path& directory, Duration lifetime);
// Returns the CA file whose revocation lists also have `revoked`.
Result<FileChange> revoke_serial_numbers(const std::filesystem::path& directory,
                                         std::set<SerialNumber> revoked);
// Revokes the node's current certificate and issues another. With `serial_numbers`, it revokes
// those instead, and issues one only if they include the current one.
Result<FileChanges> revoke_node_certificate(const std::filesystem::path& directory, Role role,
                                            const std::string& name, Duration lifetime,
                                            const std::vector<SerialNumber>& serial_numbers);
// The managers revoke the previous signing key and certificates `grace_period` after their reload.
Result<FileChanges> rotate_node_keys(const std::filesystem::path& directory, Duration lifetime,
                                     Duration grace_period);
Result<FileChanges> rotate_keys(const std::filesystem::path& directory);
// Without a rotation of the CA, it only removes the earlier signing keys from the member file.
Result<FileChanges> retire_keys(const std::filesystem::path& directory);

}  // namespace bifrost
