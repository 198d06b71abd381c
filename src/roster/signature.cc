#include "roster/signature.h"

#include <openssl/sha.h>

#include <algorithm>

#include "roster/openssl.h"

namespace bifrost {
namespace {

std::string_view get_domain_name(SignatureDomain domain) {
  switch (domain) {
    case SignatureDomain::kRequest:
      return "request";
    case SignatureDomain::kAnswer:
      return "answer";
    case SignatureDomain::kRegister:
      return "register";
    case SignatureDomain::kRoster:
      return "roster";
    case SignatureDomain::kPublication:
      return "publication";
    case SignatureDomain::kSession:
      return "session";
  }
  return "unknown";
}

}  // namespace

std::string hash_payload(SignatureDomain domain, Asn signer_asn, std::string_view payload) {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::string header =
      fmt::format("bifrost/1 {} {}\n", get_domain_name(domain), signer_asn.value);
  const OpensslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  if (!EVP_DigestInit_ex(context.get(), kAlgorithm, nullptr) ||
      !EVP_DigestUpdate(context.get(), header.data(), header.size()) ||
      !EVP_DigestUpdate(context.get(), payload.data(), payload.size()) ||
      !EVP_DigestFinal_ex(context.get(), reinterpret_cast<uint8_t*>(hash.data()), nullptr)) {
    throw std::bad_alloc();  // No input makes these calls fail.
  }
  return hash;
}

std::string hash_request(const wire::Signed& request) {
  return hash_payload(SignatureDomain::kRequest, Asn{request.signer_asn()}, request.signature());
}

wire::Signed Ed25519Signer::sign(SignatureDomain domain, std::string payload) const {
  wire::Signed message;
  message.set_signer_asn(asn_.value);
  message.set_signature(sign_bytes(key_, hash_payload(domain, asn_, payload)));
  message.set_payload(std::move(payload));
  return message;
}

bool Ed25519Signer::verify(SignatureDomain domain, const wire::Signed& message,
                           const Roster& roster) const {
  const Member* member = roster.find_member(Asn{message.signer_asn()});
  if (member == nullptr) return false;
  const std::string hash = hash_payload(domain, member->asn, message.payload());
  return std::ranges::any_of(member->signing_keys, [&](const PublicKey& key) {
    return verify_bytes(key, hash, message.signature());
  });
}

}  // namespace bifrost
