// The vector parser. vector_parser.cc includes it once per instruction set.

namespace format = frame_format;

// What a loop accepts. The untagged ones have constant offsets, and need half the instructions.
enum class FrameKind { kUntaggedIpv4, kUntaggedIpv6, kAnyCommon };

constexpr int kEtherTypeOffset = 12;
constexpr int kTagSize = 4;  // Also the size of a label.
// The end of the digest input in a frame with no tag or label.
constexpr int kIpv4EndOffset =
    format::kEthernetHeaderSize + format::kIpv4HeaderSize + DigestInput::kUpperLayerSize;
constexpr int kIpv6ExtraSize = format::kIpv6HeaderSize - format::kIpv4HeaderSize;

// The words of an IPv4 input, and then of an IPv6 input, that are copied from the frame.
alignas(64) constexpr std::array<int64_t, 16> kCopyMasks = {0, -1, -1, -1, 0,  0,  0,  0,
                                                            0, 0,  -1, -1, -1, -1, -1, -1};

// kValue in every lane. It is not const, because GCC 12 would then rebuild it with up to three
// instructions at every use instead of reading it from memory.
template <int32_t kValue>
[[gnu::used]] alignas(sizeof(Column)) Column splat = Column{} + kValue;

// Twelve bytes of each frame, starting two bytes before the IP header:
//
//            IPv4                               IPv6
//   first    EtherType or label, version, DSCP  EtherType or label, version, traffic class
//   second   total length, identification       flow label, payload length
//   third    fragment field, TTL, protocol      next header, hop limit, source address
struct HeaderColumns {
  Column first;
  Column second;
  Column third;
};

struct LinkHeaders {
  Column shim_sizes;  // Bytes of tags and labels.
  Column has_label;
  HeaderColumns payload;
};

struct IpHeaders {
  Column is_common;
  Column is_ipv6;
  Column end_offsets;  // After the last byte of the digest input.
  Column upper_layer_lengths;
  Column ttls;            // In the low byte.
  Column input_words[2];  // The first 8 bytes of the digest input.
};

[[BIFROST_TARGET]] inline Column select_lanes(Column mask, Column if_set, Column if_clear) {
  return mask < 0 ? if_set : if_clear;
}

// Rearranges the bytes of each word. The index kZero gives a zero byte.
constexpr uint32_t kZero = 0x80;
template <uint32_t kByte0, uint32_t kByte1, uint32_t kByte2 = kZero, uint32_t kByte3 = kZero>
[[BIFROST_TARGET]] inline Column select_bytes(Column words) {
  constexpr auto kIndexes = static_cast<int>(kByte0 | kByte1 << 8 | kByte2 << 16 | kByte3 << 24);
  return shuffle_bytes(words, __v4si{0, 4, 8, 12} * 0x01010101 | kIndexes);
}

template <uint16_t kType>
[[BIFROST_TARGET]] inline Column has_ether_type(Column words) {
  return (words & splat<0xffff>) == splat<__builtin_bswap16(kType)>;
}

// Tests the low byte of each word.
[[BIFROST_TARGET]] inline Column is_upper_layer_protocol(Column words) {
  using Bytes = int8_t __attribute__((vector_size(sizeof(Column))));
  constexpr auto kTypes = std::bit_cast<int32_t>(format::kExtensionHeaders);
  return Column(Bytes(select_bytes<0, 0, 0, 0>(words)) == Bytes(splat<kTypes>)) == 0;
}

// Makes the compiler read the lanes of `value` from memory, which is cheaper than extracting them.
[[BIFROST_TARGET]] inline void spill_to_memory(auto& value) {
  asm("" : "+m"(value));
}

// Returns word kIndex of each 16 bytes of `rows`.
template <int kIndex>
[[BIFROST_TARGET]] inline Column get_column(const Column (&rows)[4]) {
  constexpr int kPairSelector = kIndex < 2 ? 0x44 : 0xee;
  constexpr int kWordSelector = kIndex % 2 == 0 ? 0x88 : 0xdd;
  return shuffle_words<kWordSelector>(shuffle_words<kPairSelector>(rows[0], rows[1]),
                                      shuffle_words<kPairSelector>(rows[2], rows[3]));
}

// In libstdc++ and libc++, a span is a pointer and then a size, whose low word is the third.
[[BIFROST_TARGET]] inline Column load_sizes(const ByteSpan* frames) {
  static_assert(sizeof(ByteSpan) == 16);
  Column rows[4];
#pragma GCC unroll 4
  for (size_t row = 0; row < 4; ++row) {
    std::memcpy(&rows[row], frames + row * kFrameGroupSize / 4, sizeof(Column));
  }
  return order_lanes(get_column<2>(rows));
}

// Drops the first word of the lanes in `mask`.
[[BIFROST_TARGET]] inline void skip_word(Column mask, Column (&words)[5]) {
#pragma GCC unroll 4
  for (size_t index = 0; index < 4; ++index) {
    words[index] = select_lanes(mask, words[index + 1], words[index]);
  }
}

// Requires frames of at least kIpv4EndOffset bytes.
template <FrameKind kKind>
[[BIFROST_TARGET]] inline LinkHeaders parse_link_headers(const ByteSpan* frames) {
  Column rows[2][4];
#pragma GCC unroll 4
  for (size_t row = 0; row < 4; ++row) {
    const auto halves = load_row(frames + row, kEtherTypeOffset);
    rows[0][row] = Column(halves.first);
    rows[1][row] = Column(halves.second);
  }
  Column words[5] = {get_column<0>(rows[0]), get_column<1>(rows[0]), get_column<2>(rows[0]),
                     get_column<3>(rows[0]), get_column<0>(rows[1])};
  Column has_tag{};
  Column has_label{};
  if constexpr (kKind == FrameKind::kAnyCommon) {
    has_tag = has_ether_type<format::kEtherTypeVlan>(words[0]);
    skip_word(has_tag, words);
    has_label = has_ether_type<format::kEtherTypeMpls>(words[0]);
    skip_word(has_label, words);
  }
  return {-(has_tag + has_label) * kTagSize, has_label, {words[0], words[1], words[2]}};
}

template <FrameKind kKind>
[[BIFROST_TARGET]] inline IpHeaders parse_ip_headers(const LinkHeaders& links) {
  const auto [first, second, third] = links.payload;
  const Column has_version_6 = (first & splat<0xf00000>) == splat<0x600000>;
  const Column is_ipv6 = kKind == FrameKind::kAnyCommon
                             ? has_version_6
                             : Column{} - int{kKind == FrameKind::kUntaggedIpv6};
  const Column is_bottom_of_stack = first << 31;
  const Column has_ip_type = select_lanes(is_ipv6, has_ether_type<format::kEtherTypeIpv6>(first),
                                          has_ether_type<format::kEtherTypeIpv4>(first));
  const Column has_plain_header =
      select_lanes(is_ipv6, has_version_6 & is_upper_layer_protocol(third),
                   (first & splat<0xff0000>) == splat<0x450000>);
  const Column lengths = select_lanes(is_ipv6, select_bytes<3, 2>(second),
                                      select_bytes<1, 0>(second) - splat<format::kIpv4HeaderSize>);
  const Column end_offsets = kIpv4EndOffset + links.shim_sizes + (is_ipv6 & kIpv6ExtraSize);
  const Column version_and_protocol = select_lanes(
      is_ipv6, select_bytes<kZero, 0>(third) | splat<6>, select_bytes<kZero, 3>(third) | splat<4>);
  return {.is_common = select_lanes(links.has_label, is_bottom_of_stack, has_ip_type) &
                       has_plain_header & (lengths > splat<DigestInput::kUpperLayerSize - 1>),
          .is_ipv6 = is_ipv6,
          .end_offsets = end_offsets,
          .upper_layer_lengths = lengths,
          .ttls = select_lanes(is_ipv6, third >> 8, third >> 16),
          .input_words = {version_and_protocol | select_bytes<kZero, kZero, 1, 0>(lengths),
                          ~is_ipv6 & (select_bytes<2, 3>(second) | third << 16)}};
}

template <FrameKind kKind>
[[BIFROST_TARGET]] inline void store_inputs(const ByteSpan* frames, const IpHeaders& headers,
                                            DigestInput* inputs) {
  using WordPairs = int64_t __attribute__((vector_size(sizeof(Column))));
  const Column even = shuffle_words<0x88>(headers.input_words[0], headers.input_words[1]);
  const Column odd = shuffle_words<0xdd>(headers.input_words[0], headers.input_words[1]);
  WordPairs prefixes[2] = {WordPairs(shuffle_words<0xd8>(even, even)),
                           WordPairs(shuffle_words<0xd8>(odd, odd))};
  Column end_offsets = headers.end_offsets;
  Column mask_offsets = headers.is_ipv6 & int{sizeof(DigestInput)};
  spill_to_memory(prefixes);
  if constexpr (kKind == FrameKind::kAnyCommon) {
    spill_to_memory(end_offsets);
    spill_to_memory(mask_offsets);
  }
#pragma GCC unroll 16
  for (size_t index = 0; index < kFrameGroupSize; ++index) {
    // In both families, the addresses directly precede the upper layer.
    const uint8_t* end = frames[index].data() + end_offsets[index];
    store_input(prefixes[index % 2][index / 2], end - 32, end - 48,
                reinterpret_cast<const uint8_t*>(&kCopyMasks) + mask_offsets[index], inputs[index]);
  }
}

// Appends groups until one has a frame that is not of kKind. Returns the number of frames.
template <FrameKind kKind>
[[BIFROST_TARGET, gnu::flatten]] size_t append_groups(std::span<const ByteSpan> frames,
                                                      PacketBatch& batch) {
  DigestInput* const inputs = batch.inputs.data() + batch.packet_count;
  uint8_t* const ttls = batch.ttls.data() + batch.packet_count;
  Column max_lengths{};
  size_t count = 0;
  for (; count + kFrameGroupSize <= frames.size(); count += kFrameGroupSize) {
    const Column sizes = load_sizes(&frames[count]);
    if (!are_all_set(sizes > splat<kIpv4EndOffset - 1>)) break;
    const IpHeaders headers = parse_ip_headers<kKind>(parse_link_headers<kKind>(&frames[count]));
    if (!are_all_set(headers.is_common & (headers.end_offsets <= sizes))) break;
    store_inputs<kKind>(&frames[count], headers, inputs + count);
    store_low_bytes(headers.ttls, ttls + count);
    const Column protocols = headers.input_words[0] & splat<0xff00>;
    if (!are_all_set((protocols != splat<kProtocolIcmp << 8>)&(
            protocols != splat<kProtocolIcmpv6 << 8>))) [[unlikely]] {
      add_quoted_flows(frames.subspan(count, kFrameGroupSize), batch.packet_count + count, batch);
    }
    const Column lengths = headers.upper_layer_lengths;
    max_lengths = max_lengths > lengths ? max_lengths : lengths;
  }
  if (count == 0) return 0;
  int max_length = batch.max_upper_layer_length;
#pragma GCC unroll 16
  for (size_t lane = 0; lane < kFrameGroupSize; ++lane) {
    max_length = std::max(max_length, int{max_lengths[lane]});
  }
  batch.max_upper_layer_length = max_length;
  batch.packet_count += count;
  return count;
}
