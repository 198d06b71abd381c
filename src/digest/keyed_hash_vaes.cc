#include "digest/keyed_hash_vaes.h"

#ifdef __x86_64__

#include "packet/intrinsics.h"
#include "packet/packet_identity.h"

#define BIFROST_VAES_TARGET gnu::target(BIFROST_AVX2_FEATURES ",aes,vaes")

namespace bifrost::vaes {
namespace {

constexpr size_t kBlockSize = 16;
// Eight independent registers hide the latency of the AES instructions.
constexpr size_t kMaxRegisterCount = 8;
constexpr size_t kInterleavedStepCount = 16;

// The bits of an input's first and second block that the identity of a TCP packet omits.
constexpr HashKey kTcpLengthBits = [] {
  HashKey bits{};
  bits[DigestInput::kLengthOffset] = bits[DigestInput::kLengthOffset + 1] = UINT8_MAX;
  return bits;
}();
constexpr HashKey kTcpDataOffsetBits = [] {
  HashKey bits{};
  bits[kTcpDataOffsetIndex - kBlockSize] = kTcpDataOffsetMask;
  return bits;
}();

struct InterleavedCounts {
  size_t hashed_count = 0;
  size_t appended_count = 0;
};

template <int kRoundConstant>
[[BIFROST_VAES_TARGET]] __m128i derive_round_key(__m128i key) {
  const __m128i mixed = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, kRoundConstant), 0xff);
  key ^= _mm_slli_si128(key, 4);
  key ^= _mm_slli_si128(key, 8);
  return key ^ mixed;
}

template <int... kRoundConstants>
[[BIFROST_VAES_TARGET]] AesRoundKeys derive_round_keys(const uint8_t* first_key) {
  AesRoundKeys round_keys;
  __m128i key = load_128(first_key);
  size_t round = 0;
  std::memcpy(round_keys[round++].data(), &key, kBlockSize);
  ((key = derive_round_key<kRoundConstants>(key),
    std::memcpy(round_keys[round++].data(), &key, kBlockSize)),
   ...);
  return round_keys;
}

namespace width_256 {

#define BIFROST_TARGET BIFROST_VAES_TARGET

using Register = __m256i;
constexpr size_t kLaneCount = 2;

[[BIFROST_TARGET]] inline Register load_round_key(const HashKey& key) {
  return _mm256_broadcastsi128_si256(load_128(&key));
}

// Returns the two blocks at `offset` of kLaneCount consecutive inputs.
[[BIFROST_TARGET]] inline Halves256 load_blocks(const DigestInput* inputs, size_t offset) {
  return load_halves_256([=](size_t lane) { return &inputs[lane].bytes[offset]; });
}

// Sets all bits of the lanes whose first block has the protocol TCP.
[[BIFROST_TARGET]] inline Register select_tcp_lanes(Register headers) {
  return _mm256_cmpeq_epi8(
      _mm256_shuffle_epi8(headers, _mm256_set1_epi8(DigestInput::kProtocolOffset)),
      _mm256_set1_epi8(kProtocolTcp));
}

[[BIFROST_TARGET]] inline Register encrypt_round(Register state, Register key) {
  return _mm256_aesenc_epi128(state, key);
}

[[BIFROST_TARGET]] inline Register encrypt_last_round(Register state, Register key) {
  return _mm256_aesenclast_epi128(state, key);
}

// These two use the low 64 bits of each lane.
[[BIFROST_TARGET]] inline bool has_negative_low_half(Register lanes) {
  return (_mm256_movemask_pd(__m256d(lanes)) & 0x5) != 0;
}

[[BIFROST_TARGET]] inline void store_low_halves(Register lanes, uint64_t* output) {
  _mm_storeu_si128(reinterpret_cast<__m128i_u*>(output),
                   _mm256_castsi256_si128(_mm256_permute4x64_epi64(lanes, 0x08)));
}

#include "digest/keyed_hash_vaes.inc"
#undef BIFROST_TARGET

}  // namespace width_256

namespace width_512 {

#define BIFROST_TARGET gnu::target(BIFROST_AVX512_FEATURES ",aes,vaes")

using Register = __m512i;
constexpr size_t kLaneCount = 4;

[[BIFROST_TARGET]] inline Register load_round_key(const HashKey& key) {
  return _mm512_broadcast_i32x4(load_128(&key));
}

[[BIFROST_TARGET]] inline Halves512 load_blocks(const DigestInput* inputs, size_t offset) {
  return load_halves_512([=](size_t lane) { return &inputs[lane].bytes[offset]; });
}

[[BIFROST_TARGET]] inline Register select_tcp_lanes(Register headers) {
  return _mm512_movm_epi8(_mm512_cmpeq_epi8_mask(
      _mm512_shuffle_epi8(headers, _mm512_set1_epi8(DigestInput::kProtocolOffset)),
      _mm512_set1_epi8(kProtocolTcp)));
}

[[BIFROST_TARGET]] inline Register encrypt_round(Register state, Register key) {
  return _mm512_aesenc_epi128(state, key);
}

[[BIFROST_TARGET]] inline Register encrypt_last_round(Register state, Register key) {
  return _mm512_aesenclast_epi128(state, key);
}

[[BIFROST_TARGET]] inline bool has_negative_low_half(Register lanes) {
  return (_mm512_movepi64_mask(lanes) & 0x55) != 0;
}

[[BIFROST_TARGET]] inline void store_low_halves(Register lanes, uint64_t* output) {
  const Register packed = _mm512_permutexvar_epi64(Register{0, 2, 4, 6}, lanes);
  _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(output), _mm512_castsi512_si256(packed));
}

#include "digest/keyed_hash_vaes.inc"  // NOLINT(readability-duplicate-include)
#undef BIFROST_TARGET

}  // namespace width_512

}  // namespace

bool is_supported() {
  return __builtin_cpu_supports("aes") && detect_instruction_set() >= InstructionSet::kAvx2 &&
         __builtin_cpu_supports("vaes");
}

AesRoundKeys expand_key(const HashKey& key) {
  return derive_round_keys<0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36>(key.data());
}

void hash_inputs(const AesRoundKeys& keys, std::span<const DigestInput> inputs, uint64_t* hashes) {
  const auto hash_groups = [&](size_t group_size, auto hash_one_group) {
    for (; inputs.size() >= group_size; inputs = inputs.subspan(group_size)) {
      hash_one_group(keys, inputs.data(), hashes);
      hashes += group_size;
    }
  };
  if (detect_instruction_set() == InstructionSet::kAvx512) {
    hash_groups(width_512::kLaneCount * kMaxRegisterCount,
                width_512::hash_group<kMaxRegisterCount>);
  }
  hash_groups(width_256::kLaneCount * kMaxRegisterCount, width_256::hash_group<kMaxRegisterCount>);
  hash_groups(width_256::kLaneCount, width_256::hash_group<1>);
  if (inputs.empty()) return;
  std::array<uint64_t, width_256::kLaneCount> last_hashes;
  width_256::hash_group<1>(keys, std::array{inputs[0], inputs[0]}.data(), last_hashes.data());
  *hashes = last_hashes[0];
}

size_t hash_and_append(const AesRoundKeys& keys, std::span<const DigestInput> inputs,
                       uint64_t* hashes, PartitionAppender appender) {
  const auto [hashed_count, appended_count] =
      detect_instruction_set() == InstructionSet::kAvx512
          ? width_512::hash_and_append_groups(keys, inputs, hashes, appender)
          : width_256::hash_and_append_groups(keys, inputs, hashes, appender);
  hash_inputs(keys, inputs.subspan(hashed_count), hashes + hashed_count);
  return appended_count;
}

}  // namespace bifrost::vaes

#endif
