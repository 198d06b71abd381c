#include "probe/prefix_index.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

// Few distinct byte values, so that prefixes often nest.
IpAddress generate_address() {
  IpAddress address{.is_ipv6 = *rc::gen::arbitrary<bool>()};
  for (size_t index = 0; index < address.get_bytes().size(); ++index) {
    address.bytes[index] = *rc::gen::element(0x01, 0xff);
  }
  return address;
}

TEST(PrefixIndex, FindsThePrefixesThatALinearSearchFinds) {
  EXPECT_TRUE(rc::check([] {
    std::vector<Prefix> prefixes(*rc::gen::inRange(0, 50));
    for (Prefix& prefix : prefixes) {
      const IpAddress address = generate_address();
      prefix = make_prefix(address, *rc::gen::inRange(8, address.get_bit_count() + 1));
    }
    const IpAddress address = generate_address();
    std::vector<uint32_t> expected;
    for (uint32_t index = 0; index < prefixes.size(); ++index) {
      if (prefixes[index].contains(address)) expected.push_back(index);
    }
    const PrefixIndex index(prefixes);
    const DigestInput input = build_digest_input({.source = address, .destination = address});
    RC_ASSERT(std::ranges::equal(index.find_prefixes(get_destination_key(input)), expected));
    RC_ASSERT(index.contains(get_destination_key(input)) == !expected.empty());
    RC_ASSERT(expected.empty() || index.may_contain(input));
  }));
}

}  // namespace
}  // namespace bifrost
