// Remembers when a signature last showed a flood. Such a flood explains the alert, also while it
// pauses or a limit hides it, so other traffic is then not judged by its rate alone.
#pragma once

#include "incident/scheduling/observation_set.h"

namespace bifrost {

class SignatureMemory {
 public:
  SignatureMemory(const ObservationSet& observations, TimePoint start_time)
      : observations_(observations), start_time_(start_time) {}

  // Call after `stream` has labelled `samples`. `flood_time` is the latest sign of a limited flood.
  void record_groups(const SampleStream& stream, const WeightedSamples& samples,
                     const NormalTraffic& normal, std::span<const LimitedTraffic> limited,
                     TimePoint flood_time);
  void clear() { signature_time_ = TimePoint::min(); }

  // `awaits_history`: some of the victim's retained samples have not been labelled yet.
  EarlierFlood get_earlier_flood(const SampleStream& stream, bool awaits_history,
                                 TimePoint now) const;

 private:
  TimePoint get_limited_flood_time(const TrafficFilter& filter) const;

  ObservationSet observations_;
  TimePoint start_time_;
  TimePoint signature_time_ = TimePoint::min();
};

}  // namespace bifrost
