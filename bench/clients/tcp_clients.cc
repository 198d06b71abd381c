#include "bench/clients/tcp_clients.h"

#include <netinet/in.h>
#include <sys/epoll.h>

#include <cstring>

namespace bifrost::bench {
namespace {

constexpr uint16_t kServerPort = 80;
constexpr size_t kRequestSize = 300;
constexpr size_t kResponseSize = 1000;

struct SocketAddress {
  SocketAddress(const IpAddress& address, uint16_t port) {
    if (address.is_ipv6) {
      ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
      std::memcpy(&ipv6.sin6_addr, address.bytes.data(), 16);
    } else {
      ipv4 = {.sin_family = AF_INET, .sin_port = htons(port)};
      std::memcpy(&ipv4.sin_addr, address.bytes.data(), 4);
    }
  }

  union {
    sockaddr generic;
    sockaddr_in ipv4;
    sockaddr_in6 ipv6{};
  };
};

FileDescriptor open_bound_socket(const IpAddress& address, uint16_t port, int ttl) {
  FileDescriptor result(
      socket(address.is_ipv6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto set_option = [&](int ipv4_name, int ipv6_name, int value) {
    return setsockopt(result.get(), address.is_ipv6 ? SOL_IPV6 : SOL_IP,
                      address.is_ipv6 ? ipv6_name : ipv4_name, &value, sizeof(value)) == 0;
  };
  const SocketAddress local(address, port);
  const bool is_bound = set_option(IP_TRANSPARENT, IPV6_TRANSPARENT, 1) &&
                        set_option(IP_TTL, IPV6_UNICAST_HOPS, ttl) &&
                        bind(result.get(), &local.generic, sizeof(local)) == 0;
  return is_bound ? std::move(result) : FileDescriptor();
}

}  // namespace

Result<> TcpClients::start_server(const NetworkNamespace& network, const IpAddress& address) {
  const NetworkNamespace::Scope scope(network);
  server_address_ = address;
  poller_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
  listener_ = open_bound_socket(address, kServerPort, 64);
  if (!poller_ || !listener_ || listen(listener_.get(), SOMAXCONN) != 0) {
    return make_system_error("listen on", to_string(address));
  }
  watch_socket(EPOLL_CTL_ADD, listener_.get(), 0, EPOLLIN);
  return {};
}

Result<> TcpClients::start_client(const ClientAddress& source, TimePoint now,
                                  OutcomeHandler on_done) {
  FileDescriptor client = open_bound_socket(source.address, 0, source.ttl);
  const SocketAddress server(server_address_, kServerPort);
  if (!client ||
      (connect(client.get(), &server.generic, sizeof(server)) != 0 && errno != EINPROGRESS)) {
    return make_system_error("connect from", to_string(source.address));
  }
  add_connection({std::move(client), now + kClientTimeout, std::move(on_done), true});
  return {};
}

void TcpClients::watch_socket(int operation, int descriptor, uint64_t id, uint32_t events) const {
  epoll_event event{events, {.u64 = id}};
  epoll_ctl(poller_.get(), operation, descriptor, &event);
}

void TcpClients::add_connection(Connection connection) {
  watch_socket(EPOLL_CTL_ADD, connection.socket.get(), ++last_id_,
               connection.is_connecting ? EPOLLOUT : EPOLLIN);
  connections_.emplace(last_id_, std::move(connection));
}

bool TcpClients::advance_connection(uint64_t id, Connection& connection, TimePoint now) const {
  const int descriptor = connection.socket.get();
  std::array<char, kResponseSize> buffer{};
  if (std::exchange(connection.is_connecting, false)) {
    send(descriptor, buffer.data(), kRequestSize, MSG_NOSIGNAL);
    watch_socket(EPOLL_CTL_MOD, descriptor, id, EPOLLIN);
    return true;
  }
  const bool has_data = recv(descriptor, buffer.data(), buffer.size(), 0) > 0;
  if (connection.on_done) {
    connection.on_done(has_data && now <= connection.deadline);
  } else if (has_data) {
    send(descriptor, buffer.data(), kResponseSize, MSG_NOSIGNAL);
  }
  return false;
}

void TcpClients::handle_events(TimePoint now) {
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(poller_.get(), events.data(), events.size(), 0);
  for (int index = 0; index < count; ++index) {
    const uint64_t id = events[index].data.u64;
    if (id == 0) {
      while (FileDescriptor accepted{
          accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
        add_connection({std::move(accepted), now + kClientTimeout});
      }
    } else if (const auto entry = connections_.find(id);
               entry != connections_.end() && !advance_connection(id, entry->second, now)) {
      connections_.erase(entry);
    }
  }
  while (!connections_.empty() && connections_.begin()->second.deadline < now) {
    const auto expired = connections_.extract(connections_.begin());
    if (expired.mapped().on_done) expired.mapped().on_done(false);
  }
}

}  // namespace bifrost::bench
