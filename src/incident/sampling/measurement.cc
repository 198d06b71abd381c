#include "incident/sampling/measurement.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "common/protocol_limits.h"
#include "packet/packet_identity.h"
#include "profile/profile_encoding.h"

namespace bifrost {
namespace {

// A probe takes its first seconds for normal, even if they include a flood.
constexpr Duration kMinLearnedDuration = 5s;

// Of a round's SYNs. The others remain a uniform sample, in case the victim answers selectively.
constexpr double kMaxHandshakeFraction = 0.75;

// A victim that answers every SYN has not shown its capacity. A limit at its answer rate would drop
// clients as soon as the flood grows.
constexpr double kUnsaturatedCapacityFactor = 8;
constexpr double kMinSaturationRatio = 1.1;
constexpr Duration kMaxAgeError = 2ms;  // Of rounding to milliseconds.

double get_packet_count(const wire::SampleResponse& response) {
  return std::max<double>(response.offered_count(), response.samples().ages_ms_size());
}

double get_answered_count(const wire::SampleResponse& response, const SampleSelection& selection) {
  return response.handshakes().answered_pps() * to_seconds(selection.duration);
}

std::optional<uint8_t> get_ttl(const std::string& ttls, size_t index) {
  return index < ttls.size() ? std::optional(static_cast<uint8_t>(ttls[index])) : std::nullopt;
}

FlowKey get_quoted_flow(const wire::SampleResponse& response, size_t index) {
  return std::cmp_less(index, response.quoted_flows_size()) ? response.quoted_flows(int(index)) : 0;
}

std::vector<size_t> select_indexes(size_t count, size_t max_count) {
  std::vector<size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return select_evenly(indexes, max_count);
}

void widen_errors(const SampleBatchView& batch, Duration clock_error, SampleSet& samples) {
  if (batch.empty()) return;
  // SampleSet::encode_batch() adds the path delay again.
  samples.widen_errors({.error_before = batch.get_window_before() - kMaxPathDelay + clock_error,
                        .error_after = batch.get_window_after() + clock_error});
}

// The answered SYNs take the place of as many uniformly sampled ones, and share their weight.
void add_samples(const wire::SampleResponse& response, size_t max_count,
                 const SampleSelection& selection, Duration ack_lag, WeightedSamples& output) {
  const TimePoint reference_time(Duration(response.reference().time_ns()));
  const SampleBatchView batch = *SampleBatchView::create(response.samples());
  const SampleBatchView answered = *SampleBatchView::create(response.handshakes().samples());
  for (const SampleBatchView& each : {batch, answered}) {
    widen_errors(each, Duration(response.reference().error_ns()), output);
  }
  // A limit on this link leaves no SYN among the samples, but the answered ones need their part.
  const bool has_syn = std::ranges::any_of(
      std::views::iota(size_t{0}, batch.size()),
      [&](size_t index) { return matches_vector(batch.get_input(index), wire::VECTOR_TCP_SYN); });
  const std::vector<size_t> indexes = select_indexes(
      batch.size(), max_count - (has_syn ? 0 : std::min(answered.size(), max_count / 2)));
  const double weight = get_packet_count(response) / std::max<double>(1, indexes.size());
  std::vector<size_t> syn_indexes;
  for (const size_t index : indexes) {
    const Sample sample = batch.get_sample(index, reference_time);
    if (matches_vector(sample.input, wire::VECTOR_TCP_SYN)) {
      syn_indexes.push_back(index);
    } else {
      output.add_sample(sample, {weight, get_ttl(response.ttls(), index)});
      output.details.back().quoted_flow = get_quoted_flow(response, index);
    }
  }
  const double syn_weight = std::max(weight * static_cast<double>(syn_indexes.size()),
                                     get_answered_count(response, selection));
  const double answered_weight =
      selection.precedes_limit ? get_answered_count(response, selection) : syn_weight;
  const size_t syn_budget = max_count - (indexes.size() - syn_indexes.size());
  std::vector<size_t> answered_indexes = select_indexes(answered.size(), answered.size());
  const Duration min_age = std::max<Duration>(
      reference_time - selection.handshake_end_time,
      ack_lag > 0s ? ack_lag + 1ms * response.handshakes().ack_timeout_ms() : 0s);
  std::erase_if(answered_indexes, [&](size_t index) { return answered.get_age(index) < min_age; });
  answered_indexes =
      select_evenly(answered_indexes,
                    static_cast<size_t>(kMaxHandshakeFraction * static_cast<double>(syn_budget)));
  const std::vector<uint32_t> completed =
      *decode_index_set(response.handshakes().completed(), answered.size());
  struct AnsweredInput {
    size_t count = 0;
    size_t output_index = 0;
  };
  const size_t first_syn_index = output.samples.size();
  boost::unordered_flat_map<DigestInput, AnsweredInput, std::hash<DigestInput>> answered_inputs;
  answered_inputs.reserve(answered_indexes.size());
  for (const size_t index : answered_indexes) {
    output.add_sample(
        answered.get_sample(index, reference_time),
        {.ttl = get_ttl(response.handshakes().ttls(), index),
         .handshake = std::ranges::binary_search(completed, index) ? Handshake::kComplete
                                                                   : Handshake::kIncomplete,
         .handshake_weight = answered_weight / static_cast<double>(answered_indexes.size()),
         .uniform_weight = 0,
         .answered_weight = get_answered_count(response, selection) /
                            static_cast<double>(answered_indexes.size())});
    if (const auto& numbers = response.handshakes().ack_numbers();
        std::cmp_less(index, numbers.size())) {
      output.details.back().ack_number = numbers[static_cast<int>(index)];
    }
    AnsweredInput& input = answered_inputs[output.samples.back().input];
    input = {input.count + 1, output.samples.size() - 1};
  }
  const std::vector<size_t> uniform_indexes =
      select_evenly(syn_indexes, syn_budget - answered_indexes.size());
  for (const size_t index : uniform_indexes) {
    const double uniform_weight = weight * static_cast<double>(syn_indexes.size()) /
                                  static_cast<double>(uniform_indexes.size());
    const Sample sample = batch.get_sample(index, reference_time);
    const auto duplicate = answered_inputs.find(sample.input);
    if (duplicate != answered_inputs.end() && duplicate->second.count > 0) {
      --duplicate->second.count;
      output.details[duplicate->second.output_index].uniform_weight += uniform_weight;
    } else {
      output.add_sample(sample,
                        {.ttl = get_ttl(response.ttls(), index), .uniform_weight = uniform_weight});
    }
  }
  const auto syn_details = std::span(output.details).subspan(first_syn_index);
  for (SampleDetail& detail : syn_details) {
    detail.weight = syn_weight / static_cast<double>(syn_details.size());
    detail.lacks_link_outcomes = answered_indexes.empty();
    detail.is_censored = response.rates().lost_fraction() > 0;
  }
}

// Returns the number of SYNs in `batch` whose age is strictly between the bounds.
double count_syns(const SampleBatchView& batch, Duration min_age, Duration max_age) {
  return static_cast<double>(
      std::ranges::count_if(std::views::iota(size_t{0}, batch.size()), [&](size_t index) {
        return batch.get_age(index) > min_age && batch.get_age(index) < max_age &&
               matches_vector(batch.get_input(index), wire::VECTOR_TCP_SYN);
      }));
}

// The answered SYNs begin and end earlier than the samples. A flood's rate may change in between,
// so only the time that both cover is compared, and only if it has no gap.
bool shows_saturation(const wire::SampleResponse& response, Duration duration) {
  const wire::HandshakeReport& handshakes = response.handshakes();
  const SampleBatchView batch = *SampleBatchView::create(response.samples());
  const SampleBatchView answered = *SampleBatchView::create(handshakes.samples());
  if (batch.empty() || answered.empty()) return false;
  const Duration known_duration = 1ms * handshakes.known_ms();
  const auto [min_age_ms, max_age_ms] = std::ranges::minmax(handshakes.samples().ages_ms());
  if (1ms * (max_age_ms - min_age_ms) > known_duration + kMaxAgeError) return false;
  const Duration max_age = std::min<Duration>(1ms * max_age_ms, duration);
  const double syn_count = count_syns(batch, 1ms * min_age_ms, max_age);
  const double syn_weight = get_packet_count(response) / static_cast<double>(batch.size());
  const double answer_count = count_syns(answered, 1ms * min_age_ms, max_age);
  const double answer_weight =
      std::max(1.0, handshakes.answered_pps() * to_seconds(known_duration) /
                        static_cast<double>(answered.size()));
  const double variance = syn_weight * syn_weight * syn_count +
                          answer_weight * (answer_weight - 1) * (answer_count + 1);
  return syn_weight * syn_count - 3 * std::sqrt(variance) >
         kMinSaturationRatio * answer_weight * answer_count;
}

void add_rate(std::optional<double>& sum, double pps) {
  sum = sum.value_or(0) + pps;
}

bool is_rate(double value) {
  return std::isfinite(value) && value >= 0;
}

bool is_valid_profile(const wire::NormalProfile& profile) {
  return SampleBatchView::create(profile.samples()) &&
         decode_index_set(profile.provisional(), profile.samples().ages_ms_size()) &&
         decode_index_set(profile.proven(), profile.samples().ages_ms_size()) &&
         profile.weights_pps_size() == profile.samples().ages_ms_size() &&
         is_rate(profile.unseen_pps()) && std::ranges::all_of(profile.weights_pps(), is_rate) &&
         std::ranges::all_of(profile.ceilings_pps(), is_rate);
}

void add_profile_packets(const wire::NormalProfile& message, NormalTraffic& normal) {
  normal.unseen_pps += message.unseen_pps();
  const SampleBatchView batch = *SampleBatchView::create(message.samples());
  for (size_t index = 0; index < batch.size(); ++index) {
    normal.packets.push_back({.input = batch.get_input(index),
                              .ttl = get_ttl(message.ttls(), index),
                              .weight_pps = message.weights_pps(static_cast<int>(index))});
  }
  const auto provisional_indexes = *decode_index_set(message.provisional(), batch.size());
  for (const uint32_t index : provisional_indexes) {
    std::span(normal.packets).last(batch.size())[index].is_provisional = true;
  }
  const auto proven_indexes = *decode_index_set(message.proven(), batch.size());
  for (const uint32_t index : proven_indexes) {
    std::span(normal.packets).last(batch.size())[index].flow = FlowLabel::kProven;
  }
}

void add_profile(const wire::SampleResponse& response, VictimProfile& profile) {
  const wire::NormalProfile& message = response.profile();
  NormalTraffic& normal = profile.normal;
  add_profile_packets(message, normal);
  normal.is_silent &= message.learned_ms() > 0 && message.weights_pps().empty();
  normal.is_recent |= 1ms * message.learned_ms() < kMinLearnedDuration;
  if (message.ceilings_pps_size() < wire::Vector_ARRAYSIZE) normal.ceilings_pps.reset();
  if (normal.ceilings_pps) {
    std::ranges::transform(*normal.ceilings_pps, message.ceilings_pps(),
                           normal.ceilings_pps->begin(), [](double sum_pps, double pps) {
                             return sum_pps + std::max(0.0, pps - kCeilingMarginPps);
                           });
  }
  const wire::HandshakeReport& handshakes = response.handshakes();
  if (!handshakes.are_answers_visible()) return;
  normal.are_answers_visible = true;
  add_rate(profile.peak_answered_pps, handshakes.peak_answered_pps());
  add_rate(profile.completed_pps, handshakes.completed_pps());
  if (handshakes.has_usual_completed_pps()) {
    add_rate(profile.usual_completed_pps, handshakes.usual_completed_pps());
  }
}

// Takes each probe's most frequent sources first.
std::vector<Prefix> merge_verified_sources(std::span<const wire::SampleResponse* const> responses) {
  std::vector<Prefix> merged;
  std::set<Prefix> known;
  for (const wire::SampleResponse* response : responses) {
    std::vector<Prefix> sources = *decode_source_networks(response->verified_sources());
    if (responses.size() == 1) return sources;
    sources.resize(std::min(sources.size(), kMaxVerifiedSourceCount / responses.size()));
    std::ranges::copy_if(sources, std::back_inserter(merged),
                         [&](const Prefix& source) { return known.insert(source).second; });
  }
  return merged;
}

VictimProfile combine_profiles(std::span<const wire::SampleResponse* const> responses) {
  VictimProfile profile;
  // With a margin for each probe, many probes would hide a small flood.
  profile.normal.ceilings_pps.emplace().fill(kCeilingMarginPps);
  profile.normal.is_silent = true;
  for (const wire::SampleResponse* response : responses) add_profile(*response, profile);
  profile.normal.verified_sources = merge_verified_sources(responses);
  return profile;
}

}  // namespace

void VictimProfile::update_saturation(std::optional<double> previous_saturation_pps) {
  saturation_pps = was_saturated ? peak_answered_pps : previous_saturation_pps;
  if (saturation_pps) saturation_pps = std::max(saturation_pps, peak_answered_pps);
}

std::optional<double> VictimProfile::estimate_capacity_pps() const {
  if (!peak_answered_pps) return std::nullopt;
  return std::min(kUnsaturatedCapacityFactor * *peak_answered_pps,
                  saturation_pps.value_or(INFINITY));
}

bool is_valid_response(const wire::SampleResponse& response) {
  const auto is_valid_report = [](const wire::FlowReport& report) {
    return std::ranges::all_of(
        std::array{&report.answer_pps(), &report.peak_answer_pps()}, [](const auto* rates) {
          return rates->size() >= wire::Vector_ARRAYSIZE && std::ranges::all_of(*rates, is_rate);
        });
  };
  const wire::HandshakeReport& handshakes = response.handshakes();
  return SampleBatchView::create(response.samples()) &&
         SampleBatchView::create(handshakes.samples()) && is_valid_profile(response.profile()) &&
         decode_index_set(handshakes.completed(), handshakes.samples().ages_ms_size()) &&
         decode_source_networks(response.verified_sources()) &&
         std::ranges::all_of(response.flows(), is_valid_report) &&
         std::ranges::all_of(std::array{response.rates().offered_pps(), response.rates().peak_pps(),
                                        response.rates().offered_bps(), handshakes.answered_pps(),
                                        handshakes.peak_answered_pps(), handshakes.completed_pps(),
                                        handshakes.usual_completed_pps()},
                             is_rate);
}

wire::HeldProfile encode_held_profile(const NormalTraffic& normal) {
  wire::HeldProfile message;
  *message.mutable_packets() = encode_profile_packets(normal.packets);
  message.mutable_packets()->set_unseen_pps(float(normal.unseen_pps));
  message.mutable_ceilings_pps()->Assign(normal.ceilings_pps->begin(), normal.ceilings_pps->end());
  message.set_is_silent(normal.is_silent);
  message.set_is_recent(normal.is_recent);
  message.set_is_partial(normal.is_partial);
  message.set_has_all_probes(normal.has_all_probes);
  return message;
}

std::optional<NormalTraffic> decode_held_profile(const wire::HeldProfile& message) {
  if (!is_valid_profile(message.packets()) ||
      message.ceilings_pps_size() < wire::Vector_ARRAYSIZE ||
      !std::ranges::all_of(message.ceilings_pps(), is_rate)) {
    return std::nullopt;
  }
  NormalTraffic normal{.is_silent = message.is_silent(),
                       .is_partial = message.is_partial(),
                       .has_all_probes = message.has_all_probes(),
                       .is_recent = message.is_recent()};
  std::copy_n(message.ceilings_pps().begin(), wire::Vector_ARRAYSIZE,
              normal.ceilings_pps.emplace().begin());
  add_profile_packets(message.packets(), normal);
  return normal;
}

void remove_limited_traffic(std::span<const TrafficFilter> rules, wire::SampleResponse& response) {
  const SampleBatchView batch = *SampleBatchView::create(response.samples());
  std::vector<Sample> samples;
  std::string ttls;
  std::vector<FlowKey> quoted_flows;
  double total_size = 0;
  double kept_size = 0;
  for (size_t index = 0; index < batch.size(); ++index) {
    const ObservedPacket packet{batch.get_input(index), get_ttl(response.ttls(), index)};
    total_size += packet.input.get_packet_size();
    if (std::ranges::any_of(rules, [&](const TrafficFilter& rule) { return packet.fits(rule); }))
      continue;
    kept_size += packet.input.get_packet_size();
    samples.push_back(batch.get_sample(index, {}));
    quoted_flows.push_back(get_quoted_flow(response, index));
    if (packet.ttl) ttls.push_back(static_cast<char>(*packet.ttl));
  }
  // `batch` is a view of the samples that are replaced below.
  const size_t batch_size = std::max<size_t>(1, batch.size());
  response.set_offered_count(response.offered_count() * samples.size() / batch_size);
  *response.mutable_samples() =
      encode_sample_batch(samples, {}, batch.get_window_before(), batch.get_window_after());
  response.set_ttls(std::move(ttls));
  response.mutable_quoted_flows()->Assign(quoted_flows.begin(), quoted_flows.end());
  // A few samples would make the rate jump by a part of the flood.
  const size_t kept_count = samples.size() < kMinGroupSampleCount ? 0 : samples.size();
  wire::RateReport& rates = *response.mutable_rates();
  rates.set_offered_pps(rates.offered_pps() * static_cast<double>(kept_count) /
                        static_cast<double>(batch_size));
  rates.set_offered_bps(kept_count == 0 ? 0 : rates.offered_bps() * kept_size / total_size);
  rates.set_observed_packet_count(kept_count);
}

Duration get_max_ack_lag(std::span<const wire::SampleResponse* const> responses) {
  size_t active_count = 0;
  Duration lag{};
  for (const wire::SampleResponse* response : responses) {
    if (response->rates().peak_pps() + get_packet_count(*response) == 0) continue;
    ++active_count;
    lag = std::max<Duration>(lag, 1ms * response->handshakes().ack_lag_ms());
  }
  return active_count > 1 ? lag : Duration{};
}

Measurement combine_responses(std::span<const wire::SampleResponse* const> responses,
                              const SampleSelection& selection) {
  Measurement measurement;
  measurement.samples.duration = selection.duration;
  measurement.samples.has_quotes = true;
  const auto get_count = [&](const wire::SampleResponse* response) {
    return std::max(get_packet_count(*response), get_answered_count(*response, selection)) + 1;
  };
  double total_packet_count = 0;
  for (const wire::SampleResponse* response : responses) {
    const wire::RateReport& rates = response->rates();
    measurement.offered_pps += rates.offered_pps();
    measurement.offered_bps += rates.offered_bps();
    measurement.packet_count += static_cast<double>(rates.observed_packet_count());
    measurement.peak_pps += rates.peak_pps();
    if (rates.offered_pps() > 0 && rates.counted_ms() > 0) {
      measurement.counted_duration = std::min<Duration>(
          1ms * rates.counted_ms(), measurement.counted_duration.value_or(Duration::max()));
    }
    total_packet_count += get_count(response);
  }
  if (selection.max_count == 0 || responses.empty()) return measurement;
  size_t offered_sample_count = 0;
  for (const wire::SampleResponse* response : responses) {
    offered_sample_count +=
        response->samples().ages_ms_size() + response->handshakes().samples().ages_ms_size();
  }
  const size_t capacity = std::min(offered_sample_count, selection.max_count + responses.size());
  measurement.samples.samples.reserve(capacity);
  measurement.samples.details.reserve(capacity);
  for (const wire::SampleResponse* response : responses) {
    const double fraction = get_count(response) / total_packet_count;
    add_samples(*response, std::ceil(fraction * static_cast<double>(selection.max_count)),
                selection, get_max_ack_lag(responses), measurement.samples);
  }
  measurement.profile = combine_profiles(responses);
  for (const wire::SampleResponse* response : responses) {
    measurement.profile->was_saturated |= shows_saturation(*response, selection.duration);
  }
  return measurement;
}

double estimate_incomplete_pps(const wire::SampleResponse& response) {
  const wire::HandshakeReport& handshakes = response.handshakes();
  const int count = handshakes.samples().ages_ms_size();
  if (count == 0) return 0;
  const auto completed_count =
      static_cast<double>(decode_index_set(handshakes.completed(), count)->size());
  return handshakes.answered_pps() * (1 - completed_count / count);
}

void replace_handshakes(const Measurement& source, Measurement& measurement) {
  WeightedSamples& output = measurement.samples;
  boost::unordered_flat_map<DigestInput, size_t, std::hash<DigestInput>> output_indexes;
  double handshake_weight = 1;
  for (const SampleDetail& detail : source.samples.details)
    handshake_weight = std::max(handshake_weight, detail.handshake_weight);
  for (size_t index = 0; index < output.samples.size(); ++index) {
    SampleDetail& detail = output.details[index];
    detail = {.weight = detail.weight,
              .ttl = detail.ttl,
              .uniform_weight = detail.uniform_weight,
              .handshake_sampling_ratio = std::min(1.0, detail.weight / handshake_weight),
              .quoted_flow = detail.quoted_flow};
    output_indexes[get_packet_identity(output.samples[index].input)] = index;
  }
  output.widen_errors(source.samples);
  for (size_t index = 0; index < source.samples.samples.size(); ++index) {
    const Sample& sample = source.samples.samples[index];
    const SampleDetail& answered = source.samples.details[index];
    if (answered.handshake == Handshake::kUnknown) continue;
    size_t output_index = output.samples.size();
    if (const auto duplicate = output_indexes.find(get_packet_identity(sample.input));
        duplicate != output_indexes.end()) {
      output_index = duplicate->second;
      output_indexes.erase(duplicate);
    } else {
      output.add_sample(sample, {.weight = 0, .ttl = answered.ttl});
    }
    SampleDetail& detail = output.details[output_index];
    detail.handshake = answered.handshake;
    detail.handshake_weight = answered.handshake_weight;
    detail.answered_weight = answered.answered_weight;
    detail.ack_number = answered.ack_number;
    detail.handshake_sampling_ratio = 1;
  }
  if (!source.profile || !measurement.profile) return;
  NormalTraffic normal = std::move(measurement.profile->normal);
  normal.are_answers_visible = true;
  normal.verified_sources = source.profile->normal.verified_sources;
  measurement.profile = source.profile;
  measurement.profile->normal = std::move(normal);
}

}  // namespace bifrost
