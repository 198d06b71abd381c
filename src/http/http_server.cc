#include "http/http_server.h"

#include <fmt/chrono.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "common/log_throttle.h"
#include "common/metrics.h"
#include "http/http_stream.h"

namespace bifrost {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::awaitable;
using asio::ip::tcp;
using boost::system::error_code;
using RequestParser = BoundedHttpParser<true>;
// The value, or the response that refuses the request.
template <typename T = void>
using Admission = tl::expected<T, HttpResponse>;

constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr size_t kMinReadSizeBytes = 4 << 10;
constexpr uint64_t kUnlimitedBytes = std::numeric_limits<uint64_t>::max();
constexpr Duration kMinIdleTimeForEviction = 1s;
constexpr Duration kRetryInterval = 20ms;
// A client may close its end after the request and still read, so a prompt response is always sent.
constexpr Duration kFirstDisconnectionCheckDelay = 1s;
constexpr Duration kDisconnectionCheckInterval = 100ms;

class Connection;

struct ServerState {
  HttpServerOptions options;
  HttpHandler handler;
  HttpHeaderCheck check_headers;
  tcp::acceptor acceptor;
  std::shared_ptr<asio::ssl::context> tls_context;
  std::list<Connection*> connections;
  size_t closing_count = 0;                // Connections that only deliver a last response.
  std::array<size_t, 2> buffered_bytes{};  // Indexed by HttpBodyLimit::is_upload.
  LogThrottle log_throttle{1min};
  // Never read, so all connections share it.
  std::vector<char> discarded_input = std::vector<char>(kHttpReadSizeBytes);
};

void rethrow_if_set(const std::exception_ptr& exception) {
  if (exception) std::rethrow_exception(exception);
}

tl::unexpected<HttpResponse> make_refusal(int status, const std::string& code,
                                          std::string_view message) {
  get_counter("http_refusals_total", "HTTP requests refused for their syntax or by a server limit",
              {{"code", code}})
      .Increment();
  spdlog::debug("refused an HTTP request: {}", message);
  return tl::unexpected(make_error_response(status, code, message));
}

tl::unexpected<HttpResponse> make_body_size_refusal(size_t max_body_bytes) {
  return make_refusal(413, "too_large",
                      fmt::format("the request body exceeds {} bytes", max_body_bytes));
}

bool expects_continue(const RequestParser& parser) {
  return parser.get().version() >= 11 &&
         boost::beast::iequals(parser.get()[http::field::expect], "100-continue");
}

// Beast takes a request with an unknown transfer
// coding to have no body, and would parse that body as the next request.
error_code validate_transfer_coding(const RequestParser& parser) {
  const auto& request = parser.get();
  const size_t coding_count = request.count(http::field::transfer_encoding);
  if (coding_count > 1 ||
      (coding_count == 1 &&
       !boost::beast::iequals(request[http::field::transfer_encoding], "chunked"))) {
    return http::error::bad_transfer_encoding;
  }
  return {};
}

// Converts "http://HOST/PATH", which a client sends through a proxy, to "/PATH".
std::string to_origin_form(std::string_view target) {
  if (!target.starts_with("http://") && !target.starts_with("https://")) return std::string(target);
  target.remove_prefix(std::min(target.find_first_of("/?", target.find("//") + 2), target.size()));
  return fmt::format("{}{}", target.starts_with('/') ? "" : "/", target);
}

// Returns when the kernel last received data, which it also does while the process is paused.
std::optional<TimePoint> find_receive_time(tcp::socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0)
    return std::nullopt;
  return std::chrono::steady_clock::now() - 1ms * info.tcpi_last_data_recv;
}

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<ServerState> server, tcp::socket socket)
      : server_(std::move(server)),
        position_(server_->connections.insert(server_->connections.end(), this)),
        tls_context_(server_->tls_context),
        stream_(std::move(socket), tls_context_.get()),
        timeout_timer_(stream_.get_executor()),
        response_timer_(stream_.get_executor()) {
    error_code ignored;
    std::ignore = stream_.socket.set_option(tcp::no_delay(true), ignored);
  }

  ~Connection() {
    set_buffered_bytes(0);
    if (is_closing_) --server_->closing_count;
    server_->connections.erase(position_);
  }

  static awaitable<void> serve(std::shared_ptr<Connection> self) try {
    if (self->stream_.tls) {
      self->set_timeout(self->server_->options.header_timeout);
      const auto [error] =
          co_await self->stream_.tls->async_handshake(asio::ssl::stream_base::server, kAwaitTuple);
      if (error) co_return;
    }
    for (bool is_reusable = true; is_reusable;) is_reusable = co_await self->serve_request();
    // Closing with unread input sends a TCP reset, which can destroy the response in transit.
    self->mark_closing();
    self->is_lingering_ = true;
    error_code ignored;
    std::ignore = self->stream_.socket.shutdown(tcp::socket::shutdown_send, ignored);
    co_await self->discard_input(kUnlimitedBytes);
  } catch (const std::exception& exception) {
    // A library that throws on a client's bytes ends that connection, not the process.
    get_counter("http_exceptions_total", "HTTP connections that an exception closed").Increment();
    if (self->server_->log_throttle.admit_record(std::chrono::steady_clock::now())) {
      spdlog::error("closed an HTTP connection after an exception: {}",
                    quote_text(exception.what()));
    }
  }

  // When the connection may be evicted, or TimePoint::max() if it is not waiting for its client. A
  // new connection gets time to send its request; a transfer is ranked by its last progress.
  TimePoint get_eviction_time() const {
    if (is_closing_) return TimePoint::max();
    return idle_start_ == TimePoint::max() ? transfer_progress_time_
                                           : idle_start_ + kMinIdleTimeForEviction;
  }

  // It has sent its last response, and waits for the client to close.
  bool is_lingering() const { return is_lingering_ && stream_.socket.is_open(); }

  // Makes the connection answer its next request with 503 and close.
  void mark_closing() {
    if (!std::exchange(is_closing_, true)) ++server_->closing_count;
  }

  void evict() {
    mark_closing();
    set_buffered_bytes(0);
    set_timeout(0s);
  }

  void close() {
    error_code ignored;
    std::ignore = stream_.socket.close(ignored);
    response_timer_.cancel();
  }

 private:
  // Returns whether the connection can carry another request.
  awaitable<bool> serve_request() {
    RequestParser parser(kMaxHeaderBytes);
    parser.body_limit(kUnlimitedBytes);
    const error_code error = co_await read_headers(parser);
    is_upload_ = false;
    if (!stream_.socket.is_open()) co_return false;
    if (error && !parser.got_some() && !is_closing_) co_return false;

    Admission<HttpRequest> request = co_await read_request(parser, error);
    transfer_progress_time_ = TimePoint::max();
    buffer_.shrink_to_fit();
    HttpResponse response;
    if (request) {
      response = co_await run_handler(std::move(*request));
    } else {
      std::string().swap(parser.get().body());
      response = std::move(request.error());
    }

    // After a refusal, a body of known length that is certain to arrive can be skipped.
    const bool has_next_request =
        !error && !is_closing_ && !is_input_broken_ && parser.keep_alive() &&
        (parser.is_done() || (!parser.chunked() && !expects_continue(parser)));
    const bool is_written = co_await write_response(std::move(response), has_next_request,
                                                    parser.get().method() == http::verb::head);
    if (!is_written || !has_next_request) co_return false;
    if (parser.is_done()) co_return true;
    co_return co_await discard_input(parser.content_length_remaining().value_or(0));
  }

  awaitable<error_code> read_headers(RequestParser& parser) {
    idle_start_ = std::chrono::steady_clock::now();
    transfer_progress_time_ = TimePoint::max();
    error_code error;
    size_t size = 0;
    if (request_count_++ > 0 && buffer_.size() == 0) {
      set_timeout(server_->options.idle_timeout);
      std::tie(error, size) = co_await read_some(buffer_.prepare(kMaxHeaderBytes));
      buffer_.commit(size);
    }
    if (!error) {
      set_timeout(is_closing_ ? kMinIdleTimeForEviction : server_->options.header_timeout);
      std::tie(error, size) =
          co_await http::async_read_header(stream_, buffer_, parser, kAwaitTuple);
    }
    idle_start_ = TimePoint::max();
    if (!error) error = validate_transfer_coding(parser);
    co_return error;
  }

  awaitable<Admission<HttpRequest>> read_request(RequestParser& parser, error_code header_error) {
    if (is_closing_) {
      co_return make_refusal(503, "busy",
                             fmt::format("the server is at its limit of {} connections",
                                         server_->options.max_connection_count));
    }
    if (header_error) co_return make_read_refusal(header_error);

    HttpRequest request{parser.get().method_string(), to_origin_form(parser.get().target()), "",
                        convert_headers(parser.get())};
    if (request.method == "HEAD") request.method = "GET";
    Admission<HttpBodyLimit> limit;
    if (server_->check_headers) limit = server_->check_headers(request);
    if (!limit) co_return tl::unexpected(std::move(limit.error()));
    is_upload_ = limit->is_upload;

    Admission<> body_result = co_await read_body(parser, limit->max_bytes);
    if (!body_result) co_return tl::unexpected(std::move(body_result.error()));
    request.body = std::move(parser.get().body());
    request.arrival_time = find_receive_time(stream_.socket);
    co_return request;
  }

  awaitable<Admission<>> read_body(RequestParser& parser, size_t max_body_bytes) {
    Admission<> result = reserve_body(parser.content_length().value_or(0), max_body_bytes);
    if (!result || parser.is_done()) co_return result;

    set_timeout(server_->options.transfer_timeout);
    record_progress();
    if (expects_continue(parser)) {
      static constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await asio::async_write(stream_, asio::buffer(kContinue), kAwaitTuple);
    }
    parser.eager(true);
    while (result && !parser.is_done()) {
      // The read buffers of all connections stay a small part of the bodies' memory limit.
      buffer_.reserve(std::clamp(buffered_bytes_ / 8, kMinReadSizeBytes, kHttpReadSizeBytes));
      const auto [error, size] =
          co_await http::async_read_some(stream_, buffer_, parser, kAwaitTuple);
      if (error || is_closing_) co_return make_read_refusal(error);
      record_progress();
      if (parser.chunked()) result = reserve_body(parser.get().body().size(), max_body_bytes);
    }
    co_return result;
  }

  Admission<> reserve_body(uint64_t body_bytes, size_t max_body_bytes) {
    if (body_bytes > max_body_bytes) return make_body_size_refusal(max_body_bytes);
    if (body_bytes > 0 && !reclaim_memory(body_bytes)) {
      return make_refusal(503, "busy", "the server's memory for requests in progress is full");
    }
    set_buffered_bytes(body_bytes);
    return {};
  }

  // Evicts transfers until this connection can hold `byte_count` bytes, and returns whether it can.
  // A stalled transfer yields to any request. Except among uploads, so does a larger one.
  bool reclaim_memory(size_t byte_count) {
    const size_t max_bytes =
        is_upload_ ? server_->options.max_upload_bytes : server_->options.max_buffered_bytes;
    const auto has_room = [&] {
      return server_->buffered_bytes[is_upload_] - buffered_bytes_ + byte_count <= max_bytes;
    };
    const TimePoint stall_time = std::chrono::steady_clock::now() - kMinIdleTimeForEviction;
    for (Connection* other : server_->connections) {
      if (has_room()) break;
      if (other == this || other->is_upload_ != is_upload_ || other->buffered_bytes_ == 0 ||
          other->transfer_progress_time_ == TimePoint::max()) {
        continue;
      }
      if (other->transfer_progress_time_ <= stall_time ||
          (!is_upload_ && other->buffered_bytes_ > byte_count)) {
        other->evict();
      }
    }
    return has_room();
  }

  tl::unexpected<HttpResponse> make_read_refusal(error_code error) {
    is_input_broken_ = true;
    if (is_closing_) {
      return make_refusal(503, "busy", "the server is at a limit, and this request body stalled");
    }
    if (error == asio::error::operation_aborted) {
      return make_refusal(408, "request_timeout", "timed out while reading the request");
    }
    if (error == http::error::header_limit) {
      return make_refusal(431, "too_large",
                          fmt::format("the request headers exceed {} bytes", kMaxHeaderBytes));
    }
    return make_refusal(400, "invalid_request", "malformed HTTP request: " + error.message());
  }

  awaitable<HttpResponse> run_handler(HttpRequest request) {
    // The handler's owner may be gone once the server has closed the socket.
    if (stream_.socket.is_open()) {
      const std::stop_source disconnection;
      request.disconnection = disconnection.get_token();
      server_->handler(std::move(request), make_responder());
      co_await wait_for_response(disconnection);
    }
    if (response_) co_return *std::exchange(response_, std::nullopt);
    mark_closing();  // A late response must not be taken for the next request's.
    co_return make_refusal(503, "unavailable", "timed out while processing the request").value();
  }

  awaitable<void> wait_for_response(std::stop_source disconnection) {
    const TimePoint deadline = std::chrono::steady_clock::now() + server_->options.handler_timeout;
    for (Duration delay = kFirstDisconnectionCheckDelay; !response_ && stream_.socket.is_open();
         delay = kDisconnectionCheckInterval) {
      response_timer_.expires_at(std::min(deadline, std::chrono::steady_clock::now() + delay));
      co_await response_timer_.async_wait(kAwaitTuple);
      if (response_ || response_timer_.expiry() == deadline) break;
      pollfd descriptor{.fd = stream_.socket.native_handle(), .events = POLLRDHUP};
      if (poll(&descriptor, 1, 0) > 0) {
        disconnection.request_stop();
        mark_closing();
      }
    }
  }

  HttpResponder make_responder() {
    return [weak_self = weak_from_this(), executor = stream_.get_executor()](HttpResponse value) {
      asio::dispatch(executor, [weak_self, response = std::move(value)]() mutable {
        if (const auto self = weak_self.lock()) {
          self->response_ = std::move(response);
          self->response_timer_.cancel();
        }
      });
    };
  }

  awaitable<bool> write_response(HttpResponse response, bool keep_alive, bool omit_body) {
    const HttpBodyStream body_stream = response.body_stream.value_or(HttpBodyStream());
    response.body.shrink_to_fit();
    const size_t retained_bytes = response.body.size() + body_stream.retained_bytes;
    reclaim_memory(retained_bytes);
    set_buffered_bytes(retained_bytes);
    http::response<http::string_body> message;
    message.result(response.status);
    message.set(http::field::content_type, response.content_type);
    message.set(http::field::date,
                fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr))));
    message.set("X-Content-Type-Options", "nosniff");
    message.set(http::field::cache_control, "no-store");
    message.set(http::field::connection, keep_alive ? "keep-alive" : "close");
    for (const auto& [name, value] : response.headers) message.set(name, value);
    message.content_length(response.body.size() + body_stream.size_bytes);
    if (!omit_body) message.body() = std::move(response.body);

    set_timeout(server_->options.transfer_timeout);
    error_code error;
    for (http::serializer<false, http::string_body> serializer(message);
         !error && !serializer.is_done();) {
      record_progress();
      std::tie(error, std::ignore) =
          co_await http::async_write_some(stream_, serializer, kAwaitTuple);
    }
    // Each further chunk takes the place of the first in `retained_bytes`.
    std::string().swap(message.body());
    while (!error && !omit_body && body_stream.read_chunk) {
      const std::string chunk = body_stream.read_chunk();
      if (chunk.empty()) break;
      record_progress();
      std::tie(error, std::ignore) =
          co_await asio::async_write(stream_, asio::buffer(chunk), kAwaitTuple);
    }
    set_buffered_bytes(0);
    co_return !error;
  }

  // Returns false when the input ends or times out first.
  awaitable<bool> discard_input(uint64_t byte_count) {
    set_timeout(server_->options.header_timeout);
    const size_t buffered_count = std::min<uint64_t>(buffer_.size(), byte_count);
    buffer_.consume(buffered_count);
    for (byte_count -= buffered_count; byte_count > 0;) {
      record_progress();
      const auto [error, size] =
          co_await read_some(asio::buffer(server_->discarded_input, byte_count));
      if (error) co_return false;
      byte_count -= size;
    }
    co_return true;
  }

  awaitable<std::tuple<error_code, size_t>> read_some(asio::mutable_buffer buffer) {
    return asio::async_read(stream_, buffer, asio::transfer_at_least(1), kAwaitTuple);
  }

  // Cancels I/O instead of closing the socket, so that an error response can follow. The
  // cancellation repeats because it has no effect between two steps of a composed operation.
  void set_timeout(Duration timeout) {
    timeout_timer_.expires_after(timeout);
    timeout_timer_.async_wait([weak_self = weak_from_this()](error_code error) {
      const auto self = weak_self.lock();
      if (error || !self || self->timeout_timer_.expiry() > std::chrono::steady_clock::now())
        return;
      std::ignore = self->stream_.socket.cancel(error);
      self->set_timeout(kRetryInterval);
    });
  }

  void set_buffered_bytes(size_t byte_count) {
    server_->buffered_bytes[is_upload_] += byte_count - buffered_bytes_;
    buffered_bytes_ = byte_count;
  }

  void record_progress() { transfer_progress_time_ = std::chrono::steady_clock::now(); }

  std::shared_ptr<ServerState> server_;
  std::list<Connection*>::iterator position_;
  std::shared_ptr<asio::ssl::context> tls_context_;
  HttpStream stream_;
  asio::steady_timer timeout_timer_;
  asio::steady_timer response_timer_;
  boost::beast::flat_buffer buffer_{2 * kHttpReadSizeBytes};
  std::optional<HttpResponse> response_;
  TimePoint idle_start_ = std::chrono::steady_clock::now();
  TimePoint transfer_progress_time_ = TimePoint::max();  // Of a body in either direction.
  size_t buffered_bytes_ = 0;
  uint64_t request_count_ = 0;
  bool is_upload_ = false;
  bool is_closing_ = false;
  bool is_lingering_ = false;
  bool is_input_broken_ = false;
};

// Closes the connection that has waited longest for its client or, when there is none, `newest`.
void shed_connection(ServerState& server, Connection& newest) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (server.log_throttle.admit_record(now)) {
    spdlog::warn("the HTTP server on {} is at its limit of {} connections", server.options.listen,
                 server.options.max_connection_count);
  }
  Connection* oldest = std::ranges::min(server.connections, {}, &Connection::get_eviction_time);
  if (oldest->get_eviction_time() <= now) {
    oldest->evict();
  } else {
    newest.mark_closing();
  }
}

// Clients that never close must not use up the descriptors.
void close_lingering_connection(const ServerState& server) {
  const auto oldest = std::ranges::find_if(server.connections, &Connection::is_lingering);
  if (oldest != server.connections.end()) (*oldest)->close();
}

awaitable<void> accept_connections(std::shared_ptr<ServerState> server) {
  const size_t max_count = server->options.max_connection_count;
  asio::steady_timer retry_timer(server->acceptor.get_executor());
  while (server->acceptor.is_open()) {
    if (server->connections.size() < 2 * max_count) {
      auto [error, socket] = co_await server->acceptor.async_accept(kAwaitTuple);
      if (!server->acceptor.is_open()) co_return;
      if (!error) {
        auto connection = std::make_shared<Connection>(server, std::move(socket));
        if (server->connections.size() - server->closing_count > max_count) {
          shed_connection(*server, *connection);
        }
        if (server->closing_count > max_count / 2) close_lingering_connection(*server);
        asio::co_spawn(retry_timer.get_executor(), Connection::serve(connection), rethrow_if_set);
        continue;
      }
    }
    // Without a free descriptor, clients wait in the kernel's backlog.
    retry_timer.expires_after(kRetryInterval);
    co_await retry_timer.async_wait(kAwaitTuple);
  }
}

Result<std::shared_ptr<asio::ssl::context>> load_server_context(const HttpTlsFiles& files) try {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->use_certificate_chain_file(files.certificate_file);
  context->use_private_key_file(files.key_file, asio::ssl::context::pem);
  // The call above compares the key only with a certificate of the same algorithm.
  if (SSL_CTX_check_private_key(context->native_handle()) != 1) {
    ERR_clear_error();
    return make_input_error("key {} does not match certificate {}", files.key_file.string(),
                            files.certificate_file.string());
  }
  return context;
} catch (const boost::system::system_error& error) {
  return make_input_error("cannot load certificate {} with key {}: {}",
                          files.certificate_file.string(), files.key_file.string(),
                          error.code().message());
}

class BeastServer final : public HttpServer {
 public:
  explicit BeastServer(std::shared_ptr<ServerState> state) : state_(std::move(state)) {}

  ~BeastServer() override {
    error_code ignored;
    std::ignore = state_->acceptor.close(ignored);
    for (Connection* connection : state_->connections) connection->close();
  }

  Result<> start() try {
    BIFROST_TRY(reload_certificate());
    const auto executor = state_->acceptor.get_executor();
    Endpoint& listen = state_->options.listen;
    const auto addresses = tcp::resolver(executor).resolve(listen.host, std::to_string(listen.port),
                                                           tcp::resolver::numeric_service);
    state_->acceptor = tcp::acceptor(executor, addresses.begin()->endpoint());
    listen.port = state_->acceptor.local_endpoint().port();
    asio::co_spawn(executor, accept_connections(state_), rethrow_if_set);
    return {};
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot listen on {}: {}", state_->options.listen,
                      error.code().message());
  }

  Endpoint get_endpoint() const override { return state_->options.listen; }

  Result<> reload_certificate() override {
    const std::optional<HttpTlsFiles>& files = state_->options.tls;
    if (!files) return {};
    BIFROST_ASSIGN(state_->tls_context, load_server_context(*files));
    return {};
  }

 private:
  std::shared_ptr<ServerState> state_;
};

}  // namespace

Result<> check_tls_files(const HttpTlsFiles& files) {
  BIFROST_TRY(load_server_context(files));
  return {};
}

Result<std::unique_ptr<HttpServer>> HttpServer::listen(asio::io_context& context,
                                                       const HttpServerOptions& options,
                                                       HttpHandler handler,
                                                       HttpHeaderCheck check_headers) {
  auto server = std::make_unique<BeastServer>(std::make_shared<ServerState>(
      ServerState{options, std::move(handler), std::move(check_headers), tcp::acceptor(context)}));
  BIFROST_TRY(server->start());
  return server;
}

}  // namespace bifrost
