#include "probe/profile_sample.h"

namespace bifrost {
namespace {

constexpr size_t kNetworkOffset = DigestInput::kIpv4SourceOffset;

}  // namespace

size_t get_network_size(bool is_ipv6) {
  return is_ipv6 ? 6 : 3;
}

ProfileSample make_profile_sample(const RetainedSample& retained) {
  const DigestInput& input = retained.sample.input;
  ProfileSample sample{.packet_count = 1 / retained.probability,
                       .ttl = retained.ttl,
                       .is_proven = retained.flow == FlowLabel::kProven};
  const auto keep_bytes = [&](size_t offset, size_t size) {
    std::memcpy(&sample.header[offset], &input.bytes[offset], size);
  };
  keep_bytes(0, 4);
  keep_bytes(DigestInput::kFragmentFieldOffset, 2);
  std::memcpy(&sample.header[kNetworkOffset], input.get_source().bytes.data(),
              get_network_size(input.is_ipv6()));
  if (input.get_source_port()) keep_bytes(DigestInput::kUpperLayerOffset, 4);
  if (input.get_tcp_flags()) keep_bytes(DigestInput::kUpperLayerOffset + 12, 4);
  return sample;
}

DigestInput restore_input(const ProfileSample& sample, AddressKey destination) {
  DigestInput input;
  std::ranges::copy(sample.header, input.bytes.begin());
  input.bytes[0] = is_ipv6_key(destination) ? 6 : 4;
  if (input.is_ipv6()) {
    std::swap_ranges(&input.bytes[kNetworkOffset], &input.bytes[DigestInput::kUpperLayerOffset],
                     &input.bytes[DigestInput::kIpv6SourceOffset]);
    store_address_key(&input.bytes[DigestInput::kIpv6DestinationOffset], destination);
  } else {
    store_big_u32(&input.bytes[DigestInput::kIpv4DestinationOffset], uint32_t(destination));
  }
  return input;
}

uint16_t get_destination_port(const ProfileSample& sample) {
  return load_big_u16(&sample.header[DigestInput::kUpperLayerOffset + 2]);
}

}  // namespace bifrost
