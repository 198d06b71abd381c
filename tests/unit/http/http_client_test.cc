#include <gmock/gmock.h>

#include "tests/support/scripted_http_server.h"

namespace bifrost {
namespace {

TEST(HttpClientTest, FailsOnOversizedTrailer) {
  const std::string prefix =
      "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nX: ";
  EXPECT_FALSE(receive_scripted_response(prefix + std::string(70'000, 'x') + "\r\n\r\n"));
  EXPECT_EQ(receive_scripted_response(prefix + "x\r\n\r\n").value().body, "a");
}

TEST(HttpClientTest, SkipsInterimResponsesAndAcceptsLargeHeaders) {
  const auto response = receive_scripted_response(
      "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 201 OK\r\nX: " + std::string(20'000, 'x') +
      "\r\n\r\nbody");
  EXPECT_EQ(response.value().status, 201);
  EXPECT_EQ(response.value().body, "body");
}

TEST(HttpClientTest, StatusBelow100FailsWithoutATimeout) {
  const auto response = receive_scripted_response("HTTP/1.1 000 Continue\r\n\r\ns");
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnavailable);
}

TEST(HttpClientTest, ReturnsStatusOfTruncatedResponseOnlyIfBodyIsIgnored) {
  const std::string bytes = "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nabc";
  EXPECT_FALSE(receive_scripted_response(bytes));
  EXPECT_EQ(receive_scripted_response(bytes, {.ignores_body = true}).value().status, 200);
}

}  // namespace
}  // namespace bifrost
