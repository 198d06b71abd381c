// The victim's probes cannot judge a further vector that bypasses them or that is older than their
// history. For such a vector, this watcher asks the members for the rates of their links. The
// vector floods if their total exceeds `min_excess_pps` plus twice the total from before the
// incident's onset.
#pragma once

#include "incident/incident_driver.h"
#include "incident/vector_watcher.h"

namespace bifrost {

class AllianceVectorWatcher {
 public:
  // Gets the samples that caused the query. Must not destroy the watcher during the call.
  using FloodHandler = std::function<void(Vector, const SampleSet&)>;

  AllianceVectorWatcher(const DriverEnvironment& environment, std::string incident_id,
                        const Prefix& destination, FloodHandler on_flood)
      : environment_(environment),
        incident_id_(std::move(incident_id)),
        destination_(destination),
        on_flood_(std::move(on_flood)) {}

  // Checks each uncovered vector of uploaded or sFlow samples.
  void check_samples(const SampleSet& samples, const VectorWatcher::Settings& settings);
  // `samples` may be empty.
  void check_vector(Vector vector, const SampleSet& samples,
                    const VectorWatcher::Settings& settings);

 private:
  struct QuerySchedule {
    TimePoint next_time = TimePoint::min();
    Duration interval = 500ms;  // Doubles with each query.
  };

  void query_rates(Vector vector, SampleSet samples, const VectorWatcher::Settings& settings);

  DriverEnvironment environment_;
  const std::string incident_id_;
  const Prefix destination_;
  FloodHandler on_flood_;
  RoundSender sender_{environment_.loop, environment_.requester, environment_.roster,
                      environment_.local_asn};
  std::map<Vector, QuerySchedule> schedules_;
};

}  // namespace bifrost
