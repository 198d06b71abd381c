#include "bench/clients/frames.h"

#include "packet/digest_input.h"
#include "packet/frame_format.h"

namespace bifrost::bench {
namespace {

constexpr size_t kIpOffset = frame_format::kEthernetHeaderSize;
constexpr size_t kMaxEthernetFrameSize = kIpOffset + 1500;
// Linux's default range.
constexpr uint32_t kFirstEphemeralPort = 32768;
constexpr uint32_t kEphemeralPortCount = 28232;
// Linux sends the MSS and SACK options first.
constexpr size_t kTimestampOffset = 28;

// `field` is inside `bytes`.
void write_checksum(uint8_t* field, std::string_view bytes, uint32_t sum = 0) {
  store_big_u16(field, 0);
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += static_cast<uint8_t>(bytes[index]) << (index % 2 == 0 ? 8 : 0);
  }
  store_big_u16(field, 0xffff - sum % 0xffff);
}

}  // namespace

bool EditableFrame::is_ipv6() const {
  return static_cast<uint8_t>(bytes_[kIpOffset]) >> 4 == 6;
}

size_t EditableFrame::get_source_offset() const {
  return kIpOffset + (is_ipv6() ? 8 : 12);
}

size_t EditableFrame::get_upper_layer_offset() const {
  return kIpOffset + (is_ipv6() ? frame_format::kIpv6HeaderSize : 4 * (bytes_[kIpOffset] & 0x0f));
}

uint8_t EditableFrame::get_unfragmented_protocol() const {
  if (is_ipv6()) return bytes_[kIpOffset + 6];
  const bool is_fragment = (load_big_u16(&to_byte_span(bytes_)[kIpOffset + 6]) & 0x3fff) != 0;
  const bool is_tcp = bytes_[kIpOffset + 9] == kProtocolTcp;
  const bool has_header = bytes_.size() >= get_upper_layer_offset() + (is_tcp ? 20 : 8);
  return is_fragment || !has_header ? 0 : bytes_[kIpOffset + 9];
}

bool EditableFrame::is_syn() const {
  return get_unfragmented_protocol() == kProtocolTcp &&
         bytes_[get_upper_layer_offset() + 13] == kTcpFlagSyn;
}

IpAddress EditableFrame::read_address(size_t offset) const {
  IpAddress address{is_ipv6()};
  std::memcpy(address.bytes.data(), &bytes_[offset], address.get_bytes().size());
  return address;
}

IpAddress EditableFrame::get_source() const {
  return read_address(get_source_offset());
}

IpAddress EditableFrame::get_destination() const {
  return read_address(get_source_offset() + (is_ipv6() ? 16 : 4));
}

void EditableFrame::set_source(const IpAddress& address) {
  std::ranges::copy(address.get_bytes(), get_bytes(get_source_offset()));
}

void EditableFrame::set_destination(const IpAddress& address) {
  std::ranges::copy(address.get_bytes(), get_bytes(get_source_offset() + (is_ipv6() ? 16 : 4)));
}

void EditableFrame::randomize_syn(uint64_t random_bits) {
  const size_t offset = get_upper_layer_offset();
  store_big_u16(get_bytes(offset), kFirstEphemeralPort + random_bits % kEphemeralPortCount);
  store_big_u32(get_bytes(offset + 4), random_bits >> 32);
  if (!is_ipv6()) store_big_u16(get_bytes(kIpOffset + 4), random_bits >> 16);
  if (bytes_.size() >= offset + kTimestampOffset + 4) {
    store_big_u32(get_bytes(offset + kTimestampOffset), random_bits);
  }
}

void EditableFrame::advance_identifiers(uint32_t step_count) {
  uint8_t* identification = get_bytes(kIpOffset + 4);
  store_big_u16(identification, load_big_u16(identification) + step_count);
  if (get_unfragmented_protocol() != kProtocolTcp) return;
  uint8_t* sequence = get_bytes(get_upper_layer_offset() + 4);
  store_big_u32(sequence, load_big_u32(sequence) + (step_count << 16));
}

void EditableFrame::restore_length() {
  bytes_.resize(
      std::min(kIpOffset + load_big_u16(get_bytes(kIpOffset + 2)), kMaxEthernetFrameSize));
  store_big_u16(get_bytes(kIpOffset + 2), bytes_.size() - kIpOffset);
}

const std::string& EditableFrame::finish_frame(uint8_t dscp) {
  bytes_.replace(0, 12, "\2\0\0\0\0\1\2\0\0\0\0\2", 12);  // To kVethAddress.
  const size_t offset = get_upper_layer_offset();
  const std::string_view view = bytes_;
  if (is_ipv6()) {
    const uint32_t flow_label = load_big_u32(get_bytes(kIpOffset)) & 0xfffff;
    store_big_u32(get_bytes(kIpOffset), 6U << 28 | uint32_t{dscp} << 22 | flow_label);
  } else {
    *get_bytes(kIpOffset + 1) = dscp << 2;
    write_checksum(get_bytes(kIpOffset + 10), view.substr(kIpOffset, offset - kIpOffset));
  }
  const uint8_t protocol = get_unfragmented_protocol();
  if (protocol != kProtocolTcp && protocol != kProtocolUdp) return bytes_;
  uint32_t pseudo_header_sum = protocol + bytes_.size() - offset;
  for (size_t index = 0; index < (is_ipv6() ? 32 : 8); index += 2) {
    pseudo_header_sum += load_big_u16(get_bytes(get_source_offset() + index));
  }
  write_checksum(get_bytes(offset + (protocol == kProtocolTcp ? 16 : 6)), view.substr(offset),
                 pseudo_header_sum);
  return bytes_;
}

}  // namespace bifrost::bench
