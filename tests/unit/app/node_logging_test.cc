#include "app/node_logging.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "proto/query.pb.h"

namespace bifrost {
namespace {

TEST(NodeLoggingTest, ThrottlesAndFormatsErrorsOfProtocolBuffers) {
  const auto previous_logger = spdlog::default_logger();
  testing::internal::CaptureStderr();
  configure_logging({.log_level = "info", .log_format = "json"});
  for (int index = 0; index < 100; ++index)
    EXPECT_FALSE(wire::Request().ParseFromString("\x1a\x01\xff"));
  const std::string output = testing::internal::GetCapturedStderr();
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(output, testing::StartsWith("{\"time\""));
  EXPECT_LE(std::ranges::count(output, '\n'), 2);
}

}  // namespace
}  // namespace bifrost
