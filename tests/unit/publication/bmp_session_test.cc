#include "publication/bmp_session.h"

#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>

#include "dataplane/bgp_communities.h"
#include "tests/unit/publication/test_prefixes.h"

namespace bifrost {
namespace {

constexpr uint8_t kPostPolicy = 0x40;

std::string decode_hex(std::string text) {
  std::erase(text, ' ');
  return boost::algorithm::unhex(text);
}

std::string add_length(const std::string& bytes, size_t length_size) {
  return encode_bgp_integer(bytes.size(), length_size) + bytes;
}

std::string encode_bgp(uint8_t type, const std::string& body) {
  return std::string(16, '\xff') + encode_bgp_integer(19 + body.size(), 2) + char(type) + body;
}

std::string encode_bmp(BmpMessageType type, const std::string& payload, uint8_t peer = 1,
                       uint8_t flags = kPostPolicy, uint8_t peer_type = 0) {
  const std::string body = std::string{char(peer_type), char(flags)} + std::string(23, 0) +
                           char(peer) + std::string(16, 0) + payload;
  return "\x03" + encode_bgp_integer(6 + body.size(), 4) + char(type) + body;
}

// The arguments are hexadecimal.
std::string encode_update(const char* withdrawn, const std::string& attributes, const char* nlri) {
  return encode_bgp(2, add_length(decode_hex(withdrawn), 2) +
                           add_length(decode_hex(attributes), 2) + decode_hex(nlri));
}

const std::string kPathFrom65001 = "40020a 0202 0000fc00 0000fde9";
const std::string kPathFrom65002 = "400206 0201 0000fdea";

class BmpSessionTest : public testing::Test {
 protected:
  // Delivers one byte at a time, as TCP may.
  void send_bytes(const std::string& bytes) {
    std::string buffer;
    for (const char byte : bytes) {
      buffer += byte;
      buffer.erase(0, session_.consume_input(buffer).value());
    }
    ASSERT_EQ(buffer, "");
  }
  void send_update(const std::string& update, uint8_t peer = 1, uint8_t flags = kPostPolicy,
                   uint8_t peer_type = 0) {
    send_bytes(encode_bmp(BmpMessageType::kRouteMonitoring, update, peer, flags, peer_type));
  }
  void expect_prefixes(const std::vector<std::string>& expected) {
    EXPECT_EQ(session_.list_prefixes(), parse_prefixes(expected));
  }

  RouteFilter filter_{.local_asn = {1},
                      .origins = {{1}, {65001}, {4'200'000'000}},
                      .communities = {*parse_community("1:100"), *parse_large_community("1:2:3")}};
  BmpSession session_{filter_, {}};
};

TEST_F(BmpSessionTest, SelectsRoutesByOriginOrCommunity) {
  send_update(encode_update("", kPathFrom65001, "180a0001"));
  send_update(encode_update("", kPathFrom65002, "180a0002"));
  send_update(encode_update("", kPathFrom65002 + "c00808 00010063 00010064", "180a0003"));
  send_update(encode_update("", kPathFrom65002 + "c0200c 00000001 00000002 00000003", "180a0004"));
  send_update(encode_update("", "400200", "180a0005"));
  send_update(encode_update("", "400206 0101 0000fde9", "180a0006"));  // An AS_SET.
  send_update(encode_update("", "400204 0201 5ba0 c01106 0201 fa56ea00", "180a0007"), 1, 0x60);
  send_update(encode_update(
      "", kPathFrom65001 + "900e001c 000201 10 20010db8000000000000000000000001 00 3020010db80001",
      ""));
  expect_prefixes({"10.0.1.0/24", "10.0.3.0/24", "10.0.4.0/24", "10.0.5.0/24", "10.0.7.0/24",
                   "2001:db8:1::/48"});
  EXPECT_EQ(session_.get_counters().malformed_count, 0);
}

TEST_F(BmpSessionTest, IgnoresPrePolicyOutboundAndVrfRoutes) {
  const std::string update = encode_update("", kPathFrom65001, "180a0001");
  send_update(update, 1, 0);
  send_update(update, 1, kPostPolicy | 0x10);
  send_update(update, 1, kPostPolicy, 1);
  expect_prefixes({});
  send_update(update, 0, 0, 3);
  expect_prefixes({"10.0.1.0/24"});
}

TEST_F(BmpSessionTest, PrefixLastsUntilItsLastRouteEnds) {
  for (const uint8_t peer : {1, 2, 3})
    send_update(encode_update("", kPathFrom65001, "180a0001"), peer);
  send_update(encode_update("180a0001", "", ""), 1);
  send_update(encode_update("", kPathFrom65002, "180a0001"), 2);
  expect_prefixes({"10.0.1.0/24"});
  send_bytes(encode_bmp(BmpMessageType::kPeerDown, "\x04", 3, 0));
  expect_prefixes({});
  EXPECT_EQ(session_.get_counters().change_count, 2);
}

TEST_F(BmpSessionTest, ReadsPathIdentifiersThatTheSessionNegotiated) {
  const auto encode_open = [](const char* mode) {
    return encode_bgp(1,
                      decode_hex(std::string("04 0001 005a 01010101 08 0206 4504 000101") + mode));
  };
  send_bytes(encode_bmp(BmpMessageType::kPeerUp,
                        std::string(20, 0) + encode_open("01") + encode_open("02")));
  send_update(encode_update("", kPathFrom65001, "00000001 180a0001 00000002 180a0001"));
  send_update(encode_update("00000001 180a0001", "", ""));
  expect_prefixes({"10.0.1.0/24"});
  send_update(encode_update("00000002 180a0001", "", ""));
  expect_prefixes({});
}

TEST_F(BmpSessionTest, SkipsAMalformedUpdateAndEndsAtAMalformedHeader) {
  send_update(encode_update("", kPathFrom65001, "180a0001 210a00010101"));
  send_update(encode_update("", kPathFrom65001, "180a0002"));
  expect_prefixes({"10.0.2.0/24"});
  EXPECT_EQ(session_.get_counters().malformed_count, 1);
  for (const char* header : {"01 00000006 04", "03 00000005 04", "03 7fffffff 00"})
    EXPECT_FALSE(session_.consume_input(decode_hex(header)));
}

TEST_F(BmpSessionTest, RetainedPrefixLastsOnlyIfTheRouterAnnouncesItAgain) {
  BmpSession session(filter_, parse_prefixes({"10.0.1.0/24", "10.0.2.0/24"}));
  ASSERT_TRUE(session.consume_input(
      encode_bmp(BmpMessageType::kRouteMonitoring, encode_update("", kPathFrom65001, "180a0001"))));
  EXPECT_EQ(session.list_prefixes().size(), 2);
  session.drop_retained_prefixes();
  EXPECT_EQ(session.list_prefixes(), parse_prefixes({"10.0.1.0/24"}));
}

}  // namespace
}  // namespace bifrost
