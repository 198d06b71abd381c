#include "evidence/handshake_weights.h"

#include "packet/traffic_filter.h"

namespace bifrost {

HandshakeCoverage::HandshakeCoverage(std::span<const WeightedSamples* const> batches) {
  for (const WeightedSamples* batch : batches) {
    for (size_t index = 0; index < batch->samples.size(); ++index) {
      if (batch->details[index].handshake == Handshake::kUnknown) continue;
      start = std::min(start, batch->samples[index].time);
      end = std::max(end, batch->samples[index].time);
    }
  }
  // The victim has stopped answering. Without that proof, a gap may hide the answers.
  if (start > end && !batches.empty() && batches.back()->unanswered_duration > Duration::zero()) {
    end = batches.back()->unanswered_end;
    start = end - batches.back()->unanswered_duration;
  }
}

bool HandshakeCoverage::covers(const Sample& sample) const {
  return start <= sample.time && sample.time <= end &&
         matches_vector(sample.input, wire::VECTOR_TCP_SYN);
}

HandshakeScale::HandshakeScale(const WeightedSamples& samples, std::span<const uint32_t> indexes)
    : samples_(samples) {
  for (const uint32_t index : indexes) {
    const SampleDetail& detail = samples.details[index];
    if (detail.lacks_link_outcomes) hosts_[get_host(index)].unrepresented_weight += detail.weight;
  }
  if (hosts_.empty()) return;
  for (const uint32_t index : indexes) {
    hosts_[get_host(index)].handshake_weight += samples.details[index].handshake_weight;
  }
}

double HandshakeScale::get_handshake_weight(uint32_t index) const {
  const double weight = samples_.details[index].handshake_weight;
  if (weight == 0 || hosts_.empty()) return weight;
  const HostWeights& host = hosts_.at(get_host(index));
  return weight * (1 + host.unrepresented_weight / host.handshake_weight);
}

double estimate_unlooped_syn_fraction(const EvidenceWindow::Round& round) {
  if (std::ranges::none_of(round.has_looped, std::identity{})) return 1;
  const WeightedSamples& samples = round.result->get_samples();
  double syn_count = 1;
  double looped_count = 0;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    if (samples.details[index].uniform_weight == 0 ||
        !matches_vector(samples.samples[index].input, wire::VECTOR_TCP_SYN)) {
      continue;
    }
    ++syn_count;
    if (round.has_looped[index]) ++looped_count;
  }
  return 1 - looped_count / syn_count;
}

}  // namespace bifrost
