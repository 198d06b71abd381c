#include "probe/recorder_group.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "common/metrics.h"

namespace bifrost {
namespace {

// Gaps of one reason that are closer than this are logged and counted as one.
constexpr Duration kMinGapSeparation = 5s;

}  // namespace

PacketSink& RecorderGroup::add_recorder(std::span<const Direction> directions) {
  const auto on_surge = [this] { loop_.post(guard_.wrap_callback([this] { surge_handler_(); })); };
  PacketRecorder& recorder = *recorders_.emplace_back(
      std::make_unique<PacketRecorder>(loop_, store_, directions, on_surge));
  if (records_peers_) set_peer_recording(true);
  return recorder;
}

void RecorderGroup::remove_recorder(const PacketSink& sink) {
  const auto recorder = std::ranges::find(recorders_, &sink, &std::unique_ptr<PacketRecorder>::get);
  for (const Direction direction : kDirections) {
    const std::optional<InputProgress> progress = (*recorder)->take_progress(direction);
    if (!progress) continue;
    for (const CoverageGap& gap : progress->new_gaps) add_gap(direction, gap);
    add_gap(direction,
            {wire::GAP_REASON_INPUT_DISCONNECTED, progress->drained_through, loop_.now()});
    (*recorder)->visit_recording(direction, [&](const Recording& recording) {
      store_.remove_writer(direction, recording.writer);
    });
  }
  recorders_.erase(recorder);
}

double RecorderGroup::get_lost_fraction(Direction direction) const {
  constexpr double kMinReportedFraction = 0.01;
  const auto [packet_count, lost_count] = losses_[direction];
  const double fraction = lost_count / (packet_count + lost_count + 1);
  return fraction < kMinReportedFraction ? 0
                                         : std::min(fraction, kMaxLossRatio / (kMaxLossRatio + 1));
}

void RecorderGroup::set_peer_recording(bool is_enabled) {
  records_peers_ = is_enabled;
  for (const auto& recorder : recorders_) {
    recorder->set_peer_recorder(is_enabled ? std::make_unique<PeerRecorder>(loop_.generate_random())
                                           : nullptr);
  }
}

void RecorderGroup::synchronize_inputs() {
  for (const auto& drain : drain_handlers_) drain();
  const TimePoint now = loop_.now();
  const double decay =
      std::exp(-to_seconds(now - std::exchange(loss_update_time_, now)) / to_seconds(kLossWindow));
  for (const Direction direction : kDirections) {
    LossCounts& loss = losses_[direction];
    loss = {decay * loss.packet_count, decay * loss.lost_count};
    TimePoint drained_through = now;
    bool has_input = false;
    for (const auto& recorder : recorders_) {
      const std::optional<InputProgress> progress = recorder->take_progress(direction);
      if (!progress) continue;
      has_input = true;
      for (LossCounts* counts : {&loss, &loss_totals_[direction]}) {
        counts->packet_count += progress->new_packet_count;
        counts->lost_count += progress->new_lost_count;
      }
      drained_through = std::min(drained_through, progress->drained_through);
      for (const CoverageGap& gap : progress->new_gaps) add_gap(direction, gap);
    }
    if (!has_input) {
      add_gap(direction,
              {wire::GAP_REASON_INPUT_DISCONNECTED, drained_through_[direction], drained_through});
    }
    drained_through_[direction] = drained_through;
  }
}

void RecorderGroup::add_gap(Direction direction, const CoverageGap& gap) {
  store_.add_gap(direction, gap);
  if (gap.start < summarized_through_) {
    summarized_through_ = TimePoint::min();
    ++coverage_version_;
  }
  const auto [last_end, is_first] = last_gap_ends_.try_emplace({direction, gap.reason}, gap.end);
  if (is_first || gap.start - last_end->second >= kMinGapSeparation) {
    spdlog::warn("coverage gap in direction {}: {} on link {}", to_string(direction),
                 to_string(gap.reason), link_);
    get_counter("probe_input_gaps_total", "Coverage gaps that inputs reported.",
                {{"reason", to_string(gap.reason)}})
        .Increment();
  }
  last_end->second = gap.end;
}

}  // namespace bifrost
