#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class DropLedgerTest : public MemberFixture {
 protected:
  void set_router_count(uint64_t count) {
    router_.get_rules().begin()->second.dropped_packet_count = count;
  }

  wire::LeaseStatus get_lease() { return fetch_leases().first.at(0); }

  // Returns the count in the latest audit record of either replica.
  uint64_t get_audited_count() {
    loop_.run_for(20s);
    uint64_t count = 0;
    for (Replica& replica : replicas_) {
      for (const wire::Event& event : replica.log.events) {
        for (const wire::LeaseStatus& status : event.lease().leases()) {
          count = std::max(count, status.dropped_packet_count());
        }
      }
    }
    return count;
  }
};

TEST_F(DropLedgerTest, CountContinuesWhenALiftedLimitReturns) {
  start_member();
  const wire::LeaseStatus first = place_order(make_order());
  set_router_count(100);
  place_order(make_withdrawal(first));
  loop_.run_for(30min);
  kill_enforcer();
  start_enforcer();
  const wire::LeaseStatus second = place_order(make_order());
  EXPECT_EQ(second.dropped_packet_count(), 100);
  EXPECT_EQ(second.drop_counter_id(), first.drop_counter_id());
  set_router_count(30);
  loop_.run_for(6s);
  EXPECT_EQ(get_lease().dropped_packet_count(), 130);
}

TEST_F(DropLedgerTest, AnotherIncidentStartsAtZero) {
  start_member();
  const wire::LeaseStatus first = place_order(make_order());
  set_router_count(100);
  place_order(make_withdrawal(first));
  incident_id_ = "second";
  EXPECT_NE(place_order(make_order()).drop_counter_id(), first.drop_counter_id());
  set_router_count(30);
  loop_.run_for(6s);
  EXPECT_EQ(get_lease().dropped_packet_count(), 30);
}

TEST_F(DropLedgerTest, CounterIsReadJustBeforeTheRouterDiscardsIt) {
  start_member();
  loop_.run_for(2s);  // The last periodic listing precedes the expiry by that much.
  place_order(make_order());
  set_router_count(100);
  loop_.run_for(get_only_rule().expiry - loop_.now() - 300ms);
  set_router_count(150);
  EXPECT_EQ(get_audited_count(), 150);
}

TEST_F(DropLedgerTest, RuleThatExpiresWithoutItsEnforcerKeepsItsDrops) {
  start_member();
  place_order(make_order());
  set_router_count(100);
  loop_.run_for(6s);
  const RuleMatch match = get_only_rule().match;
  kill_enforcer();
  loop_.run_for(70s);
  router_.unlisted_drop_counts[match] = 900;
  start_enforcer();
  EXPECT_EQ(get_audited_count(), 900);
}

TEST_F(DropLedgerTest, SavedRulesetRevivesNoLiftedLease) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  const Rule saved = get_only_rule();
  place_order(make_withdrawal(lease));
  kill_enforcer();
  start_enforcer();
  send_order(make_close());
  kill_enforcer();
  router_.get_rules()[saved.match] = saved;
  start_enforcer({});
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DropLedgerTest, SavedRulesetRevivesNoWithdrawnLeaseOfAnOpenIncident) {
  start_member();
  const wire::LeaseStatus lease = place_order(make_order());
  const Rule saved = get_only_rule();
  place_order(make_withdrawal(lease));
  loop_.run_for(2s);
  kill_enforcer();
  router_.get_rules()[saved.match] = saved;
  start_enforcer({});
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(DropLedgerTest, OldDiskDoesNotEndALeaseThatHasReturned) {
  start_member();
  place_order(make_withdrawal(place_order(make_order())));
  const wire::StoredDropCounters old_counters = stored_counters_;
  loop_.run_for(2s);
  place_order(make_order());
  kill_enforcer();
  stored_counters_ = old_counters;
  start_enforcer();
  EXPECT_EQ(count_rules(), 1);
}

}  // namespace
}  // namespace bifrost
