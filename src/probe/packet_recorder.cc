#include "probe/packet_recorder.h"

namespace bifrost {

PacketRecorder::PacketRecorder(EventLoop& loop, DigestStore& store,
                               std::span<const Direction> directions,
                               std::function<void()> on_surge)
    : clock_(loop), on_surge_(std::move(on_surge)) {
  for (const Direction direction : directions) {
    DigestWriter& writer = store.add_writer(direction);
    const std::array seeds = {loop.generate_random(), loop.generate_random(),
                              loop.generate_random()};
    recordings_[direction].emplace(Recording{writer, RateSampler(seeds[0]), HostCounter(~seeds[0]),
                                             SampleRing(seeds[1]), SampleRing(~seeds[1]),
                                             HandshakeRecorder(seeds[2]),
                                             FlowTable(~seeds[2], store.get_link_rate())});
  }
}

void PacketRecorder::record_packets(Direction direction, const PacketBatch& batch) {
  Recording& recording = *recordings_[direction];
  new_packet_counts_[direction].fetch_add(batch.packet_count, std::memory_order_relaxed);
  sample_packets(batch, recording);
  // Staging evicts most of the batch from the L1 cache, so it comes last.
  recording.writer.append(batch.get_inputs());
}

void PacketRecorder::sample_packets(const PacketBatch& batch, Recording& recording) {
  const std::lock_guard lock(recording_mutex_);
  recording.new_packet_count += batch.packet_count;
  if (recording.new_packet_count >= recording.surge_packet_count) {
    recording.surge_packet_count = UINT64_MAX;
    on_surge_();
  }
  const TimePoint now = clock_.now();
  recording.rate_sampler.add_packets(batch);
  recording.host_counter.add_packets(batch);
  recording.filter_counter.add_packets(batch);
  if (recording.unassigned_lost_count > 0) assign_lost_packets(recording);
  if (recording.peer_recorder) recording.peer_recorder->add_packets(batch);
  recording.silence_tracker.add_packets(batch.packet_count, now);
  const auto max_read_delay_ms = uint32_t(to_milliseconds(now - get_drained_through()) + 1);
  if (recording.source_recorder)
    recording.source_recorder->add_packets(batch, now, max_read_delay_ms);
  if (!recording.sample_ring.is_sampling() && !recording.handshake_recorder.is_recording()) return;
  const PacketColumns columns(batch);
  if (recording.sample_ring.is_sampling()) {
    recording.sample_ring.add_packets(batch, columns, now, max_read_delay_ms);
  }
  if (recording.incident_ring.is_sampling()) {
    recording.incident_ring.add_packets(batch, columns, now, max_read_delay_ms);
  }
  if (recording.handshake_recorder.is_recording()) {
    recording.handshake_recorder.add_packets(batch, columns, now, max_read_delay_ms);
    recording.flow_table.add_packets(batch, columns, recording.handshake_recorder.get_servers(),
                                     now);
    if (recording.incident_flow_table)
      recording.incident_flow_table->add_packets(batch, columns, now);
  }
}

void PacketRecorder::set_peer_recorder(std::unique_ptr<PeerRecorder> recorder) {
  records_peers_ = recorder != nullptr;
  visit_recording(wire::DIRECTION_IN,
                  [&](Recording& recording) { recording.peer_recorder = std::move(recorder); });
}

// A rate divides the packets by the time that the input has drained, so both must change together.
void PacketRecorder::report_lost_packets(Direction direction, double packet_count) {
  unpublished_lost_counts_[direction] += packet_count;
  if (!shared_progress_) return;  // Until mark_drained().
  visit_recording(direction,
                  [&](Recording& recording) { publish_lost_packets(direction, recording); });
}

void PacketRecorder::publish_lost_packets(Direction direction, Recording& recording) {
  if (const double count = std::exchange(unpublished_lost_counts_[direction], 0); count > 0) {
    recording.unassigned_lost_count += count;
    recording.loss_time = get_drained_through();
    const std::lock_guard lock(progress_mutex_);
    new_lost_counts_[direction] += count;
  }
  assign_lost_packets(recording);
}

// The packets that were recorded since the previous loss stand for the lost ones too.
void PacketRecorder::assign_lost_packets(Recording& recording) const {
  constexpr Duration kMaxAssignmentDelay = 500ms;
  const TimePoint drained_through = get_drained_through();
  if (drained_through - recording.loss_time > kMaxAssignmentDelay)
    recording.unassigned_lost_count = 0;
  const auto lost_count = uint64_t(recording.unassigned_lost_count);
  const double ratio = double(lost_count) / double(recording.rate_sampler.get_unscaled_count());
  if (lost_count > 0 && ratio > kMaxLossRatio) return;
  if (!shared_progress_) recording.counted_through = drained_through;
  if (lost_count == 0) return;
  recording.unassigned_lost_count -= double(lost_count);
  recording.new_packet_count += lost_count;
  recording.rate_sampler.scale_counts(1 + ratio);
  recording.filter_counter.scale_counts(1 + ratio);
}

void PacketRecorder::mark_flow_uncertain(Direction direction, const DigestInput& input) {
  recordings_[direction]->writer.append_uncertain(input);
}

void PacketRecorder::report_gap(Direction direction, const CoverageGap& gap) {
  const std::lock_guard lock(progress_mutex_);
  new_gaps_[direction].add_gap(gap);
}

void PacketRecorder::mark_drained(TimePoint time) {
  {
    const std::lock_guard lock(progress_mutex_);
    drained_through_ = std::max(drained_through_, time);
  }
  for (const Direction direction : kDirections) {
    visit_recording(direction,
                    [&](Recording& recording) { publish_lost_packets(direction, recording); });
  }
}

std::optional<InputProgress> PacketRecorder::take_progress(Direction direction) {
  if (!recordings_[direction]) return std::nullopt;
  const std::lock_guard lock(progress_mutex_);
  const Coverage gaps = std::exchange(new_gaps_[direction], {});
  return InputProgress{get_drained_through(), gaps.get_gaps(TimePoint::min(), TimePoint::max()),
                       double(new_packet_counts_[direction].exchange(0)),
                       std::exchange(new_lost_counts_[direction], 0)};
}

}  // namespace bifrost
