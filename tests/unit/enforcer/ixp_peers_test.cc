// Leases on an IXP port, which limit only the peers that flood. Each order passes 500 pps.
#include <gmock/gmock.h>

#include "common/peer_table.h"
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class IxpPeersTest : public MemberFixture {
 protected:
  struct PeerTraffic {
    uint64_t mac = 0;
    double pps = 0;
    double normal_pps = 0;
  };
  using Macs = std::vector<uint64_t>;

  IxpPeersTest() {
    probes_.links[0].kind = wire::LINK_KIND_IXP;
    probes_.links[0].peer_table = std::make_shared<PeerTable>(
        PeerTable{.ixp_peers = {{decode_mac_address(1), {{65010}, "Example"}}}});
  }

  void set_traffic(const std::vector<PeerTraffic>& peers, Duration duration = 1s) {
    probes_.peer_rates.clear();
    for (const PeerTraffic& peer : peers) {
      wire::PeerRate& rate = probes_.peer_rates.emplace_back();
      rate.set_mac(peer.mac);
      rate.set_pps(peer.pps);
      rate.set_normal_pps(peer.normal_pps);
    }
    loop_.run_for(duration);
  }

  wire::LeaseStatus limit_traffic(const std::vector<PeerTraffic>& peers) {
    start_member();
    set_traffic(peers);
    return place_order(make_order());
  }

  Macs list_limited_macs() {
    Macs macs;
    std::ranges::transform(get_only_rule().source_macs, std::back_inserter(macs),
                           encode_mac_address);
    return macs;
  }
};

TEST_F(IxpPeersTest, FirstRuleSparesThePeersThatDoNotFlood) {
  const wire::LeaseStatus answer = limit_traffic({{1, 3000, 50}, {2, 900}, {3, 250, 200}});
  EXPECT_EQ(list_limited_macs(), (Macs{1, 2}));
  EXPECT_EQ(get_only_rule().rate.pps, 250) << "the port passes the ordered rate in all";
  loop_.run_for(6s);
  EXPECT_EQ(router_.set_count, 1);
  for (const wire::LeaseStatus& status : {answer, get_report().leases(0)}) {
    EXPECT_EQ(status.state(), wire::LEASE_STATE_ACTIVE);
    EXPECT_EQ(status.limit().rate_pps(), 500);
    EXPECT_FALSE(status.has_peer_scope() || status.covers_whole_port());
    ASSERT_EQ(status.peers_size(), 2);
    EXPECT_EQ(status.peers(0).asn(), 65010);
    EXPECT_EQ(status.peers(0).mac(), 0);
    EXPECT_EQ(status.peers(1).mac(), 2);
  }
}

TEST_F(IxpPeersTest, SurgeBesideAFloodIsSpared) {
  limit_traffic({{1, 3000, 50}, {2, 1400, 200}});
  EXPECT_EQ(list_limited_macs(), Macs{1});
  set_traffic({{1, 3000, 50}, {2, 2100, 200}});
  EXPECT_EQ(list_limited_macs(), (Macs{1, 2}));
}

TEST_F(IxpPeersTest, RatesOfTheClassesSpareNoFlood) {
  start_member();
  set_traffic({{1, 3000}, {2, 200, 200}});
  wire::Order order = make_order();
  wire::Limit limit = get_limit(order);
  limit.mutable_classes()->set_retransmitted_pps(5000);
  set_ordered_limit(*order.mutable_limits(0), limit);
  place_order(order);
  EXPECT_EQ(list_limited_macs(), Macs{1});
}

TEST_F(IxpPeersTest, SmallFloodDoesNotShieldALargeOne) {
  limit_traffic({{1, 100}, {2, 1400, 200}});
  EXPECT_EQ(list_limited_macs(), (Macs{1, 2}));
}

TEST_F(IxpPeersTest, RuleFollowsTheFloodAndStaysInAPause) {
  limit_traffic({{1, 3000, 50}, {2, 100, 100}});
  set_traffic({{1, 50, 50}, {2, 100, 100}});
  place_order(make_renewal());
  EXPECT_EQ(list_limited_macs(), Macs{1});
  set_traffic({{1, 50, 50}, {2, 3000, 100}});
  EXPECT_EQ(list_limited_macs(), Macs{2});
}

TEST_F(IxpPeersTest, PeersOutlastRestartsOfTheProbeAndTheEnforcer) {
  limit_traffic({{1, 3000, 50}, {2, 200, 200}});
  loop_.run_for(1s);
  probes_.is_down = true;
  kill_enforcer();
  start_enforcer();
  loop_.run_for(6s);
  EXPECT_EQ(list_limited_macs(), Macs{1});
  EXPECT_EQ(get_report().leases(0).peers(0).asn(), 65010);
  probes_.is_down = false;
  set_traffic({{1, 3000}, {2, 1400}});
  EXPECT_EQ(list_limited_macs(), Macs{1}) << "the probe has lost the normal rates";
}

TEST_F(IxpPeersTest, FloodThatItsRuleHidesFromTheProbeStaysLimited) {
  router_.traits.hidden_drop_directions = {wire::DIRECTION_IN};
  limit_traffic({{1, 3000, 200}, {2, 20, 20}});
  for (int second = 1; second <= 15; ++second) {
    router_.drop_counts[get_only_rule().match] = 5000 * second;
    set_traffic({{1, 250, 200}, {2, second == 1 ? 3000.0 : 250, 20}});
    EXPECT_EQ(list_limited_macs(), (Macs{1, 2})) << second;
  }
}

TEST_F(IxpPeersTest, BackEndWithoutTheFeatureReportsTheWholePort) {
  router_.traits.features = kRevision1RuleFeatures;
  EXPECT_TRUE(limit_traffic({{1, 3000, 50}, {2, 200, 200}}).covers_whole_port());
  loop_.run_for(2s);
  EXPECT_EQ(list_limited_macs(), Macs{});
  EXPECT_EQ(get_only_rule().rate.pps, 500);
  EXPECT_TRUE(get_report().leases(0).peers().empty());
}

TEST_F(IxpPeersTest, FloodThatNoListCoversLimitsTheWholePort) {
  EXPECT_TRUE(limit_traffic({{0, 3000}, {1, 3000}}).covers_whole_port());
  set_traffic({{1, 3000}});
  EXPECT_FALSE(get_report().leases(0).covers_whole_port());
  std::vector<PeerTraffic> peers;
  for (uint64_t mac = 1; mac <= kMaxSourceMacCount + 1; ++mac) peers.push_back({mac, 1000});
  set_traffic(peers);
  EXPECT_EQ(list_limited_macs(), Macs{});
  EXPECT_TRUE(get_report().leases(0).covers_whole_port());
}

}  // namespace
}  // namespace bifrost
