#include "packet/flow_key.h"

#include <algorithm>

#include "packet/frame_format.h"

namespace bifrost {

FlowKey find_quoted_flow(const DigestInput& error, ByteSpan message) {
  constexpr size_t kIcmpHeaderSize = 8;
  constexpr size_t kMinQuotedPayloadSize = 8;  // RFC 792.
  const ByteSpan quote = message.subspan(std::min(message.size(), kIcmpHeaderSize));
  if (quote.size() < frame_format::kIpv4HeaderSize || quote[0] >> 4 != error.bytes[0]) return 0;
  const bool is_ipv6 = error.is_ipv6();
  const size_t header_size = is_ipv6 ? frame_format::kIpv6HeaderSize : (quote[0] & 0x0fU) * 4;
  if (quote.size() < header_size + kMinQuotedPayloadSize) return 0;

  DigestInput quoted;
  quoted.bytes[0] = error.bytes[0];
  quoted.bytes[DigestInput::kProtocolOffset] = quote[is_ipv6 ? 6 : 9];
  std::copy_n(
      &quote[is_ipv6 ? 8 : 12], is_ipv6 ? 32 : 8,
      &quoted.bytes[is_ipv6 ? DigestInput::kIpv6SourceOffset : DigestInput::kIpv4SourceOffset]);
  const size_t payload_size = std::min(quote.size() - header_size, DigestInput::kUpperLayerSize);
  std::copy_n(&quote[header_size], payload_size, &quoted.bytes[DigestInput::kUpperLayerOffset]);
  store_big_u16(&quoted.bytes[DigestInput::kLengthOffset], payload_size);
  if (quoted.get_source() != error.get_destination()) return 0;
  const FlowKey key = get_flow_key(quoted, FlowDirection::kSent);
  return is_dns_query(quoted) ? get_request_key(key, quoted) : key;
}

}  // namespace bifrost
