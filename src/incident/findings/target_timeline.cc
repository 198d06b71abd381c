#include "incident/findings/target_timeline.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/protocol_limits.h"
#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

using TimelineSubject = TimelineRecorder::Subject;
using TimelineVolumes = wire::TargetTimeline::Volumes;
using TransitionsBySubject = std::map<TimelineSubject, std::vector<TimelineTransition>>;

// A rate says nothing about a longer time without a report.
constexpr Duration kMaxIntegratedInterval = 5s;
constexpr int64_t kMaxReplicaSkewMs = to_milliseconds(2 * kMaxClockSkew);

TimelineSubject get_subject(const TimelineTransition& transition) {
  const bool is_limit = transition.state() >= TimelineTransition::STATE_LIMIT_PLACED;
  return {transition.asn(), transition.limit().link(), transition.limit().direction(),
          is_limit ? std::optional(transition.lease_id()) : std::nullopt};
}

TimelineSubject get_subject(const wire::IncidentFindings::Lease& lease) {
  const wire::LeaseStatus& status = lease.status();
  return {lease.asn(), status.limit().link(), status.limit().direction(), status.lease_id()};
}

// Absent for a lease that has ended, is pending, or is about to be ordered again.
std::optional<TimelineTransition::State> find_lasting_state(const wire::LeaseStatus& status) {
  if (status.state() == wire::LEASE_STATE_REVOKED) return TimelineTransition::STATE_LIMIT_REVOKED;
  if (status.state() == wire::LEASE_STATE_REFUSED && status.refusal() >= wire::REFUSAL_CAPACITY)
    return TimelineTransition::STATE_LIMIT_REFUSED;
  if (status.expires_in_ms() == 0) return std::nullopt;
  switch (status.state()) {
    case wire::LEASE_STATE_ACTIVE:
    case wire::LEASE_STATE_ANNOUNCED:
      return TimelineTransition::STATE_LIMIT_PLACED;
    case wire::LEASE_STATE_AWAITING_APPROVAL:
      return TimelineTransition::STATE_LIMIT_AWAITING_APPROVAL;
    case wire::LEASE_STATE_DRY_RUN:
      return TimelineTransition::STATE_LIMIT_DRY_RUN;
    default:
      return std::nullopt;
  }
}

bool is_held(TimelineTransition::State state) {
  return state >= TimelineTransition::STATE_LIMIT_PLACED &&
         state <= TimelineTransition::STATE_LIMIT_DRY_RUN;
}

// Two replicas record one transition at times that differ by their clock skew. If the next
// transition follows within that skew, the two copies of the pair alternate.
void remove_duplicates(std::vector<TimelineTransition>& transitions) {
  std::ranges::stable_sort(transitions, {}, &TimelineTransition::unix_ms);
  std::vector<TimelineTransition> kept;
  for (auto current = transitions.begin(); current != transitions.end(); ++current) {
    if (!kept.empty() && kept.back().state() == current->state()) continue;
    const auto next = std::find_if(current, transitions.end(), [&](const auto& later) {
      return later.state() != current->state();
    });
    const bool is_brief =
        next != transitions.end() && next->unix_ms() - current->unix_ms() < kMaxReplicaSkewMs;
    const bool is_repeated = kept.size() >= 2 && kept.end()[-2].state() == current->state() &&
                             current->unix_ms() - kept.end()[-2].unix_ms() < kMaxReplicaSkewMs;
    if (!is_brief || !is_repeated) kept.push_back(*current);
  }
  transitions = std::move(kept);
}

// Keeps the first and the last transition of each subject for as long as possible, and then
// discards whole subjects, so that no limit seems to last.
void discard_transitions(size_t count, TransitionsBySubject& subjects) {
  while (count > kMaxTransitionCount) {
    auto busiest = std::ranges::max_element(
        subjects, {}, [](const auto& subject) { return subject.second.size(); });
    if (std::vector<TimelineTransition>& transitions = busiest->second; transitions.size() > 2) {
      transitions.erase(transitions.end() - 2);
      --count;
    } else {
      // The flood's subject is the first one.
      count -= subjects.extract(std::prev(subjects.end())).mapped().size();
    }
  }
}

void normalize_transitions(wire::TargetTimeline& timeline) {
  TransitionsBySubject subjects;
  for (TimelineTransition& transition : *timeline.mutable_transitions())
    subjects[get_subject(transition)].push_back(std::move(transition));
  size_t count = 0;
  for (std::vector<TimelineTransition>& transitions : subjects | std::views::values) {
    remove_duplicates(transitions);
    count += transitions.size();
  }
  if (count > kMaxTransitionCount) {
    timeline.set_is_truncated(true);
    discard_transitions(count, subjects);
  }
  timeline.clear_transitions();
  for (TimelineTransition& transition : subjects | std::views::values | std::views::join)
    *timeline.add_transitions() = std::move(transition);
  std::stable_sort(timeline.mutable_transitions()->pointer_begin(),
                   timeline.mutable_transitions()->pointer_end(),
                   [](const TimelineTransition* left, const TimelineTransition* right) {
                     return std::pair(left->unix_ms(), left->state()) <
                            std::pair(right->unix_ms(), right->state());
                   });
}

// `combine` takes two counts. The measured time is the longer one either way.
void combine_volumes(const TimelineVolumes& other, TimelineVolumes& volumes, auto combine) {
  volumes.set_offered_packets(combine(volumes.offered_packets(), other.offered_packets()));
  volumes.set_delivered_packets(combine(volumes.delivered_packets(), other.delivered_packets()));
  volumes.set_offered_bytes(combine(volumes.offered_bytes(), other.offered_bytes()));
  volumes.set_delivered_bytes(combine(volumes.delivered_bytes(), other.delivered_bytes()));
  volumes.set_measured_s(std::max(volumes.measured_s(), other.measured_s()));
  volumes.set_has_unknown_rate(volumes.has_unknown_rate() || other.has_unknown_rate());
}

void merge_timeline(const wire::TargetTimeline& other, wire::TargetTimeline& timeline) {
  combine_volumes(other.volumes(), *timeline.mutable_volumes(), std::ranges::max);
  timeline.set_is_truncated(timeline.is_truncated() || other.is_truncated());
  timeline.mutable_transitions()->MergeFrom(other.transitions());
  normalize_transitions(timeline);
}

// Sums the destinations from `next` on that are within `outer`, or all of them if it is null.
TimelineVolumes sum_nested_volumes(TargetTimelines::const_iterator& next,
                                   TargetTimelines::const_iterator end, const Prefix* outer) {
  TimelineVolumes sum;
  while (next != end && (outer == nullptr || outer->contains(next->first))) {
    const auto& [destination, timeline] = *next++;
    TimelineVolumes volumes = sum_nested_volumes(next, end, &destination);
    combine_volumes(timeline.volumes(), volumes, std::ranges::max);
    combine_volumes(volumes, sum, std::plus());
  }
  return sum;
}

void add_rates(const wire::IncidentFindings& findings, double seconds, TimelineVolumes& volumes) {
  TimelineVolumes interval;
  interval.set_offered_packets(findings.offered_pps() * seconds);
  interval.set_delivered_packets(findings.delivered_pps() * seconds);
  interval.set_offered_bytes(findings.offered_bps() / 8 * seconds);
  interval.set_delivered_bytes(findings.delivered_bps() / 8 * seconds);
  interval.set_measured_s(volumes.measured_s() + seconds);
  interval.set_has_unknown_rate(findings.is_offered_unknown() || findings.is_delivered_unknown() ||
                                (findings.offered_pps() > 0 && findings.offered_bps() == 0));
  combine_volumes(interval, volumes, std::plus());
}

// An impaired driver that measures nothing does not know the rate.
bool is_measured(const wire::DriverReport& report) {
  return !report.is_impaired() || report.findings().offered_pps() > 0;
}

}  // namespace

void merge_timelines(const TargetTimelines& other, TargetTimelines& timelines) {
  for (const auto& [destination, timeline] : other) {
    const auto [element, is_new] = timelines.try_emplace(destination, timeline);
    if (!is_new) merge_timeline(timeline, element->second);
  }
}

wire::TargetTimeline::Volumes sum_volumes(const TargetTimelines& timelines) {
  auto next = timelines.begin();
  return sum_nested_volumes(next, timelines.end(), nullptr);
}

void TimelineRecorder::record_volumes(const wire::DriverReport& report, const Clock& clock) {
  const std::optional<TimePoint> previous_time = std::exchange(report_time_, clock.now());
  if (is_measured(report) && previous_time &&
      clock.now() - *previous_time <= kMaxIntegratedInterval) {
    add_rates(report.findings(), to_seconds(clock.now() - *previous_time),
              *timeline_.mutable_volumes());
  }
}

void TimelineRecorder::record_report(const wire::DriverReport& report, const Clock& clock) {
  if (!destination_) {
    const Result<TrafficFilter> filter = from_wire(report.filter());
    if (!filter) return;
    destination_ = filter->destination;
    *timeline_.mutable_destination() = to_wire(*destination_);
  }
  const wire::IncidentFindings& findings = report.findings();
  const int64_t unix_ms = to_unix_ms(clock.wall_now());
  record_volumes(report, clock);

  TimelineTransition transition;
  if (findings.is_flooded()) {
    add_transition(transition, unix_ms);
  } else if (is_measured(report) && !findings.is_offered_unknown() &&
             latest_indexes_.contains(get_subject(transition))) {
    transition.set_state(TimelineTransition::STATE_FLOOD_ENDED);
    add_transition(transition, unix_ms);
  }
  transition.set_state(TimelineTransition::STATE_ENTRY_NAMED);
  for (const auto* entries : {&findings.ingress(), &findings.reentries()}) {
    for (const wire::IncidentFindings::Entry& entry : *entries) {
      if (latest_indexes_.contains({entry.asn(), entry.link(), entry.direction(), {}})) continue;
      transition.set_asn(entry.asn());
      transition.mutable_limit()->set_link(entry.link());
      transition.mutable_limit()->set_direction(entry.direction());
      add_transition(transition, unix_ms);
    }
  }
  record_limits(findings, unix_ms);
  if (timeline_.transitions_size() <= kMaxTransitionCount) return;
  normalize_transitions(timeline_);
  index_transitions();
}

void TimelineRecorder::record_limits(const wire::IncidentFindings& findings, int64_t unix_ms) {
  std::set<int> current_indexes;
  const auto record_lease = [&](const wire::IncidentFindings::Lease& lease) {
    const wire::LeaseStatus& status = lease.status();
    const std::optional<TimelineTransition::State> state = find_lasting_state(status);
    const auto latest = latest_indexes_.find(get_subject(lease));
    if (state && (latest == latest_indexes_.end() ||
                  timeline_.transitions(latest->second).state() != *state)) {
      TimelineTransition transition;
      transition.set_state(*state);
      transition.set_asn(lease.asn());
      transition.set_lease_id(status.lease_id());
      transition.set_refusal(status.refusal());
      *transition.mutable_limit() = status.limit();
      current_indexes.insert(timeline_.transitions_size());
      add_transition(std::move(transition), unix_ms);
    } else if (latest != latest_indexes_.end() && status.expires_in_ms() > 0) {
      current_indexes.insert(latest->second);
    }
  };
  std::ranges::for_each(findings.limits(), record_lease);
  std::ranges::for_each(findings.request_limits(), record_lease);
  if (findings.has_redirect()) record_lease(findings.redirect().lease());
  for (const int index : latest_indexes_ | std::views::values) {
    if (current_indexes.contains(index) || !is_held(timeline_.transitions(index).state())) continue;
    TimelineTransition end = timeline_.transitions(index);
    end.set_state(TimelineTransition::STATE_LIMIT_ENDED);
    add_transition(std::move(end), unix_ms);
  }
}

void TimelineRecorder::add_transition(TimelineTransition transition, int64_t unix_ms) {
  const int index = timeline_.transitions_size();
  auto latest = latest_indexes_.find(get_subject(transition));
  if (latest == latest_indexes_.end()) {
    // A member can invent links and leases.
    if (index >= kMaxTransitionCount && transition.has_limit())
      return timeline_.set_is_truncated(true);
    latest = latest_indexes_.emplace(get_subject(transition), index).first;
  } else {
    const TimelineTransition& previous = timeline_.transitions(latest->second);
    if (previous.state() == transition.state()) return;
    // The previous time may be from another replica's clock.
    unix_ms = std::max(unix_ms, previous.unix_ms() + 1);
  }
  latest->second = index;
  transition.set_unix_ms(unix_ms);
  *timeline_.add_transitions() = std::move(transition);
}

void TimelineRecorder::index_transitions() {
  latest_indexes_.clear();
  for (int index = 0; index < timeline_.transitions_size(); ++index)
    latest_indexes_[get_subject(timeline_.transitions(index))] = index;
}

void TimelineRecorder::merge_stored_timelines(const TargetTimelines& stored) {
  if (!destination_ || !stored.contains(*destination_)) return;
  merge_timeline(stored.at(*destination_), timeline_);
  index_transitions();
}

void TimelineRecorder::write_timeline(TargetTimelines& timelines) const {
  if (destination_) merge_timelines({{*destination_, timeline_}}, timelines);
}

}  // namespace bifrost
