// TLS 1.3 with certificates on both sides, as a transformation of byte strings with no I/O. Unlike
// Asio's TLS stream, it holds no buffers while idle and turns any amount of output into one write.
#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <string>
#include <string_view>

#include "roster/openssl.h"

namespace bifrost {

using TlsContext = OpensslPointer<SSL_CTX, SSL_CTX_free>;

Result<TlsContext> make_tls_context(const CertifiedKey& node);

class TlsSession {
 public:
  // AES-GCM allows 2^24.5 (RFC 8446, section 5.5). A connection can last for years, and OpenSSL
  // does not update its key unless asked.
  static constexpr size_t kMaxRecordsPerKey = 1 << 16;

  // Solely decides whether the peer's certificate is acceptable. The peer has proved that it holds
  // the certificate's key only once is_established().
  using CertificateCheck = std::function<Result<>(X509& certificate)>;

  TlsSession(SSL_CTX& context, bool is_client, CertificateCheck check_certificate);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // For a client, before the handshake: replaces the ordinary protocol by that of RosterDelivery.
  void select_roster_protocol();
  // A server knows this when it checks the certificate.
  bool has_roster_protocol() const;

  // Advances the handshake and appends to `plaintext`. A client starts with empty `ciphertext`.
  Result<> decrypt(std::string_view ciphertext, std::string& plaintext);
  // Requires is_established().
  Result<> encrypt(std::string_view plaintext);
  // Returns a value that only the two ends of this session share (RFC 8446, section 7.5).
  Result<std::string> export_secret(std::string_view label) const;
  // Returns what the calls above have produced for the peer.
  std::string take_output() { return std::exchange(output_, {}); }

  bool is_established() const { return is_established_; }
  bool uses_context(const SSL_CTX& context) const {
    return SSL_get_SSL_CTX(ssl_.get()) == &context;
  }

 private:
  friend Result<TlsContext> make_tls_context(const CertifiedKey& node);

  static const BIO_METHOD* get_bio_method();
  static int verify_peer(X509_STORE_CTX* context, void* argument);
  Result<> check_protocol() const;
  Result<> check_status(int return_value) const;

  OpensslPointer<SSL, SSL_free> ssl_;
  CertificateCheck check_certificate_;
  Result<> certificate_result_;
  std::string_view input_;
  std::string output_;
  bool is_established_ = false;
  bool selects_roster_protocol_ = false;
  size_t key_record_count_ = 0;  // Records sent under the current key.
};

}  // namespace bifrost
