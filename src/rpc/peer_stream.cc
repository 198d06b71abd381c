#include "rpc/peer_stream.h"

#include "common/fault_counter.h"

namespace bifrost {
namespace {

// Covers Linux's delayed acknowledgment of 40 ms.
constexpr Duration kTcpStallMargin = 50ms;
// After a stall, new bytes leave in datagrams at once for this long, unless only a delay caused it.
constexpr Duration kDatagramHoldTime = 10s;
// TCP's backoff reaches minutes, and its backlog would grow meanwhile.
constexpr Duration kMaxTcpLag = 10s;
// On a slow path, the streams fill the queue themselves, and TCP shares it better than copies do.
constexpr Duration kSlowPathStallTimeout = 1s;
constexpr Duration kMinProbeDelay = 200ms;
constexpr Duration kMaxProbeJitter = 1s;
constexpr Duration kHelloInterval = 20ms;
// TCP's initial congestion window, to which it returns after a quiet time, is about 14 kB.
constexpr size_t kMinLargeWriteBytes = 12'000;
constexpr Duration kMinSlowStartQuietTime = 1s;
// Slow start costs little on a shorter path, and a larger backlog is no single query.
constexpr Duration kMinBypassRoundTrip = 5ms;
constexpr uint64_t kMaxBypassBytes = 160 << 10;
// The checks of all streams share their wakeups.
constexpr Duration kTcpCheckAlignment = 20ms;

}  // namespace

PeerStream::PeerStream(EventLoop& loop, std::unique_ptr<TcpStream> tcp, DatagramPort* port)
    : loop_(loop), tcp_(std::move(tcp)), port_(port), writes_to_tcp_(true) {}

PeerStream::PeerStream(EventLoop& loop, DatagramPort& port, const SocketAddress& peer,
                       const std::string& connection_id)
    : loop_(loop), port_(&port), writes_to_tcp_(false) {
  if (connection_id.empty()) {
    dialed_peer_ = peer;
  } else {
    start_carrier(peer, connection_id, DatagramCarrier::Phase::kAccepting);
  }
}

PeerStream::~PeerStream() {
  if (!carrier_ || !sends_datagrams(loop_.now())) return;
  // A TLS alert explains a failed handshake.
  if (outgoing_.get_unacknowledged_bytes() <= SegmentScheduler::kMaxSegmentBytes) {
    carrier_->send_datagrams(&outgoing_, incoming_, loop_.now());
  }
  carrier_->send_reset();
}

void PeerStream::start(Handlers handlers) {
  handlers_ = std::move(handlers);
  if (tcp_) {
    tcp_->start({.on_connected = handlers_.on_connected,
                 .on_data =
                     [this](std::string_view input) {
                       tcp_received_offset_ += input.size();
                       receive_piece(tcp_received_offset_ - input.size(), input);
                       return input.size();
                     },
                 .on_closed = std::bind_front(&PeerStream::handle_tcp_close, this)});
  } else if (dialed_peer_) {
    const uint64_t random = loop_.generate_random();
    const std::string nonce(reinterpret_cast<const char*>(&random), kConnectionNonceBytes);
    port_registration_ = port_->add_connection(nonce, [this](const wire::Datagram& cookie) {
      start_carrier(*dialed_peer_, cookie.connection_id(), DatagramCarrier::Phase::kDialing);
      std::function(handlers_.on_connected)();
    });
    send_hello(*dialed_peer_, nonce);
  }
}

// The kernel gives up after 15 minutes without an acknowledgment. Datagrams may still arrive.
void PeerStream::handle_tcp_close(const Error& error) {
  if (error.code != ErrorCode::kTimeout || !carrier_)
    return std::function(handlers_.on_closed)(error);
  stop_using_tcp();
}

void PeerStream::stop_using_tcp() {
  writes_to_tcp_ = false;
  carrier_->set_lacks_tcp();
  request_update();
}

void PeerStream::send_hello(const SocketAddress& peer, const std::string& nonce) {
  wire::Datagram hello;
  hello.set_type(wire::Datagram::TYPE_HELLO);
  hello.set_connection_id(nonce + std::string(kConnectionIdBytes - nonce.size(), '\0'));
  if (port_->reserve_datagram()) port_->send_datagram(peer, hello);
  update_timer_ = loop_.schedule(get_next_multiple(loop_.now(), kHelloInterval) - loop_.now(),
                                 [this, peer, nonce] { send_hello(peer, nonce); });
}

void PeerStream::write(std::string_view bytes) {
  if (writes_to_tcp_) tcp_->write(bytes);
  if (port_ == nullptr) return;
  outgoing_.append_bytes(bytes);
  const TimePoint now = loop_.now();
  if (bytes.size() >= kMinLargeWriteBytes) {
    may_be_in_slow_start_ |= std::exchange(large_write_time_, now) < now - kMinSlowStartQuietTime;
  }
  if (!is_update_scheduled_ || may_be_in_slow_start_ || sends_datagrams(now)) request_update();
}

void PeerStream::write_periodic(std::string_view bytes) {
  if (port_ == nullptr || sends_datagrams(loop_.now())) return write(bytes);
  tcp_->write(bytes);
  outgoing_.append_bytes(bytes);
  check_delivery();
}

void PeerStream::check_delivery() {
  if (port_ == nullptr || !writes_to_tcp_ || is_update_scheduled_) return;
  const TimePoint now = loop_.now();
  check_tcp(now);
  if (sends_datagrams(now)) request_update();
}

size_t PeerStream::get_queued_bytes() const {
  return writes_to_tcp_ ? tcp_->get_queued_bytes() : outgoing_.get_unacknowledged_bytes();
}

void PeerStream::enable_datagrams(const SocketAddress& peer, const std::string& connection_id) {
  start_carrier(peer, connection_id, DatagramCarrier::Phase::kAuthenticated);
}

// The delay lets the peer enable datagrams, and separates the bursts of a manager's connections.
void PeerStream::schedule_capacity_probe() {
  const Duration delay =
      kMinProbeDelay + Duration(loop_.generate_random() % kMaxProbeJitter.count());
  probe_timer_ = loop_.schedule(delay, [this] {
    if (!sends_datagrams(loop_.now()) &&
        tcp_->get_send_progress().round_trip >= kMinBypassRoundTrip)
      carrier_->send_capacity_probe(incoming_, loop_.now());
  });
}

void PeerStream::set_authenticated() {
  if (carrier_) carrier_->set_authenticated();
}

bool PeerStream::needs_new_connection() const {
  return carrier_ && (!writes_to_tcp_ || carrier_->peer_lacks_tcp()) &&
         carrier_->get_path().has_little_loss();
}

void PeerStream::start_carrier(const SocketAddress& peer, const std::string& connection_id,
                               DatagramCarrier::Phase phase) {
  carrier_ = std::make_unique<DatagramCarrier>(*port_, peer, connection_id, phase, loop_.now());
  if (!writes_to_tcp_) carrier_->set_lacks_tcp();
  port_registration_ =
      port_->add_connection(connection_id, std::bind_front(&PeerStream::receive_datagram, this));
  request_update();
}

void PeerStream::receive_datagram(const wire::Datagram& datagram) {
  // A peer with TCP also sends a reset while it has not enabled datagrams yet.
  if (datagram.type() == wire::Datagram::TYPE_RESET &&
      (!tcp_ || carrier_->get_path().has_received())) {
    return std::function(handlers_.on_closed)(
        {ErrorCode::kUnavailable, "connection reset by the peer"});
  }
  if (datagram.type() != wire::Datagram::TYPE_STREAM) return;
  carrier_->record_datagram(datagram, outgoing_, loop_.now());
  request_update();
  receive_piece(datagram.offset(), datagram.ciphertext());
}

void PeerStream::receive_piece(uint64_t offset, std::string_view bytes) {
  std::string storage;
  const std::string_view input = incoming_.add_piece(offset, bytes, storage);
  if (!input.empty()) std::function(handlers_.on_data)(input);
}

void PeerStream::request_update() {
  if (std::exchange(is_update_posted_, true)) return;
  loop_.post(guard_.wrap_callback([this] {
    is_update_posted_ = false;
    update_stream();
  }));
}

void PeerStream::update_stream() {
  const TimePoint now = loop_.now();
  TimePoint next_time = TimePoint::max();
  if (writes_to_tcp_) {
    check_tcp(now);
    if (std::exchange(may_be_in_slow_start_, false)) bypass_slow_start(now);
    if (checkpoint_.delivered_offset < checkpoint_.end_offset) {
      next_time = get_next_multiple(checkpoint_.time + get_stall_timeout(), kTcpCheckAlignment);
    }
  }
  if (carrier_) {
    const auto delay =
        carrier_->send_datagrams(sends_datagrams(now) ? &outgoing_ : nullptr, incoming_, now);
    if (delay) next_time = std::min(next_time, now + *delay);
  }
  is_update_scheduled_ = next_time != TimePoint::max();
  update_timer_ =
      is_update_scheduled_ ? loop_.schedule(next_time - now, [this] { update_stream(); }) : Timer();
}

void PeerStream::bypass_slow_start(TimePoint now) {
  if (!carrier_ || sends_datagrams(now) || carrier_->has_slow_path(now)) return;
  const TcpStream::SendProgress progress = tcp_->get_send_progress();
  if (progress.unsent_bytes == 0 || !progress.has_segments_in_flight ||
      progress.undelivered_bytes > kMaxBypassBytes || progress.round_trip < kMinBypassRoundTrip) {
    return;
  }
  record_progress(progress);
  static auto& bypasses = get_counter("rpc_slow_start_bypasses_total",
                                      "Large writes that datagrams carried past TCP's slow start.");
  bypasses.Increment();
  carrier_->send_single_copies(outgoing_, incoming_, now);
}

void PeerStream::record_progress(const TcpStream::SendProgress& progress) {
  const uint64_t end_offset = outgoing_.get_end_offset();
  outgoing_.acknowledge_through(end_offset - std::min(end_offset, progress.undelivered_bytes));
  min_tcp_round_trip_ =
      std::min(progress.round_trip, min_tcp_round_trip_.value_or(Duration::max()));
  if (carrier_) carrier_->get_path().set_initial_round_trip(*min_tcp_round_trip_);
}

// TCP has stalled if bytes that are a timeout old are still in flight, and it has either delivered
// nothing or retransmitted. Slow start and a full receive window are therefore no stall. The age
// counts from when the kernel had the bytes in flight, which on a busy host is later than the
// write.
void PeerStream::check_tcp(TimePoint now) {
  const uint64_t end_offset = outgoing_.get_end_offset();
  if (checkpoint_.delivered_offset == checkpoint_.end_offset) {
    checkpoint_.time = tcp_progress_time_ = now;
    checkpoint_.end_offset = end_offset;
    checkpoint_.had_segments_in_flight = false;
    return;
  }
  if (now < checkpoint_.time + get_stall_timeout()) return;
  const TcpStream::SendProgress progress = tcp_->get_send_progress();
  const uint64_t delivered_offset = end_offset - std::min(end_offset, progress.undelivered_bytes);
  const Checkpoint previous =
      std::exchange(checkpoint_, {now, end_offset, delivered_offset, progress.retransmission_count,
                                  progress.has_segments_in_flight});
  record_progress(progress);
  if (delivered_offset > previous.delivered_offset) tcp_progress_time_ = now;
  if (!carrier_) return;
  const bool is_overdue =
      previous.had_segments_in_flight || progress.send_age >= get_stall_timeout();
  const bool has_stalled = progress.has_segments_in_flight &&
                           now >= previous.time + get_stall_timeout() &&
                           delivered_offset < previous.end_offset &&
                           ((delivered_offset == previous.delivered_offset && is_overdue) ||
                            progress.retransmission_count > previous.retransmission_count);
  if (carrier_->has_slow_path(now) && now < tcp_progress_time_ + kSlowPathStallTimeout) {
    datagram_end_time_ = std::min(datagram_end_time_, now);
  } else if (has_stalled) {
    if (!sends_datagrams(now)) {
      static FaultCounter stalls("rpc_tcp_stalls_total", "Stalls of TCP that datagrams bridged.");
      stalls.record(loop_, "TCP to {} has stalled; also sending datagrams", get_tcp_peer());
    }
    datagram_end_time_ = now + kDatagramHoldTime;
  } else if (delivered_offset >= previous.end_offset && carrier_->get_path().has_little_loss() &&
             progress.retransmission_count == previous.retransmission_count) {
    datagram_end_time_ = now;
  }
  check_tcp_lag(delivered_offset, now);
}

// The socket stays open, because closing it would end the peer's stream.
void PeerStream::check_tcp_lag(uint64_t delivered_offset, TimePoint now) {
  if (lag_start_ && delivered_offset >= lag_start_->end_offset) lag_start_.reset();
  if (!lag_start_ && carrier_->get_peer_offset() > delivered_offset) {
    lag_start_ = {now, carrier_->get_peer_offset()};
  }
  if (lag_start_ && now - lag_start_->time >= kMaxTcpLag) stop_using_tcp();
}

Duration PeerStream::get_stall_timeout() const {
  return min_tcp_round_trip_.value_or(0s) + kTcpStallMargin;
}

bool PeerStream::sends_datagrams(TimePoint now) const {
  return !writes_to_tcp_ || now < datagram_end_time_;
}

}  // namespace bifrost
