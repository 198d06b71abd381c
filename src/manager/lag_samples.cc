#include "manager/lag_samples.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <ranges>
#include <set>

#include "common/protocol_limits.h"
#include "packet/header_pattern.h"
#include "packet/sample_batch.h"
#include "profile/flow_label.h"

namespace bifrost {
namespace {

using SampleResponses = std::span<const wire::SampleResponse>;

// One probe's samples, in random order, and the amount of traffic that they stand for.
struct DrawnPart {
  const wire::SampleBatch& batch;
  TimePoint reference_time;
  double weight = 0;
};

struct MergedSamples {
  struct Origin {
    size_t part_index = 0;
    int sample_index = 0;
  };

  wire::SampleBatch batch;
  std::vector<Origin> origins;  // One per sample.
  double weight = 0;
};

TimePoint get_reference_time(const wire::SampleResponse& response) {
  return TimePoint(Duration(response.reference().time_ns()));
}

// Thins the parts to one sampling rate. With `is_weighted`, keeps every sample instead.
Result<MergedSamples> merge_samples(std::span<const DrawnPart> parts, TimePoint end,
                                    size_t max_count, bool is_weighted = false) {
  double total_weight = 0;
  double rate = INFINITY;
  for (const DrawnPart& part : parts) {
    total_weight += part.weight;
    if (part.batch.ages_ms_size() > 0 && part.weight > 0) {
      rate = std::min(rate, part.batch.ages_ms_size() / part.weight);
    }
  }
  max_count = std::min(max_count, kMaxSamplesPerQuery);
  rate = std::min(rate, double(max_count) / total_weight);

  MergedSamples merged;
  std::vector<Sample> samples;
  Duration window_before{};
  Duration window_after{};
  for (size_t part_index = 0; part_index < parts.size(); ++part_index) {
    const DrawnPart& part = parts[part_index];
    BIFROST_ASSIGN(const SampleBatchView view, SampleBatchView::create(part.batch));
    window_before = std::max(window_before, view.get_window_before());
    window_after = std::max(window_after, view.get_window_after());
    const size_t count = is_weighted || part.weight == 0
                             ? view.size()
                             : std::min<size_t>(view.size(), std::llround(rate * part.weight));
    size_t late_count = 0;
    for (size_t index = 0; index < count && samples.size() < max_count; ++index) {
      const Sample sample = view.get_sample(index, part.reference_time);
      if (!samples.empty() && sample.input.is_ipv6() != samples[0].input.is_ipv6()) {
        return make_input_error("the probes of a LAG have sampled both address families");
      }
      if (sample.time > end) {
        ++late_count;  // The next request continues at `end`.
        continue;
      }
      samples.push_back(sample);
      merged.origins.push_back({part_index, int(index)});
    }
    merged.weight += part.weight * (1 - double(late_count) / std::max<double>(count, 1));
  }
  merged.batch = encode_sample_batch(samples, end, window_before, window_after);
  return merged;
}

// `get_values` maps a response to a list that has one value per sample, or none.
template <typename Values>
void copy_sample_values(const MergedSamples& samples, SampleResponses responses,
                        const auto& get_values, Values& output) {
  const auto has_values = [&](const auto& response) { return !get_values(response).empty(); };
  if (std::ranges::none_of(responses, has_values)) return;
  for (const auto& [part_index, index] : samples.origins) {
    const Values& values = get_values(responses[part_index]);
    const auto value = std::cmp_less(index, values.size()) ? values[index] : 0;
    if constexpr (std::is_same_v<Values, std::string>) {
      output.push_back(char(value));
    } else {
      output.Add(value);
    }
  }
}

// `get_indexes` maps a response to a set of its samples.
Result<wire::IndexSet> copy_sample_flags(const MergedSamples& samples, SampleResponses responses,
                                         const auto& get_indexes) {
  std::vector<std::vector<uint32_t>> sets;
  for (const wire::SampleResponse& response : responses) {
    BIFROST_ASSIGN(sets.emplace_back(),
                   decode_index_set(get_indexes(response), kMaxSamplesPerQuery));
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < samples.origins.size(); ++index) {
    const auto& [part_index, sample_index] = samples.origins[index];
    if (std::ranges::binary_search(sets[part_index], uint32_t(sample_index)))
      indexes.push_back(index);
  }
  return encode_index_set(indexes);
}

void add_rates(const google::protobuf::RepeatedField<float>& rates, double scale,
               google::protobuf::RepeatedField<float>& sums) {
  sums.Resize(std::max(sums.size(), rates.size()), 0);
  for (int index = 0; index < rates.size(); ++index) sums[index] += float(scale * rates[index]);
}

Result<wire::HandshakeReport> merge_handshakes(SampleResponses responses, double scale,
                                               TimePoint end, size_t max_count) {
  wire::HandshakeReport merged;
  merged.set_known_ms(UINT32_MAX);
  merged.set_usual_completed_pps(0);
  std::vector<DrawnPart> parts;
  for (const wire::SampleResponse& response : responses) {
    const wire::HandshakeReport& report = response.handshakes();
    parts.push_back({report.samples(), get_reference_time(response), report.answered_pps()});
    merged.set_answered_pps(merged.answered_pps() + scale * report.answered_pps());
    merged.set_completed_pps(merged.completed_pps() + scale * report.completed_pps());
    merged.set_peak_answered_pps(merged.peak_answered_pps() + scale * report.peak_answered_pps());
    if (merged.has_usual_completed_pps() && report.has_usual_completed_pps()) {
      merged.set_usual_completed_pps(merged.usual_completed_pps() +
                                     scale * report.usual_completed_pps());
    } else {
      merged.clear_usual_completed_pps();
    }
    merged.set_are_answers_visible(merged.are_answers_visible() || report.are_answers_visible());
    merged.set_known_ms(std::min(merged.known_ms(), report.known_ms()));
    merged.set_ack_timeout_ms(std::max(merged.ack_timeout_ms(), report.ack_timeout_ms()));
    merged.set_ack_lag_ms(std::max(merged.ack_lag_ms(), report.ack_lag_ms()));
  }
  BIFROST_ASSIGN(MergedSamples samples, merge_samples(parts, end, max_count));
  copy_sample_values(
      samples, responses, [](const auto& part) -> auto& { return part.handshakes().ttls(); },
      *merged.mutable_ttls());
  copy_sample_values(
      samples, responses, [](const auto& part) -> auto& { return part.handshakes().ack_numbers(); },
      *merged.mutable_ack_numbers());
  BIFROST_ASSIGN(*merged.mutable_completed(),
                 copy_sample_flags(samples, responses,
                                   [](const auto& part) { return part.handshakes().completed(); }));
  *merged.mutable_samples() = std::move(samples.batch);
  return merged;
}

Result<wire::NormalProfile> merge_profiles(SampleResponses responses, double scale) {
  wire::NormalProfile merged;
  merged.set_learned_ms(UINT32_MAX);
  std::vector<DrawnPart> parts;
  for (const wire::SampleResponse& response : responses) {
    const wire::NormalProfile& profile = response.profile();
    if (profile.ceilings_pps().empty()) return wire::NormalProfile();
    parts.push_back({profile.samples()});
    merged.set_learned_ms(std::min(merged.learned_ms(), profile.learned_ms()));
    merged.set_unseen_pps(merged.unseen_pps() + float(scale) * profile.unseen_pps());
    add_rates(profile.ceilings_pps(), scale, *merged.mutable_ceilings_pps());
  }
  for (float& pps : *merged.mutable_ceilings_pps()) {
    pps = std::max(0.0F, pps - float(scale * double(responses.size()) - 1) * kCeilingMarginPps);
  }
  BIFROST_ASSIGN(MergedSamples samples, merge_samples(parts, {}, kMaxSamplesPerQuery, true));
  copy_sample_values(
      samples, responses, [](const auto& part) -> auto& { return part.profile().ttls(); },
      *merged.mutable_ttls());
  copy_sample_values(
      samples, responses, [](const auto& part) -> auto& { return part.profile().weights_pps(); },
      *merged.mutable_weights_pps());
  for (float& pps : *merged.mutable_weights_pps()) pps *= float(scale);
  BIFROST_ASSIGN(*merged.mutable_provisional(),
                 copy_sample_flags(samples, responses,
                                   [](const auto& part) { return part.profile().provisional(); }));
  BIFROST_ASSIGN(*merged.mutable_proven(),
                 copy_sample_flags(samples, responses,
                                   [](const auto& part) { return part.profile().proven(); }));
  *merged.mutable_samples() = std::move(samples.batch);
  return merged;
}

// Takes the most frequent source of each probe first.
Result<wire::SourceNetworks> merge_source_networks(SampleResponses responses, size_t max_count) {
  std::vector<std::vector<Prefix>> lists;
  for (const wire::SampleResponse& response : responses) {
    BIFROST_ASSIGN(lists.emplace_back(), decode_source_networks(response.verified_sources()));
  }
  max_count = std::min(max_count, kMaxVerifiedSourceCount);
  std::vector<Prefix> merged;
  std::set<Prefix> known;
  for (size_t rank = 0; rank < max_count; ++rank) {
    for (const std::vector<Prefix>& list : lists) {
      if (rank < list.size() && merged.size() < max_count && known.insert(list[rank]).second) {
        merged.push_back(list[rank]);
      }
    }
  }
  return encode_source_networks(merged);
}

void merge_flow_reports(SampleResponses responses, double scale, wire::SampleResponse& merged) {
  std::map<Direction, wire::FlowReport> sums;
  for (const wire::SampleResponse& response : responses) {
    for (const wire::FlowReport& report : response.flows()) {
      wire::FlowReport& sum = sums[report.direction()];
      sum.set_direction(report.direction());
      add_rates(report.answer_pps(), scale, *sum.mutable_answer_pps());
      add_rates(report.peak_answer_pps(), scale, *sum.mutable_peak_answer_pps());
    }
  }
  for (wire::FlowReport& sum : sums | std::views::values) *merged.add_flows() = std::move(sum);
}

Result<wire::SampleResponse> merge_flow_matches(SampleResponses responses) {
  std::map<Direction, std::vector<FlowMatch>> sums;
  for (const wire::SampleResponse& response : responses) {
    for (const wire::FlowMatches& part : response.flow_matches()) {
      BIFROST_ASSIGN(const auto matches, decode_flow_matches(part, kMaxSamplesPerQuery));
      std::vector<FlowMatch>& sum = sums[part.direction()];
      sum.resize(matches.size());
      for (size_t index = 0; index < matches.size(); ++index) sum[index].merge(matches[index]);
    }
  }
  wire::SampleResponse merged;
  for (const auto& [direction, matches] : sums)
    *merged.add_flow_matches() = encode_flow_matches(direction, matches);
  return merged;
}

Result<wire::SampleResponse> merge_found_acks(SampleResponses responses) {
  const auto unite_sets = [&](const auto& get_set) -> Result<wire::IndexSet> {
    std::set<uint32_t> united;
    for (const wire::SampleResponse& response : responses) {
      BIFROST_ASSIGN(const auto indexes,
                     decode_index_set(std::invoke(get_set, response), kMaxSamplesPerQuery));
      united.insert(indexes.begin(), indexes.end());
    }
    return encode_index_set(std::vector(united.begin(), united.end()));
  };
  wire::SampleResponse merged;
  BIFROST_ASSIGN(*merged.mutable_found_acks(), unite_sets(&wire::SampleResponse::found_acks));
  BIFROST_ASSIGN(*merged.mutable_unknown_acks(), unite_sets(&wire::SampleResponse::unknown_acks));
  return merged;
}

}  // namespace

Result<wire::SampleResponse> merge_responses(const wire::SampleRequest& request,
                                             const LagResponses<wire::SampleResponse>& lag) {
  const SampleResponses responses = lag.responses;
  if (request.has_flow_lookup() || request.has_awaited_acks()) {
    BIFROST_ASSIGN(wire::SampleResponse merged, request.has_flow_lookup()
                                                    ? merge_flow_matches(responses)
                                                    : merge_found_acks(responses));
    merged.mutable_rates()->set_missing_probe_count(lag.errors.size());
    return merged;
  }
  const double scale = lag.get_scale();
  wire::SampleResponse merged;
  wire::ReferenceTime& reference = *merged.mutable_reference();
  reference.set_time_ns(INT64_MAX);
  std::vector<DrawnPart> parts;
  std::vector<const wire::RateReport*> reports;
  for (const wire::SampleResponse& response : responses) {
    reference.set_time_ns(std::min(reference.time_ns(), response.reference().time_ns()));
    reference.set_error_ns(std::max(reference.error_ns(), response.reference().error_ns()));
    parts.push_back(
        {response.samples(), get_reference_time(response),
         std::max<double>(response.offered_count(), response.samples().ages_ms_size())});
    reports.push_back(&response.rates());
  }
  *merged.mutable_rates() = merge_rate_reports(reports, scale);
  const TimePoint end = get_reference_time(merged);
  BIFROST_ASSIGN(MergedSamples samples, merge_samples(parts, end, request.max_count()));
  merged.set_offered_count(std::llround(scale * samples.weight));
  copy_sample_values(
      samples, responses, [](const auto& part) -> auto& { return part.ttls(); },
      *merged.mutable_ttls());
  copy_sample_values(
      samples, responses, [](const auto& part) -> auto& { return part.quoted_flows(); },
      *merged.mutable_quoted_flows());
  *merged.mutable_samples() = std::move(samples.batch);
  merge_flow_reports(responses, scale, merged);

  if (std::ranges::any_of(responses, &wire::SampleResponse::has_handshakes)) {
    BIFROST_ASSIGN(*merged.mutable_handshakes(),
                   merge_handshakes(responses, scale, end, request.max_handshake_count()));
  }
  if (std::ranges::any_of(responses, &wire::SampleResponse::has_profile)) {
    BIFROST_ASSIGN(*merged.mutable_profile(), merge_profiles(responses, scale));
  }
  if (std::ranges::any_of(responses, &wire::SampleResponse::has_verified_sources)) {
    BIFROST_ASSIGN(*merged.mutable_verified_sources(),
                   merge_source_networks(responses, request.max_verified_source_count()));
  }
  return merged;
}

}  // namespace bifrost
