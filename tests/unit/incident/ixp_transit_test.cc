// The packets that one member sends to another over an IXP neither leave nor enter the alliance.
#include <gtest/gtest.h>

#include "common/link_result.h"
#include "incident/planning/current_rates.h"
#include "incident/sampling/detour_exits.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// A member with an unprobed edge link sends a flood to the origin over an IXP.
EvidenceWindow make_ixp_window(bool has_origin_port) {
  const auto round = make_round(make_range(0, 20));
  const auto add_link = [](wire::QueryAnswer& answer, const std::string& name, LinkKind kind,
                           Direction direction) {
    wire::DirectionResult& result = add_edge_link(answer, name);
    result.set_direction(direction);
    add_matches(result, 1, make_range(0, 20));
    set_link_kind({.kind = kind}, *answer.mutable_links()->rbegin());
  };
  wire::QueryAnswer sender;
  sender.set_has_unprobed_edge_links(true);
  add_link(sender, "upstream", wire::LINK_KIND_EXTERNAL, wire::DIRECTION_IN);
  add_link(sender, "port", wire::LINK_KIND_IXP, wire::DIRECTION_OUT);
  wire::QueryAnswer origin;
  add_link(origin, "arrival", has_origin_port ? wire::LINK_KIND_IXP : wire::LINK_KIND_EXTERNAL,
           wire::DIRECTION_IN);
  add_link(origin, "victim", wire::LINK_KIND_CUSTOMER, wire::DIRECTION_OUT);
  round->add_answer(round->get_origin(), origin);
  round->add_answer(Asn{2}, sender);
  EvidenceWindow window;
  window.add_round(round);
  return window;
}

TEST(IxpTransitTest, PortIsAnExitOnlyIfNoMemberReceivesItsPackets) {
  EXPECT_TRUE(find_detour_exits(make_ixp_window(true)).empty());
  EXPECT_EQ(find_detour_exits(make_ixp_window(false)).size(), 1);
}

TEST(IxpTransitTest, OfferedRateOfAPortOmitsTheMembersPackets) {
  for (const bool has_origin_port : {true, false}) {
    SampleStream stream{SampleSource::kVictim};
    stream.window = make_ixp_window(has_origin_port);
    wire::IncidentFindings findings;
    wire::IncidentFindings::Entry& entry = *findings.add_minor_entries();
    entry.set_asn(1);
    entry.set_link("arrival");
    entry.set_offered_pps(3000);
    add_current_rates({TrafficFilter(), LinkCounts(), LeaseSet(), stream, Measurement()}, findings);
    EXPECT_EQ(entry.offered_pps(), has_origin_port ? 0 : 3000);
  }
}

}  // namespace
}  // namespace bifrost
