#include "rpc/datagram_port.h"

#include <sodium.h>

#include "rpc/transport_metrics.h"

namespace bifrost {
namespace {

// About a fifth of a core.
constexpr double kMaxPortDatagramsPerSecond = 40'000;
constexpr double kMaxPortBurstCount = 1000;

static_assert(kConnectionNonceBytes + crypto_shorthash_BYTES == kConnectionIdBytes);

}  // namespace

Result<std::unique_ptr<DatagramPort>> DatagramPort::create(EventLoop& loop,
                                                           const SocketFactory& bind_socket,
                                                           AcceptHandler on_accept) {
  std::unique_ptr<DatagramPort> port(new DatagramPort(loop, std::move(on_accept)));
  BIFROST_ASSIGN(port->socket_,
                 bind_socket(std::bind_front(&DatagramPort::receive_datagram, port.get())));
  return port;
}

DatagramPort::DatagramPort(EventLoop& loop, AcceptHandler on_accept)
    : loop_(loop),
      on_accept_(std::move(on_accept)),
      cookie_key_{loop.generate_random(), loop.generate_random()},
      send_budget_(kMaxPortBurstCount, loop.now()) {}

Timer DatagramPort::add_connection(const std::string& connection_id, DatagramHandler handler) {
  handlers_[connection_id] = std::move(handler);
  return Timer([this, connection_id] { handlers_.erase(connection_id); });
}

bool DatagramPort::reserve_datagram() {
  return send_budget_.take_token(kMaxPortDatagramsPerSecond, loop_.now());
}

void DatagramPort::send_datagram(const SocketAddress& destination, const wire::Datagram& datagram) {
  const std::string payload = datagram.SerializeAsString();
  get_transport_metrics().sent_datagram_bytes.Increment(static_cast<double>(payload.size()));
  socket_->send_datagram(destination, payload);
}

void DatagramPort::receive_datagram(const SocketAddress& source, std::string_view payload) {
  wire::Datagram datagram;
  const bool is_valid = payload.size() <= kMaxDatagramBytes &&
                        datagram.ParseFromArray(payload.data(), static_cast<int>(payload.size())) &&
                        datagram.connection_id().size() == kConnectionIdBytes;
  if (is_valid && dispatch_datagram(datagram)) return;
  get_transport_metrics().unmatched_datagrams.Increment();
  if (!is_valid) return;
  wire::Datagram reply;
  if (datagram.type() == wire::Datagram::TYPE_HELLO) {
    reply.set_type(wire::Datagram::TYPE_COOKIE);
    reply.set_connection_id(make_cookie(source, datagram.connection_id()));
  } else if (datagram.type() == wire::Datagram::TYPE_STREAM && !open_connection(source, datagram)) {
    reply.set_type(wire::Datagram::TYPE_RESET);
    reply.set_connection_id(datagram.connection_id());
  } else {
    return;
  }
  // Forged datagrams must not use up the rate of the connections, so this does not reserve any.
  if (reply.ByteSizeLong() <= payload.size()) send_datagram(source, reply);
}

bool DatagramPort::open_connection(const SocketAddress& source, const wire::Datagram& datagram) {
  const std::string cookie = make_cookie(source, datagram.connection_id());
  // A dialer that has had a reply belongs to a connection that has ended here.
  if (datagram.padding().empty() || datagram.received_packet_count() > 0 ||
      sodium_memcmp(cookie.data(), datagram.connection_id().data(), cookie.size()) != 0) {
    return false;
  }
  on_accept_(source, cookie);
  return dispatch_datagram(datagram);
}

bool DatagramPort::dispatch_datagram(const wire::Datagram& datagram) {
  const size_t key_size =
      datagram.type() == wire::Datagram::TYPE_COOKIE ? kConnectionNonceBytes : kConnectionIdBytes;
  const auto entry = handlers_.find(std::string_view(datagram.connection_id()).substr(0, key_size));
  if (entry == handlers_.end()) return false;
  const DatagramHandler handler = entry->second;  // It may remove itself.
  handler(datagram);
  return true;
}

std::string DatagramPort::make_cookie(const SocketAddress& source,
                                      std::string_view connection_id) const {
  std::string cookie(connection_id.substr(0, kConnectionNonceBytes));
  std::string input = cookie;
  input.append(source.address.get_bytes().begin(), source.address.get_bytes().end());
  input += std::to_string(source.port);
  cookie.resize(kConnectionIdBytes);
  crypto_shorthash(reinterpret_cast<uint8_t*>(&cookie[kConnectionNonceBytes]),
                   reinterpret_cast<const uint8_t*>(input.data()), input.size(),
                   reinterpret_cast<const uint8_t*>(cookie_key_.data()));
  return cookie;
}

}  // namespace bifrost
