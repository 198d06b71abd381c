// Ed25519 keys. One key type serves TLS, members' signatures and the alliance's offline keys.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace bifrost {

struct PublicKey {
  std::array<uint8_t, 32> bytes{};
  auto operator<=>(const PublicKey&) const = default;
};

using KeySeed = std::array<uint8_t, 32>;

struct PrivateKey {
  KeySeed seed{};
  PublicKey public_key;
};

PrivateKey generate_private_key();
PrivateKey derive_private_key(const KeySeed& seed);

std::string sign_bytes(const PrivateKey& key, std::string_view message);
bool verify_bytes(const PublicKey& key, std::string_view message, std::string_view signature);

using SharedKey = std::array<uint8_t, 16>;

// Returns a secret that only the holders of `key` and of `peer_key` can compute, by X25519. Returns
// nullopt if `peer_key` is no valid Ed25519 key. Takes about as long as two signature checks.
std::optional<SharedKey> derive_shared_key(const PrivateKey& key, const PublicKey& peer_key);

// Public keys are written as "ed25519:BASE64".
std::string to_string(const PublicKey& key);
Result<PublicKey> parse_public_key(std::string_view text);

// Private key files are unencrypted PKCS #8 PEM.
std::string to_pem(const PrivateKey& key);
// Returns the one or more keys of a file, or only the first.
Result<std::vector<PrivateKey>> read_private_keys(const std::filesystem::path& path);
Result<PrivateKey> read_private_key(const std::filesystem::path& path);

std::string encode_base64(std::string_view bytes);
// Ignores whitespace.
Result<std::string> decode_base64(std::string_view text);

}  // namespace bifrost
