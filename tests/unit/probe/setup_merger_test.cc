#include "probe/setup_merger.h"

#include <gtest/gtest.h>

#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

class SetupMergerTest : public testing::Test {
 protected:
  static NodeId get_manager(int index) { return {{1}, Role::kManager, std::to_string(index)}; }

  // Bit N of `view` and of the result stands for 10.N.0.0/16. `view` is also the identifier.
  int send_view(int manager_index, int view, bool is_incomplete = false) {
    wire::ProbeSetup setup;
    setup.set_protected_space_id(view);
    setup.set_is_incomplete(is_incomplete);
    for (int bit = 0; bit < 8; ++bit) {
      if ((view >> bit & 1) == 0) continue;
      *setup.add_protected_prefixes() = *setup.add_own_prefixes() =
          to_wire(parse_prefix(fmt::format("10.{}.0.0/16", bit)).value());
    }
    merged_ = merger_.merge_setup(get_manager(manager_index), setup, managers_);
    EXPECT_EQ(merged_.protected_prefixes_size(), merged_.own_prefixes_size());
    int result = 0;
    for (const wire::Prefix& prefix : merged_.own_prefixes())
      result += 1 << from_wire(prefix)->address.bytes[1];
    return result;
  }

  SetupMerger merger_;
  std::set<NodeId> managers_{get_manager(0), get_manager(1)};
  wire::ProbeSetup merged_;
};

TEST_F(SetupMergerTest, PrefixIsWatchedUntilNoManagerHasIt) {
  send_view(0, 0b011);
  EXPECT_EQ(send_view(1, 0b001), 0b011);
  EXPECT_EQ(merged_.protected_space_id(), 0b011);
  EXPECT_EQ(send_view(1, 0b101), 0b111);
  EXPECT_GT(merged_.protected_space_id(), 0b111);
  EXPECT_EQ(send_view(0, 0b001), 0b101);
  managers_.erase(get_manager(1));
  EXPECT_EQ(send_view(0, 0b001), 0b001);
}

TEST_F(SetupMergerTest, OnlyManagerRemovesNoPrefixWhileItCatchesUp) {
  send_view(0, 0b011);
  EXPECT_EQ(send_view(0, 0b001, true), 0b011);
  EXPECT_EQ(send_view(0, 0b101, true), 0b111);
  EXPECT_EQ(send_view(0, 0b101), 0b101);
  EXPECT_EQ(merged_.protected_space_id(), 0b101);
}

}  // namespace
}  // namespace bifrost
