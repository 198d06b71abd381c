// Converts search results to the answers of lookup and evidence requests.
#pragma once

#include "probe/digest_searcher.h"
#include "probe/silence_tracker.h"

namespace bifrost {

// Sets everything but the fields that need a watch.
wire::DirectionResult encode_direction_result(const SearchResult& search,
                                              const DirectionSearchResult& result,
                                              bool includes_bucket_times);

// True if `search` has samples, and every one of them is "not seen" in all directions.
bool is_definite_miss(const SearchResult& search);

// Adds the `silences` that may concern the evidence window of the samples of `search`, which must
// have some.
void add_silences(const SearchResult& search, std::span<const Silence> silences,
                  wire::DirectionResult& message);

// `search` is the result of a request with `is_summary`.
wire::SummaryResponse encode_summary(const SearchResult& search, const DigestStore& store,
                                     uint64_t protected_space_id);

// Keeps the samples that fit `filter` and lie in the evidence window that ends at the newest such
// sample.
Result<wire::SampleBatch> select_evidence_samples(const wire::SampleBatch& samples,
                                                  const TrafficFilter& filter);

// Returns k of the evidence test: the sum over distinct inputs of min(times sampled, buckets
// matched). A recovered bucket does not count, because its earlier trials are unknown.
// Sets `match_count` and `counted_samples`.
void count_evidence_matches(const SampleBatchView& samples, std::span<const BucketResult> buckets,
                            wire::EvidenceResponse& response);

}  // namespace bifrost
