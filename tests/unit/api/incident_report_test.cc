#include "api/incident_report.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "api/path_diagram.h"
#include "api/resources.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Json make_link(uint32_t asn, const std::string& name, const std::string& direction,
               uint32_t peer_asn = 0, int match_count = 1) {
  return {{"asn", asn},
          {"link", name},
          {"direction", direction},
          {"kind", peer_asn ? "member" : "external"},
          {"peer_asn", peer_asn},
          {"match_count", match_count}};
}

std::vector<std::string> draw_tree(const std::vector<Json>& links) {
  return draw_path_tree(links, {[](uint32_t asn) { return fmt::format("AS{}", asn); },
                                [](const Json& link) { return link.at("match_count").dump(); }});
}

TEST(PathTreeTest, ExpandsEachMemberOnceWithLargestBranchFirst) {
  EXPECT_THAT(draw_tree({make_link(1, "victim", "out", 0, 9), make_link(1, "a-b", "in", 2, 3),
                         make_link(2, "a-b", "out", 1, 3), make_link(3, "a-c", "out", 1, 6),
                         make_link(2, "b-c", "in", 3, 3), make_link(3, "edge", "in", 0, 9)}),
              ElementsAre("AS1, out on victim (9)",                  //
                          "├─ AS3, via a-c (6)",                     //
                          "│  └─ enters on external link edge (9)",  //
                          "└─ AS2, via a-b (3)",                     //
                          "   └─ AS3, via b-c (3), expanded elsewhere"));
}

TEST(PathTreeTest, ShowsEveryEntryOnceInAnyGraph) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<uint8_t, uint8_t>>& hops) {
    constexpr int kMemberCount = 8;
    std::vector<Json> links;
    for (int asn = 1; asn <= kMemberCount; ++asn) links.push_back(make_link(asn, "edge", "in"));
    for (const auto& [receiver, sender] : hops) {
      links.push_back(
          make_link(1 + receiver % kMemberCount, "hop", "in", 1 + sender % kMemberCount));
    }
    const auto is_entry = [](const std::string& line) { return line.ends_with("edge (1)"); };
    RC_ASSERT(std::ranges::count_if(draw_tree(links), is_entry) == kMemberCount);
  }));
}

TEST(IncidentReportTest, KeepsMembersTextAsText) {
  const Roster roster(1, {{.asn = {1}, .name = "<b>[x](y)|`_a_`\"\\N\n\x1b[2J\xC2\x9B\xFF"}});
  IncidentView view{.id = "i1"};
  wire::IncidentFindings::PathLink& link = *view.findings.add_path();
  link.set_asn(1);
  link.set_kind(wire::LINK_KIND_EXTERNAL);
  const Json incident = convert_incident(view, roster, {1});

  EXPECT_THAT(render_text(describe_incident(incident)), HasSubstr(R"(<b>[x](y)|`_a_`"\N??[2J??)"));
  EXPECT_THAT(render_markdown(describe_incident(incident)),
              HasSubstr(R"(Member: AS1 \<b\>\[x\](y)\|\`\_a\_\`"\\N??\[2J??)"));
  EXPECT_THAT(draw_incident_dot(incident),
              HasSubstr(R"(label="AS1 <b>[x](y)|`_a_`\"\\N??[2J??"])"));
  EXPECT_THAT(serialize_json(incident), HasSubstr(R"(\n\u001b[2J\u009b\ufffd")"));
}

TEST(IncidentReportTest, SectionWithoutATitleHasNoMarkdownHeading) {
  EXPECT_EQ(render_markdown({{.title = "A", .paragraph = "b"}, {.paragraph = "c"}}),
            "# A\n\nb\n\nc\n");
}

TEST(IncidentJsonTest, ShowsVerdictsAndImpliesThoseOfEarlierReleases) {
  IncidentView view;
  view.findings.add_ingress();
  view.findings.add_minor_entries();
  wire::IncidentFindings::Entry& entry = *view.findings.add_undecided_entries();
  entry.set_verdict(wire::VERDICT_UNDECIDED);
  entry.set_reason(wire::VERDICT_REASON_TOO_FEW_LABELS);
  entry.set_suspect_count(3);
  const Json incident = convert_incident(view, Roster(1, {}), {1});

  EXPECT_EQ(incident["ingress"][0]["verdict"], "flood");
  EXPECT_EQ(incident["ingress"][0]["reason"], "unspecified");
  EXPECT_EQ(incident["minor"][0]["verdict"], "undecided");
  EXPECT_EQ(incident["undecided"][0]["reason"], "too_few_labels");
  EXPECT_THAT(incident["undecided"][0]["explanation"].get<std::string>(), HasSubstr("3 suspect"));
}

TEST(IncidentJsonTest, ShowsPatternClassesAndHarmOfLimit) {
  IncidentView view;
  wire::IncidentFindings::Lease& lease = *view.findings.add_limits();
  lease.set_legitimate_loss_fraction(0.5);
  lease.mutable_status()->set_state(wire::LEASE_STATE_ACTIVE);
  wire::Limit& limit = *lease.mutable_status()->mutable_limit();
  limit.mutable_classes()->set_verified_pps(40);
  *limit.mutable_filter() = to_wire(TrafficFilter{.destination = *parse_prefix("198.18.0.1"),
                                                  .vector = wire::VECTOR_TCP_SYN,
                                                  .pattern = {.tcp_window = 512}});
  const auto convert_limit = [&] { return convert_incident_summary(view)["limits"][0]; };

  EXPECT_EQ(convert_limit()["destination"], "198.18.0.1/32");
  EXPECT_EQ(convert_limit()["match"], "tcp_syn to 198.18.0.1/32, window 512");
  EXPECT_EQ(convert_limit()["pattern"], Json({{"tcp_window", 512}}));
  EXPECT_EQ(convert_limit()["classes"]["verified_pps"], 40);
  EXPECT_EQ(convert_limit()["harmful"], true);
  lease.mutable_status()->set_state(wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(convert_limit()["harmful"], false);
}

TEST(IncidentReportTest, SanitizedTextIsValidUtf8WithoutControlCharacters) {
  EXPECT_EQ(sanitize_text("Zürich 東京"), "Zürich 東京");
  EXPECT_TRUE(rc::check([](const std::string& text) {
    const std::string sanitized = sanitize_text(text);
    RC_ASSERT(std::ranges::none_of(sanitized, [](uint8_t byte) { return byte < 0x20; }));
    RC_ASSERT(Json::parse(serialize_json(sanitized)).get<std::string>() == sanitized);
  }));
}

}  // namespace
}  // namespace bifrost
