#include "probe/handshake_monitor.h"

#include <ranges>

#include "common/protocol_limits.h"

namespace bifrost {
namespace {

// An update reads every buffered ACK.
constexpr Duration kMinTrackerInterval = 20ms;
// It also looks up every recent handshake, which must leave time for many incidents' requests.
constexpr Duration kTrackerIntervalPerHandshake = 1us;
constexpr Duration kMaxTrackerInterval = 150ms;
// The highest of 60 estimates exceeds their mean by about this many standard errors.
constexpr double kPeakErrorCount = 2;

}  // namespace

HandshakeMonitor::HandshakeMonitor(EventLoop& loop, const DigestStore& store,
                                   RecorderGroup& recorders, Duration max_mirror_delay,
                                   Duration retention)
    : loop_(loop),
      store_(store),
      recorders_(recorders),
      hash_(loop.generate_random()),
      trackers_{HandshakeTracker(hash_, loop.generate_random(), max_mirror_delay, retention),
                HandshakeTracker(hash_, loop.generate_random(), max_mirror_delay, retention)} {}

void HandshakeMonitor::set_servers(const std::shared_ptr<const PrefixIndex>& servers) {
  const bool was_tracking = std::exchange(is_tracking_, servers != nullptr);
  for (const Direction direction : kDirections) {
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      recording.handshake_recorder.set_servers(servers, hash_);
    });
    if (was_tracking || !is_tracking_) continue;
    const TimePoint now = loop_.now();
    trackers_[direction].add_input(
        {now, now, {}, {{wire::GAP_REASON_NOT_RECORDING, now - kRetentionWindow, now}}});
  }
}

void HandshakeMonitor::update_trackers() {
  const TimePoint now = loop_.now();
  const Duration duration = now - update_time_;
  const auto handshake_count = static_cast<int64_t>(trackers_[0].count_recent_handshakes() +
                                                    trackers_[1].count_recent_handshakes());
  if (duration < std::clamp(kTrackerIntervalPerHandshake * handshake_count, kMinTrackerInterval,
                            kMaxTrackerInterval))
    return;
  update_time_ = now;
  const TimePoint drained_through = std::min(recorders_.get_drained_through(wire::DIRECTION_IN),
                                             recorders_.get_drained_through(wire::DIRECTION_OUT));
  std::array<HandshakeInput, 2> inputs{{{now, drained_through}, {now, drained_through}}};
  for (const Direction direction : kDirections) {
    inputs[direction].lost_fraction =
        std::max(recorders_.get_lost_fraction(direction),
                 recorders_.get_lost_fraction(kDirections[1 - direction]));
    inputs[direction].loss_totals = recorders_.get_loss_totals(direction);
    HandshakeInput& reverse_input = inputs[1 - direction];
    recorders_.visit_recordings(direction, [&](Recording& recording) {
      HandshakeSegments segments = recording.handshake_recorder.take_segments(
          duration, trackers_[direction].take_syn_buffer());
      reverse_input.segments.push_back(
          {.answers = std::exchange(segments.answers, {}),
           .max_answer_rank = std::exchange(segments.max_answer_rank, UINT32_MAX)});
      inputs[direction].segments.push_back(std::move(segments));
    });
    const Duration age = std::min(duration + HandshakeTracker::kLifetime, kRetentionWindow);
    for (const CoverageGap& gap : store_.get_gaps(direction, now - age, now)) {
      for (HandshakeInput& input : inputs) input.gaps.push_back(gap);
    }
  }
  for (const Direction direction : kDirections) {
    trackers_[direction].add_input(std::move(inputs[direction]));
  }
}

HandshakeRates HandshakeMonitor::measure_rates(const TrafficFilter& filter, Direction direction,
                                               TimePoint start, TimePoint end) const {
  struct SecondCount {
    double count = 0;
    double variance = 0;

    double get_min_count() const { return count - kPeakErrorCount * std::sqrt(variance); }
  };
  const HandshakeTracker& tracker = trackers_[direction];
  const AddressRange range = to_address_range(filter.destination);
  const TimePoint known_through = tracker.get_known_through();
  std::array<SecondCount, kRetentionWindow / 1s> seconds{};
  HandshakeRates rates;
  tracker.visit_handshakes(
      known_through - kRetentionWindow, known_through,
      [&](const RetainedSample& syn) {
        const AddressKey server = get_destination_key(syn.sample.input);
        if (!range.contains({server, server})) return;
        const double weight = 1 / syn.probability;
        // Packets that were read together are spread over the time in which they arrived.
        const double age_s = to_seconds(known_through - syn.sample.time) +
                             syn.max_read_delay_ms * 1e-3 * syn.rank / syn.probability;
        if (age_s < double(seconds.size())) {
          seconds[size_t(age_s)].count += weight;
          seconds[size_t(age_s)].variance += weight * (weight - 1);
        }
        if (syn.sample.time <= start || syn.sample.time > end) return;
        if (syn.matches(filter)) rates.answered_pps += weight;
        if (syn.is_completed) rates.completed_pps += weight * tracker.get_completion_factor();
      },
      find_sample_partition(filter.destination));
  rates.known_time = tracker.get_known_time(start, end);
  const double known_s = to_seconds(tracker.get_sampled_time(start, end));
  for (double* pps : {&rates.answered_pps, &rates.completed_pps}) {
    *pps = known_s > 0 ? *pps / std::max(known_s, to_seconds(kMinTrackerInterval)) : 0;
  }
  // A held mirror delivers the answers of its silent seconds within the next two.
  // Their rate may be that of any other second, also a later one.
  double& peak_pps = rates.peak_answered_pps;
  for (size_t age = 0; age + 2 < seconds.size(); ++age) {
    if (seconds[age + 1].count > 0 && seconds[age + 2].count > 0)
      peak_pps = std::max(peak_pps, seconds[age].get_min_count());
  }
  // A silence may have begun before the oldest retained second.
  std::array<double, 2> max_late_counts{};
  max_late_counts.fill(double(seconds.size()) * peak_pps);
  for (const SecondCount& second : std::views::reverse(seconds)) {
    peak_pps = std::max(peak_pps, second.get_min_count() - std::ranges::max(max_late_counts));
    max_late_counts = {second.count == 0 ? max_late_counts[0] + peak_pps : 0, max_late_counts[0]};
  }
  return rates;
}

}  // namespace bifrost
