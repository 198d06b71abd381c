#include "rpc/peer_clock.h"

#include <algorithm>

namespace bifrost {
namespace {

// NTP changes the rate of each of the two clocks by up to 500 ppm.
Duration get_max_drift(Duration elapsed) {
  return elapsed / 1000;
}

// Up to 18 years of uptime. Sums of a few such values and one wall time cannot overflow.
bool is_valid_monotonic_time(int64_t time_ns) {
  return time_ns >= -(INT64_MAX / 16) && time_ns <= INT64_MAX / 16;
}

Duration clamp_wall_time(int64_t unix_ns) {
  return Duration(std::clamp<int64_t>(unix_ns, 0, INT64_MAX / 2));
}

}  // namespace

wire::Heartbeat PeerClock::make_heartbeat(TimePoint now, WallTime wall_now) const {
  wire::Heartbeat heartbeat;
  heartbeat.set_sent_ns(now.time_since_epoch().count());
  heartbeat.set_sent_unix_ns(wall_now.time_since_epoch().count());
  if (echo_) *heartbeat.mutable_echo() = *echo_;
  return heartbeat;
}

Result<bool> PeerClock::add_heartbeat(const wire::Heartbeat& heartbeat, TimePoint now) {
  const Duration local_sent(heartbeat.echo().sent_ns());
  const Duration peer_received(heartbeat.echo().received_ns());
  const Duration peer_sent(heartbeat.sent_ns());
  const Duration local_received = now.time_since_epoch();
  if (!is_valid_monotonic_time(local_sent.count()) ||
      !is_valid_monotonic_time(peer_received.count()) ||
      !is_valid_monotonic_time(peer_sent.count()) ||
      (heartbeat.has_echo() && (local_sent > local_received || peer_received > peer_sent))) {
    return make_input_error("heartbeat has impossible timestamps");
  }
  echo_.emplace();
  echo_->set_sent_ns(peer_sent.count());
  echo_->set_received_ns(local_received.count());
  if (!heartbeat.has_echo() || TimePoint(local_sent) <= last_echoed_time_) return false;

  const Duration elapsed = local_received - local_sent;
  const Duration round_trip = std::max(elapsed - (peer_sent - peer_received), Duration(0));
  round_trip_ = has_estimate() ? (3 * round_trip_ + round_trip) / 4 : round_trip;
  latest_round_trip_ = round_trip;
  intersect_range({peer_sent - local_received, peer_received - local_sent + get_max_drift(elapsed)},
                  now);
  peer_epoch_ = clamp_wall_time(heartbeat.sent_unix_ns()) - peer_sent;
  last_echoed_time_ = TimePoint(local_sent);
  return true;
}

PeerStatus PeerClock::get_estimate(TimePoint now, WallTime wall_now) const {
  const auto [lower, upper] = get_range(now);
  const Duration offset = (lower + upper) / 2;
  const Duration local_epoch = wall_now.time_since_epoch() - now.time_since_epoch();
  // The heartbeats that waited out a pause must not extend failure timeouts for seconds after it.
  return {.round_trip = std::min(round_trip_, 2 * latest_round_trip_),
          .clock_offset = offset,
          .clock_error = std::max(upper - offset, offset - lower) + excess_drift_,
          .wall_clock_offset = offset + (peer_epoch_ - local_epoch)};
}

PeerClock::OffsetRange PeerClock::get_range(TimePoint now) const {
  const Duration drift = get_max_drift(now - range_time_);
  return {range_.lower - drift, range_.upper + drift};
}

void PeerClock::intersect_range(const OffsetRange& measured, TimePoint now) {
  const OffsetRange previous = has_estimate() ? get_range(now) : measured;
  range_ = {std::max(previous.lower, measured.lower), std::min(previous.upper, measured.upper)};
  range_time_ = now;
  // An empty intersection means that a host was suspended or its clock is slewed faster than
  // assumed. The earlier bounds are then void, and the same may happen in the next interval.
  excess_drift_ = std::max(range_.lower - range_.upper, Duration(0));
  if (excess_drift_ > Duration(0)) {
    range_ = {measured.lower, std::max(measured.upper, measured.lower + round_trip_)};
  }
}

}  // namespace bifrost
