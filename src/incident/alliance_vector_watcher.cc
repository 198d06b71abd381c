#include "incident/alliance_vector_watcher.h"

#include "evidence/rate_total.h"

namespace bifrost {
namespace {

constexpr Duration kMaxVectorQueryInterval = 3s;
constexpr Duration kVectorQueryIntervalPerMember = 30ms;

// An inbound edge link without a baseline counts as legitimate. Any other such link is ignored,
// because it may carry the packets of those that have one.
bool shows_vector_flood(const RoundResult& result, const VectorWatcher::Settings& settings) {
  RateTotal offered(result.get_origin());
  RateTotal packet_count = offered;
  RateTotal baseline = offered;
  for (const LinkObservation* link : find_reporting_links(result)) {
    const wire::RateReport& rates = *link->rates;
    if (!rates.has_baseline_pps() && !(link->is_edge() && link->is_inbound())) continue;
    offered.add_rate(*link, rates.offered_pps());
    packet_count.add_rate(*link, rates.observed_packet_count());
    baseline.add_rate(*link, rates.has_baseline_pps() ? rates.baseline_pps() : rates.offered_pps());
  }
  return settings.exceeds_baseline({offered.get_pps(), packet_count.get_pps()}, baseline.get_pps());
}

}  // namespace

void AllianceVectorWatcher::check_samples(const SampleSet& samples,
                                          const VectorWatcher::Settings& settings) {
  const SampleSet usable = select_usable_samples(samples, {destination_}, environment_.loop.now());
  std::set<Vector> vectors;
  for (const Sample& sample : usable.samples) {
    if (const auto vector = settings.find_uncovered_vector(sample.input)) vectors.insert(*vector);
  }
  for (const Vector vector : vectors) check_vector(vector, usable, settings);
}

void AllianceVectorWatcher::check_vector(Vector vector, const SampleSet& samples,
                                         const VectorWatcher::Settings& settings) {
  const TimePoint now = environment_.loop.now();
  QuerySchedule& schedule = schedules_[vector];
  if (now < schedule.next_time) return;
  const Duration max_interval = std::max<Duration>(
      kMaxVectorQueryInterval,
      kVectorQueryIntervalPerMember * std::ssize(environment_.roster.get()->get_members()));
  schedule = {now + schedule.interval, std::min(2 * schedule.interval, max_interval)};
  query_rates(vector, select_usable_samples(samples, {destination_, vector}, now), settings);
}

void AllianceVectorWatcher::query_rates(Vector vector, SampleSet samples,
                                        const VectorWatcher::Settings& settings) {
  RoundRequest request{.incident_id = incident_id_,
                       .filter = {destination_, vector},
                       .onset = settings.onset,
                       .is_alliance_wide = true};
  for (const Member& member : environment_.roster.get()->get_members()) {
    request.members.insert(member.asn);
  }
  auto on_outcome = [this, vector, settings, samples = std::move(samples)](const auto& outcome) {
    if (shows_vector_flood(*outcome.result, settings)) on_flood_(vector, samples);
  };
  sender_.send_status_query(std::move(request), std::move(on_outcome));
}

}  // namespace bifrost
