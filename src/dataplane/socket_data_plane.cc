#include "dataplane/socket_data_plane.h"

#include <algorithm>

#include "common/text.h"

namespace bifrost {
namespace {

constexpr Duration kReplyTimeout = 5s;
constexpr Duration kMinReconnectDelay = 50ms;
// Allowance for the granularity of the router's expiry timer.
constexpr Duration kRemovalDelay = 2s;
// The two clocks' rates are assumed to differ by at most 1 part in this many.
constexpr int kDriftDivisor = 1000;

}  // namespace

DataPlaneTraits SocketDataPlane::get_traits() const {
  return {.removal_delay = kRemovalDelay, .features = features_};
}

void SocketDataPlane::start(AvailabilityHandler on_change) {
  on_change_ = std::move(on_change);
  connect_to_router();
}

void SocketDataPlane::connect_to_router() {
  stream_ = create_stream_();
  stream_->start({.on_data = [this](std::string_view input) { return handle_input(input); },
                  .on_closed = [this](const Error& cause) { close_connection(cause); }});
  // The first reply gives the router's clock and features.
  request_listing([this](const SocketReply& reply) {
    features_ = reply.features;
    reconnect_delay_ = {};
    on_change_({});
  });
}

void SocketDataPlane::close_connection(const Error& cause) {
  const Result<> availability = tl::make_unexpected(cause);
  stream_.reset();
  pending_commands_.clear();
  reply_timer_.cancel();
  clock_sample_.reset();
  reply_time_.reset();
  reconnect_delay_ = std::clamp(2 * reconnect_delay_, kMinReconnectDelay, kMaxReconnectDelay);
  reconnect_timer_ = loop_.schedule(reconnect_delay_, [this] { connect_to_router(); });
  on_change_(availability);
}

void SocketDataPlane::set_rule(const Rule& rule, Callback on_done) {
  SocketCommand command{.operation = SocketOperation::kSet, .rule = rule};
  command.rule.expiry = to_router_time(rule.expiry);
  send_change(std::move(command), std::move(on_done));
}

void SocketDataPlane::remove_rule(const RuleMatch& match, Callback on_done) {
  send_change({.operation = SocketOperation::kRemove, .rule = {match}}, std::move(on_done));
}

void SocketDataPlane::list_rules(ListCallback on_done) {
  request_listing(
      [on_done = std::move(on_done)](const SocketReply& reply) { on_done(reply.rules); });
}

void SocketDataPlane::request_listing(std::function<void(const SocketReply& reply)> on_done) {
  send_command({}, [this, on_done = std::move(on_done)](SocketReply& reply) -> Result<> {
    if (!reply.error.empty()) {
      return make_input_error("the router cannot list its rules: {}", quote_text(reply.error));
    }
    for (Rule& rule : reply.rules) {
      rule.expiry = reply_time_->local_time + (rule.expiry - reply.now);
    }
    on_done(reply);
    return {};
  });
}

void SocketDataPlane::send_change(SocketCommand command, Callback on_done) {
  send_command(std::move(command), [on_done = std::move(on_done)](SocketReply& reply) -> Result<> {
    on_done(reply.error.empty()
                ? Result<>()
                : make_input_error("the router refused the rule: {}", quote_text(reply.error)));
    return {};
  });
}

void SocketDataPlane::send_command(SocketCommand command, ReplyHandler on_reply) {
  command.sequence = next_sequence_++;
  pending_commands_.push_back({command.sequence, std::move(on_reply), loop_.now()});
  if (pending_commands_.size() == 1) restart_reply_timer();
  stream_->write(format_socket_command(command, to_router_time(loop_.now())));
}

// The router executes commands in order, so each one's time starts with the previous reply.
void SocketDataPlane::restart_reply_timer() {
  if (pending_commands_.empty()) return reply_timer_.cancel();
  reply_timer_ = loop_.schedule(kReplyTimeout, [this] {
    close_connection({ErrorCode::kTimeout, fmt::format("the router did not reply within {} s",
                                                       to_seconds(kReplyTimeout))});
  });
}

size_t SocketDataPlane::handle_input(std::string_view input) {
  size_t consumed = 0;
  while (true) {
    const size_t end = input.find('\n', consumed);
    if (end == input.npos && input.size() - consumed <= kMaxSocketReplyBytes) return consumed;
    // The parser rejects an oversized line.
    if (const Result<> result = handle_reply(input.substr(consumed, end - consumed)); !result) {
      close_connection(result.error());
      return consumed;
    }
    consumed = end + 1;
  }
}

Result<> SocketDataPlane::handle_reply(std::string_view line) {
  const TimePoint now = loop_.now();
  BIFROST_ASSIGN(SocketReply reply, parse_socket_reply(line));
  if (pending_commands_.empty() || pending_commands_.front().sequence != reply.sequence) {
    return make_input_error("the router replied with the unexpected sequence {}", reply.sequence);
  }
  if (!clock_sample_ || reply.now > to_router_time(now)) clock_sample_ = {now, reply.now};
  update_reply_time(pending_commands_.front().send_time, reply.now);
  const ReplyHandler on_reply = std::move(pending_commands_.front().on_reply);
  pending_commands_.pop_front();
  restart_reply_timer();
  return on_reply(reply);
}

// A command can wait behind others long after `send_time`, which the router's clock shows.
void SocketDataPlane::update_reply_time(TimePoint send_time, TimePoint router_time) {
  TimePoint local_time = send_time;
  if (reply_time_) {
    const Duration elapsed = router_time - reply_time_->router_time;
    local_time = std::clamp<TimePoint>(reply_time_->local_time + elapsed - elapsed / kDriftDivisor,
                                       send_time, loop_.now());
  }
  reply_time_ = {local_time, router_time};
}

TimePoint SocketDataPlane::to_router_time(TimePoint local_time) const {
  if (!clock_sample_) return {};
  const Duration elapsed = local_time - clock_sample_->local_time;
  return clock_sample_->router_time + elapsed - elapsed / kDriftDivisor;
}

}  // namespace bifrost
