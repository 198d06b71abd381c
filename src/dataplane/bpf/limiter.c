// Applies the enforcer's rules to packets, in the driver (XDP) or as a tc filter. A packet must
// pass every rule that it matches. Each rule carries its own expiry, which is all that P3 needs.
//
// With return thunks, a call costs as much as parsing a packet. The common paths therefore call
// neither a function nor a helper that the verifier cannot inline. See journal/xdp.md.
#include <linux/pkt_cls.h>

#include "layout.h"
#include "parser.h"

#define READ_ONCE(field) (*(const volatile typeof(field)*)&(field))

enum {
  kSynRingSize = 15,
  kSynStampShift = 26,  // A timestamp counts units of 67 ms and wraps after 9 years.
  kMinRetransmissionAge = 8,
  kMaxRetransmissionAge = 48,
  kMaxPortCount = 4096,
  kInlineTupleCount = 32,
  kInlineLinkCount = 3,
  kStepsPerRound = 128,  // The verifier accepts two short loops, but not one long one.
};

#define DEFINE_MAP(name, map_type, key_type, value_type, entry_count, flags) \
  struct {                                                                   \
    __uint(type, map_type);                                                  \
    __type(key, key_type);                                                   \
    __type(value, value_type);                                               \
    __uint(max_entries, entry_count);                                        \
    __uint(map_flags, flags);                                                \
  } name SEC(".maps") /* NOLINT(bugprone-macro-parentheses) */

// The enforcer sizes the arrays. BPF_F_MMAPABLE also aligns the elements.
DEFINE_MAP(rules, BPF_MAP_TYPE_ARRAY, __u32, struct XdpRule, 1, BPF_F_MMAPABLE);
DEFINE_MAP(rule_details, BPF_MAP_TYPE_ARRAY, __u32, struct XdpRuleDetails, 1, BPF_F_MMAPABLE);
DEFINE_MAP(credits, BPF_MAP_TYPE_PERCPU_ARRAY, __u32, struct XdpCredits, 1, 0);
DEFINE_MAP(drop_counts, BPF_MAP_TYPE_PERCPU_ARRAY, __u32, __u64, 1, 0);
DEFINE_MAP(verified_sets, BPF_MAP_TYPE_ARRAY, __u32, struct XdpVerifiedSet, 1, BPF_F_MMAPABLE);
DEFINE_MAP(syn_hash, BPF_MAP_TYPE_ARRAY, __u32, struct XdpSynHash, 1, 0);
DEFINE_MAP(syn_lines, BPF_MAP_TYPE_ARRAY, __u32, union XdpSynLine, 1, BPF_F_MMAPABLE);
// A bond runs its XDP program on its ports. This maps their indexes to that of the bond.
DEFINE_MAP(port_masters, BPF_MAP_TYPE_HASH, __u32, __u32, kMaxPortCount, 0);
struct XdpIndex rule_index;  // The whole map ".bss".

// A packet, and its position in the index.
struct Search {
  struct Packet packet;
  __u64 address[2];  // Masked by `tuple`.
  __u32 interface_index;
  __u32 tuple, next_tuple;
  __u32 link;
};

// At most one timer tick old, which is 10 ms or less. The verifier inlines bpf_jiffies64().
static __always_inline __u64 get_time_ns(void) {
  const __u64 tick_number = bpf_jiffies64();
  __u64 now_ns = READ_ONCE(rule_index.clock_ns);
  if (READ_ONCE(rule_index.clock_sum) - now_ns == tick_number) return now_ns;
  now_ns = bpf_ktime_get_ns();
  rule_index.clock_ns = now_ns;
  rule_index.clock_sum = now_ns + tick_number;
  return now_ns;
}

static __always_inline bool may_contain_hash(const struct XdpFilter* filter, __u64 hash) {
  const __u64 mask = get_xdp_filter_mask(hash);
  return (READ_ONCE(filter->words[get_xdp_filter_index(hash)]) & mask) == mask;
}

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

__noinline int matches_sources(const struct XdpRuleDetails* rule, const struct Packet* packet) {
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
__noinline int matches_ranges(const struct XdpRuleDetails* rule, const struct Packet* packet) {
  return rule && packet && contains_number(&rule->protocols, packet->protocol) &&
         contains_number(&rule->source_ports, bpf_ntohs((__u16)packet->header[0])) &&
         contains_number(&rule->destination_ports, bpf_ntohs((__u16)(packet->header[0] >> 16)));
}

__noinline int matches_source_mac(const struct XdpRuleDetails* rule, __u64 mac) {
  if (!rule) return false;
  const __u32 count = READ_ONCE(rule->source_mac_count);
  for (__u32 index = 0; index < kXdpMaxSourceMacCount && index < count; ++index) {
    if (READ_ONCE(rule->source_macs[index]) == mac) return true;
  }
  return count == 0;
}

static __always_inline bool matches_details(__u32 slot, const struct Packet* packet) {
  const struct XdpRuleDetails* rule = bpf_map_lookup_elem(&rule_details, &slot);
  return rule && packet->ttl >= rule->min_ttl && packet->ttl <= rule->max_ttl &&
         (rule->vlan_id == 0 || rule->vlan_id == packet->vlan_id) &&
         (!rule->has_source_conditions || matches_sources(rule, packet)) &&
         (!rule->has_range_conditions || matches_ranges(rule, packet)) &&
         (rule->source_mac_count == 0 || matches_source_mac(rule, packet->source_mac));
}

static __always_inline bool matches_key(const struct XdpRule* rule, const struct Search* search) {
  return ((rule->address[0] ^ search->address[0]) | (rule->address[1] ^ search->address[1]) |
          (rule->interface_index ^ search->interface_index) | (rule->tuple ^ search->tuple)) == 0;
}

// The target is little-endian.
static __always_inline bool matches_packet(const struct XdpRule* rule, __u32 slot, __u32 flags,
                                           const struct Packet* packet) {
  const __u64 fields = (__u32)packet->header[0] |
                       (__u64)packet->protocol << 8 * kXdpProtocolOffset |
                       packet->header[1] >> 8 * kXdpTcpFlagsOffset << 8 * kXdpTcpFlagsOffset;
  return (fields & rule->field_mask) == rule->field_value &&
         packet->header_size >= rule->min_header_size && packet->length >= rule->min_length &&
         packet->length <= rule->max_length &&
         !(flags & (packet->is_fragment ? kXdpExcludesFragments : kXdpRequiresFragment)) &&
         (!(flags & kXdpHasDetailedConditions) || matches_details(slot, packet));
}

// Charges `tick_count` to a bucket that is ready. Concurrent CPUs can each
// overdraw one packet and one batch, which the following packets repay.
static __always_inline void charge_bucket(const struct XdpBucket* bucket, __s64* ready_tick,
                                          __u64* credit, __u64 tick_count, __s64 now_tick) {
  const __u64 batch_ticks = bucket->batch_ticks;
  if (batch_ticks != 0) {
    if (*credit >= tick_count) {
      *credit -= tick_count;
      return;
    }
    tick_count += batch_ticks - *credit;
    *credit = batch_ticks;
  }
  const __s64 previous_tick = READ_ONCE(*ready_tick);
  const __s64 min_tick = now_tick - bucket->burst_ticks;
  if (previous_tick < min_tick) __sync_val_compare_and_swap(ready_tick, previous_tick, min_tick);
  __sync_fetch_and_add(ready_tick, tick_count);
}

// Takes a token from the bucket `index`. The general and the path MTU bucket are followed by one
// for bytes, which passes every packet if it has no rate. Admission ignores the packet's size, so
// small packets cannot starve large ones.
static __always_inline bool take_token(struct XdpRule* rule, __u32 slot, enum XdpBucketIndex index,
                                       const struct Packet* packet, __s64 now_tick) {
  if (index == kXdpGeneralBucket && READ_ONCE(rule->general_ready_tick) > now_tick) return false;
  struct XdpRuleDetails* details = bpf_map_lookup_elem(&rule_details, &slot);
  if (!details) return false;
  struct XdpBucket* bucket = &details->buckets[index];
  if (index != kXdpGeneralBucket && READ_ONCE(bucket->ready_tick) > now_tick) return false;
  struct XdpCredits* credit = bpf_map_lookup_elem(&credits, &slot);
  if (!credit) return false;
  charge_bucket(bucket,
                index == kXdpGeneralBucket ? &rule->general_ready_tick : &bucket->ready_tick,
                &credit->ticks[index], bucket->ticks_per_packet, now_tick);
  if (index != kXdpGeneralBucket && index != kXdpPathMtuBucket) return true;
  ++bucket;
  const __u64 ticks_per_unit = bucket->ticks_per_packet;
  if (ticks_per_unit == 0) return true;
  if (READ_ONCE(bucket->ready_tick) > now_tick) return false;
  charge_bucket(bucket, &bucket->ready_tick, &credit->ticks[index + 1],
                ticks_per_unit * packet->total_size >> kXdpByteShift, now_tick);
  return true;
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
  return may_contain_hash(&set->filter, hash_xdp_network(network)) &&
         contains_network(set, network);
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

static __always_inline bool admit_packet(struct XdpRule* rule, __u32 slot, __u32 flags,
                                         struct Packet* packet, __u64 now_ns) {
  const __s64 now_tick = now_ns << kXdpTickShift;
  if ((flags & kXdpHasPathMtuLimit) && is_path_mtu_error(packet)) {
    return take_token(rule, slot, kXdpPathMtuBucket, packet, now_tick);
  }
  if (flags & kXdpHasRetransmittedClass) {
    // A later rule has not seen the SYN that an earlier one dropped, so the result carries over.
    if (record_syn(slot, packet, now_ns)) packet->is_retransmission = true;
    if (packet->is_retransmission &&
        take_token(rule, slot, kXdpRetransmittedBucket, packet, now_tick)) {
      return true;
    }
  }
  return ((flags & kXdpHasVerifiedClass) && is_verified(rule, packet) &&
          take_token(rule, slot, kXdpVerifiedBucket, packet, now_tick)) ||
         take_token(rule, slot, kXdpGeneralBucket, packet, now_tick);
}

// Requires that the rule has the search's key. Returns true to drop the packet.
static __always_inline bool apply_rule(struct XdpRule* rule, __u32 slot, struct Packet* packet) {
  const __u32 flags = READ_ONCE(rule->flags);
  if (!matches_packet(rule, slot, flags, packet)) return false;
  const __u64 now_ns = get_time_ns();
  if (now_ns >= READ_ONCE(rule->expiry_ns) || admit_packet(rule, slot, flags, packet, now_ns))
    return false;
  __u64* drop_count = bpf_map_lookup_elem(&drop_counts, &slot);
  if (drop_count) ++*drop_count;
  return !(flags & kXdpIsCountOnly);
}

// Moves to the start of the packet's chain in the next tuple.
static __always_inline void enter_next_tuple(struct Search* search) {
  search->tuple = search->next_tuple % kXdpTupleArraySize;
  const struct XdpTuple* tuple = &rule_index.tuples[search->tuple];
  const struct Packet* packet = &search->packet;
  search->next_tuple = READ_ONCE(tuple->next_tuple);
  // Selects without a branch, whose paths the verifier would multiply.
  const __u64 source_mask = -(__u64)tuple->uses_source;
  for (int index = 0; index < 2; ++index) {
    const __u64 difference = (packet->source[index] ^ packet->destination[index]) & source_mask;
    search->address[index] = (packet->destination[index] ^ difference) & tuple->mask[index];
  }
  const __u64 hash =
      hash_xdp_key(rule_index.hash_keys, search->address, search->interface_index, search->tuple);
  search->link = may_contain_hash(&rule_index.filter, hash)
                     ? READ_ONCE(rule_index.chains[get_xdp_chain_index(hash)])
                     : 0;
}

// Moves past the next rule of the chain. Returns that rule if it has the search's key.
static __always_inline struct XdpRule* follow_link(struct Search* search, __u32* slot) {
  *slot = search->link - 1;
  struct XdpRule* rule = bpf_map_lookup_elem(&rules, slot);
  search->link = rule ? READ_ONCE(rule->next_link) : 0;
  return rule && matches_key(rule, search) ? rule : NULL;
}

enum Outcome { kPass, kDrop, kContinue };

__noinline int continue_search(struct Search* search) {
  if (!search) return kPass;
  if (search->link == 0 && search->next_tuple != 0) enter_next_tuple(search);
  __u32 slot;
  struct XdpRule* rule = follow_link(search, &slot);
  if (rule && apply_rule(rule, slot, &search->packet)) return kDrop;
  return (search->link | search->next_tuple) == 0 ? kPass : kContinue;
}

__noinline int run_search_round(struct Search* search) {
  int outcome = kContinue;
  for (int count = 0; count < kStepsPerRound && outcome == kContinue; ++count) {
    outcome = continue_search(search);
  }
  return outcome;
}

_Static_assert(kStepsPerRound* kStepsPerRound > kXdpMaxSlotCount + kXdpMaxTupleListLength,
               "the rounds cover every rule and tuple");

static __always_inline bool should_drop(const struct Frame* frame, __u32 interface_index,
                                        bool is_outbound, __u16 vlan_id) {
  const __u32 ipv4_tuple = READ_ONCE(rule_index.first_tuples[is_outbound][0]);
  const __u32 ipv6_tuple = READ_ONCE(rule_index.first_tuples[is_outbound][1]);
  if ((ipv4_tuple | ipv6_tuple) == 0) return false;
  struct Search search = {.packet = {.vlan_id = vlan_id}, .interface_index = interface_index};
  struct Packet* packet = &search.packet;
  if (!parse_network_layer(frame, packet)) return false;
  search.next_tuple = packet->is_ipv6 ? ipv6_tuple : ipv4_tuple;
  for (int count = 0; count < kInlineTupleCount && search.link == 0; ++count) {
    if (search.next_tuple == 0) return false;
    enter_next_tuple(&search);
  }
  if (!parse_upper_layer(frame, packet)) return false;
  if (is_outbound && is_neighbor_discovery(packet)) return false;
  __u64 buffer;
  const __u16* mac = (const __u16*)get_bytes(frame, ETH_ALEN, &buffer, ETH_ALEN);
  // The target is little-endian.
  if (mac) packet->source_mac = mac[0] | (__u64)mac[1] << 16 | (__u64)mac[2] << 32;

  // The first rule with the packet's key decides most floods.
  __u32 slot;
  struct XdpRule* rule = NULL;
  for (int count = 0; count < kInlineLinkCount && !rule && search.link != 0; ++count) {
    rule = follow_link(&search, &slot);
  }
  if (rule && apply_rule(rule, slot, packet)) return true;
  int outcome = (search.link | search.next_tuple) == 0 ? kPass : kContinue;
  for (int count = 0; count < kStepsPerRound && outcome == kContinue; ++count) {
    outcome = run_search_round(&search);
  }
  return outcome == kDrop;
}

static __always_inline __u32 get_link_interface(__u32 interface_index) {
  if (READ_ONCE(rule_index.port_count) == 0) return interface_index;
  const __u32* master_index = bpf_map_lookup_elem(&port_masters, &interface_index);
  return master_index ? *master_index : interface_index;
}

SEC("xdp.frags")
int bifrost_xdp(struct xdp_md* context) {
  const __u32 interface_index = get_link_interface(context->ingress_ifindex);
  const struct Frame frame = {context, false, (void*)(long)context->data,
                              (void*)(long)context->data_end};
  return should_drop(&frame, interface_index, false, 0) ? XDP_DROP : XDP_PASS;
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
