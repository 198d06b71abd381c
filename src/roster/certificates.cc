#include "roster/certificates.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sodium.h>

#include <cctype>
#include <span>

#include "roster/openssl.h"

namespace bifrost {
namespace {

constexpr Duration kBackdating = std::chrono::days(1);

// OpenSSL object identifiers with their values.
using Attributes = std::vector<std::pair<int, std::string>>;

struct CertificateProfile {
  Attributes subject;
  Attributes extensions;
  WallTime now;
  Duration lifetime;
};

// A null `issuer` makes the certificate self-signed.
Result<Certificate> sign_certificate(const CertificateProfile& profile, const PrivateKey& key,
                                     X509* issuer, const PrivateKey& issuer_key) {
  using std::chrono::system_clock;
  const X509Pointer owner(X509_new());
  X509* certificate = owner.get();
  if (issuer == nullptr) issuer = certificate;

  uint64_t serial_number = 0;
  randombytes_buf(&serial_number, sizeof(serial_number));
  bool is_valid = X509_set_version(certificate, X509_VERSION_3) &&
                  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number | 1) &&
                  ASN1_TIME_set(X509_getm_notBefore(certificate),
                                system_clock::to_time_t(profile.now - kBackdating)) &&
                  ASN1_TIME_set(X509_getm_notAfter(certificate),
                                system_clock::to_time_t(profile.now + profile.lifetime)) &&
                  X509_set_pubkey(certificate, to_openssl(key).get());
  for (const auto& [attribute_id, value] : profile.subject) {
    is_valid = is_valid && X509_NAME_add_entry_by_NID(
                               X509_get_subject_name(certificate), attribute_id, MBSTRING_UTF8,
                               reinterpret_cast<const uint8_t*>(value.c_str()), -1, -1, 0);
  }
  is_valid = is_valid && X509_set_issuer_name(certificate, X509_get_subject_name(issuer));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [extension_id, value] : profile.extensions) {
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, extension_id, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  if (!is_valid || X509_sign(certificate, to_openssl(issuer_key).get(), nullptr) <= 0) {
    return make_input_error("cannot sign the certificate: {}", take_openssl_error());
  }
  std::string der(i2d_X509(certificate, nullptr), '\0');
  auto* output = reinterpret_cast<uint8_t*>(der.data());
  i2d_X509(certificate, &output);
  return Certificate{std::move(der)};
}

Result<PublicKey> extract_public_key(const X509& certificate) {
  const EVP_PKEY* key = X509_get0_pubkey(&certificate);
  PublicKey public_key;
  size_t size = public_key.bytes.size();
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519 ||
      !EVP_PKEY_get_raw_public_key(key, public_key.bytes.data(), &size)) {
    return make_input_error("the certificate's key is not an Ed25519 key");
  }
  return public_key;
}

Result<X509Pointer> parse_certified_key(const CertifiedKey& certified_key) {
  BIFROST_ASSIGN(X509Pointer certificate, to_openssl(certified_key.certificate));
  BIFROST_ASSIGN(const PublicKey public_key, extract_public_key(*certificate));
  if (public_key != certified_key.key.public_key) {
    return make_input_error("the private key does not match the certificate");
  }
  return certificate;
}

}  // namespace

CertifiedKey create_ca(Asn asn, WallTime now, Duration lifetime) {
  return create_ca(asn, generate_private_key(), now, lifetime);
}

CertifiedKey create_ca(Asn asn, const PrivateKey& key, WallTime now, Duration lifetime) {
  // The key's first bytes make the names of a member's successive CAs distinct.
  const std::string name =
      fmt::format("Bifrost CA {:02x}", fmt::join(std::span(key.public_key.bytes).first(4), ""));
  const CertificateProfile profile{
      .subject = {{NID_organizationName, to_string(asn)}, {NID_commonName, name}},
      .extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                     {NID_key_usage, "critical,keyCertSign,cRLSign"},
                     {NID_subject_key_identifier, "hash"}},
      .now = now,
      .lifetime = lifetime};
  return {sign_certificate(profile, key, nullptr, key).value(), key};
}

Result<CertifiedKey> issue_certificate(const CertifiedKey& ca, const NodeId& node, WallTime now,
                                       Duration lifetime) {
  BIFROST_TRY(validate_name(node.name));
  BIFROST_ASSIGN(const X509Pointer issuer, parse_certified_key(ca));
  const PrivateKey key = generate_private_key();
  const CertificateProfile profile{.subject = {{NID_organizationName, to_string(node.asn)},
                                               {NID_organizationalUnitName, to_string(node.role)},
                                               {NID_commonName, node.name}},
                                   .extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                                  {NID_key_usage, "critical,digitalSignature"},
                                                  {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                  {NID_authority_key_identifier, "keyid"}},
                                   .now = now,
                                   .lifetime = lifetime};
  BIFROST_ASSIGN(Certificate certificate, sign_certificate(profile, key, issuer.get(), ca.key));
  return CertifiedKey{std::move(certificate), key};
}

Result<NodeId> get_claimed_node(const Certificate& certificate) {
  BIFROST_ASSIGN(const X509Pointer parsed, to_openssl(certificate));
  return get_claimed_node(*parsed);
}

Result<WallTime> get_expiry_time(const Certificate& certificate) {
  BIFROST_ASSIGN(const X509Pointer parsed, to_openssl(certificate));
  return get_expiry_time(*parsed);
}

Result<SerialNumber> get_serial_number(const Certificate& certificate) {
  BIFROST_ASSIGN(const X509Pointer parsed, to_openssl(certificate));
  return to_serial_number(*X509_get0_serialNumber(parsed.get()));
}

Result<SerialNumber> parse_serial_number(std::string_view text) {
  constexpr size_t kMaxDigitCount = 40;  // RFC 5280, section 4.1.2.2.
  std::string hex;
  for (const unsigned char character : text.substr(text.starts_with("0x") ? 2 : 0)) {
    if (character == ':' || (character == '0' && hex.empty())) continue;
    hex += static_cast<char>(std::toupper(character));
  }
  if (hex.empty() || hex.size() > kMaxDigitCount ||
      hex.find_first_not_of("0123456789ABCDEF") != std::string::npos) {
    return make_input_error("expected a serial number of 1 to {} hexadecimal digits",
                            kMaxDigitCount);
  }
  return SerialNumber{std::move(hex)};
}

Result<PublicKey> get_public_key(const Certificate& certificate) {
  BIFROST_ASSIGN(const X509Pointer parsed, to_openssl(certificate));
  return extract_public_key(*parsed);
}

Result<std::string> get_server_name(const Certificate& certificate) {
  BIFROST_ASSIGN(const X509Pointer parsed, to_openssl(certificate));
  const OpensslPointer<GENERAL_NAMES, GENERAL_NAMES_free> names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(parsed.get(), NID_subject_alt_name, nullptr, nullptr)));
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const auto* value = static_cast<const ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type));
    if (type != GEN_DNS && type != GEN_IPADD) continue;
    std::string bytes(reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
                      ASN1_STRING_length(value));
    if (type == GEN_DNS) return bytes;
    std::array<char, INET6_ADDRSTRLEN> text{};
    if ((bytes.size() == 4 || bytes.size() == 16) &&
        inet_ntop(bytes.size() == 4 ? AF_INET : AF_INET6, bytes.data(), text.data(), text.size())) {
      return std::string(text.data());
    }
  }
  return make_input_error("the certificate has no host name or address in subjectAltName");
}

Result<NodeId> verify_credentials(const TlsCredentials& credentials, WallTime now) {
  BIFROST_ASSIGN(const X509Pointer certificate, parse_certified_key(credentials.node));
  BIFROST_TRY(verify_certificate(*certificate, credentials.ca_certificates, now));
  return get_claimed_node(*certificate);
}

std::string to_pem(const Certificate& certificate) {
  return encode_pem(PEM_STRING_X509, certificate.der);
}

Result<std::vector<Certificate>> read_certificates(const std::filesystem::path& path) {
  BIFROST_ASSIGN(auto blocks, read_pem_blocks(path, PEM_STRING_X509));
  std::vector<Certificate> certificates;
  certificates.reserve(blocks.size());
  for (std::string& der : blocks) certificates.push_back({std::move(der)});
  return certificates;
}

}  // namespace bifrost
