// A blocking HTTP/1.1 client for one server, with one persistent connection. Not thread-safe: use
// one client per thread. It connects on first use and reconnects as needed.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "common/clock.h"
#include "http/http_message.h"

namespace bifrost {

// A `url` without a scheme is http on loopback and https elsewhere.
struct HttpClientOptions {
  std::string url;                // "http://HOST:PORT", "https://HOST:PORT" or "HOST:PORT".
  std::string bearer_token;       // Optional.
  Duration timeout = 30s;         // For one whole request, including the connection setup.
  std::filesystem::path ca_file;  // Trusted for https. Empty: the system's certificates.
  bool ignores_body = false;      // Returns a response as soon as its headers have arrived.
  std::string server_name;        // What the certificate must name. Empty: the host of `url`.
  // The server's own certificate, which is then trusted in addition, whoever issued it.
  std::filesystem::path server_certificate_file;
};

// True if `url` is valid, uses no TLS and names a host other than loopback.
bool is_remote_plaintext(std::string_view url);

struct UrlParts {
  std::string server_url;  // The scheme, host and port.
  std::string target;      // The path and query.
};

// Accepts an http or https URL without a user name or a fragment. An error does not quote `url`,
// whose path may be a secret.
Result<UrlParts> split_url(std::string_view url);
// Returns `url` if it is valid, and uses TLS or loopback.
Result<std::string> parse_secure_url(std::string_view url);

class HttpClient {
 public:
  static Result<std::unique_ptr<HttpClient>> create(HttpClientOptions options);
  virtual ~HttpClient() = default;

  // Any status is a response. Fails with kUnavailable or kTimeout when there is none. A request is
  // never sent twice. Example: send({"POST", "/v1/traces?time=any", capture}).
  virtual Result<HttpResponse> send(const HttpRequest& request) = 0;
};

}  // namespace bifrost
