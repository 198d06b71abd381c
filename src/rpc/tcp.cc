#include "rpc/tcp.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/unicast.hpp>
#include <cstring>
#include <list>

#include "common/metrics.h"

namespace bifrost {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Socket = tcp::socket::rebind_executor<asio::io_context::executor_type>::other;

// Each stream reads once per loop iteration, so a fast sender cannot starve the others.
constexpr size_t kMaxReadBytes = 64 << 10;
constexpr int kInitialReceiveWindowBytes = 2 << 20;
// Fewer bytes fit in any congestion window.
constexpr int kMinUnsentCheckBytes = 1000;
constexpr Duration kAcceptRetryDelay = 500ms;
// Allows one retransmitted SYN. A new attempt then connects sooner than the kernel's backoff would.
constexpr Duration kConnectTimeout = 2s;

Endpoint to_endpoint(const tcp::endpoint& endpoint, error_code error) {
  return error ? Endpoint() : Endpoint{endpoint.address().to_string(), endpoint.port()};
}

// Linux grows a receive window only under sustained traffic, so the first burst on a mostly idle
// connection would take many round trips. Raising the low-water mark grows the buffer at once, up
// to net.ipv4.tcp_rmem; SO_RCVBUF has a far lower limit. Call before the handshake.
template <typename AnySocket>
void grow_receive_buffer(AnySocket& socket) {
  socket.set_option(Socket::receive_low_watermark(kInitialReceiveWindowBytes));
  socket.set_option(Socket::receive_low_watermark(1));
}

template <typename Value>
void set_native_option(Socket& socket, int level, int name, const Value& value) {
  if (setsockopt(socket.native_handle(), level, name, &value, sizeof(value)) != 0) {
    throw boost::system::system_error(errno, boost::system::system_category());
  }
}

void apply_connect_options(Socket& socket, const tcp::endpoint& peer,
                           const TcpConnectOptions& options) {
  if (options.source_address) {
    socket.bind({asio::ip::make_address(to_string(*options.source_address)), 0});
  }
  if (options.ttl) socket.set_option(asio::ip::unicast::hops(*options.ttl));
  if (options.min_received_ttl) {
    const bool is_ipv6 = peer.address().is_v6();
    set_native_option(socket, is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP,
                      is_ipv6 ? IPV6_MINHOPCOUNT : IP_MINTTL, *options.min_received_ttl);
  }
  if (options.md5_password.empty()) return;
  static_assert(kMaxTcpPasswordLength == TCP_MD5SIG_MAXKEYLEN);
  tcp_md5sig key{};
  std::memcpy(&key.tcpm_addr, peer.data(), peer.size());
  key.tcpm_keylen = std::min(options.md5_password.size(), kMaxTcpPasswordLength);
  std::memcpy(key.tcpm_key, options.md5_password.data(), key.tcpm_keylen);
  set_native_option(socket, IPPROTO_TCP, TCP_MD5SIG, key);
}

// Pending operations share ownership, so this outlives the TcpStream that closes it.
class StreamState : public std::enable_shared_from_this<StreamState> {
 public:
  StreamState(AsioLoop& loop, Socket socket) : loop_(loop), socket_(std::move(socket)) {}
  StreamState(AsioLoop& loop, Endpoint target, TcpConnectOptions options)
      : loop_(loop),
        socket_(loop.get_io_context()),
        target_(std::move(target)),
        options_(std::move(options)) {}

  void start(TcpStream::Handlers handlers) {
    handlers_ = std::move(handlers);
    if (target_) {
      resolve_target();
    } else {
      start_transfer();
    }
  }

  void close() {
    is_closed_ = true;
    connect_timer_.cancel();
    close_socket();
  }

  void write(std::string_view bytes) {
    if (is_closed_) return;
    if (is_connected_ && output_.empty()) {
      error_code error;  // A lasting error recurs in flush_output(), which may call handlers.
      bytes.remove_prefix(socket_.write_some(asio::buffer(bytes), error));
      if (!bytes.empty()) wait_until_writable();
    }
    output_.append(bytes);
  }

  void set_reading_paused(bool is_paused) {
    is_reading_paused_ = is_paused;
    wait_until_readable();
  }

  size_t get_queued_bytes() const { return output_.size() - output_offset_; }

  TcpStream::SendProgress get_send_progress() {
    int kernel_bytes = 0;
    int unsent_bytes = 0;
    tcp_info info{};
    socklen_t size = sizeof(info);
    if (is_connected_) {
      ioctl(socket_.native_handle(), SIOCOUTQ, &kernel_bytes);
      if (kernel_bytes > kMinUnsentCheckBytes)
        ioctl(socket_.native_handle(), SIOCOUTQNSD, &unsent_bytes);
      getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    }
    return {get_queued_bytes() + kernel_bytes, info.tcpi_unacked > 0,
            info.tcpi_total_retrans,           1us * info.tcpi_rtt,
            get_queued_bytes() + unsent_bytes, 1ms * info.tcpi_last_data_sent};
  }

  void enable_keepalive(Duration timeout) {
    set_native_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE, 1);
    set_native_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 1);
    set_native_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, int(timeout / 1ms));
    socket_.set_option(Socket::keep_alive(true));
  }

  const Socket& get_socket() const { return socket_; }

 private:
  void close_socket() {
    error_code ignored_error;
    std::ignore = socket_.close(ignored_error);
  }

  void fail(std::string_view operation, error_code error) {
    if (is_closed_) return;
    close();
    if (!handlers_.on_closed) return;
    handlers_.on_closed(
        {error == asio::error::timed_out ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
         error == asio::error::eof ? "connection closed by the peer"
                                   : fmt::format("cannot {}: {}", operation, error.message())});
  }

  void resolve_target() {
    const auto self = shared_from_this();
    error_code error;
    const auto address = asio::ip::make_address(target_->host, error);
    if (!error) {  // Asio's resolver would start a thread.
      candidates_.emplace_back(address, target_->port);
      return loop_.post([self] { self->connect_next_candidate({}); });
    }
    const auto resolver = std::make_shared<tcp::resolver>(loop_.get_io_context());
    resolver->async_resolve(
        target_->host, std::to_string(target_->port),
        [self, resolver](error_code resolve_error, const tcp::resolver::results_type& results) {
          self->candidates_.assign(results.begin(), results.end());
          self->connect_next_candidate(resolve_error);
        });
  }

  void connect_next_candidate(error_code previous_error) {
    if (is_closed_) return;
    if (candidates_.empty()) return fail(fmt::format("connect to {}", *target_), previous_error);
    const tcp::endpoint candidate = candidates_.front();
    candidates_.pop_front();
    close_socket();
    try {
      socket_.open(candidate.protocol());
      grow_receive_buffer(socket_);
      apply_connect_options(socket_, candidate, options_);
    } catch (const boost::system::system_error& error) {
      return connect_next_candidate(error.code());
    }
    connect_timer_ = loop_.schedule(kConnectTimeout, [this] { socket_.cancel(); });
    socket_.async_connect(candidate, [self = shared_from_this(), candidate](error_code error) {
      self->connect_timer_.cancel();
      if (error == asio::error::operation_aborted) error = asio::error::timed_out;
      // Dialing a free local port can connect the socket to itself and keep the port occupied.
      if (!error && self->socket_.local_endpoint(error) == candidate) {
        self->socket_.set_option(Socket::linger(true, 0));
        error = asio::error::connection_refused;
      }
      if (error) return self->connect_next_candidate(error);
      self->start_transfer();
      if (self->handlers_.on_connected) self->handlers_.on_connected();
    });
  }

  void start_transfer() {
    error_code ignored_error;  // A broken socket fails its first read.
    std::ignore = socket_.set_option(tcp::no_delay(true), ignored_error);
    std::ignore = socket_.non_blocking(true, ignored_error);
    is_connected_ = true;
    if (!output_.empty()) wait_until_writable();
    wait_until_readable();
  }

  void wait_until_readable() {
    if (!is_connected_ || is_closed_ || is_reading_paused_ || is_read_pending_) return;
    is_read_pending_ = true;
    socket_.async_wait(Socket::wait_read, [self = shared_from_this()](error_code) {
      self->is_read_pending_ = false;
      if (self->is_closed_ || self->is_reading_paused_) return;
      self->read_input();
      self->wait_until_readable();
    });
  }

  void read_input() {
    std::array<char, kMaxReadBytes> buffer;  // On the stack, so that an idle stream holds none.
    error_code error;
    const std::string_view bytes(buffer.data(), socket_.read_some(asio::buffer(buffer), error));
    if (error == asio::error::would_block) return;
    if (error) return fail("read", error);
    if (!handlers_.on_data) return;
    if (input_.empty()) {
      input_ = bytes.substr(handlers_.on_data(bytes));
    } else {
      input_.append(bytes);
      input_.erase(0, handlers_.on_data(input_));
      if (input_.empty()) input_.shrink_to_fit();
    }
  }

  void wait_until_writable() {
    socket_.async_wait(Socket::wait_write, [self = shared_from_this()](error_code) {
      if (!self->is_closed_) self->flush_output();
    });
  }

  void flush_output() {
    error_code error;
    output_offset_ += socket_.write_some(asio::buffer(output_) + output_offset_, error);
    if (error && error != asio::error::would_block) return fail("write", error);
    if (output_offset_ >= get_queued_bytes()) {  // Keeps the cost of moving bytes linear.
      output_.erase(0, std::exchange(output_offset_, 0));
    }
    if (!output_.empty()) return wait_until_writable();
    output_.shrink_to_fit();
    if (handlers_.on_drained) handlers_.on_drained();
  }

  AsioLoop& loop_;
  Socket socket_;
  std::optional<Endpoint> target_;  // Absent for an accepted stream.
  TcpConnectOptions options_;
  std::list<tcp::endpoint> candidates_;
  Timer connect_timer_;
  TcpStream::Handlers handlers_;
  std::string input_;
  std::string output_;
  size_t output_offset_ = 0;
  bool is_connected_ = false;
  bool is_closed_ = false;
  bool is_reading_paused_ = false;
  bool is_read_pending_ = false;
};

class AsioStream final : public TcpStream {
 public:
  explicit AsioStream(std::shared_ptr<StreamState> state) : state_(std::move(state)) {}
  ~AsioStream() override { state_->close(); }

  void start(Handlers handlers) override { state_->start(std::move(handlers)); }
  void write(std::string_view bytes) override { state_->write(bytes); }
  size_t get_queued_bytes() const override { return state_->get_queued_bytes(); }
  SendProgress get_send_progress() const override { return state_->get_send_progress(); }
  void enable_keepalive(Duration timeout) override { state_->enable_keepalive(timeout); }
  void set_reading_paused(bool is_paused) override { state_->set_reading_paused(is_paused); }

  Endpoint get_local_endpoint() const override {
    error_code error;
    const tcp::endpoint endpoint = state_->get_socket().local_endpoint(error);
    return to_endpoint(endpoint, error);
  }

  Endpoint get_remote_endpoint() const override {
    error_code error;
    const tcp::endpoint endpoint = state_->get_socket().remote_endpoint(error);
    return to_endpoint(endpoint, error);
  }

 private:
  std::shared_ptr<StreamState> state_;
};

struct ListenerState {
  AsioLoop& loop;
  tcp::acceptor acceptor;
  TcpListener::AcceptHandler on_accept;
  Timer retry_timer;
};

void accept_next(const std::shared_ptr<ListenerState>& state) {
  state->acceptor.async_accept(state->loop.get_io_context(), [state](error_code error,
                                                                     Socket socket) {
    if (!state->acceptor.is_open()) return;
    if (error) {  // Usually the descriptor limit, which an immediate retry would hit again.
      get_counter("tcp_accept_failures_total", "Failed accept calls.").Increment();
      spdlog::warn("cannot accept a connection: {}", error.message());
      state->retry_timer = state->loop.schedule(kAcceptRetryDelay, [state] { accept_next(state); });
      return;
    }
    accept_next(state);
    state->on_accept(std::make_unique<AsioStream>(
        std::make_shared<StreamState>(state->loop, std::move(socket))));
  });
}

class AsioListener final : public TcpListener {
 public:
  explicit AsioListener(ListenerState state)
      : state_(std::make_shared<ListenerState>(std::move(state))) {
    accept_next(state_);
  }

  ~AsioListener() override {
    state_->retry_timer.cancel();
    error_code ignored_error;
    std::ignore = state_->acceptor.close(ignored_error);
  }

  Endpoint get_endpoint() const override {
    return to_endpoint(state_->acceptor.local_endpoint(), {});
  }

 private:
  std::shared_ptr<ListenerState> state_;
};

}  // namespace

std::unique_ptr<TcpStream> connect_tcp(AsioLoop& loop, const Endpoint& endpoint,
                                       TcpConnectOptions options) {
  return std::make_unique<AsioStream>(
      std::make_shared<StreamState>(loop, endpoint, std::move(options)));
}

void resolve_host(AsioLoop& loop, const std::string& name,
                  std::function<void(std::vector<std::string> addresses)> on_done) {
  const auto resolver = std::make_shared<tcp::resolver>(loop.get_io_context());
  resolver->async_resolve(name, "",
                          [resolver, on_done = std::move(on_done)](
                              error_code, const tcp::resolver::results_type& results) {
                            std::vector<std::string> addresses;
                            for (const auto& result : results)
                              addresses.push_back(result.endpoint().address().to_string());
                            on_done(std::move(addresses));
                          });
}

Result<std::unique_ptr<TcpListener>> listen_tcp(AsioLoop& loop, const Endpoint& endpoint,
                                                TcpListener::AcceptHandler on_accept) {
  try {
    asio::io_context& context = loop.get_io_context();
    const tcp::endpoint address =
        *tcp::resolver(context).resolve(endpoint.host, std::to_string(endpoint.port)).begin();
    tcp::acceptor acceptor(context, address);
    grow_receive_buffer(acceptor);
    return std::make_unique<AsioListener>(
        ListenerState{loop, std::move(acceptor), std::move(on_accept)});
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "cannot listen on {}: {}", endpoint,
                      error.code().message());
  }
}

}  // namespace bifrost
