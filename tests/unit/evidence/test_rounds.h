// Builds rounds in which one member answers for inbound edge links.
#pragma once

#include <numeric>

#include "evidence/round_result.h"
#include "packet/packet_builder.h"

namespace bifrost {

inline Sample make_sample(uint32_t packet_number, TimePoint time = {}) {
  return {build_digest_input({.tcp_sequence = packet_number}), time};
}

inline std::vector<uint32_t> make_range(uint32_t first, size_t count) {
  std::vector<uint32_t> values(count);
  std::iota(values.begin(), values.end(), first);
  return values;
}

inline std::shared_ptr<RoundResult> make_round(const std::vector<uint32_t>& packet_numbers,
                                               TimePoint time = {}, Duration interval = {}) {
  WeightedSamples samples{.duration = 1s};
  for (const uint32_t number : packet_numbers) {
    samples.add_sample(make_sample(number, time));
    time += interval;
  }
  return std::make_shared<RoundResult>(Asn{1}, std::move(samples));
}

inline wire::DirectionResult& add_edge_link(wire::QueryAnswer& answer, const std::string& name) {
  wire::LinkResult& link = *answer.add_links();
  link.set_link(name);
  link.set_kind(wire::LINK_KIND_EXTERNAL);
  return *link.add_results();
}

inline wire::DirectionResult& add_member_link(wire::QueryAnswer& answer, const std::string& name,
                                              Asn peer) {
  wire::LinkResult& link = *answer.add_links();
  link.set_link(name);
  link.set_kind(wire::LINK_KIND_MEMBER);
  link.set_peer_asn(peer.value);
  return *link.add_results();
}

inline void add_matches(wire::DirectionResult& result, uint64_t bucket_id,
                        const std::vector<uint32_t>& indexes) {
  wire::BucketMatches& matches = *result.add_matches();
  matches.set_bucket_id(bucket_id);
  *matches.mutable_samples() = encode_index_set(indexes);
}

}  // namespace bifrost
