// A list of prefixes is stored and sent as chunks, which are named by their hashes. A chunk's end
// depends only on its last prefix, so one change replaces one or two chunks of any list.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/address.h"

namespace bifrost {

inline constexpr size_t kMaxChunkPrefixCount = 4096;
// Of one member. A chunk that several of its sources have counts once.
inline constexpr size_t kMaxPublishedPrefixCount = 2'000'000;

struct PrefixChunk {
  std::string hash;
  std::string bytes;
  size_t prefix_count = 0;
};

using ChunkPointer = std::shared_ptr<const PrefixChunk>;
using ChunkList = std::vector<ChunkPointer>;

// `prefixes` must be sorted and distinct. Each takes 2 bytes, and those of its address bytes that
// differ from its predecessor's.
std::string pack_prefixes(std::span<const Prefix> prefixes);
// Appends to `prefixes`. Fails unless `bytes` lists valid prefixes in increasing order.
Result<> unpack_prefixes(std::string_view bytes, std::vector<Prefix>& prefixes);

Result<ChunkPointer> parse_chunk(std::string bytes);
// `prefixes` must be sorted and distinct.
ChunkList split_into_chunks(std::span<const Prefix> prefixes);
// Returns the prefixes of all `chunks`, sorted and distinct.
std::vector<Prefix> join_chunks(const ChunkList& chunks);

}  // namespace bifrost
