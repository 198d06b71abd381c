#include "catalog/replica_clocks.h"

namespace bifrost {
namespace {

// The wall clock and the monotonic clock are not read at the same instant.
constexpr Duration kEpochTolerance = 50ms;
// NTP changes the rate of each of two clocks by up to 500 ppm.
constexpr int kDriftDivisor = 1000;

WallTime get_epoch(const Clock& clock) {
  return clock.wall_now() - clock.now().time_since_epoch();
}

}  // namespace

wire::WriterClock make_writer_clock(const std::string& replica_name, const Clock& clock) {
  wire::WriterClock message;
  message.set_replica_name(replica_name);
  message.set_epoch_unix_ms(to_unix_ms(get_epoch(clock)));
  return message;
}

ReplicaClocks::ReplicaClocks(const std::string& local_name, const Clock& clock,
                             TimePoint process_start_time)
    : local_name_(local_name),
      process_start_time_(process_start_time),
      now_(clock.now()),
      local_epoch_(get_epoch(clock)),
      statuses_{{local_name, PeerStatus{}}} {}

void ReplicaClocks::add_replica(const std::string& name, const PeerStatus& status) {
  statuses_[name] = status;
}

bool ReplicaClocks::is_before(const ReplicaTime& first, const ReplicaTime& second) const {
  const std::optional<TimeEstimate> first_time = to_local_time(first);
  const std::optional<TimeEstimate> second_time = to_local_time(second);
  return first_time && second_time &&
         first_time->time + first_time->error < second_time->time - second_time->error;
}

bool ReplicaClocks::has_restart_between(const ReplicaTime& first, const ReplicaTime& second) const {
  const std::optional<TimeEstimate> second_time = to_local_time(second);
  return first.clock.replica_name() == local_name_ && second_time &&
         process_start_time_ < second_time->time - second_time->error;
}

std::optional<TimeEstimate> ReplicaClocks::to_local_time(const ReplicaTime& time) const {
  const auto found = statuses_.find(time.clock.replica_name());
  if (found == statuses_.end()) return std::nullopt;
  const PeerStatus& status = found->second;
  const WallTime epoch = local_epoch_ + status.wall_clock_offset - status.clock_offset;
  const Duration tolerance = kEpochTolerance + status.clock_error;
  if (time.clock.epoch_unix_ms() < to_unix_ms(epoch - tolerance) ||
      time.clock.epoch_unix_ms() > to_unix_ms(epoch + tolerance)) {
    return std::nullopt;
  }
  // The offset is an error and not a correction, because it may have arisen after the event: a
  // suspended virtual machine loses the same time on both of its clocks.
  const TimePoint local_time(time.time - local_epoch_);
  return TimeEstimate{local_time, tolerance + std::chrono::abs(status.wall_clock_offset) +
                                      std::chrono::abs(now_ - local_time) / kDriftDivisor};
}

}  // namespace bifrost
