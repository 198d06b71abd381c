#include "api/authenticator.h"

#include "api/session_token.h"

namespace bifrost {
namespace {

// A token without `iat` may precede any sign-out.
uint64_t get_issue_time_us(const Json& claims) {
  constexpr double kMaxUnixSeconds = 1e10;
  const Json& time = get_field(claims, "iat");
  if (!time.is_number()) return 0;
  return static_cast<uint64_t>(1e6 * std::clamp(time.get<double>(), 0.0, kMaxUnixSeconds));
}

}  // namespace

Result<std::shared_ptr<const Authenticator>> Authenticator::create(const ApiConfig& config,
                                                                   OidcProvider* provider) {
  auto authenticator = std::make_shared<Authenticator>();
  BIFROST_ASSIGN(authenticator->tokens_, TokenSet::load(config.tokens));
  if (config.oidc) {
    authenticator->oidc_ = *config.oidc;
    authenticator->provider_ = provider;
  }
  return authenticator;
}

Result<Principal> Authenticator::authenticate(std::string_view authorization,
                                              const Member* member) const {
  if (authorization.empty())
    return make_input_error("the header \"Authorization: Bearer TOKEN\" is required");
  if (const TokenConfig* token = tokens_.find_token(authorization)) return *token;
  const std::string token = parse_authorization(authorization).value_or("");
  if (provider_ == nullptr || token.find('.') == std::string::npos)
    return make_input_error("the bearer token is not valid");
  const auto apply_claims = [&](const Json& claims) {
    return read_identity(claims, oidc_.name_claim, oidc_.grants)
        .and_then([&](const auto& identity) { return apply_grants(identity, oidc_.grants); })
        .map([&](Principal principal) {
          principal.session_start_time_us = get_issue_time_us(claims);
          principal.is_from_provider = true;
          return principal;
        });
  };
  Result<Principal> principal =
      token.starts_with(kSessionTokenPrefix)
          ? authenticate_session(token, member)
          : parse_jwt(token)
                .and_then(std::bind_front(&OidcProvider::verify_bearer_token, provider_))
                .and_then(apply_claims);
  if (principal || principal.error().code != ErrorCode::kInvalidArgument) return principal;
  return make_input_error("the bearer token is not valid: {}", principal.error().message);
}

Result<Principal> Authenticator::authenticate_session(std::string_view token,
                                                      const Member* member) const {
  if (member == nullptr) return make_input_error("the roster lacks this member");
  BIFROST_ASSIGN(const Session session, verify_session(token, *member));
  if (session.issuer != oidc_.provider.issuer)
    return make_input_error("the session is of another provider");
  if (SystemClock().wall_now() > session.expiry_time)
    return make_input_error("the session has expired");
  BIFROST_ASSIGN(Principal principal, apply_grants(session.identity, oidc_.grants));
  principal.session_start_time_us = session.start_time_us;
  return principal;
}

HttpResponse make_unauthorized_response(std::string_view message) {
  HttpResponse response = make_error_response(401, "unauthorized", message);
  response.headers["WWW-Authenticate"] = "Bearer";
  return response;
}

}  // namespace bifrost
