// The memory that the BPF programs (C) share with the enforcer (C++). The enforcer writes rules
// through a memory mapping, in aligned words, and never changes the match of a reachable rule.
#pragma once

#include <linux/types.h>

enum {
  kXdpMaxSlotCount = 10240,
  kXdpChainOrder = 16,
  kXdpTupleArraySize = 2048,
  kXdpMaxTupleListLength = 3 * 129,
  kXdpMaxSourceCount = 16,
  kXdpMaxRangeCount = 16,
  kXdpMaxSourceMacCount = 64,
  kXdpVerifiedSetSize = 4096,
  kXdpFilterOrder = 10,
  kXdpHashKeyCount = 11,
  // Token buckets count time in units of 2^-kXdpTickShift ns.
  kXdpTickShift = 4,
  // A bucket for a bit rate counts 2^kXdpByteShift bytes as one packet.
  kXdpByteShift = 10,
};

// A Bloom filter with three bits of one word for each key. It is small enough to stay in the cache.
struct XdpFilter {
  __u64 words[1 << kXdpFilterOrder];
};

static inline __u32 get_xdp_filter_index(__u64 hash) {
  return hash >> (64 - kXdpFilterOrder);
}

static inline __u64 get_xdp_filter_mask(__u64 hash) {
  return 1ULL << (hash >> 42 & 63) | 1ULL << (hash >> 36 & 63) | 1ULL << (hash >> 30 & 63);
}

// Rules are found by tuple space search. A tuple stands for the rules of one direction, address
// family and prefix length. A packet visits the tuples in use, and hashes its address for each.
struct XdpTuple {
  __u64 mask[2];  // Network order.
  __u32 next_tuple;
  __u32 uses_source;  // Otherwise the key is the destination.
  __u64 padding;
};

// Lists end with the tuple 0 and with the link 0. A link is a rule's slot plus 1.
struct XdpIndex {
  // The time of the first packet in a timer tick. `clock_sum` adds the tick's number to it, so a
  // reader detects both an earlier tick and the writes of two CPUs.
  __u64 clock_ns, clock_sum;
  __u64 padding[6];  // Only the clock's cache line is written by the programs.
  __u64 hash_keys[3];
  __u32 first_tuples[2][2];  // By is_outbound and is_ipv6.
  __u32 port_count;          // Of the map port_masters.
  struct XdpTuple tuples[kXdpTupleArraySize] __attribute__((aligned(64)));
  struct XdpFilter filter;            // Of the rules' keys.
  __u16 chains[1 << kXdpChainOrder];  // The first link of the rules whose keys have this index.
};

// `address` is masked by the tuple.
static inline __u64 hash_xdp_key(const __u64* hash_keys, const __u64* address,
                                 __u32 interface_index, __u32 tuple) {
  const __u64 sum = address[0] * hash_keys[0] + address[1] * hash_keys[1] +
                    ((__u64)interface_index * kXdpTupleArraySize + tuple) * hash_keys[2];
  return (sum ^ sum >> 32) * 0xd6e8feb86659fd93ULL;
}

static inline __u32 get_xdp_chain_index(__u64 hash) {
  return hash >> (64 - kXdpChainOrder);
}

// Matches 16 bytes in network order.
struct XdpMaskedValue {
  __u64 mask[2];
  __u64 value[2];
};

struct XdpPrefixList {
  __u64 count;
  struct XdpMaskedValue prefixes[kXdpMaxSourceCount];
};

struct XdpRangeList {
  __u16 count;  // 0: any value.
  __u16 minimums[kXdpMaxRangeCount], maximums[kXdpMaxRangeCount];
};

// The byte offsets in the word that a rule's `field_mask` applies to. Fields are in network order.
enum {
  kXdpSourcePortOffset = 0,
  kXdpDestinationPortOffset = 2,
  kXdpProtocolOffset = 4,
  kXdpTcpFlagsOffset = 5,
  kXdpTcpWindowOffset = 6,
};

enum XdpRuleFlag {
  kXdpRequiresFragment = 1 << 0,
  kXdpExcludesFragments = 1 << 1,
  kXdpHasDetailedConditions = 1 << 2,
  kXdpIsCountOnly = 1 << 3,
  kXdpHasRetransmittedClass = 1 << 4,
  kXdpHasVerifiedClass = 1 << 5,
  kXdpHasPathMtuLimit = 1 << 6,
};

// All that most rules need to drop a packet, in one cache line.
struct XdpRule {
  __u64 address[2];
  __u32 interface_index;
  __u16 tuple;
  __u16 next_link;
  __u64 field_mask, field_value;
  __u16 min_length, max_length;
  __u16 verified_set_index;
  __u8 min_header_size;  // A fragment whose offset is not 0 has a header size of 0.
  __u8 flags;
  __u64 expiry_ns;           // CLOCK_MONOTONIC.
  __s64 general_ready_tick;  // Replaces the `ready_tick` of kXdpGeneralBucket.
} __attribute__((aligned(64)));

enum XdpBucketIndex {
  kXdpRetransmittedBucket,
  kXdpVerifiedBucket,
  kXdpPathMtuBucket,
  kXdpPathMtuByteBucket,
  kXdpGeneralBucket,
  kXdpGeneralByteBucket,
  kXdpBucketCount,
};

// A token bucket, as a virtual scheduler: a packet passes unless `ready_tick` is ahead of the
// clock, which it trails by at most `burst_ticks`. A drop writes nothing.
struct XdpBucket {
  __u64 ticks_per_packet;
  __u64 burst_ticks;
  // A CPU takes this much in advance, so that CPUs which pass many packets rarely share a write.
  __u64 batch_ticks;
  __s64 ready_tick;
  __u64 padding[4];  // Fills a cache line.
};

// What one CPU has left of a rule's batches.
struct XdpCredits {
  __u64 ticks[kXdpBucketCount];
};

struct XdpRuleDetails {
  struct XdpBucket buckets[kXdpBucketCount];
  __u16 vlan_id;  // 0: any.
  __u8 min_ttl, max_ttl;
  __u8 has_source_conditions, has_range_conditions;
  __u32 source_mac_count;  // 0: any address.
  struct XdpPrefixList sources, excluded_sources;
  struct XdpRangeList protocols, source_ports, destination_ports;
  __u64 source_macs[kXdpMaxSourceMacCount];  // Network order, in the first 6 bytes.
} __attribute__((aligned(64)));

// Source networks: the first 3 or 6 bytes of an address, as a big-endian number.
struct XdpVerifiedSet {
  struct XdpFilter filter;              // Spares 99% of the other sources the search.
  __u64 networks[kXdpVerifiedSetSize];  // Ascending, padded with INT64_MAX.
};

static inline __u64 hash_xdp_network(__u64 network) {
  return network * 0x9e3779b97f4a7c15ULL;
}

// One cache line of the retransmission table: a ring of 15 entries, then the ring's cursor. An
// entry is the sum of a SYN's 32-bit hash and a 32-bit timestamp, so the difference of two entries
// of one SYN is their distance in time, and that of two SYNs is random.
union XdpSynLine {
  __u32 entries[16];
  __u64 entry_pairs[8];
};

struct XdpSynHash {
  __u64 keys[kXdpHashKeyCount];
  __u64 line_count;
};
