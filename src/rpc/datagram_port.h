// A manager's UDP port, which its connections share.
//
// TLS authenticates and encrypts what the datagrams carry. The port itself gives TCP's protection
// against a host off the path: such a host cannot guess a connection's identifier, and opens none
// from a forged address, because the identifier of a new connection is a cookie that was sent to
// that address. A datagram without a connection gets at most one reply, which is no larger.
#pragma once

#include <map>

#include "common/token_bucket.h"
#include "proto/datagram.pb.h"
#include "rpc/slow_path_registry.h"
#include "rpc/udp.h"

namespace bifrost {

inline constexpr size_t kConnectionIdBytes = 16;
inline constexpr size_t kConnectionNonceBytes = 8;
// The UDP payload that fits IPv6's minimum MTU.
inline constexpr size_t kMaxDatagramBytes = 1232;

class DatagramPort {
 public:
  using DatagramHandler = std::function<void(const wire::Datagram& datagram)>;
  // May call add_connection() for `connection_id`, which then gets the datagram that opened it.
  using AcceptHandler =
      std::function<void(const SocketAddress& source, const std::string& connection_id)>;

  using SocketFactory =
      std::function<Result<std::unique_ptr<UdpSocket>>(UdpSocket::ReceiveHandler)>;

  static Result<std::unique_ptr<DatagramPort>> create(EventLoop& loop,
                                                      const SocketFactory& bind_socket,
                                                      AcceptHandler on_accept);

  // `handler` gets the datagrams of `connection_id` until the result is destroyed, which it may do.
  // A dialer that waits for its cookie passes only its nonce.
  Timer add_connection(const std::string& connection_id, DatagramHandler handler);
  // Returns false while all connections together exceed the port's rate.
  bool reserve_datagram();
  void send_datagram(const SocketAddress& destination, const wire::Datagram& datagram);
  SlowPathRegistry& get_slow_paths() { return slow_paths_; }

 private:
  DatagramPort(EventLoop& loop, AcceptHandler on_accept);

  void receive_datagram(const SocketAddress& source, std::string_view payload);
  bool open_connection(const SocketAddress& source, const wire::Datagram& datagram);
  bool dispatch_datagram(const wire::Datagram& datagram);
  std::string make_cookie(const SocketAddress& source, std::string_view connection_id) const;

  EventLoop& loop_;
  AcceptHandler on_accept_;
  std::array<uint64_t, 2> cookie_key_;
  std::map<std::string, DatagramHandler, std::less<>> handlers_;
  TokenBucket send_budget_;
  SlowPathRegistry slow_paths_;
  std::unique_ptr<UdpSocket> socket_;
};

}  // namespace bifrost
