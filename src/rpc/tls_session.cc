#include "rpc/tls_session.h"

#include <openssl/err.h>

#include <array>

namespace bifrost {
namespace {

// The protocol version, as an ALPN list: each name follows its length.
constexpr std::string_view kProtocolList = "\011bifrost/1";
constexpr std::string_view kRosterProtocolList = "\020bifrost-roster/1";
constexpr long kMaxCertificateListBytes = 8 << 10;

int select_protocol(SSL*, const uint8_t** selected, uint8_t* selected_size, const uint8_t* offered,
                    unsigned offered_size, void*) {
  for (const std::string_view list : {kProtocolList, kRosterProtocolList}) {
    if (SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size,
                              reinterpret_cast<const uint8_t*>(list.data()), list.size(), offered,
                              offered_size) == OPENSSL_NPN_NEGOTIATED) {
      return SSL_TLSEXT_ERR_OK;
    }
  }
  return SSL_TLSEXT_ERR_ALERT_FATAL;
}

std::string_view get_protocol_name(const SSL& ssl) {
  const uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(&ssl, &name, &size);
  return {reinterpret_cast<const char*>(name), size};
}

}  // namespace

Result<TlsContext> make_tls_context(const CertifiedKey& node) {
  BIFROST_ASSIGN(const X509Pointer certificate, to_openssl(node.certificate));
  TlsContext owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  if (context == nullptr || !SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) ||
      !SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256") ||
      !SSL_CTX_set1_sigalgs_list(context, "ed25519") ||
      !SSL_CTX_set1_groups_list(context, "X25519") ||
      !SSL_CTX_use_certificate(context, certificate.get()) ||
      !SSL_CTX_use_PrivateKey(context, to_openssl(node.key).get()) ||
      SSL_CTX_set_alpn_protos(context, reinterpret_cast<const uint8_t*>(kProtocolList.data()),
                              kProtocolList.size()) != 0) {
    return make_input_error("cannot configure TLS: {}", take_openssl_error());
  }
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, TlsSession::verify_peer, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListBytes);
  // A resumed session would skip the certificate check, and so readmit a revoked member.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  return owner;
}

TlsSession::TlsSession(SSL_CTX& context, bool is_client, CertificateCheck check_certificate)
    : ssl_(SSL_new(&context)), check_certificate_(std::move(check_certificate)) {
  BIO* bio = BIO_new(get_bio_method());
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  if (is_client) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::select_roster_protocol() {
  selects_roster_protocol_ = true;
  SSL_set_alpn_protos(ssl_.get(), reinterpret_cast<const uint8_t*>(kRosterProtocolList.data()),
                      kRosterProtocolList.size());
}

bool TlsSession::has_roster_protocol() const {
  return SSL_is_server(ssl_.get()) != 0 ? get_protocol_name(*ssl_) == kRosterProtocolList.substr(1)
                                        : selects_roster_protocol_;
}

Result<> TlsSession::check_protocol() const {
  const auto expected = (has_roster_protocol() ? kRosterProtocolList : kProtocolList).substr(1);
  if (get_protocol_name(*ssl_) == expected) return {};
  return make_input_error("the peer does not support protocol {}", expected);
}

Result<> TlsSession::decrypt(std::string_view ciphertext, std::string& plaintext) {
  input_ = ciphertext;
  // Clearing even an empty queue touches 16 entries.
  if (ERR_peek_error() != 0) ERR_clear_error();
  if (!is_established_) {
    if (const int status = SSL_do_handshake(ssl_.get()); status != 1) return check_status(status);
    BIFROST_TRY(check_protocol());
    is_established_ = true;
  }
  // The buffer holds a whole record, so no plaintext remains once the input is consumed.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;
  while (!input_.empty()) {
    const int size = SSL_read(ssl_.get(), buffer.data(), buffer.size());
    if (size <= 0) return check_status(size);
    plaintext.append(buffer.data(), size);
  }
  return {};
}

Result<> TlsSession::encrypt(std::string_view plaintext) {
  constexpr size_t kRecordOverheadBytes = 22;
  const size_t record_count = plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  output_.reserve(output_.size() + plaintext.size() + record_count * kRecordOverheadBytes);
  key_record_count_ += record_count;
  if (key_record_count_ > kMaxRecordsPerKey &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED)) {
    key_record_count_ = record_count;
  }
  size_t written_bytes = 0;
  if (!SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &written_bytes)) {
    return make_error(ErrorCode::kUnavailable, "TLS write failed: {}", take_openssl_error());
  }
  return {};
}

Result<std::string> TlsSession::export_secret(std::string_view label) const {
  std::string secret(32, '\0');
  if (SSL_export_keying_material(ssl_.get(), reinterpret_cast<uint8_t*>(secret.data()),
                                 secret.size(), label.data(), label.size(), nullptr, 0, 0) != 1) {
    return make_error(ErrorCode::kUnavailable, "TLS exporter failed: {}", take_openssl_error());
  }
  return secret;
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(bytes, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* bytes, int capacity) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const size_t size = input.copy(bytes, capacity);
      input.remove_prefix(size);
      return static_cast<int>(size);
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  return kMethod;
}

int TlsSession::verify_peer(X509_STORE_CTX* context, void* /*argument*/) {
  const auto* ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(context, SSL_get_ex_data_X509_STORE_CTX_idx()));
  auto* session = static_cast<TlsSession*>(SSL_get_app_data(ssl));
  session->certificate_result_ = session->check_certificate_(*X509_STORE_CTX_get0_cert(context));
  if (session->certificate_result_) return 1;
  X509_STORE_CTX_set_error(context, X509_V_ERR_CERT_REJECTED);
  return 0;
}

Result<> TlsSession::check_status(int return_value) const {
  const int status = SSL_get_error(ssl_.get(), return_value);
  if (status == SSL_ERROR_WANT_READ) return {};
  const bool is_rejected = ERR_GET_REASON(ERR_peek_error()) == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE;
  const std::string cause = take_openssl_error();
  BIFROST_TRY(certificate_result_);
  if (is_rejected) {
    return make_error(ErrorCode::kForbidden, "the peer rejected this node's certificate");
  }
  return make_error(ErrorCode::kUnavailable, "TLS session ended: {}",
                    status == SSL_ERROR_ZERO_RETURN ? "closed by the peer" : cause);
}

}  // namespace bifrost
