// Finds the prefixes that contain a packet's destination, fast enough to run on every packet.
#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "packet/digest_input.h"
#include "probe/packet_columns.h"

namespace bifrost {

// An address as an integer. IPv4 addresses occupy ::ffff:0:0/96.
using AddressKey = __uint128_t;
inline constexpr AddressKey kIpv4KeyBase = AddressKey{0xffff} << 32;

inline AddressKey load_address_key(const uint8_t* bytes, bool is_ipv6) {
  return is_ipv6 ? AddressKey{load_big_u64(bytes)} << 64 | load_big_u64(bytes + 8)
                 : kIpv4KeyBase | load_big_u32(bytes);
}

inline void store_address_key(uint8_t* bytes, AddressKey key) {
  store_big_u64(bytes, uint64_t(key >> 64));
  store_big_u64(bytes + 8, uint64_t(key));
}

inline AddressKey get_destination_key(const DigestInput& input) {
  return input.is_ipv6()
             ? load_address_key(&input.bytes[DigestInput::kIpv6DestinationOffset], true)
             : load_address_key(&input.bytes[DigestInput::kIpv4DestinationOffset], false);
}

inline AddressKey get_source_key(const DigestInput& input) {
  return input.is_ipv6() ? load_address_key(&input.bytes[DigestInput::kIpv6SourceOffset], true)
                         : load_address_key(&input.bytes[DigestInput::kIpv4SourceOffset], false);
}

inline bool is_ipv6_key(AddressKey key) {
  return key >> 32 != kIpv4KeyBase >> 32;
}

IpAddress to_address(AddressKey key);

struct AddressRange {
  AddressKey first = 0;
  AddressKey last = 0;

  bool contains(const AddressRange& other) const {
    return first <= other.first && other.last <= last;
  }
  auto operator<=>(const AddressRange&) const = default;
};

AddressRange to_address_range(const Prefix& prefix);
std::vector<AddressRange> to_address_ranges(std::span<const Prefix> prefixes);
// Returns the /24 or /48 of `address`.
AddressRange get_subnet_range(AddressKey address);

std::string encode_address_range(const AddressRange& range);
Result<AddressRange> decode_address_range(const std::string& bytes);

// Immutable, so threads may share it.
class PrefixIndex {
 public:
  explicit PrefixIndex(std::vector<AddressRange> ranges);
  explicit PrefixIndex(std::span<const Prefix> prefixes = {})
      : PrefixIndex(to_address_ranges(prefixes)) {}

  std::span<const AddressRange> get_ranges() const { return ranges_; }

  // Passes every destination that may_contain() passes, and more if the prefixes are scattered.
  const SubnetFilter& get_subnet_filter() const { return subnet_filter_; }
  // One bit test that excludes most other destinations.
  bool may_contain(const DigestInput& input) const {
    return subnets_[input.get_destination_subnet_key() % kSubnetCount];
  }
  bool may_contain(AddressKey address) const {
    return subnets_[size_t(address >> (is_ipv6_key(address) ? 80 : 8)) % kSubnetCount];
  }
  // Returns those of `inputs` that pass may_contain(). Requires that they passed the SubnetFilter.
  InputBits refine_selection(const PacketBatch& batch, const InputBits& inputs) const {
    if (is_subnet_filter_exact_) return inputs;
    return select_inputs(inputs, [&](size_t index) { return may_contain(batch.inputs[index]); });
  }

  // Returns the indexes of all prefixes that contain `address`.
  std::span<const uint32_t> find_prefixes(AddressKey address) const;
  bool contains(AddressKey address) const {
    return is_ipv6_key(address) ? !find_prefixes(address).empty()
                                : ipv4_addresses_.contains(uint32_t(address));
  }
  const Ipv4RangeSet& get_ipv4_addresses() const { return ipv4_addresses_; }

 private:
  static constexpr size_t kSubnetCount = 1 << 16;

  size_t find_interval(AddressKey address) const;

  std::vector<AddressRange> ranges_;
  std::bitset<kSubnetCount> subnets_;  // By the last 16 bits of the /24 or /48.
  SubnetFilter subnet_filter_;
  bool is_subnet_filter_exact_ = false;
  Ipv4RangeSet ipv4_addresses_;
  // The prefixes' ends divide the address space into intervals. Interval i is contained in the
  // prefixes prefix_indexes_[offsets_[i]] up to prefix_indexes_[offsets_[i + 1]].
  std::vector<AddressKey> interval_starts_;
  std::vector<uint32_t> offsets_;
  std::vector<uint32_t> prefix_indexes_;
};

// The result's ranges are sorted and distinct.
std::shared_ptr<const PrefixIndex> make_prefix_set(std::vector<AddressRange> ranges);

}  // namespace bifrost
