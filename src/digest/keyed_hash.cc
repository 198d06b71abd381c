#include "digest/keyed_hash.h"

#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "digest/keyed_hash_vaes.h"
#include "packet/packet_identity.h"

namespace bifrost {
namespace {

constexpr size_t kBlockSize = 16;
constexpr size_t kChunkSize = 256;

// With valid arguments, OpenSSL fails only without memory or without an AES provider. Continuing
// would record wrong digests.
void require_success(int openssl_status) {
  if (openssl_status == 1) return;
  spdlog::critical("OpenSSL cannot compute AES-128-ECB");
  std::abort();
}

EVP_CIPHER_CTX* get_cipher_context(const uint8_t* key) {
  thread_local const auto context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> created(EVP_CIPHER_CTX_new(),
                                                                            EVP_CIPHER_CTX_free);
    require_success(created && EVP_EncryptInit_ex2(created.get(), EVP_aes_128_ecb(), nullptr,
                                                   nullptr, nullptr));
    return created;
  }();
  require_success(EVP_EncryptInit_ex2(context.get(), nullptr, key, nullptr, nullptr));
  return context.get();
}

using AesBlock = uint64_t __attribute__((vector_size(kBlockSize)));

AesBlock load_input_block(const DigestInput& input, size_t block_index) {
  AesBlock block;
  std::memcpy(&block, &input.bytes[block_index * kBlockSize], kBlockSize);
  return block;
}

void encrypt_blocks(EVP_CIPHER_CTX* context, AesBlock* blocks, size_t block_count) {
  auto* bytes = reinterpret_cast<uint8_t*>(blocks);
  int output_size = 0;
  require_success(EVP_EncryptUpdate(context, bytes, &output_size, bytes,
                                    static_cast<int>(block_count * kBlockSize)));
}

// Hashes at most kChunkSize inputs. CBC is serial within an input, so each ECB call encrypts the
// same block of every input, which OpenSSL pipelines.
void hash_chunk(EVP_CIPHER_CTX* context, std::span<const DigestInput> inputs, uint64_t* hashes) {
  if (inputs.empty()) return;
  AesBlock states[kChunkSize];
  uint8_t version_bits = 0;
  for (size_t index = 0; index < inputs.size(); ++index) {
    states[index] = load_input_block(inputs[index], 0);
    version_bits |= inputs[index].bytes[0];
  }
  encrypt_blocks(context, states, inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) {
    states[index] ^= load_input_block(inputs[index], 1);
  }
  encrypt_blocks(context, states, inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) hashes[index] = states[index][0];
  if (version_bits == 4) return;

  std::array<uint8_t, kChunkSize> ipv6_indexes;
  size_t ipv6_count = 0;
  for (size_t index = 0; index < inputs.size(); ++index) {
    states[ipv6_count] = states[index] ^ load_input_block(inputs[index], 2);
    ipv6_indexes[ipv6_count] = index;
    ipv6_count += inputs[index].is_ipv6() ? 1 : 0;
  }
  encrypt_blocks(context, states, ipv6_count);
  for (size_t row = 0; row < ipv6_count; ++row) {
    states[row] ^= load_input_block(inputs[ipv6_indexes[row]], 3);
  }
  encrypt_blocks(context, states, ipv6_count);
  for (size_t row = 0; row < ipv6_count; ++row) hashes[ipv6_indexes[row]] = states[row][0];
}

}  // namespace

HashImplementation detect_hash_implementation() {
#ifdef __x86_64__
  if (vaes::is_supported()) return HashImplementation::kVaes;
#endif
  return HashImplementation::kPortable;
}

KeyedHash::KeyedHash(const HashKey& key, HashImplementation implementation)
    : key_(key), implementation_(implementation) {
#ifdef __x86_64__
  if (implementation_ == HashImplementation::kVaes) round_keys_ = vaes::expand_key(key_);
#endif
}

size_t KeyedHash::hash_and_append(std::span<const DigestInput> inputs, uint64_t* hashes,
                                  [[maybe_unused]] PartitionAppender appender) const {
#ifdef __x86_64__
  if (implementation_ == HashImplementation::kVaes) {
    return vaes::hash_and_append(round_keys_, inputs, hashes, appender);
  }
#endif
  hash_inputs(inputs, hashes);
  return 0;
}

void KeyedHash::hash_inputs(std::span<const DigestInput> inputs, uint64_t* hashes) const {
#ifdef __x86_64__
  if (implementation_ == HashImplementation::kVaes) {
    return vaes::hash_inputs(round_keys_, inputs, hashes);
  }
#endif
  EVP_CIPHER_CTX* context = get_cipher_context(key_.data());
  thread_local std::array<DigestInput, kChunkSize> identities;
  for (size_t offset = 0; offset < inputs.size(); offset += kChunkSize) {
    auto chunk = inputs.subspan(offset, std::min(kChunkSize, inputs.size() - offset));
    if (implementation_ != HashImplementation::kSegmentFormat1) {
      std::ranges::transform(chunk, identities.begin(), get_packet_identity);
      chunk = {identities.data(), chunk.size()};
    }
    hash_chunk(context, chunk, hashes + offset);
  }
}

}  // namespace bifrost
