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
                                               TimePoint time = {}) {
  WeightedSamples samples;
  for (const uint32_t number : packet_numbers) samples.add_sample(make_sample(number, time), 1);
  return std::make_shared<RoundResult>(Asn{1}, std::move(samples), 1s);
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

// The bucket lasted one second and ended `age_s` before the reference time.
inline void add_dated_matches(wire::DirectionResult& result, int age_s,
                              const std::vector<uint32_t>& indexes) {
  add_matches(result, age_s, indexes);
  result.mutable_matches()->rbegin()->set_start_age_ms(1000 * (age_s + 1));
  result.mutable_matches()->rbegin()->set_end_age_ms(1000 * age_s);
}

// Extends the link's rate series into the past by one second.
inline void add_rate_slice(wire::DirectionResult& result, int64_t packet_count) {
  wire::RateSeries& series = *result.mutable_rates()->mutable_series();
  series.add_durations_ms(1000);
  series.add_packet_counts(packet_count);
  series.set_observed_packet_count(series.observed_packet_count() +
                                   std::max<int64_t>(packet_count, 0));
}

}  // namespace bifrost
