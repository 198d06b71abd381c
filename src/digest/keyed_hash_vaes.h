// The x86-64 implementation of KeyedHash. Only these functions are compiled for AVX, so the
// binary runs on any x86-64 CPU.
#pragma once

#include "digest/keyed_hash.h"

namespace bifrost::vaes {

bool is_supported();

// These require is_supported().
AesRoundKeys expand_key(const HashKey& key);
void hash_inputs(const AesRoundKeys& keys, std::span<const DigestInput> inputs, uint64_t* hashes);
size_t hash_and_append(const AesRoundKeys& keys, std::span<const DigestInput> inputs,
                       uint64_t* hashes, PartitionAppender appender);

}  // namespace bifrost::vaes
