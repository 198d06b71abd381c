// The bytes of one TLS session. They travel by TCP, and between managers also in datagrams while
// TCP stalls; the receiver takes each byte from whichever arrives first. A stream can also start in
// datagrams alone, because a TCP handshake rarely completes under heavy loss.
//
// A healthy stream sends datagrams only for a large write after a quiet time, which TCP's slow
// start would spread over several round trips. The kernel's acknowledgments show whether TCP
// delivers, so a frozen or slow peer causes none. Handlers may destroy the stream. No method calls
// one.
#pragma once

#include "common/callback_guard.h"
#include "rpc/datagram_carrier.h"
#include "rpc/tcp.h"

namespace bifrost {

class PeerStream {
 public:
  struct Handlers {
    std::function<void()> on_connected;  // Only for a dialed stream.
    std::function<void(std::string_view input)> on_data;
    std::function<void(const Error&)> on_closed;
  };

  // With a null `port`, this is only `tcp`. The port outlives the stream.
  PeerStream(EventLoop& loop, std::unique_ptr<TcpStream> tcp, DatagramPort* port);
  // Dials `peer` if `connection_id` is empty, and otherwise accepts that connection.
  PeerStream(EventLoop& loop, DatagramPort& port, const SocketAddress& peer,
             const std::string& connection_id);
  ~PeerStream();

  void start(Handlers handlers);
  // May run on another thread while the loop waits for it.
  void write(std::string_view bytes);
  // For periodic writes. Causes no wakeup, because the next write or check_delivery() checks
  // whether TCP has stalled.
  void write_periodic(std::string_view bytes);
  void check_delivery();
  size_t get_queued_bytes() const;

  // Lets a stream that started on TCP use datagrams. Both ends pass the same `connection_id`.
  void enable_datagrams(const SocketAddress& peer, const std::string& connection_id);
  // Measures the path once, because a link that is already full passes no burst. Call afterwards.
  void schedule_capacity_probe();
  void set_authenticated();

  bool can_enable_datagrams() const { return port_ != nullptr && tcp_ && !carrier_; }
  bool has_datagrams() const { return carrier_ != nullptr; }
  Endpoint get_tcp_peer() const { return tcp_->get_remote_endpoint(); }
  // True when an end has no working TCP connection, although the path would now carry one.
  bool needs_new_connection() const;

 private:
  // A point of the outgoing stream, and TCP's state when it was the stream's end.
  struct Checkpoint {
    TimePoint time;
    uint64_t end_offset = 0;
    uint64_t delivered_offset = 0;
    uint32_t retransmission_count = 0;
    bool had_segments_in_flight = false;
  };

  void handle_tcp_close(const Error& error);
  void stop_using_tcp();
  void send_hello(const SocketAddress& peer, const std::string& nonce);
  void start_carrier(const SocketAddress& peer, const std::string& connection_id,
                     DatagramCarrier::Phase phase);
  void receive_datagram(const wire::Datagram& datagram);
  void receive_piece(uint64_t offset, std::string_view bytes);
  void request_update();
  void update_stream();
  void check_tcp(TimePoint now);
  void bypass_slow_start(TimePoint now);
  void record_progress(const TcpStream::SendProgress& progress);
  void check_tcp_lag(uint64_t delivered_offset, TimePoint now);
  Duration get_stall_timeout() const;
  bool sends_datagrams(TimePoint now) const;

  EventLoop& loop_;
  std::unique_ptr<TcpStream> tcp_;
  DatagramPort* port_;
  Handlers handlers_;
  SegmentScheduler outgoing_;
  ReassemblyBuffer incoming_;
  std::optional<SocketAddress> dialed_peer_;
  std::unique_ptr<DatagramCarrier> carrier_;

  bool writes_to_tcp_;
  uint64_t tcp_received_offset_ = 0;
  Checkpoint checkpoint_;
  TimePoint tcp_progress_time_;  // When it last delivered bytes, or had none to deliver.
  std::optional<Duration> min_tcp_round_trip_;
  std::optional<Checkpoint> lag_start_;  // Of bytes that only datagrams have delivered.
  TimePoint datagram_end_time_ = TimePoint::min();
  TimePoint large_write_time_ = TimePoint::min();  // Of the latest one.
  bool may_be_in_slow_start_ = false;

  bool is_update_posted_ = false;
  bool is_update_scheduled_ = false;
  Timer update_timer_;
  Timer probe_timer_;
  Timer port_registration_;
  CallbackGuard guard_;
};

}  // namespace bifrost
