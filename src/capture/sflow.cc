#include "capture/sflow.h"

#include <algorithm>

namespace bifrost {
namespace {

constexpr uint32_t kVersion = 5;
constexpr uint32_t kFlowSample = 1;
constexpr uint32_t kExpandedFlowSample = 3;
constexpr uint32_t kRawPacketHeader = 1;
constexpr uint32_t kHeaderProtocolEthernet = 1;
constexpr uint32_t kHeaderProtocolIpv4 = 11;
constexpr uint32_t kHeaderProtocolIpv6 = 12;

// Reads XDR (RFC 4506), in which every item is a multiple of 4 bytes.
class XdrReader {
 public:
  explicit XdrReader(ByteSpan bytes) : bytes_(bytes) {}

  Result<ByteSpan> read_words(size_t word_count) { return read_bytes(4 * word_count); }
  Result<uint32_t> read_integer() {
    BIFROST_ASSIGN(const ByteSpan word, read_words(1));
    return load_big_u32(word.data());
  }
  Result<ByteSpan> read_opaque() {
    BIFROST_ASSIGN(const size_t size, read_integer());
    return read_bytes(size);
  }

 private:
  Result<ByteSpan> read_bytes(size_t size) {
    if (size > bytes_.size()) {
      return make_input_error("sFlow field of {} bytes exceeds the {} bytes that remain", size,
                              bytes_.size());
    }
    const ByteSpan field = bytes_.first(size);
    bytes_ = bytes_.subspan(std::min((size + 3) / 4 * 4, bytes_.size()));
    return field;
  }

  ByteSpan bytes_;
};

FlowRecord::Content parse_header_record(ByteSpan header, uint32_t protocol) {
  const bool is_ip = protocol == kHeaderProtocolIpv4 || protocol == kHeaderProtocolIpv6;
  if (!is_ip && protocol != kHeaderProtocolEthernet) return SkipReason::kUnsupportedLinkType;
  return parse_sampled_header(header, is_ip ? LinkType::kRawIp : LinkType::kEthernet);
}

// Reads a data source or an interface, which is a type and a value. The compact form has the type
// in the upper `type_bit_count` bits of one word. Returns 0 unless the value is an ifIndex.
Result<uint32_t> read_ifindex(XdrReader& reader, bool is_expanded, int type_bit_count) {
  BIFROST_ASSIGN(const uint32_t first, reader.read_integer());
  if (!is_expanded) return first >> (32 - type_bit_count) == 0 ? first : 0;
  BIFROST_ASSIGN(const uint32_t value, reader.read_integer());
  return first == 0 ? value : 0;
}

Result<> parse_flow_sample(ByteSpan body, bool is_expanded, std::vector<FlowRecord>& records) {
  XdrReader reader(body);
  BIFROST_TRY(reader.read_words(1));  // Sequence number.
  BIFROST_ASSIGN(const uint32_t source, read_ifindex(reader, is_expanded, 8));
  BIFROST_ASSIGN(const uint32_t sampling_rate, reader.read_integer());
  BIFROST_TRY(reader.read_words(2));  // Pool and drops.
  BIFROST_ASSIGN(const uint32_t input, read_ifindex(reader, is_expanded, 2));
  BIFROST_ASSIGN(const uint32_t output, read_ifindex(reader, is_expanded, 2));
  BIFROST_ASSIGN(const uint32_t record_count, reader.read_integer());
  FlowRecord::Content content = SkipReason::kUnsupportedLinkType;  // If it has no header.
  for (uint32_t i = 0; i < record_count; ++i) {
    BIFROST_ASSIGN(const uint32_t format, reader.read_integer());
    BIFROST_ASSIGN(const ByteSpan record, reader.read_opaque());
    if (format != kRawPacketHeader) continue;
    XdrReader record_reader(record);
    BIFROST_ASSIGN(const uint32_t protocol, record_reader.read_integer());
    BIFROST_TRY(record_reader.read_words(2));  // Frame length and stripped byte count.
    BIFROST_ASSIGN(const ByteSpan header, record_reader.read_opaque());
    content = parse_header_record(header, protocol);
  }
  records.push_back(
      {content, input, sampling_rate, source != 0 && source == output && source != input});
  return {};
}

Result<FlowDatagram> read_datagram_header(XdrReader& reader) {
  BIFROST_ASSIGN(const uint32_t version, reader.read_integer());
  if (version != kVersion) return make_input_error("sFlow version {} is not supported", version);
  constexpr std::array<size_t, 3> kAddressWordCounts = {0, 1, 4};  // Unknown, IPv4, IPv6.
  BIFROST_ASSIGN(const uint32_t address_type, reader.read_integer());
  if (address_type >= kAddressWordCounts.size()) {
    return make_input_error("sFlow agent address type {} is invalid", address_type);
  }
  BIFROST_TRY(reader.read_words(kAddressWordCounts[address_type]));
  FlowDatagram datagram;
  BIFROST_ASSIGN(datagram.domain_id, reader.read_integer());
  BIFROST_ASSIGN(datagram.sequence_number, reader.read_integer());
  datagram.next_sequence_number = datagram.sequence_number + 1;
  BIFROST_TRY(reader.read_words(1));  // Uptime.
  return datagram;
}

}  // namespace

Result<FlowDatagram> parse_sflow_datagram(ByteSpan datagram) {
  XdrReader reader(datagram);
  BIFROST_ASSIGN(FlowDatagram result, read_datagram_header(reader));
  BIFROST_ASSIGN(const uint32_t sample_count, reader.read_integer());
  for (uint32_t i = 0; i < sample_count; ++i) {
    BIFROST_ASSIGN(const uint32_t format, reader.read_integer());
    BIFROST_ASSIGN(const ByteSpan body, reader.read_opaque());
    if (format == kFlowSample || format == kExpandedFlowSample) {
      BIFROST_TRY(parse_flow_sample(body, format == kExpandedFlowSample, result.records));
    }
  }
  return result;
}

}  // namespace bifrost
