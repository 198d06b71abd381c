// A UDP socket on an AsioLoop. Destroying it ends its callbacks.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "common/address.h"
#include "rpc/asio_loop.h"

namespace bifrost {

struct SocketAddress {
  IpAddress address;
  uint16_t port = 0;
  auto operator<=>(const SocketAddress&) const = default;
};

class UdpSocket {
 public:
  using ReceiveHandler = std::function<void(const SocketAddress& source, std::string_view payload)>;

  virtual ~UdpSocket() = default;
  // A datagram that the kernel refuses is lost like any other.
  virtual void send_datagram(const SocketAddress& destination, std::string_view payload) = 0;
};

// `endpoint` has an IP address. `on_receive` must not destroy the socket.
Result<std::unique_ptr<UdpSocket>> bind_udp(AsioLoop& loop, const Endpoint& endpoint,
                                            UdpSocket::ReceiveHandler on_receive);

}  // namespace bifrost
