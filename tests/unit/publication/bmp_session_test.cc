#include "publication/bmp_session.h"

#include <gmock/gmock.h>

#include "tests/unit/publication/bmp_encoding.h"
#include "tests/unit/publication/test_prefixes.h"

namespace bifrost {
namespace {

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
  // Negotiates ADD-PATH for IPv4 and IPv6.
  void send_add_path_peer_up(uint8_t flags = kPostPolicy) {
    const std::string open =
        encode_bgp(1, decode_hex("04 0001 005a 01010101 0c 020a 4508 00010103 00020103"));
    send_bytes(encode_bmp(BmpMessageType::kPeerUp, std::string(20, 0) + open + open, 1, flags));
  }
  void expect_prefixes(const std::vector<std::string>& expected) {
    EXPECT_EQ(session_.list_prefixes(), parse_prefixes(expected));
  }

  RouteFilter filter_{.local_asn = {1},
                      .origins = {{1}, {65001}, {4'200'000'000}},
                      .communities = {*parse_community("1:100"), *parse_large_community("1:2:3")}};
  BmpSession session_{filter_};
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

TEST_F(BmpSessionTest, PeersWithOneLinkLocalAddressDifferByTheirIdentifiers) {
  const auto send_message = [&](BmpMessageType type, const std::string& payload, char identifier) {
    std::string message = encode_bmp(type, payload, 2, kPostPolicy | 0x80);
    message.replace(16, 2, "\xfe\x80");
    message[39] = identifier;
    send_bytes(message);
  };
  send_message(BmpMessageType::kRouteMonitoring, encode_update("", kPathFrom65001, "180a0001"), 1);
  send_message(BmpMessageType::kRouteMonitoring, encode_update("", kPathFrom65001, "180a0002"), 2);
  // FRR sends a Peer Down with the identifier 0 before each Peer Up.
  for (const char identifier : {0, 1}) send_message(BmpMessageType::kPeerDown, "\x04", identifier);
  expect_prefixes({"10.0.2.0/24"});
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

TEST_F(BmpSessionTest, TransferIncludesEveryUpdateUpToItsFamilysEndOfRib) {
  const auto is_transferred = [&](const std::string& update, uint8_t peer, uint8_t flags) {
    const uint64_t count = session_.get_counters().transfer_update_count;
    send_update(update, peer, flags);
    return session_.get_counters().transfer_update_count > count;
  };
  const std::string transit_route = encode_update("", kPathFrom65002, "180a0001");
  const std::string ipv6_withdrawal = encode_update("", "800f0a 000201 3020010db80001", "");
  EXPECT_TRUE(is_transferred(transit_route, 1, kPostPolicy));
  EXPECT_TRUE(is_transferred(encode_update("", "", ""), 1, kPostPolicy));
  EXPECT_FALSE(is_transferred(transit_route, 1, kPostPolicy));
  EXPECT_TRUE(is_transferred(transit_route, 1, 0));
  EXPECT_TRUE(is_transferred(transit_route, 2, kPostPolicy));
  EXPECT_TRUE(is_transferred(ipv6_withdrawal, 1, kPostPolicy));
  EXPECT_TRUE(is_transferred(encode_update("", "800f03 000201", ""), 1, kPostPolicy));
  EXPECT_FALSE(is_transferred(ipv6_withdrawal, 1, kPostPolicy));
  session_.finish_transfer();
  EXPECT_FALSE(is_transferred(transit_route, 2, kPostPolicy));
}

TEST_F(BmpSessionTest, PartialTableWithdrawsNoPrefixThatAnotherPeerMayStillAnnounce) {
  send_update(encode_update("", kPathFrom65001, "180a0001 180a0002 180a0003 180a0004"), 1);
  send_update(encode_update("", kPathFrom65001, "180a0004"), 2);
  send_update(encode_update("180a0001", "", ""), 1);
  EXPECT_THAT(session_.list_withdrawn_prefixes(), testing::IsEmpty());
  send_update(encode_update("", "", ""), 2);
  send_update(encode_update("180a0002", "", ""), 1);
  send_bytes(encode_bmp(BmpMessageType::kPeerDown, "\x04", 1));
  EXPECT_EQ(session_.list_withdrawn_prefixes(), parse_prefixes({"10.0.2.0/24", "10.0.3.0/24"}));
  send_update(encode_update("", kPathFrom65001, "180a0002"), 2);
  EXPECT_EQ(session_.list_withdrawn_prefixes(), parse_prefixes({"10.0.3.0/24"}));
}

TEST_F(BmpSessionTest, ReadsAmbiguousPrefixesOfARouterThatOmitsPathIdentifiers) {
  send_add_path_peer_up();
  // The first of these precede any UPDATE that is valid in only one format.
  for (const char* nlri : {"190a000200", "180a0003 180a0004", "180a0001", "190a000500"})
    send_update(encode_update("", kPathFrom65001, nlri));
  send_update(encode_update(
      "", kPathFrom65001 + "900e001c 000201 10 20010db8000000000000000000000001 00 303fff0210abcd",
      ""));
  send_update(encode_update("190a000500", "", ""));
  expect_prefixes(
      {"10.0.1.0/24", "10.0.2.0/25", "10.0.3.0/24", "10.0.4.0/24", "3fff:210:abcd::/48"});
}

TEST_F(BmpSessionTest, ReadsAmbiguousPrefixesOfARouterThatSendsPathIdentifiers) {
  send_add_path_peer_up();
  for (const char* nlri : {"0a000001 180a0001", "00000001 180a0002", "180a0003 180a0004"})
    send_update(encode_update("", kPathFrom65001, nlri));
  send_update(encode_update("", kPathFrom65001, "00000001 00 00"));  // Truncated.
  expect_prefixes({"10.0.1.0/24", "10.0.2.0/24", "10.0.4.0/24"});
  EXPECT_EQ(session_.get_counters().malformed_count, 1);
}

TEST_F(BmpSessionTest, IgnoresTheOutboundFlagOfPeerUpAndPeerDown) {
  send_add_path_peer_up(0x10);
  send_update(encode_update("", kPathFrom65001, "00000001 180a0001"));
  expect_prefixes({"10.0.1.0/24"});
  send_bytes(encode_bmp(BmpMessageType::kPeerDown, "\x04", 1, 0x10));
  expect_prefixes({});
}

}  // namespace
}  // namespace bifrost
