#include "roster/certificates.h"

#include <gmock/gmock.h>
#include <openssl/rsa.h>
#include <openssl/x509v3.h>

#include <boost/algorithm/string/replace.hpp>

#include "common/files.h"
#include "roster/openssl.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

using std::chrono::days;
using testing::HasSubstr;

class CertificatesTest : public testing::Test {
 protected:
  std::string verify_at(WallTime time) const {
    const Result<NodeId> node = verify_credentials(credentials_, time);
    return node ? to_string(*node) : node.error().message;
  }

  const WallTime now_{1'800'000'000s};
  const NodeId node_{Asn{4'200'000'000}, Role::kProbe, std::string(64, 'a')};
  const CertifiedKey ca_ = create_ca(node_.asn, now_, days(400));
  TlsCredentials credentials_{{ca_.certificate}, issue_certificate(ca_, node_, now_).value()};
};

TEST_F(CertificatesTest, CertificateIsValidOnlyInItsPeriod) {
  EXPECT_EQ(get_expiry_time(credentials_.node.certificate).value(), now_ + days(365));
  EXPECT_EQ(verify_at(now_ - 1h), to_string(node_));
  EXPECT_THAT(verify_at(now_ - days(2)), HasSubstr("not yet valid"));
  EXPECT_EQ(verify_at(now_ + days(366)), "certificate has expired");
  EXPECT_EQ(verify_at(now_ + days(401)), "CA certificate has expired");
}

TEST_F(CertificatesTest, AcceptsIssuerAmongOtherAndRepeatedCas) {
  credentials_.ca_certificates = {create_ca(node_.asn, now_).certificate, ca_.certificate,
                                  ca_.certificate};
  EXPECT_EQ(verify_at(now_), to_string(node_));
}

TEST_F(CertificatesTest, RejectsWrongKey) {
  credentials_.node.key = generate_private_key();
  EXPECT_THAT(verify_at(now_), HasSubstr("does not match"));
}

TEST_F(CertificatesTest, RejectsCaCertificateAsNodeCertificate) {
  credentials_.node = ca_;
  EXPECT_THAT(verify_at(now_), HasSubstr("not issued directly by a root CA"));
}

TEST_F(CertificatesTest, ReadsPemFileWithBomAndCrlf) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "node.pem";
  const std::string text = "\xef\xbb\xbf" + to_pem(ca_.certificate) + to_pem(ca_.key);
  ASSERT_TRUE(write_file_atomically(path, boost::replace_all_copy(text, "\n", "\r\n")));
  EXPECT_EQ(read_certificates(path).value(), std::vector{ca_.certificate});
  EXPECT_EQ(read_private_key(path).value().public_key, ca_.key.public_key);

  ASSERT_TRUE(write_file_atomically(path, text.substr(0, 100)));
  EXPECT_THAT(read_certificates(path).error().message, HasSubstr("node.pem: invalid PEM data"));
}

Certificate sign_again(X509& certificate, EVP_PKEY& key, const EVP_MD* digest = nullptr) {
  EXPECT_GT(X509_sign(&certificate, &key, digest), 0);
  std::string der(i2d_X509(&certificate, nullptr), '\0');
  auto* output = reinterpret_cast<uint8_t*>(der.data());
  i2d_X509(&certificate, &output);
  return {der};
}

TEST_F(CertificatesTest, RejectsACertificateForAnotherPurpose) {
  const Certificate original = credentials_.node.certificate;
  for (const auto& [extension_id, value] :
       {std::pair(NID_ext_key_usage, "codeSigning"), std::pair(NID_key_usage, "keyAgreement")}) {
    const X509Pointer certificate = to_openssl(original).value();
    X509_EXTENSION_free(X509_delete_ext(certificate.get(),
                                        X509_get_ext_by_NID(certificate.get(), extension_id, -1)));
    const OpensslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, extension_id, value));
    X509_add_ext(certificate.get(), extension.get(), -1);
    credentials_.node.certificate = sign_again(*certificate, *to_openssl(ca_.key));
    EXPECT_THAT(verify_at(now_), HasSubstr("key usage")) << value;
  }
}

TEST_F(CertificatesTest, RejectsACaWithAWeakKey) {
  const KeyPointer weak_key(EVP_RSA_gen(512));
  const X509Pointer ca = to_openssl(ca_.certificate).value();
  X509_set_pubkey(ca.get(), weak_key.get());
  credentials_.ca_certificates = {sign_again(*ca, *weak_key, EVP_sha256())};
  credentials_.node.certificate =
      sign_again(*to_openssl(credentials_.node.certificate).value(), *weak_key, EVP_sha256());
  EXPECT_THAT(verify_at(now_), HasSubstr("too weak"));
}

}  // namespace
}  // namespace bifrost
