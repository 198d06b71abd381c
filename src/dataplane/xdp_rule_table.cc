#include "dataplane/xdp_rule_table.h"

#include <sodium.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numeric>
#include <ranges>

#include "common/protocol_limits.h"
#include "dataplane/client_allowances.h"

namespace bifrost {
namespace {

static_assert(kXdpMaxSourceCount == HeaderPattern::kMaxSourceCount);
static_assert(kXdpMaxRangeCount == HeaderPattern::kMaxPortRangeCount);
static_assert(kXdpMaxRangeCount > HeaderPattern::kMaxExcludedProtocolCount);
static_assert(kXdpVerifiedSetSize == kMaxVerifiedSourceCount);
static_assert(kXdpMaxSourceMacCount == kMaxSourceMacCount);
static_assert(sizeof(XdpRule) == 64);

constexpr double kTicksPerSecond = 1e9 * (1 << kXdpTickShift);
// Each CPU can hold back this much of a rate, which is 1/500 of a rule's burst.
constexpr uint64_t kBatchTicks = 100e-6 * kTicksPerSecond;
constexpr uint32_t kPrefixLengthCount = 129;

// In the order of evaluation. Rules on a whole vector come last, and spend no token on a
// signature's packets.
enum TupleKind : uint32_t { kNarrowedTuple, kSourceTuple, kPlainTuple, kTupleKindCount };
static_assert(kXdpMaxTupleListLength == kTupleKindCount * kPrefixLengthCount);
static_assert(4 * kXdpMaxTupleListLength < kXdpTupleArraySize);

template <typename Word>
void publish_word(Word& target, std::type_identity_t<Word> value) {
  std::atomic_ref(target).store(value, std::memory_order_release);
}

// The tuples of one direction and family are consecutive, in the order of evaluation.
uint32_t get_tuple(const RuleMatch& match) {
  const TrafficFilter& filter = match.filter;
  const Prefix& prefix = get_owned_prefix(filter);
  const bool is_plain = filter == TrafficFilter{filter.destination, filter.vector};
  const TupleKind kind = is_source_keyed(filter) ? kSourceTuple
                         : is_plain              ? kPlainTuple
                                                 : kNarrowedTuple;
  const uint32_t list_index =
      (match.direction == wire::DIRECTION_OUT ? 2 : 0) + (prefix.address.is_ipv6 ? 1 : 0);
  return list_index * kXdpMaxTupleListLength + (kind + 1) * kPrefixLengthCount - prefix.length;
}

XdpMaskedValue compile_prefix(const Prefix& prefix) {
  IpAddress all_ones{.is_ipv6 = true};
  all_ones.bytes.fill(0xff);
  XdpMaskedValue masked{};
  std::memcpy(masked.mask, make_prefix(all_ones, prefix.length).address.bytes.data(), 16);
  std::memcpy(masked.value, prefix.address.bytes.data(), 16);
  return masked;
}

// Adds the condition that the byte at `offset`, masked with `mask`, equals `value`.
void require_byte(XdpRule& rule, size_t offset, uint8_t mask, uint8_t value) {
  auto& old_mask = reinterpret_cast<uint8_t*>(&rule.field_mask)[offset];
  auto& old_value = reinterpret_cast<uint8_t*>(&rule.field_value)[offset];
  // A value with a bit outside its mask matches nothing, as do contradicting conditions.
  const bool is_contradiction = ((old_value ^ value) & old_mask & mask) != 0;
  old_mask = is_contradiction ? 0 : old_mask | mask;
  old_value = is_contradiction ? 1 : old_value | value;
}

// The result has no interface and no flags, and has expired.
XdpRule compile_rule(const RuleMatch& match) {
  const TrafficFilter& filter = match.filter;
  const auto vector = get_vector_definition(filter.vector, filter.destination.address.is_ipv6);
  const HeaderPattern& pattern = filter.pattern;
  FieldRange lengths = pattern.upper_layer_lengths.value_or(FieldRange{0, UINT16_MAX});
  if (const auto length = filter.upper_layer_length) {
    lengths = {std::max(lengths.min, *length), std::min(lengths.max, *length)};
  }
  const XdpMaskedValue key = compile_prefix(get_owned_prefix(filter));
  XdpRule rule{.address = {key.value[0], key.value[1]},
               .tuple = static_cast<uint16_t>(get_tuple(match)),
               .min_length = lengths.min,
               .max_length = lengths.max,
               .verified_set_index = UINT16_MAX,
               .min_header_size = static_cast<uint8_t>(get_required_header_size(filter))};
  const auto require_field = [&](size_t offset, std::optional<uint16_t> value) {
    if (!value) return;
    require_byte(rule, offset, 0xff, *value >> 8);
    require_byte(rule, offset + 1, 0xff, *value & 0xff);
  };
  require_field(kXdpSourcePortOffset, vector.source_port);
  require_field(kXdpSourcePortOffset, filter.source_port);
  require_field(kXdpDestinationPortOffset, filter.destination_port);
  if (const auto protocol = get_protocol(filter))
    require_byte(rule, kXdpProtocolOffset, 0xff, *protocol);
  require_byte(rule, kXdpTcpFlagsOffset, vector.tcp_flags_mask, vector.tcp_flags_value);
  if (pattern.tcp_flags) require_byte(rule, kXdpTcpFlagsOffset, 0xff, *pattern.tcp_flags);
  require_field(kXdpTcpWindowOffset, pattern.tcp_window);
  return rule;
}

XdpPrefixList compile_prefixes(const std::vector<Prefix>& prefixes) {
  XdpPrefixList list{.count = prefixes.size()};
  std::ranges::transform(prefixes, list.prefixes, compile_prefix);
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

XdpRuleDetails compile_details(const TrafficFilter& filter, uint16_t vlan_id) {
  const HeaderPattern& pattern = filter.pattern;
  const FieldRange ttls = pattern.ttls.value_or(FieldRange{0, UINT8_MAX});
  return {.vlan_id = vlan_id,
          .min_ttl = static_cast<uint8_t>(ttls.min),
          .max_ttl = static_cast<uint8_t>(ttls.max),
          .has_source_conditions = (!pattern.sources.empty() && !is_source_keyed(filter)) ||
                                   !pattern.excluded_sources.empty(),
          .has_range_conditions = !pattern.excluded_protocols.empty() ||
                                  !pattern.source_ports.empty() ||
                                  !pattern.destination_ports.empty(),
          .sources = compile_prefixes(pattern.sources),
          .excluded_sources = compile_prefixes(pattern.excluded_sources),
          .protocols = compile_protocols(pattern.excluded_protocols),
          .source_ports = compile_ranges(pattern.source_ports),
          .destination_ports = compile_ranges(pattern.destination_ports)};
}

uint8_t compile_flags(const Rule& rule, const XdpRuleDetails& details) {
  const TrafficFilter& filter = rule.match.filter;
  const std::array<std::pair<XdpRuleFlag, bool>, 7> conditions = {{
      {kXdpRequiresFragment, get_vector_definition(filter.vector, false).requires_fragment ||
                                 filter.pattern.is_fragment == true},
      {kXdpExcludesFragments, filter.pattern.is_fragment == false},
      {kXdpHasDetailedConditions, details.vlan_id != 0 || filter.pattern.ttls ||
                                      details.has_source_conditions ||
                                      details.has_range_conditions || !rule.source_macs.empty()},
      {kXdpIsCountOnly, rule.match.is_count_only},
      {kXdpHasRetransmittedClass, rule.classes && rule.classes->retransmitted_rate.pps > 0},
      {kXdpHasVerifiedClass, rule.classes && rule.classes->verified_rate.pps > 0},
      {kXdpHasPathMtuLimit, has_path_mtu_limit(filter)},
  }};
  uint8_t flags = 0;
  for (const auto& [flag, is_set] : conditions) flags |= is_set ? flag : 0;
  return flags;
}

// A changed rate starts with a full bucket.
void write_bucket(XdpBucket& bucket, __s64& ready_tick, PacketRate rate,
                  double (*get_burst_size)(PacketRate)) {
  const auto ticks_per_packet = static_cast<uint64_t>(
      rate.pps > 0 ? std::round(kTicksPerSecond / std::clamp(rate, kMinRuleRate, kMaxRuleRate).pps)
                   : 0);
  if (ticks_per_packet == bucket.ticks_per_packet) return;
  publish_word(bucket.batch_ticks, ticks_per_packet <= kBatchTicks / 2 ? kBatchTicks : 0);
  publish_word(bucket.burst_ticks, uint64_t(get_burst_size(rate) - 1) * ticks_per_packet);
  publish_word(bucket.ticks_per_packet, ticks_per_packet);
  publish_word(ready_tick, INT64_MIN);
}

void write_buckets(XdpRule& target, XdpRuleDetails& details, const Rule& rule) {
  const auto write_rate = [&](XdpBucketIndex index, PacketRate rate, auto get_burst_size) {
    XdpBucket& bucket = details.buckets[index];
    write_bucket(bucket, index == kXdpGeneralBucket ? target.general_ready_tick : bucket.ready_tick,
                 rate, get_burst_size);
  };
  // A class that is turned off keeps its last rate, because packets may still be on their way to
  // it.
  if (rule.classes && rule.classes->retransmitted_rate.pps > 0)
    write_rate(kXdpRetransmittedBucket, rule.classes->retransmitted_rate, get_class_burst_size);
  if (rule.classes && rule.classes->verified_rate.pps > 0)
    write_rate(kXdpVerifiedBucket, rule.classes->verified_rate, get_class_burst_size);
  const PacketRate unit_rate{rule.bit_rate.value_or(BitRate{}).bps / kBitsPerByte /
                             (1 << kXdpByteShift)};
  write_rate(kXdpPathMtuBucket, rule.rate, get_rule_burst_size);
  write_rate(kXdpPathMtuByteBucket, unit_rate, get_rule_burst_size);
  write_rate(kXdpGeneralBucket, rule.rate, get_rule_burst_size);
  write_rate(kXdpGeneralByteBucket, unit_rate, get_rule_burst_size);
}

// Meanwhile, a packet finds only addresses of the previous list and of this one.
void write_source_macs(XdpRuleDetails& target, const std::vector<MacAddress>& macs) {
  for (size_t index = 0; index < macs.size(); ++index) {
    uint64_t word = 0;
    std::memcpy(&word, macs[index].data(), macs[index].size());
    publish_word(target.source_macs[index], word);
  }
  publish_word(target.source_mac_count, macs.size());
}

void fill_verified_set(XdpVerifiedSet& set, std::span<const Prefix> networks) {
  set.filter = {};
  std::ranges::fill(set.networks, INT64_MAX);
  for (size_t index = 0; const Prefix& prefix : networks) {
    const uint64_t network = load_big_u64(prefix.address.bytes.data()) >> (64 - prefix.length);
    const uint64_t hash = hash_xdp_network(network);
    set.filter.words[get_xdp_filter_index(hash)] |= get_xdp_filter_mask(hash);
    set.networks[index++] = network;
  }
  std::sort(set.networks, set.networks + networks.size());
}

}  // namespace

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

XdpRuleTable::XdpRuleTable(const XdpProgram& program)
    : program_(program),
      free_slots_(program.get_rules().size()),
      free_set_indexes_(program.get_verified_sets().size()) {
  std::iota(free_slots_.begin(), free_slots_.end(), 0);
  std::iota(free_set_indexes_.begin(), free_set_indexes_.end(), 0);
  auto& hash_keys = program.get_index().hash_keys;
  randombytes_buf(hash_keys, sizeof(hash_keys));
  for (auto& key : hash_keys) key |= 1;
}

Result<uint32_t> XdpRuleTable::choose_slot(const RuleMatch& match) const {
  if (const auto entry = entries_.find(match); entry != entries_.end()) return entry->second.slot;
  if (!free_slots_.empty()) return free_slots_.front();
  return make_error(ErrorCode::kBusy, "all {} XDP rule slots are in use", entries_.size());
}

Result<> XdpRuleTable::set_rule(const Rule& rule, uint32_t slot, uint32_t interface_index,
                                uint16_t vlan_id) {
  XdpRule& target = program_.get_rules()[slot];
  XdpRuleDetails& details = program_.get_rule_details()[slot];
  const auto [position, is_new] = entries_.try_emplace(rule.match);
  Entry& entry = position->second;
  if (is_new) {
    free_slots_.erase(std::ranges::find(free_slots_, slot));
    target = compile_rule(rule.match);
    details = compile_details(rule.match.filter, vlan_id);
    entry = {.rule = {.match = rule.match},
             .slot = slot,
             .condition_count = count_conditions(rule.match.filter)};
    link_rule(entry, interface_index);
  } else if (entry.interface_index != interface_index) {
    unlink_rule(entry);
    link_rule(entry, interface_index);
  }
  BIFROST_TRY(write_verified_set(entry, rule));
  write_source_macs(details, rule.source_macs);
  write_buckets(target, details, rule);
  publish_word(target.flags, compile_flags(rule, details));
  publish_word(target.expiry_ns, std::max(rule.expiry, TimePoint{}).time_since_epoch().count());
  entry.rule = rule;
  return {};
}

Result<> XdpRuleTable::write_verified_set(Entry& entry, const Rule& rule) {
  const auto get_sources = [](const Rule& owner) {
    return owner.classes ? std::span(owner.classes->verified_sources) : std::span<const Prefix>();
  };
  const std::span<const Prefix> sources = get_sources(rule);
  if (std::ranges::equal(sources, get_sources(entry.rule))) return {};
  std::optional<uint32_t> set_index;
  if (!sources.empty()) {
    if (free_set_indexes_.empty()) {
      return make_error(ErrorCode::kBusy, "more than max_rules rules have verified sources");
    }
    set_index = free_set_indexes_.front();
    free_set_indexes_.pop_front();
    fill_verified_set(program_.get_verified_sets()[*set_index], sources);
  }
  publish_word(program_.get_rules()[entry.slot].verified_set_index, set_index.value_or(UINT16_MAX));
  if (entry.verified_set_index) free_set_indexes_.push_back(*entry.verified_set_index);
  entry.verified_set_index = set_index;
  return {};
}

void XdpRuleTable::remove_rule(const RuleMatch& match) {
  const auto node = entries_.extract(match);
  if (!node) return;
  const Entry& entry = node.mapped();
  publish_word(program_.get_rules()[entry.slot].expiry_ns, 0);
  unlink_rule(entry);
  free_slots_.push_back(entry.slot);
  if (entry.verified_set_index) free_set_indexes_.push_back(*entry.verified_set_index);
}

void XdpRuleTable::link_rule(Entry& entry, uint32_t interface_index) {
  XdpRule& rule = program_.get_rules()[entry.slot];
  publish_word(rule.interface_index, entry.interface_index = interface_index);
  entry.key_hash =
      hash_xdp_key(program_.get_index().hash_keys, rule.address, interface_index, rule.tuple);
  const uint32_t chain_index = get_xdp_chain_index(entry.key_hash);
  std::vector<const Entry*>& chain = chains_[chain_index];
  chain.insert(std::ranges::lower_bound(chain, entry.condition_count, std::greater(),
                                        &Entry::condition_count),
               &entry);
  write_chain(chain_index);
  write_filter_word(entry.key_hash);
  const uint32_t tuple = get_tuple(entry.rule.match);
  if (tuple_rule_counts_[tuple]++ > 0) return;
  const TrafficFilter& filter = entry.rule.match.filter;
  XdpTuple& target = program_.get_index().tuples[tuple];
  std::ranges::copy(compile_prefix(get_owned_prefix(filter)).mask, target.mask);
  target.uses_source = is_source_keyed(filter) ? 1 : 0;
  write_tuple_list(tuple);
}

void XdpRuleTable::unlink_rule(const Entry& entry) {
  const uint32_t chain_index = get_xdp_chain_index(entry.key_hash);
  std::erase(chains_[chain_index], &entry);
  write_chain(chain_index);
  write_filter_word(entry.key_hash);
  const uint32_t tuple = get_tuple(entry.rule.match);
  if (--tuple_rule_counts_[tuple] > 0) return;
  tuple_rule_counts_.erase(tuple);
  write_tuple_list(tuple);
}

void XdpRuleTable::write_chain(uint32_t chain_index) {
  uint16_t link = 0;
  for (const Entry* entry : chains_[chain_index] | std::views::reverse) {
    publish_word(program_.get_rules()[entry->slot].next_link, std::exchange(link, entry->slot + 1));
  }
  publish_word(program_.get_index().chains[chain_index], link);
}

// The chains of one word are consecutive.
void XdpRuleTable::write_filter_word(uint64_t key_hash) {
  constexpr int kShift = kXdpChainOrder - kXdpFilterOrder;
  const uint32_t word_index = get_xdp_filter_index(key_hash);
  uint64_t word = 0;
  for (auto chain = chains_.lower_bound(word_index << kShift);
       chain != chains_.end() && chain->first >> kShift == word_index; ++chain) {
    for (const Entry* entry : chain->second) word |= get_xdp_filter_mask(entry->key_hash);
  }
  publish_word(program_.get_index().filter.words[word_index], word);
}

void XdpRuleTable::write_tuple_list(uint32_t tuple) {
  const auto get_list_index = [](uint32_t number) { return (number - 1) / kXdpMaxTupleListLength; };
  const uint32_t list_index = get_list_index(tuple);
  XdpIndex& index = program_.get_index();
  uint32_t next_tuple = 0;
  for (const uint32_t number : tuple_rule_counts_ | std::views::keys | std::views::reverse) {
    if (get_list_index(number) == list_index)
      publish_word(index.tuples[number].next_tuple, std::exchange(next_tuple, number));
  }
  publish_word(index.first_tuples[list_index / 2][list_index % 2], next_tuple);
}

}  // namespace bifrost
