// Owning pointers and conversions for the source files that call OpenSSL.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "roster/certificates.h"

namespace bifrost {

template <auto kFree>
struct OpensslDeleter {
  template <typename T>
  void operator()(T* object) const {
    kFree(object);
  }
};

template <typename T, auto kFree>
using OpensslPointer = std::unique_ptr<T, OpensslDeleter<kFree>>;

using BioPointer = OpensslPointer<BIO, BIO_free>;
using KeyPointer = OpensslPointer<EVP_PKEY, EVP_PKEY_free>;
using X509Pointer = OpensslPointer<X509, X509_free>;

// Returns the reason of this thread's first OpenSSL error, and clears the error queue.
std::string take_openssl_error();

KeyPointer to_openssl(const PrivateKey& key);
Result<X509Pointer> to_openssl(const Certificate& certificate);

Result<NodeId> get_claimed_node(const X509& certificate);
WallTime get_expiry_time(const X509& certificate);
SerialNumber to_serial_number(const ASN1_INTEGER& integer);

struct VerifiedChain {
  Certificate ca_certificate;
  WallTime expiry_time;  // Of the certificate or its CA, whichever is earlier.
  SerialNumber serial_number;
};

// Checks that one of `ca_certificates` issued `certificate` and that both are valid at `now`.
Result<VerifiedChain> verify_certificate(X509& certificate,
                                         const std::vector<Certificate>& ca_certificates,
                                         WallTime now);

std::string encode_pem(const char* label, std::string_view der);
// Returns the content of the PEM blocks with `label`, possibly none.
Result<std::vector<std::string>> read_optional_pem_blocks(const std::filesystem::path& path,
                                                          const char* label);
// Returns the content of the one or more PEM blocks with `label`.
Result<std::vector<std::string>> read_pem_blocks(const std::filesystem::path& path,
                                                 const char* label);

}  // namespace bifrost
