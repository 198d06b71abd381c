// Everything that a probe does per packet: digests, the rate sample, watch counts, samples,
// handshakes and flows. This is the only state that a capture thread shares with the event loop's
// thread.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "capture/capture_input.h"
#include "digest/digest_store.h"
#include "probe/filter_counter.h"
#include "probe/flow_table.h"
#include "probe/handshake_recorder.h"
#include "probe/host_counter.h"
#include "probe/incident_flow_table.h"
#include "probe/peer_recorder.h"
#include "probe/rate_sample.h"
#include "probe/sample_ring.h"
#include "probe/silence_tracker.h"
#include "probe/source_recorder.h"

namespace bifrost {

// What one input has recorded in one direction.
struct Recording {
  DigestWriter& writer;
  RateSampler rate_sampler;
  HostCounter host_counter;
  SampleRing sample_ring;
  SampleRing incident_ring;  // Samples some of the same destinations again. See IncidentSampler.
  HandshakeRecorder handshake_recorder;
  FlowTable flow_table;
  FilterCounter filter_counter;
  SilenceTracker silence_tracker;
  uint64_t new_packet_count = 0;
  uint64_t surge_packet_count = UINT64_MAX;  // Reaching it reports a surge, once.
  double unassigned_lost_count = 0;          // Waits for enough packets to stand for it.
  TimePoint loss_time;                       // The input's progress at the latest loss.
  // The counts include the lost packets that arrived before this time. Unset on a split input.
  std::optional<TimePoint> counted_through;
  std::unique_ptr<PeerRecorder> peer_recorder;      // Only inbound on an IXP port.
  std::unique_ptr<SourceRecorder> source_recorder;  // Only while a source-keyed filter is watched.
  std::unique_ptr<IncidentFlowTable> incident_flow_table;  // Once `flow_table` is overloaded.
};

struct InputProgress {
  TimePoint drained_through;
  std::vector<CoverageGap> new_gaps;
  double new_packet_count = 0;
  double new_lost_count = 0;
};

class PacketRecorder final : public PacketSink {
 public:
  // Call on the loop's thread. The sink accepts only `directions`. `on_surge` runs on the input's
  // thread, under the lock.
  PacketRecorder(EventLoop& loop, DigestStore& store, std::span<const Direction> directions,
                 std::function<void()> on_surge);

  void record_packets(Direction direction, const PacketBatch& batch) override;
  bool needs_source_macs(Direction direction) const override {
    return direction == wire::DIRECTION_IN && records_peers_.load(std::memory_order_relaxed);
  }
  void report_gap(Direction direction, const CoverageGap& gap) override;
  void report_lost_packets(Direction direction, double packet_count) override;
  void mark_flow_uncertain(Direction direction, const DigestInput& input) override;
  void mark_drained(TimePoint time) override;
  void follow_progress(const SharedProgress& progress) override { shared_progress_ = progress; }

  // Null stops the recording of peers.
  void set_peer_recorder(std::unique_ptr<PeerRecorder> recorder);

  // Returns nullopt unless this recorder has `direction`. Never waits for a batch.
  std::optional<InputProgress> take_progress(Direction direction);

  // Calls `visit(Recording&)` under the lock, if this recorder has `direction`.
  template <typename Visitor>
  void visit_recording(Direction direction, Visitor&& visit) {
    if (!recordings_[direction]) return;
    const std::lock_guard lock(recording_mutex_);
    visit(*recordings_[direction]);
  }

 private:
  void sample_packets(const PacketBatch& batch, Recording& recording);
  TimePoint get_drained_through() const {
    return shared_progress_ ? std::max(drained_through_, shared_progress_->load())
                            : drained_through_;
  }
  void publish_lost_packets(Direction direction, Recording& recording);
  void assign_lost_packets(Recording& recording) const;

  const Clock& clock_;
  const std::function<void()> on_surge_;
  SharedProgress shared_progress_;                   // Set while the input does not run.
  std::array<double, 2> unpublished_lost_counts_{};  // Only the input's thread uses them.
  std::atomic<bool> records_peers_ = false;
  std::mutex recording_mutex_;                          // Taken once per batch.
  std::array<std::optional<Recording>, 2> recordings_;  // Indexed by Direction.

  std::mutex progress_mutex_;  // Guards the members below. Only the input's thread sets the time.
  TimePoint drained_through_ = clock_.now();
  std::array<Coverage, 2> new_gaps_;
  std::array<double, 2> new_lost_counts_{};
  std::array<std::atomic<uint64_t>, 2> new_packet_counts_{};
};

}  // namespace bifrost
