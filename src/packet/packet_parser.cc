#include "packet/packet_parser.h"

#include <algorithm>
#include <cstring>

#include "packet/frame_format.h"
#include "packet/link_headers.h"
#include "packet/vector_parser.h"

namespace bifrost {
namespace {

using namespace frame_format;

constexpr size_t kMinExtensionHeaderSize = 8;
constexpr size_t kMinTcpHeaderSize = 20;

// The skip reason, or kParsed. A plain integer stays in a register, unlike an std::optional.
using ParseStatus = SkipReason;
constexpr auto kParsed = static_cast<ParseStatus>(kSkipReasonCount);

struct HeaderInfo {
  uint8_t ttl = 0;
  size_t remaining_size = 0;  // Bytes of the frame after the IP headers.
};

// Copies the first bytes of an upper layer that starts at `offset` and has `length` bytes.
[[gnu::always_inline]] inline ParseStatus copy_upper_layer(ByteSpan packet, size_t offset,
                                                           size_t length, DigestInput& input) {
  constexpr size_t kSize = DigestInput::kUpperLayerSize;
  uint8_t* target = &input.bytes[DigestInput::kUpperLayerOffset];
  if (length >= kSize) [[likely]] {
    if (packet.size() < offset + kSize) return SkipReason::kTruncated;
    std::memcpy(target, packet.data() + offset, kSize);
  } else {
    if (packet.size() < offset + length) return SkipReason::kTruncated;
    std::memset(target, 0, kSize);
    std::memcpy(target, packet.data() + offset, length);
  }
  store_big_u16(&input.bytes[DigestInput::kLengthOffset], length);
  return kParsed;
}

// Sets every field but the upper layer and its length.
[[gnu::always_inline]] inline void copy_ipv4_header(const uint8_t* header, DigestInput& input) {
  constexpr uint64_t kIdentificationAndFragmentMask = 0xffffffff00000000;
  boost::endian::store_little_u64(input.bytes.data(), (boost::endian::load_little_u64(header) &
                                                       kIdentificationAndFragmentMask) +
                                                          (uint64_t{header[9]} << 8) + 4);
  std::memcpy(&input.bytes[DigestInput::kIpv4SourceOffset], header + 12, 8);
  std::memset(&input.bytes[DigestInput::kIpv4Size], 0,
              DigestInput::kIpv6Size - DigestInput::kIpv4Size);
}

[[gnu::always_inline]] inline ParseStatus parse_ipv4(ByteSpan packet, DigestInput& input,
                                                     HeaderInfo& info) {
  if (packet.size() < kIpv4HeaderSize) return SkipReason::kTruncated;
  const uint8_t version_and_size = packet[0];
  if (version_and_size < 0x45 || version_and_size > 0x4f) return SkipReason::kMalformed;
  const size_t header_size = (version_and_size & 0x0fU) * 4;
  const size_t total_length = load_big_u16(&packet[2]);
  if (total_length < header_size) [[unlikely]] {
    // Segmentation offload leaves the length at 0 for the hardware to set.
    return total_length == 0 ? SkipReason::kMerged : SkipReason::kMalformed;
  }
  copy_ipv4_header(packet.data(), input);
  info = {packet[8], packet.size() - header_size};
  return copy_upper_layer(packet, header_size, total_length - header_size, input);
}

// Returns the fragment offset.
uint16_t copy_fragment_header(const uint8_t* header, DigestInput& input) {
  const uint16_t field = load_big_u16(header + 2);
  const uint16_t fragment_offset = field >> 3;
  store_big_u16(&input.bytes[DigestInput::kFragmentFieldOffset],
                fragment_offset | ((field & 1) != 0 ? DigestInput::kMoreFragmentsFlag : 0));
  std::memcpy(&input.bytes[DigestInput::kIpv6IdentificationOffset], header + 4, 4);
  return fragment_offset;
}

[[gnu::always_inline]] inline ParseStatus parse_ipv6(ByteSpan packet, DigestInput& input,
                                                     HeaderInfo& info) {
  if (packet.size() < kIpv6HeaderSize) return SkipReason::kTruncated;
  if (packet[0] >> 4 != 6) return SkipReason::kMalformed;
  const size_t end = kIpv6HeaderSize + load_big_u16(&packet[4]);
  uint8_t next_header = packet[6];
  if (end == kIpv6HeaderSize && packet.size() >= kIpv6HeaderSize + kMinTcpHeaderSize &&
      (next_header == kProtocolTcp || next_header == kHeaderHopByHop)) [[unlikely]] {
    return SkipReason::kMerged;
  }
  std::memset(input.bytes.data(), 0, DigestInput::kUpperLayerOffset);

  // An extension header that overruns the packet counts as the upper layer: routers forward such
  // a packet, so it must be traceable.
  size_t offset = kIpv6HeaderSize;
  while (is_extension_header(next_header) && offset + kMinExtensionHeaderSize <= end) {
    if (packet.size() < offset + kMinExtensionHeaderSize) return SkipReason::kTruncated;
    const uint8_t* header = &packet[offset];
    const bool is_fragment_header = next_header == kHeaderFragment;
    const size_t size = kMinExtensionHeaderSize * (is_fragment_header ? 1 : header[1] + 1);
    if (offset + size > end) break;
    next_header = header[0];
    offset += size;
    if (is_fragment_header && copy_fragment_header(header, input) != 0) break;
  }
  input.bytes[0] = 6;
  input.bytes[DigestInput::kProtocolOffset] = next_header;
  std::memcpy(&input.bytes[DigestInput::kIpv6SourceOffset], &packet[8], 32);
  info = {packet[7], packet.size() - offset};
  return copy_upper_layer(packet, offset, end - offset, input);
}

// For encapsulations without an EtherType.
ParseStatus parse_by_ip_version(ByteSpan packet, DigestInput& input, HeaderInfo& info) {
  if (packet.empty()) return SkipReason::kTruncated;
  if (packet[0] >> 4 == 4) return parse_ipv4(packet, input, info);
  if (packet[0] >> 4 == 6) return parse_ipv6(packet, input, info);
  return SkipReason::kUnsupportedLinkType;
}

// Parses a frame whose link header has `header_size` bytes and an EtherType at `type_offset`.
[[gnu::always_inline]] inline ParseStatus parse_by_ether_type(ByteSpan frame, size_t type_offset,
                                                              size_t header_size,
                                                              DigestInput& input,
                                                              HeaderInfo& info) {
  if (frame.size() < header_size) return SkipReason::kTruncated;
  const uint16_t type = load_big_u16(&frame[type_offset]);
  IpPayload packet{frame.subspan(header_size), type == kEtherTypeIpv6};
  if (type != kEtherTypeIpv4 && type != kEtherTypeIpv6) {
    const IpPayloadResult inner = remove_link_headers(type, packet.bytes);
    if (!inner) return inner.error();
    packet = *inner;
  }
  return packet.is_ipv6 ? parse_ipv6(packet.bytes, input, info)
                        : parse_ipv4(packet.bytes, input, info);
}

// Overwrites all of `input` when it returns kParsed.
[[gnu::always_inline]] inline ParseStatus parse_frame(ByteSpan frame, LinkType link_type,
                                                      DigestInput& input, HeaderInfo& info) {
  if (link_type == LinkType::kEthernet) [[likely]] {
    return parse_by_ether_type(frame, 12, kEthernetHeaderSize, input, info);
  }
  if (link_type == LinkType::kLinuxSll) return parse_by_ether_type(frame, 14, 16, input, info);
  if (link_type == LinkType::kLinuxSll2) return parse_by_ether_type(frame, 0, 20, input, info);
  const size_t header_size = link_type == LinkType::kLoopback ? 4 : 0;
  return parse_by_ip_version(frame.subspan(std::min(header_size, frame.size())), input, info);
}

// Appends the leading Ethernet frames that hold IPv4 with no tag, no options and a full upper
// layer, and returns their number. Every offset is then a constant.
size_t parse_plain_ipv4_frames(std::span<const ByteSpan> frames, PacketBatch& batch) {
  constexpr size_t kMinLength = kIpv4HeaderSize + DigestInput::kUpperLayerSize;
  DigestInput* input = batch.inputs.data() + batch.packet_count;
  uint8_t* const first_ttl = batch.ttls.data() + batch.packet_count;
  uint8_t* ttl = first_ttl;
  size_t max_length = batch.max_upper_layer_length;
  for (const ByteSpan frame : frames) {
    if (frame.size() < kEthernetHeaderSize + kMinLength) [[unlikely]] {
      break;
    }
    const uint8_t* header = frame.data() + kEthernetHeaderSize;
    const size_t total_length = load_big_u16(header + 2);
    if (load_big_u32(header - 2) >> 8 != (kEtherTypeIpv4 << 8 | 0x45) || total_length < kMinLength)
        [[unlikely]] {
      break;
    }
    copy_ipv4_header(header, *input);
    copy_upper_layer({header, kMinLength}, kIpv4HeaderSize, total_length - kIpv4HeaderSize,
                     *input++);
    max_length = std::max(max_length, total_length - kIpv4HeaderSize);
    *ttl++ = header[8];
  }
  batch.max_upper_layer_length = max_length;
  batch.packet_count += ttl - first_ttl;
  return ttl - first_ttl;
}

// The general path, for any frames.
void append_frames(std::span<const ByteSpan> frames, LinkType link_type, PacketBatch& batch) {
  size_t count = batch.packet_count;
  uint16_t max_length = batch.max_upper_layer_length;
  for (const ByteSpan frame : frames) {
    HeaderInfo info;
    const ParseStatus status = parse_frame(frame, link_type, batch.inputs[count], info);
    if (status == kParsed) [[likely]] {
      max_length = std::max(max_length, batch.inputs[count].get_upper_layer_length());
      if (is_icmp_error(batch.inputs[count])) [[unlikely]] {
        batch.quoted_flows[count] =
            find_quoted_flow(batch.inputs[count], frame.last(info.remaining_size));
      }
      batch.ttls[count++] = info.ttl;
    } else {
      ++batch.skip_counts[static_cast<size_t>(status)];
    }
  }
  batch.packet_count = count;
  batch.max_upper_layer_length = max_length;
}

}  // namespace

std::optional<LinkType> find_link_type(uint32_t number) {
  switch (number) {
    case 0:    // LINKTYPE_NULL
    case 108:  // LINKTYPE_LOOP
      return LinkType::kLoopback;
    case 1:
      return LinkType::kEthernet;
    case 12:   // DLT_RAW
    case 101:  // LINKTYPE_RAW
    case 228:  // LINKTYPE_IPV4
    case 229:  // LINKTYPE_IPV6
      return LinkType::kRawIp;
    case 113:
      return LinkType::kLinuxSll;
    case 276:
      return LinkType::kLinuxSll2;
    default:
      return std::nullopt;
  }
}

std::string_view get_name(SkipReason reason) {
  constexpr std::array<const char*, kSkipReasonCount> kNames = {"not_ip", "truncated", "malformed",
                                                                "merged", "unsupported_link_type"};
  return kNames[static_cast<size_t>(reason)];
}

tl::expected<ParsedPacket, SkipReason> parse_packet(ByteSpan frame, LinkType link_type) {
  // Parsed in place: a copy would wait for the stores of the individual fields.
  tl::expected<ParsedPacket, SkipReason> packet;
  HeaderInfo info;
  const ParseStatus status = parse_frame(frame, link_type, packet->input, info);
  if (status == kParsed) {
    packet->ttl = info.ttl;
    packet->upper_layer = frame.last(info.remaining_size);
  } else {
    packet = tl::unexpected<SkipReason>(status);
  }
  return packet;
}

uint64_t PacketBatch::get_lost_count() const {
  uint64_t lost_count = 0;
  for (size_t index = 0; index < kSkipReasonCount; ++index) {
    if (is_coverage_loss(static_cast<SkipReason>(index))) lost_count += skip_counts[index];
  }
  return lost_count;
}

void add_quoted_flows(std::span<const ByteSpan> frames, size_t start, PacketBatch& batch) {
  for (size_t index = 0; index < frames.size(); ++index) {
    if (!is_icmp_error(batch.inputs[start + index])) continue;
    const auto packet = parse_packet(frames[index], LinkType::kEthernet);
    batch.quoted_flows[start + index] = find_quoted_flow(packet->input, packet->upper_layer);
  }
}

namespace {

// Requires a frame that has a whole link header.
uint64_t read_source_mac(ByteSpan frame, LinkType link_type) {
  constexpr uint8_t kMacSize = 6;
  const auto load_mac = [&](size_t offset) { return boost::endian::load_big_u48(&frame[offset]); };
  if (link_type == LinkType::kEthernet) return load_mac(6);
  if (link_type == LinkType::kLinuxSll && frame[5] == kMacSize) return load_mac(6);
  if (link_type == LinkType::kLinuxSll2 && frame[11] == kMacSize) return load_mac(12);
  return 0;
}

void parse_digest_inputs(std::span<const ByteSpan> frames, LinkType link_type, PacketBatch& batch,
                         [[maybe_unused]] InstructionSet instruction_set) {
  if (link_type != LinkType::kEthernet) return append_frames(frames, link_type, batch);
#ifdef __x86_64__
  if (instruction_set >= InstructionSet::kAvx2) {
    // A failed attempt costs as much as several frames, so consecutive failures back off.
    size_t backoff_count = kMinFrameGroupSize;
    while (frames.size() >= kMinFrameGroupSize) {
      const size_t common_count = parse_common_frames(frames, batch, instruction_set);
      backoff_count = common_count == 0 ? 2 * backoff_count : kMinFrameGroupSize;
      const size_t general_count = std::min(frames.size() - common_count, backoff_count);
      append_frames(frames.subspan(common_count, general_count), link_type, batch);
      frames = frames.subspan(common_count + general_count);
    }
  }
#endif
  const size_t plain_count = parse_plain_ipv4_frames(frames, batch);
  add_quoted_flows(frames.first(plain_count), batch.packet_count - plain_count, batch);
  append_frames(frames.subspan(plain_count), link_type, batch);
}

}  // namespace

void parse_packets(std::span<const ByteSpan> frames, LinkType link_type, PacketBatch& batch,
                   InstructionSet instruction_set) {
  size_t index = batch.packet_count;
  parse_digest_inputs(frames, link_type, batch, instruction_set);
  if (!batch.has_source_macs) return;
  const bool has_skipped_frames = batch.packet_count - index < frames.size();
  for (const ByteSpan frame : frames) {
    if (index == batch.packet_count) break;
    if (has_skipped_frames && !parse_packet(frame, link_type)) continue;
    batch.source_macs[index++] = read_source_mac(frame, link_type);
  }
}

}  // namespace bifrost
