#include "incident/sampling/service_capacity.h"

#include "evidence/limit_decision.h"

namespace bifrost {
namespace {

// A flow table keeps the answers to a flood for about this long.
constexpr Duration kAnswerLabelDuration = 500ms;
// The count of the answers is exact, but a service may send many packets for one request, or one
// for many. The answered samples bound the requests, with this upper margin for their error.
constexpr double kAnsweredRateMargin = 1.5;
constexpr double kMinUnansweredRatio = 1.1;
// Of a ceiling, which is twice the earlier peak.
constexpr double kMinServedCeilingFraction = 0.6;

struct RequestRates {
  LinkTraffic answered;
  // The last two seconds, which contain the one in which the answers were counted.
  std::array<LinkTraffic, 2> seconds;
};

RequestRates measure_requests(const WeightedSamples& samples, Vector vector) {
  const TimePoint newest_time = samples.get_newest_time();
  RequestRates rates;
  for (size_t index = 0; index < samples.samples.size(); ++index) {
    const Duration age = newest_time - samples.samples[index].time;
    const ObservedPacket packet = samples.get_packet(index);
    if (age >= 2s || !matches_vector(packet.input, vector)) continue;
    rates.seconds[age / 1s].add_sample(Handshake::kUnknown, packet.weight_pps, 0);
    if (age < kAnswerLabelDuration && packet.flow == FlowLabel::kAnswered)
      rates.answered.add_sample(Handshake::kUnknown,
                                packet.weight_pps / to_seconds(kAnswerLabelDuration), 0);
  }
  return rates;
}

}  // namespace

void update_service_capacities(const WeightedSamples& samples, const VictimProfile& profile,
                               ServiceCapacities& capacities) {
  if (samples.samples.empty() || samples.duration == 0s || !profile.normal.ceilings_pps) return;
  for (const Vector vector : {wire::VECTOR_UDP, wire::VECTOR_ICMP}) {
    const double answer_pps = profile.answers.pps[vector];
    const double min_served_pps =
        kMinServedCeilingFraction * (*profile.normal.ceilings_pps)[vector];
    if (answer_pps <= min_served_pps) continue;
    const RequestRates requests = measure_requests(samples, vector);
    const double answered_pps = requests.answered.delivered_pps;
    const bool is_one_per_request = answer_pps <= kAnsweredRateMargin * answered_pps &&
                                    answer_pps >= requests.answered.get_rate_pps();
    const double served_pps = is_one_per_request ? answer_pps : answered_pps;
    if (served_pps <= min_served_pps) continue;
    ServiceCapacity& capacity = capacities[vector];
    if (std::ranges::all_of(requests.seconds, [&](const LinkTraffic& second) {
          return second.get_rate_pps() > kMinUnansweredRatio * std::max(answer_pps, served_pps);
        })) {
      capacity = {served_pps, true};
    }
    capacity.served_pps = std::max(capacity.served_pps, served_pps);
  }
}

}  // namespace bifrost
