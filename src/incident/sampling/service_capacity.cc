#include "incident/sampling/service_capacity.h"

#include "evidence/limit_decision.h"
#include "evidence/separability.h"

namespace bifrost {
namespace {

// A flow table keeps the answers to a flood for about this long.
constexpr Duration kAnswerLabelDuration = 500ms;
// The count of the answers is exact, but a service may send many packets for one request, or one
// for many. The answered samples bound the requests, with this upper margin for their error.
constexpr double kAnsweredRateMargin = 1.5;
constexpr double kMinUnansweredRatio = 1.1;
// Slow answers and a rising rate explain a smaller part. Once the victim has been saturated, a
// small part shows that the estimate is too high.
constexpr double kMinFirstUnansweredFraction = 0.3;
constexpr double kMaxRemainingUnansweredFraction = 0.01;
// Of a ceiling, which is twice the earlier peak.
constexpr double kMinServedCeilingFraction = 0.6;

struct RequestRates {
  // Of the time for which the labels are reliable.
  LinkTraffic answered;
  LinkTraffic unanswered;
  // The last two seconds, which contain the one in which the answers were counted.
  std::array<LinkTraffic, 2> seconds;
};

RequestRates measure_requests(const WeightedSamples& samples, std::span<const TrafficGroup> groups,
                              Vector vector) {
  const TimePoint newest_time = samples.get_newest_time();
  RequestRates rates;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const Duration age = newest_time - samples.samples[index].time;
    const ObservedPacket packet = samples.get_packet(index);
    if (age >= 2s || !matches_vector(packet.input, vector)) continue;
    // The count of the answers includes those to a separable flood.
    const std::optional<size_t> group = find_group(groups, packet);
    if (group && is_separable(groups[*group]) && packet.flow != FlowLabel::kAnswered) continue;
    rates.seconds[age / 1s].add_sample(Handshake::kUnknown, packet.weight_pps, 0);
    if (age >= kAnswerLabelDuration || packet.is_proven()) continue;
    (packet.flow == FlowLabel::kAnswered ? rates.answered : rates.unanswered)
        .add_sample(
            Handshake::kUnknown,
            packet.weight_pps / to_seconds(std::min(kAnswerLabelDuration, samples.duration)), 0);
  }
  return rates;
}

// True if both the labels and the count of the answers show that over `min_fraction` of the newest
// requests get none. Unlike whole seconds, this needs no long interval between two rounds.
bool lacks_answers(const RequestRates& requests, double answer_pps, double min_fraction) {
  const double request_pps = requests.answered.delivered_pps + requests.unanswered.delivered_pps;
  return std::min(requests.unanswered.get_rate_pps(), request_pps - answer_pps) >
         min_fraction * request_pps;
}

}  // namespace

void update_service_capacities(const WeightedSamples& samples, std::span<const TrafficGroup> groups,
                               const VictimProfile& profile, ServiceCapacities& capacities) {
  if (samples.samples.empty() || samples.duration == 0s || !profile.normal.ceilings_pps) return;
  for (const Vector vector : {wire::VECTOR_UDP, wire::VECTOR_ICMP}) {
    const double answer_pps = profile.answers.pps[vector];
    const double min_served_pps =
        kMinServedCeilingFraction * (*profile.normal.ceilings_pps)[vector];
    if (answer_pps <= min_served_pps) continue;
    const RequestRates requests = measure_requests(samples, groups, vector);
    const double answered_pps = requests.answered.delivered_pps;
    const bool is_one_per_request = answer_pps <= kAnsweredRateMargin * answered_pps &&
                                    answer_pps >= requests.answered.get_rate_pps();
    const double served_pps = is_one_per_request ? answer_pps : answered_pps;
    if (served_pps <= min_served_pps) continue;
    ServiceCapacity& capacity = capacities[vector];
    const auto exceeds_answers = [&](const LinkTraffic& second) {
      return second.get_rate_pps() > kMinUnansweredRatio * std::max(answer_pps, served_pps);
    };
    if (std::ranges::all_of(requests.seconds, exceeds_answers) ||
        lacks_answers(requests, answer_pps,
                      capacity.is_saturated ? kMaxRemainingUnansweredFraction
                                            : kMinFirstUnansweredFraction)) {
      capacity = {served_pps, true};
    } else if (!capacity.is_saturated) {
      capacity.served_pps = std::max(capacity.served_pps, served_pps);
    } else if (is_one_per_request) {
      // The maximum of the sampled rates would rise with their errors.
      capacity.served_pps = std::max(capacity.served_pps, answer_pps);
    }
    capacity.has_sessions = answer_pps < requests.answered.get_rate_pps();
  }
}

}  // namespace bifrost
