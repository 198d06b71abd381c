#include "app/flow_listener.h"

#include <spdlog/spdlog.h>

#include "capture/sockets.h"

namespace bifrost {
namespace {

constexpr int kMaxDatagramsPerWakeup = 64;
constexpr Duration kMaxWakeupDuration = 5ms;  // One datagram may have thousands of records.
constexpr int kReceiveBufferBytes = 4 << 20;  // The kernel limits it to net.core.rmem_max.

}  // namespace

Result<> FlowListener::start_listening(const Endpoint& endpoint) {
  if (ports_.contains(endpoint)) return {};
  BIFROST_ASSIGN(FileDescriptor socket, bind_socket(endpoint, SOCK_DGRAM));
  BIFROST_TRY(set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, "SO_RCVBUF", kReceiveBufferBytes));
  Port& port = ports_[endpoint] = {std::move(socket)};
  port.descriptor_watch =
      loop_.watch_descriptor(port.socket.get(), [this, &port] { receive_datagrams(port.socket); });
  spdlog::info("receiving flow export on {}", get_local_endpoint(port.socket));
  return {};
}

void FlowListener::receive_datagrams(const FileDescriptor& socket) {
  std::array<uint8_t, 1 << 16> buffer;
  const TimePoint deadline = loop_.now() + kMaxWakeupDuration;
  for (int i = 0; i < kMaxDatagramsPerWakeup && (i == 0 || loop_.now() < deadline); ++i) {
    sockaddr_storage address{};
    socklen_t address_size = sizeof(address);
    const ssize_t size = recvfrom(socket.get(), buffer.data(), buffer.size(), 0,
                                  reinterpret_cast<sockaddr*>(&address), &address_size);
    if (size < 0) return;
    collector_.add_datagram(to_endpoint(address), {buffer.data(), size_t(size)});
  }
}

}  // namespace bifrost
