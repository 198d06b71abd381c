// The memory that the BPF programs (C) share with the enforcer (C++). The enforcer writes rules
// through a memory mapping, in aligned words, and never changes the match of a reachable rule.
#pragma once

#include <linux/types.h>

enum {
  kXdpSlotCount = 1024,
  kXdpNoSlot = kXdpSlotCount,
  kXdpMaxSourceCount = 16,
  kXdpMaxRangeCount = 16,
  kXdpMaxSourceMacCount = 64,
  kXdpVerifiedSetSize = 4096,
  kXdpVerifiedBitmapOrder = 16,
  kXdpHashKeyCount = 11,
  // Token buckets count time in units of 2^-kXdpTickShift ns.
  kXdpTickShift = 4,
  // A bucket for a bit rate counts 2^kXdpByteShift bytes as one packet.
  kXdpByteShift = 10,
};

// The rules that contain one destination, as two chains by decreasing prefix length and then
// condition count. Rules on a whole vector come last, and spend no token on a signature's packets.
struct XdpChains {
  __u16 first_narrowed_slot, first_plain_slot;
};

// Key of the trie of XdpChains.
struct XdpDestination {
  __u32 prefix_bit_count;  // Counts from `interface_index`.
  __u32 interface_index;
  __u8 padding[6];
  __u8 is_outbound;
  __u8 is_ipv6;
  __u64 address[2];  // Network order.
};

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

struct XdpMatch {
  struct XdpMaskedValue header;  // The first bytes of the upper layer.
  __u16 min_header_size;         // A fragment whose offset is not 0 has a header size of 0.
  __u16 min_length, max_length;
  __u16 vlan_id;  // 0: any.
  __u8 protocol_mask, protocol;
  __u8 min_ttl, max_ttl;
  __u8 requires_fragment, excludes_fragments;
  __u8 has_source_conditions, has_range_conditions;
  __u8 is_count_only;
};

// A token bucket, as a virtual scheduler: a packet passes unless `next_tick` is more than
// `burst_ticks` ahead of the clock. A drop writes nothing, so cores contend only to pass a packet.
struct XdpBucket {
  __u64 ticks_per_packet;  // 0: no packet passes.
  __u64 burst_ticks;
  __u64 next_tick;
  __u64 padding[5];  // Fills a cache line.
};

struct XdpRule {
  __u64 expiry_ns;  // CLOCK_MONOTONIC.
  __u32 next_slot;  // In this rule's chain, or kXdpNoSlot.
  __u32 verified_set_index;
  struct XdpMatch match;
  __u32 source_mac_count;  // 0: any address.
  // A rule on ICMP has no verified sources, and uses that bucket for path MTU errors.
  struct XdpBucket retransmitted, verified, general;
  struct XdpBucket path_mtu_bytes, general_bytes;
  struct XdpPrefixList sources, excluded_sources;
  struct XdpRangeList protocols, source_ports, destination_ports;
  __u64 source_macs[kXdpMaxSourceMacCount];  // Network order, in the first 6 bytes.
} __attribute__((aligned(64)));

// Source networks: the first 3 or 6 bytes of an address, as a big-endian number.
struct XdpVerifiedSet {
  __u64 bitmap[(1 << kXdpVerifiedBitmapOrder) / 64];  // Spares most other sources the search.
  __u64 networks[kXdpVerifiedSetSize];                // Ascending, padded with INT64_MAX.
};

static inline __u32 get_xdp_bitmap_index(__u64 network) {
  return (network * 0x9e3779b97f4a7c15ULL) >> (64 - kXdpVerifiedBitmapOrder);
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
