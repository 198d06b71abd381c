#include "roster/keys.h"

#include <openssl/pem.h>
#include <sodium.h>

#include <algorithm>

#include "common/text.h"
#include "roster/openssl.h"

namespace bifrost {
namespace {

using namespace std::string_view_literals;

// RFC 8410, section 7: an Ed25519 PrivateKeyInfo is this constant followed by the seed.
constexpr std::string_view kPkcs8Prefix =
    "\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"sv;
constexpr std::string_view kKeyAlgorithm = "ed25519";

[[maybe_unused]] const int kSodiumStatus = sodium_init();

const uint8_t* to_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

}  // namespace

PrivateKey generate_private_key() {
  KeySeed seed;
  randombytes_buf(seed.data(), seed.size());
  return derive_private_key(seed);
}

PrivateKey derive_private_key(const KeySeed& seed) {
  PrivateKey key{.seed = seed};
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret_key;
  crypto_sign_seed_keypair(key.public_key.bytes.data(), secret_key.data(), seed.data());
  return key;
}

std::string sign_bytes(const PrivateKey& key, std::string_view message) {
  // libsodium's secret key is the seed followed by the public key.
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> secret_key;
  std::ranges::copy(key.public_key.bytes, std::ranges::copy(key.seed, secret_key.begin()).out);
  std::string signature(crypto_sign_BYTES, '\0');
  crypto_sign_detached(reinterpret_cast<uint8_t*>(signature.data()), nullptr, to_bytes(message),
                       message.size(), secret_key.data());
  return signature;
}

bool verify_bytes(const PublicKey& key, std::string_view message, std::string_view signature) {
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(to_bytes(signature), to_bytes(message), message.size(),
                                     key.bytes.data()) == 0;
}

std::optional<SharedKey> derive_shared_key(const PrivateKey& key, const PublicKey& peer_key) {
  std::array<uint8_t, crypto_scalarmult_SCALARBYTES> scalar;
  std::array<uint8_t, crypto_scalarmult_BYTES> point;
  std::array<uint8_t, crypto_scalarmult_BYTES> secret;
  // This conversion reads only the seed, which is the first half of libsodium's secret key.
  crypto_sign_ed25519_sk_to_curve25519(scalar.data(), key.seed.data());
  if (crypto_sign_ed25519_pk_to_curve25519(point.data(), peer_key.bytes.data()) != 0 ||
      crypto_scalarmult(secret.data(), scalar.data(), point.data()) != 0) {
    return std::nullopt;
  }
  std::string context = "bifrost/1 shared key\n";
  for (const PublicKey& public_key :
       {std::min(key.public_key, peer_key), std::max(key.public_key, peer_key)}) {
    context.append(public_key.bytes.begin(), public_key.bytes.end());
  }
  SharedKey shared_key;
  crypto_generichash(shared_key.data(), shared_key.size(), to_bytes(context), context.size(),
                     secret.data(), secret.size());
  return shared_key;
}

std::string to_string(const PublicKey& key) {
  return fmt::format("{}:{}", kKeyAlgorithm,
                     encode_base64(std::string(key.bytes.begin(), key.bytes.end())));
}

Result<PublicKey> parse_public_key(std::string_view text) {
  PublicKey key;
  const size_t colon = text.find(':');
  const auto bytes = decode_base64(text.substr(colon + 1));
  // The message omits `text`, which could be a private key pasted by mistake.
  if (normalize_text(text.substr(0, colon)) != kKeyAlgorithm || !bytes ||
      bytes->size() != key.bytes.size()) {
    return make_input_error("invalid public key: expected \"{}:\" and 44 base64 characters",
                            kKeyAlgorithm);
  }
  std::ranges::copy(*bytes, key.bytes.begin());
  return key;
}

std::string to_pem(const PrivateKey& key) {
  return encode_pem(PEM_STRING_PKCS8INF,
                    std::string(kPkcs8Prefix).append(key.seed.begin(), key.seed.end()));
}

Result<std::vector<PrivateKey>> read_private_keys(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const auto blocks, read_pem_blocks(path, PEM_STRING_PKCS8INF));
  std::vector<PrivateKey> keys;
  for (const std::string_view der : blocks) {
    KeySeed seed;
    if (!der.starts_with(kPkcs8Prefix) || der.size() != kPkcs8Prefix.size() + seed.size()) {
      return make_input_error("{}: expected an Ed25519 private key", path.native());
    }
    std::ranges::copy(der.substr(kPkcs8Prefix.size()), seed.begin());
    keys.push_back(derive_private_key(seed));
  }
  return keys;
}

Result<PrivateKey> read_private_key(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const auto keys, read_private_keys(path));
  return keys.front();
}

std::string encode_base64(std::string_view bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), '\0');
  sodium_bin2base64(text.data(), text.size(), to_bytes(bytes), bytes.size(),
                    sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();  // The terminating NUL.
  return text;
}

Result<std::string> decode_base64(std::string_view text) {
  std::string bytes(text.size(), '\0');
  size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), " \t\r\n", &size, nullptr,
                        sodium_base64_VARIANT_ORIGINAL) != 0) {
    return make_input_error("invalid base64 data");
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace bifrost
