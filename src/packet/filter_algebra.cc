#include "packet/filter_algebra.h"

#include <algorithm>

namespace bifrost {
namespace {

using AddressNumber = unsigned __int128;

enum FragmentKind : uint8_t { kWholePacket = 1, kFirstFragment = 2, kLaterFragment = 4 };

constexpr FieldRange kAnyU16{0, UINT16_MAX};
constexpr FieldRange kAnyU8{0, UINT8_MAX};

// The values whose bits under `mask` equal `value`.
struct BitCondition {
  uint16_t mask = 0;
  uint16_t value = 0;

  bool contains(BitCondition other) const { return (mask & ~other.mask) == 0 && intersects(other); }
  bool intersects(BitCondition other) const {
    return ((value ^ other.value) & mask & other.mask) == 0;
  }
};

// A filter without its destination, as a product of one set per field. A condition on a transport
// field also restricts the protocol, the length and the fragment kinds to packets that have that
// field, so the sets can be compared one by one.
struct FieldSets {
  ValueSet<AddressNumber> sources;
  FieldSet protocols{kAnyU8};
  FieldSet lengths{kAnyU16};
  FieldSet ttls{kAnyU8};
  FieldSet source_ports{kAnyU16};
  FieldSet destination_ports{kAnyU16};
  BitCondition tcp_flags;
  BitCondition tcp_window;
  uint8_t fragment_kinds = kWholePacket | kFirstFragment | kLaterFragment;
};

constexpr std::array kRangeFields = {&FieldSets::protocols, &FieldSets::lengths, &FieldSets::ttls,
                                     &FieldSets::source_ports, &FieldSets::destination_ports};

// An IPv4 address takes the high bits, so that both families span the whole type.
ValueSet<AddressNumber> to_number_ranges(const std::vector<Prefix>& prefixes) {
  ValueSet<AddressNumber> ranges;
  for (const auto& [address, length] : prefixes) {
    const AddressNumber first =
        AddressNumber{load_big_u64(&address.bytes[0])} << 64 | load_big_u64(&address.bytes[8]);
    ranges.push_back({first, length == 128 ? first : first | ~AddressNumber{0} >> length});
  }
  return normalize_ranges(std::move(ranges));
}

void restrict_field(FieldSet& values, const FieldSet& allowed) {
  if (!allowed.empty()) values = intersect_ranges(values, allowed);
}

void restrict_field(FieldSet& values, std::optional<FieldRange> allowed) {
  if (allowed) restrict_field(values, FieldSet{*allowed});
}

void restrict_field(FieldSet& values, std::optional<uint16_t> allowed) {
  if (allowed) restrict_field(values, FieldSet{{*allowed, *allowed}});
}

FieldSets build_field_sets(const TrafficFilter& filter) {
  const HeaderPattern& pattern = filter.pattern;
  const VectorDefinition vector =
      get_vector_definition(filter.vector, filter.destination.address.is_ipv6);
  FieldSets sets{.sources = complement_ranges(to_number_ranges(pattern.excluded_sources))};
  if (!pattern.sources.empty()) {
    sets.sources = intersect_ranges(sets.sources, to_number_ranges(pattern.sources));
  }
  restrict_field(sets.protocols, get_protocol(filter));
  for (const uint8_t protocol : pattern.excluded_protocols) {
    restrict_field(sets.protocols, complement_ranges(FieldSet{{protocol, protocol}}));
  }
  restrict_field(sets.lengths, filter.upper_layer_length);
  restrict_field(sets.lengths, pattern.upper_layer_lengths);
  restrict_field(sets.ttls, pattern.ttls);
  restrict_field(sets.source_ports, vector.source_port);
  restrict_field(sets.source_ports, filter.source_port);
  restrict_field(sets.source_ports, pattern.source_ports);
  restrict_field(sets.destination_ports, filter.destination_port);
  restrict_field(sets.destination_ports, pattern.destination_ports);
  sets.tcp_flags = {vector.tcp_flags_mask, vector.tcp_flags_value};
  if (pattern.tcp_flags) {
    const BitCondition flags{UINT8_MAX, *pattern.tcp_flags};
    if (!flags.intersects(sets.tcp_flags)) sets.protocols.clear();
    sets.tcp_flags = flags;
  }
  if (pattern.tcp_window) sets.tcp_window = {UINT16_MAX, *pattern.tcp_window};

  if (const uint16_t header_size = get_required_header_size(filter); header_size > 0) {
    restrict_field(sets.lengths, FieldSet{{header_size, UINT16_MAX}});
    sets.fragment_kinds &= ~kLaterFragment;
  }
  if (vector.requires_fragment || pattern.is_fragment == true) sets.fragment_kinds &= ~kWholePacket;
  if (pattern.is_fragment == false) sets.fragment_kinds &= kWholePacket;
  return sets;
}

bool have_common_packet(const FieldSets& first, const FieldSets& second) {
  return (first.fragment_kinds & second.fragment_kinds) != 0 &&
         first.tcp_flags.intersects(second.tcp_flags) &&
         first.tcp_window.intersects(second.tcp_window) &&
         !intersect_ranges(first.sources, second.sources).empty() &&
         std::ranges::none_of(kRangeFields, [&](auto field) {
           return intersect_ranges(first.*field, second.*field).empty();
         });
}

// The functions below combine the conditions of two filters that intersect.
template <typename Value>
void add_condition(std::optional<Value>& value, const std::optional<Value>& other) {
  if (!value) value = other;
}

void add_condition(std::optional<FieldRange>& range, const std::optional<FieldRange>& other) {
  if (other) range = range ? intersect_ranges<uint16_t>({*range}, {*other}).front() : other;
}

void add_condition(FieldSet& values, const FieldSet& other) {
  if (!other.empty()) values = values.empty() ? other : intersect_ranges(values, other);
}

std::vector<Prefix> intersect_sources(const std::vector<Prefix>& first,
                                      const std::vector<Prefix>& second) {
  if (first.empty() || second.empty()) return first.empty() ? second : first;
  std::vector<Prefix> common;
  for (const Prefix& left : first) {
    for (const Prefix& right : second) {
      if (left.overlaps(right)) common.push_back(left.contains(right) ? right : left);
    }
  }
  return normalize_prefixes(std::move(common));
}

void add_pattern(HeaderPattern& pattern, const HeaderPattern& other) {
  pattern.sources = intersect_sources(pattern.sources, other.sources);
  std::ranges::copy(other.excluded_sources, std::back_inserter(pattern.excluded_sources));
  pattern.excluded_sources = normalize_prefixes(std::move(pattern.excluded_sources));
  std::vector<uint8_t> excluded_protocols;
  std::ranges::set_union(pattern.excluded_protocols, other.excluded_protocols,
                         std::back_inserter(excluded_protocols));
  pattern.excluded_protocols = std::move(excluded_protocols);
  add_condition(pattern.protocol, other.protocol);
  add_condition(pattern.upper_layer_lengths, other.upper_layer_lengths);
  add_condition(pattern.tcp_flags, other.tcp_flags);
  add_condition(pattern.tcp_window, other.tcp_window);
  add_condition(pattern.ttls, other.ttls);
  add_condition(pattern.source_ports, other.source_ports);
  add_condition(pattern.destination_ports, other.destination_ports);
  add_condition(pattern.is_fragment, other.is_fragment);
}

// Of two vectors that intersect, the one with the higher rank implies the other or lacks only its
// condition on fragments.
int get_vector_rank(Vector vector) {
  if (vector == wire::VECTOR_ANY) return 0;
  if (vector == wire::VECTOR_FRAGMENT) return 1;
  return vector == wire::VECTOR_UDP ? 2 : 3;
}

}  // namespace

bool contains(const TrafficFilter& outer, const TrafficFilter& inner) {
  if (!outer.destination.contains(inner.destination)) return false;
  const FieldSets wide = build_field_sets(outer);
  const FieldSets narrow = build_field_sets(inner);
  const bool contains_each_field =
      (narrow.fragment_kinds & ~wide.fragment_kinds) == 0 &&
      wide.tcp_flags.contains(narrow.tcp_flags) && wide.tcp_window.contains(narrow.tcp_window) &&
      contains_ranges(wide.sources, narrow.sources) &&
      std::ranges::all_of(kRangeFields,
                          [&](auto field) { return contains_ranges(wide.*field, narrow.*field); });
  return contains_each_field || !have_common_packet(narrow, narrow);
}

bool intersects(const TrafficFilter& first, const TrafficFilter& second) {
  return first.destination.overlaps(second.destination) &&
         have_common_packet(build_field_sets(first), build_field_sets(second));
}

bool intersects_as_wider(const TrafficFilter& wider, const TrafficFilter& other) {
  const bool is_udp_part =
      other.vector == wire::VECTOR_DNS_RESPONSE || other.vector == wire::VECTOR_FRAGMENT;
  const bool is_on_branch =
      wider.vector == wire::VECTOR_ANY
          ? !wider.pattern.protocol || (other.vector == wire::VECTOR_ANY && other.pattern.protocol)
          : wider.vector == other.vector || (wider.vector == wire::VECTOR_UDP && is_udp_part);
  return is_on_branch && intersects(wider, other);
}

bool covers_target(const TrafficFilter& outer, const TrafficFilter& inner) {
  if ((outer.vector != wire::VECTOR_ANY && outer.vector != inner.vector) ||
      !outer.destination.contains(inner.destination)) {
    return false;
  }
  // Grouping compares every pair of nested targets, and most have no further condition.
  return outer == TrafficFilter{outer.destination, outer.vector} || contains(outer, inner);
}

bool overlaps_target(const TrafficFilter& first, const TrafficFilter& second) {
  return (first.vector == second.vector || first.vector == wire::VECTOR_ANY ||
          second.vector == wire::VECTOR_ANY) &&
         intersects(first, second);
}

std::optional<TrafficFilter> intersect(const TrafficFilter& first, const TrafficFilter& second) {
  if (!intersects(first, second)) return std::nullopt;
  const bool is_first_narrower = get_vector_rank(first.vector) >= get_vector_rank(second.vector);
  TrafficFilter common = is_first_narrower ? first : second;
  const TrafficFilter& other = is_first_narrower ? second : first;
  if (common.destination.contains(other.destination)) common.destination = other.destination;
  add_condition(common.source_port, other.source_port);
  add_condition(common.destination_port, other.destination_port);
  add_condition(common.upper_layer_length, other.upper_layer_length);
  HeaderPattern& pattern = common.pattern;
  add_pattern(pattern, other.pattern);
  if (other.vector == wire::VECTOR_FRAGMENT) pattern.is_fragment = true;
  if (common.vector == wire::VECTOR_FRAGMENT) pattern.is_fragment.reset();
  if (get_vector_definition(common.vector, false).protocol) pattern.protocol.reset();
  if (get_protocol(common)) pattern.excluded_protocols.clear();
  return common;
}

}  // namespace bifrost
