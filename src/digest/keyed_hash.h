// The sender chooses the packets, so the digest is a keyed pseudorandom function: the first 64 bits
// (little-endian) of AES-128 CBC-MAC over the packet's identity. CBC-MAC is a PRF if no input is a
// prefix of another, which holds because an input's first byte determines its length.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "digest/partition_appender.h"
#include "packet/digest_input.h"

namespace bifrost {

enum class HashImplementation {
  kPortable,  // OpenSSL.
  kVaes,      // Vector AES, in 256-bit or 512-bit registers.
  // OpenSSL, over the whole digest input instead of the identity. Another function than the above,
  // for buckets of segment format 1.
  kSegmentFormat1,
};

// Returns the fastest implementation that this CPU supports.
HashImplementation detect_hash_implementation();

using HashKey = std::array<uint8_t, 16>;
using AesRoundKeys = std::array<std::array<uint8_t, 16>, 11>;

// Immutable and thread-safe.
class KeyedHash {
 public:
  KeyedHash(const HashKey& key, HashImplementation implementation);

  const HashKey& get_key() const { return key_; }

  // Writes one hash per input. The address families may be mixed.
  void hash_inputs(std::span<const DigestInput> inputs, uint64_t* hashes) const;
  // The same, but also appends some leading hashes and returns their number. Appending needs the
  // integer units, which are idle during vector AES rounds.
  size_t hash_and_append(std::span<const DigestInput> inputs, uint64_t* hashes,
                         PartitionAppender appender) const;

 private:
  HashKey key_;
  HashImplementation implementation_;
  AesRoundKeys round_keys_{};  // For kVaes.
};

}  // namespace bifrost
