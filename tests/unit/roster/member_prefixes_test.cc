#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <ctime>

#include "roster/roster.h"

namespace bifrost {
namespace {

Prefix generate_prefix() {
  const IpAddress address{*rc::gen::arbitrary<bool>(), {*rc::gen::arbitrary<uint8_t>()}};
  return make_prefix(address, *rc::gen::inRange(0, 10));
}

TEST(MemberPrefixesTest, AgreesWithLinearScan) {
  EXPECT_TRUE(rc::check([] {
    std::vector<Prefix> prefixes(*rc::gen::inRange(0, 20));
    std::ranges::generate(prefixes, generate_prefix);
    const Roster roster(1, {{.asn = {1}, .prefixes = prefixes}});
    for (int index = 0; index < 50; ++index) {
      const Prefix destination = generate_prefix();
      RC_ASSERT(roster.may_protect({1}, destination) ==
                std::ranges::any_of(
                    prefixes, [&](const Prefix& prefix) { return prefix.contains(destination); }));
    }
  }));
}

// A linear scan makes 4 billion comparisons here.
TEST(MemberPrefixesTest, CheckOfEachPacketDoesNotScanAllPrefixes) {
  std::vector<Prefix> prefixes;
  prefixes.reserve(65'536);
  for (int index = 0; index < 65'536; ++index) {
    prefixes.push_back(make_prefix({false, {10, uint8_t(index / 256), uint8_t(index)}}, 24));
  }
  const Roster roster(1, {{.asn = {1}, .prefixes = prefixes}});
  const std::clock_t start = std::clock();
  for (int index = 0; index < 65'536; ++index)
    ASSERT_TRUE(roster.may_protect({1}, prefixes.back()));
  EXPECT_LT(std::clock() - start, 3 * CLOCKS_PER_SEC);
}

TEST(RosterCatchUpTest, RosterOfTheStartMayLackPrefixesUntilAnotherReplacesIt) {
  const PublishedState state{.is_incomplete = true, .start_version = 1};
  const auto may_lack_prefixes = [&](uint64_t version, const Member& member, Asn asn) {
    return Roster(version, {member}).add_published_state(state).may_lack_prefixes(asn);
  };
  const Member publisher{.asn = {1}, .customer_asns = {{65001}}};
  EXPECT_TRUE(may_lack_prefixes(1, {.asn = {1}}, {1}));
  EXPECT_TRUE(may_lack_prefixes(1, {.asn = {1}}, {2}));
  EXPECT_FALSE(may_lack_prefixes(2, {.asn = {1}}, {1}));
  EXPECT_TRUE(may_lack_prefixes(2, publisher, {1}));
  EXPECT_FALSE(may_lack_prefixes(2, publisher, {2}));
}

}  // namespace
}  // namespace bifrost
