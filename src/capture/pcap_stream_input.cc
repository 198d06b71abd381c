#include "capture/pcap_stream_input.h"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cerrno>
#include <list>
#include <system_error>

#include "capture/backlog_tracker.h"
#include "capture/mirror_delay_tracker.h"
#include "capture/pcap_decoder.h"
#include "capture/sockets.h"
#include "capture/stream_buffer.h"
#include "capture/stream_listener.h"
#include "common/protocol_limits.h"
#include "common/recent_warnings.h"

namespace bifrost {
namespace {

constexpr size_t kReadSize = 128 << 10;
constexpr size_t kMaxBytesPerDrain = 4 << 20;
// With a StreamBuffer, a drain records this much of a stream before it empties the sockets again.
constexpr size_t kMaxBytesPerTurn = 1 << 20;
// A smaller backlog waits for the next periodic drain() and wakes no thread.
constexpr int kWakeupBacklogBytes = 24 << 10;
// A shorter read fits in Linux's initial receive window, so it cannot have blocked the sender.
constexpr size_t kMinBlockingReadSize = 48 << 10;
// The kernel ends a connection whose sender has been unreachable for this long.
constexpr std::chrono::seconds kKeepaliveTimeout = 6s;

Result<> enable_keepalive(const FileDescriptor& socket) {
  constexpr int kProbeCount = 3;
  constexpr int kIdleSeconds = kKeepaliveTimeout.count() - kProbeCount;
  BIFROST_TRY(set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, "TCP_KEEPIDLE", kIdleSeconds));
  BIFROST_TRY(set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, "TCP_KEEPINTVL", 1));
  BIFROST_TRY(set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, "TCP_KEEPCNT", kProbeCount));
  return set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, "SO_KEEPALIVE", 1);
}

Result<> configure_feed_buffer(const FileDescriptor& socket) {
  // Linux sizes a receive buffer by the round-trip time, which is tiny here, but grows it to hold
  // the low-water mark, up to net.ipv4.tcp_rmem. A large buffer lets a late reader not block its
  // sender.
  BIFROST_TRY(set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, "SO_RCVLOWAT", INT_MAX));
  return set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, "SO_RCVLOWAT", kWakeupBacklogBytes);
}

using SocketMemory = std::array<uint32_t, SK_MEMINFO_VARS>;

// Returns zeros on failure.
SocketMemory get_socket_memory(const FileDescriptor& socket) {
  SocketMemory memory{};
  socklen_t size = sizeof(memory);
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

size_t get_queued_byte_count(const FileDescriptor& socket) {
  int byte_count = INT_MAX;  // On failure, only an empty socket shows progress.
  ioctl(socket.get(), FIONREAD, &byte_count);
  return byte_count;
}

// The inputs of a thread share it. It is not initialized, so only the pages in use are resident.
uint8_t* get_read_buffer() {
  thread_local const auto buffer =
      std::make_unique_for_overwrite<uint8_t[]>(PcapDecoder::kMaxRecordSize + kReadSize);
  return buffer.get();
}

bool is_http_request(ByteSpan bytes) {
  const std::string_view text = to_string_view(bytes);
  return text.starts_with("GET ") || text.starts_with("HEAD ") || text.starts_with("OPTIONS ");
}

class PcapStreamInput final : public CaptureInput {
 public:
  PcapStreamInput(std::shared_ptr<StreamListener> listener, size_t reader_index,
                  FileDescriptor poll_set, const PcapStreamOptions& options, size_t buffer_bytes,
                  const Clock& clock, PacketSink& sink)
      : listener_(std::move(listener)),
        reader_index_(reader_index),
        poll_set_(std::move(poll_set)),
        sender_buffer_bytes_(options.sender_buffer_bytes),
        max_delay_(options.max_mirror_delay + kMaxSenderJitter),
        clock_(clock),
        sink_(sink),
        dispatcher_(listener_->get_name(), options.frames, sink),
        drained_through_(clock.now()),
        buffer_(buffer_bytes, kReadSize) {}

  int get_descriptor() const override { return poll_set_.get(); }

  void drain() override {
    TimePoint drained_through = clock_.now();
    if (const bool has_backlog = accept_connections(); has_backlog) {
      drained_through = drained_through_;
    }
    for (auto connection = connections_.begin(); connection != connections_.end();) {
      if (drain_connection(*connection)) {
        drained_through = std::min(drained_through, connection->get_drained_through());
        ++connection;
      } else {
        connection = close_connection(connection);
      }
    }
    enforce_connection_limit();
    const TimePoint now = clock_.now();
    dispatcher_.flush(drained_through_, now);
    report_late_frames(now);
    listener_->update_feed_count(now);
    if (const TimePoint since = listener_->get_connected_since(); since > drained_through_) {
      dispatcher_.report_gap(
          {wire::GAP_REASON_INPUT_DISCONNECTED, drained_through_, std::min(since, now)});
      listener_->warn_about_missing_feeds();
    }
    drained_through_ = drained_through;
    sink_.mark_drained(drained_through);
  }

 private:
  // When the bytes of one read arrived.
  struct ArrivalTimes {
    TimePoint min_time;
    TimePoint max_time;
    WallTime max_wall_time;
  };
  struct DeferredRead {
    StreamBuffer::Chunk chunk;
    size_t size = 0;
    ArrivalTimes times;
  };
  struct Connection {
    TimePoint get_drained_through() const {
      return deferred_reads.empty() ? backlog.get_drained_through()
                                    : deferred_reads.front().times.min_time;
    }

    AcceptedSocket socket;
    BacklogTracker backlog;
    PcapDecoder decoder;
    std::vector<uint8_t> partial_record;
    bool is_feed = false;
    bool may_carry_packets = false;   // It has sent something other than an HTTP health check.
    size_t receive_buffer_bytes = 0;  // As last observed; it only grows.
    StreamRegistry::Handle feed;      // With `is_feed`.
    TimePoint last_data_time;
    bool is_broken = false;
    MirrorDelayTracker delay;
    std::list<DeferredRead> deferred_reads;  // Not decoded yet, oldest first.
  };
  enum class ReadStatus { kMore, kEmpty, kClosed };

  // Returns true if further connections are waiting.
  bool accept_connections() {
    auto [sockets, has_backlog] = listener_->take_connections(reader_index_);
    for (AcceptedSocket& socket : sockets) {
      // On failure, the periodic drain() still reads the connection.
      log_failure(add_to_poll_set(poll_set_, socket.descriptor));
      connections_.push_back(
          {std::move(socket), BacklogTracker(drained_through_, sender_buffer_bytes_)});
    }
    return has_backlog;
  }

  std::list<Connection>::iterator close_connection(std::list<Connection>::iterator connection) {
    if (connection->is_feed) {
      listener_->remove_feed(connection->feed, connection->is_broken, connection->last_data_time,
                             clock_.now());
    }
    listener_->remove_connection(reader_index_);
    return connections_.erase(connection);
  }

  // Closes the oldest connections without a file header, and then the newest streams. The sender
  // may have had packets, so this is a gap, which lasts for as long as streams hold every slot.
  void enforce_connection_limit() {
    is_refusing_ |= connections_.size() > kMaxConnectionsPerReader;
    if (!is_refusing_) return;
    while (connections_.size() > kMaxConnectionsPerReader) {
      auto connection = std::ranges::find(connections_, false, &Connection::is_feed);
      if (connection == connections_.end()) --connection;
      record_warning(
          listener_->get_name() + "refused",
          fmt::format("input {}: closed the connection from {}, because a capture "
                      "thread serves at most {} connections",
                      listener_->get_name(), connection->socket.sender, kMaxConnectionsPerReader));
      count_refused_stream();
      close_connection(connection);
    }
    dispatcher_.report_gap({wire::GAP_REASON_INPUT_DISCONNECTED, drained_through_, clock_.now()});
    is_refusing_ =
        std::ranges::count(connections_, true, &Connection::is_feed) == kMaxConnectionsPerReader;
  }

  // Returns false if the connection has ended.
  bool drain_connection(Connection& connection) {
    // No new bytes would wake the thread for the rest.
    const size_t max_size = !connection.deferred_reads.empty() &&
                                    get_queued_byte_count(connection.socket.descriptor) == 0
                                ? kMaxBytesPerDrain
                                : kMaxBytesPerTurn;
    Result<ReadStatus> status =
        decode_deferred_reads(connection, max_size).map([] { return ReadStatus::kMore; });
    SocketReads reads{clock_.now()};
    while (status == ReadStatus::kMore && reads.byte_count < kMaxBytesPerDrain &&
           (connection.deferred_reads.empty() || !buffer_.is_full())) {
      status = read_connection(connection, reads);
    }
    reads.end = clock_.now();
    if (status == ReadStatus::kMore) {
      reads.queued_byte_count = get_queued_byte_count(connection.socket.descriptor);
    }
    if (const auto gap = connection.backlog.record_reads(reads)) dispatcher_.report_gap(*gap);
    connection.is_broken = !status;
    if (!status) report_stream_error(connection, status.error());
    return status && *status != ReadStatus::kClosed;
  }

  // Linux closes the receive window when about 15/16 of the buffer is in use.
  static bool was_buffer_full(Connection& connection, size_t read_size) {
    if (read_size < kMinBlockingReadSize) return false;
    const SocketMemory memory = get_socket_memory(connection.socket.descriptor);
    // The read may have grown the buffer, and freed more memory than its payload.
    const size_t buffer_bytes =
        std::exchange(connection.receive_buffer_bytes, memory[SK_MEMINFO_RCVBUF]);
    return memory[SK_MEMINFO_RMEM_ALLOC] + 16 * read_size >= buffer_bytes / 4 * 3;
  }

  Result<ReadStatus> read_connection(Connection& connection, SocketReads& reads) {
    const bool is_deferred = !connection.deferred_reads.empty() ||
                             (reads.byte_count >= kMaxBytesPerTurn && !buffer_.is_full());
    StreamBuffer::Chunk chunk = is_deferred ? buffer_.take_chunk() : nullptr;
    const ssize_t size = recv(connection.socket.descriptor.get(),
                              chunk ? chunk.get() : get_read_position(connection), kReadSize, 0);
    const int error = errno;
    if (size < 0 && error == EAGAIN) return ReadStatus::kEmpty;
    if (size <= 0) BIFROST_TRY(decode_deferred_reads(connection, SIZE_MAX));
    if (size < 0) {
      return make_error(error == ECONNRESET ? ErrorCode::kIo : ErrorCode::kTimeout, "{}",
                        std::generic_category().message(error));
    }
    if (size == 0) return finish_stream(connection);
    reads.byte_count += size;
    connection.last_data_time = clock_.now();
    reads.was_full |= was_buffer_full(connection, size);
    const ArrivalTimes times{connection.backlog.get_drained_through(), connection.last_data_time,
                             clock_.wall_now()};
    if (chunk) {
      connection.deferred_reads.push_back({std::move(chunk), size_t(size), times});
    } else {
      BIFROST_TRY(decode_read(connection, size, times));
    }
    // A short read may hide an end of stream. If a sender has reconnected, that end must be seen
    // before the new stream starts, or the time between them would count as covered.
    const bool may_have_successor = !connections_.back().is_feed;
    return size_t(size) == kReadSize || may_have_successor ? ReadStatus::kMore : ReadStatus::kEmpty;
  }

  static uint8_t* get_read_position(const Connection& connection) {
    return get_read_buffer() + connection.partial_record.size();
  }

  Result<> decode_deferred_reads(Connection& connection, size_t max_size) {
    for (size_t size = 0; size < max_size && !connection.deferred_reads.empty();) {
      const DeferredRead& read = connection.deferred_reads.front();
      std::copy_n(read.chunk.get(), read.size, get_read_position(connection));
      BIFROST_TRY(decode_read(connection, read.size, read.times));
      size += read.size;
      connection.deferred_reads.pop_front();
    }
    return {};
  }

  // The `size` new bytes are at get_read_position().
  Result<> decode_read(Connection& connection, size_t size, const ArrivalTimes& times) {
    std::vector<uint8_t>& partial_record = connection.partial_record;
    std::ranges::copy(partial_record, get_read_buffer());
    ByteSpan input(get_read_buffer(), partial_record.size() + size);
    if (!connection.is_feed) connection.may_carry_packets = !is_http_request(input);
    BIFROST_TRY(decode_records(connection, input, times));
    partial_record.assign(input.begin(), input.end());
    return {};
  }

  Result<> decode_records(Connection& connection, ByteSpan& input, const ArrivalTimes& times) {
    while (true) {
      BIFROST_ASSIGN(const size_t count, connection.decoder.decode_frames(input, frames_));
      if (!connection.is_feed && connection.decoder.has_header()) start_feed(connection);
      if (const ReportedDrops drops = connection.decoder.take_drops(); drops.drop_count > 0) {
        dispatcher_.add_upstream_loss(
            {drops.drop_count, drops.frame_count, drained_through_ - drops.duration});
      }
      if (count == 0) return {};
      check_delay(connection, times);
      const std::optional<LinkType> link_type = find_link_type(connection.decoder.get_link_type());
      if (link_type && connection.decoder.is_merged()) {
        const FlaggedFrame frame{frames_.front(), {.is_merged = true}};
        dispatcher_.dispatch_frames({&frame, 1}, *link_type);
      } else {
        dispatcher_.dispatch_frames({frames_.data(), count}, link_type);
      }
    }
  }

  // Extends `late_start_` if the frames that were just decoded are late.
  void check_delay(Connection& connection, const ArrivalTimes& times) {
    const std::optional<WallTime> capture_time = connection.decoder.get_capture_time();
    if (!capture_time) return;
    const TimePoint now = times.max_time;
    const std::optional<TimePoint> due_time =
        connection.delay.add_frames({*connection.decoder.get_first_capture_time(), *capture_time,
                                     times.min_time, now, times.max_wall_time},
                                    max_delay_);
    if (due_time) late_start_ = std::min(late_start_, std::max(*due_time, now - kBucketLifetime));
  }

  void report_late_frames(TimePoint now) {
    const TimePoint start = std::exchange(late_start_, TimePoint::max());
    if (start == TimePoint::max()) return;
    dispatcher_.report_gap({wire::GAP_REASON_STALLED, start, now});
    record_warning(
        listener_->get_name() + "late",
        fmt::format("input {}: packets arrived up to {} ms late; run tcpdump with "
                    "--immediate-mode -U, raise max_mirror_delay_ms, or reconnect a sender "
                    "whose clock was set back",
                    listener_->get_name(), to_milliseconds(now - start)));
  }

  void start_feed(Connection& connection) {
    connection.is_feed = true;
    connection.feed = listener_->add_feed(clock_.now());
    log_failure(configure_feed_buffer(connection.socket.descriptor));
    connection.receive_buffer_bytes =
        get_socket_memory(connection.socket.descriptor)[SK_MEMINFO_RCVBUF];
    spdlog::info("input {}: stream from {} started", listener_->get_name(),
                 connection.socket.sender);
  }

  Result<ReadStatus> finish_stream(const Connection& connection) {
    // A health check connects and sends nothing.
    if (!connection.is_feed && connection.partial_record.empty()) return ReadStatus::kClosed;
    BIFROST_TRY(connection.decoder.validate_end(connection.partial_record));
    spdlog::info("input {}: stream from {} ended", listener_->get_name(), connection.socket.sender);
    return ReadStatus::kClosed;
  }

  void report_stream_error(const Connection& connection, const Error& error) {
    spdlog::error("input {}: closed the stream from {}: {}", listener_->get_name(),
                  connection.socket.sender, error.message);
    get_counter("probe_stream_errors_total", "Malformed, truncated or broken pcap streams.")
        .Increment();
    if (!connection.may_carry_packets) return;
    TimePoint start = drained_through_ - kKeepaliveTimeout;
    // A reset may answer a keepalive probe, if the sender's host has restarted since its last data.
    if (error.code != ErrorCode::kTimeout) {
      start = std::clamp(connection.last_data_time, start, drained_through_);
    }
    dispatcher_.report_gap({wire::GAP_REASON_INPUT_DISCONNECTED, start, clock_.now()});
  }

  void log_failure(const Result<>& result) const {
    if (!result) spdlog::warn("input {}: {}", listener_->get_name(), result.error().message);
  }

  const std::shared_ptr<StreamListener> listener_;
  const size_t reader_index_;
  const FileDescriptor poll_set_;
  const size_t sender_buffer_bytes_;
  const Duration max_delay_;
  const Clock& clock_;
  PacketSink& sink_;
  FrameDispatcher dispatcher_;
  TimePoint drained_through_;
  StreamBuffer buffer_;
  std::list<Connection> connections_;  // In order of arrival.
  bool is_refusing_ = false;
  TimePoint late_start_ = TimePoint::max();  // When the late frames of this drain() were due.
  std::array<ByteSpan, PacketBatch::kCapacity> frames_;
};

}  // namespace

Result<std::vector<std::unique_ptr<CaptureInput>>> create_pcap_stream_inputs(
    FileDescriptor listening_socket, const PcapStreamOptions& options, const Clock& clock,
    std::span<PacketSink* const> sinks) {
  BIFROST_TRY(enable_keepalive(listening_socket));  // Accepted sockets inherit it.
  const auto listener =
      std::make_shared<StreamListener>(std::move(listening_socket), options, sinks.size());
  std::vector<std::unique_ptr<CaptureInput>> inputs;
  for (PacketSink* sink : sinks) {
    BIFROST_ASSIGN(FileDescriptor poll_set, create_poll_set());
    BIFROST_TRY(add_to_poll_set(poll_set, listener->get_socket()));
    inputs.push_back(std::make_unique<PcapStreamInput>(listener, inputs.size(), std::move(poll_set),
                                                       options, options.ring_bytes / sinks.size(),
                                                       clock, *sink));
  }
  return inputs;
}

}  // namespace bifrost
