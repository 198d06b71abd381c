#include "api/jwt.h"
#include "api/session_token.h"

// The input is a token, and also the claims of one.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace bifrost;
  static const Json kKeys = Json::parse(R"([{"kty": "EC", "crv": "P-256", "kid": "a",
      "x": "iYjUe3N1Zy6fgjHYfk76LEPtm68TPqtW1fkGyKP-rEs",
      "y": "scrio6HdU1UG_gei1rMJBFUyut6AyFGqlJ_0OTSC3W4"}])");
  static const std::vector<OidcGrant> kGrants = {
      {"realm.roles", "customer", TokenRole::kOperator, make_scope({}), "prefixes"}};
  const std::string text(reinterpret_cast<const char*>(data), size);
  const Result<Jwt> token = parse_jwt(text);
  if (token && verify_jwt_signature(*token, kKeys)) __builtin_trap();
  if (verify_session(text, {.signing_keys = {PublicKey{}}})) __builtin_trap();
  const Result<Json> claims = token ? token->claims : parse_json_object(text);
  if (!claims || !check_jwt_claims(*claims, "i", "a", {})) return 0;
  if (const Result<OidcIdentity> identity = read_identity(*claims, "email", kGrants)) {
    const Result<Principal> principal = apply_grants(*identity, kGrants);
    if (principal && !principal->scope) __builtin_trap();
  }
  return 0;
}
