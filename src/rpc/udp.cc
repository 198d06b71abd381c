#include "rpc/udp.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "common/callback_guard.h"

namespace bifrost {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

// Per loop iteration, so that a flood of datagrams cannot starve the connections.
constexpr int kMaxReadDatagramCount = 64;
constexpr int kUdpReceiveBufferBytes = 2 << 20;

SocketAddress to_socket_address(const udp::endpoint& endpoint) {
  SocketAddress result{.port = endpoint.port()};
  asio::ip::address address = endpoint.address();
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    address = asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
  }
  result.address.is_ipv6 = address.is_v6();
  if (address.is_v6()) {
    result.address.bytes = address.to_v6().to_bytes();
  } else {
    std::ranges::copy(address.to_v4().to_bytes(), result.address.bytes.begin());
  }
  return result;
}

// Linux accepts an IPv4 destination on a dual-stack socket.
udp::endpoint to_udp_endpoint(const SocketAddress& destination) {
  const auto& bytes = destination.address.bytes;
  if (destination.address.is_ipv6) return {asio::ip::address_v6(bytes), destination.port};
  return {asio::ip::address_v4({bytes[0], bytes[1], bytes[2], bytes[3]}), destination.port};
}

class AsioUdpSocket final : public UdpSocket {
 public:
  AsioUdpSocket(AsioLoop& loop, const udp::endpoint& endpoint, ReceiveHandler on_receive)
      : socket_(loop.get_io_context(), endpoint), on_receive_(std::move(on_receive)) {
    socket_.non_blocking(true);
    socket_.set_option(udp::socket::receive_buffer_size(kUdpReceiveBufferBytes));
    wait_until_readable();
  }

  void send_datagram(const SocketAddress& destination, std::string_view payload) override {
    boost::system::error_code ignored_error;
    socket_.send_to(asio::buffer(payload), to_udp_endpoint(destination), 0, ignored_error);
  }

 private:
  void wait_until_readable() {
    socket_.async_wait(udp::socket::wait_read, guard_.wrap_callback([this](auto) {
      read_datagrams();
      wait_until_readable();
    }));
  }

  void read_datagrams() {
    std::array<char, 2048> buffer;
    for (int count = 0; count < kMaxReadDatagramCount; ++count) {
      udp::endpoint source;
      boost::system::error_code error;
      const size_t size = socket_.receive_from(asio::buffer(buffer), source, 0, error);
      if (error) return;
      on_receive_(to_socket_address(source), {buffer.data(), size});
    }
  }

  udp::socket socket_;
  ReceiveHandler on_receive_;
  CallbackGuard guard_;
};

}  // namespace

Result<std::unique_ptr<UdpSocket>> bind_udp(AsioLoop& loop, const Endpoint& endpoint,
                                            UdpSocket::ReceiveHandler on_receive) {
  try {
    return std::make_unique<AsioUdpSocket>(
        loop, udp::endpoint(asio::ip::make_address(endpoint.host), endpoint.port),
        std::move(on_receive));
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on UDP port {}: {}", endpoint,
                      error.code().message());
  }
}

}  // namespace bifrost
