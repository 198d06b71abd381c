#include "digest/keyed_hash.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <rapidcheck.h>

#include <random>

#include "packet/packet_identity.h"

namespace bifrost {
namespace {

uint64_t compute_reference_hash(const HashKey& key, const DigestInput& input) {
  const std::array<uint8_t, 16> zero_iv{};
  std::array<uint8_t, DigestInput::kIpv6Size> ciphertext{};
  int size = 0;
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit(context, EVP_aes_128_cbc(), key.data(), zero_iv.data());
  EVP_EncryptUpdate(context, ciphertext.data(), &size, input.bytes.data(),
                    static_cast<int>(input.get_size()));
  EVP_CIPHER_CTX_free(context);
  return boost::endian::load_little_u64(&ciphertext[size - 16]);
}

void check_against_reference(HashImplementation implementation) {
  EXPECT_TRUE(rc::check([implementation](const HashKey& key, uint64_t seed) {
    std::mt19937_64 random(seed);
    const uint64_t ipv6_percent = *rc::gen::element(0, 3, 50, 100);
    std::vector<DigestInput> inputs(*rc::gen::inRange(0, 700));
    std::vector<uint64_t> expected;
    for (DigestInput& input : inputs) {
      input.bytes[0] = random() % 100 < ipv6_percent ? 6 : 4;
      for (size_t index = 1; index < input.get_size(); ++index) input.bytes[index] = random();
      if (random() % 2 == 0) input.bytes[DigestInput::kProtocolOffset] = kProtocolTcp;
      const bool is_whole_input = implementation == HashImplementation::kSegmentFormat1;
      expected.push_back(
          compute_reference_hash(key, is_whole_input ? input : get_packet_identity(input)));
    }
    std::vector<uint64_t> actual(inputs.size());
    KeyedHash(key, implementation).hash_inputs(inputs, actual.data());
    RC_ASSERT(actual == expected);
  }));
}

TEST(KeyedHashTest, PortablePathEqualsCbcMac) {
  check_against_reference(HashImplementation::kPortable);
}

TEST(KeyedHashTest, SegmentFormat1CoversWholeInput) {
  check_against_reference(HashImplementation::kSegmentFormat1);
}

TEST(KeyedHashTest, VaesPathEqualsCbcMac) {
  if (detect_hash_implementation() != HashImplementation::kVaes)
    GTEST_SKIP() << "the CPU lacks VAES";
  check_against_reference(HashImplementation::kVaes);
}

}  // namespace
}  // namespace bifrost
