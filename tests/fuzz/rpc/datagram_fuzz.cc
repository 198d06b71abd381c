// Feeds datagrams to a port, and to a connection of it that has unacknowledged bytes.
#include <cstdlib>

#include "rpc/peer_stream.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

class SizeCheckingSocket final : public UdpSocket {
 public:
  void send_datagram(const SocketAddress& /*destination*/, std::string_view payload) override {
    if (payload.size() > kMaxDatagramBytes) std::abort();
  }
};

}  // namespace
}  // namespace bifrost

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  SimulatedLoop loop;
  UdpSocket::ReceiveHandler receive_datagram;
  const auto bind_socket = [&](UdpSocket::ReceiveHandler on_receive) {
    receive_datagram = std::move(on_receive);
    return std::make_unique<SizeCheckingSocket>();
  };
  const auto port =
      DatagramPort::create(loop, bind_socket, [](const auto&, const auto&) {}).value();
  wire::Datagram suffix;
  suffix.set_connection_id(std::string(kConnectionIdBytes, 'i'));
  PeerStream stream(loop, *port, {}, suffix.connection_id());
  stream.start({.on_data = [](std::string_view) {}, .on_closed = [](const Error&) {}});
  stream.set_authenticated();
  stream.write(std::string(10'000, 'x'));
  for (std::string_view input(reinterpret_cast<const char*>(data), size); !input.empty();) {
    const std::string datagram(input.substr(1, static_cast<uint8_t>(input.front())));
    input.remove_prefix(1 + datagram.size());
    receive_datagram({}, datagram);
    receive_datagram({}, datagram + suffix.SerializeAsString());
    loop.run_for(10ms);
  }
  return 0;
}
