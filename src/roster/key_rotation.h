// A member replaces its signing key without a new roster: its CA, which the roster lists, signs the
// addition of the new key and the revocation of the earlier ones. Both are kept in the signing key
// file, and its managers publish them.
#pragma once

#include <memory>

#include "proto/publication.pb.h"
#include "roster/revocation_list.h"

namespace bifrost {

// Each added key costs a signature check of every message in the member's name.
inline constexpr int kMaxAddedKeyCount = 8;
inline constexpr std::string_view kAddedKeysSource = "keys/added";
inline constexpr std::string_view kRevokedKeysSource = "keys/revoked";

// Its signatures have been verified against revocation_list.ca_certificate.
struct KeyRotation {
  wire::Signed addition;
  wire::Signed revocation;
  RevocationList revocation_list;  // For the nodes' earlier certificates.
  Duration grace_period{};         // For which the earlier keys and certificates stay valid.

  // The content of `addition` and `revocation`.
  uint64_t time_us = 0;
  std::vector<PublicKey> added_keys;
  std::vector<PublicKey> revoked_keys;
  PublicKey new_key;  // The last of `added_keys`.
};

Result<std::vector<PublicKey>> decode_signing_keys(const wire::Publication& publication);
bool is_publication_signed_by(const wire::Signed& message, const PublicKey& key);

// Sets the two signed messages of `rotation` from its content.
void sign_key_rotation(Asn asn, const PrivateKey& ca_key, KeyRotation& rotation);
std::string to_pem(const KeyRotation& rotation);
// Returns null if the file has no rotation.
Result<std::shared_ptr<const KeyRotation>> read_key_rotation(const std::filesystem::path& path);
Result<KeyRotation> parse_key_rotation(const std::string& bytes);

// The signing key file also keeps the public halves of the member's earlier keys, to verify the
// registers that an enforcer has kept from their time.
std::string format_retired_keys(const std::vector<PublicKey>& keys);
Result<std::vector<PublicKey>> read_retired_keys(const std::filesystem::path& path);

}  // namespace bifrost
