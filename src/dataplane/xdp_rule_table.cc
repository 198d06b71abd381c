#include "dataplane/xdp_rule_table.h"

#include <bpf/bpf.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>

#include "common/protocol_limits.h"
#include "dataplane/client_allowances.h"

namespace bifrost {
namespace {

static_assert(kXdpMaxSourceCount == HeaderPattern::kMaxSourceCount);
static_assert(kXdpMaxRangeCount == HeaderPattern::kMaxPortRangeCount);
static_assert(kXdpMaxRangeCount > HeaderPattern::kMaxExcludedProtocolCount);
static_assert(kXdpVerifiedSetSize == kMaxVerifiedSourceCount);
static_assert(kXdpMaxSourceMacCount == kMaxSourceMacCount);
static_assert(kXdpSlotCount > kMaxXdpRuleCount);

template <typename Word>
void publish_word(Word& target, std::type_identity_t<Word> value) {
  std::atomic_ref(target).store(value, std::memory_order_release);
}

// Adds the condition that the byte at `offset`, masked with `mask`, equals `value`.
void require_byte(XdpMaskedValue& masked, size_t offset, uint8_t mask, uint8_t value) {
  auto& old_mask = reinterpret_cast<uint8_t*>(masked.mask)[offset];
  auto& old_value = reinterpret_cast<uint8_t*>(masked.value)[offset];
  // A value with a bit outside its mask matches nothing, as do contradicting conditions.
  const bool is_contradiction = ((old_value ^ value) & old_mask & mask) != 0;
  old_mask = is_contradiction ? 0 : old_mask | mask;
  old_value = is_contradiction ? 1 : old_value | value;
}

XdpMatch compile_match(const RuleMatch& rule_match, uint16_t vlan_id) {
  const TrafficFilter& filter = rule_match.filter;
  const auto vector = get_vector_definition(filter.vector, filter.destination.address.is_ipv6);
  const HeaderPattern& pattern = filter.pattern;
  const std::optional<uint8_t> protocol = get_protocol(filter);
  FieldRange lengths = pattern.upper_layer_lengths.value_or(FieldRange{0, UINT16_MAX});
  if (const auto length = filter.upper_layer_length) {
    lengths = {std::max(lengths.min, *length), std::min(lengths.max, *length)};
  }
  const FieldRange ttls = pattern.ttls.value_or(FieldRange{0, UINT8_MAX});
  XdpMatch match{
      .min_header_size = get_required_header_size(filter),
      .min_length = lengths.min,
      .max_length = lengths.max,
      .vlan_id = vlan_id,
      .protocol_mask = static_cast<uint8_t>(protocol ? 0xff : 0),
      .protocol = protocol.value_or(0),
      .min_ttl = static_cast<uint8_t>(ttls.min),
      .max_ttl = static_cast<uint8_t>(ttls.max),
      .requires_fragment = vector.requires_fragment || pattern.is_fragment == true,
      .excludes_fragments = pattern.is_fragment == false,
      .has_source_conditions = !pattern.sources.empty() || !pattern.excluded_sources.empty(),
      .has_range_conditions = !pattern.excluded_protocols.empty() ||
                              !pattern.source_ports.empty() || !pattern.destination_ports.empty(),
      .is_count_only = rule_match.is_count_only};

  const auto require_field = [&](size_t offset, std::optional<uint16_t> value) {
    if (!value) return;
    require_byte(match.header, offset, 0xff, *value >> 8);
    require_byte(match.header, offset + 1, 0xff, *value & 0xff);
  };
  require_field(0, vector.source_port);
  require_field(0, filter.source_port);
  require_field(2, filter.destination_port);
  require_byte(match.header, 13, vector.tcp_flags_mask, vector.tcp_flags_value);
  if (pattern.tcp_flags) require_byte(match.header, 13, 0xff, *pattern.tcp_flags);
  require_field(14, pattern.tcp_window);
  return match;
}

XdpPrefixList compile_prefixes(const std::vector<Prefix>& prefixes) {
  XdpPrefixList list{.count = prefixes.size()};
  IpAddress all_ones{.is_ipv6 = true};
  all_ones.bytes.fill(0xff);
  for (XdpMaskedValue* masked = list.prefixes; const Prefix& prefix : prefixes) {
    std::memcpy(masked->mask, make_prefix(all_ones, prefix.length).address.bytes.data(), 16);
    std::memcpy(masked++->value, prefix.address.bytes.data(), 16);
  }
  return list;
}

XdpRangeList compile_ranges(const FieldSet& ranges) {
  XdpRangeList list{};
  for (const auto [min, max] : ranges) {
    list.minimums[list.count] = min;
    list.maximums[list.count++] = max;
  }
  return list;
}

XdpRangeList compile_protocols(const std::vector<uint8_t>& excluded_protocols) {
  FieldSet excluded;
  for (const uint8_t protocol : excluded_protocols) excluded.push_back({protocol, protocol});
  return compile_ranges(complement_ranges(normalize_ranges(std::move(excluded))));
}

void write_bucket(XdpBucket& bucket, PacketRate rate, double (*get_burst_size)(PacketRate)) {
  const double ticks_per_s = 1e9 * (1 << kXdpTickShift);
  const auto ticks_per_packet = static_cast<uint64_t>(
      rate.pps > 0 ? std::round(ticks_per_s / std::clamp(rate, kMinRuleRate, kMaxRuleRate).pps)
                   : 0);
  if (ticks_per_packet == bucket.ticks_per_packet) return;
  publish_word(bucket.burst_ticks, uint64_t(get_burst_size(rate) - 1) * ticks_per_packet);
  publish_word(bucket.ticks_per_packet, ticks_per_packet);
  publish_word(bucket.next_tick, 0);
}

void write_byte_bucket(XdpBucket& bucket, std::optional<BitRate> rate) {
  write_bucket(bucket, {rate.value_or(BitRate{}).bps / kBitsPerByte / (1 << kXdpByteShift)},
               get_rule_burst_size);
}

// Meanwhile, a packet finds only addresses of the previous list and of this one.
void write_source_macs(XdpRule& target, const std::vector<MacAddress>& macs) {
  for (size_t index = 0; index < macs.size(); ++index) {
    uint64_t word = 0;
    std::memcpy(&word, macs[index].data(), macs[index].size());
    publish_word(target.source_macs[index], word);
  }
  publish_word(target.source_mac_count, macs.size());
}

void fill_verified_set(XdpVerifiedSet& set, const std::vector<Prefix>& networks) {
  std::ranges::fill(set.bitmap, 0);
  std::ranges::fill(set.networks, INT64_MAX);
  for (size_t index = 0; const Prefix& prefix : networks) {
    const uint64_t network = load_big_u64(prefix.address.bytes.data()) >> (64 - prefix.length);
    const uint32_t bit_index = get_xdp_bitmap_index(network);
    set.bitmap[bit_index / 64] |= uint64_t{1} << (bit_index % 64);
    set.networks[index++] = network;
  }
  std::sort(set.networks, set.networks + networks.size());
}

}  // namespace

XdpDestination XdpRuleTable::TrieKey::encode() const {
  constexpr size_t kFixedSize =
      offsetof(XdpDestination, address) - offsetof(XdpDestination, interface_index);
  XdpDestination key{.prefix_bit_count = static_cast<uint32_t>(8 * kFixedSize + prefix.length),
                     .interface_index = interface_index,
                     .is_outbound = direction == wire::DIRECTION_OUT,
                     .is_ipv6 = prefix.address.is_ipv6};
  std::memcpy(key.address, prefix.address.bytes.data(), sizeof(key.address));
  return key;
}

Result<> validate_xdp_rule(const Rule& rule) {
  const TrafficFilter& filter = rule.match.filter;
  BIFROST_TRY(validate_filter(filter));
  if (!(rule.rate >= kMinRuleRate && rule.rate <= kMaxRuleRate)) {
    return make_input_error("the rate of {} pps is out of range", rule.rate.pps);
  }
  if (rule.bit_rate && !(rule.bit_rate >= kMinRuleBitRate && rule.bit_rate <= kMaxRuleBitRate)) {
    return make_input_error("the rate of {} bit/s is out of range", rule.bit_rate->bps);
  }
  if (rule.source_macs.size() > kMaxSourceMacCount) {
    return make_input_error("source_macs has over {} addresses", kMaxSourceMacCount);
  }
  if (!rule.classes) return {};
  if (filter.vector != wire::VECTOR_TCP_SYN) {
    return make_input_error("client classes require the vector tcp_syn");
  }
  const std::vector<Prefix>& sources = rule.classes->verified_sources;
  const auto is_source_network = [&](const Prefix& source) {
    return source == get_source_network(source.address) &&
           source.address.is_ipv6 == filter.destination.address.is_ipv6;
  };
  if (sources.size() > kMaxVerifiedSourceCount ||
      !std::ranges::all_of(sources, is_source_network)) {
    return make_input_error("verified_sources must be at most {} /24s or /48s of the rule's family",
                            kMaxVerifiedSourceCount);
  }
  return {};
}

XdpRuleTable::XdpRuleTable(const XdpProgram& program, size_t verified_set_count)
    : program_(program), free_slots_(kXdpSlotCount), free_set_indexes_(verified_set_count) {
  std::iota(free_slots_.begin(), free_slots_.end(), 0);
  std::iota(free_set_indexes_.begin(), free_set_indexes_.end(), 0);
}

Result<uint32_t> XdpRuleTable::choose_slot(const RuleMatch& match) const {
  if (const auto entry = entries_.find(match); entry != entries_.end()) return entry->second.slot;
  if (!free_slots_.empty()) return free_slots_.front();
  return make_error(ErrorCode::kBusy, "all {} XDP rule slots are in use", entries_.size());
}

Result<> XdpRuleTable::set_rule(const Rule& rule, uint32_t slot, uint32_t interface_index,
                                uint16_t vlan_id) {
  XdpRule& target = program_.get_rules()[slot];
  const auto [position, is_new] = entries_.try_emplace(rule.match, Entry{.slot = slot});
  Entry& entry = position->second;
  if (is_new) {
    std::erase(free_slots_, slot);
    const HeaderPattern& pattern = rule.match.filter.pattern;
    target = {.next_slot = kXdpNoSlot,
              .verified_set_index = UINT32_MAX,
              .match = compile_match(rule.match, vlan_id),
              .sources = compile_prefixes(pattern.sources),
              .excluded_sources = compile_prefixes(pattern.excluded_sources),
              .protocols = compile_protocols(pattern.excluded_protocols),
              .source_ports = compile_ranges(pattern.source_ports),
              .destination_ports = compile_ranges(pattern.destination_ports)};
  }
  BIFROST_TRY(write_verified_set(entry, rule));
  write_source_macs(target, rule.source_macs);
  write_bucket(target.retransmitted, rule.classes ? rule.classes->retransmitted_rate : PacketRate{},
               get_class_burst_size);
  if (has_path_mtu_limit(rule.match.filter)) {
    write_bucket(target.verified, rule.rate, get_rule_burst_size);
  } else {
    write_bucket(target.verified, rule.classes ? rule.classes->verified_rate : PacketRate{},
                 get_class_burst_size);
  }
  write_bucket(target.general, rule.rate, get_rule_burst_size);
  write_byte_bucket(target.path_mtu_bytes, rule.bit_rate);
  write_byte_bucket(target.general_bytes, rule.bit_rate);
  publish_word(target.expiry_ns, std::max(rule.expiry, TimePoint{}).time_since_epoch().count());
  entry.rule = rule;
  if (std::exchange(entry.interface_index, interface_index) == interface_index) return {};
  return link_rules();
}

Result<> XdpRuleTable::write_verified_set(Entry& entry, const Rule& rule) {
  const auto get_sources = [](const Rule& owner) {
    return owner.classes ? owner.classes->verified_sources : std::vector<Prefix>{};
  };
  const std::vector<Prefix> sources = get_sources(rule);
  if (sources == get_sources(entry.rule)) return {};
  std::optional<uint32_t> set_index;
  if (!sources.empty()) {
    if (free_set_indexes_.empty()) {
      return make_error(ErrorCode::kBusy, "more than max_rules rules have verified sources");
    }
    set_index = free_set_indexes_.front();
    free_set_indexes_.pop_front();
    fill_verified_set(program_.get_verified_set(*set_index), sources);
  }
  publish_word(program_.get_rules()[entry.slot].verified_set_index, set_index.value_or(UINT32_MAX));
  if (entry.verified_set_index) free_set_indexes_.push_back(*entry.verified_set_index);
  entry.verified_set_index = set_index;
  return {};
}

Result<> XdpRuleTable::remove_rule(const RuleMatch& match) {
  const auto node = entries_.extract(match);
  if (!node) return {};
  const Entry& entry = node.mapped();
  publish_word(program_.get_rules()[entry.slot].expiry_ns, 0);
  // After a failure the slot may still be reachable, so it is not reused.
  BIFROST_TRY(link_rules());
  free_slots_.push_back(entry.slot);
  if (entry.verified_set_index) free_set_indexes_.push_back(*entry.verified_set_index);
  return {};
}

Result<> XdpRuleTable::link_rules() {
  // A prefix sorts directly before those that it contains, so each rule goes in front of a chain.
  std::multimap<std::pair<TrieKey, int>, const Entry*> sorted_entries;
  for (const auto& [match, entry] : entries_) {
    const TrieKey key{entry.interface_index, match.direction, match.filter.destination};
    sorted_entries.emplace(std::pair(key, count_conditions(match.filter)), &entry);
  }
  std::map<TrieKey, XdpChains> chains;
  std::vector<TrieKey> outer_keys;
  for (const auto& [order, entry] : sorted_entries) {
    const TrieKey& key = order.first;
    while (!outer_keys.empty() && !outer_keys.back().contains(key)) outer_keys.pop_back();
    XdpChains& own_chains = chains[key] =
        outer_keys.empty() ? XdpChains{kXdpNoSlot, kXdpNoSlot} : chains[outer_keys.back()];
    const TrafficFilter& filter = entry->rule.match.filter;
    uint16_t& first_slot = filter == TrafficFilter{filter.destination, filter.vector}
                               ? own_chains.first_plain_slot
                               : own_chains.first_narrowed_slot;
    publish_word(program_.get_rules()[entry->slot].next_slot,
                 std::exchange(first_slot, entry->slot));
    outer_keys.push_back(key);
  }
  return write_trie(chains);
}

Result<> XdpRuleTable::write_trie(const std::map<TrieKey, XdpChains>& chains) {
  const int trie = program_.get_map_descriptor("destinations");
  for (const auto& [key, value] : chains) {
    const auto old = chains_.find(key);
    if (old != chains_.end() && std::memcmp(&old->second, &value, sizeof(value)) == 0) continue;
    const XdpDestination destination = key.encode();
    if (bpf_map_update_elem(trie, &destination, &value, BPF_ANY) != 0) {
      return make_system_error("add", "a destination to the BPF trie");
    }
    chains_[key] = value;
  }
  for (auto old = chains_.begin(); old != chains_.end();) {
    if (chains.contains(old->first)) {
      ++old;
      continue;
    }
    const XdpDestination destination = old->first.encode();
    if (bpf_map_delete_elem(trie, &destination) != 0) {
      return make_system_error("remove", "a destination from the BPF trie");
    }
    old = chains_.erase(old);
  }
  return {};
}

}  // namespace bifrost
