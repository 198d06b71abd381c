#include "probe/prefix_index.h"

#include <algorithm>
#include <numeric>

namespace bifrost {

IpAddress to_address(AddressKey key) {
  IpAddress address{.is_ipv6 = is_ipv6_key(key)};
  if (address.is_ipv6) {
    store_address_key(address.bytes.data(), key);
  } else {
    store_big_u32(&address.bytes[0], uint32_t(key));
  }
  return address;
}

AddressRange to_address_range(const Prefix& prefix) {
  const AddressKey first = load_address_key(prefix.address.bytes.data(), prefix.address.is_ipv6);
  const int host_bit_count = prefix.address.get_bit_count() - prefix.length;
  return {first, host_bit_count == 0 ? first : first | ~AddressKey{0} >> (128 - host_bit_count)};
}

std::vector<AddressRange> to_address_ranges(std::span<const Prefix> prefixes) {
  std::vector<AddressRange> ranges(prefixes.size());
  std::ranges::transform(prefixes, ranges.begin(), to_address_range);
  return ranges;
}

AddressRange get_subnet_range(AddressKey address) {
  const AddressKey host_mask = (AddressKey{1} << (is_ipv6_key(address) ? 80 : 8)) - 1;
  return {address & ~host_mask, address | host_mask};
}

std::string encode_address_range(const AddressRange& range) {
  std::array<uint8_t, 2 * sizeof(AddressKey)> bytes{};
  store_address_key(&bytes[0], range.first);
  store_address_key(&bytes[sizeof(AddressKey)], range.last);
  return std::string(to_string_view(bytes));
}

Result<AddressRange> decode_address_range(const std::string& bytes) {
  if (bytes.size() == 2 * sizeof(AddressKey)) {
    const uint8_t* data = to_byte_span(bytes).data();
    const AddressRange range{load_address_key(data, true),
                             load_address_key(data + sizeof(AddressKey), true)};
    if (range.first <= range.last) return range;
  }
  return make_error(ErrorCode::kCorrupt, "an address range of {} bytes is invalid", bytes.size());
}

std::shared_ptr<const PrefixIndex> make_prefix_set(std::vector<AddressRange> ranges) {
  std::ranges::sort(ranges);
  ranges.erase(std::ranges::unique(ranges).begin(), ranges.end());
  return std::make_shared<PrefixIndex>(std::move(ranges));
}

PrefixIndex::PrefixIndex(std::vector<AddressRange> ranges)
    : ranges_(std::move(ranges)), interval_starts_{0} {
  std::vector<Ipv4RangeSet::Range> ipv4_ranges;
  std::vector<std::pair<size_t, size_t>> subnet_ranges;  // The first and last, before wrapping.
  for (const AddressRange& range : ranges_) {
    const AddressRange ipv4{std::max(range.first, kIpv4KeyBase),
                            std::min(range.last, kIpv4KeyBase | UINT32_MAX)};
    if (ipv4.first <= ipv4.last) ipv4_ranges.push_back({uint32_t(ipv4.first), uint32_t(ipv4.last)});
    interval_starts_.push_back(range.first);
    interval_starts_.push_back(range.last + 1);  // Wraps to 0 at the end of the address space.
    const int shift = is_ipv6_key(range.first) ? 80 : 8;
    const auto last_offset =
        std::min<AddressKey>((range.last - range.first) >> shift, kSubnetCount - 1);
    const auto first_subnet = size_t((range.first >> shift) % kSubnetCount);
    subnet_ranges.emplace_back(first_subnet, first_subnet + size_t(last_offset));
  }
  // Visits each subnet at most twice, however many short prefixes there are.
  std::ranges::sort(subnet_ranges);
  for (size_t next = 0; const auto& [first, last] : subnet_ranges) {
    for (next = std::max(next, first); next <= last; ++next) {
      const size_t subnet = next % kSubnetCount;
      subnets_[subnet] = true;
      subnet_filter_.high_bytes.insert(subnet >> 8);
      subnet_filter_.low_bytes.insert(subnet);
    }
  }
  ipv4_addresses_ = Ipv4RangeSet(std::move(ipv4_ranges));
  is_subnet_filter_exact_ =
      subnets_.count() == subnet_filter_.high_bytes.size() * subnet_filter_.low_bytes.size();
  std::ranges::sort(interval_starts_);
  interval_starts_.erase(std::ranges::unique(interval_starts_).begin(), interval_starts_.end());

  std::vector<std::pair<size_t, uint32_t>> memberships;  // Interval index and prefix index.
  for (uint32_t index = 0; index < ranges_.size(); ++index) {
    const AddressRange& range = ranges_[index];
    const size_t last_interval = find_interval(range.last);
    for (size_t interval = find_interval(range.first); interval <= last_interval; ++interval) {
      memberships.emplace_back(interval, index);
    }
  }
  std::ranges::sort(memberships);
  offsets_.resize(interval_starts_.size() + 1);
  for (const auto& [interval, index] : memberships) {
    ++offsets_[interval + 1];
    prefix_indexes_.push_back(index);
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
}

std::span<const uint32_t> PrefixIndex::find_prefixes(AddressKey address) const {
  const size_t interval = find_interval(address);
  return std::span(prefix_indexes_)
      .subspan(offsets_[interval], offsets_[interval + 1] - offsets_[interval]);
}

size_t PrefixIndex::find_interval(AddressKey address) const {
  return std::ranges::upper_bound(interval_starts_, address) - interval_starts_.begin() - 1;
}

}  // namespace bifrost
