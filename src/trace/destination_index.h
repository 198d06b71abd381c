// Most links carry nothing toward a given victim. A manager caches each probe's destination
// summaries, and skips a lookup when they prove that it would find nothing.
#pragma once

#include <bitset>
#include <optional>
#include <vector>

#include "common/transport.h"
#include "digest/coverage.h"
#include "digest/destination_summary.h"

namespace bifrost {

// What a query can observe at a probe.
struct QueryScope {
  // Both are increasing.
  std::optional<std::vector<DestinationSlot>> slots;  // Absent: too many to enumerate.
  std::vector<DestinationSlot> network_slots;
  // The first and second slot of each destination. Empty: they are not known for all of them.
  std::vector<std::pair<DestinationSlot, DestinationSlot>> slot_pairs;
  // The samples' windows, which end no later than the reference time.
  TimePoint start;
  TimePoint end;
  TimePoint traffic_start;     // Traffic since this time matters too, for a watch's rates.
  Duration max_summary_age{};  // Summaries that end this long before `end` suffice.
  bool ignores_gaps = false;   // The caller reports them. See DestinationIndex::list_gaps().
};

// `query` is valid. Returns nullopt if it watches too many addresses for a summary to exclude.
// `has_leases` is false if the origin has no lease for the watched prefix at this member.
std::optional<QueryScope> get_query_scope(const wire::Query& query, const TimeEstimate& reference,
                                          bool has_leases = true);

// One probe's summaries for one contiguous interval.
class DestinationIndex {
 public:
  // About 30 s of the fullest summaries. The oldest buckets are evicted first.
  static constexpr size_t kMaxSizeBytes = 1 << 20;

  enum class Verdict {
    kAbsent,     // The probe recorded the whole scope and saw none of its destinations.
    kPossible,   // It saw one, or has a gap.
    kUncovered,  // Neither so far, but the index does not cover the whole scope.
  };

  Verdict check_scope(const QueryScope& scope) const;
  // Of both directions, widened as in wire::SummaryResponse.
  std::vector<CoverageGap> list_gaps(const QueryScope& scope) const;

  TimePoint get_covered_end() const { return covered_end_; }
  // Returns where a summary must start for the index to cover everything from `start`.
  TimePoint get_missing_start(TimePoint start) const;

  // `summary` answers a request for [start, reference].
  void add_summary(const wire::SummaryResponse& summary, TimePoint start, TimePoint reference);

 private:
  struct Bucket {
    uint64_t id = 0;
    TimePoint start;
    TimePoint end;
    // Absent: any slot.
    std::optional<DestinationSummary> destinations;
    std::optional<DestinationSummary> networks;
    bool has_second_slots = false;

    bool may_contain(const QueryScope& scope) const;
    size_t get_size_bytes() const;
  };

  bool has_traffic(const QueryScope& scope) const;
  void add_to_union(const Bucket& bucket);
  TimePoint find_eviction_time();

  TimePoint covered_start_ = TimePoint::min();
  TimePoint covered_end_ = TimePoint::min();
  std::vector<Bucket> buckets_;
  // A superset of the buckets' slots, which spares most queries the scan of the buckets.
  std::bitset<kDestinationSlotCount> slot_union_;
  TimePoint single_slot_end_ = TimePoint::min();  // Of the buckets without second slots.
  size_t removed_bucket_count_ = 0;               // Since `slot_union_` was last rebuilt.
  Coverage coverage_;
};

}  // namespace bifrost
