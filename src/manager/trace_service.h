// Ad hoc traces: finds the links that carried each packet of an uploaded capture.
//
// A trace is useful only if every member answers it, so overload is shed here, before the alliance
// does any work: a capture is split into batches, a window limits the batches in flight, and an
// upload is refused as busy, unparsed, while a window's worth of batches is waiting.
//
// Most of a small query's cost is fixed: one signed answer from each member. Small uploads
// therefore share batches. An upload is sent at once if none was sent in the last
// kTraceCoalescingInterval, and otherwise when that interval ends or a full batch has accumulated.
// Its result holds only its own packets and the gaps that affect them.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string_view>

#include "capture/capture_file.h"
#include "common/event_loop.h"
#include "manager/capture_clock.h"
#include "manager/trace_result.h"
#include "roster/roster.h"
#include "trace/requester.h"

namespace bifrost {

inline constexpr Duration kTraceCoalescingInterval = 300ms;

enum class TraceTime {
  kCaptureTime,       // Around each packet's timestamp, allowing for clock skew.
  kAny,               // The whole retention window.
  kAnyUnlessExpired,  // The same, but a packet with an expired timestamp is not searched.
};

struct TraceOptions {
  TraceTime time = TraceTime::kCaptureTime;
  wire::Recursion recursion = wire::RECURSION_COMPLETE;
  bool is_local = false;  // Asks only the local member.
  // Traces the packets from this own prefix, instead of those to the member's prefixes.
  std::optional<Prefix> source;
};

class TraceService {
 public:
  using Callback = std::function<void(Result<TraceResult> result)>;

  TraceService(EventLoop& loop, Requester& requester, const CaptureClock& clock,
               const RosterHolder& roster, Asn local_asn);

  // `capture` is a pcap or pcapng file, read only during this call. `on_done` runs exactly once,
  // possibly during this call. Its errors are kInvalidArgument, kForbidden, kTooLarge and kBusy.
  void trace_capture(std::string_view capture, TraceOptions options, Callback on_done);
  // The same for packets that are already parsed.
  void trace_packets(const std::vector<CapturedPacket>& packets, Callback on_done,
                     TraceOptions options = {});

 private:
  struct Trace;
  struct Batch;

  // Batches that are not queued yet.
  struct BatchBuffer {
    std::vector<std::shared_ptr<Batch>> batches;
    std::map<std::pair<bool, SearchWindow>, Batch*> open_batches;  // By is_ipv6 and window.
    size_t sample_count = 0;
  };

  // Called only if the trace is admitted. It fails before it visits a packet.
  using PacketReader = std::function<Result<CaptureSummary>(const PacketVisitor& visit)>;

  void start_trace(const PacketReader& read_packets, TraceOptions options, Callback on_done);
  Result<std::shared_ptr<Trace>> create_trace(const PacketReader& read_packets,
                                              TraceOptions options);
  Result<> split_packets(const PacketReader& read_packets, TraceOptions options,
                         const Member& member, const std::shared_ptr<Trace>& trace,
                         BatchBuffer& buffer);
  void enqueue_batches(BatchBuffer buffer, wire::Recursion recursion);
  void flush_shared_buffer_if_due();
  void enqueue_separately(const Batch& shared_batch);
  void send_batches();
  void send_batch(const std::shared_ptr<Batch>& batch);
  void adjust_window(size_t cost, TimePoint send_time, const std::vector<MemberFailure>& failures);

  EventLoop& loop_;
  Requester& requester_;
  const CaptureClock& clock_;
  const RosterHolder& roster_;
  Asn local_asn_;
  BatchBuffer shared_buffer_;  // Holds less than one full batch between calls.
  TimePoint next_flush_time_ = TimePoint::min();
  Timer flush_timer_;
  std::deque<std::shared_ptr<Batch>> queue_;
  // In the units of estimate_cost().
  size_t queued_cost_ = 0;
  size_t running_cost_ = 0;
  size_t window_;
  TimePoint window_decrease_time_;
};

}  // namespace bifrost
