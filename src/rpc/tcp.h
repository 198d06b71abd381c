// Callback-style TCP on an AsioLoop, with TCP_NODELAY. Destroying a stream or a listener closes it
// and ends its callbacks, which is also allowed from inside one. No method calls a handler.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/address.h"
#include "common/result.h"
#include "rpc/asio_loop.h"

namespace bifrost {

class TcpStream {
 public:
  // Any may be null.
  struct Handlers {
    std::function<void()> on_connected;  // Only for a stream from connect_tcp().
    // Receives all unconsumed input, and returns how many leading bytes it consumed. The rest is
    // passed again with the next input, so the handler must bound its message size.
    std::function<size_t(std::string_view input)> on_data;
    std::function<void()> on_drained;  // Queued output has all been written.
    // Also for a failed connect. The last call. The code is kTimeout if the peer was silent.
    std::function<void(const Error&)> on_closed;
  };

  struct SendProgress {
    uint64_t undelivered_bytes = 0;  // Written, but not acknowledged by the peer's kernel.
    bool has_segments_in_flight = false;
    uint32_t retransmission_count = 0;  // Since the connection began.
    Duration round_trip{};
    uint64_t unsent_bytes = 0;  // The part of `undelivered_bytes` that has never been in flight.
    Duration send_age = Duration::max();  // Of the latest segment with data.
  };

  virtual ~TcpStream() = default;

  // Call once.
  virtual void start(Handlers handlers) = 0;

  // Writes at once what the socket accepts, and queues the rest, also before on_connected. The
  // caller bounds the queue with get_queued_bytes(). Destruction discards queued output.
  virtual void write(std::string_view bytes) = 0;
  virtual size_t get_queued_bytes() const = 0;
  virtual SendProgress get_send_progress() const { return {get_queued_bytes()}; }

  // For a connected stream that only reads. Sends a TCP keepalive probe after each second without
  // input, and closes the stream when the peer has acknowledged none for `timeout`.
  virtual void enable_keepalive(Duration /*timeout*/) {}

  // For backpressure.
  virtual void set_reading_paused(bool is_paused) = 0;

  // Empty while not connected.
  virtual Endpoint get_local_endpoint() const = 0;
  virtual Endpoint get_remote_endpoint() const = 0;
};

class TcpListener {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<TcpStream> stream)>;

  virtual ~TcpListener() = default;
  // Has the assigned port when port 0 was requested.
  virtual Endpoint get_endpoint() const = 0;
};

struct TcpConnectOptions {
  std::optional<IpAddress> source_address;
  std::optional<int> ttl;
  std::optional<int> min_received_ttl;  // RFC 5082.
  std::string md5_password;             // RFC 2385; empty for none.
};

inline constexpr size_t kMaxTcpPasswordLength = 80;

// The connection attempt begins with start() and tries each address of the host for 2 s.
std::unique_ptr<TcpStream> connect_tcp(AsioLoop& loop, const Endpoint& endpoint,
                                       TcpConnectOptions options = {});

// Resolves `name` on a background thread. `on_done` runs on the loop, with no address on a failure.
void resolve_host(AsioLoop& loop, const std::string& name,
                  std::function<void(std::vector<std::string> addresses)> on_done);

Result<std::unique_ptr<TcpListener>> listen_tcp(AsioLoop& loop, const Endpoint& endpoint,
                                                TcpListener::AcceptHandler on_accept);

}  // namespace bifrost
