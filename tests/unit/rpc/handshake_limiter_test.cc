#include "rpc/handshake_limiter.h"

#include <gtest/gtest.h>

#include "rpc/host_resolver.h"

namespace bifrost {
namespace {

class HandshakeLimiterTest : public testing::Test {
 protected:
  // Makes 10,000 attempts. A "{}" in `host_pattern` is the attempt's number.
  int count_admitted(std::string_view host_pattern) {
    int admitted_count = 0;
    for (int attempt = 0; attempt < 10'000; ++attempt) {
      admitted_count +=
          limiter_.admit_handshake(fmt::format(fmt::runtime(host_pattern), attempt), now_) ? 1 : 0;
    }
    return admitted_count;
  }

  TimePoint now_{1h};
  HandshakeLimiter limiter_{now_};
};

TEST_F(HandshakeLimiterTest, OneSourceDoesNotExcludeAnother) {
  EXPECT_EQ(count_admitted("::ffff:192.0.2.1"), HandshakeLimiter::kSourceBurst);
  EXPECT_TRUE(limiter_.admit_handshake("::ffff:192.0.2.2", now_));
  now_ += 1s;
  EXPECT_EQ(count_admitted("192.0.2.1"), HandshakeLimiter::kSourceRatePerSecond);
  EXPECT_EQ(count_admitted("2001:db8::{}"), HandshakeLimiter::kSourceBurst);
}

TEST_F(HandshakeLimiterTest, ManySourcesShareOneBudgetAndDoNotExcludeAPeer) {
  limiter_.set_peer_hosts({"192.0.2.1"});
  EXPECT_EQ(count_admitted("2001:db8:{}::1"), HandshakeLimiter::kTotalBurst);
  now_ += 1s;
  EXPECT_EQ(count_admitted("2001:db8:{}::1"), HandshakeLimiter::kTotalRatePerSecond);
  EXPECT_EQ(count_admitted("192.0.2.1"), HandshakeLimiter::kSourceBurst);
}

TEST_F(HandshakeLimiterTest, ManySourcesDoNotExcludeAPeerWithAHostName) {
  AsioLoop loop;
  HostResolver resolver(loop, [&](const std::vector<std::string>& addresses) {
    limiter_.set_peer_hosts(addresses);
    if (addresses.size() > 1) loop.stop();
  });
  resolver.set_hosts({"192.0.2.1", "localhost"});
  const Timer timeout = loop.schedule(30s, [&] { loop.stop(); });
  loop.run();
  count_admitted("2001:db8:{}::1");
  EXPECT_TRUE(limiter_.admit_handshake("127.0.0.1", now_));
  EXPECT_TRUE(limiter_.admit_handshake("192.0.2.1", now_));
  EXPECT_FALSE(limiter_.admit_handshake("192.0.2.2", now_));
}

}  // namespace
}  // namespace bifrost
