#include "roster/revocation_list.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "roster/openssl.h"

namespace bifrost {
namespace {

using CrlPointer = OpensslPointer<X509_CRL, X509_CRL_free>;
using IntegerPointer = OpensslPointer<ASN1_INTEGER, ASN1_INTEGER_free>;

bool add_revoked_entry(X509_CRL& list, const SerialNumber& serial_number, ASN1_TIME& time) {
  const OpensslPointer<BIGNUM, BN_free> number(BN_new());
  BIGNUM* output = number.get();
  if (BN_hex2bn(&output, serial_number.hex.c_str()) == 0) return false;
  const IntegerPointer integer(BN_to_ASN1_INTEGER(output, nullptr));
  OpensslPointer<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  return X509_REVOKED_set_serialNumber(entry.get(), integer.get()) &&
         X509_REVOKED_set_revocationDate(entry.get(), &time) &&
         X509_CRL_add0_revoked(&list, entry.release());
}

// RFC 5280, section 5.2, requires these two. A list only grows, so its size serves as its number.
bool add_list_extensions(X509_CRL& list, X509& issuer, size_t entry_count) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, nullptr, nullptr, &list, 0);
  const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> key_identifier(
      X509V3_EXT_conf_nid(nullptr, &context, NID_authority_key_identifier, "keyid,issuer"));
  const IntegerPointer number(ASN1_INTEGER_new());
  return key_identifier && X509_CRL_add_ext(&list, key_identifier.get(), -1) &&
         ASN1_INTEGER_set_uint64(number.get(), entry_count) &&
         X509_CRL_add1_ext_i2d(&list, NID_crl_number, number.get(), 0, 0);
}

}  // namespace

Result<RevocationList> sign_revocation_list(const CertifiedKey& ca,
                                            const std::set<SerialNumber>& serial_numbers,
                                            WallTime now) {
  BIFROST_ASSIGN(const X509Pointer issuer, to_openssl(ca.certificate));
  const CrlPointer list(X509_CRL_new());
  const OpensslPointer<ASN1_TIME, ASN1_TIME_free> time(
      ASN1_TIME_set(nullptr, std::chrono::system_clock::to_time_t(now)));
  bool is_valid = X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
                  X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer.get())) &&
                  X509_CRL_set1_lastUpdate(list.get(), time.get()) &&
                  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer.get())) &&
                  add_list_extensions(*list, *issuer, serial_numbers.size());
  for (const SerialNumber& serial_number : serial_numbers) {
    is_valid = is_valid && add_revoked_entry(*list, serial_number, *time);
  }
  if (!is_valid || X509_CRL_sign(list.get(), to_openssl(ca.key).get(), nullptr) <= 0) {
    return make_input_error("cannot sign the revocation list: {}", take_openssl_error());
  }
  std::string der(i2d_X509_CRL(list.get(), nullptr), '\0');
  auto* output = reinterpret_cast<uint8_t*>(der.data());
  i2d_X509_CRL(list.get(), &output);
  return verify_revocation_list(ca.certificate, std::move(der));
}

// The CAs of earlier releases lack the key usage cRLSign, so it is not required.
Result<RevocationList> verify_revocation_list(const Certificate& ca_certificate, std::string der) {
  if (der.size() > kMaxRevocationListBytes) {
    return make_error(ErrorCode::kTooLarge,
                      "the revocation list has {} bytes, above the limit of {}; rotate the CA",
                      der.size(), kMaxRevocationListBytes);
  }
  BIFROST_ASSIGN(const X509Pointer issuer, to_openssl(ca_certificate));
  const auto* bytes = reinterpret_cast<const uint8_t*>(der.data());
  const CrlPointer list(d2i_X509_CRL(nullptr, &bytes, std::ssize(der)));
  if (!list) return make_input_error("invalid revocation list: {}", take_openssl_error());
  if (X509_CRL_verify(list.get(), X509_get0_pubkey(issuer.get())) != 1) {
    ERR_clear_error();
    return make_error(ErrorCode::kForbidden, "the CA has not signed the revocation list");
  }
  RevocationList result{ca_certificate, std::move(der), {}};
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index) {
    result.serial_numbers.insert(
        to_serial_number(*X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return result;
}

std::string to_pem(const RevocationList& list) {
  return encode_pem(PEM_STRING_X509_CRL, list.der);
}

Result<std::vector<RevocationList>> read_revocation_lists(const std::filesystem::path& path) {
  BIFROST_ASSIGN(const auto ca_certificates, read_certificates(path));
  BIFROST_ASSIGN(const auto blocks, read_optional_pem_blocks(path, PEM_STRING_X509_CRL));
  std::vector<RevocationList> lists;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const size_t previous_count = lists.size();
    Result<RevocationList> list;
    // A CA can have several certificates for one key.
    for (const Certificate& ca_certificate : ca_certificates) {
      list = verify_revocation_list(ca_certificate, blocks[index]);
      if (list) lists.push_back(*list);
    }
    if (lists.size() == previous_count) {
      return make_input_error("{}: X509 CRL block {}: {}", path.native(), index + 1,
                              list.error().message);
    }
  }
  return lists;
}

}  // namespace bifrost
