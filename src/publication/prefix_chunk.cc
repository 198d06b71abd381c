#include "publication/prefix_chunk.h"

#include <openssl/sha.h>
#include <xxhash.h>

#include <unordered_set>

#include "packet/byte_order.h"
#include "roster/prefix_lists.h"

namespace bifrost {
namespace {

constexpr int kIpv6LengthOffset = 64;
constexpr uint64_t kMeanChunkPrefixCount = 1024;

size_t count_address_bytes(const Prefix& prefix) {
  return (prefix.length + 7) / 8;
}

ChunkPointer make_chunk(std::string bytes, size_t prefix_count) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash{};
  SHA256(to_byte_span(bytes).data(), bytes.size(), hash.data());
  return std::make_shared<const PrefixChunk>(
      PrefixChunk{std::string(to_string_view(hash)), std::move(bytes), prefix_count});
}

bool is_chunk_end(const Prefix& prefix) {
  const auto& bytes = prefix.address.bytes;
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), prefix.length) % kMeanChunkPrefixCount ==
         0;
}

}  // namespace

std::string pack_prefixes(std::span<const Prefix> prefixes) {
  std::string bytes;
  IpAddress previous;
  for (const Prefix& prefix : prefixes) {
    const ByteSpan address = prefix.address.get_bytes().first(count_address_bytes(prefix));
    const size_t shared_count =
        std::ranges::mismatch(address, previous.bytes).in1 - address.begin();
    bytes.push_back(char(prefix.length + (prefix.address.is_ipv6 ? kIpv6LengthOffset : 0)));
    bytes.push_back(char(shared_count));
    bytes.append(to_string_view(address.subspan(shared_count)));
    previous = prefix.address;
  }
  return bytes;
}

Result<> unpack_prefixes(std::string_view bytes, std::vector<Prefix>& prefixes) {
  Prefix previous;
  for (ByteSpan input = to_byte_span(bytes); !input.empty();) {
    const size_t offset = bytes.size() - input.size();
    const bool is_ipv6 = input[0] >= kIpv6LengthOffset;
    Prefix prefix{{.is_ipv6 = is_ipv6}, input[0] - (is_ipv6 ? kIpv6LengthOffset : 0)};
    const size_t byte_count = count_address_bytes(prefix);
    if (input.size() < 2 || prefix.length > prefix.address.get_bit_count() ||
        input[1] > byte_count || input.size() - 2 < byte_count - input[1]) {
      return make_input_error("the packed prefix at offset {} is malformed", offset);
    }
    const size_t shared_count = input[1];
    uint8_t* address = prefix.address.bytes.data();
    std::copy_n(previous.address.bytes.data(), shared_count, address);
    std::ranges::copy(input.subspan(2, byte_count - shared_count), address + shared_count);
    const bool has_host_bits =
        prefix.length % 8 != 0 && uint8_t(address[byte_count - 1] << (prefix.length % 8)) != 0;
    if (has_host_bits || (offset > 0 && prefix <= previous))
      return make_input_error("the packed prefix at offset {} has host bits or is unsorted",
                              offset);
    input = input.subspan(2 + byte_count - shared_count);
    previous = prefixes.emplace_back(prefix);
  }
  return {};
}

Result<ChunkPointer> parse_chunk(std::string bytes) {
  const auto size_error =
      make_input_error("a chunk must have 1 to {} prefixes", kMaxChunkPrefixCount);
  if (bytes.empty() || bytes.size() > kMaxChunkPrefixCount * (2 + sizeof(IpAddress::bytes)))
    return size_error;
  std::vector<Prefix> prefixes;
  BIFROST_TRY(unpack_prefixes(bytes, prefixes));
  if (prefixes.size() > kMaxChunkPrefixCount) return size_error;
  return make_chunk(std::move(bytes), prefixes.size());
}

ChunkList split_into_chunks(std::span<const Prefix> prefixes) {
  ChunkList chunks;
  for (size_t count = 1; count <= prefixes.size(); ++count) {
    if (count < std::min(prefixes.size(), kMaxChunkPrefixCount) &&
        !is_chunk_end(prefixes[count - 1])) {
      continue;
    }
    chunks.push_back(make_chunk(pack_prefixes(prefixes.first(count)), count));
    prefixes = prefixes.subspan(std::exchange(count, 0));
  }
  return chunks;
}

std::vector<Prefix> join_chunks(const ChunkList& chunks) {
  std::unordered_set<std::string_view> hashes;
  std::vector<const PrefixChunk*> distinct_chunks;
  size_t prefix_count = 0;
  for (const ChunkPointer& chunk : chunks) {
    if (!hashes.insert(chunk->hash).second) continue;
    distinct_chunks.push_back(chunk.get());
    prefix_count += chunk->prefix_count;
  }
  std::vector<Prefix> prefixes;
  prefixes.reserve(prefix_count);
  for (const PrefixChunk* chunk : distinct_chunks)
    std::ignore = unpack_prefixes(chunk->bytes, prefixes);  // Every PrefixChunk is valid.
  sort_and_deduplicate(prefixes);
  return prefixes;
}

}  // namespace bifrost
