#include "api/versions.h"

#include <gmock/gmock.h>

#include "tests/support/memory_register_store.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

class RequestVersionTest : public testing::Test {
 protected:
  Result<std::optional<Version>> read_version(const std::string& if_match, Duration delay = 0s) {
    return read_request_version(
        registers_, loop_,
        {.reply = ApiReply(nullptr), .arrival_time = loop_.now() - delay, .if_match = if_match});
  }

  SimulatedLoop loop_;
  MemoryRegisterStore registers_{loop_};
};

TEST_F(RequestVersionTest, EntityTagFixesVersionWhateverTheDelay) {
  const Version version = registers_.create_version();
  const std::string tag = format_entity_tag(version);
  loop_.run_for(1h);
  for (const std::string& text : {tag, "W/" + tag, tag.substr(1, tag.size() - 2)}) {
    for (const Duration delay : {0s, 60s}) EXPECT_EQ(read_version(text, delay).value(), version);
  }
}

TEST_F(RequestVersionTest, RejectsMalformedAndFutureEntityTags) {
  const Version future{registers_.create_version().time_us + 60'000'000};
  for (const std::string& text : std::vector<std::string>{
           "\"", "\"12\"", "\"-1\"", "\"0-1\"", "\"1-2\", \"3-4\"", format_entity_tag(future)}) {
    EXPECT_FALSE(read_version(text)) << text;
  }
}

TEST_F(RequestVersionTest, RequestWithoutEntityTagIsDatedOnlyIfItHasWaited) {
  const Version arrival_version = registers_.create_version();
  loop_.run_for(5s);
  for (const char* text : {"", "*"}) {
    EXPECT_EQ(read_version(text, 1s).value(), std::nullopt);
    EXPECT_EQ(read_version(text, 5s)->value().time_us, arrival_version.time_us);
  }
}

}  // namespace
}  // namespace bifrost
