#include "capture/offload.h"

namespace bifrost {
namespace {

uint16_t sum_pseudo_header(const DigestInput& input) {
  const ByteSpan addresses = input.get_addresses();
  uint32_t sum = input.get_protocol() + input.get_upper_layer_length();
  for (size_t offset = 0; offset < addresses.size(); offset += 2) {
    sum += load_big_u16(&addresses[offset]);
  }
  return (sum - 1) % UINT16_MAX + 1;  // Ones' complement addition.
}

}  // namespace

bool may_differ_from_wire(const ParsedPacket& packet) {
  const bool is_tcp = packet.input.get_protocol() == kProtocolTcp;
  const size_t checksum_offset = is_tcp ? 16 : 6;
  if (!packet.input.get_source_port() || packet.upper_layer.size() < checksum_offset + 2) {
    return false;
  }
  if (is_tcp) {
    const int header_size = (packet.upper_layer[12] >> 4) * 4;
    if (packet.input.get_upper_layer_length() < header_size + 2) return false;
  }
  return load_big_u16(&packet.upper_layer[checksum_offset]) == sum_pseudo_header(packet.input);
}

}  // namespace bifrost
