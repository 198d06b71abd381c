// When a target's flood, entries and limits changed, and how much traffic it had. Each replica
// derives this from the driver's reports, and it is stored with the snapshots that are written
// anyway. Copies merge without coordination: transitions are united, and volumes take the maximum.
#pragma once

#include <map>
#include <optional>

#include "common/address.h"
#include "common/clock.h"
#include "proto/incident.pb.h"
#include "proto/timeline.pb.h"

namespace bifrost {

// Of one target. Beyond it, the intermediate transitions of the busiest subject are discarded.
inline constexpr int kMaxTransitionCount = 1024;

using TimelineTransition = wire::TargetTimeline::Transition;
using TargetTimelines = std::map<Prefix, wire::TargetTimeline>;  // By destination.

void merge_timelines(const TargetTimelines& other, TargetTimelines& timelines);

// The traffic of all destinations, each packet counted once. If one destination contains another,
// the result is a lower bound.
wire::TargetTimeline::Volumes sum_volumes(const TargetTimelines& timelines);

class TimelineRecorder {
 public:
  void record_report(const wire::DriverReport& report, const Clock& clock);
  // For a report of which only the rates have changed.
  void record_volumes(const wire::DriverReport& report, const Clock& clock);
  // Continues from the timeline of this target's destination in `stored`.
  void merge_stored_timelines(const TargetTimelines& stored);
  void write_timeline(TargetTimelines& timelines) const;

  // The member, link, direction and lease of a limit; of an entry, without a lease; or the flood.
  using Subject = std::tuple<uint32_t, std::string, int, std::optional<std::string>>;

 private:
  void record_limits(const wire::IncidentFindings& findings, int64_t unix_ms);
  void add_transition(TimelineTransition transition, int64_t unix_ms);
  void index_transitions();

  std::optional<Prefix> destination_;
  wire::TargetTimeline timeline_;
  std::map<Subject, int> latest_indexes_;  // In `timeline_.transitions`.
  std::optional<TimePoint> report_time_;
};

}  // namespace bifrost
