#include "http/http_message.h"

#include <algorithm>
#include <charconv>
#include <ctime>
#include <nlohmann/json.hpp>

#include "common/text.h"

namespace bifrost {
namespace {

Result<std::string> decode_query_component(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    uint8_t byte = 0;
    if (digits.size() != 2 ||
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
      return make_input_error("invalid percent-encoding in {}", quote_text(text));
    }
    decoded += static_cast<char>(byte);
    index += 2;
  }
  return decoded;
}

}  // namespace

std::string_view HttpRequest::get_path() const {
  return std::string_view(target).substr(0, target.find('?'));
}

std::string_view get_header(const HttpHeaders& headers, std::string_view name) {
  const auto header = headers.find(name);
  return header == headers.end() ? std::string_view() : header->second;
}

Duration get_retry_after(const HttpHeaders& headers, WallTime now, Duration max_delay) {
  const std::string text(get_header(headers, "retry-after"));
  int64_t delay_s = parse_unsigned(text, INT64_MAX).value_or(0);
  if (std::tm date{}; strptime(text.c_str(), "%a, %d %b %Y %H:%M:%S GMT", &date) != nullptr) {
    delay_s = timegm(&date) - std::chrono::system_clock::to_time_t(now);
  }
  return 1s * std::clamp<int64_t>(delay_s, 0, max_delay / 1s);
}

std::string encode_query_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_unreserved =
        std::isalnum(byte) != 0 || byte == '-' || byte == '.' || byte == '_' || byte == '~';
    encoded += is_unreserved ? std::string(1, byte) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

Result<QueryParameters> parse_query(std::string_view target) {
  QueryParameters parameters;
  for (size_t separator = target.find('?'); separator != std::string_view::npos;) {
    target.remove_prefix(separator + 1);
    separator = target.find('&');
    const std::string_view pair = target.substr(0, separator);
    if (pair.empty()) continue;
    const size_t name_size = std::min(pair.find('='), pair.size());
    BIFROST_ASSIGN(const auto name, decode_query_component(pair.substr(0, name_size)));
    BIFROST_ASSIGN(auto value,
                   decode_query_component(pair.substr(std::min(name_size + 1, pair.size()))));
    if (!parameters.emplace(name, std::move(value)).second) {
      return make_input_error("query parameter {} is repeated", quote_text(name));
    }
  }
  return parameters;
}

HttpResponse make_error_response(int status, std::string_view code, std::string_view message) {
  const nlohmann::json body = {{"error", {{"code", code}, {"message", message}}}};
  HttpResponse response{status,
                        body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
  if (status == 503) response.headers["Retry-After"] = "1";
  return response;
}

HttpResponse make_error_response(const Error& error) {
  switch (error.code) {
    case ErrorCode::kInvalidArgument:
      return make_error_response(400, "invalid_request", error.message);
    case ErrorCode::kForbidden:
      return make_error_response(403, "forbidden", error.message);
    case ErrorCode::kNotFound:
      return make_error_response(404, "not_found", error.message);
    case ErrorCode::kConflict:
      return make_error_response(409, "conflict", error.message);
    case ErrorCode::kTooLarge:
      return make_error_response(413, "too_large", error.message);
    case ErrorCode::kBusy:
      return make_error_response(503, "busy", error.message);
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
      return make_error_response(503, "unavailable", error.message);
    case ErrorCode::kCorrupt:
    case ErrorCode::kIo:
      break;
  }
  return make_error_response(500, "storage_error", error.message);
}

}  // namespace bifrost
