// Member d, which is off the flood's path, reports leases that nobody ordered.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class InventedLeaseTest : public IncidentTest {
 protected:
  void invent_leases(const TrafficFilter& filter, int count, const std::string& detail = "") {
    edit_answers('d', [=, this](wire::QueryAnswer& answer, size_t /*sample_count*/) {
      for (int index = 0; index < count; ++index) {
        wire::LeaseStatus& status = *answer.mutable_enforcement()->add_leases();
        status.set_lease_id("x");
        status.set_incident_id(reuses_id_ ? id_ : fmt::format("{:016x}", loop_.generate_random()));
        status.set_state(wire::LEASE_STATE_ACTIVE);
        status.set_expires_in_ms(120'000);
        status.set_detail(detail);
        status.mutable_limit()->set_link(fmt::format("link{}", index));
        status.mutable_limit()->set_rate_pps(100);
        *status.mutable_limit()->mutable_filter() = to_wire(filter);
      }
    });
  }

  bool reuses_id_ = false;
};

TEST_F(InventedLeaseTest, IdsAreNotStoredAndDelayNoClose) {
  start_alliance();
  const Alert other = make_alert("198.18.9.1");
  invent_leases(other.filter, 1024);
  const std::string other_id = submit_alert(other).value().incident.id;
  run_for(1s);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope&) {
    return sender.asn != get_asn('d');
  });
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});

  const std::string flooded_id = std::exchange(id_, other_id);
  EXPECT_THAT(close_incident().value().incident.merged_ids, testing::IsEmpty());
  id_ = flooded_id;
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(InventedLeaseTest, LongDetailErasesNoFindings) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  reuses_id_ = true;
  invent_leases(make_alert().filter, 1, std::string(300 << 10, 'x'));
  run_for(20s);
  ASSERT_EQ(get_view().findings.limits_size(), 2);
  EXPECT_LT(get_view().findings.ByteSizeLong(), 4096);
  ASSERT_TRUE(close_incident());
  kill_managers('a');
  start_managers('a');
  run_for(1s);
  EXPECT_EQ(get_view().findings.limits_size(), 2);
  EXPECT_GT(get_view().findings.path_size(), 0);
}

}  // namespace
}  // namespace bifrost
