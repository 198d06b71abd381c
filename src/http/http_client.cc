#include "http/http_client.h"

#include <poll.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>

#include "common/address.h"
#include "http/http_stream.h"

namespace bifrost {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::awaitable;
using asio::ip::tcp;
using boost::system::error_code;

constexpr uint32_t kMaxResponseHeaderBytes = 60 << 10;
constexpr uint64_t kMaxResponseBytes = 1 << 30;

struct ServerAddress {
  Endpoint endpoint;
  bool uses_tls = false;
};

Result<ServerAddress> parse_url(std::string_view url) {
  const std::string normalized = normalize_text(url);
  std::string_view authority = normalized;
  const bool uses_tls = authority.starts_with("https://");
  const bool has_scheme = uses_tls || authority.starts_with("http://");
  if (has_scheme) authority.remove_prefix(uses_tls ? 8 : 7);
  if (authority.ends_with('/')) authority.remove_suffix(1);

  const bool has_port = authority.find(':') != std::string_view::npos && !authority.ends_with(']');
  const auto endpoint = parse_endpoint(
      has_port ? std::string(authority) : fmt::format("{}:{}", authority, uses_tls ? 443 : 80));
  if (!endpoint || authority.find_first_of("/?#@") != std::string_view::npos) {
    return make_input_error("invalid URL {}: expected http://HOST:PORT or https://HOST:PORT",
                            quote_text(url));
  }
  // A bearer token crosses the network unencrypted only if the URL says so.
  if (!has_scheme && !is_loopback(endpoint->host)) return parse_url("https://" + normalized);
  return ServerAddress{*endpoint, uses_tls};
}

Result<std::unique_ptr<asio::ssl::context>> create_tls_context(
    const HttpClientOptions& options) try {
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  context->set_verify_mode(asio::ssl::verify_peer);
  if (options.ca_file.empty()) {
    context->set_default_verify_paths();
  } else {
    context->load_verify_file(options.ca_file);
  }
  if (!options.server_certificate_file.empty()) {
    context->load_verify_file(options.server_certificate_file);
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context->native_handle()),
                                X509_V_FLAG_PARTIAL_CHAIN);
  }
  return context;
} catch (const boost::system::system_error& error) {
  return make_input_error("cannot load the CA file {}: {}", options.ca_file.string(),
                          error.code().message());
}

class BeastClient final : public HttpClient {
 public:
  BeastClient(HttpClientOptions options, Endpoint endpoint,
              std::unique_ptr<asio::ssl::context> tls_context)
      : options_(std::move(options)),
        endpoint_(std::move(endpoint)),
        tls_context_(std::move(tls_context)) {}

  Result<HttpResponse> send(const HttpRequest& request) override try {
    if (!is_connection_reusable()) stream_.emplace(tcp::socket(context_), tls_context_.get());
    HttpResponse response{.status = 0};
    std::optional<error_code> outcome;
    is_timed_out_ = false;
    asio::co_spawn(context_, exchange_messages(request, response),
                   [&](const std::exception_ptr& exception, error_code error) {
                     if (exception) std::rethrow_exception(exception);
                     outcome = error;
                   });
    context_.restart();
    context_.run_for(options_.timeout);
    if (outcome && !*outcome) return response;

    close_connection();
    if (outcome) {
      return make_error(ErrorCode::kUnavailable, "no response from {}: {}", options_.url,
                        outcome->message());
    }
    is_timed_out_ = true;
    context_.run();
    return make_error(ErrorCode::kTimeout, "no response from {} within {} s", options_.url,
                      to_seconds(options_.timeout));
  } catch (const std::exception& exception) {
    if (stream_) close_connection();
    return make_error(ErrorCode::kUnavailable, "the request to {} failed: {}", options_.url,
                      exception.what());
  }

 private:
  // An idle connection becomes readable only when the server closes it.
  bool is_connection_reusable() {
    if (!stream_ || !stream_->socket.is_open()) return false;
    pollfd descriptor{stream_->socket.native_handle(), POLLIN};
    return poll(&descriptor, 1, 0) == 0;
  }

  void close_connection() {
    error_code ignored;
    std::ignore = stream_->socket.close(ignored);
  }

  awaitable<error_code> open_connection() {
    error_code error;
    const auto addresses = tcp::resolver(context_).resolve(
        endpoint_.host, std::to_string(endpoint_.port), tcp::resolver::numeric_service, error);
    if (error) co_return error;
    std::tie(error, std::ignore) =
        co_await asio::async_connect(stream_->socket, addresses, kAwaitTuple);
    if (error) co_return error;
    std::ignore = stream_->socket.set_option(tcp::no_delay(true), error);
    if (!stream_->tls) co_return error;

    const std::string& name = options_.server_name.empty() ? endpoint_.host : options_.server_name;
    if (!parse_address(name)) SSL_set_tlsext_host_name(stream_->tls->native_handle(), name.c_str());
    stream_->tls->set_verify_callback(asio::ssl::host_name_verification(name));
    std::tie(error) =
        co_await stream_->tls->async_handshake(asio::ssl::stream_base::client, kAwaitTuple);
    co_return error;
  }

  awaitable<error_code> exchange_messages(const HttpRequest& request, HttpResponse& response) {
    if (is_timed_out_) co_return asio::error::timed_out;
    if (!stream_->socket.is_open()) {
      const error_code error = co_await open_connection();
      if (error) co_return error;
    }
    http::request<http::span_body<const char>> message;
    message.method_string(request.method);
    message.target(request.target);
    message.set(http::field::host, to_string(endpoint_));
    if (!options_.bearer_token.empty()) {
      message.set(http::field::authorization, "Bearer " + options_.bearer_token);
    }
    for (const auto& [name, value] : request.headers) message.set(name, value);
    message.body() = {request.body.data(), request.body.size()};
    message.prepare_payload();
    // A write can fail because the server refused the request early, so read in either case.
    co_await http::async_write(*stream_, message, kAwaitTuple);

    buffer_.clear();
    buffer_.reserve(kHttpReadSizeBytes);
    error_code error;
    // Interim responses (1xx) precede the final one.
    while (!error && response.status < 200) error = co_await read_response(response);
    co_return error;
  }

  awaitable<error_code> read_response(HttpResponse& response) {
    BoundedHttpParser<false> parser(kMaxResponseHeaderBytes);
    parser.body_limit(kMaxResponseBytes);
    error_code error;
    std::tie(error, std::ignore) =
        co_await http::async_read_header(*stream_, buffer_, parser, kAwaitTuple);
    if (!error && !options_.ignores_body) {
      std::tie(error, std::ignore) =
          co_await http::async_read(*stream_, buffer_, parser, kAwaitTuple);
    }
    if (error) co_return error;
    const bool is_final = parser.get().result_int() >= 200;
    // A status below 100 has a body up to the stream's end, after which a read would never return.
    if (!is_final && parser.need_eof()) co_return http::error::bad_status;
    if (is_final && !(parser.is_done() && parser.keep_alive())) close_connection();
    response.status = parser.get().result_int();
    response.body = std::move(parser.get().body());
    response.headers = convert_headers(parser.get());
    response.content_type = get_header(response.headers, "content-type");
    co_return error;
  }

  HttpClientOptions options_;
  Endpoint endpoint_;
  std::unique_ptr<asio::ssl::context> tls_context_;
  asio::io_context context_{1};
  std::optional<HttpStream> stream_;
  boost::beast::flat_buffer buffer_{2 * kHttpReadSizeBytes};
  bool is_timed_out_ = false;
};

}  // namespace

bool is_remote_plaintext(std::string_view url) {
  const Result<ServerAddress> address = parse_url(url);
  return address && !address->uses_tls && !is_loopback(address->endpoint.host);
}

Result<UrlParts> split_url(std::string_view url) {
  const size_t scheme_end = url.find("://");
  const std::string scheme = normalize_text(url.substr(0, scheme_end));
  const auto is_allowed = [](char byte) { return byte > ' ' && byte < 0x7F && byte != '#'; };
  if (scheme_end == std::string_view::npos || (scheme != "http" && scheme != "https") ||
      !std::ranges::all_of(url, is_allowed)) {
    return make_input_error("expected http://HOST[:PORT]/PATH or https://..., percent-encoded");
  }
  const size_t server_end = std::min(url.find_first_of("/?", scheme_end + 3), url.size());
  UrlParts parts{std::string(url.substr(0, server_end)), std::string(url.substr(server_end))};
  if (!parts.target.starts_with('/')) parts.target.insert(0, "/");
  if (parts.server_url.find('@') != std::string::npos)
    return make_input_error("the URL has a user name; put the credential in a file");
  BIFROST_TRY(parse_url(parts.server_url));
  return parts;
}

Result<std::string> parse_secure_url(std::string_view url) {
  BIFROST_ASSIGN(const UrlParts parts, split_url(url));
  if (!is_remote_plaintext(parts.server_url)) return std::string(url);
  return make_input_error("{} is neither an https URL nor on loopback", parts.server_url);
}

Result<std::unique_ptr<HttpClient>> HttpClient::create(HttpClientOptions options) {
  BIFROST_ASSIGN(ServerAddress address, parse_url(options.url));
  std::unique_ptr<asio::ssl::context> tls_context;
  if (address.uses_tls) {
    BIFROST_ASSIGN(tls_context, create_tls_context(options));
  }
  return std::make_unique<BeastClient>(std::move(options), std::move(address.endpoint),
                                       std::move(tls_context));
}

}  // namespace bifrost
