// Applies the enforcer's rules to packets, in the driver (XDP) or as a tc filter. A packet must
// pass every rule that it matches. Each rule carries its own expiry, which is all that P3 needs.
#include <linux/pkt_cls.h>

#include "layout.h"
#include "parser.h"

#define READ_ONCE(field) (*(const volatile typeof(field)*)&(field))

enum {
  kSynRingSize = 15,
  kSynStampShift = 26,  // A timestamp counts units of 67 ms and wraps after 9 years.
  kMinRetransmissionAge = 8,
  kMaxRetransmissionAge = 48,
};

#define DEFINE_MAP(name, map_type, key_type, value_type, entry_count, flags) \
  struct {                                                                   \
    __uint(type, map_type);                                                  \
    __type(key, key_type);                                                   \
    __type(value, value_type);                                               \
    __uint(max_entries, entry_count);                                        \
    __uint(map_flags, flags);                                                \
  } name SEC(".maps") /* NOLINT(bugprone-macro-parentheses) */

// The enforcer sizes `verified_sets` and `syn_lines`. BPF_F_MMAPABLE also aligns the elements.
DEFINE_MAP(destinations, BPF_MAP_TYPE_LPM_TRIE, struct XdpDestination, struct XdpChains,
           2 * kXdpSlotCount, BPF_F_NO_PREALLOC);
DEFINE_MAP(rules, BPF_MAP_TYPE_ARRAY, __u32, struct XdpRule, kXdpSlotCount, BPF_F_MMAPABLE);
DEFINE_MAP(verified_sets, BPF_MAP_TYPE_ARRAY, __u32, struct XdpVerifiedSet, 1, BPF_F_MMAPABLE);
DEFINE_MAP(syn_lines, BPF_MAP_TYPE_ARRAY, __u32, union XdpSynLine, 1, BPF_F_MMAPABLE);
DEFINE_MAP(syn_hash, BPF_MAP_TYPE_ARRAY, __u32, struct XdpSynHash, 1, 0);
DEFINE_MAP(drop_counts, BPF_MAP_TYPE_PERCPU_ARRAY, __u32, __u64, kXdpSlotCount, 0);

static __always_inline bool matches_value(const struct XdpMaskedValue* masked, const __u64* words) {
  return (((words[0] & masked->mask[0]) ^ masked->value[0]) |
          ((words[1] & masked->mask[1]) ^ masked->value[1])) == 0;
}

static __always_inline bool contains_source(const struct XdpPrefixList* list,
                                            const struct Packet* packet) {
  for (__u32 index = 0; index < kXdpMaxSourceCount && index < list->count; ++index) {
    if (matches_value(&list->prefixes[index], packet->source)) return true;
  }
  return false;
}

__noinline int matches_sources(const struct XdpRule* rule, const struct Packet* packet) {
  return rule && packet && (rule->sources.count == 0 || contains_source(&rule->sources, packet)) &&
         !contains_source(&rule->excluded_sources, packet);
}

__noinline int contains_number(const struct XdpRangeList* list, __u32 number) {
  if (!list) return false;
  for (__u32 index = 0; index < kXdpMaxRangeCount && index < list->count; ++index) {
    if (number >= list->minimums[index] && number <= list->maximums[index]) return true;
  }
  return list->count == 0;
}

// The target is little-endian.
__noinline int matches_ranges(const struct XdpRule* rule, const struct Packet* packet) {
  return rule && packet && contains_number(&rule->protocols, packet->protocol) &&
         contains_number(&rule->source_ports, bpf_ntohs((__u16)packet->header[0])) &&
         contains_number(&rule->destination_ports, bpf_ntohs((__u16)(packet->header[0] >> 16)));
}

__noinline int matches_source_mac(const struct XdpRule* rule, __u64 mac) {
  if (!rule) return false;
  const __u32 count = READ_ONCE(rule->source_mac_count);
  for (__u32 index = 0; index < kXdpMaxSourceMacCount && index < count; ++index) {
    if (READ_ONCE(rule->source_macs[index]) == mac) return true;
  }
  return count == 0;
}

static __always_inline bool matches_rule(const struct XdpRule* rule, const struct Packet* packet) {
  const struct XdpMatch* match = &rule->match;
  return (packet->protocol & match->protocol_mask) == match->protocol &&
         packet->header_size >= match->min_header_size &&
         matches_value(&match->header, packet->header) && packet->length >= match->min_length &&
         packet->length <= match->max_length && packet->ttl >= match->min_ttl &&
         packet->ttl <= match->max_ttl &&
         !(packet->is_fragment ? match->excludes_fragments : match->requires_fragment) &&
         (match->vlan_id == 0 || match->vlan_id == packet->vlan_id) &&
         (!match->has_source_conditions || matches_sources(rule, packet)) &&
         (!match->has_range_conditions || matches_ranges(rule, packet)) &&
         (rule->source_mac_count == 0 || matches_source_mac(rule, packet->source_mac));
}

// Concurrent cores can each overdraw one packet, which the following packets repay.
static __always_inline bool take_ticks(struct XdpBucket* bucket, __u64 tick_count, __u64 now_ns) {
  const __u64 now_tick = now_ns << kXdpTickShift;
  const __u64 next_tick = READ_ONCE(bucket->next_tick);
  if (next_tick > now_tick + bucket->burst_ticks) return false;
  if (next_tick < now_tick) __sync_val_compare_and_swap(&bucket->next_tick, next_tick, now_tick);
  __sync_fetch_and_add(&bucket->next_tick, tick_count);
  return true;
}

static __always_inline bool take_token(struct XdpBucket* bucket, __u64 now_ns) {
  return take_ticks(bucket, bucket->ticks_per_packet, now_ns);
}

// A bucket without a rate passes every packet. Admission ignores the packet's size, so small
// packets cannot starve large ones.
static __always_inline bool take_bytes(struct XdpBucket* bucket, const struct Packet* packet,
                                       __u64 now_ns) {
  const __u64 ticks_per_unit = bucket->ticks_per_packet;
  return ticks_per_unit == 0 ||
         take_ticks(bucket, ticks_per_unit * packet->total_size >> kXdpByteShift, now_ns);
}

static __always_inline __u64 hash_word(const __u64* keys, __u64 word) {
  return keys[0] * (__u32)word + keys[1] * (word >> 32);
}

// A keyed multilinear hash of the rule's slot, the addresses, ports and sequence number, with its
// high bits mixed into the low ones.
static __always_inline __u64 hash_syn(const __u64* keys, __u32 slot, const struct Packet* packet) {
  __u64 hash = keys[0] * (slot + 1) + hash_word(keys + 1, packet->header[0]) +
               hash_word(keys + 3, packet->source[0]) + hash_word(keys + 5, packet->destination[0]);
  if (packet->is_ipv6) {
    hash += hash_word(keys + 7, packet->source[1]) + hash_word(keys + 9, packet->destination[1]);
  }
  hash = (hash ^ hash >> 32) * 0xd6e8feb86659fd93ULL;
  return hash ^ hash >> 32;
}

enum { kHasRecentCopy = 1, kHasEarlierCopy = 2 };

// Returns which copies of the SYN with the entry `new_entry` the line holds.
__noinline int find_syn_copies(const union XdpSynLine* line, __u32 new_entry) {
  if (!line) return 0;
  int copies = 0;
  for (int index = 0; index < kSynRingSize; ++index) {
    const __u32 age = new_entry - line->entries[index];
    if (age < kMinRetransmissionAge) {
      copies |= kHasRecentCopy;
    } else if (age <= kMaxRetransmissionAge) {
      copies |= kHasEarlierCopy;
    }
  }
  return copies;
}

// Records the SYN and returns whether it was also seen 0.5 s to 3.2 s earlier. That is true at most
// once in 0.5 s for each SYN, so a flood of identical packets cannot exhaust the class. Of two
// cores that write one line at once, one may lose its entry, as if it had been evicted.
static __always_inline bool record_syn(__u32 slot, const struct Packet* packet, __u64 now_ns) {
  const __u32 zero = 0;
  const struct XdpSynHash* parameters = bpf_map_lookup_elem(&syn_hash, &zero);
  if (!parameters) return false;
  const __u64 hash = hash_syn(parameters->keys, slot, packet);
  const __u32 line_index = (hash >> 32) * parameters->line_count >> 32;
  union XdpSynLine* line = bpf_map_lookup_elem(&syn_lines, &line_index);
  if (!line) return false;
  const __u32 new_entry = hash + (now_ns >> kSynStampShift);

  // Two entries at a time: adding the mask carries out of each age of 64 or more. The upper age is
  // 1 higher unless the lower one borrows.
  const __u64 kAgeMask = 0x03ffffff03ffffffULL;
  const __u64 kCarryMask = 0x0400000004000000ULL;
  const __u64 new_pair = (__u64)(new_entry + 1) << 32 | new_entry;
  __u64 carries = kCarryMask;
#pragma unroll
  for (int index = 0; index < 8; ++index) {
    carries &= ((new_pair - line->entry_pairs[index]) >> 6 & kAgeMask) + kAgeMask;
  }
  const int copies = carries == kCarryMask ? 0 : find_syn_copies(line, new_entry);
  if (!(copies & kHasRecentCopy)) {
    const __u32 cursor = line->entries[kSynRingSize] & 15;
    line->entries[cursor] = new_entry;
    line->entries[kSynRingSize] = cursor == 0 ? kSynRingSize - 1 : cursor - 1;
  }
  return copies == kHasEarlierCopy;
}

// The barrier keeps the bound, which the compiler knows to be redundant, for the verifier.
static __always_inline __u64 get_network(const struct XdpVerifiedSet* set, __u64 index) {
  barrier_var(index);
  return set->networks[index % kXdpVerifiedSetSize];
}

__noinline int contains_network(const struct XdpVerifiedSet* set, __u64 network) {
  if (!set) return false;
  __u64 index = 0;
  for (__u64 step = kXdpVerifiedSetSize / 2; step > 0; step /= 2) {
    // Adds `step` unless `network` is smaller, without a branch to mispredict or to verify.
    __u64 is_smaller = (network - get_network(set, index + step)) >> 63;
    barrier_var(is_smaller);
    index += step & (is_smaller - 1);
  }
  return get_network(set, index) == network;
}

static __always_inline bool is_verified(const struct XdpRule* rule, const struct Packet* packet) {
  const __u32 set_index = READ_ONCE(rule->verified_set_index);
  const struct XdpVerifiedSet* set = bpf_map_lookup_elem(&verified_sets, &set_index);
  if (!set) return false;
  const __u64 network = bpf_be64_to_cpu(packet->source[0]) >> (packet->is_ipv6 ? 16 : 40);
  const __u32 bit_index = get_xdp_bitmap_index(network);
  return (set->bitmap[bit_index / 64] >> (bit_index % 64) & 1) && contains_network(set, network);
}

// ICMP type 3 with code 4, or ICMPv6 type 2. The target is little-endian.
static __always_inline bool is_path_mtu_error(const struct Packet* packet) {
  const __u16 type_and_code = packet->header_size >= 2 ? packet->header[0] : 0;
  return packet->is_ipv6 ? packet->protocol == 58 && (__u8)type_and_code == 2
                         : packet->protocol == 1 && type_and_code == 0x0403;
}

// A neighbor solicitation or advertisement. No forwarded packet has its hop limit.
static __always_inline bool is_neighbor_discovery(const struct Packet* packet) {
  const __u8 type = packet->header_size >= 1 ? packet->header[0] : 0;
  return packet->is_ipv6 && packet->protocol == 58 && packet->ttl == 255 &&
         (type == 135 || type == 136);
}

static __always_inline bool admit_packet(struct XdpRule* rule, __u32 slot, struct Packet* packet,
                                         __u64 now_ns) {
  if (rule->verified.ticks_per_packet != 0 && is_path_mtu_error(packet)) {
    return take_token(&rule->verified, now_ns) && take_bytes(&rule->path_mtu_bytes, packet, now_ns);
  }
  // A later rule has not seen the SYN that an earlier one dropped, so the result carries over.
  const bool has_retransmitted_class = rule->retransmitted.ticks_per_packet != 0;
  if (has_retransmitted_class && record_syn(slot, packet, now_ns)) packet->is_retransmission = true;
  return (has_retransmitted_class && packet->is_retransmission &&
          take_token(&rule->retransmitted, now_ns)) ||
         (rule->verified.ticks_per_packet != 0 && is_verified(rule, packet) &&
          take_token(&rule->verified, now_ns)) ||
         (take_token(&rule->general, now_ns) && take_bytes(&rule->general_bytes, packet, now_ns));
}

// Returns -1 to drop the packet, or else the slot of the next rule.
__noinline int apply_rule(__u32 slot, struct Packet* packet) {
  struct XdpRule* rule = bpf_map_lookup_elem(&rules, &slot);
  if (!rule || !packet) return kXdpNoSlot;
  const int next_slot = READ_ONCE(rule->next_slot);
  if (!matches_rule(rule, packet)) return next_slot;
  // The time of the last timer tick, which is at most 10 ms old and far cheaper than the exact one.
  const __u64 now_ns = bpf_ktime_get_coarse_ns();
  if (now_ns >= READ_ONCE(rule->expiry_ns) || admit_packet(rule, slot, packet, now_ns))
    return next_slot;
  __u64* drop_count = bpf_map_lookup_elem(&drop_counts, &slot);
  if (drop_count) ++*drop_count;
  return rule->match.is_count_only ? next_slot : -1;
}

__noinline int apply_chain(int slot, struct Packet* packet) {
  for (int count = 0; count < kXdpSlotCount && (__u32)slot < kXdpSlotCount; ++count) {
    slot = apply_rule(slot, packet);
  }
  return slot;
}

static __always_inline bool should_drop(const struct Frame* frame, __u32 interface_index,
                                        bool is_outbound, __u16 vlan_id) {
  struct Packet packet = {.vlan_id = vlan_id};
  if (!parse_network_layer(frame, &packet)) return false;
  const struct XdpDestination key = {
      .prefix_bit_count = 8 * (sizeof(key) - sizeof(key.prefix_bit_count)),
      .interface_index = interface_index,
      .is_outbound = is_outbound,
      .is_ipv6 = packet.is_ipv6,
      .address = {packet.destination[0], packet.destination[1]}};
  const struct XdpChains* chains = bpf_map_lookup_elem(&destinations, &key);
  if (!chains || !parse_upper_layer(frame, &packet)) return false;
  if (is_outbound && is_neighbor_discovery(&packet)) return false;
  __u64 buffer;
  const __u16* mac = (const __u16*)get_bytes(frame, ETH_ALEN, &buffer, ETH_ALEN);
  // The target is little-endian.
  if (mac) packet.source_mac = mac[0] | (__u64)mac[1] << 16 | (__u64)mac[2] << 32;
  const int narrowed_slot = chains->first_narrowed_slot, plain_slot = chains->first_plain_slot;
  return (narrowed_slot != kXdpNoSlot && apply_chain(narrowed_slot, &packet) < 0) ||
         apply_chain(plain_slot, &packet) < 0;
}

SEC("xdp.frags")
int bifrost_xdp(struct xdp_md* context) {
  const struct Frame frame = {context, false, (void*)(long)context->data,
                              (void*)(long)context->data_end};
  return should_drop(&frame, context->ingress_ifindex, false, 0) ? XDP_DROP : XDP_PASS;
}

static __always_inline int classify_packet(struct __sk_buff* context, bool is_outbound) {
  const struct Frame frame = {context, true, (void*)(long)context->data,
                              (void*)(long)context->data_end};
  const __u16 vlan_id = context->vlan_present ? context->vlan_tci & kVlanIdMask : 0;
  // TC_ACT_UNSPEC continues with the interface's other filters.
  return should_drop(&frame, context->ifindex, is_outbound, vlan_id) ? TC_ACT_SHOT : TC_ACT_UNSPEC;
}

SEC("tc")
int bifrost_ingress(struct __sk_buff* context) {
  return classify_packet(context, false);
}

SEC("tc")
int bifrost_egress(struct __sk_buff* context) {
  return classify_packet(context, true);
}

const char kLicense[] SEC("license") = "MIT";
