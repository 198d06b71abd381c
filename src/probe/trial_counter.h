// A false match repeats for as long as its bucket lives, so a requester could collect false matches
// with lookups and submit only those as evidence. The probe prevents that by counting every trial
// against every bucket of one direction, whoever asked (P2). Each approximation here overcounts.
#pragma once

#include <bitset>
#include <boost/container/flat_map.hpp>
#include <optional>

#include "digest/bucket_info.h"
#include "packet/sample_batch.h"
#include "probe/prefix_index.h"

namespace bifrost {

// The destinations of one lookup in one prefix of the roster. A member's prefixes may lie far
// apart, and their common prefix would charge its trials to the other members between them.
struct TrialDestinations {
  static constexpr size_t kSlotCount = 256;

  AddressRange protected_range;
  Prefix common_prefix;
  std::bitset<kSlotCount> slots;  // The hashes of their /24 or /48 prefixes.
  size_t sample_count = 0;
};

// Destinations outside `protected_prefixes` form one group, whose range is their address family.
std::vector<TrialDestinations> group_trial_destinations(const SampleBatchView& samples,
                                                        const PrefixIndex& protected_prefixes);

class TrialCounter {
 public:
  // Beyond the first count, a lookup is charged to its prefix of the roster, and beyond the second
  // to all addresses, in both cases only in its slots.
  static constexpr size_t kMaxPrefixesPerBucket = 1024;
  static constexpr size_t kMaxProtectedPrefixesPerBucket = 8192;

  // `trial_count` is that of the whole lookup.
  void add_trials(const BucketInfo& bucket, const TrialDestinations& destinations,
                  size_t trial_count);

  // Returns the sum of the false-match rates of the trials that may lie under `destination`, in the
  // buckets that overlap [start, end].
  double get_expected_false_matches(const Prefix& destination, TimePoint start,
                                    TimePoint end) const;

  // Call right after a rotation, when every bucket that has a trial is closed.
  void remove_expired_buckets(TimePoint now);

 private:
  struct TrialSum {
    double expected_false_matches = 0;
    std::bitset<TrialDestinations::kSlotCount> slots;
  };
  struct BucketTrials {
    TimePoint start;
    TimePoint end;  // As of the last trial.
    std::optional<TimePoint> expiry;
    boost::container::flat_map<AddressRange, TrialSum> sums;
  };

  // Flat, because every lookup with a watch scans them.
  boost::container::flat_map<uint64_t, BucketTrials> buckets_;  // By BucketInfo::id.
};

}  // namespace bifrost
