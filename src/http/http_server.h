// An asynchronous HTTP/1.1 server whose memory, connections and waiting times are all bounded.
// A request that exceeds a limit gets an explicit 408, 413, 431 or 503; none is dropped silently.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "common/address.h"
#include "common/clock.h"
#include "http/http_message.h"

namespace boost::asio {
class io_context;
}

namespace bifrost {

struct HttpTlsFiles {
  std::filesystem::path certificate_file;  // PEM, followed by any intermediate certificates.
  std::filesystem::path key_file;
};

// Fails if a server could not start with `files`.
Result<> check_tls_files(const HttpTlsFiles& files);

struct HttpServerOptions {
  Endpoint listen;  // Port 0 selects a free port.
  std::optional<HttpTlsFiles> tls;
  // A connection beyond this count replaces the one that has waited longest for its client, or gets
  // 503 when every other one is new or being processed.
  size_t max_connection_count = 1024;
  // Totals of the bodies of unanswered requests and of unsent responses. Uploads have their own, so
  // that they cannot exclude other requests. A stalled transfer yields its memory to a new request.
  size_t max_buffered_bytes = 32 << 20;
  size_t max_upload_bytes = 96 << 20;
  Duration header_timeout = 10s;    // For the TLS handshake and for a request's headers.
  Duration transfer_timeout = 60s;  // For one request body or one response.
  Duration handler_timeout = 60s;
  Duration idle_timeout = 300s;  // Between requests.
};

// Sends the response. Call it once, from any thread, while the io_context exists.
using HttpResponder = std::function<void(HttpResponse)>;
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

struct HttpBodyLimit {
  size_t max_bytes = 0;
  bool is_upload = false;
};

// Sees a request before its body is read. Returns the body's limit, or the response that refuses
// the request.
using HttpHeaderCheck =
    std::function<tl::expected<HttpBodyLimit, HttpResponse>(const HttpRequest&)>;

// Callbacks run on the thread of `context`. Destroy the server on that thread, or after it stopped.
class HttpServer {
 public:
  // Without `check_headers`, a request must have an empty body.
  static Result<std::unique_ptr<HttpServer>> listen(boost::asio::io_context& context,
                                                    const HttpServerOptions& options,
                                                    HttpHandler handler,
                                                    HttpHeaderCheck check_headers = nullptr);
  virtual ~HttpServer() = default;

  virtual Endpoint get_endpoint() const = 0;

  // Reads the TLS files again, for new connections. Keeps the old certificate on failure.
  virtual Result<> reload_certificate() = 0;
};

}  // namespace bifrost
