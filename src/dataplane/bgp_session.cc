#include "dataplane/bgp_session.h"

#include <spdlog/spdlog.h>

namespace bifrost {
namespace {

constexpr Duration kReconnectDelay = 1s;
constexpr uint8_t kHoldTimerExpired = 4;
constexpr uint8_t kStateMachineError = 5;

}  // namespace

// The speaker can freeze, be killed just before its hold time ends, reconnect just before the
// restart time ends, and freeze again before End-of-RIB. A further restart deletes stale routes
// (RFC 4724). GoBGP keeps them instead, until a process reaches End-of-RIB.
Duration BgpTimers::get_max_retention() const {
  if (restart_time == 0s) return max_hold_time;
  return std::max<Duration>(max_hold_time, 2 * hold_time + restart_time + kEndOfRibDelay);
}

BgpSession::BgpSession(EventLoop& loop, Asn local_asn, uint32_t router_id, BgpTimers timers,
                       BgpRouter router, StreamFactory create_stream, StateHandler on_change)
    : loop_(loop),
      local_open_{.asn = local_asn,
                  .hold_time = timers.hold_time,
                  .router_id = router_id,
                  .has_four_octet_asn = true,
                  .has_ipv4_flowspec = true,
                  .has_ipv6_flowspec = true,
                  .restart_time = timers.restart_time},
      max_hold_time_(timers.max_hold_time),
      router_(std::move(router)),
      create_stream_(std::move(create_stream)),
      on_change_(std::move(on_change)),
      established_gauge_(get_gauge("bgp_session_established", "1 while the session is established",
                                   {{"router", to_string(router_.address)}})) {
  if (router_.offers_add_path) local_open_.add_path_modes = {kBgpSendsPaths, kBgpSendsPaths};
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

void BgpSession::close_session(const std::string& cause, bool is_update_error) {
  if (is_established() && is_update_error) {
    quarantine_.record_update_error(loop_.now());
  } else if (is_established()) {
    quarantine_ = {};  // The router may have been upgraded or reconfigured.
  }
  quarantine_timer_.cancel();
  if (std::exchange(last_failure_, cause) != cause) spdlog::warn("{}", describe_failure());
  const Result<> state = make_error(ErrorCode::kUnavailable, "{}", describe_failure());
  state_ = State::kIdle;
  established_gauge_.Set(0);
  stream_.reset();
  table_.clear();
  end_of_rib_timer_.cancel();
  hold_timer_.cancel();
  keepalive_timer_.cancel();
  reconnect_timer_ = loop_.schedule(kReconnectDelay, [this] { connect_to_router(); });
  on_change_(state);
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
    if (notification.code == kBgpOpenError && notification.subcode == kBgpUnacceptableHoldTime &&
        local_open_.hold_time < max_hold_time_) {
      local_open_.hold_time = max_hold_time_;
      local_open_.restart_time = 0s;
    }
    close_session(notification.description, notification.code == kBgpUpdateError);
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
    handle_establishment();
  } else if (state_ != State::kEstablished || message.type == BgpMessageType::kOpen) {
    // The states have the values of the subcodes in RFC 6608.
    return tl::make_unexpected(BgpNotification{kStateMachineError, static_cast<uint8_t>(state_),
                                               "the router sent an unexpected message"});
  }
  restart_hold_timer();
  return {};
}

void BgpSession::handle_establishment() {
  state_ = State::kEstablished;
  established_gauge_.Set(1);
  last_failure_.clear();
  spdlog::info("established the BGP session with {}, hold time {} s", router_.address,
               to_seconds(hold_time_));
  is_end_of_rib_due_ = true;
  end_of_rib_timer_ = loop_.schedule(BgpTimers::kEndOfRibDelay, [this] { send_end_of_rib(); });
  on_change_({});
}

void BgpSession::send_end_of_rib() {
  if (!std::exchange(is_end_of_rib_due_, false)) return;
  for (const bool is_ipv6 : {false, true}) {
    if (get_families()[is_ipv6].is_enabled) stream_->write(encode_end_of_rib(is_ipv6));
  }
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

FlowSpecFamilies BgpSession::get_families() const {
  if (!is_established()) return {};
  const auto has_path_ids = [&](bool is_ipv6) {
    return router_.offers_add_path && (peer_open_.add_path_modes[is_ipv6] & kBgpReceivesPaths) != 0;
  };
  return {{{peer_open_.has_ipv4_flowspec, has_path_ids(false)},
           {peer_open_.has_ipv6_flowspec, has_path_ids(true)}}};
}

void BgpSession::set_table(FlowSpecTable table, size_t max_route_count) {
  requested_table_ = std::move(table);
  max_route_count_ = max_route_count;
  if (is_established()) send_table();
}

// An exemption is announced before its limit and withdrawn after it, so no rule is ever wider than
// its filter. A new route precedes the withdrawal of the one that it replaces, if both fit.
void BgpSession::send_table() {
  const FlowSpecTable previous =
      std::exchange(table_, quarantine_.select_routes(requested_table_, loop_.now()));
  if (const std::optional<Duration> delay = quarantine_.get_retry_delay())
    quarantine_timer_ = loop_.schedule(*delay, [this] { send_table(); });
  std::vector<FlowSpecPath> withdrawals;
  for (const bool is_limit : {true, false}) {
    for (const auto& [path, attributes] : previous) {
      if (attributes.rate.has_value() == is_limit && !table_.contains(path))
        withdrawals.push_back(path);
    }
  }
  const bool announces_first = table_.size() + withdrawals.size() <= max_route_count_;
  if (announces_first) announce_changes(previous);
  for (const FlowSpecPath& path : withdrawals) stream_->write(encode_flow_withdrawal(path));
  if (!announces_first) announce_changes(previous);
}

void BgpSession::announce_changes(const FlowSpecTable& previous) {
  BgpOrigin origin{.has_four_octet_asn = peer_open_.has_four_octet_asn};
  if (router_.asn != local_open_.asn) origin.external_local_asn = local_open_.asn;
  for (const bool is_limit : {false, true}) {
    for (const auto& [path, attributes] : table_) {
      const auto entry = previous.find(path);
      if (attributes.rate.has_value() == is_limit &&
          (entry == previous.end() || entry->second != attributes)) {
        stream_->write(encode_flow_announcement(path, attributes, origin));
      }
    }
  }
}

}  // namespace bifrost
