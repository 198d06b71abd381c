#include "api/abuse_report.h"

#include <gmock/gmock.h>

#include "packet/traffic_filter.h"

namespace bifrost {
namespace {

class AbuseReportTest : public testing::Test {
 protected:
  static wire::LeaseStatus make_status(const std::string& id, wire::LeaseState state,
                                       std::optional<uint64_t> drop_count, uint32_t asn = 2) {
    wire::LeaseStatus status;
    status.set_lease_id(id);
    status.set_requester_asn(asn);
    status.set_incident_id("i");
    status.set_state(state);
    status.mutable_limit()->set_link(id);
    *status.mutable_limit()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("198.18.0.1")});
    if (drop_count) status.set_dropped_packet_count(*drop_count);
    return status;
  }

  wire::Event& add_event() { return *events_.emplace(events_.begin()); }
  void add_record(const wire::LeaseStatus& status) {
    wire::Event& event = add_event();
    event.set_unix_ms(1000 * events_.size());
    *event.mutable_lease()->add_leases() = status;
  }

  Json build_report(const std::vector<wire::LeaseStatus>& live_leases = {}) const {
    return build_abuse_report(make_status("a", wire::LEASE_STATE_ACTIVE, {}), {"i"}, events_,
                              live_leases, Roster(1, {}), {1});
  }

  std::vector<wire::Event> events_;
};

TEST_F(AbuseReportTest, SumsDropsOverRulesAndReinstallationsOfOneRequester) {
  add_record(make_status("a", wire::LEASE_STATE_ACTIVE, 0));
  add_record(make_status("a", wire::LEASE_STATE_REVOKED, 100));
  add_record(make_status("a", wire::LEASE_STATE_REVOKED, 100));
  add_record(make_status("a", wire::LEASE_STATE_ACTIVE, 0));
  add_record(make_status("b", wire::LEASE_STATE_ACTIVE, 0));
  add_record(make_status("b", wire::LEASE_STATE_WITHDRAWN, 3));
  add_record(make_status("c", wire::LEASE_STATE_WITHDRAWN, 5000, 3));
  const Json report = build_report({make_status("a", wire::LEASE_STATE_ACTIVE, 20)});

  EXPECT_EQ(report["dropped_packet_count"], 123);
  ASSERT_EQ(report["leases"].size(), 2);
  EXPECT_FALSE(report["leases"][0].contains("ended_unix_s"));
  EXPECT_EQ(report["leases"][1]["requested_unix_s"], 5);
  EXPECT_EQ(report["leases"][1]["ended_unix_s"], 6);
}

TEST_F(AbuseReportTest, SumsDropsOfALeaseThatAwaitedApprovalBetweenTwoRules) {
  add_record(make_status("a", wire::LEASE_STATE_ACTIVE, 0));
  add_record(make_status("a", wire::LEASE_STATE_AWAITING_APPROVAL, 100));
  add_record(make_status("a", wire::LEASE_STATE_ACTIVE, 0));
  add_record(make_status("a", wire::LEASE_STATE_WITHDRAWN, 20));
  EXPECT_EQ(build_report()["dropped_packet_count"], 120);
}

TEST_F(AbuseReportTest, IgnoresTheRepeatedRecordOfARevocation) {
  const auto add_revocation = [&] {
    add_record(make_status("a", wire::LEASE_STATE_REVOKED, 100));
    events_.front().set_decision_time(7);
    events_.front().mutable_lease()->set_action(wire::LEASE_ACTION_REVOKED);
  };
  add_record(make_status("a", wire::LEASE_STATE_ACTIVE, 0));
  add_revocation();
  add_record(make_status("a", wire::LEASE_STATE_ACTIVE, 0));
  add_revocation();
  EXPECT_EQ(build_report({make_status("a", wire::LEASE_STATE_ACTIVE, 20)})["dropped_packet_count"],
            120);
}

TEST_F(AbuseReportTest, CountsTheDropsOfASharedRuleOnce) {
  const auto add_shared_record = [&](const char* id, wire::LeaseState state, uint64_t drop_count) {
    wire::LeaseStatus status = make_status(id, state, drop_count);
    status.mutable_limit()->set_link("edge");
    add_record(status);
  };
  add_shared_record("a", wire::LEASE_STATE_ACTIVE, 0);
  add_shared_record("b", wire::LEASE_STATE_ACTIVE, 40);
  add_shared_record("a", wire::LEASE_STATE_WITHDRAWN, 90);
  add_shared_record("b", wire::LEASE_STATE_WITHDRAWN, 100);
  add_shared_record("c", wire::LEASE_STATE_ACTIVE, 0);
  add_shared_record("b", wire::LEASE_STATE_WITHDRAWN, 105);
  add_shared_record("c", wire::LEASE_STATE_WITHDRAWN, 20);
  EXPECT_EQ(build_report()["dropped_packet_count"], 125);
}

// An isolated replica revoked the lease, and the other one then recorded a new rate.
TEST_F(AbuseReportTest, RateChangeAfterARevocationCountsDropsOnce) {
  const auto make_active_status = [](uint64_t counter_id, uint64_t drop_count) {
    wire::LeaseStatus status = make_status("a", wire::LEASE_STATE_ACTIVE, drop_count);
    status.set_drop_counter_id(counter_id);
    return status;
  };
  add_record(make_active_status(7, 0));
  add_record(make_status("a", wire::LEASE_STATE_REVOKED, 100));
  add_record(make_active_status(7, 150));
  add_record(make_status("a", wire::LEASE_STATE_REVOKED, 200));
  EXPECT_EQ(build_report()["dropped_packet_count"], 200);
  const Json report = build_report({make_active_status(8, 300)});
  EXPECT_EQ(report["dropped_packet_count"], 500);
  EXPECT_EQ(report["leases"][0]["dropped_packet_count"], 500);
}

TEST_F(AbuseReportTest, ShowsValidSamplesAndClaimsNoDropsWithoutCounter) {
  add_record(make_status("a", wire::LEASE_STATE_ANNOUNCED, {}));
  wire::LeaseSamples& samples = *add_event().mutable_lease_samples();
  samples.set_lease_id("a");
  const DigestInput input{{4, 17, 0, 20, 0, 0, 0, 0, 192, 0, 2, 7, 198, 18, 0, 1, 0, 53, 0, 80}};
  samples.add_inputs(input.bytes.data(), input.get_size());
  samples.add_inputs(std::string(100, '\x04'));
  const Json report = build_report();

  EXPECT_EQ(report["leases"][0]["sample_headers"].size(), 1);
  const std::string text = render_markdown(describe_abuse_report(report));
  EXPECT_THAT(text, testing::HasSubstr("| 192.0.2.7 | 53 | 198.18.0.1 | 80 | 17 | 20 | - | - |"));
  EXPECT_THAT(text, testing::HasSubstr("Dropped packets: unknown"));
}

}  // namespace
}  // namespace bifrost
