#include "dataplane/bgp_session.h"

#include <spdlog/spdlog.h>

namespace bifrost {
namespace {

constexpr Duration kReconnectDelay = 1s;
constexpr uint8_t kHoldTimerExpired = 4;
constexpr uint8_t kStateMachineError = 5;

}  // namespace

BgpSession::BgpSession(EventLoop& loop, BgpOpen local_open, std::chrono::seconds max_hold_time,
                       BgpRouter router, StreamFactory create_stream, StateHandler on_change)
    : loop_(loop),
      local_open_(local_open),
      max_hold_time_(max_hold_time),
      router_(std::move(router)),
      create_stream_(std::move(create_stream)),
      on_change_(std::move(on_change)),
      established_gauge_(get_gauge("bgp_session_established", "1 while the session is established",
                                   {{"router", to_string(router_.address)}})) {
  connect_to_router();
}

void BgpSession::connect_to_router() {
  stream_ = create_stream_(router_);
  stream_->start({.on_data = [this](std::string_view input) { return handle_input(input); },
                  .on_closed = [this](const Error& cause) { close_session(cause.message); }});
  // FRR, when it is configured to send extended lengths, cannot parse an OPEN without them.
  local_open_.has_extended_lengths = std::exchange(peer_open_, {}).has_extended_lengths;
  stream_->write(encode_bgp_open(local_open_));
  state_ = State::kOpenSent;
  hold_time_ = local_open_.hold_time;
  last_drain_time_ = loop_.now();
  restart_hold_timer();
}

void BgpSession::close_session(const std::string& cause) {
  if (std::exchange(last_failure_, cause) != cause) spdlog::warn("{}", describe_failure());
  const Result<> state = make_error(ErrorCode::kUnavailable, "{}", describe_failure());
  state_ = State::kIdle;
  established_gauge_.Set(0);
  stream_.reset();
  hold_timer_.cancel();
  keepalive_timer_.cancel();
  reconnect_timer_ = loop_.schedule(kReconnectDelay, [this] { connect_to_router(); });
  on_change_(*this, state);
}

std::string BgpSession::describe_failure() const {
  return fmt::format("no BGP session with {}: {}", router_.address,
                     last_failure_.empty() ? "connecting" : last_failure_);
}

void BgpSession::send_notification(const BgpNotification& notification) {
  stream_->write(encode_bgp_notification(notification));
  close_session(notification.description);
}

size_t BgpSession::handle_input(std::string_view input) {
  size_t consumed = 0;
  while (state_ != State::kIdle) {
    const auto message = parse_bgp_message(input.substr(consumed));
    if (message && !*message) break;
    const auto result = message.and_then([&](const std::optional<BgpMessage>& complete) {
      consumed += complete->size;
      return handle_message(*complete);
    });
    if (!result) send_notification(result.error());
  }
  return consumed;
}

BgpResult<void> BgpSession::handle_message(const BgpMessage& message) {
  if (message.type == BgpMessageType::kNotification) {
    const BgpNotification notification = parse_bgp_notification(message.body);
    if (notification.code == kBgpOpenError && notification.subcode == kBgpUnacceptableHoldTime) {
      local_open_.hold_time = max_hold_time_;
    }
    close_session(notification.description);
    return {};
  }
  if (state_ == State::kOpenSent && message.type == BgpMessageType::kOpen) {
    auto result = parse_bgp_open(message.body).and_then([this](const BgpOpen& open) {
      peer_open_ = open;
      return check_bgp_peer(local_open_, open, router_.asn);
    });
    if (!result) return result;
    hold_time_ = std::min(local_open_.hold_time, peer_open_.hold_time);
    state_ = State::kOpenConfirm;
    send_keepalive();
  } else if (state_ == State::kOpenConfirm && message.type == BgpMessageType::kKeepalive) {
    state_ = State::kEstablished;
    established_gauge_.Set(1);
    last_failure_.clear();
    spdlog::info("established the BGP session with {}, hold time {} s", router_.address,
                 to_seconds(hold_time_));
    on_change_(*this, {});
  } else if (state_ != State::kEstablished || message.type == BgpMessageType::kOpen) {
    // The states have the values of the subcodes in RFC 6608.
    return tl::make_unexpected(BgpNotification{kStateMachineError, static_cast<uint8_t>(state_),
                                               "the router sent an unexpected message"});
  }
  restart_hold_timer();
  return {};
}

void BgpSession::send_keepalive() {
  stream_->write(encode_bgp_keepalive());
  keepalive_timer_ = loop_.schedule(hold_time_ / 3, [this] {
    if (stream_->get_queued_bytes() == 0) last_drain_time_ = loop_.now();
    // A router that sends keepalives but does not read would never see a withdrawal.
    if (loop_.now() - last_drain_time_ >= hold_time_) {
      return close_session("the router does not read its input");
    }
    send_keepalive();
  });
}

void BgpSession::restart_hold_timer() {
  hold_timer_ = loop_.schedule(
      hold_time_, [this] { send_notification({kHoldTimerExpired, 0, "the hold timer expired"}); });
}

bool BgpSession::can_announce(bool is_ipv6) const {
  return is_established() &&
         (is_ipv6 ? peer_open_.has_ipv6_flowspec : peer_open_.has_ipv4_flowspec);
}

void BgpSession::announce_flow(const FlowNlri& nlri, FlowAction action) {
  if (!can_announce(nlri.is_ipv6)) return;
  BgpPath path{.has_four_octet_asn = peer_open_.has_four_octet_asn};
  if (router_.asn != local_open_.asn) path.external_local_asn = local_open_.asn;
  stream_->write(encode_flow_announcement(nlri, action, path));
}

void BgpSession::withdraw_flow(const FlowNlri& nlri) {
  if (can_announce(nlri.is_ipv6)) stream_->write(encode_flow_withdrawal(nlri));
}

}  // namespace bifrost
