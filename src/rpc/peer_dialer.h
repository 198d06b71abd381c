// The attempts to connect to one peer. TCP comes first. If it neither connects nor fails promptly,
// an attempt in datagrams runs beside it, and the first to complete wins.
#pragma once

#include "rpc/peer_connection.h"

namespace bifrost {

class PeerDialer {
 public:
  // Returns a started connection.
  using ConnectionFactory =
      std::function<std::shared_ptr<PeerConnection>(std::unique_ptr<PeerStream> stream)>;

  // With a null `port`, only TCP is used.
  PeerDialer(AsioLoop& loop, DatagramPort* port, ConnectionFactory start_connection)
      : loop_(loop), port_(port), start_connection_(std::move(start_connection)) {}

  void set_address(const Endpoint& address) { address_ = address; }
  // Does nothing while a TCP attempt is pending.
  void dial_peer();
  // Dials after a delay that doubles with each call, until reset_backoff().
  void schedule_redial();
  void reset_backoff() { redial_delay_ = kMinRedialDelay; }
  // For an established connection without TCP. Each replacement loses the messages in flight, and
  // some paths pass a handshake but no data, so these attempts have a long backoff of their own.
  void dial_replacement();

  // Returns true if `connection` was the TCP attempt.
  bool remove_attempt(const PeerConnection& connection);
  void cancel_attempts();

 private:
  static constexpr Duration kMinRedialDelay = 20ms;

  void dial_by_tcp();
  void dial_by_datagrams(const std::vector<std::string>& addresses);

  AsioLoop& loop_;
  DatagramPort* port_;
  ConnectionFactory start_connection_;
  Endpoint address_;
  std::shared_ptr<PeerConnection> tcp_attempt_;
  std::shared_ptr<PeerConnection> datagram_attempt_;
  size_t datagram_attempt_count_ = 0;
  Duration redial_delay_ = kMinRedialDelay;
  Duration replacement_delay_{};
  TimePoint next_replacement_time_;
  Timer redial_timer_;
  Timer datagram_timer_;
  CallbackGuard guard_;
};

}  // namespace bifrost
