#include "incident/offered_vector_watcher.h"

namespace bifrost {
namespace {

constexpr Duration kMaxVectorQueryInterval = 3s;
constexpr Duration kVectorQueryIntervalPerMember = 30ms;

// Traffic on a link without a baseline counts as legitimate.
bool shows_edge_flood(const RoundResult& result, const VectorWatcher::Settings& settings) {
  RateEstimate rate;
  double baseline_pps = 0;
  for (const auto& [asn, member] : result.get_members()) {
    for (const LinkObservation& link : member.links) {
      if (!link.is_edge() || !link.is_inbound() || !link.rates) continue;
      const wire::RateReport& rates = *link.rates;
      rate.pps += rates.offered_pps();
      rate.packet_count += rates.observed_packet_count();
      baseline_pps += rates.has_baseline_pps() ? rates.baseline_pps() : rates.offered_pps();
    }
  }
  return settings.exceeds_baseline(rate, baseline_pps);
}

}  // namespace

void OfferedVectorWatcher::check_samples(const SampleSet& samples,
                                         const VectorWatcher::Settings& settings) {
  const TimePoint now = environment_.loop.now();
  const SampleSet usable = select_usable_samples(samples, {destination_}, now);
  std::set<Vector> vectors;
  for (const Sample& sample : usable.samples) {
    if (const auto vector = settings.find_uncovered_vector(sample.input)) vectors.insert(*vector);
  }
  const Duration max_interval = std::max<Duration>(
      kMaxVectorQueryInterval,
      kVectorQueryIntervalPerMember * std::ssize(environment_.roster.get()->get_members()));
  for (const Vector vector : vectors) {
    QuerySchedule& schedule = schedules_[vector];
    if (now < schedule.next_time) continue;
    schedule = {now + schedule.interval, std::min(2 * schedule.interval, max_interval)};
    query_rates(vector, select_usable_samples(usable, {destination_, vector}, now), settings);
  }
}

void OfferedVectorWatcher::query_rates(Vector vector, SampleSet samples,
                                       const VectorWatcher::Settings& settings) {
  RoundRequest request{.incident_id = incident_id_,
                       .filter = {destination_, vector},
                       .onset = settings.onset,
                       .is_alliance_wide = true};
  for (const Member& member : environment_.roster.get()->get_members()) {
    request.members.insert(member.asn);
  }
  auto on_outcome = [this, vector, settings, samples = std::move(samples)](const auto& outcome) {
    if (shows_edge_flood(*outcome.result, settings)) on_flood_(vector, samples);
  };
  sender_.send_status_query(std::move(request), std::move(on_outcome));
}

}  // namespace bifrost
