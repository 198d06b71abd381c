#include "capture/ring_input.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <cmath>

#include "capture/carrier_monitor.h"
#include "capture/ring_cursor.h"
#include "capture/sockets.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr Duration kReopenInterval = 500ms;

class RingInput final : public CaptureInput {
 public:
  RingInput(const std::string& interface_name, const FrameOptions& options, RingOpener open_rings,
            const Clock& clock, PacketSink& sink, uint64_t seed)
      : interface_name_(interface_name),
        open_rings_(std::move(open_rings)),
        clock_(clock),
        sink_(sink),
        dispatcher_(interface_name, options, sink),
        random_(seed),
        drained_through_(clock.now()),
        drop_counter_(get_counter("probe_kernel_drops_total", "Packets lost to a full ring.")),
        skip_counter_(get_counter("probe_overload_drops_total",
                                  "Packets that an overloaded input skipped.")) {}

  Result<> start_capture() {
    BIFROST_ASSIGN(poll_set_, create_poll_set());
    BIFROST_TRY(add_to_poll_set(poll_set_, backlog_event_));
    Result<> result = open_source();
    return result || result.error().code == ErrorCode::kUnavailable ? Result<>() : result;
  }

  int get_descriptor() const override { return poll_set_.get(); }

  void drain() override {
    if (source_) {
      drain_rings();
    } else {
      reopen_source();
    }
    sink_.mark_drained(drained_through_);
  }

 private:
  struct FrameCounts {
    double read_count = 0;
    double skipped_count = 0;
    TimePoint time;
  };

  Result<> open_source() {
    BIFROST_ASSIGN(source_, open_rings_(poll_set_));
    for (FrameRing* ring : source_->list_rings()) cursors_.emplace_back(*ring, clock_, random_());
    report_outage();
    return {};
  }

  void drain_rings() {
    const TimePoint previous = drained_through_;
    const RingCursor::Progress progress = consume_rings();
    const TimePoint now = clock_.now();
    dispatcher_.flush(previous, now);
    report_skipped_frames(progress, previous, now);
    if (const auto [packet_count, drop_count] = progress.statistics; drop_count > 0) {
      drop_counter_.Increment(double(drop_count));
      dispatcher_.report_gap({wire::GAP_REASON_CAPTURE_DROPS, previous, now,
                              double(drop_count) / double(packet_count)});
    }
    report_interface_drops(source_->take_interface_drops(), now);
    if (source_->take_carrier_loss()) report_carrier_loss(previous);
    const Result<> status = source_->check_interface();
    set_backlog_event(status && progress.has_backlog);
    if (!status) {
      log_outage(status.error());
      cursors_.clear();
      source_.reset();
      report_carrier_loss(previous);
      drained_through_ = now;
    } else if (std::exchange(has_logged_outage_, false)) {
      spdlog::info("input {}: capture resumed", interface_name_);
    }
  }

  // Returns the sums over the rings, and advances `drained_through_` with the slowest.
  RingCursor::Progress consume_rings() {
    const TimePoint start = clock_.now();
    RingCursor::Progress total;
    TimePoint drained_through = start;
    ++drain_count_;  // The first ring may use up the time, so each takes its turn.
    for (size_t index = 0; index < cursors_.size(); ++index) {
      RingCursor& cursor = cursors_[(drain_count_ + index) % cursors_.size()];
      const RingCursor::Progress progress = cursor.consume_blocks(dispatcher_, start);
      total.read_count += progress.read_count;
      total.skipped_count += progress.skipped_count;
      total.statistics.packet_count += progress.statistics.packet_count;
      total.statistics.drop_count += progress.statistics.drop_count;
      total.has_backlog |= progress.has_backlog;
      drained_through = index == 0 ? cursor.get_drained_through()
                                   : std::min(drained_through, cursor.get_drained_through());
    }
    drained_through_ = std::max(drained_through_, drained_through);
    return total;
  }

  // An XDP ring has no descriptor that would show its backlog.
  void set_backlog_event(bool has_backlog) {
    if (std::exchange(has_backlog_, has_backlog) == has_backlog) return;
    eventfd_t value = 1;
    has_backlog ? eventfd_write(backlog_event_.get(), value)
                : eventfd_read(backlog_event_.get(), &value);
  }

  // Adjacent gaps merge into one with the largest fraction, and a single drain may skip nearly
  // everything. The gap therefore has the mean fraction of about the last second.
  void report_skipped_frames(const RingCursor::Progress& progress, TimePoint start, TimePoint end) {
    auto& [read_count, skipped_count, time] = recent_counts_;
    const double decay = std::exp(-std::max(0.0, to_seconds(end - std::exchange(time, end))));
    read_count = decay * read_count + double(progress.read_count);
    skipped_count = decay * skipped_count + double(progress.skipped_count);
    if (progress.skipped_count == 0) return;
    skip_counter_.Increment(double(progress.skipped_count));
    dispatcher_.report_gap(
        {wire::GAP_REASON_CAPTURE_DROPS, start, end, skipped_count / (skipped_count + read_count)});
    record_warning(interface_name_ + "overload",
                   fmt::format("input {}: packets arrive faster than they are read; raise "
                               "thread_count, or give the probe more CPU time",
                               interface_name_));
  }

  // `start_time` precedes the call that returned `drops`. The rates omit these frames, because the
  // counters arrive too late.
  void report_interface_drops(const InterfaceDrops& drops, TimePoint start_time) {
    if (drops.drop_count == 0) return;
    get_counter("probe_interface_drops_total", "Frames that a NIC or veth dropped before capture.")
        .Increment(double(drops.drop_count));
    dispatcher_.report_gap(
        {wire::GAP_REASON_CAPTURE_DROPS, start_time - drops.max_age, clock_.now(),
         double(drops.drop_count) / double(drops.drop_count + drops.received_count)});
    record_warning(
        interface_name_ + "interface_drops",
        fmt::format("input {0}: the interface drops frames before their capture; enlarge "
                    "its queues with `ethtool -G {0}`, or add some with `ethtool -L {0}`",
                    interface_name_));
  }

  void reopen_source() {
    report_outage();
    if (clock_.now() < next_reopen_time_) return;
    next_reopen_time_ = clock_.now() + kReopenInterval;
    if (const Result<> result = open_source(); !result) log_outage(result.error());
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
    spdlog::error("input {}: {}", interface_name_, error.message);
  }

  const std::string interface_name_;
  const RingOpener open_rings_;
  FileDescriptor poll_set_;
  const FileDescriptor backlog_event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  const Clock& clock_;
  PacketSink& sink_;
  FrameDispatcher dispatcher_;
  std::minstd_rand random_;
  std::unique_ptr<RingSource> source_;  // Null during an outage.
  std::vector<RingCursor> cursors_;     // One per ring of `source_`.
  size_t drain_count_ = 0;
  TimePoint drained_through_;
  TimePoint next_reopen_time_;
  bool has_backlog_ = false;
  bool has_logged_outage_ = false;
  FrameCounts recent_counts_;  // They decay with a time constant of 1 s.
  prometheus::Counter& drop_counter_;
  prometheus::Counter& skip_counter_;
};

}  // namespace

Result<std::unique_ptr<CaptureInput>> create_ring_input(const std::string& interface_name,
                                                        const FrameOptions& options,
                                                        RingOpener open_rings, const Clock& clock,
                                                        PacketSink& sink, uint64_t seed) {
  auto input = std::make_unique<RingInput>(interface_name, options, std::move(open_rings), clock,
                                           sink, seed);
  BIFROST_TRY(input->start_capture());
  return input;
}

}  // namespace bifrost
