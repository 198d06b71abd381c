// Finds the hosts of an aggregate that its driver misjudges, because it sees only their sum: a host
// whose further flood is within the prefix's ceiling, and one whose flood alone keeps the prefix's
// rule. An outlier only gets its own driver, which then decides, so a false one limits nothing.
#pragma once

#include "incident/incident_settings.h"
#include "incident/planning/lease_set.h"
#include "incident/sampling/host_traffic.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

struct AggregateObservations {
  const SampleStream& stream;  // The victim's own samples.
  const NormalTraffic& normal;
  const LeaseSet& leases;
  const IncidentSettings& settings;
  const wire::IncidentFindings& findings;
  // The destinations of the records that the aggregate serves, sorted.
  std::span<const Prefix> destinations;

  bool has_override(const DirectedLink& link) const;
};

class HostOutlierFinder {
 public:
  using Input = AggregateObservations;

  // Returns some of `input.destinations`. Ignores the samples up to `start_time`, and those that an
  // earlier call has used.
  std::vector<Prefix> find_outliers(const Input& input, TimePoint start_time);
  bool has_new_round(const SampleStream& stream) const;

 private:
  static std::vector<Prefix> select_outliers(const TrafficByHost& hosts, size_t host_count,
                                             double min_weight);
  static TrafficByHost measure_excess_rates(const Input& input, const WeightedSamples& samples,
                                            const std::vector<bool>& is_tolerated);
  void count_limited_samples(const Input& input, const EvidenceWindow::Round& round,
                             const std::vector<bool>& is_tolerated);

  TimePoint newest_time_ = TimePoint::min();  // Of the samples used so far.
  TimePoint count_start_time_ = TimePoint::min();
  TrafficByHost limited_samples_;  // Since `count_start_time_`.
};

}  // namespace bifrost
