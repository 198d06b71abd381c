// A TCP socket with optional TLS behind one Asio stream type, so that the HTTP algorithms are
// instantiated once. Internal to this module: it includes Asio.
#pragma once

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <optional>

#include "common/text.h"
#include "http/http_message.h"

namespace bifrost {

// Completion token with which `co_await` returns the error code instead of throwing it.
inline constexpr auto kAwaitTuple = boost::asio::as_tuple(boost::asio::use_awaitable);

// Beast reads only 512 bytes per system call unless its buffer has more capacity.
inline constexpr size_t kHttpReadSizeBytes = 64 << 10;

struct HttpStream {
  using Socket = boost::asio::ip::tcp::socket;
  using executor_type = Socket::executor_type;

  explicit HttpStream(Socket tcp_socket, boost::asio::ssl::context* tls_context)
      : socket(std::move(tcp_socket)) {
    if (tls_context) tls.emplace(socket, *tls_context);
  }
  HttpStream(HttpStream&&) = delete;

  executor_type get_executor() { return socket.get_executor(); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls) return tls->async_read_some(buffers, std::forward<Handler>(handler));
    socket.async_read_some(buffers, std::forward<Handler>(handler));
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls) return tls->async_write_some(buffers, std::forward<Handler>(handler));
    socket.async_write_some(buffers, std::forward<Handler>(handler));
  }

  Socket socket;
  std::optional<boost::asio::ssl::stream<Socket&>> tls;
};

// Fails with `header_limit` once the request target, headers and trailers exceed `max_header_bytes`
// together, and discards trailers. Beast's own limit covers neither the trailers nor the fields
// that it has consumed already, and Beast throws on a field of 64 KiB.
template <bool kIsRequest>
class BoundedHttpParser final
    : public boost::beast::http::parser<kIsRequest, boost::beast::http::string_body> {
 public:
  // `max_header_bytes` must be under 64 KiB.
  explicit BoundedHttpParser(uint32_t max_header_bytes) : max_header_bytes_(max_header_bytes) {
    this->header_limit(max_header_bytes);
  }

 private:
  void on_field_impl(boost::beast::http::field field, boost::beast::string_view name,
                     boost::beast::string_view value, boost::system::error_code& error) override {
    field_bytes_ += name.size() + value.size() + std::string_view(":\r\n").size();
    size_t target_bytes = 0;
    if constexpr (kIsRequest) target_bytes = this->get().target().size();
    if (target_bytes + field_bytes_ > max_header_bytes_) {
      error = boost::beast::http::error::header_limit;
    } else if (!this->is_header_done()) {
      this->get().insert(field, name, value);
    }
  }

  size_t max_header_bytes_;
  size_t field_bytes_ = 0;
};

inline HttpHeaders convert_headers(const boost::beast::http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    headers.emplace(normalize_text(field.name_string()), std::string_view(field.value()));
  }
  return headers;
}

}  // namespace bifrost
