#include "api/jwt.h"

#include <sodium.h>

extern "C" {
#include <jose/jws.h>
}

#include <algorithm>
#include <memory>

#include "common/text.h"
#include "packet/byte_order.h"

namespace bifrost {
namespace {

constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
// The provider's clock is not one of the alliance's.
constexpr double kProviderClockSkewS = 30;
constexpr auto kJwtAlgorithms = std::to_array<std::string_view>(
    {"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"});

Result<Json> decode_jwt_part(std::string_view text) {
  if (Result<Json> object = decode_base64url(text).and_then(parse_json_object)) return object;
  return make_input_error("it is not a JSON Web Token");
}

auto convert_to_jansson(const Json& value) {
  return std::unique_ptr<json_t, decltype(&json_decref)>(
      json_loads(serialize_json(value).c_str(), 0, nullptr), json_decref);
}

bool is_signed_by(const Jwt& token, const Json& key) {
  const size_t separator = token.signed_text.find('.');
  const auto message = convert_to_jansson({{"protected", token.signed_text.substr(0, separator)},
                                           {"payload", token.signed_text.substr(separator + 1)},
                                           {"signature", token.signature}});
  const auto jwk = convert_to_jansson(key);
  const std::unique_ptr<jose_cfg_t, decltype(&jose_cfg_decref)> config(jose_cfg(), jose_cfg_decref);
  if (!message || !jwk || !config) return false;
  // By default, each failure is written to standard error.
  jose_cfg_set_err_func(
      config.get(), [](void*, const char*, int, uint64_t, const char*, va_list) {}, nullptr);
  return jose_jws_ver(config.get(), message.get(), nullptr, jwk.get(), false);
}

}  // namespace

std::string Jwt::get_key_id() const {
  const Json& id = get_field(header, "kid");
  return id.is_string() ? id.get<std::string>() : "";
}

std::string encode_base64url(std::string_view bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64Variant), '\0');
  sodium_bin2base64(text.data(), text.size(), to_byte_span(bytes).data(), bytes.size(),
                    kBase64Variant);
  text.pop_back();
  return text;
}

Result<std::string> decode_base64url(std::string_view text) {
  std::string bytes(text.size(), '\0');
  size_t size = 0;
  if (text.empty() ||
      sodium_base642bin(reinterpret_cast<uint8_t*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr, kBase64Variant) != 0) {
    return make_input_error("it is not in base64url");
  }
  bytes.resize(size);
  return bytes;
}

Result<Jwt> parse_jwt(std::string_view text) {
  if (std::ranges::count(text, '.') != 2) return make_input_error("it is not a JSON Web Token");
  const size_t header_size = text.find('.');
  const std::string_view signed_text = text.substr(0, text.rfind('.'));
  Jwt token{.signed_text = std::string(signed_text),
            .signature = std::string(text.substr(signed_text.size() + 1))};
  BIFROST_ASSIGN(token.header, decode_jwt_part(text.substr(0, header_size)));
  BIFROST_ASSIGN(token.claims, decode_jwt_part(signed_text.substr(header_size + 1)));
  const Json& algorithm = get_field(token.header, "alg");
  if (!algorithm.is_string() ||
      std::ranges::count(kJwtAlgorithms, algorithm.get<std::string>()) == 0)
    return make_input_error("its alg is none of {}", fmt::join(kJwtAlgorithms, ", "));
  if (token.header.contains("crit")) return make_input_error("it has critical header parameters");
  BIFROST_TRY(decode_base64url(token.signature));
  return token;
}

Result<> check_jwt_claims(const Json& claims, std::string_view issuer, std::string_view audience,
                          WallTime now) {
  if (get_field(claims, "iss") != issuer)
    return make_input_error("its iss is not {}", quote_text(issuer));
  const Json& audiences = get_field(claims, "aud");
  if (audiences.is_array() ? std::count(audiences.begin(), audiences.end(), audience) == 0
                           : audiences != audience) {
    return make_input_error("its aud lacks {}", quote_text(audience));
  }
  const Json& expiry = get_field(claims, "exp");
  if (!expiry.is_number() || !get_field(claims, "sub").is_string())
    return make_input_error("it lacks exp or sub");
  if (to_unix_seconds(now) > expiry.get<double>() + kProviderClockSkewS)
    return make_input_error("it has expired");
  if (const Json& start = get_field(claims, "nbf");
      !start.is_null() &&
      (!start.is_number() || to_unix_seconds(now) < start.get<double>() - kProviderClockSkewS)) {
    return make_input_error("its nbf is in the future");
  }
  return {};
}

Result<> verify_jwt_signature(const Jwt& token, const Json& keys) {
  const std::string key_id = token.get_key_id();
  const bool needs_rsa = !token.header.at("alg").get<std::string>().starts_with("ES");
  bool is_key_known = false;
  for (const Json& key : keys) {
    if (!key_id.empty() && get_field(key, "kid") != key_id) continue;
    is_key_known = true;
    if (get_field(key, "kty") == (needs_rsa ? "RSA" : "EC") && is_signed_by(token, key)) return {};
  }
  if (is_key_known) return make_input_error("its signature is wrong");
  return make_error(ErrorCode::kNotFound, "the provider has no key {}", quote_text(key_id));
}

}  // namespace bifrost
