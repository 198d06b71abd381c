// Finds whom an Authorization header stands for: a static token, a session, or a token of the
// OpenID provider. The first two never depend on the provider.
#pragma once

#include "api/api_config.h"
#include "roster/roster.h"

namespace bifrost {

// Immutable, so that a reload replaces it while requests still use the previous one.
class Authenticator {
 public:
  // Reads the token files. `provider` is null without [api.oidc], and outlives the result.
  static Result<std::shared_ptr<const Authenticator>> create(const ApiConfig& config,
                                                             OidcProvider* provider);

  // `member` is the local one, or null if the roster lacks it. Fails with kInvalidArgument for a
  // token that is not valid, kForbidden for a person without a grant, and kUnavailable.
  Result<Principal> authenticate(std::string_view authorization, const Member* member) const;

  // Null without [api.oidc].
  OidcProvider* get_provider() const { return provider_; }
  // Requires a provider.
  const OidcConfig& get_oidc_config() const { return oidc_; }

 private:
  Result<Principal> authenticate_session(std::string_view token, const Member* member) const;

  TokenSet tokens_;
  OidcConfig oidc_;
  OidcProvider* provider_ = nullptr;
};

// Status 401.
HttpResponse make_unauthorized_response(std::string_view message);

}  // namespace bifrost
