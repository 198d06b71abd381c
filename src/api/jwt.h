// Signed JSON Web Tokens (RFC 7519) of an OpenID provider. libjose verifies the signatures.
#pragma once

#include "api/json.h"

namespace bifrost {

struct Jwt {
  Json header;
  Json claims;
  std::string signed_text;  // "HEADER.PAYLOAD"
  std::string signature;    // In base64url.

  std::string get_key_id() const;  // Empty if the header has none.
};

// Base64url without padding.
std::string encode_base64url(std::string_view bytes);
Result<std::string> decode_base64url(std::string_view text);

// Accepts only RSA and ECDSA algorithms, because the keys are public. Verifies nothing.
Result<Jwt> parse_jwt(std::string_view text);

// Checks `iss`, `aud`, `sub`, `exp` and `nbf`.
Result<> check_jwt_claims(const Json& claims, std::string_view issuer, std::string_view audience,
                          WallTime now);

// `keys` is the array of a JWK set. Fails with kNotFound if no key has the token's `kid`.
Result<> verify_jwt_signature(const Jwt& token, const Json& keys);

}  // namespace bifrost
