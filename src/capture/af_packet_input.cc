#include "capture/af_packet_input.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <deque>
#include <random>

#include "capture/carrier_monitor.h"
#include "capture/overload_detector.h"
#include "capture/packet_ring.h"
#include "capture/sockets.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr int kMaxBlocksPerDrain = 32;
constexpr Duration kMaxDrainDuration = 20ms;
constexpr Duration kReopenInterval = 500ms;

class AfPacketInput final : public CaptureInput {
 public:
  AfPacketInput(const AfPacketOptions& options, FileDescriptor poll_set, const Clock& clock,
                PacketSink& sink)
      : options_(options),
        poll_set_(std::move(poll_set)),
        clock_(clock),
        sink_(sink),
        dispatcher_(options.interface_name, options.frames, sink),
        drained_through_(clock.now()),
        drop_counter_(get_counter("probe_kernel_drops_total", "Packets lost to a full ring.")),
        skip_counter_(get_counter("probe_overload_drops_total",
                                  "Packets that an overloaded input skipped.")) {}

  // Joins the fanout group `group_id` if it is set.
  Result<> open_ring(std::optional<uint16_t> group_id) {
    const bool is_mirror_port = options_.frames.direction_rule != DirectionRule::kHost;
    BIFROST_ASSIGN(auto ring, PacketRing::open(options_.interface_name, options_.ring_bytes,
                                               is_mirror_port, options_.frames.tunnel.has_value()));
    BIFROST_ASSIGN(carrier_monitor_, CarrierMonitor::open(ring->get_interface_index()));
    if (group_id) BIFROST_TRY(ring->join_fanout_group(group_id));
    BIFROST_TRY(add_to_poll_set(poll_set_, ring->get_socket()));
    ring_ = std::move(ring);
    group_id_ = group_id;
    report_outage();
    return {};
  }

  Result<uint16_t> create_fanout_group() {
    BIFROST_ASSIGN(group_id_, ring_->join_fanout_group(std::nullopt));
    return *group_id_;
  }

  int get_descriptor() const override { return poll_set_.get(); }

  void drain() override {
    if (ring_) {
      drain_ring();
    } else {
      reopen_ring();
    }
    sink_.mark_drained(drained_through_);
  }

 private:
  // The packets that arrived before `time` are in the ring's first `block_count` blocks.
  struct ArrivalMark {
    TimePoint time;
    uint64_t block_count = 0;
  };
  struct FrameCounts {
    double read_count = 0;
    double skipped_count = 0;
    TimePoint time;
  };

  void drain_ring() {
    const TimePoint previous = drained_through_;
    const bool has_caught_up = consume_blocks();
    const PacketRing::Statistics statistics = ring_->take_statistics();
    const TimePoint now = clock_.now();
    dispatcher_.add_local_loss(statistics.drop_count + skipped_count_);
    dispatcher_.flush(previous, now);
    report_skipped_blocks(previous, now);
    if (statistics.drop_count > 0) {
      drop_counter_.Increment(statistics.drop_count);
      dispatcher_.report_gap({wire::GAP_REASON_CAPTURE_DROPS, previous, now,
                              double(statistics.drop_count) / statistics.packet_count});
      // The gap accounts for the backlog of a reader that never catches up.
      drained_through_ = now;
    }
    if (carrier_monitor_->take_carrier_loss()) report_carrier_loss(previous);
    if (!has_caught_up) return;
    if (const Result<> status = ring_->check_interface(); !status) {
      log_outage(status.error());
      ring_.reset();
      report_carrier_loss(previous);
      drained_through_ = now;
    } else if (std::exchange(has_logged_outage_, false)) {
      spdlog::info("input {}: capture resumed", options_.interface_name);
    }
  }

  // Returns true on reaching the block that the kernel is filling.
  bool consume_blocks() {
    const TimePoint deadline = clock_.now() + kMaxDrainDuration;
    for (int count = 0; count < kMaxBlocksPerDrain; ++count) {
      const TimePoint now = clock_.now();
      if (count > 0 && now > deadline) break;
      skip_blocks(now);
      if (!ring_->consume_block(dispatcher_)) {
        arrival_marks_ = {{now, passed_block_count_ + 1}};
        overload_detector_.record_empty_ring();
        if (ring_->is_empty()) drained_through_ = now;
        return true;
      }
      pass_block();
    }
    const TimePoint now = clock_.now();
    arrival_marks_.push_back({now, passed_block_count_ + ring_->count_ready_blocks() + 1});
    return false;
  }

  void skip_blocks(TimePoint now) {
    if (!overload_detector_.needs_backlog(now)) return;
    for (size_t count = ring_->count_ready_blocks(); count > 0; --count) {
      if (std::bernoulli_distribution(overload_detector_.get_read_probability(count, now))(random_))
        return;
      skipped_count_ += ring_->skip_block();
      pass_block();
    }
  }

  void pass_block() {
    ++passed_block_count_;
    for (; !arrival_marks_.empty() && arrival_marks_.front().block_count <= passed_block_count_;
         arrival_marks_.pop_front()) {
      drained_through_ = std::max(drained_through_, arrival_marks_.front().time);
    }
  }

  // Adjacent gaps merge into one with the largest fraction, and a single drain may skip nearly
  // everything. The gap therefore has the mean fraction of about the last second.
  void report_skipped_blocks(TimePoint start, TimePoint end) {
    auto& [read_count, skipped_count, time] = recent_counts_;
    const double decay = std::exp(-std::max(0.0, to_seconds(end - std::exchange(time, end))));
    read_count = decay * read_count + double(ring_->take_consumed_count());
    skipped_count = decay * skipped_count + double(skipped_count_);
    if (skipped_count_ == 0) return;
    skip_counter_.Increment(double(std::exchange(skipped_count_, 0)));
    dispatcher_.report_gap(
        {wire::GAP_REASON_CAPTURE_DROPS, start, end, skipped_count / (skipped_count + read_count)});
    record_warning(options_.interface_name + "overload",
                   fmt::format("input {}: packets arrive faster than they are read; raise "
                               "thread_count, or give the probe more CPU time",
                               options_.interface_name));
  }

  void reopen_ring() {
    report_outage();
    if (clock_.now() < next_reopen_time_) return;
    next_reopen_time_ = clock_.now() + kReopenInterval;
    if (const Result<> result = open_ring(group_id_); !result) log_outage(result.error());
  }

  void report_outage() {
    const TimePoint now = clock_.now();
    dispatcher_.report_gap({wire::GAP_REASON_INPUT_DISCONNECTED, drained_through_, now});
    drained_through_ = now;
  }

  // The interface still seemed to have a carrier at `check_time`.
  void report_carrier_loss(TimePoint check_time) {
    dispatcher_.report_gap({wire::GAP_REASON_INPUT_DISCONNECTED,
                            check_time - CarrierMonitor::kMaxNotificationDelay, clock_.now()});
  }

  void log_outage(const Error& error) {
    if (std::exchange(has_logged_outage_, true)) return;
    spdlog::error("input {}: {}", options_.interface_name, error.message);
  }

  const AfPacketOptions options_;
  const FileDescriptor poll_set_;
  const Clock& clock_;
  PacketSink& sink_;
  FrameDispatcher dispatcher_;
  std::unique_ptr<PacketRing> ring_;               // Null while the interface is down.
  std::optional<CarrierMonitor> carrier_monitor_;  // Of the interface of `ring_`.
  std::optional<uint16_t> group_id_;
  TimePoint drained_through_;
  uint64_t passed_block_count_ = 0;  // Read or skipped.
  std::deque<ArrivalMark> arrival_marks_;
  TimePoint next_reopen_time_;
  bool has_logged_outage_ = false;
  OverloadDetector overload_detector_;
  std::minstd_rand random_{std::random_device()()};
  uint64_t skipped_count_ = 0;  // In the current drain().
  FrameCounts recent_counts_;   // They decay with a time constant of 1 s.
  prometheus::Counter& drop_counter_;
  prometheus::Counter& skip_counter_;
};

}  // namespace

Result<std::vector<std::unique_ptr<CaptureInput>>> create_af_packet_inputs(
    const AfPacketOptions& options, const Clock& clock, std::span<PacketSink* const> sinks) {
  std::vector<std::unique_ptr<CaptureInput>> inputs;
  std::optional<uint16_t> group_id;
  AfPacketOptions input_options = options;
  if (sinks.size() > 1 && options.frames.tunnel) {
    input_options.frames.sequence_merger = std::make_shared<SequenceMerger>();
  }
  for (PacketSink* sink : sinks) {
    BIFROST_ASSIGN(FileDescriptor poll_set, create_poll_set());
    auto input = std::make_unique<AfPacketInput>(input_options, std::move(poll_set), clock, *sink);
    BIFROST_TRY(input->open_ring(group_id));
    if (sinks.size() > 1 && !group_id) {
      BIFROST_ASSIGN(group_id, input->create_fanout_group());
    }
    inputs.push_back(std::move(input));
  }
  return inputs;
}

}  // namespace bifrost
