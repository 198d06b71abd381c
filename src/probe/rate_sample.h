// A watch may name any prefix, vector, ports and length, and needs rates from before it existed. A
// table with fixed keys cannot give those, so a probe keeps a bounded, weighted sample of its
// traffic, from which the packet count of any filter has an unbiased estimate.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "packet/packet_parser.h"
#include "packet/traffic_filter.h"
#include "probe/prefix_index.h"
#include "probe/sampling_random.h"

namespace bifrost {

struct TrafficCount {
  double packet_count = 0;
  uint64_t observed_count = 0;  // Packets from which packet_count was estimated.
  double ttl_sum = 0;
  double byte_count = 0;
  double field_variance = 0;  // Of packet_count, because entries keep only one packet's fields.

  TrafficCount& operator+=(const TrafficCount& other) {
    packet_count += other.packet_count;
    observed_count += other.observed_count;
    ttl_sum += other.ttl_sum;
    byte_count += other.byte_count;
    field_variance += other.field_variance;
    return *this;
  }
};

// Bounds on the true packet count behind the estimate `count`, at 4 standard errors. `resolution`
// is the weight of one sampled packet.
double compute_max_count(double count, double resolution);
double compute_min_count(double count, double variance);

// Packets with one destination and one set of vectors. The ports, length and TTL are those of one
// of them, chosen uniformly.
struct RateEntry {
  AddressKey destination = 0;
  float packet_count = 0;
  uint16_t observed_count = 1;
  uint16_t vector_mask = 0;
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t upper_layer_length = 0;
  bool has_ports = false;
  uint8_t ttl = 0;

  bool has_vector(Vector vector) const { return (vector_mask >> vector & 1) != 0; }
  double get_byte_count() const {
    return double{packet_count} *
           (get_fixed_header_size(to_address(destination).is_ipv6) + upper_layer_length);
  }
};

RateEntry make_rate_entry(const DigestInput& input, uint8_t ttl, double weight);

// Packets, toward any destination, that ask for one reply.
struct RequestCounts {
  double syn_count = 0;
  double dns_query_count = 0;
};

class RateSample {
 public:
  RateSample() = default;
  RateSample(std::vector<RateEntry> entries, double resolution, double link_packet_count = 0)
      : entries_(std::move(entries)),
        resolution_(resolution),
        link_packet_count_(link_packet_count),
        is_sorted_(entries_.empty()) {}

  void merge(const RateSample& other);

  // Returns upper bounds. Requires a sample that is not compacted.
  RequestCounts compute_max_request_counts() const;

  // Combines the entries of each destination and vector set into a few, drops those outside
  // `destinations` unless it is null, and keeps at most `max_entry_count` by priority sampling,
  // which leaves the large ones unchanged.
  void compact(size_t max_entry_count, const PrefixIndex* destinations, SamplingRandom& random);

  // These two require a compacted sample. Entries are ordered by destination.
  std::span<const RateEntry> find_entries(const Prefix& destination) const;
  TrafficCount count_packets(const TrafficFilter& filter) const;

  std::span<const RateEntry> get_entries() const { return entries_; }
  bool empty() const { return entries_.empty(); }
  // Traffic with fewer packets than this may have no entry.
  double get_resolution() const { return resolution_; }
  // Includes the destinations that compact() dropped.
  double get_link_packet_count() const { return link_packet_count_; }

 private:
  void combine_entries(size_t max_entry_count, SamplingRandom& random);
  void reduce_entries(size_t max_entry_count, SamplingRandom& random);

  std::vector<RateEntry> entries_;
  double resolution_ = 1;
  double link_packet_count_ = 0;
  bool is_sorted_ = true;
};

// Draws a RateSample on a capture thread. It touches only the packets that it chooses.
class RateSampler {
 public:
  explicit RateSampler(uint64_t seed) : random_(seed) {}

  void add_packets(const PacketBatch& batch);
  // Lets each packet since the last call stand for `factor` packets.
  void scale_counts(double factor);
  // Returns the number of those packets.
  uint64_t get_unscaled_count() const { return packet_count_ - scaled_packet_count_; }

  // Returns the sample of the packets since the last call, not compacted.
  RateSample take_sample();

 private:
  void halve_sample();

  SamplingRandom random_;
  std::vector<RateEntry> entries_;
  double weight_ = 1;  // The inverse of the sampling probability.
  size_t skip_count_ = 0;
  uint64_t packet_count_ = 0;
  uint64_t scaled_packet_count_ = 0;
  size_t scaled_entry_count_ = 0;
  double lost_count_ = 0;  // What scale_counts() has added.
};

}  // namespace bifrost
