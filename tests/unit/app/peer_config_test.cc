#include "app/peer_config.h"

#include <gmock/gmock.h>

#include "app/ixf_export.h"
#include "common/files.h"
#include "common/recent_warnings.h"
#include "tests/support/temporary_directory.h"

namespace bifrost {
namespace {

constexpr std::string_view kIxfCorpus = "tests/fuzz/app/ixf_export_corpus";

Result<PeerTable> parse_peer_settings(const std::string& text,
                                      LinkKind kind = wire::LINK_KIND_IXP) {
  BIFROST_ASSIGN(const TomlTable link, parse_toml(text, fmt::format("{}/link.toml", kIxfCorpus)));
  const auto table = read_peer_table(link, kind, Asn{64512});
  BIFROST_TRY(link.finish());
  return table ? *table : PeerTable{};
}

std::vector<std::string> list_ixp_peers(const std::map<MacAddress, PeerName>& peers) {
  std::vector<std::string> lines;
  lines.reserve(peers.size());
  for (const auto& [mac, name] : peers) {
    lines.push_back(fmt::format("{:02x} {} {}", mac.back(), name.asn, name.description));
  }
  return lines;
}

TEST(PeerConfigTest, OwnEntriesReplaceThoseOfTheExport) {
  const PeerTable table = parse_peer_settings(R"(
      ixf_file = "participants.json"
      peers = [{asn = "as65040", macs = "02-00-5E-00-00-11", description = "Moved"}])")
                              .value();
  EXPECT_THAT(list_ixp_peers(table.ixp_peers),
              testing::ElementsAre("10 AS65010 Réseau Exemple", "11 AS65040 Moved", "20 AS65020 "));
}

TEST(PeerConfigTest, ErrorsNameTheLineAndCause) {
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"peers = [{asn = 1, macs = ['02:00']}]", "is not a MAC address"},
           {"peers = [{asn = 1}]", "macs"},
           {"peers = [{asn = 1, macs = '020000000001'}, {asn = 2, macs = '0200.0000.0001'}]",
            "02:00:00:00:00:01 is listed for AS1 too"},
           {"ixf_file = 'absent.json'", "absent.json"},
           {"ixf_file = '../ixf_export_fuzz.cc'", "not JSON in UTF-8: parse error at line 1"},
           {"peer_asn = 1", "names its peers in peers or ixf_file"}}) {
    EXPECT_THAT(parse_peer_settings(text).error().message,
                testing::AllOf(testing::HasSubstr("link.toml:1"), testing::HasSubstr(cause)));
  }
}

TEST(PeerConfigTest, OtherEdgeLinksHaveOnePeer) {
  const auto parse_external = [](const std::string& text) {
    return parse_peer_settings(text, wire::LINK_KIND_EXTERNAL);
  };
  EXPECT_EQ(parse_external("peer_asn = 65010\ndescription = \"Transit\\u001b\"").value().sole_peer,
            (PeerName{{65010}, "Transit "}));
  EXPECT_EQ(parse_external("").value().sole_peer, std::nullopt);
  EXPECT_FALSE(parse_external("peer_asn = 64512"));
  EXPECT_FALSE(parse_external("ixf_file = 'participants.json'"));
  EXPECT_FALSE(parse_peer_settings("description = 'x'", wire::LINK_KIND_MEMBER));
}

TEST(IxfExportTest, AcceptsAByteOrderMarkAndCrlf) {
  const std::string text = read_file(fmt::format("{}/participants.json", kIxfCorpus)).value();
  std::string saved = "\xef\xbb\xbf";
  for (const char symbol : text) saved += symbol == '\n' ? "\r\n" : std::string(1, symbol);
  EXPECT_EQ(parse_ixf_export(saved).value(), parse_ixf_export(text).value());
}

TEST(IxfExportTest, RejectsWhatWouldNameNoPeerOrAWrongOne) {
  const std::string connections =
      R"("connection_list": [{"vlan_list": [{"mac_address": "02:00:00:00:00:01"}]}])";
  for (const auto& [text, cause] : std::map<std::string, std::string>{
           {"{}", "no member_list"},
           {std::string(1 << 20, '['), "not JSON"},
           {R"({"member_list": [{"asnum": 1}]})", "no member has mac_addresses"},
           {R"({"member_list": [{)" + connections + "}]}", "member_list[0]: asnum"},
           {R"({"member_list": [{"asnum": 1.10, )" + connections + "}]}",
            "member_list[0]: asnum"}}) {
    EXPECT_THAT(parse_ixf_export(text).error().message, testing::HasSubstr(cause));
  }
}

std::string format_ixf_member(const char* asn, int mac) {
  return fmt::format(
      R"({{"asnum": {}, "connection_list": [{{"vlan_list": [{{"mac_address": "0200000000{:02}"}}]}}]}})",
      asn, mac);
}

TEST(IxfExportTest, SkipsAMemberWithoutAnAsnAndOtherFields) {
  const std::string text = fmt::format(
      R"({{"ixp_list": [{}], "member_list": [{}, 7, [{}], {}, {}, {}], "later": {{"a": [1]}}}})",
      format_ixf_member("9", 9), format_ixf_member("0", 1), format_ixf_member("8", 8),
      format_ixf_member("null", 2), format_ixf_member("5", 2), format_ixf_member("3", 3));
  EXPECT_THAT(list_ixp_peers(parse_ixf_export(text).value()), testing::ElementsAre("03 AS3 "));
}

TEST(IxfExportTest, BoundsTheValuesOfOneMember) {
  const std::string text = fmt::format(R"({{"member_list": [{{"a": [{}]}}]}})",
                                       fmt::join(std::vector<int>(100'000), ","));
  EXPECT_THAT(parse_ixf_export(text).error().message, testing::HasSubstr("over 100000 values"));
}

TEST(IxfFileCacheTest, FaultyFileIsAWarningAndKeepsTheEarlierNames) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "ixf.json";
  IxfFileCache cache;
  const auto expect_peers = [&](const std::vector<std::string>& expected, bool has_warning) {
    EXPECT_EQ(list_ixp_peers(cache.read_peers(path)), expected);
    cache.report_errors();
    EXPECT_THAT(list_recent_warnings(),
                testing::Contains(testing::HasSubstr("ixf.json")).Times(has_warning ? 1 : 0));
  };
  expect_peers({}, true);
  const std::string text = R"({"member_list": [)" + format_ixf_member("3", 3) + "]}";
  for (const size_t size : {text.size(), text.size() - 1, text.size()}) {
    ASSERT_TRUE(write_file_atomically(path, text.substr(0, size)));
    expect_peers({"03 AS3 "}, size < text.size());
  }
}

TEST(PeerDescriptionTest, IsCutBetweenCharactersAndHasNoControls) {
  EXPECT_EQ(sanitize_peer_description("a\n\u009bb"), "a  b");
  const std::string start(kMaxPeerDescriptionSize - 1, 'a');
  EXPECT_EQ(sanitize_peer_description(start + "é"), start);
}

}  // namespace
}  // namespace bifrost
