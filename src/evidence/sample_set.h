// The samples of one round or one order.
#pragma once

#include <algorithm>
#include <vector>

#include "common/protocol_limits.h"
#include "packet/flow_key.h"
#include "packet/sample_batch.h"
#include "profile/observed_packet.h"

namespace bifrost {

// Samples with times on the local monotonic clock. A sample with time t was really taken in
// [t - error_before, t + error_after]; the path delay is not included.
struct SampleSet {
  std::vector<Sample> samples;
  Duration error_before{};
  Duration error_after{};
  Duration path_delay = kMaxPathDelay;  // The longest time from an upstream probe to the sample.

  // These require a set that is not empty.
  TimePoint get_oldest_time() const { return std::ranges::min(samples, {}, &Sample::time).time; }
  TimePoint get_newest_time() const { return std::ranges::max(samples, {}, &Sample::time).time; }

  // Returns the `candidates` whose input is not in this set. Links on one path sample the same
  // packets, which must not look like a flood of repeated ones.
  std::vector<Sample> select_new_inputs(std::vector<Sample> candidates) const;

  void widen_errors(const SampleSet& other);
  // The batch's window covers the errors and the path delay.
  wire::SampleBatch encode_batch(TimePoint reference_time) const;
};

// What the victim knows about a sample besides its digest input.
struct SampleDetail {
  double weight = 1;  // The number of packets that it represents.
  std::optional<uint8_t> ttl;
  Handshake handshake = Handshake::kUnknown;
  // With a known handshake: the SYNs that it represents if only such samples are counted.
  double handshake_weight = 0;
  // The weight if only uniformly drawn samples are counted. Answered SYNs are older than those.
  double uniform_weight = weight;
  std::optional<uint32_t> ack_number;  // Would complete an incomplete handshake.
  bool lacks_link_outcomes = false;    // A SYN from a probe that gave no handshake in this batch.
  bool is_censored = false;            // A SYN from an overloaded probe, which omits most failures.
  // Below 1 if the handshakes come from other probes, which sample a smaller part of the SYNs.
  double handshake_sampling_ratio = 1;
  // With a known handshake: the part of `handshake_weight` that the victim was seen to answer.
  double answered_weight = 0;
  FlowLabel flow = FlowLabel::kUnknown;
  FlowKey quoted_flow = 0;  // For an ICMP error.
};

// A batch may be sent in two disjoint parts, each of which represents all of its packets.
enum class Look : uint8_t { kWhole, kFirst, kSecond };

struct WeightedSamples : SampleSet {
  std::vector<SampleDetail> details;  // One per sample.
  // The time in which the victim received the represented packets. Zero if the weights are only
  // relative, as for uploads.
  Duration duration{};
  // For this long before `unanswered_end`, the probes had no gap and the victim answered no SYN.
  Duration unanswered_duration{};
  TimePoint unanswered_end;
  bool has_quotes = false;        // The source supplies SampleDetail::quoted_flow.
  bool is_partial = false;        // A probe did not answer, so the samples may lack whole entries.
  bool is_second_lookup = false;  // See EvidenceWindow::start_second_lookup().
  Look look = Look::kWhole;

  void add_sample(const Sample& sample, const SampleDetail& detail = {});
  // `pps_per_packet` converts the weight to a rate.
  ObservedPacket get_packet(size_t index, double pps_per_packet = 1) const {
    const SampleDetail& detail = details[index];
    return {samples[index].input,           detail.ttl, detail.handshake,
            detail.weight * pps_per_packet, false,      detail.flow};
  }
  // A stalled probe reads a backlog at once, but its packets took longer to arrive.
  Duration get_backlog_duration() const;
};

// Returns the factor from the weights in `batches` to rates, or 0 if they are only relative.
double get_pps_per_packet(std::span<const WeightedSamples* const> batches);

// Keeps at most `max_repeat_count` samples of each digest input, evenly spaced in the order of
// `samples`, and preserves the input's total weight.
WeightedSamples limit_repeats(const WeightedSamples& samples, size_t max_repeat_count);

// Returns `max_count` evenly spaced elements, or all of them if there are fewer.
template <typename T>
std::vector<T> select_evenly(const std::vector<T>& elements, size_t max_count) {
  if (elements.size() <= max_count) return elements;
  std::vector<T> selected;
  selected.reserve(max_count);
  for (size_t index = 0; index < max_count; ++index) {
    const size_t begin = index * elements.size() / max_count;
    const size_t end = (index + 1) * elements.size() / max_count;
    // A fixed offset within each stratum would alias with periodic traffic.
    const uint64_t scrambled_index = (index * index * 0x9e3779b97f4a7c15U) >> 40;
    selected.push_back(elements[begin + scrambled_index % (end - begin)]);
  }
  return selected;
}

}  // namespace bifrost
