#include <gmock/gmock.h>

extern "C" {
#include <jose/jwk.h>
#include <jose/jws.h>
}

#include "api/jwt.h"
#include "api/session_token.h"

namespace bifrost {
namespace {

// Returns what the libjose function `modify` makes of `value`.
Json call_jose(const Json& value, const std::function<bool(json_t*)>& modify) {
  json_t* object = json_loads(value.dump().c_str(), 0, nullptr);
  EXPECT_TRUE(modify(object));
  const std::unique_ptr<char, decltype(&free)> text(json_dumps(object, 0), free);
  json_decref(object);
  return Json::parse(text.get());
}

Json generate_jwk(const std::string& algorithm) {
  return call_jose({{"alg", algorithm}, {"kid", "key"}}, std::bind_front(jose_jwk_gen, nullptr));
}

Json get_public_keys(const Json& key) {
  return Json::array({call_jose(key, std::bind_front(jose_jwk_pub, nullptr))});
}

std::string sign_jwt(const Json& claims, const Json& key) {
  Json message;
  call_jose(key, [&](json_t* jwk) {
    call_jose({{"protected", {{"kid", "key"}}}}, [&](json_t* signature) {
      message = call_jose({{"payload", encode_base64url(claims.dump())}},
                          [&](json_t* jws) { return jose_jws_sig(nullptr, jws, signature, jwk); });
      return true;
    });
    return true;
  });
  return fmt::format("{}.{}.{}", message.value("protected", ""), message.value("payload", ""),
                     message.value("signature", ""));
}

TEST(JwtTest, AcceptsOnlyTheSignatureOfAPublishedKey) {
  for (const char* algorithm : {"RS256", "PS256", "ES256", "ES384"}) {
    const Json key = generate_jwk(algorithm);
    Json keys = get_public_keys(key);
    Jwt token = parse_jwt(sign_jwt({{"sub", "a"}}, key)).value();
    EXPECT_TRUE(verify_jwt_signature(token, keys)) << algorithm;
    EXPECT_FALSE(verify_jwt_signature(token, get_public_keys(generate_jwk("ES256"))));
    EXPECT_EQ(verify_jwt_signature(token, Json::array()).error().code, ErrorCode::kNotFound);
    keys[0].erase("alg");
    keys[0].erase("key_ops");
    EXPECT_TRUE(verify_jwt_signature(token, keys)) << algorithm;
    Json encryption_keys = keys;
    encryption_keys[0]["use"] = "enc";
    EXPECT_FALSE(verify_jwt_signature(token, encryption_keys));
    token.signed_text = parse_jwt(sign_jwt({{"sub", "b"}}, key))->signed_text;
    EXPECT_FALSE(verify_jwt_signature(token, keys));
  }
}

TEST(JwtTest, RefusesUnsignedAndSymmetricTokens) {
  EXPECT_FALSE(parse_jwt(sign_jwt({{"sub", "a"}}, generate_jwk("HS256"))));
  const auto parse_with_header = [](std::string_view header, std::string_view signature) {
    return parse_jwt(fmt::format("{}.e30.{}", encode_base64url(header), signature));
  };
  EXPECT_TRUE(parse_with_header(R"({"alg": "RS256"})", "AAAA"));
  EXPECT_FALSE(parse_with_header(R"({"alg": "RS256"})", ""));
  EXPECT_FALSE(parse_with_header(R"({"alg": "none"})", "AAAA"));
  EXPECT_FALSE(parse_with_header(R"({"alg": "RS256", "alg": "none"})", "AAAA"));
  EXPECT_FALSE(parse_with_header(R"({"alg": "RS256", "crit": ["b64"]})", "AAAA"));
}

TEST(JwtTest, ChecksIssuerAudienceAndValidity) {
  const auto is_valid = [](const Json& patch) {
    Json claims = {{"iss", "i"}, {"aud", "a"}, {"sub", "s"}, {"exp", 1000}};
    claims.merge_patch(patch);
    return check_jwt_claims(claims, "i", "a", WallTime(900s)).has_value();
  };
  for (const char* patch : {"{}", R"({"aud": ["b", "a"]})", R"({"exp": 880, "nbf": 920})"})
    EXPECT_TRUE(is_valid(Json::parse(patch))) << patch;
  for (const char* patch : {R"({"iss": "i/"})", R"({"aud": "ab"})", R"({"aud": ["b"]})",
                            R"({"aud": null})", R"({"exp": null})", R"({"exp": "1000"})",
                            R"({"exp": 860})", R"({"nbf": 940})", R"({"sub": null})"}) {
    EXPECT_FALSE(is_valid(Json::parse(patch))) << patch;
  }
}

// Returns "NAME ROLE PREFIXES", or the error.
std::string describe_access(const char* claims_text) {
  const auto create_scope = [](const char* text) { return make_scope({{*parse_prefix(text)}}); };
  const std::vector<OidcGrant> grants = {
      {"realm.roles", "noc", TokenRole::kOperator},
      {"groups", "red team", TokenRole::kOperator, create_scope("198.18.0.0/25")},
      {"groups", "blue", TokenRole::kReadOnly, create_scope("198.18.1.0/25")},
      {"groups", "customers", TokenRole::kOperator, make_scope({}), "https://a.example/prefixes"},
      {"scope", "bifrost:read", TokenRole::kReadOnly},
      {"email", "boss@example.net", TokenRole::kOperator}};
  Json claims = Json::parse(claims_text);
  claims["sub"] = "s";
  const Result<Principal> principal =
      read_identity(claims, "email", grants).and_then([&](const OidcIdentity& identity) {
        return apply_grants(identity, grants);
      });
  if (!principal) return principal.error().code == ErrorCode::kForbidden ? "forbidden" : "error";
  return fmt::format(
      "{} {} {}", principal->name, to_string(principal->role),
      principal->scope ? fmt::format("{}", fmt::join(principal->scope->prefixes, ",")) : "all");
}

TEST(OidcGrantsTest, CombinesGrantsWithoutRaisingTheRoleOfAnyPrefix) {
  EXPECT_EQ(describe_access(R"({"email": "a@b", "realm": {"roles": ["x", "noc"]}})"),
            "oidc:a@b operator all");
  EXPECT_EQ(describe_access(R"({"groups": ["red team", "blue"], "scope": "a bifrost:read"})"),
            "oidc:s operator 198.18.0.0/25");
  EXPECT_EQ(describe_access(R"({"scope": "a bifrost:read"})"), "oidc:s read_only all");
  EXPECT_EQ(describe_access(R"({"groups": ["blue", "customers"],
                                "https://a.example/prefixes": "198.18.2.1, 198.18.2.0/24"})"),
            "oidc:s read_only 198.18.1.0/25,198.18.2.0/24");
}

TEST(OidcGrantsTest, GivesNoAccessWithoutAUsableGrant) {
  for (const char* claims :
       {"{}", R"({"groups": "red"})", R"({"groups": ["customers"]})", R"({"groups": {"blue": 1}})",
        R"({"groups": "customers", "https://a.example/prefixes": ["any"]})",
        R"({"email": "boss@example.net", "email_verified": false})",
        R"({"email": "a\nb", "groups": "blue"})"}) {
    EXPECT_EQ(describe_access(claims), "forbidden") << claims;
  }
}

TEST(SessionTokenTest, IsValidOnlyUnchangedAndWhileTheMemberHasItsKey) {
  const PrivateKey key = generate_private_key();
  const Member member{.asn = {1}, .signing_keys = {key.public_key}};
  const Session session{"i", {"oidc:a", {{"groups", {"noc"}}}}, 5, WallTime(9s)};
  const std::string token = sign_session(session, Ed25519Signer(member.asn, key)).value();
  const Session result = verify_session(token, member).value();
  EXPECT_EQ(std::tie(result.identity.claims, result.start_time_us, result.expiry_time),
            std::tie(session.identity.claims, session.start_time_us, session.expiry_time));
  for (size_t index = kSessionTokenPrefix.size(); index < token.size(); index += 7) {
    std::string changed = token;
    changed[index] = changed[index] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(verify_session(changed, member)) << index;
  }
  EXPECT_FALSE(verify_session(token, {.asn = {2}, .signing_keys = member.signing_keys}));
  EXPECT_FALSE(verify_session(token, {.asn = member.asn}));
}

}  // namespace
}  // namespace bifrost
