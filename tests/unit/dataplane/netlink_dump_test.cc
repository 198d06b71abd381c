#include "xdp/netlink_dump.h"

#include <gmock/gmock.h>
#include <linux/netlink.h>

namespace bifrost {
namespace {

std::string build_netlink_message(uint16_t type, int payload, uint16_t flags = 0) {
  const struct {
    nlmsghdr header;
    int payload;
  } message{{sizeof(message), type, flags}, payload};
  return {reinterpret_cast<const char*>(&message), sizeof(message)};
}

class NetlinkDumpTest : public testing::Test {
 protected:
  // The dump has two objects, and then `end` in a second datagram.
  Result<> read_dump(const std::string& end) {
    const std::string object = build_netlink_message(NLMSG_MIN_TYPE, 0);
    const std::array datagrams = {object + object, end};
    size_t index = 0;
    return read_netlink_dump([&]() -> Result<std::string_view> { return datagrams.at(index++); },
                             [&](const nlmsghdr*) { ++object_count_; });
  }

  int object_count_ = 0;
};

TEST_F(NetlinkDumpTest, DeliversAWholeDump) {
  EXPECT_TRUE(read_dump(build_netlink_message(NLMSG_DONE, 0)));
  EXPECT_EQ(object_count_, 2);
}

TEST_F(NetlinkDumpTest, ErrorInTheLastMessageFailsTheDump) {
  EXPECT_FALSE(read_dump(build_netlink_message(NLMSG_DONE, -EMSGSIZE)));
  EXPECT_FALSE(read_dump(build_netlink_message(NLMSG_ERROR, -ENOENT)));
  EXPECT_EQ(object_count_, 0);
}

TEST_F(NetlinkDumpTest, InterruptedDumpDeliversNothing) {
  const Result<> result = read_dump(build_netlink_message(NLMSG_DONE, 0, NLM_F_DUMP_INTR));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kBusy);
  EXPECT_EQ(object_count_, 0);
}

}  // namespace
}  // namespace bifrost
