#include "capture/sockets.h"

#include <linux/if_packet.h>
#include <netdb.h>
#include <sys/epoll.h>

#include <memory>

#include "common/text.h"

namespace bifrost {

Result<FileDescriptor> bind_socket(const Endpoint& endpoint, int type) {
  const addrinfo hints{.ai_flags = AI_PASSIVE | AI_NUMERICSERV, .ai_socktype = type};
  addrinfo* address = nullptr;
  const int status =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &address);
  if (status != 0) return make_input_error("cannot resolve {}: {}", endpoint, gai_strerror(status));
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(address, freeaddrinfo);

  FileDescriptor result(socket(address->ai_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result) return make_system_error("create a socket for", to_string(endpoint));
  if (type == SOCK_STREAM) {
    BIFROST_TRY(set_socket_option(result, SOL_SOCKET, SO_REUSEADDR, "SO_REUSEADDR", 1));
  }
  if (bind(result.get(), address->ai_addr, address->ai_addrlen) != 0 ||
      (type == SOCK_STREAM && listen(result.get(), SOMAXCONN) != 0)) {
    return make_system_error("listen on", to_string(endpoint));
  }
  return result;
}

Result<FileDescriptor> open_packet_socket(std::string_view interface_name) {
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (descriptor) return descriptor;
  return make_system_error("open a packet socket, which needs CAP_NET_RAW, for", interface_name);
}

Result<> bind_packet_socket(const FileDescriptor& socket, int interface_index, uint16_t protocol,
                            std::string_view interface_name) {
  const sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(protocol), .sll_ifindex = interface_index};
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0)
    return {};
  return make_system_error("bind a packet socket to", interface_name);
}

Endpoint to_endpoint(const sockaddr_storage& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof(address), host.data(),
              host.size(), port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), uint16_t(parse_unsigned(port.data(), UINT16_MAX).value_or(0))};
}

Endpoint get_local_endpoint(const FileDescriptor& socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof(address);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return to_endpoint(address);
}

Result<FileDescriptor> create_poll_set() {
  FileDescriptor poll_set(epoll_create1(EPOLL_CLOEXEC));
  if (!poll_set) return make_system_error("create", "an epoll instance");
  return poll_set;
}

Result<> add_to_poll_set(const FileDescriptor& poll_set, const FileDescriptor& socket) {
  epoll_event event{.events = EPOLLIN};
  if (epoll_ctl(poll_set.get(), EPOLL_CTL_ADD, socket.get(), &event) == 0) return {};
  return make_system_error("add a socket to", "an epoll instance");
}

}  // namespace bifrost
