// State that earlier releases wrote must open whole. Never regenerate the files in state-*/.
// Each set comes from a lab member with two replicas, whose manager was killed, so its events are
// in the WAL.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "app/decision_file.h"
#include "lease/lease_table.h"
#include "manager/manager.h"
#include "store/sqlite_storage.h"
#include "tests/support/simulated_network.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

class StoredStateTest : public testing::Test {
 protected:
  static constexpr Asn kMemberAsn{64512};

  explicit StoredStateTest(const std::string& release) {
    std::filesystem::copy("tests/unit/app/state-" + release, directory_.get_path());
  }

  Manager& start_manager() {
    storage_ = open_sqlite_storage(directory_.get_path() / "events.sqlite").value();
    Transport& transport = network_.get_transport({kMemberAsn, Role::kManager, "0"});
    Manager& manager =
        manager_.emplace(ManagerEnvironment{loop_, transport, roster_, signer_, *storage_},
                         std::vector<Link>(), Policy());
    EXPECT_TRUE(manager.start());
    return manager;
  }

  size_t count_audit_records() {
    size_t record_count = 0;
    manager_.value().get_log().read_backward(
        {}, 100, [](const wire::Event& event) { return event.has_incident() || event.has_lease(); },
        [&](const auto& events) { record_count = events.value().size(); });
    loop_.run_for(100ms);
    return record_count;
  }

  std::map<std::string, wire::LeaseState> list_ended_lease_states() {
    std::map<std::string, wire::LeaseState> states;
    for (const auto& lease : manager_.value().get_orders().list_ended_leases()) {
      states[lease.lease_id()] = lease.state();
    }
    return states;
  }

  std::map<std::string, LeaseVerdict> read_lease_verdicts() {
    const auto stored = DecisionFile(directory_.get_path() / "decisions").read_decisions().value();
    LeaseTable table({});
    table.apply_decisions(stored.decisions(), loop_.now());
    std::map<std::string, LeaseVerdict> verdicts;
    for (const wire::Decision& decision : stored.decisions()) {
      if (decision.action() == wire::LEASE_ACTION_INCIDENT_CLOSED) continue;
      const Lease lease = from_wire(decision.lease()).value();
      verdicts[lease.id] = table.get_decisions().get_verdict(lease, loop_.now());
    }
    return verdicts;
  }

  TemporaryDirectory directory_;
  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  RosterHolder roster_{
      make_test_roster({make_test_member(kMemberAsn, {"198.18.0.0/22", "2001:db8::/48"})})};
  FakeSigner signer_{kMemberAsn};
  std::unique_ptr<EventStorage> storage_;
  std::optional<Manager> manager_;
};

// The policy was manual. A flood entered on a-edge and a-edge2. The operator approved the first
// lease, revoked the second, changed the tolerated rate, closed the incident and opened another.
class Release010StateTest : public StoredStateTest {
 protected:
  static constexpr const char* kClosedIncidentId = "8a9ee867be95c9ce";
  static constexpr const char* kApprovedLeaseId = "72b611f6a44eb45484ff";
  static constexpr const char* kRevokedLeaseId = "67bb832032efc864faa0";

  Release010StateTest() : StoredStateTest("0.1.0") {}
};

TEST_F(Release010StateTest, ManagerServesIncidents) {
  const std::vector<IncidentView> incidents = start_manager().get_incidents().list_incidents();
  ASSERT_EQ(incidents.size(), 2);
  const IncidentView& open = incidents[0];
  EXPECT_TRUE(open.is_open());
  EXPECT_EQ(open.id, "cd55d3cdc73b9a88");
  EXPECT_EQ(open.filter, (TrafficFilter{*parse_prefix("2001:db8::1"), wire::VECTOR_UDP}));
  EXPECT_EQ(open.findings.tolerated_pps(), 25);

  const IncidentView& closed = incidents[1];
  EXPECT_EQ(closed.id, kClosedIncidentId);
  EXPECT_EQ(closed.filter, (TrafficFilter{*parse_prefix("198.18.0.1"), wire::VECTOR_TCP_SYN}));
  EXPECT_EQ(closed.onset, from_unix_ms(1'799'385'865'204));
  EXPECT_EQ(closed.opened_at, from_unix_ms(1'799'385'868'253));
  EXPECT_EQ(closed.closed_at, from_unix_ms(1'799'385'871'365));
  EXPECT_EQ(closed.closed_by, "lab");
  EXPECT_NEAR(closed.peak_rate.value().pps, 1999.307, 0.001);
  EXPECT_EQ(closed.findings.tolerated_pps(), 40);
  ASSERT_EQ(closed.findings.ingress_size(), 2);
  EXPECT_EQ(closed.findings.ingress(1).link(), "a-edge2");
  EXPECT_EQ(closed.findings.ingress(1).match_count(), 3636);
}

TEST_F(Release010StateTest, ManagerServesAuditRecordsAndEndedLeases) {
  start_manager();
  EXPECT_EQ(count_audit_records(), 12);
  auto states = list_ended_lease_states();
  EXPECT_EQ(states[kApprovedLeaseId], wire::LEASE_STATE_WITHDRAWN);
  EXPECT_EQ(states[kRevokedLeaseId], wire::LEASE_STATE_REVOKED);
}

TEST_F(Release010StateTest, EnforcerAppliesDecisions) {
  auto verdicts = read_lease_verdicts();
  EXPECT_EQ(verdicts[kApprovedLeaseId], LeaseVerdict::kApproved);
  EXPECT_EQ(verdicts[kRevokedLeaseId], LeaseVerdict::kRevoked);
}

TEST_F(Release010StateTest, EnforcerRestoresLeaseFromRuleAnnotation) {
  const TrafficFilter filter{.destination = *parse_prefix("198.18.0.1"),
                             .vector = wire::VECTOR_TCP_SYN,
                             .destination_port = 80,
                             .upper_layer_length = 24};
  const Rule rule{
      .match = {LinkId{"a-edge"}, wire::DIRECTION_IN, filter},
      .rate = {5},
      .expiry = loop_.now() + 58s,
      .annotations = {"8a9ee867be95c9ce AQAAAPwAQBQAAAAAAAAAAAAAAAAAQAAAABAfNSfb8Fp35w"}};
  LeaseTable table({.max_rules = 1});
  table.restore_leases(rule, loop_.now());
  const wire::LeaseStatus status = table.find_status(kApprovedLeaseId, loop_.now()).value();
  EXPECT_EQ(status.incident_id(), kClosedIncidentId);
  EXPECT_EQ(status.limit().rate_pps(), 5);
  EXPECT_EQ(status.match_count(), 64);
  EXPECT_EQ(status.required_match_count(), 16);
  EXPECT_EQ(status.expires_in_ms(), 58'000);
}

// Two alerts had no vector. Each destination had a SYN flood on a-edge, and later a DNS flood on
// a-edge2, for which the manager opened a sibling incident. The operator closed the first incident
// and revoked the second one's DNS lease. The expected values are those of that release's API.
class Release030StateTest : public StoredStateTest {
 protected:
  static constexpr const char* kRevokedLeaseId = "37215bd317f9eb91da5d";

  Release030StateTest() : StoredStateTest("0.3.0") {}
};

TEST_F(Release030StateTest, ManagerMergesSiblingIncidents) {
  const std::vector<IncidentView> incidents = start_manager().get_incidents().list_incidents();
  ASSERT_EQ(incidents.size(), 2);
  const IncidentView& open = incidents[0];
  EXPECT_TRUE(open.is_open());
  EXPECT_EQ(open.id, "605af7b6f4073148");
  EXPECT_THAT(open.merged_ids, testing::ElementsAre("c2e80eab2354f336"));
  EXPECT_EQ(open.filter, TrafficFilter{*parse_prefix("198.18.0.2")});

  const IncidentView& closed = incidents[1];
  EXPECT_EQ(closed.id, "bed03535ba284586");
  EXPECT_THAT(closed.merged_ids, testing::ElementsAre("0778672c349d98df"));
  EXPECT_EQ(closed.filter, TrafficFilter{*parse_prefix("198.18.0.1")});
  EXPECT_EQ(closed.opened_at, from_unix_ms(1'799'420'589'980));
  EXPECT_EQ(closed.closed_at, from_unix_ms(1'799'420'613'978));
  EXPECT_NEAR(closed.peak_rate.value().pps, 3273, 1);
  ASSERT_EQ(closed.findings.ingress_size(), 2);
  EXPECT_EQ(closed.findings.ingress(0).match_count(), 4024);
  EXPECT_EQ(closed.findings.ingress(1).link(), "a-edge2");
  EXPECT_NEAR(closed.findings.ingress(1).share(), 0.379, 0.001);
}

TEST_F(Release030StateTest, AuditRecordsAndRevocationAreKept) {
  start_manager();
  EXPECT_EQ(count_audit_records(), 20);
  EXPECT_EQ(list_ended_lease_states()[kRevokedLeaseId], wire::LEASE_STATE_REVOKED);
  EXPECT_EQ(read_lease_verdicts()[kRevokedLeaseId], LeaseVerdict::kRevoked);
}

}  // namespace
}  // namespace bifrost
