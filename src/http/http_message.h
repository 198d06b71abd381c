// HTTP requests and responses as plain values, shared by the server and the client.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "common/clock.h"
#include "common/result.h"

namespace bifrost {

// The names of received headers are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;
using QueryParameters = std::map<std::string, std::string, std::less<>>;

struct HttpRequest {
  std::string method = "GET";
  std::string target = "/";  // The path and the optional query string.
  std::string body;
  HttpHeaders headers;
  // A server requests a stop when the response is overdue and the client has closed its end.
  std::stop_token disconnection;
  std::optional<TimePoint> arrival_time;  // At a server: when its kernel received the last byte.

  std::string_view get_path() const;
};

// The remainder of a response body that is too large to hold in memory.
struct HttpBodyStream {
  size_t size_bytes = 0;
  size_t retained_bytes = 0;                // The memory that `read_chunk` holds.
  std::function<std::string()> read_chunk;  // Returns "" at the end.
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  HttpHeaders headers;
  std::optional<HttpBodyStream> body_stream;  // Follows `body`. Only a server sets it.
};

// Returns "" when `name`, in lower case, is absent.
std::string_view get_header(const HttpHeaders& headers, std::string_view name);

// Returns the delay that a Retry-After header states, in seconds or as a date, and at most
// `max_delay`. Returns 0 without a valid header.
Duration get_retry_after(const HttpHeaders& headers, WallTime now, Duration max_delay);

// Percent-encodes every byte but the unreserved characters of RFC 3986.
std::string encode_query_component(std::string_view text);
// Decodes the query string of `target`. A repeated parameter is an error.
Result<QueryParameters> parse_query(std::string_view target);

// Builds {"error": {"code": ..., "message": ...}}, with Retry-After for status 503.
HttpResponse make_error_response(int status, std::string_view code, std::string_view message);
// The same, with the status and code that correspond to `error.code`.
HttpResponse make_error_response(const Error& error);

}  // namespace bifrost
