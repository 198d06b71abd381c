// What one driver has observed. The driver writes it, and the classes of this directory read it.
#pragma once

#include "incident/incident_settings.h"
#include "incident/planning/lease_set.h"
#include "incident/sampling/link_counts.h"
#include "incident/sampling/measurement.h"
#include "incident/sampling/sample_stream.h"

namespace bifrost {

struct SampleStreams {
  SampleStreams() = default;
  SampleStreams(const SampleStreams&) = delete;
  SampleStreams& operator=(const SampleStreams&) = delete;

  SampleStream own{SampleSource::kVictim};
  SampleStream offered{SampleSource::kOffered};
  SampleStream history{SampleSource::kHistory};
  SampleStream links{SampleSource::kLinks, RoundSchedule(kLinkRoundBackoffFactor)};
  // Of streams that are due at the same time, the first one goes first.
  const std::array<SampleStream*, 4> all{&own, &offered, &history, &links};
};

// The references must outlive every copy.
struct ObservationSet {
  const IncidentSettings& settings;
  SampleStreams& streams;
  const Measurement& victim;  // The latest one, without samples.
  const LeaseSet& leases;
  const LinkCounts& counts;
};

}  // namespace bifrost
