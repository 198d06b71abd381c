// The event loop's view of all inputs of a probe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/callback_guard.h"
#include "common/identifiers.h"
#include "probe/loss_counts.h"
#include "probe/packet_recorder.h"

namespace bifrost {

class RecorderGroup {
 public:
  static constexpr Duration kLossWindow = 2s;

  RecorderGroup(EventLoop& loop, DigestStore& store, LinkId link)
      : loop_(loop), store_(store), link_(std::move(link)) {}

  // Creates the sink of one input. Call before the loop runs.
  PacketSink& add_recorder(std::span<const Direction> directions);
  // Its input must not use `sink` again. The time that it has not drained is a gap.
  void remove_recorder(const PacketSink& sink);

  // `drain` runs whenever an answer or a rotation needs current input. An input that runs on the
  // loop's thread reads its backlog in it.
  void add_drain_handler(std::function<void()> drain) {
    drain_handlers_.push_back(std::move(drain));
  }

  // `handler` runs on the loop's thread when a Recording reaches its surge_packet_count.
  void set_surge_handler(std::function<void()> handler) { surge_handler_ = std::move(handler); }

  // Gives each input a PeerRecorder, or removes them.
  void set_peer_recording(bool is_enabled);

  // Runs the drain handlers, moves the reported gaps to the store and updates
  // get_drained_through(). A direction without an input is a gap.
  void synchronize_inputs();

  // The store has every packet that arrived before this time, or a gap for it.
  TimePoint get_drained_through(Direction direction) const { return drained_through_[direction]; }

  // The part of the packets of about the last kLossWindow that the rates include as lost. Below 1.
  double get_lost_fraction(Direction direction) const;

  // Since the probe's start.
  LossCounts get_loss_totals(Direction direction) const { return loss_totals_[direction]; }

  // Notes that a manager may cache the coverage up to `end`.
  void mark_summarized(TimePoint end) { summarized_through_ = std::max(summarized_through_, end); }
  // Changes when an input reports a gap in such a time, and with every process.
  uint64_t get_coverage_version() const { return coverage_version_; }

  // Calls `visit(Recording&)` for each input of `direction`, which waits meanwhile.
  template <typename Visitor>
  void visit_recordings(Direction direction, Visitor&& visit) {
    for (const auto& recorder : recorders_) recorder->visit_recording(direction, visit);
  }

 private:
  void add_gap(Direction direction, const CoverageGap& gap);

  EventLoop& loop_;
  DigestStore& store_;
  const LinkId link_;
  bool records_peers_ = false;
  std::array<LossCounts, 2> losses_;
  std::array<LossCounts, 2> loss_totals_;
  TimePoint loss_update_time_ = loop_.now();
  std::vector<std::unique_ptr<PacketRecorder>> recorders_;
  std::vector<std::function<void()>> drain_handlers_;
  std::array<TimePoint, 2> drained_through_{loop_.now(), loop_.now()};
  std::map<std::pair<Direction, wire::GapReason>, TimePoint> last_gap_ends_;
  TimePoint summarized_through_ = TimePoint::min();  // Under the current version.
  uint64_t coverage_version_ = loop_.wall_now().time_since_epoch().count();
  std::function<void()> surge_handler_;
  CallbackGuard guard_;
};

}  // namespace bifrost
