#include "api/oidc_provider.h"

#include <sodium.h>

#include "common/files.h"
#include "common/metrics.h"
#include "common/recent_warnings.h"
#include "common/text.h"
#include "packet/byte_order.h"

namespace bifrost {
namespace {

constexpr Duration kProviderTimeout = 5s;
constexpr size_t kMaxQueuedCodeCount = 8;
// Anybody can send a token with an invented key.
constexpr size_t kMaxRequestedKeyCount = 64;
constexpr size_t kMaxClientSecretBytes = 4096;

std::string encode_form(const QueryParameters& fields) {
  std::string text;
  for (const auto& [name, value] : fields)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, encode_query_component(value));
  return text;
}

// RFC 6749, section 2.3.1.
std::string format_basic_authorization(const std::string& client_id, const std::string& secret) {
  const std::string pair = encode_query_component(client_id) + ":" + encode_query_component(secret);
  std::vector<char> text(sodium_base64_encoded_len(pair.size(), sodium_base64_VARIANT_ORIGINAL));
  return fmt::format("Basic {}",
                     sodium_bin2base64(text.data(), text.size(), to_byte_span(pair).data(),
                                       pair.size(), sodium_base64_VARIANT_ORIGINAL));
}

Result<std::string> read_endpoint(const Json& document, const std::string& name) {
  BIFROST_ASSIGN(const auto url, read_text_field(document, name, parse_secure_url));
  if (!url) return make_input_error("the discovery document lacks {}", name);
  return *url;
}

}  // namespace

Result<std::unique_ptr<OidcProvider>> OidcProvider::create(OidcProviderConfig config) {
  std::string secret;
  if (!config.client_secret_file.empty()) {
    BIFROST_ASSIGN(const std::string text,
                   read_file(config.client_secret_file, kMaxClientSecretBytes));
    secret = trim_file_text(text);
    if (secret.empty()) return make_input_error("{} is empty", config.client_secret_file.native());
  }
  BIFROST_ASSIGN(const UrlParts url, split_url(config.issuer));
  BIFROST_TRY(HttpClient::create({.url = url.server_url, .ca_file = config.ca_file}));
  return std::make_unique<OidcProvider>(std::move(config), std::move(secret));
}

void OidcProvider::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { run_requests(stop); });
}

Result<std::shared_ptr<const OidcProvider::Metadata>> OidcProvider::get_metadata() const {
  const std::lock_guard lock(mutex_);
  if (metadata_) return metadata_;
  return make_error(ErrorCode::kUnavailable, "the OpenID provider has not answered this manager");
}

Result<std::string> OidcProvider::get_authorization_url() const {
  BIFROST_ASSIGN(const auto metadata, get_metadata());
  const std::string& endpoint = metadata->authorization_endpoint;
  return endpoint + (endpoint.find('?') == std::string::npos ? '?' : '&') +
         encode_form({{"response_type", "code"},
                      {"client_id", config_.client_id},
                      {"scope", config_.scope},
                      {"code_challenge_method", "S256"}});
}

Result<Json> OidcProvider::verify_bearer_token(const Jwt& token) {
  BIFROST_TRY(
      check_jwt_claims(token.claims, config_.issuer, config_.audience, SystemClock().wall_now()));
  BIFROST_ASSIGN(const auto metadata, get_metadata());
  const Result<> signature = verify_jwt_signature(token, metadata->keys);
  if (signature) return token.claims;

  const std::lock_guard lock(mutex_);
  // A provider may also replace a key without changing its identifier.
  is_refresh_requested_ = true;
  work_added_.notify_one();
  if (signature.error().code != ErrorCode::kNotFound) return tl::unexpected(signature.error());
  if (requested_key_ids_.size() < kMaxRequestedKeyCount)
    requested_key_ids_.insert(token.get_key_id());
  if (absent_key_ids_.contains(token.get_key_id()))
    return make_input_error("{}", signature.error().message);
  return make_error(ErrorCode::kUnavailable,
                    "this manager is fetching the token's key from the OpenID provider");
}

Result<> OidcProvider::redeem_code(AuthorizationCode code, ClaimsCallback on_done) {
  const std::lock_guard lock(mutex_);
  if (codes_.size() == kMaxQueuedCodeCount)
    return make_error(ErrorCode::kBusy, "{} sign-ins are waiting", kMaxQueuedCodeCount);
  codes_.emplace_back(std::move(code), std::move(on_done));
  work_added_.notify_one();
  return {};
}

void OidcProvider::run_requests(const std::stop_token& stop) {
  TimePoint refresh_time = TimePoint::min();
  std::unique_lock lock(mutex_);
  const auto get_due_time = [&] {
    return refresh_time + (is_refresh_requested_ ? config_.min_key_refresh_interval
                                                 : config_.key_refresh_interval);
  };
  while (!stop.stop_requested()) {
    if (const TimePoint due_time = get_due_time(); due_time <= SystemClock().now()) {
      lock.unlock();
      std::ignore = refresh_metadata();
      refresh_time = SystemClock().now();
      lock.lock();
    } else if (!codes_.empty()) {
      const auto [code, on_done] = std::move(codes_.front());
      codes_.pop_front();
      lock.unlock();
      on_done(fetch_id_token_claims(code));
      lock.lock();
    } else {
      work_added_.wait_until(lock, stop, due_time,
                             [&] { return !codes_.empty() || get_due_time() < due_time; });
    }
  }
}

Result<> OidcProvider::refresh_metadata() {
  static auto& failures =
      get_counter("oidc_refresh_failures_total", "Failures to fetch the OpenID provider's keys.");
  std::unique_lock lock(mutex_);
  is_refresh_requested_ = false;
  std::set<std::string> key_ids = std::exchange(requested_key_ids_, {});
  lock.unlock();
  Result<Metadata> metadata = fetch_metadata();
  lock.lock();
  if (metadata) {
    metadata_ = std::make_shared<const Metadata>(std::move(*metadata));
    absent_key_ids_ = std::move(key_ids);
    refresh_error_.clear();
    clear_warning("oidc");
    return {};
  }
  is_refresh_requested_ = true;
  failures.Increment();
  if (std::exchange(refresh_error_, metadata.error().message) != metadata.error().message) {
    set_warning("oidc", fmt::format("the OpenID provider {} is unusable, so nobody can sign in: {}",
                                    config_.issuer, refresh_error_));
  }
  return make_error(ErrorCode::kUnavailable, "the OpenID provider does not answer this manager");
}

Result<OidcProvider::Metadata> OidcProvider::fetch_metadata() const {
  std::string url = config_.issuer;
  if (url.ends_with('/')) url.pop_back();
  BIFROST_ASSIGN(const Json document, fetch_json(url + "/.well-known/openid-configuration"));
  if (const Json& issuer = get_field(document, "issuer"); issuer != config_.issuer) {
    return make_input_error("its discovery document has the issuer {}",
                            quote_text(issuer.is_string() ? issuer.get<std::string>() : ""));
  }
  Metadata metadata;
  BIFROST_ASSIGN(metadata.authorization_endpoint,
                 read_endpoint(document, "authorization_endpoint"));
  BIFROST_ASSIGN(metadata.token_endpoint, read_endpoint(document, "token_endpoint"));
  BIFROST_ASSIGN(const std::string keys_url, read_endpoint(document, "jwks_uri"));
  BIFROST_ASSIGN(const Json key_set, fetch_json(keys_url));
  metadata.keys = get_field(key_set, "keys");
  if (!metadata.keys.is_array()) return make_input_error("{} has no array of keys", keys_url);
  return metadata;
}

Result<Json> OidcProvider::fetch_id_token_claims(const AuthorizationCode& code) {
  BIFROST_ASSIGN(auto metadata, get_metadata());
  QueryParameters fields = {{"grant_type", "authorization_code"},
                            {"code", code.code},
                            {"code_verifier", code.code_verifier},
                            {"redirect_uri", code.redirect_uri}};
  HttpRequest request{.method = "POST",
                      .headers = {{"Content-Type", "application/x-www-form-urlencoded"}}};
  if (client_secret_.empty()) {
    fields["client_id"] = config_.client_id;
  } else {
    request.headers["Authorization"] =
        format_basic_authorization(config_.client_id, client_secret_);
  }
  request.body = encode_form(fields);
  BIFROST_ASSIGN(const Json response, fetch_json(metadata->token_endpoint, std::move(request)));
  BIFROST_ASSIGN(const auto token, read_text_field(response, "id_token", parse_jwt));
  if (!token) return make_input_error("the OpenID provider returned no id_token");

  Result<> result = verify_jwt_signature(*token, metadata->keys);
  if (!result) {
    BIFROST_TRY(refresh_metadata());
    result = verify_jwt_signature(*token, get_metadata().value()->keys);
  }
  const Json& claims = token->claims;
  if (result)
    result = check_jwt_claims(claims, config_.issuer, config_.client_id, SystemClock().wall_now());
  if (result && get_field(claims, "nonce") != code.nonce)
    result = make_input_error("its nonce is that of another sign-in");
  if (result && claims.contains("azp") && claims.at("azp") != config_.client_id)
    result = make_input_error("its azp is another client");
  if (!result) return make_input_error("the ID token is not valid: {}", result.error().message);
  return claims;
}

Result<Json> OidcProvider::fetch_json(const std::string& url, HttpRequest request) const {
  BIFROST_ASSIGN(const UrlParts parts, split_url(url));
  BIFROST_ASSIGN(const auto client, HttpClient::create({.url = parts.server_url,
                                                        .timeout = kProviderTimeout,
                                                        .ca_file = config_.ca_file}));
  request.target = parts.target;
  request.headers["Accept"] = "application/json";
  BIFROST_ASSIGN(const HttpResponse response, client->send(request));
  Result<Json> body = parse_json_object(response.body);
  if (response.status == 200 && body) return body;
  const Json cause = body ? get_field(*body, "error") : Json();
  return make_error(
      response.status / 100 == 4 ? ErrorCode::kInvalidArgument : ErrorCode::kUnavailable,
      "{} answered {} with {}", url, response.status,
      cause.is_string() ? quote_text(cause.get<std::string>()) : "an unexpected body");
}

}  // namespace bifrost
