#include "incident/planning/abandoned_syns.h"

#include "planning_fixture.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

// A limit downstream of kEdge supplies all of its 200 SYNs a second as samples.
class AbandonedSynTest : public PlanningTest {
 protected:
  bool shows_flood(bool is_retransmitted) {
    SampleStream links{SampleSource::kLinks};
    links.found_groups = {{.filter = syns_, .plain_filter = syns_, .uses_handshakes = true}};
    ConfirmedEntry entry{.key = {kEdge}, .groups = std::vector<GroupEvidence>(1)};
    for (uint32_t index = 0; index < 2000; ++index) {
      const uint32_t number = is_retransmitted ? index - index / 200 % 2 * 200 : index;
      entry.groups[0].samples.samples.push_back(
          {build_digest_input({.tcp_sequence = number, .tcp_flags = kTcpFlagSyn}),
           now_ - 10s + 5ms * index});
    }
    set_count({kEdge, syns_}, 200, 40);
    return shows_abandoned_syns(get_input(), links, entry, 0);
  }

  void SetUp() override { stream_.window.add_round(make_round({1}, now_)); }

  const TrafficFilter syns_{kUdp.destination, wire::VECTOR_TCP_SYN};
};

TEST_F(AbandonedSynTest, DroppedSynsAreAFloodUnlessTheyAreRetransmitted) {
  delivered_.pps = 10;
  EXPECT_TRUE(shows_flood(false));
  EXPECT_FALSE(shows_flood(true));
}

TEST_F(AbandonedSynTest, SynsThatReachTheVictimNeedNoRetransmission) {
  delivered_.pps = 200;
  EXPECT_FALSE(shows_flood(false));
  // An earlier rule may pass only each client's second SYN.
  delivered_.pps = 100;
  EXPECT_FALSE(shows_flood(false));
}

TEST_F(AbandonedSynTest, VictimWithoutSamplesShowsNothing) {
  stream_.window = {};
  EXPECT_FALSE(shows_flood(false));
}

TEST_F(AbandonedSynTest, VictimsSamplesCannotShowRetransmissionsOfDroppedSyns) {
  stream_.groups = {{.filter = syns_, .plain_filter = syns_, .uses_handshakes = true}};
  const ConfirmedEntry entry{.key = {kEdge}, .groups = std::vector<GroupEvidence>(1)};
  set_count({kEdge, syns_}, 450, 320);
  delivered_.pps = 44;
  EXPECT_TRUE(hides_retransmissions(get_input(), stream_, entry, 0));
  delivered_.pps = 450;
  EXPECT_FALSE(hides_retransmissions(get_input(), stream_, entry, 0));
}

TEST_F(AbandonedSynTest, TransitInACountIsNotDroppedSyns) {
  stream_.groups = {{.filter = syns_, .plain_filter = syns_, .uses_handshakes = true}};
  ConfirmedEntry entry{.key = {kEdge, EntryKind::kBoundary},
                       .traffic = {{.incomplete_count = 1}},
                       .groups = std::vector<GroupEvidence>(1)};
  entry.delivered_pps = delivered_.pps = 44;
  set_count({kEdge, syns_}, 450, 20);
  stream_.found.own_fractions[{kEdge, syns_}] = 0.1;
  EXPECT_FALSE(hides_retransmissions(get_input(), stream_, entry, 0));
  stream_.found.own_fractions[{kEdge, syns_}] = 1;
  EXPECT_TRUE(hides_retransmissions(get_input(), stream_, entry, 0));
}

TEST_F(AbandonedSynTest, OnlyConcurrentCompletionsCountBehindAnOutboundRule) {
  stream_.groups = {{.filter = syns_, .plain_filter = syns_, .uses_handshakes = true}};
  const ConfirmedEntry entry{.key = {kEdge},
                             .traffic = {{.complete_count = 100, .incomplete_count = 20}},
                             .groups = {{.failures = {.complete_count = 3}}}};
  set_count({kEdge, syns_}, 230, 60);
  EXPECT_EQ(count_concurrent_completions(get_input(), stream_, entry, 0), 100);
  add_lease({{kMember, LinkId{"victim"}, wire::DIRECTION_OUT}, syns_}, 10);
  EXPECT_EQ(count_concurrent_completions(get_input(), stream_, entry, 0), 4);
  set_count({kEdge, syns_}, 50, 60);
  EXPECT_EQ(count_concurrent_completions(get_input(), stream_, entry, 0), 100);
}

TEST_F(AbandonedSynTest, FewerFailuresShowAFloodBehindAnotherIncidentsRule) {
  LinkTraffic traffic{.complete_count = 300,
                      .incomplete_count = 50,
                      .offered_pps = 1500,
                      .ceiling_pps = 120,
                      .has_final_handshakes = true};
  const auto is_flood = [&] {
    return fails_behind_other_rule(get_input(), kEdge, {.filter = syns_}, traffic);
  };
  EXPECT_FALSE(is_flood());
  wire::LeaseStatus& lease = *report_.add_leases();
  lease.set_state(wire::LEASE_STATE_ACTIVE);
  lease.mutable_limit()->set_link(kEdge.id.value);
  *lease.mutable_limit()->mutable_filter() = to_wire(syns_);
  EXPECT_TRUE(is_flood());
  traffic.incomplete_count = 30;
  EXPECT_FALSE(is_flood());
  traffic.incomplete_count = 50;
  traffic.offered_pps = 110;
  EXPECT_FALSE(is_flood());
}

}  // namespace
}  // namespace bifrost
