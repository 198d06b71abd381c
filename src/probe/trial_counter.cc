#include "probe/trial_counter.h"

#include <algorithm>
#include <map>

#include "common/protocol_limits.h"
#include "packet/byte_order.h"

namespace bifrost {

namespace {

int get_slot_prefix_length(const IpAddress& address) {
  return address.is_ipv6 ? 48 : 24;
}

size_t compute_slot(const IpAddress& address) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  static_assert(TrialDestinations::kSlotCount == 1 << 8);
  return (load_big_u64(address.bytes.data()) >> (64 - get_slot_prefix_length(address))) *
             kMultiplier >>
         56;
}

AddressRange get_family_range(const IpAddress& address) {
  return to_address_range(make_prefix(address, 0));
}

// Returns the longest protected prefix that contains `address`.
AddressRange find_protected_range(const IpAddress& address, const PrefixIndex& protected_prefixes) {
  AddressRange longest = get_family_range(address);
  for (const uint32_t index :
       protected_prefixes.find_prefixes(load_address_key(address.bytes.data(), address.is_ipv6))) {
    const AddressRange& range = protected_prefixes.get_ranges()[index];
    if (longest.contains(range)) longest = range;
  }
  return longest;
}

}  // namespace

std::vector<TrialDestinations> group_trial_destinations(const SampleBatchView& samples,
                                                        const PrefixIndex& protected_prefixes) {
  const Prefix& common = samples.get_common_destination();
  if (common.length >= get_slot_prefix_length(common.address)) {
    TrialDestinations group{
        to_address_range(make_prefix(common.address, get_slot_prefix_length(common.address))),
        common,
        {},
        samples.size()};
    const AddressRange range = find_protected_range(common.address, protected_prefixes);
    if (range.contains(to_address_range(common))) group.protected_range = range;
    group.slots.set(compute_slot(common.address));
    return {group};
  }
  std::vector<TrialDestinations> groups;
  std::map<AddressRange, size_t> indexes;
  for (size_t index = 0; index < samples.size(); ++index) {
    const IpAddress address = samples.get_input(index).get_destination();
    const Prefix host{address, address.get_bit_count()};
    const auto [entry, is_new] =
        indexes.try_emplace(find_protected_range(address, protected_prefixes), groups.size());
    if (is_new) groups.push_back({entry->first, host});
    TrialDestinations& group = groups[entry->second];
    group.common_prefix = find_common_prefix(group.common_prefix, host);
    group.slots.set(compute_slot(address));
    ++group.sample_count;
  }
  return groups;
}

void TrialCounter::add_trials(const BucketInfo& bucket, const TrialDestinations& destinations,
                              size_t trial_count) {
  BucketTrials& trials = buckets_[bucket.id];
  trials.start = bucket.start;
  trials.end = bucket.end;
  auto& sums = trials.sums;
  AddressRange range = to_address_range(destinations.common_prefix);
  if (sums.size() >= kMaxPrefixesPerBucket && !sums.contains(range))
    range = destinations.protected_range;
  if (sums.size() >= kMaxProtectedPrefixesPerBucket && !sums.contains(range)) {
    range = get_family_range(destinations.common_prefix.address);
  }
  TrialSum& sum = sums[range];
  sum.expected_false_matches +=
      double(std::min(trial_count, destinations.sample_count)) * bucket.false_match_rate;
  sum.slots |= destinations.slots;
}

double TrialCounter::get_expected_false_matches(const Prefix& destination, TimePoint start,
                                                TimePoint end) const {
  const AddressRange range = to_address_range(destination);
  const bool spans_slots = destination.length < get_slot_prefix_length(destination.address);
  const size_t slot = compute_slot(destination.address);
  double total = 0;
  for (const auto& [id, trials] : buckets_) {
    if (trials.end < start || trials.start > end) continue;
    for (const auto& [tried, sum] : trials.sums) {
      if (tried.first <= range.last && range.first <= tried.last &&
          (spans_slots || sum.slots[slot])) {
        total += sum.expected_false_matches;
      }
    }
  }
  return total;
}

void TrialCounter::remove_expired_buckets(TimePoint now) {
  for (auto& [id, trials] : buckets_) {
    if (!trials.expiry) trials.expiry = now + kBucketLifetime + 5s;
  }
  buckets_.erase(std::remove_if(buckets_.begin(), buckets_.end(),
                                [&](const auto& entry) { return entry.second.expiry < now; }),
                 buckets_.end());
}

}  // namespace bifrost
