#include "trace/routing.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace bifrost {
namespace {

TEST(RouteTreeTest, NeighborReadsTheRestOfEachPathFromAnyInput) {
  EXPECT_TRUE(rc::check([](const std::vector<uint8_t>& values) {
    constexpr uint32_t kAsnCount = 6;
    wire::Delegation delegation;
    for (const uint8_t value : values) delegation.add_route_asns(value % kAsnCount);
    const RouteTree tree = RouteTree::read_from(delegation, {0});
    for (uint32_t asn = 0; asn < kAsnCount; ++asn) {
      const Asn target{asn};
      const HopPath path = tree.get_path(target);
      RC_ASSERT(path.size() < kAsnCount);
      if (path.empty()) continue;
      RC_ASSERT(tree.get_first_hop(target) == path.front().to);
      tree.write_to(delegation, {&target, 1});
      RC_ASSERT(RouteTree::read_from(delegation, path.front().to).get_path(target) ==
                HopPath(path.begin() + 1, path.end()));
    }
  }));
}

}  // namespace
}  // namespace bifrost
