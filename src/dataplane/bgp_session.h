// One outgoing BGP session, which reconnects by itself and ignores the routes that it receives.
// Keepalives come from the loop that expires leases, so if that loop stops, the router's hold timer
// ends the session and with it every rule. If the connection closes instead, a router with graceful
// restart keeps the routes for the restart time.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/metrics.h"
#include "dataplane/route_quarantine.h"
#include "rpc/tcp.h"

namespace bifrost {

struct BgpRouter {
  Endpoint address;
  Asn asn;
  TcpConnectOptions tcp;
  bool offers_add_path = false;
};

struct BgpTimers {
  // The longest time that a restarted enforcer gets to set its rules before End-of-RIB.
  static constexpr Duration kEndOfRibDelay = 500ms;

  std::chrono::seconds hold_time = 9s;
  // For a router that refuses `hold_time`. Such a session has no graceful restart.
  std::chrono::seconds max_hold_time = 30s;
  std::chrono::seconds restart_time = 10s;  // 0: no graceful restart.

  // The longest time for which a router keeps a route that the speaker no longer maintains.
  Duration get_max_retention() const;
};

struct FlowSpecFamily {
  bool is_enabled = false;
  bool has_path_ids = false;
};
using FlowSpecFamilies = std::array<FlowSpecFamily, 2>;  // IPv4 and IPv6.

class BgpSession {
 public:
  using StreamFactory = std::function<std::unique_ptr<TcpStream>(const BgpRouter& router)>;
  // Receives success when the session is established, and the cause when it or an attempt ends.
  using StateHandler = std::function<void(const Result<>& state)>;

  BgpSession(EventLoop& loop, Asn local_asn, uint32_t router_id, BgpTimers timers, BgpRouter router,
             StreamFactory create_stream, StateHandler on_change);

  bool is_established() const { return state_ == State::kEstablished; }
  // Requires that the session is not established.
  std::string describe_failure() const;
  // None is enabled unless the session is established.
  FlowSpecFamilies get_families() const;
  const FlowSpecTable& get_table() const { return table_; }
  // Their routes are withheld, because each has made the router end a session.
  std::set<Prefix> list_rejected_destinations() const {
    return quarantine_.list_rejected_destinations();
  }

  // Sends the differences to the previous table. Requires that `table` agrees with get_families().
  // The router holds at most `max_route_count` routes meanwhile, if both tables fit that.
  void set_table(FlowSpecTable table, size_t max_route_count);
  // Makes the router remove the routes of earlier sessions. Only a session's first call counts.
  void send_end_of_rib();

 private:
  enum class State { kIdle, kOpenSent, kOpenConfirm, kEstablished };

  void connect_to_router();
  void close_session(const std::string& cause, bool is_update_error = false);
  void send_notification(const BgpNotification& notification);
  size_t handle_input(std::string_view input);
  BgpResult<void> handle_message(const BgpMessage& message);
  void handle_establishment();
  void send_table();
  void announce_changes(const FlowSpecTable& previous);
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
  FlowSpecTable requested_table_;
  size_t max_route_count_ = 0;
  RouteQuarantine quarantine_;
  FlowSpecTable table_;  // What the current connection has announced.
  std::string last_failure_;
  std::unique_ptr<TcpStream> stream_;
  Timer reconnect_timer_;
  Timer hold_timer_;
  Timer keepalive_timer_;
  bool is_end_of_rib_due_ = false;
  Timer end_of_rib_timer_;
  Timer quarantine_timer_;
  TimePoint last_drain_time_;
};

}  // namespace bifrost
