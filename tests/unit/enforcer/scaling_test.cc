// Orders for many incidents at once, and the disk writes of many closes.
#include "tests/unit/enforcer/member_fixture.h"

namespace bifrost {
namespace {

class ScalingTest : public MemberFixture {
 protected:
  ScalingTest() { start_member(); }

  wire::Order make_incident_order(int index, int sample_count = 100) {
    incident_id_ = fmt::format("incident-{}", index);
    return make_order(fmt::format("198.18.0.{}", index), sample_count);
  }
};

TEST_F(ScalingTest, OneOrderRenewsSeveralIncidentsIndependently) {
  for (int index = 1; index <= 3; ++index) place_order(make_incident_order(index));
  loop_.run_for(40s);
  wire::Order batch = make_incident_order(1, 0);
  (*batch.add_further_orders() = make_incident_order(2, 0)).set_incident_id("not a name");
  *batch.add_further_orders() = make_incident_order(3, 0);
  *batch.add_further_orders() = make_incident_order(4, 0);

  const wire::OrderAnswer answer = send_order(batch).order();
  ASSERT_EQ(answer.further_answers_size(), 3);
  EXPECT_EQ(answer.leases(0).state(), wire::LEASE_STATE_ACTIVE);
  EXPECT_EQ(answer.further_answers(0).leases_size(), 0);
  EXPECT_EQ(answer.further_answers(1).leases(0).incident_id(), "incident-3");
  EXPECT_EQ(answer.further_answers(2).leases(0).refusal(), wire::REFUSAL_INSUFFICIENT_EVIDENCE);
  loop_.run_for(30s);
  EXPECT_EQ(count_rules(), 2);
  loop_.run_for(31s);
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ScalingTest, NestedOrOversizedBatchIsRefused) {
  wire::Order nested = make_order();
  *nested.add_further_orders()->add_further_orders() = make_order();
  EXPECT_EQ(send_order(nested).refusal(), "further_orders are nested");
  wire::Order oversized = make_order();
  for (int index = 0; index <= kMaxOrderEntryCount; ++index) oversized.add_further_orders();
  EXPECT_EQ(send_order(oversized).refusal(), "further_orders have over 1024 entries");
  EXPECT_EQ(count_rules(), 0);
}

TEST_F(ScalingTest, CloseWritesAConstantNumberOfRecords) {
  constexpr int kIncidentCount = 200;
  for (int index = 1; index <= kIncidentCount; ++index) {
    ASSERT_EQ(place_order(make_incident_order(index)).state(), wire::LEASE_STATE_ACTIVE);
    send_order(make_close());
    loop_.run_for(1s);
  }
  EXPECT_LE(written_decision_count_, 2 * kIncidentCount);
  EXPECT_LE(written_counter_count_, 4 * kIncidentCount);
  EXPECT_EQ(stored_decisions_->decisions_size(), kIncidentCount);
  EXPECT_EQ(stored_counters_.counters_size(), kIncidentCount);
}

TEST_F(ScalingTest, CloseThatAFullDiskHasMissedIsStoredLater) {
  place_order(make_incident_order(1));
  is_enforcer_disk_full_ = true;
  send_order(make_close());
  loop_.run_for(3s);
  is_enforcer_disk_full_ = false;
  place_order(make_incident_order(2));
  send_order(make_close());
  loop_.run_for(3s);
  EXPECT_EQ(stored_decisions_->decisions_size(), 2);
}

}  // namespace
}  // namespace bifrost
