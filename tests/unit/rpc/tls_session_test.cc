#include "rpc/tls_session.h"

#include <gtest/gtest.h>

namespace bifrost {
namespace {

TEST(TlsSessionTest, UpdatesItsKeyAtTheRecordLimit) {
  const TlsContext context = make_tls_context(create_ca(Asn{1}, WallTime(1'800'000'000s))).value();
  const auto accept_certificate = [](X509&) { return Result<>(); };
  TlsSession client(*context, true, accept_certificate);
  TlsSession server(*context, false, accept_certificate);
  std::string plaintext;
  while (!server.is_established()) {
    ASSERT_TRUE(client.decrypt(server.take_output(), plaintext));
    ASSERT_TRUE(server.decrypt(client.take_output(), plaintext));
  }

  constexpr size_t kOneByteRecordSize = 23;
  constexpr size_t kRecordCount = TlsSession::kMaxRecordsPerKey + 10;
  for (const auto& [sender, receiver] :
       {std::pair(&client, &server), std::pair(&server, &client)}) {
    plaintext.clear();
    int update_count = 0;
    for (size_t index = 0; index < kRecordCount; ++index) {
      ASSERT_TRUE(sender->encrypt("x"));
      const std::string ciphertext = sender->take_output();
      if (ciphertext.size() > kOneByteRecordSize) ++update_count;
      ASSERT_TRUE(receiver->decrypt(ciphertext, plaintext));
    }
    EXPECT_EQ(update_count, 1);
    EXPECT_EQ(plaintext.size(), kRecordCount);
  }
}

}  // namespace
}  // namespace bifrost
