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

tl::expected<DigestInput, SkipReason> parse_sampled_header(ByteSpan header, uint32_t protocol) {
  const bool is_ip = protocol == kHeaderProtocolIpv4 || protocol == kHeaderProtocolIpv6;
  if (!is_ip && protocol != kHeaderProtocolEthernet) {
    return tl::unexpected(SkipReason::kUnsupportedLinkType);
  }
  return parse_packet(header, is_ip ? LinkType::kRawIp : LinkType::kEthernet)
      .map([](const ParsedPacket& packet) { return packet.input; });
}

Result<> parse_flow_sample(ByteSpan body, bool is_expanded, std::vector<SflowSample>& samples) {
  XdrReader reader(body);
  BIFROST_TRY(reader.read_words(is_expanded ? 3 : 2));  // Sequence number and source.
  BIFROST_ASSIGN(const uint32_t sampling_rate, reader.read_integer());
  BIFROST_TRY(reader.read_words(is_expanded ? 6 : 4));  // Pool, drops and interfaces.
  BIFROST_ASSIGN(const uint32_t record_count, reader.read_integer());
  for (uint32_t i = 0; i < record_count; ++i) {
    BIFROST_ASSIGN(const uint32_t format, reader.read_integer());
    BIFROST_ASSIGN(const ByteSpan record, reader.read_opaque());
    if (format != kRawPacketHeader) continue;
    XdrReader record_reader(record);
    BIFROST_ASSIGN(const uint32_t protocol, record_reader.read_integer());
    BIFROST_TRY(record_reader.read_words(2));  // Frame length and stripped byte count.
    BIFROST_ASSIGN(const ByteSpan header, record_reader.read_opaque());
    samples.push_back({parse_sampled_header(header, protocol), std::max(sampling_rate, 1U)});
  }
  return {};
}

Result<> skip_datagram_header(XdrReader& reader) {
  BIFROST_ASSIGN(const uint32_t version, reader.read_integer());
  // Their 16-bit version precedes a count or a length that is not 0.
  const uint32_t export_version = version >> 16;
  if (export_version == 5 || export_version == 9 || export_version == 10) {
    return make_input_error(
        "it is {}, which is not supported; export sFlow version 5 to this port",
        export_version == 10 ? "IPFIX" : fmt::format("NetFlow version {}", export_version));
  }
  if (version != kVersion) return make_input_error("sFlow version {} is not supported", version);
  constexpr std::array<size_t, 3> kAddressWordCounts = {0, 1, 4};  // Unknown, IPv4, IPv6.
  BIFROST_ASSIGN(const uint32_t address_type, reader.read_integer());
  if (address_type >= kAddressWordCounts.size()) {
    return make_input_error("sFlow agent address type {} is invalid", address_type);
  }
  // The sub-agent, sequence number and uptime follow the address.
  BIFROST_TRY(reader.read_words(kAddressWordCounts[address_type] + 3));
  return {};
}

}  // namespace

Result<std::vector<SflowSample>> parse_sflow_datagram(ByteSpan datagram) {
  XdrReader reader(datagram);
  BIFROST_TRY(skip_datagram_header(reader));
  BIFROST_ASSIGN(const uint32_t sample_count, reader.read_integer());
  std::vector<SflowSample> samples;
  for (uint32_t i = 0; i < sample_count; ++i) {
    BIFROST_ASSIGN(const uint32_t format, reader.read_integer());
    BIFROST_ASSIGN(const ByteSpan body, reader.read_opaque());
    if (format == kFlowSample || format == kExpandedFlowSample) {
      BIFROST_TRY(parse_flow_sample(body, format == kExpandedFlowSample, samples));
    }
  }
  return samples;
}

}  // namespace bifrost
