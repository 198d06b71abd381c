// The order that travels with a query, at the IXP port d-edge.
#include "common/peer_table.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class IxpOrderTest : public IncidentTest {
 protected:
  static constexpr MacAddress kMemberMac = {2, 1, 0, 0, 0, 1};
  static constexpr MacAddress kNonMemberMac = {2, 1, 0, 0, 0, 2};
  static constexpr MacAddress kUnlistedMac = {2, 1, 0, 0, 0, 3};

  IxpOrderTest() {
    ixp_ends_ = {"c-edge2@c", "d-edge@d"};
    edit_links_ = [](char member, std::vector<Link>& links) {
      if (member != 'd') return;
      links.front().peer_table = std::make_shared<PeerTable>(
          PeerTable{.ixp_peers = {{kMemberMac, {get_asn('c')}}, {kNonMemberMac, {Asn{65010}}}}});
    };
    add_clients(kFromCViaD, 50).source_mac = kMemberMac;
    start_alliance();
  }

  const CounterWatcher requested_limits_{"requested_limits_total"};
};

TEST_F(IxpOrderTest, QueryLimitsANonMember) {
  add_flow(kFromD, 3000).source_mac = kNonMemberMac;
  open_incident();
  run_for(1s);
  EXPECT_EQ(requested_limits_.get_increase(), 1);
  expect_limits_throughout({"d-edge"}, 20s);
  EXPECT_EQ(get_rule("d-edge").source_macs, std::vector{kNonMemberMac});
}

TEST_F(IxpOrderTest, PeerWithoutAnAsnWaitsForTheRequester) {
  add_flow(kFromD, 3000).source_mac = kUnlistedMac;
  open_incident();
  run_for(1s);
  EXPECT_EQ(requested_limits_.get_increase(), 0);
  EXPECT_EQ(get_rule("d-edge").source_macs, std::vector{kUnlistedMac});
}

TEST_F(IxpOrderTest, MembersFloodIsLimitedOnlyAtItsEntry) {
  add_flow(kFromCViaD, 3000).source_mac = kMemberMac;
  open_incident();
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 10s);
  EXPECT_EQ(requested_limits_.get_increase(), 1);
}

TEST_F(IxpOrderTest, PortWithBothFloodsWaitsForTheRequester) {
  add_flow(kFromCViaD, 3000).source_mac = kMemberMac;
  add_flow(kFromD, 3000).source_mac = kNonMemberMac;
  open_incident();
  run_for(200ms);
  EXPECT_EQ(requested_limits_.get_increase(), 1);
}

}  // namespace
}  // namespace bifrost
