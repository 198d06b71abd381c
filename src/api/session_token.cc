#include "api/session_token.h"

#include <algorithm>

#include "api/jwt.h"
#include "common/text.h"

namespace bifrost {

Result<std::string> sign_session(const Session& session, const Signer& signer) {
  const Json content = {{"issuer", session.issuer},
                        {"name", session.identity.name},
                        {"claims", session.identity.claims},
                        {"start_time_us", session.start_time_us},
                        {"expiry_unix_ms", to_unix_ms(session.expiry_time)}};
  const wire::Signed message = signer.sign(SignatureDomain::kSession, serialize_json(content));
  std::string token =
      fmt::format("{}{}.{}", kSessionTokenPrefix, encode_base64url(message.payload()),
                  encode_base64url(message.signature()));
  if (token.size() < kMaxTokenBytes) return token;
  return make_error(ErrorCode::kForbidden, "the claims of {} need a token of over {} bytes",
                    session.identity.name, kMaxTokenBytes);
}

Result<Session> verify_session(std::string_view token, const Member& member) {
  token.remove_prefix(std::min(kSessionTokenPrefix.size(), token.size()));
  const size_t separator = token.find('.');
  BIFROST_ASSIGN(const std::string payload, decode_base64url(token.substr(0, separator)));
  BIFROST_ASSIGN(const std::string signature, decode_base64url(token.substr(separator + 1)));
  const std::string hash = hash_payload(SignatureDomain::kSession, member.asn, payload);
  const auto is_signer = [&](const PublicKey& key) { return verify_bytes(key, hash, signature); };
  if (std::ranges::none_of(member.signing_keys, is_signer))
    return make_input_error("no current key of {} has signed the session", member.asn);
  const Json content = Json::parse(payload);
  return Session{content.at("issuer"),
                 {content.at("name"), content.at("claims")},
                 content.at("start_time_us"),
                 from_unix_ms(content.at("expiry_unix_ms"))};
}

std::set<std::string> list_sign_out_keys(const std::string& name) {
  return {"sign-out/" + normalize_text(name), "sign-out/" + name};
}

bool has_signed_out(const RegisterStore& registers, const Principal& token) {
  if (!token.session_start_time_us) return false;
  return std::ranges::any_of(list_sign_out_keys(token.name), [&](const std::string& key) {
    const wire::Register* sign_out = registers.find_register(key);
    return sign_out != nullptr && sign_out->time_us() >= *token.session_start_time_us;
  });
}

}  // namespace bifrost
