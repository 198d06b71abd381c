#include "manager/lag_answers.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "common/enum_names.h"
#include "common/protocol_limits.h"
#include "packet/sample_batch.h"

namespace bifrost {
namespace {

using DirectionResults = std::vector<const wire::DirectionResult*>;

Result<> insert_indexes(const wire::IndexSet& message, std::vector<bool>& is_listed) {
  BIFROST_ASSIGN(const auto indexes, decode_index_set(message, is_listed.size()));
  for (const uint32_t index : indexes) is_listed[index] = true;
  return {};
}

const wire::DirectionResult* find_result(const wire::LookupResponse& response,
                                         Direction direction) {
  const auto result =
      std::ranges::find(response.results(), direction, &wire::DirectionResult::direction);
  return result == response.results().end() ? nullptr : &*result;
}

// Sets `unknown` and its gaps. A probe's gap loses only that probe's part of the link.
Result<> merge_unknown_samples(const DirectionResults& results, size_t sample_count,
                               wire::DirectionResult& merged) {
  std::vector<bool> is_matched(sample_count);
  std::vector<bool> is_unknown(sample_count);
  for (const wire::BucketMatches& bucket : merged.matches()) {
    BIFROST_TRY(insert_indexes(bucket.samples(), is_matched));
  }
  for (const wire::DirectionResult* result : results) {
    if (result->has_unknown()) BIFROST_TRY(insert_indexes(result->unknown(), is_unknown));
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < sample_count; ++index) {
    if (is_unknown[index] && !is_matched[index]) indexes.push_back(index);
  }
  if (indexes.empty() && sample_count > 0) return {};
  for (const wire::DirectionResult* result : results) {
    if (result->has_unknown()) *merged.mutable_unknown() = encode_index_set(indexes);
    for (wire::Gap gap : result->gaps()) {
      gap.set_lost_fraction(gap.lost_fraction() / double(results.size()));
      *merged.add_gaps() = std::move(gap);
    }
  }
  return {};
}

Result<> merge_watched_rates(const wire::Watch& watch, const DirectionResults& results,
                             double scale, wire::DirectionResult& merged) {
  for (int index = -1; index < watch.further_filters_size(); ++index) {
    std::vector<const wire::RateReport*> reports;
    for (const wire::DirectionResult* result : results) {
      if (index >= result->further_rates_size()) return make_input_error("a rate is missing");
      reports.push_back(index < 0 ? &result->rates() : &result->further_rates(index));
    }
    *(index < 0 ? merged.mutable_rates() : merged.add_further_rates()) =
        merge_rate_reports(reports, scale);
  }
  return {};
}

bool has_link_traffic(const wire::DirectionResult& result) {
  const auto is_active = [](const wire::RateReport& rates) {
    return rates.peak_pps() > 0 || rates.offered_pps() > 0;
  };
  return is_active(result.rates()) || std::ranges::any_of(result.further_rates(), is_active);
}

}  // namespace

wire::LookupResponse make_unknown_response(const wire::SampleBatch& batch, ErrorCode cause) {
  const SampleBatchView samples = *SampleBatchView::create(batch);
  std::vector<uint32_t> indexes(samples.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  wire::DirectionResult result;
  *result.mutable_unknown() = encode_index_set(indexes);
  wire::Gap& gap = *result.add_gaps();
  gap.set_reason(cause == ErrorCode::kBusy ? wire::GAP_REASON_BUSY : wire::GAP_REASON_PROBE_DOWN);
  gap.set_lost_fraction(1);
  if (!samples.empty()) {
    gap.set_start_age_ms(to_milliseconds(samples.get_max_age() + samples.get_window_before()));
    gap.set_end_age_ms(
        std::max<int64_t>(0, to_milliseconds(samples.get_min_age() - samples.get_window_after())));
  }
  wire::LookupResponse response;
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    result.set_direction(direction);
    *response.add_results() = result;
  }
  return response;
}

wire::RateReport merge_rate_reports(std::span<const wire::RateReport* const> reports,
                                    double scale) {
  const auto sum = [&](const auto& get_value) {
    double total = 0;
    for (const wire::RateReport* report : reports) total += std::invoke(get_value, *report);
    return scale * total;
  };
  const auto holds_for_all = [&](const auto& predicate) {
    return std::ranges::all_of(reports, predicate);
  };
  // With a margin for each probe, many probes would hide a small flood.
  const double extra_margin_pps = (scale * double(reports.size()) - 1) * kCeilingMarginPps;
  using wire::RateReport;
  RateReport merged;
  merged.set_offered_pps(sum(&RateReport::offered_pps));
  merged.set_offered_bps(sum(&RateReport::offered_bps));
  merged.set_observed_packet_count(std::llround(sum(&RateReport::observed_packet_count) / scale));
  merged.set_missing_probe_count(std::lround((scale - 1) * double(reports.size())));
  merged.set_is_exact(holds_for_all(&RateReport::is_exact));
  merged.set_peak_pps(sum(&RateReport::peak_pps));
  merged.set_peak_age_ms(std::ranges::max(reports, {}, &RateReport::peak_pps)->peak_age_ms());
  merged.set_counted_ms(std::ranges::min(reports, {}, &RateReport::counted_ms)->counted_ms());
  if (holds_for_all(&RateReport::has_ceiling_pps)) {
    merged.set_ceiling_pps(std::max(0.0, sum(&RateReport::ceiling_pps) - extra_margin_pps));
    merged.set_min_ceiling_pps(std::max(0.0, sum(&RateReport::min_ceiling_pps) - extra_margin_pps));
  }
  if (holds_for_all(&RateReport::has_watched_pps)) {
    merged.set_watched_pps(sum(&RateReport::watched_pps));
  }
  const auto get_mean = [&](const auto& get_value) {
    const auto get_weight = [](const RateReport& report) {
      return report.mean_ttl() > 0 ? std::max(report.offered_pps(), 1.0) : 0;
    };
    return sum([&](const RateReport& report) {
             return std::invoke(get_value, report) * get_weight(report);
           }) /
           std::max(sum(get_weight), 1.0);
  };
  merged.set_mean_ttl(get_mean(&RateReport::mean_ttl));
  merged.set_lost_fraction(1 - (1 - get_mean(&RateReport::lost_fraction)) / scale);
  return merged;
}

Result<wire::LookupResponse> merge_responses(const wire::LookupRequest& request,
                                             const LagResponses<wire::LookupResponse>& lag) {
  std::vector<wire::LookupResponse> failures;
  failures.reserve(lag.errors.size());
  for (const Error& error : lag.errors) {
    failures.push_back(make_unknown_response(request.samples(), error.code));
  }
  wire::LookupResponse response;
  for (const wire::LookupResponse& part : lag.responses) {
    response.mutable_peer_rates()->MergeFrom(part.peer_rates());
  }
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    wire::DirectionResult merged;
    merged.set_direction(direction);
    DirectionResults results;
    for (const wire::LookupResponse& part : lag.responses) {
      const wire::DirectionResult* result = results.emplace_back(find_result(part, direction));
      if (result == nullptr) {
        return make_error(ErrorCode::kUnavailable, "a probe is too old to be a member of a LAG");
      }
      merged.mutable_matches()->MergeFrom(result->matches());
      merged.set_expected_false_matches(merged.expected_false_matches() +
                                        result->expected_false_matches());
      merged.set_window_expected_false_matches(merged.window_expected_false_matches() +
                                               result->window_expected_false_matches());
      for (const wire::Silence& silence : result->silences()) {
        if (std::cmp_less(merged.silences_size(), kMaxSilenceCount))
          *merged.add_silences() = silence;
      }
    }
    if (request.has_watch()) {
      BIFROST_TRY(merge_watched_rates(request.watch(), results, lag.get_scale(), merged));
    }
    for (const auto& failure : failures) results.push_back(find_result(failure, direction));
    BIFROST_TRY(merge_unknown_samples(results, request.samples().ages_ms_size(), merged));
    if (merged.matches().empty() && !merged.has_unknown() && !has_link_traffic(merged)) continue;
    *response.add_results() = std::move(merged);
  }
  return response;
}

Result<wire::EvidenceResponse> merge_responses(const wire::EvidenceRequest& request,
                                               const LagResponses<wire::EvidenceResponse>& lag) {
  wire::EvidenceResponse merged;
  std::vector<bool> is_counted(request.samples().ages_ms_size());
  uint64_t match_count = 0;
  for (const wire::EvidenceResponse& response : lag.responses) {
    match_count += response.match_count();
    merged.set_expected_false_matches(merged.expected_false_matches() +
                                      response.expected_false_matches());
    merged.mutable_peer_rates()->MergeFrom(response.peer_rates());
    if (response.has_counted_samples()) {
      BIFROST_TRY(insert_indexes(response.counted_samples(), is_counted));
    }
  }
  merged.set_match_count(std::min<uint64_t>(match_count, std::ranges::count(is_counted, true)));
  if (merged.match_count() == 0 && !lag.errors.empty()) return tl::unexpected(lag.errors.front());
  return merged;
}

Result<wire::SummaryResponse> merge_responses(const wire::SummaryRequest& /*request*/,
                                              const LagResponses<wire::SummaryResponse>& lag) {
  if (!lag.errors.empty()) return tl::unexpected(lag.errors.front());
  wire::SummaryResponse merged;
  std::vector<uint64_t> versions;
  for (const wire::SummaryResponse& response : lag.responses) {
    merged.MergeFrom(response);
    versions.push_back(response.coverage_version());
  }
  merged.set_coverage_version(merge_coverage_versions(versions));
  return merged;
}

uint64_t merge_coverage_versions(std::span<const uint64_t> versions) {
  return versions.empty() ? 0 : std::reduce(versions.begin(), versions.end(), versions.size() - 1);
}

}  // namespace bifrost
