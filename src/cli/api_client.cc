#include "cli/api_client.h"

#include <thread>

#include "api/api_config.h"
#include "api/document.h"
#include "roster/certificates.h"

namespace bifrost {
namespace {

void apply_environment_default(const char* variable_name, std::string& value) {
  const char* variable = std::getenv(variable_name);
  if (value.empty() && variable) value = variable;
}

void apply_environment(ConnectionFlags& flags) {
  apply_environment_default("BIFROST_CA_FILE", flags.ca_file);
  // --config selects a manager; variables that describe another one must not override it.
  if (!flags.config_file.empty()) return;
  apply_environment_default("BIFROST_API", flags.url);
  apply_environment_default("BIFROST_CONFIG", flags.config_file);
  if (flags.token_file.empty()) apply_environment_default("BIFROST_TOKEN", flags.token);
  apply_environment_default("BIFROST_TOKEN_FILE", flags.token_file);
}

Result<ApiConfig> read_manager_api_config(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const TomlTable root, read_toml_file(path));
  ApiConfig config = read_api_config(root);
  if (config.tokens.empty()) return make_input_error("{} has no [[api.tokens]]", path.string());
  // The rest of the file is the manager's to check, but the token must go to the right address.
  const TomlTable api = root.get_table("api");
  if (api.contains("listen") && !api.get_optional("listen", parse_endpoint)) {
    return make_input_error("{}: api.listen is not HOST:PORT", path.string());
  }
  return config;
}

std::string get_local_url(const ApiConfig& config) {
  Endpoint endpoint = config.listen;
  if (endpoint.host == "0.0.0.0") endpoint.host = "127.0.0.1";
  if (endpoint.host == "::") endpoint.host = "::1";
  return fmt::format("{}://{}", config.tls ? "https" : "http", endpoint);
}

// A certificate seldom names the address on which the manager listens.
Result<std::string> read_server_name(const HttpTlsFiles& files) {
  BIFROST_ASSIGN(const auto certificates, read_certificates(files.certificate_file));
  return get_server_name(certificates.at(0));
}

// File permissions decide which role the user gets. Of equal tokens, the others are a program's.
Result<std::string> read_most_privileged_token(std::vector<TokenConfig> tokens) {
  std::ranges::stable_sort(tokens, std::greater(), [](const TokenConfig& token) {
    return std::tuple(token.scope == nullptr, token.role,
                      token.name == "operator" || token.name == "read-only");
  });
  for (const TokenConfig& config : tokens) {
    if (Result<std::string> token = read_token_file(config.file)) return token;
  }
  return read_token_file(tokens.front().file);
}

Result<HttpClientOptions> resolve_options(ConnectionFlags flags) {
  apply_environment(flags);
  HttpClientOptions options{
      .url = flags.url, .timeout = from_seconds(flags.timeout_s), .ca_file = flags.ca_file};
  if (!flags.token.empty() || !flags.token_file.empty()) {
    BIFROST_ASSIGN(options.bearer_token, flags.token.empty() ? read_token_file(flags.token_file)
                                                             : parse_token(flags.token));
  }
  if (!options.url.empty() && !options.bearer_token.empty()) return options;

  if (flags.config_file.empty()) {
    if (!options.url.empty()) {
      return make_input_error("no token for {}: use --token-file or set BIFROST_TOKEN_FILE",
                              options.url);
    }
    flags.config_file = kDefaultManagerConfigFile;
    if (std::error_code error; !std::filesystem::exists(flags.config_file, error) && !error) {
      return make_input_error(
          "no manager is selected and {} does not exist: use --config FILE, or --api URL with "
          "--token-file FILE",
          flags.config_file);
    }
  }
  BIFROST_ASSIGN(const ApiConfig config, read_manager_api_config(flags.config_file));
  if (options.url.empty()) {
    options.url = get_local_url(config);
    if (config.tls) options.server_name = read_server_name(*config.tls).value_or("");
    // The file that selects the manager also names its certificate, so no CA has to confirm it.
    if (!options.server_name.empty() && options.ca_file.empty())
      options.server_certificate_file = config.tls->certificate_file;
  }
  if (options.bearer_token.empty()) {
    BIFROST_ASSIGN(options.bearer_token, read_most_privileged_token(config.tokens));
  }
  return options;
}

tl::unexpected<Error> convert_error_response(const HttpResponse& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  const Json::json_pointer pointer("/error/message");
  const bool has_message = body.contains(pointer) && body.at(pointer).is_string();
  return make_error(
      response.status == 503 ? ErrorCode::kBusy : ErrorCode::kInvalidArgument, "{} (HTTP {})",
      has_message ? sanitize_text(body.at(pointer).get<std::string>()) : "unexpected response",
      response.status);
}

bool is_change(const HttpRequest& request) {
  return request.method != "GET" && !request.target.starts_with("/v1/traces");
}

bool is_unconfirmed(const HttpResponse& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  const Json::json_pointer pointer("/error/code");
  return body.contains(pointer) && body.at(pointer) == "unconfirmed";
}

// A request that timed out or failed inside the manager may have been stored all the same.
tl::unexpected<Error> mark_outcome_unknown(const HttpRequest& request, Error error) {
  if (is_change(request))
    error.message += "; the outcome is unknown, and repeating the command is safe";
  return tl::unexpected(std::move(error));
}

}  // namespace

Result<ApiClient> ApiClient::create(ConnectionFlags flags) {
  BIFROST_ASSIGN(const HttpClientOptions options, resolve_options(std::move(flags)));
  ApiClient client;
  BIFROST_ASSIGN(client.http_client_, HttpClient::create(options));
  client.timeout_ = options.timeout;
  return client;
}

Result<std::string> ApiClient::fetch_entity_tag(const HttpRequest& change) {
  // Alerts and revocations never wait for other nodes.
  const bool is_urgent = change.target == "/v1/incidents" ||
                         (change.method == "DELETE" && change.target.starts_with("/v1/leases"));
  const Result<HttpResponse> response =
      http_client_->send({"GET", is_urgent ? "/v1/version?consistency=local" : "/v1/version"});
  if (!response)
    return make_error(response.error().code, "{}; nothing was changed", response.error().message);
  return std::string(get_header(response->headers, "etag"));
}

Result<std::string> ApiClient::fetch_text(HttpRequest request) {
  constexpr Duration kRetryDelay = 1s;
  if (is_change(request)) {
    BIFROST_ASSIGN(std::string tag, fetch_entity_tag(request));
    if (!tag.empty()) request.headers["If-Match"] = std::move(tag);
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout_;
  while (true) {
    Result<HttpResponse> response = http_client_->send(request);
    if (!response) return mark_outcome_unknown(request, response.error());
    if (response->status / 100 == 2) return std::move(response->body);
    if (response->status < 500 || is_unconfirmed(*response))
      return convert_error_response(*response);
    if (response->status != 503 || std::chrono::steady_clock::now() + kRetryDelay >= deadline) {
      return mark_outcome_unknown(request, convert_error_response(*response).value());
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<Json> ApiClient::fetch_json(const HttpRequest& request) {
  BIFROST_ASSIGN(const std::string text, fetch_text(request));
  Json body = Json::parse(text, nullptr, false);
  if (!body.is_object())
    return make_error(ErrorCode::kCorrupt, "the response to {} is not a JSON object",
                      request.target);
  return body;
}

}  // namespace bifrost
