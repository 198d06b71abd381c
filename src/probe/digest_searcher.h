// Runs lookups against the digest store. A query can overtake its packet on the way to the probe,
// so a search waits until every packet that could match has been read. It also reads buckets from
// disk, counts its trials, and turns whatever is undecided at the timeout into a gap.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "probe/recorder_group.h"
#include "probe/search_batch.h"
#include "probe/search_queue.h"

namespace bifrost {

struct SearchRequest {
  std::shared_ptr<SearchBatch> batch;
  std::shared_ptr<SearchGroup> group;  // If null, the search never waits in the SearchQueue.
  Duration timeout{};
  std::vector<Direction> directions;
  bool waits_for_input = true;  // Needed for "not seen", but not for matches.
  // With no samples, still waits for input and reports gaps, as for a sample of age 0.
  bool is_summary = false;
};

struct DirectionSearchResult {
  Direction direction = wire::DIRECTION_IN;
  std::vector<BucketResult> buckets;
  // A sample without a match is unknown if its window overlaps one of these.
  std::vector<CoverageGap> gaps;
  std::vector<BucketResult> uncertain_buckets;  // As in DigestLookupResult.
  bool has_identical_matches = false;  // Most matches of a bucket are repeats of a few packets.
};

struct SearchResult {
  SampleBatchView samples;  // Their windows include the mirror delay.
  TimeEstimate reference;
  std::vector<DirectionSearchResult> directions;

  // The interval in which a sample of `age` is searched.
  TimePoint get_window_start(Duration age) const {
    return reference.time - age - samples.get_window_before() - reference.error;
  }
  TimePoint get_window_end(Duration age) const {
    return reference.time - age + samples.get_window_after() + reference.error;
  }
};

class DigestSearcher {
 public:
  static constexpr size_t kMaxPendingSearchCount = 4096;
  static constexpr size_t kMaxPendingSampleCount = 1 << 19;

  // Gets kBusy if the search has expired in the queue.
  using Callback = std::function<void(const Result<SearchResult>&)>;

  DigestSearcher(EventLoop& loop, DigestStore& store, RecorderGroup& recorders, SearchQueue& queue,
                 Duration max_mirror_delay)
      : loop_(loop),
        store_(store),
        recorders_(recorders),
        queue_(queue),
        max_mirror_delay_(max_mirror_delay) {}

  // On success, `on_done` runs once, by about the timeout and possibly during this call. Fails with
  // kBusy at the limits above.
  Result<> start_search(SearchRequest request, Callback on_done);

  // Returns the expected false matches of all searches so far under `destination`, in the evidence
  // window that ends at the newest sample of `search`, which must have samples.
  double get_window_false_matches(const SearchResult& search, Direction direction,
                                  const Prefix& destination) const;

  void set_protected_prefixes(std::shared_ptr<const PrefixIndex> prefixes) {
    protected_prefixes_ = std::move(prefixes);
  }

  // Call right after rotating both directions.
  void remove_expired_trials();

 private:
  struct Search {
    std::shared_ptr<SearchBatch> batch;
    std::shared_ptr<SearchGroup> group;
    std::optional<SearchResult> result;
    TimePoint required_input_time;  // Input up to here decides "not seen".
    TimePoint start_time;
    TimePoint deadline;
    std::array<std::vector<BucketInfo>, 2> unread_buckets;  // Indexed by Direction.
    int pending_read_count = 0;
    bool has_window = true;
    Timer timer;
    Callback on_done;
  };

  TimePoint get_required_input_time(const SearchResult& result) const;
  void submit_search(uint64_t search_id);
  void wait_for_input(uint64_t search_id);
  void search_buckets(uint64_t search_id);
  void search_direction(uint64_t search_id, DirectionSearchResult& result);
  void finish_search(uint64_t search_id);
  void count_trials(SearchBatch& batch, DirectionSearchResult& result);

  EventLoop& loop_;
  DigestStore& store_;
  RecorderGroup& recorders_;
  SearchQueue& queue_;
  const Duration max_mirror_delay_;
  std::shared_ptr<const PrefixIndex> protected_prefixes_ = make_prefix_set({});
  std::array<TrialCounter, 2> trial_counters_;  // Indexed by Direction.
  std::map<uint64_t, Search> searches_;
  uint64_t next_search_id_ = 0;
  size_t pending_sample_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace bifrost
