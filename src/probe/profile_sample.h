// What a profile keeps of one packet.
#pragma once

#include "probe/prefix_index.h"
#include "probe/sample_history.h"

namespace bifrost {

// An alert may follow the start of its flood by 10 minutes. The first minute is a partial one.
inline constexpr uint8_t kProvisionalMinutes = 11;

// The first half of a digest input, with the source's /24 or /48 in the place of the addresses.
// Identification, sequence numbers, checksums and payload are zero.
struct ProfileSample {
  std::array<uint8_t, DigestInput::kIpv4Size> header{};
  float packet_count = 0;  // That the sample stands for.
  uint8_t ttl = 0;
  uint8_t provisional_minutes = 0;  // Left until it can no longer be the start of a flood.
  bool is_proven = false;
};

// In bytes, of a /24 or /48.
size_t get_network_size(bool is_ipv6);

ProfileSample make_profile_sample(const RetainedSample& retained);
DigestInput restore_input(const ProfileSample& sample, AddressKey destination);
uint16_t get_destination_port(const ProfileSample& sample);

}  // namespace bifrost
