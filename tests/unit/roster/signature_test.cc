#include "roster/signature.h"

#include <gtest/gtest.h>

#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

TEST(SignatureTest, CoversDomainSignerAndPayload) {
  Member key_copier = make_test_member(Asn{2}, {});
  key_copier.signing_keys.push_back(make_test_key(Asn{1}).public_key);
  const Roster roster(1, {make_test_member(Asn{1}, {}), key_copier});
  const Ed25519Signer signer(Asn{1}, make_test_key(Asn{1}));
  const wire::Signed original = signer.sign(SignatureDomain::kRequest, "payload");

  EXPECT_TRUE(signer.verify(SignatureDomain::kRequest, original, roster));
  EXPECT_FALSE(signer.verify(SignatureDomain::kAnswer, original, roster));
  EXPECT_FALSE(signer.verify(SignatureDomain::kRequest, original, Roster(2, {key_copier})));
  std::vector<wire::Signed> altered(3, original);
  altered[0].set_signer_asn(2);
  altered[1].set_payload("Payload");
  altered[2].mutable_signature()->pop_back();
  for (const wire::Signed& message : altered) {
    EXPECT_FALSE(signer.verify(SignatureDomain::kRequest, message, roster));
  }
}

TEST(SignatureTest, OnlyThePairOfMembersDerivesItsSharedKey) {
  const auto derive_key = [](uint32_t own_asn, uint32_t peer_asn) {
    return derive_shared_key(make_test_key({own_asn}), make_test_key({peer_asn}).public_key)
        .value();
  };
  EXPECT_EQ(derive_key(1, 2), derive_key(2, 1));
  EXPECT_NE(derive_key(1, 2), derive_key(1, 3));
  EXPECT_NE(derive_key(1, 2), derive_key(3, 2));
  EXPECT_FALSE(derive_shared_key(make_test_key({1}), PublicKey{}));
}

}  // namespace
}  // namespace bifrost
