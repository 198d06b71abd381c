#include "lease/timed_filter.h"

namespace bifrost {
namespace {

wire::TimedFilter make_timed_filter(const wire::TrafficFilter& filter, TimePoint time) {
  wire::TimedFilter message;
  *message.mutable_filter() = filter;
  message.set_time_ns(time.time_since_epoch().count());
  return message;
}

TimePoint get_time_bound(TimeEstimate estimate, TimeBound bound) {
  return estimate.time + (bound == TimeBound::kLower ? -estimate.error : estimate.error);
}

}  // namespace

wire::TimedFilter to_wire(const TimedFilter& timed_filter) {
  return make_timed_filter(to_wire(timed_filter.filter), timed_filter.time);
}

std::optional<TimedFilter> from_wire(const wire::TimedFilter& message) {
  if (!message.has_filter()) return std::nullopt;
  const Result<TrafficFilter> filter = from_wire(message.filter());
  if (!filter) return std::nullopt;
  return TimedFilter{*filter, TimePoint(Duration(message.time_ns()))};
}

wire::TimedFilter translate_time(const wire::AgedFilter& message, TimeEstimate reference,
                                 TimeBound bound) {
  reference.time -= std::chrono::milliseconds(message.age_ms());
  return make_timed_filter(message.filter(), get_time_bound(reference, bound));
}

wire::TimedFilter translate_time(const wire::TimedFilter& message, const PeerStatus& sender,
                                 TimeBound bound) {
  const TimeEstimate estimate{sender.to_local_time(message.time_ns()), sender.clock_error};
  return make_timed_filter(message.filter(), get_time_bound(estimate, bound));
}

}  // namespace bifrost
