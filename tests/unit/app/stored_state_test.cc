// State that earlier releases wrote must open whole. Never regenerate the files in state-*/.
// Each set comes from a lab member with two replicas, whose manager was killed. Up to 0.4.0 its
// events are in the WAL.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "api/json.h"
#include "app/decision_file.h"
#include "app/drop_counter_file.h"
#include "common/files.h"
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

// The policy was manual. The member has an incident with a pinned link and an updated rate, a
// closed one, two that a wider alert merged after a lift, and an aggregate of 16 hosts. The
// operator approved and revoked leases at both replicas, and lifted one revocation. api.json has
// what that release's API returned.
class RecentStateTest : public testing::WithParamInterface<std::string>, public StoredStateTest {
 protected:
  RecentStateTest() : StoredStateTest(GetParam()) {}

  const Json expected_ = Json::parse(read_file(directory_.get_path() / "api.json").value());
};

TEST_P(RecentStateTest, EveryIdentifierResolvesWithItsSettings) {
  const std::vector<IncidentView> views = start_manager().get_incidents().list_incidents();
  for (Json incident : expected_.at("incidents")) {
    SCOPED_TRACE(incident.dump());
    // Release 0.4.0 stored the settings of merged incidents, but its API omitted them.
    if (GetParam() == "0.4.0" && incident.at("destination") == "198.18.2.0/30") {
      incident["overrides"] = Json::parse(R"([{"link": "a-edge", "rate_pps": null}])");
      incident["tolerated_pps"] = 11 + 12;
    }
    if (incident.at("destination") == "198.18.1.0/28") incident["tolerated_pps"] = 16 * 2;
    const auto view =
        std::ranges::find(views, incident.at("id").get<std::string>(), &IncidentView::id);
    ASSERT_NE(view, views.end());
    EXPECT_EQ(view->is_open(), incident.at("state") == "open");
    EXPECT_EQ(to_string(view->filter.destination), incident.at("destination").get<std::string>());
    EXPECT_THAT(view->merged_ids, testing::UnorderedElementsAreArray(
                                      incident.at("merged_ids").get<std::vector<std::string>>()));
    ASSERT_EQ(view->link_overrides.size(), incident.at("overrides").size());
    for (const Json& link_override : incident.at("overrides")) {
      const Json& rate = link_override.at("rate_pps");
      EXPECT_EQ(view->link_overrides[0].link(), link_override.at("link").get<std::string>());
      EXPECT_EQ(view->link_overrides[0].rate_pps(), rate.is_null() ? 0 : rate.get<double>());
    }
    if (view->is_open()) {
      EXPECT_EQ(view->findings.tolerated_pps(), incident.at("tolerated_pps").get<double>());
    }
  }
  EXPECT_EQ(views.size(), 5);
}

TEST_P(RecentStateTest, AuditRecordsAndDecisionsAreKept) {
  start_manager();
  size_t event_count = 0;
  ASSERT_TRUE(storage_->scan_after(0, [&](const wire::Event&) { return ++event_count > 0; }));
  EXPECT_EQ(event_count, GetParam() == "0.4.0" ? 90 : 133);
  auto states = list_ended_lease_states();
  auto verdicts = read_lease_verdicts();
  std::map<std::string, int> counts;
  for (const Json& lease : expected_.at("leases")) {
    const std::string id = lease.at("id");
    ++counts[lease.at("state")];
    if (lease.at("state") == "active") {
      EXPECT_EQ(verdicts[id], LeaseVerdict::kApproved);
    } else if (lease.at("state") == "revoked") {
      EXPECT_EQ(states[id], wire::LEASE_STATE_REVOKED);
      EXPECT_TRUE(!verdicts.contains(id) || verdicts[id] == LeaseVerdict::kRevoked);
    }
  }
  EXPECT_EQ(counts["active"], 2);
  EXPECT_EQ(std::ranges::count(verdicts | std::views::values, LeaseVerdict::kRevoked), 2);
}

INSTANTIATE_TEST_SUITE_P(Releases, RecentStateTest, testing::Values("0.4.0", "3ceab89"));

TEST(StoredDropCounterTest, OpensTheFileOf3ceab89) {
  const wire::StoredDropCounters stored =
      DropCounterFile("tests/unit/app/state-3ceab89/drop_counters").read_counters();
  ASSERT_EQ(stored.counters_size(), 2);
  EXPECT_GT(stored.counters().at("ac022b04f1e363fef467").listed_count(), 10'000);
}

}  // namespace
}  // namespace bifrost
