// The client of an OpenID provider. It talks to the provider on a thread of its own, and verifies
// tokens with cached keys, so a provider that is slow or down delays no other request.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <thread>

#include "api/jwt.h"
#include "http/http_client.h"

namespace bifrost {

struct OidcProviderConfig {
  std::string issuer;
  std::string client_id;
  std::filesystem::path client_secret_file;  // Empty for a public client.
  std::filesystem::path ca_file;
  std::string audience;                  // Of bearer tokens.
  std::string scope;                     // Of the authorization request.
  Duration key_refresh_interval = 5min;  // Bounds the life of a key that the provider has removed.
  Duration min_key_refresh_interval = 2s;
};

// What the console received from the authorization endpoint, with the secrets of its request.
struct AuthorizationCode {
  std::string code;
  std::string code_verifier;
  std::string redirect_uri;
  std::string nonce;
};

// The methods are thread-safe.
class OidcProvider {
 public:
  using ClaimsCallback = std::function<void(Result<Json> claims)>;

  // Reads the secret and CA files. Connects only after start().
  static Result<std::unique_ptr<OidcProvider>> create(OidcProviderConfig config);
  OidcProvider(OidcProviderConfig config, std::string client_secret)
      : config_(std::move(config)), client_secret_(std::move(client_secret)) {}

  void start();

  // The URL lacks only `redirect_uri`, `state`, `nonce` and `code_challenge`. Fails with
  // kUnavailable until the provider has answered.
  Result<std::string> get_authorization_url() const;
  // Returns the claims. Fails with kInvalidArgument for an invalid token, and with kUnavailable for
  // a key that must be fetched first.
  Result<Json> verify_bearer_token(const Jwt& token);
  // `on_done` gets the claims of the verified ID token, on the provider's thread. Fails with kBusy.
  Result<> redeem_code(AuthorizationCode code, ClaimsCallback on_done);

 private:
  struct Metadata {
    std::string authorization_endpoint;
    std::string token_endpoint;
    Json keys;
  };

  void run_requests(const std::stop_token& stop);
  Result<> refresh_metadata();
  Result<Metadata> fetch_metadata() const;
  Result<Json> fetch_id_token_claims(const AuthorizationCode& code);
  Result<Json> fetch_json(const std::string& url, HttpRequest request = {}) const;
  Result<std::shared_ptr<const Metadata>> get_metadata() const;

  const OidcProviderConfig config_;
  const std::string client_secret_;

  mutable std::mutex mutex_;
  std::condition_variable_any work_added_;
  std::shared_ptr<const Metadata> metadata_;
  std::string refresh_error_;
  bool is_refresh_requested_ = true;
  std::set<std::string> requested_key_ids_;
  std::set<std::string> absent_key_ids_;  // Were requested before the latest successful refresh.
  std::deque<std::pair<AuthorizationCode, ClaimsCallback>> codes_;

  // Destruction discards the codes, and waits for the requests in progress.
  std::jthread thread_;
};

}  // namespace bifrost
