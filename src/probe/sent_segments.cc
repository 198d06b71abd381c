#include "probe/sent_segments.h"

#include "packet/intrinsics.h"
#include "probe/handshake_recorder.h"

namespace bifrost {
namespace {

constexpr uint8_t kFinFlag = 0x01;

[[gnu::flatten]] void extract_segments(const PacketBatch& batch, const InputBits& candidates,
                                       SentSegments& segments) {
  size_t count = 0;
  segments.inputs = select_inputs(candidates, [&](size_t index) {
    const DigestInput& input = batch.inputs[index];
    if (!is_ipv4_segment(input)) [[unlikely]] {
      return false;
    }
    segments.keys[count] = get_flow_key(input, FlowDirection::kSent);
    segments.next_sequences[count++] = get_next_sequence(input, *input.get_tcp_flags());
    return true;
  });
  segments.count = count;
}

#ifdef __x86_64__

[[BIFROST_AVX512_TARGET]] inline __v8du reverse_lane_bytes(__m512i lanes) {
  return __v8du(_mm512_shuffle_epi8(
      lanes, _mm512_broadcast_i32x4(__m128i{0x0001020304050607, 0x08090a0b0c0d0e0f})));
}

// As extend_flow_key().
[[BIFROST_AVX512_TARGET]] inline __v8du extend_flow_keys(__v8du keys, __v8du words) {
  keys = (keys ^ words) * 0x9e3779b97f4a7c15;
  return keys ^ keys >> 29;
}

// Each lane has one input's four words, read as big-endian.
[[BIFROST_AVX512_TARGET, gnu::flatten]] void extract_segments_avx512(const PacketBatch& batch,
                                                                     const InputBits& candidates,
                                                                     SentSegments& segments) {
  constexpr uint64_t kCheckedHeaderBits = uint64_t{0xffff} << 48 | DigestInput::kFragmentOffsetMask;
  constexpr uint64_t kSegmentHeader = uint64_t{4 << 8 | kProtocolTcp} << 48;
  constexpr uint64_t kMinLength = 14;  // Includes the flags.
  size_t count = 0;
  for (size_t start = 0; start < batch.packet_count; start += 8) {
    __mmask8 mask = candidates[start / 64] >> start % 64;
    if (mask == 0) continue;
    const DigestInput* inputs = &batch.inputs[start];
    const Halves512 even = load_halves_512([&](size_t lane) { return &inputs[2 * lane]; });
    const Halves512 odd = load_halves_512([&](size_t lane) { return &inputs[2 * lane + 1]; });
    const __v8du header = reverse_lane_bytes(_mm512_unpacklo_epi64(even.first, odd.first));
    const __v8du addresses = reverse_lane_bytes(_mm512_unpackhi_epi64(even.first, odd.first));
    const __v8du ports = reverse_lane_bytes(_mm512_unpacklo_epi64(even.second, odd.second));
    const __v8du flags = reverse_lane_bytes(_mm512_unpackhi_epi64(even.second, odd.second));
    const __v8du lengths = header >> 32 & 0xffff;
    mask = _mm512_mask_cmpeq_epu64_mask(mask, __m512i(header & kCheckedHeaderBits),
                                        _mm512_set1_epi64(kSegmentHeader));
    mask = _mm512_mask_cmpge_epu64_mask(mask, __m512i(lengths), _mm512_set1_epi64(kMinLength));

    __v8du keys = extend_flow_keys(ports >> 48 << 8, __v8du{} + kProtocolTcp);
    keys = extend_flow_keys(keys, addresses >> 32);
    keys = extend_flow_keys(keys, ports >> 32 & 0xffff);
    keys = extend_flow_keys(keys, addresses & UINT32_MAX);
    const auto data_sizes =
        __v8du(_mm512_subs_epu16(__m512i(lengths), __m512i(flags >> 26 & 0x3c)));
    // The lower half of `ports` is the sequence number. A true comparison is -1.
    const __v8du numbers =
        ports + data_sizes - __v8du((flags >> 16 & (kTcpFlagSyn | kFinFlag)) != 0);

    // Whole vectors fit, because `count` is at most `start`.
    _mm512_storeu_si512(&segments.keys[count], _mm512_maskz_compress_epi64(mask, __m512i(keys)));
    _mm256_storeu_si256(reinterpret_cast<__m256i_u*>(&segments.next_sequences[count]),
                        _mm256_maskz_compress_epi32(mask, _mm512_cvtepi64_epi32(__m512i(numbers))));
    segments.inputs[start / 64] |= uint64_t{mask} << start % 64;
    count += std::popcount(mask);
  }
  segments.count = count;
}

#endif

}  // namespace

uint32_t get_next_sequence(const DigestInput& segment, uint8_t flags) {
  return load_big_u32(&segment.bytes[DigestInput::kUpperLayerOffset + 4]) +
         get_tcp_data_size(segment) + ((flags & (kTcpFlagSyn | kFinFlag)) != 0 ? 1 : 0);
}

SentSegments::SentSegments(const PacketBatch& batch, const InputBits& candidates,
                           [[maybe_unused]] InstructionSet instruction_set) {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512) {
    extract_segments_avx512(batch, candidates, *this);
    return;
  }
#endif
  extract_segments(batch, candidates, *this);
}

}  // namespace bifrost
