#include "probe/digest_searcher.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "common/protocol_limits.h"
#include "packet/packet_identity.h"

namespace bifrost {
namespace {

constexpr Duration kMaxSearchTimeout = 10s;
constexpr Duration kMinPollInterval = 2ms;
// Negligible in the rates that a search reports.
constexpr Duration kMaxReusedDrainAge = 20ms;
constexpr size_t kRepeatCheckSampleCount = 64;
constexpr size_t kMinRepeatCount = 4;  // False matches put fewer samples into two buckets.
constexpr size_t kMinCopyCount = 6;    // Fewer samples can be one client's retransmissions.

size_t count_distinct_inputs(const SampleBatchView& samples, std::span<const uint32_t> indexes) {
  std::vector<DigestInput> inputs;
  inputs.reserve(indexes.size());
  for (const uint32_t index : indexes)
    inputs.push_back(get_packet_identity(samples.get_input(index)));
  std::ranges::sort(inputs);
  return inputs.size() - std::ranges::unique(inputs).size();
}

size_t count_most_frequent_input(const SampleBatchView& samples,
                                 std::span<const uint32_t> indexes) {
  std::map<DigestInput, size_t> counts;
  size_t max_count = 0;
  for (const uint32_t index : indexes)
    max_count = std::max(max_count, ++counts[get_packet_identity(samples.get_input(index))]);
  return max_count;
}

size_t get_match_count(const BucketResult& result) {
  return result.matched_indexes.size();
}

// Copies match in consecutive buckets, which finds them among many distinct packets. A flood that
// has just started is in one bucket only.
std::vector<uint32_t> select_possible_repeats(std::span<const BucketResult> buckets) {
  std::vector<uint32_t> indexes;
  for (size_t index = 1; index < buckets.size(); ++index) {
    std::vector<uint32_t> shared_indexes;
    std::ranges::set_intersection(buckets[index - 1].matched_indexes,
                                  buckets[index].matched_indexes,
                                  std::back_inserter(shared_indexes));
    if (shared_indexes.size() > indexes.size()) indexes = std::move(shared_indexes);
  }
  if (indexes.size() < kMinRepeatCount) {
    indexes = std::ranges::max_element(buckets, {}, get_match_count)->matched_indexes;
    indexes.resize(std::min(indexes.size(), kRepeatCheckSampleCount));
  }
  return indexes;
}

}  // namespace

Result<> DigestSearcher::start_search(SearchRequest request, Callback on_done) {
  if (searches_.size() >= kMaxPendingSearchCount ||
      pending_sample_count_ >= kMaxPendingSampleCount) {
    return make_error(ErrorCode::kBusy, "{} searches with {} samples are pending", searches_.size(),
                      pending_sample_count_);
  }
  const uint64_t search_id = next_search_id_++;
  Search& search = searches_[search_id];
  search.batch = std::move(request.batch);
  search.group = std::move(request.group);
  const SampleBatchView& samples = search.batch->get_samples();
  pending_sample_count_ += samples.size();
  search.result = {samples, search.batch->get_reference()};
  search.result->directions.reserve(request.directions.size());
  for (const Direction direction : request.directions) {
    search.result->directions.push_back({direction});
  }
  search.has_window = request.is_summary || !samples.empty();
  search.required_input_time = request.waits_for_input && search.has_window
                                   ? get_required_input_time(*search.result)
                                   : TimePoint::min();
  search.start_time = loop_.now();
  search.deadline = search.start_time + std::min(request.timeout, kMaxSearchTimeout);
  search.on_done = std::move(on_done);
  submit_search(search_id);
  return {};
}

void DigestSearcher::submit_search(uint64_t search_id) {
  const std::shared_ptr<SearchGroup> group = searches_.at(search_id).group;
  if (!group) return wait_for_input(search_id);
  queue_.submit_job(group, guard_.wrap_callback([this, search_id](bool is_expired) {
    if (!is_expired) return wait_for_input(search_id);
    const auto node = searches_.extract(search_id);
    pending_sample_count_ -= node.mapped().result->samples.size();
    node.mapped().on_done(make_error(ErrorCode::kBusy, "a lookup expired in the search queue"));
  }));
}

TimePoint DigestSearcher::get_required_input_time(const SearchResult& result) const {
  // No sample was taken after the reference time, nor after the request arrived.
  const TimePoint arrival = loop_.now();
  const TimePoint last_sample_time =
      std::min(result.reference.time + result.reference.error, arrival);
  return std::min(std::max(arrival, last_sample_time + max_mirror_delay_),
                  result.get_window_end(result.samples.get_min_age()));
}

void DigestSearcher::wait_for_input(uint64_t search_id) {
  Search& search = searches_.at(search_id);
  // Read first, so that a pause during the drain leads to another one and not to a timeout.
  const TimePoint now = loop_.now();
  const auto is_drained_through = [&](TimePoint time) {
    return std::ranges::all_of(search.result->directions, [&](const auto& result) {
      return recorders_.get_drained_through(result.direction) >= time;
    });
  };
  // A drain costs several system calls per input, so the searches in the queue share one.
  if (!is_drained_through(
          std::max({search.start_time, search.required_input_time, now - kMaxReusedDrainAge}) +
          1ns)) {
    recorders_.synchronize_inputs();
  }
  if (is_drained_through(search.required_input_time) || now >= search.deadline)
    return search_buckets(search_id);
  const TimePoint next_poll_time =
      now < search.required_input_time
          ? search.required_input_time
          : now + std::max(kMinPollInterval, (now - search.required_input_time) / 2);
  search.timer = loop_.schedule(std::min(next_poll_time, search.deadline) - now,
                                [this, search_id] { submit_search(search_id); });
}

void DigestSearcher::search_buckets(uint64_t search_id) {
  Search& search = searches_.at(search_id);
  if (search.has_window) {
    for (DirectionSearchResult& result : search.result->directions) {
      search_direction(search_id, result);
    }
  }
  if (search.pending_read_count == 0) return finish_search(search_id);
  search.timer = loop_.schedule(std::max<Duration>(search.deadline - loop_.now(), 0s),
                                [this, search_id] { finish_search(search_id); });
}

void DigestSearcher::search_direction(uint64_t search_id, DirectionSearchResult& result) {
  Search& search = searches_.at(search_id);
  const TimePoint drained_through = recorders_.get_drained_through(result.direction);
  if (drained_through < search.required_input_time) {
    result.gaps.push_back({wire::GAP_REASON_STALLED, drained_through, search.required_input_time});
  }
  if (search.result->samples.empty()) return;
  DigestLookupResult in_memory =
      store_.search_buckets(result.direction, search.batch->get_bucket_search());
  result.buckets = std::move(in_memory.buckets);
  result.uncertain_buckets = std::move(in_memory.uncertain_buckets);
  if (in_memory.unread_buckets.empty()) return;

  search.unread_buckets[result.direction] = in_memory.unread_buckets;
  ++search.pending_read_count;
  store_.look_up_on_disk(result.direction, search.batch->get_message(), search.result->reference,
                         std::move(in_memory.unread_buckets),
                         [this, search_id, &search, &result](DigestLookupResult on_disk) {
                           if (!searches_.contains(search_id)) return;  // It timed out.
                           std::ranges::move(on_disk.buckets, std::back_inserter(result.buckets));
                           search.unread_buckets[result.direction] =
                               std::move(on_disk.unread_buckets);
                           if (--search.pending_read_count == 0) finish_search(search_id);
                         });
}

void DigestSearcher::finish_search(uint64_t search_id) {
  const auto node = searches_.extract(search_id);
  Search& search = node.mapped();
  const SampleBatchView& samples = search.result->samples;
  pending_sample_count_ -= samples.size();
  for (DirectionSearchResult& result : search.result->directions) {
    if (!search.has_window) break;
    std::ranges::copy(
        store_.get_gaps(result.direction, search.result->get_window_start(samples.get_max_age()),
                        search.result->get_window_end(samples.get_min_age())),
        std::back_inserter(result.gaps));
    for (const BucketInfo& bucket : search.unread_buckets[result.direction]) {
      result.gaps.push_back({wire::GAP_REASON_BUSY, bucket.start, bucket.end});
    }
    count_trials(*search.batch, result);
  }
  search.on_done(std::move(*search.result));
}

void DigestSearcher::count_trials(SearchBatch& batch, DirectionSearchResult& result) {
  if (result.buckets.empty()) return;
  const SampleBatchView& samples = batch.get_samples();
  // Repeats of one input in one bucket are one trial. Counting them as several is safe, but would
  // keep a flood of identical packets from being confirmed, so check the matches for repeats.
  const std::vector<uint32_t> matches = select_possible_repeats(result.buckets);
  const size_t distinct_match_count = count_distinct_inputs(samples, matches);
  size_t max_trial_count = samples.size();
  if (distinct_match_count < matches.size()) {
    // Clients' retransmissions can outnumber the samples of a flood's one packet.
    result.has_identical_matches = 2 * distinct_match_count <= matches.size() ||
                                   count_most_frequent_input(samples, matches) >= kMinCopyCount;
    std::vector<uint32_t> indexes(samples.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    max_trial_count = count_distinct_inputs(samples, indexes);
  }
  const auto groups = batch.get_trial_destinations(protected_prefixes_);
  for (BucketResult& bucket : result.buckets) {
    bucket.trial_count = std::min<size_t>(bucket.trial_count, max_trial_count);
    for (const TrialDestinations& group : groups) {
      trial_counters_[result.direction].add_trials(bucket.bucket, group, bucket.trial_count);
    }
  }
}

double DigestSearcher::get_window_false_matches(const SearchResult& search, Direction direction,
                                                const Prefix& destination) const {
  const Duration min_age = search.samples.get_min_age();
  return trial_counters_[direction].get_expected_false_matches(
      destination, search.get_window_start(min_age + kEvidenceWindow),
      search.get_window_end(min_age));
}

void DigestSearcher::remove_expired_trials() {
  for (TrialCounter& counter : trial_counters_) counter.remove_expired_buckets(loop_.now());
}

}  // namespace bifrost
