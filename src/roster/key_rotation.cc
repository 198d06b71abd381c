#include "roster/key_rotation.h"

#include <algorithm>

#include "roster/openssl.h"
#include "roster/signature.h"

namespace bifrost {
namespace {

constexpr const char* kKeyRotationLabel = "BIFROST KEY ROTATION";
constexpr const char* kRetiredKeyLabel = "BIFROST RETIRED KEY";

wire::Signed sign_keys(Asn asn, const PrivateKey& ca_key, std::string_view source, uint64_t time_us,
                       const std::vector<PublicKey>& keys) {
  wire::Publication content;
  content.set_source(std::string(source));
  content.set_time_us(time_us);
  for (const PublicKey& key : keys) content.add_signing_keys(key.bytes.data(), key.bytes.size());
  return Ed25519Signer(asn, ca_key)
      .sign(SignatureDomain::kPublication, content.SerializeAsString());
}

Result<wire::Publication> verify_keys(const wire::Signed& message, const PublicKey& ca_key) {
  wire::Publication content;
  if (is_publication_signed_by(message, ca_key) && content.ParseFromString(message.payload()))
    return content;
  return make_input_error("its CA has not signed its keys");
}

}  // namespace

Result<std::vector<PublicKey>> decode_signing_keys(const wire::Publication& publication) {
  const int max_count = publication.source() == kRevokedKeysSource ? 4096 : kMaxAddedKeyCount;
  if (publication.signing_keys_size() > max_count) {
    return make_input_error("{} signing keys exceed the limit of {}",
                            publication.signing_keys_size(), max_count);
  }
  std::vector<PublicKey> keys;
  for (const std::string& bytes : publication.signing_keys()) {
    if (bytes.size() != sizeof(PublicKey::bytes))
      return make_input_error("a signing key has {} bytes", bytes.size());
    std::ranges::copy(bytes, keys.emplace_back().bytes.begin());
  }
  return keys;
}

bool is_publication_signed_by(const wire::Signed& message, const PublicKey& key) {
  return verify_bytes(
      key,
      hash_payload(SignatureDomain::kPublication, Asn{message.signer_asn()}, message.payload()),
      message.signature());
}

void sign_key_rotation(Asn asn, const PrivateKey& ca_key, KeyRotation& rotation) {
  rotation.addition =
      sign_keys(asn, ca_key, kAddedKeysSource, rotation.time_us, rotation.added_keys);
  rotation.revocation =
      sign_keys(asn, ca_key, kRevokedKeysSource, rotation.time_us, rotation.revoked_keys);
}

std::string to_pem(const KeyRotation& rotation) {
  wire::KeyRotation message;
  *message.mutable_addition() = rotation.addition;
  *message.mutable_revocation() = rotation.revocation;
  message.set_revocation_list(rotation.revocation_list.der);
  message.set_ca_certificate(rotation.revocation_list.ca_certificate.der);
  message.set_grace_s(rotation.grace_period / 1s);
  return encode_pem(kKeyRotationLabel, message.SerializeAsString());
}

Result<KeyRotation> parse_key_rotation(const std::string& bytes) {
  wire::KeyRotation message;
  if (!message.ParseFromString(bytes)) return make_input_error("it is malformed");
  const Certificate ca{message.ca_certificate()};
  BIFROST_ASSIGN(const PublicKey ca_key, get_public_key(ca));
  BIFROST_ASSIGN(const wire::Publication addition, verify_keys(message.addition(), ca_key));
  BIFROST_ASSIGN(const wire::Publication revocation, verify_keys(message.revocation(), ca_key));
  KeyRotation rotation{.addition = message.addition(),
                       .revocation = message.revocation(),
                       .grace_period = message.grace_s() * 1s,
                       .time_us = addition.time_us()};
  BIFROST_ASSIGN(rotation.revocation_list, verify_revocation_list(ca, message.revocation_list()));
  BIFROST_ASSIGN(rotation.added_keys, decode_signing_keys(addition));
  BIFROST_ASSIGN(rotation.revoked_keys, decode_signing_keys(revocation));
  if (rotation.added_keys.empty()) return make_input_error("it adds no key");
  rotation.new_key = rotation.added_keys.back();
  return rotation;
}

Result<std::shared_ptr<const KeyRotation>> read_key_rotation(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const auto blocks, read_optional_pem_blocks(path, kKeyRotationLabel));
  if (blocks.empty()) return nullptr;
  Result<KeyRotation> rotation = parse_key_rotation(blocks.back());
  if (rotation) return std::make_shared<const KeyRotation>(std::move(*rotation));
  return make_input_error("{}: invalid key rotation: {}", path.native(), rotation.error().message);
}

std::string format_retired_keys(const std::vector<PublicKey>& keys) {
  std::string text;
  for (const PublicKey& key : keys)
    text += encode_pem(kRetiredKeyLabel, std::string(key.bytes.begin(), key.bytes.end()));
  return text;
}

Result<std::vector<PublicKey>> read_retired_keys(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const auto blocks, read_optional_pem_blocks(path, kRetiredKeyLabel));
  std::vector<PublicKey> keys;
  for (const std::string& bytes : blocks) {
    if (bytes.size() != sizeof(PublicKey::bytes))
      return make_input_error("{}: a retired key has {} bytes", path.native(), bytes.size());
    std::ranges::copy(bytes, keys.emplace_back().bytes.begin());
  }
  return keys;
}

}  // namespace bifrost
