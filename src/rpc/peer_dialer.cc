#include "rpc/peer_dialer.h"

namespace bifrost {
namespace {

constexpr Duration kMaxRedialDelay = 1s;
// A TCP and a TLS handshake without loss take three round trips.
constexpr Duration kDatagramDialDelay = 1s;
constexpr Duration kMinReplacementDelay = 30s;
constexpr Duration kMaxReplacementDelay = 10min;

}  // namespace

void PeerDialer::dial_peer() {
  if (tcp_attempt_) return;
  dial_by_tcp();
  if (port_ == nullptr) return;
  // A second handshake would only add load to a machine that is short of CPU time.
  const Duration delay =
      kDatagramDialDelay + compute_overload_allowance(loop_.get_scheduling_delay());
  datagram_timer_ = loop_.schedule(delay, [this] {
    if (parse_address(address_.host)) return dial_by_datagrams({address_.host});
    resolve_host(loop_, address_.host,
                 guard_.wrap_callback(std::bind_front(&PeerDialer::dial_by_datagrams, this)));
  });
}

void PeerDialer::schedule_redial() {
  const Duration half_delay = redial_delay_ / 2;
  const Duration jitter(loop_.generate_random() % half_delay.count());
  redial_timer_ = loop_.schedule(half_delay + jitter, [this] { dial_peer(); });
  redial_delay_ = std::min(2 * redial_delay_, kMaxRedialDelay);
}

void PeerDialer::dial_replacement() {
  const TimePoint now = loop_.now();
  if (tcp_attempt_ || now < next_replacement_time_) return;
  if (now > next_replacement_time_ + kMaxReplacementDelay) replacement_delay_ = 0s;
  replacement_delay_ =
      std::clamp(2 * replacement_delay_, kMinReplacementDelay, kMaxReplacementDelay);
  next_replacement_time_ = now + replacement_delay_;
  dial_by_tcp();
}

bool PeerDialer::remove_attempt(const PeerConnection& connection) {
  if (datagram_attempt_.get() == &connection) datagram_attempt_ = nullptr;
  if (tcp_attempt_.get() != &connection) return false;
  tcp_attempt_ = nullptr;
  datagram_timer_.cancel();
  return true;
}

void PeerDialer::cancel_attempts() {
  tcp_attempt_ = datagram_attempt_ = nullptr;
  redial_timer_.cancel();
  datagram_timer_.cancel();
}

void PeerDialer::dial_by_tcp() {
  redial_timer_.cancel();
  tcp_attempt_ =
      start_connection_(std::make_unique<PeerStream>(loop_, connect_tcp(loop_, address_), port_));
}

void PeerDialer::dial_by_datagrams(const std::vector<std::string>& addresses) {
  if (!tcp_attempt_ || datagram_attempt_ || addresses.empty()) return;
  const auto address = parse_peer_address(addresses[datagram_attempt_count_++ % addresses.size()]);
  if (!address) return;
  datagram_attempt_ = start_connection_(
      std::make_unique<PeerStream>(loop_, *port_, SocketAddress{*address, address_.port}, ""));
}

}  // namespace bifrost
