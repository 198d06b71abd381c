// The enforcer's end of the socket protocol. A command can wait in a buffer or in a frozen process
// for any length of time, so each rule's expiry is sent as an instant on the router's own clock,
// which every reply reports.
#pragma once

#include <deque>
#include <memory>

#include "dataplane/data_plane.h"
#include "dataplane/socket_protocol.h"
#include "rpc/tcp.h"

namespace bifrost {

class SocketDataPlane final : public DataPlane {
 public:
  static constexpr Duration kMaxReconnectDelay = 1s;

  using StreamFactory = std::function<std::unique_ptr<TcpStream>()>;

  SocketDataPlane(EventLoop& loop, StreamFactory create_stream)
      : loop_(loop), create_stream_(std::move(create_stream)) {}

  DataPlaneTraits get_traits() const override;
  void start(AvailabilityHandler on_change) override;
  void set_rule(const Rule& rule, Callback on_done) override;
  void remove_rule(const RuleMatch& match, Callback on_done) override;
  void list_rules(ListCallback on_done) override;

 private:
  // An error closes the connection.
  using ReplyHandler = std::function<Result<>(SocketReply& reply)>;
  struct PendingCommand {
    uint64_t sequence = 0;
    ReplyHandler on_reply;
    TimePoint send_time;
  };
  struct ClockSample {
    TimePoint local_time;
    TimePoint router_time;
  };

  void connect_to_router();
  void close_connection(const Error& cause);
  void send_command(SocketCommand command, ReplyHandler on_reply);
  void restart_reply_timer();
  void request_listing(std::function<void(const SocketReply& reply)> on_done);
  void send_change(SocketCommand command, Callback on_done);
  size_t handle_input(std::string_view input);
  Result<> handle_reply(std::string_view line);
  void update_reply_time(TimePoint send_time, TimePoint router_time);
  // Returns a lower bound.
  TimePoint to_router_time(TimePoint local_time) const;

  EventLoop& loop_;
  StreamFactory create_stream_;
  AvailabilityHandler on_change_;
  std::unique_ptr<TcpStream> stream_;
  std::deque<PendingCommand> pending_commands_;
  // The router's clock showed at least `router_time` at `local_time`.
  std::optional<ClockSample> clock_sample_;
  // The router wrote its latest reply at `router_time`, and not before `local_time`.
  std::optional<ClockSample> reply_time_;
  RuleFeatures features_ = 0;  // From the first listing of the latest connection.
  uint64_t next_sequence_ = 1;
  Duration reconnect_delay_{};
  Timer reply_timer_;
  Timer reconnect_timer_;
};

}  // namespace bifrost
