// One outgoing BGP session, which reconnects by itself and ignores the routes that it receives.
// Keepalives come from the loop that expires leases, so if that loop stops, the router's hold timer
// ends the session and with it every rule.
#pragma once

#include <functional>
#include <memory>

#include "common/metrics.h"
#include "dataplane/bgp_message.h"
#include "rpc/tcp.h"

namespace bifrost {

struct BgpRouter {
  Endpoint address;
  Asn asn;
  TcpConnectOptions tcp;
};

class BgpSession {
 public:
  using StreamFactory = std::function<std::unique_ptr<TcpStream>(const BgpRouter& router)>;
  // Receives success when the session is established, and the cause when it or an attempt ends.
  using StateHandler = std::function<void(BgpSession& session, const Result<>& state)>;

  // Offers `max_hold_time` once the router has refused the hold time of `local_open`.
  BgpSession(EventLoop& loop, BgpOpen local_open, std::chrono::seconds max_hold_time,
             BgpRouter router, StreamFactory create_stream, StateHandler on_change);

  const Endpoint& get_router_address() const { return router_.address; }
  bool is_established() const { return state_ == State::kEstablished; }
  // Requires that the session is not established.
  std::string describe_failure() const;
  // True if the session is established with that address family.
  bool can_announce(bool is_ipv6) const;

  // Both do nothing unless the session can announce the route.
  void announce_flow(const FlowNlri& nlri, FlowAction action);
  void withdraw_flow(const FlowNlri& nlri);

 private:
  enum class State { kIdle, kOpenSent, kOpenConfirm, kEstablished };

  void connect_to_router();
  void close_session(const std::string& cause);
  void send_notification(const BgpNotification& notification);
  size_t handle_input(std::string_view input);
  BgpResult<void> handle_message(const BgpMessage& message);
  void send_keepalive();
  void restart_hold_timer();

  EventLoop& loop_;
  BgpOpen local_open_;
  std::chrono::seconds max_hold_time_;
  BgpRouter router_;
  StreamFactory create_stream_;
  StateHandler on_change_;
  prometheus::Gauge& established_gauge_;
  State state_ = State::kIdle;
  BgpOpen peer_open_;
  Duration hold_time_{};
  std::string last_failure_;
  std::unique_ptr<TcpStream> stream_;
  Timer reconnect_timer_;
  Timer hold_timer_;
  Timer keepalive_timer_;
  TimePoint last_drain_time_;
};

}  // namespace bifrost
