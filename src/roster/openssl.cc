#include "roster/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <span>

#include "common/files.h"

namespace bifrost {
namespace {

Result<std::string_view> get_subject_attribute(const X509& certificate, int attribute_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, attribute_id, index) >= 0) {
    return make_input_error("not a node certificate: the subject needs exactly one {} attribute",
                            OBJ_nid2sn(attribute_id));
  }
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return std::string_view(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                          ASN1_STRING_length(value));
}

// RFC 5280, section 4.2.1.12, and RFC 8446, section 4.4.2.2. An absent extension allows any use.
Result<> check_key_usage(X509& certificate) {
  constexpr uint32_t kPurposes = XKU_SSL_SERVER | XKU_SSL_CLIENT;
  if ((X509_get_key_usage(&certificate) & KU_DIGITAL_SIGNATURE) == 0 ||
      (X509_get_extended_key_usage(&certificate) & kPurposes) != kPurposes) {
    return make_error(ErrorCode::kForbidden,
                      "certificate's key usage lacks digitalSignature, serverAuth or clientAuth");
  }
  return {};
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

KeyPointer to_openssl(const PrivateKey& key) {
  return KeyPointer(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key.seed.data(), key.seed.size()));
}

Result<X509Pointer> to_openssl(const Certificate& certificate) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(certificate.der.data());
  X509Pointer parsed(d2i_X509(nullptr, &bytes, std::ssize(certificate.der)));
  if (!parsed) return make_input_error("invalid X.509 certificate: {}", take_openssl_error());
  return parsed;
}

Result<NodeId> get_claimed_node(const X509& certificate) {
  NodeId node;
  BIFROST_ASSIGN(node.asn,
                 get_subject_attribute(certificate, NID_organizationName).and_then(parse_asn));
  BIFROST_ASSIGN(
      node.role,
      get_subject_attribute(certificate, NID_organizationalUnitName).and_then(parse_role));
  BIFROST_ASSIGN(node.name, get_subject_attribute(certificate, NID_commonName));
  BIFROST_TRY(validate_name(node.name));
  return node;
}

WallTime get_expiry_time(const X509& certificate) {
  // RFC 5280 allows the year 9999, which WallTime cannot represent. This is in the year 2198.
  constexpr time_t kMaxUnixSeconds = 7'200'000'000;
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
  return WallTime(std::chrono::seconds(std::clamp<time_t>(timegm(&time), 0, kMaxUnixSeconds)));
}

SerialNumber to_serial_number(const ASN1_INTEGER& integer) {
  const std::span bytes(ASN1_STRING_get0_data(&integer), ASN1_STRING_length(&integer));
  std::string hex = fmt::format("{:02X}", fmt::join(bytes, ""));
  hex.erase(0, hex.find_first_not_of('0'));
  return {std::move(hex)};
}

Result<VerifiedChain> verify_certificate(X509& certificate,
                                         const std::vector<Certificate>& ca_certificates,
                                         WallTime now) {
  const OpensslPointer<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  std::map<const X509*, const Certificate*> encodings;
  for (const Certificate& ca_certificate : ca_certificates) {
    BIFROST_ASSIGN(const X509Pointer parsed, to_openssl(ca_certificate));
    X509_STORE_add_cert(store.get(), parsed.get());
    encodings[parsed.get()] = &ca_certificate;
  }
  const OpensslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  X509_STORE_CTX_init(context.get(), store.get(), &certificate, nullptr);
  X509_STORE_CTX_set_time(context.get(), 0, std::chrono::system_clock::to_time_t(now));
  // Outside a TLS handshake's own verification, OpenSSL accepts keys and digests of any strength.
  constexpr int kSecurityLevel = 2;  // 112 bits.
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(context.get()), kSecurityLevel);
  if (X509_verify_cert(context.get()) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::kForbidden, "{}{}",
                      X509_STORE_CTX_get_error_depth(context.get()) > 0 ? "CA " : "",
                      X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
  }
  const auto* chain = X509_STORE_CTX_get0_chain(context.get());
  if (sk_X509_num(chain) != 2) {
    return make_error(ErrorCode::kForbidden, "certificate is not issued directly by a root CA");
  }
  BIFROST_TRY(check_key_usage(certificate));
  const X509* issuer = sk_X509_value(chain, 1);
  return VerifiedChain{*encodings.at(issuer),
                       std::min(get_expiry_time(certificate), get_expiry_time(*issuer)),
                       to_serial_number(*X509_get0_serialNumber(&certificate))};
}

std::string encode_pem(const char* label, std::string_view der) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  PEM_write_bio(output.get(), label, "", reinterpret_cast<const uint8_t*>(der.data()),
                std::ssize(der));
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

Result<std::vector<std::string>> read_optional_pem_blocks(const std::filesystem::path& path,
                                                          const char* label) {
  constexpr size_t kMaxFileBytes = 1 << 20;
  BIFROST_ASSIGN(const std::string text, read_file(path, kMaxFileBytes));
  const BioPointer input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  std::vector<std::string> blocks;
  uint8_t* bytes = nullptr;
  long size = 0;
  const auto refuse_password = [](char*, int, int, void*) { return -1; };
  while (PEM_bytes_read_bio(&bytes, &size, nullptr, label, input.get(), refuse_password, nullptr)) {
    blocks.emplace_back(reinterpret_cast<const char*>(bytes), size);
    OPENSSL_clear_free(bytes, size);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_error()) == PEM_R_NO_START_LINE;
  const std::string cause = take_openssl_error();
  if (!is_at_end) return make_input_error("{}: invalid PEM data: {}", path.native(), cause);
  return blocks;
}

Result<std::vector<std::string>> read_pem_blocks(const std::filesystem::path& path,
                                                 const char* label) {
  BIFROST_ASSIGN(std::vector<std::string> blocks, read_optional_pem_blocks(path, label));
  if (blocks.empty()) {
    return make_input_error("{}: expected a PEM block \"-----BEGIN {}-----\"", path.native(),
                            label);
  }
  return blocks;
}

}  // namespace bifrost
