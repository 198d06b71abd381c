#include "manager/trace_service.h"

#include <algorithm>
#include <utility>

#include "common/fault_counter.h"
#include "common/protocol_limits.h"
#include "manager/gap_attribution.h"
#include "manager/outcome_builder.h"
#include "packet/sample_batch.h"
#include "trace/admission_queue.h"
#include "trace/reference_shift.h"

namespace bifrost {
namespace {

constexpr size_t kMaxResultBytes = 512 << 20;  // As JSON.
constexpr size_t kMaxOutcomeBytes = 64 << 20;  // In memory.
constexpr size_t kSamplesPerBatch = 4096;

constexpr CaptureAge kAnyAge{.window = {kRetentionWindow + kCaptureTimeError, kCaptureTimeError}};

// A frozen member costs half of this, until its neighbors have learned of it.
constexpr Duration kTraceTimeout = 8s;
// A member whose reference time may have been shifted is asked again. The last attempt's window
// allows for any shift, at the cost of further gaps and false matches.
constexpr int kMaxAttemptCount = 3;
// The second attempt allows for the first one's delay, up to this. A failover takes longer, but
// does not recur.
constexpr Duration kMaxSlowPathDelay = 3s;

constexpr size_t kMinWindow = 1 << 14;
constexpr size_t kMaxWindow = 1 << 17;
constexpr Duration kTargetLatency = 300ms;

// Clock offset estimates jitter between uploads, and only equal windows can share a batch.
SearchWindow round_window_up(SearchWindow window) {
  using WindowStep = std::chrono::duration<int64_t, std::ratio<20, 1000>>;
  return {std::chrono::ceil<WindowStep>(window.before),
          std::chrono::ceil<WindowStep>(window.after)};
}

// Other options ask other members, so sharing a batch would change the result.
bool is_shareable(const TraceOptions& options) {
  return options.recursion == wire::RECURSION_COMPLETE && !options.is_local && !options.source;
}

tl::expected<CaptureAge, CaptureTimeError> select_age(TraceTime time,
                                                      std::optional<WallTime> capture_time,
                                                      const ClockReadings& readings) {
  if (time == TraceTime::kAny || !capture_time) return kAnyAge;
  const auto age = readings.get_age(*capture_time);
  const bool is_expired = !age && age.error() != CaptureTimeError::kInFuture;
  return time == TraceTime::kCaptureTime || is_expired ? age : kAnyAge;
}

}  // namespace

struct TraceService::Trace {
  TimePoint reference;
  WallTime wall_reference;
  Callback on_done;
  TraceResult result;
  UnreachedTracker unreached;
  size_t pending_batch_count = 0;
  size_t result_byte_count = 0;
  size_t outcome_byte_count = 0;
  std::vector<uint32_t> possibly_merged_indexes;  // Increasing.

  bool is_too_large() const {
    return result_byte_count > kMaxResultBytes || outcome_byte_count > kMaxOutcomeBytes;
  }

  // No probe holds a bucket that is old enough for these packets, so no member is asked.
  void add_expired_packets(const std::vector<uint32_t>& indexes, const Roster& roster) {
    if (indexes.empty()) return;
    const uint32_t outcome_index = result.outcomes.size();
    TraceOutcome& outcome = result.outcomes.emplace_back(
        TraceOutcome{.is_expired = true, .packet_count = indexes.size()});
    for (const Member& member : roster.get_members()) {
      outcome.unknown.push_back(member.asn);
      unreached.add_expired(member.asn);
    }
    for (const uint32_t index : indexes) result.packets.push_back({index, outcome_index});
    result_byte_count += result.estimate_json_size(outcome);
  }

  void add_outcomes(const OutcomeBuilder& outcomes, SampleRange range,
                    const std::vector<MemberFailure>& failures) {
    unreached.add_failures(failures);
    const size_t first_index = result.outcomes.size();
    outcomes.append_to(result, range, failures);
    for (size_t index = first_index; index < result.outcomes.size(); ++index) {
      result_byte_count += result.estimate_json_size(result.outcomes[index]);
      outcome_byte_count += estimate_memory_size(result.outcomes[index]);
    }
  }

  void finish_batch() {
    if (--pending_batch_count == 0) finish_trace();
  }

  // The parts of a merged packet have other digests, so "not seen" may be a wrong answer. The
  // packet stays in the result, because one ordinary packet in 65,536 has a checksum that looks
  // partial.
  void flag_unmatched_merged_packets() {
    if (possibly_merged_indexes.empty()) return;
    for (TracedPacket& packet : result.packets) {
      packet.may_be_merged = result.outcomes[packet.outcome_index].link_indexes.empty() &&
                             std::ranges::binary_search(possibly_merged_indexes, packet.index);
    }
  }

  void finish_trace() {
    if (is_too_large()) {
      on_done(make_error(ErrorCode::kTooLarge,
                         "the result exceeds {} MiB as JSON or {} MiB in memory; split the capture",
                         kMaxResultBytes >> 20, kMaxOutcomeBytes >> 20));
      return;
    }
    result.unreached = unreached.get_members();
    flag_unmatched_merged_packets();
    if (!std::ranges::is_sorted(result.packets, {}, &TracedPacket::index)) {
      std::ranges::sort(result.packets, {}, &TracedPacket::index);
    }
    static auto& traced = get_counter("traced_packets_total", "Packets in ad hoc trace results.");
    traced.Increment(result.packets.size());
    on_done(std::move(result));
  }
};

struct TraceService::Batch {
  SearchWindow window;
  // In order of arrival. The last one's reference time is the batch's.
  std::vector<std::shared_ptr<Trace>> traces;
  std::vector<SampleRange> ranges;  // Parallel to `traces`.
  std::vector<Sample> samples;
  wire::Request request;
  OutcomeBuilder outcomes;
  std::vector<MemberFailure> failures;
  bool is_local = false;
  int attempt_count = 0;
  std::vector<Asn> delayed_members;  // The targets of the next attempt.
  Duration max_shift{};              // The largest bound among the answers of delayed members.
  Duration margin{};                 // Has been added to both ends of the window.

  void begin_attempt() {
    if (++attempt_count == 1) return;
    request.mutable_query()->set_recursion(wire::RECURSION_COMPLETE);
    if (attempt_count == kMaxAttemptCount) {
      widen_window(kTraceTimeout - margin);
    } else if (max_shift <= kMaxSlowPathDelay) {
      widen_window(std::chrono::ceil<std::chrono::milliseconds>(max_shift));
    }
  }

  void widen_window(Duration increment) {
    margin += increment;
    window = {window.before + increment, window.after + increment};
    wire::SampleBatch& batch = *request.mutable_query()->mutable_samples();
    batch.set_window_before_ms(batch.window_before_ms() + to_milliseconds(increment));
    batch.set_window_after_ms(batch.window_after_ms() + to_milliseconds(increment));
  }

  // True if only the wait for this attempt and its margin can make a search reach expired buckets.
  bool is_expiry_caused_by_delay() const {
    const wire::SampleBatch& batch = request.query().samples();
    return attempt_count > 1 && 1ms * std::ranges::max(batch.ages_ms()) + window.before - margin <=
                                    round_window_up(kAnyAge.window).before;
  }

  void add_sample(const std::shared_ptr<Trace>& trace, uint32_t packet_index,
                  const DigestInput& input, Duration age) {
    if (traces.empty() || traces.back() != trace) {
      traces.push_back(trace);
      ranges.push_back({samples.size(), samples.size()});
      ++trace->pending_batch_count;
    }
    ++ranges.back().end;
    samples.push_back({input, trace->reference - std::max<Duration>(age, 0s)});
    outcomes.add_sample(packet_index);
  }

  // Does nothing the second time.
  void encode_request(wire::Recursion recursion) {
    if (request.has_query()) return;
    request.set_priority(wire::PRIORITY_TRACE);
    request.mutable_query()->set_recursion(recursion);
    *request.mutable_query()->mutable_samples() =
        encode_sample_batch(samples, traces.back()->reference, window.before, window.after);
    // Only a shared batch needs its samples again.
    if (traces.size() == 1) samples = std::vector<Sample>();
  }

  void add_gaps(Asn responder, const wire::QueryAnswer& answer) {
    Trace& latest = *traces.back();
    if (traces.size() == 1) {
      latest.unreached.add_answer(responder, answer, latest.wall_reference);
      return;
    }
    attribute_gaps(answer, {samples, ranges, window, latest.reference, latest.wall_reference},
                   [&](size_t range_index, LinkGap gap) {
                     traces[range_index]->unreached.add_gap(responder, std::move(gap));
                   });
  }

  void add_answer(Asn responder, const wire::QueryAnswer& answer) {
    const Result<> added = check_gap_count(answer, ranges.size()).and_then([&] {
      return outcomes.add_answer(responder, answer);
    });
    if (added) {
      add_gaps(responder, answer);
      if (!is_expiry_caused_by_delay()) return;
      for (const auto& trace : traces) trace->unreached.mark_delayed(responder);
    } else {
      failures.push_back(
          {responder, wire::FAILURE_REASON_INVALID_ANSWER, {}, added.error().message});
    }
  }
};

TraceService::TraceService(EventLoop& loop, Requester& requester, const CaptureClock& clock,
                           const RosterHolder& roster, Asn local_asn)
    : loop_(loop),
      requester_(requester),
      clock_(clock),
      roster_(roster),
      local_asn_(local_asn),
      window_(2 * kMinWindow) {}

void TraceService::trace_capture(std::string_view capture, TraceOptions options, Callback on_done) {
  start_trace(
      [&](const PacketVisitor& visit) { return read_capture_file(to_byte_span(capture), visit); },
      options, std::move(on_done));
}

void TraceService::trace_packets(const std::vector<CapturedPacket>& packets, Callback on_done,
                                 TraceOptions options) {
  const auto read_packets = [&](const PacketVisitor& visit) {
    std::ranges::for_each(packets, visit);
    return CaptureSummary{packets.size()};
  };
  start_trace(read_packets, options, std::move(on_done));
}

void TraceService::start_trace(const PacketReader& read_packets, TraceOptions options,
                               Callback on_done) {
  const auto trace = create_trace(read_packets, options);
  if (!trace) {
    on_done(tl::unexpected(trace.error()));
    return;
  }
  (*trace)->on_done = std::move(on_done);
  if ((*trace)->pending_batch_count == 0) (*trace)->finish_trace();
  send_batches();
}

Result<std::shared_ptr<TraceService::Trace>> TraceService::create_trace(
    const PacketReader& read_packets, TraceOptions options) {
  if (queued_cost_ >= window_) {
    static FaultCounter busy_traces("traces_busy_total", "Uploads refused as busy.");
    busy_traces.record(loop_, "busy: refused a trace with {} batches waiting", queue_.size());
    return make_error(ErrorCode::kBusy, "too many traces are in progress");
  }
  const auto roster = roster_.get();
  const Member* member = roster->find_member(local_asn_);
  if (!member) return make_error(ErrorCode::kForbidden, "{} is not in the roster", local_asn_);
  if (options.source && !roster->owns_source(local_asn_, *options.source)) {
    return make_error(ErrorCode::kForbidden, "the roster does not let {} trace packets from {}",
                      local_asn_, *options.source);
  }
  auto trace = std::make_shared<Trace>(Trace{loop_.now(), loop_.wall_now()});
  trace->result.ignores_timestamps = options.time == TraceTime::kAnyUnlessExpired;
  if (is_shareable(options)) {
    BIFROST_TRY(split_packets(read_packets, options, *member, trace, shared_buffer_));
    flush_shared_buffer_if_due();
  } else {
    BatchBuffer buffer;
    BIFROST_TRY(split_packets(read_packets, options, *member, trace, buffer));
    for (const auto& batch : buffer.batches) {
      batch->is_local = options.is_local;
      if (!options.source) continue;
      batch->encode_request(options.recursion);
      *batch->request.mutable_query()->mutable_source() = to_wire(*options.source);
    }
    enqueue_batches(std::move(buffer), options.recursion);
  }
  return trace;
}

// Adds the traceable packets to `buffer`, and records the other packets in `trace`.
Result<> TraceService::split_packets(const PacketReader& read_packets, TraceOptions options,
                                     const Member& member, const std::shared_ptr<Trace>& trace,
                                     BatchBuffer& buffer) {
  const ClockReadings readings = clock_.read_clocks();
  const bool is_shared = is_shareable(options);
  std::vector<uint32_t> expired_indexes;
  uint32_t packet_count = 0;
  const auto add_packet = [&](const CapturedPacket& packet) {
    const uint32_t index = packet_count++;
    const auto& [input, capture_time, may_be_merged] = packet;
    const auto age = select_age(options.time, capture_time, readings);
    if (!input) {
      trace->result.skipped.push_back({index, get_name(input.error())});
    } else if (options.source && !options.source->contains(input->get_source())) {
      trace->result.skipped.push_back({index, "foreign_source"});
    } else if (!options.source && !member.may_protect(input->get_destination())) {
      trace->result.skipped.push_back({index, "foreign_destination"});
    } else if (!age && age.error() == CaptureTimeError::kInFuture) {
      trace->result.skipped.push_back({index, "future_timestamp"});
    } else if (!age) {
      expired_indexes.push_back(index);
    } else {
      const SearchWindow window = is_shared ? round_window_up(age->window) : age->window;
      Batch*& batch = buffer.open_batches[{input->is_ipv6(), window}];
      if (!batch) {
        batch = buffer.batches.emplace_back(std::make_shared<Batch>(Batch{window})).get();
      }
      batch->add_sample(trace, index, *input, age->age);
      ++buffer.sample_count;
      if (may_be_merged) trace->possibly_merged_indexes.push_back(index);
      // Encoding at once halves the memory of a large capture's samples.
      if (batch->samples.size() == kSamplesPerBatch) {
        std::exchange(batch, nullptr)->encode_request(options.recursion);
      }
    }
  };
  BIFROST_ASSIGN(const CaptureSummary summary, read_packets(add_packet));
  trace->result.is_capture_truncated = summary.is_truncated;
  trace->result.packets.reserve(packet_count - trace->result.skipped.size());
  trace->add_expired_packets(expired_indexes, *roster_.get());
  return {};
}

void TraceService::enqueue_batches(BatchBuffer buffer, wire::Recursion recursion) {
  for (auto& batch : buffer.batches) {
    batch->encode_request(recursion);
    queued_cost_ += estimate_cost(batch->request);
    queue_.push_back(std::move(batch));
  }
}

// Queues one batch for each upload of `shared_batch`.
void TraceService::enqueue_separately(const Batch& shared_batch) {
  BatchBuffer buffer;
  for (size_t index = 0; index < shared_batch.traces.size(); ++index) {
    const std::shared_ptr<Trace>& trace = shared_batch.traces[index];
    Batch& batch =
        *buffer.batches.emplace_back(std::make_shared<Batch>(Batch{shared_batch.window}));
    const auto [begin, end] = shared_batch.ranges[index];
    for (size_t sample_index = begin; sample_index < end; ++sample_index) {
      const Sample& sample = shared_batch.samples[sample_index];
      batch.add_sample(trace, shared_batch.outcomes.get_packet_index(sample_index), sample.input,
                       trace->reference - sample.time);
    }
    trace->finish_batch();
  }
  enqueue_batches(std::move(buffer), wire::RECURSION_COMPLETE);
}

void TraceService::flush_shared_buffer_if_due() {
  if (shared_buffer_.sample_count == 0) return;
  const TimePoint now = loop_.now();
  if (now < next_flush_time_ && shared_buffer_.sample_count < kSamplesPerBatch) {
    flush_timer_ = loop_.schedule(next_flush_time_ - now, [this] {
      flush_shared_buffer_if_due();
      send_batches();
    });
    return;
  }
  flush_timer_.cancel();
  next_flush_time_ = now + kTraceCoalescingInterval;
  enqueue_batches(std::exchange(shared_buffer_, {}), wire::RECURSION_COMPLETE);
}

void TraceService::send_batches() {
  while (!queue_.empty() && running_cost_ < window_) {
    const auto batch = std::move(queue_.front());
    queue_.pop_front();
    queued_cost_ -= estimate_cost(batch->request);
    if (!std::ranges::all_of(batch->traces, &Trace::is_too_large)) {
      send_batch(batch);
    } else {
      for (const auto& trace : batch->traces) trace->finish_batch();
    }
  }
}

void TraceService::send_batch(const std::shared_ptr<Batch>& batch) {
  const size_t cost = estimate_cost(batch->request);
  running_cost_ += cost;
  batch->begin_attempt();
  const TimePoint send_time = loop_.now();
  const auto on_answer = [this, batch, send_time](Asn responder, const wire::Answer& answer) {
    batch->add_answer(responder, answer.query());
    const ReferenceShift shift =
        estimate_reference_shift(answer, batch->traces.back()->reference, send_time, loop_);
    if (responder != local_asn_ && batch->attempt_count < kMaxAttemptCount &&
        shift.exceeds_margin(batch->margin)) {
      batch->max_shift = std::max(batch->max_shift, shift.bound);
      batch->delayed_members.push_back(responder);
    }
  };
  const auto on_done = [this, batch, cost, send_time](std::vector<MemberFailure> failures) {
    adjust_window(cost, send_time, failures);
    running_cost_ -= cost;
    // A member refuses a whole query for one destination that its roster does not authorize.
    if (batch->traces.size() > 1 &&
        std::ranges::count(failures, wire::FAILURE_REASON_REFUSED, &MemberFailure::reason) > 0) {
      enqueue_separately(*batch);
      return send_batches();
    }
    std::ranges::move(std::exchange(batch->failures, {}), std::back_inserter(failures));
    if (!batch->delayed_members.empty()) {
      batch->failures = std::move(failures);
      send_batch(batch);
      return send_batches();
    }
    send_batches();
    for (size_t index = 0; index < batch->traces.size(); ++index) {
      batch->traces[index]->add_outcomes(batch->outcomes, batch->ranges[index], failures);
      batch->traces[index]->finish_batch();
    }
  };
  requester_.send_request(batch->request,
                          {.targets = batch->is_local ? std::vector{local_asn_}
                                                      : std::exchange(batch->delayed_members, {}),
                           .reference = {batch->traces.back()->reference},
                           .timeout = kTraceTimeout},
                          on_answer, on_done);
}

// Additive increase and multiplicative decrease, with at most one decrease per round trip.
void TraceService::adjust_window(size_t cost, TimePoint send_time,
                                 const std::vector<MemberFailure>& failures) {
  const bool is_congested =
      loop_.now() - send_time > kTargetLatency ||
      std::ranges::count(failures, wire::FAILURE_REASON_BUSY, &MemberFailure::reason) > 0;
  if (!is_congested) {
    window_ = std::min(window_ + cost * kSamplesPerBatch / window_, kMaxWindow);
  } else if (send_time >= window_decrease_time_) {
    window_ = std::max(window_ * 3 / 4, kMinWindow);
    window_decrease_time_ = loop_.now();
  }
}

}  // namespace bifrost
