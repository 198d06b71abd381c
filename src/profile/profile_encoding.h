// Encodes a profile's packets, which probes send to managers and drivers to their standbys.
#pragma once

#include "packet/sample_batch.h"
#include "profile/observed_packet.h"
#include "proto/probe.pb.h"

namespace bifrost {

// All of `packets` have a TTL, or none does.
inline wire::NormalProfile encode_profile_packets(std::span<const ObservedPacket> packets) {
  wire::NormalProfile profile;
  std::vector<uint32_t> provisional_indexes;
  std::vector<uint32_t> proven_indexes;
  std::vector<Sample> samples;
  for (const ObservedPacket& packet : packets) {
    if (packet.is_provisional) provisional_indexes.push_back(samples.size());
    if (packet.is_proven()) proven_indexes.push_back(samples.size());
    samples.push_back({packet.input});
    if (packet.ttl) profile.mutable_ttls()->push_back(char(*packet.ttl));
    profile.add_weights_pps(float(packet.weight_pps));
  }
  *profile.mutable_samples() = encode_sample_batch(samples, {}, 0s, 0s);
  *profile.mutable_provisional() = encode_index_set(provisional_indexes);
  *profile.mutable_proven() = encode_index_set(proven_indexes);
  return profile;
}

}  // namespace bifrost
