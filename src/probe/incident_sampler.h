// A link's sample budget is shared by all of its destinations, so on a busy link one host gets too
// few samples to show its small entries. While that is so, the destinations with an incident are
// sampled a second time, with a budget that only they share.
#pragma once

#include <map>

#include "probe/recorder_group.h"

namespace bifrost {

// For one direction.
class IncidentSampler {
 public:
  static constexpr size_t kMaxDestinationCount = 1024;

  IncidentSampler(RecorderGroup& recorders, Direction direction)
      : recorders_(recorders), direction_(direction) {}

  // The link's own ring must sample `destination` until `expiry`, which never decreases.
  void request_destination(const Prefix& destination, TimePoint expiry);
  // Call when the link's own ring ends a slice, which lasted `duration` and has `link_samples`.
  void start_slice(std::span<const RetainedSample> link_samples, TimePoint now, Duration duration,
                   Duration retention);

  // True if visit_samples() covers `destination` from `start` onward.
  bool has_samples(const Prefix& destination, TimePoint start) const;
  // Calls visit(const RetainedSample&) for each sample of (start, end], and may omit those of other
  // destinations.
  void visit_samples(const Prefix& destination, TimePoint start, TimePoint end,
                     const auto& visit) const {
    history_.visit_samples(start, end, visit, find_sample_partition(destination));
    recorders_.visit_recordings(direction_, [&](const Recording& recording) {
      recording.incident_ring.visit_samples(start, end, visit);
    });
  }

 private:
  struct Request {
    TimePoint expiry;
    TimePoint start = TimePoint::max();  // Of its samples.
  };

  RecorderGroup& recorders_;
  const Direction direction_;
  std::map<Prefix, Request> requests_;
  TimePoint min_expiry_;
  std::shared_ptr<const PrefixIndex> destinations_;  // Of `requests_`. Null until it is needed.
  bool is_sampling_ = false;
  SampleHistory history_;
};

}  // namespace bifrost
