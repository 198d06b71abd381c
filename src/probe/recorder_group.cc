#include "probe/recorder_group.h"

#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace bifrost {
namespace {

// Gaps of one reason that are closer than this are logged and counted as one.
constexpr Duration kMinGapSeparation = 5s;

}  // namespace

PacketSink& RecorderGroup::add_recorder(std::span<const Direction> directions) {
  const auto on_surge = [this] { loop_.post(guard_.wrap_callback([this] { surge_handler_(); })); };
  return *recorders_.emplace_back(
      std::make_unique<PacketRecorder>(loop_, store_, directions, on_surge));
}

void RecorderGroup::set_peer_recording(bool is_enabled) {
  for (const auto& recorder : recorders_) {
    recorder->set_peer_recorder(is_enabled ? std::make_unique<PeerRecorder>(loop_.generate_random())
                                           : nullptr);
  }
}

void RecorderGroup::synchronize_inputs() {
  for (const auto& drain : drain_handlers_) drain();
  for (const Direction direction : kDirections) {
    TimePoint drained_through = loop_.now();
    bool has_input = false;
    for (const auto& recorder : recorders_) {
      const std::optional<InputProgress> progress = recorder->take_progress(direction);
      if (!progress) continue;
      has_input = true;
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
    spdlog::warn("coverage gap in direction {}: {}", to_string(direction), to_string(gap.reason));
    get_counter("probe_input_gaps_total", "Coverage gaps that inputs reported.",
                {{"reason", to_string(gap.reason)}})
        .Increment();
  }
  last_end->second = gap.end;
}

}  // namespace bifrost
