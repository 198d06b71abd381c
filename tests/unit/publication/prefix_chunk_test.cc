#include "publication/prefix_chunk.h"

#include <gmock/gmock.h>

#include "publication/prefix_authority.h"
#include "tests/unit/publication/test_prefixes.h"

namespace bifrost {
namespace {

using namespace std::string_literals;

TEST(PrefixChunkTest, ChunksRestoreAnyList) {
  for (const size_t count : {0, 1, 2, 100, 20'000}) {
    const std::vector<Prefix> prefixes = generate_prefixes(count, count);
    ChunkList parsed;
    for (const ChunkPointer& chunk : split_into_chunks(prefixes)) {
      parsed.push_back(parse_chunk(chunk->bytes).value());
      EXPECT_EQ(parsed.back()->hash, chunk->hash);
    }
    EXPECT_EQ(join_chunks(parsed), prefixes);
  }
}

TEST(PrefixChunkTest, MalformedChunkIsRefused) {
  ASSERT_TRUE(parse_chunk("\x08\x00\x0a\x10\x01\x01"s));  // 10.0.0.0/8 and 10.1.0.0/16.
  for (const std::string& bytes :
       {""s, "\x08"s, "\x08\x00"s, "\x21\x00\x01\x01\x01\x01\x80"s, "\xc1\x10\x00"s, "\x08\x02"s,
        "\x07\x00\x0b"s, "\x08\x00\x0a\x08\x01"s, "\x08\x00\x0b\x08\x00\x0a"s,
        pack_prefixes(generate_prefixes(kMaxChunkPrefixCount + 1, 1, 32))}) {
    EXPECT_FALSE(parse_chunk(bytes)) << bytes.size();
  }
}

std::vector<PrefixListing> make_listings(const std::vector<Prefix>& prefixes) {
  std::vector<PrefixListing> listings;
  listings.reserve(prefixes.size());
  for (const Prefix& prefix : prefixes) listings.emplace_back(prefix, Asn{1});
  return listings;
}

TEST(PrefixCoverTest, CoverIsBoundedAndContainsEveryPrefix) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const std::vector<Prefix> prefixes = generate_prefixes(1000, seed, seed % 2 == 0 ? 0 : 16);
    const size_t max_count = 1 + 9 * seed;
    const std::vector<Prefix> cover = compute_cover(make_listings(prefixes), max_count);
    EXPECT_LE(cover.size(), 2 * max_count);
    for (const Prefix& prefix : prefixes) ASSERT_NE(find_longest_match(cover, prefix), nullptr);
    EXPECT_EQ(compute_cover(make_listings(prefixes), prefixes.size()), prefixes);
  }
}

TEST(PrefixCoverTest, CoverJoinsOnlyTheClosestPrefixes) {
  const auto prefixes = parse_prefixes({"10.0.0.0/24", "10.0.3.0/24", "192.0.2.0/24"});
  EXPECT_EQ(compute_cover(make_listings(prefixes), 2),
            parse_prefixes({"10.0.0.0/22", "192.0.2.0/24"}));
}

TEST(PrefixValidatorTest, AgreesWithRfc6811OnRandomRoas) {
  std::mt19937_64 random(1);
  const auto draw_prefix = [&] {
    return make_prefix({.bytes = {10, uint8_t(random())}}, 9 + int(random() % 8));
  };
  const Member member{.asn = {1}, .customer_asns = {{2}, {3}}};
  std::map<PrefixBasis, int> counts;
  for (int round = 0; round < 200; ++round) {
    RoaTable table;
    for (uint32_t index = 0; index < 24; ++index) {
      const Prefix prefix = draw_prefix();
      table[{1 + index % 4}].push_back({prefix, prefix.length + int(random() % 4)});
      sort_and_deduplicate(table[{1 + index % 4}]);
    }
    const RoaTable stored = decode_roas(encode_roas(table)).value();
    const PrefixValidator validator(member, round % 2 == 0 ? &table : &stored);
    for (int index = 0; index < 50; ++index) {
      const Prefix prefix = draw_prefix();
      const auto is_valid = [&](uint32_t origin) {
        return std::ranges::any_of(table[{origin}], [&](const Roa& roa) {
          return roa.prefix.contains(prefix) && prefix.length <= roa.max_length;
        });
      };
      PrefixBasis expected =
          is_valid(2) || is_valid(3) ? PrefixBasis::kCustomerRoa : PrefixBasis::kNone;
      if (is_valid(1)) expected = PrefixBasis::kOwnRoa;
      ASSERT_EQ(validator.find_basis(prefix), expected) << to_string(prefix);
      ++counts[expected];
    }
  }
  EXPECT_EQ(counts.size(), 3);
}

}  // namespace
}  // namespace bifrost
