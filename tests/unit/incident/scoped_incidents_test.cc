// What a token that is scoped to prefixes sees of an incident, and what it may close.
#include "catalog/scoped_incidents.h"

#include <gtest/gtest-spi.h>

#include "api/visible_incident.h"
#include "incident/planning/limit_harm.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class ScopedIncidentsTest : public IncidentTest {
 protected:
  static constexpr double kFloodPps = 3000;

  void SetUp() override {
    start_alliance();
    add_flow(kFromC, kFloodPps);
    open_incident(make_scoped_alert());
    part_id_ = id_;
  }

  Alert make_scoped_alert(std::string_view destination = "198.18.0.1") {
    Alert alert = make_alert(destination);
    alert.scope = scope_;
    alert.is_scoped = true;
    return alert;
  }

  void merge_into_prefix_incident() {
    id_ = submit_alert(make_alert("198.18.0.0/24")).value().incident.id;
    ASSERT_NE(id_, part_id_);
  }

  IncidentView read_part(int index) {
    IncidentService& service = get_service(index);
    IncidentReader reader(service.get_catalog(), scope_.get(), [&](const IncidentRecord& record) {
      return service.build_view(record, true);
    });
    return reader.read_incident(*find_root(service.get_catalog(), part_id_, scope_.get())).view;
  }

  void expect_final_rates_after(Duration duration) {
    run_for(duration);
    const IncidentView open_view = read_part(0);
    ASSERT_LT(open_view.findings.delivered_pps(), 0.1 * kFloodPps);
    ASSERT_TRUE(close_incident());
    for (const bool is_restarted : {false, true}) {
      if (is_restarted) {
        kill_managers('a');
        start_managers('a');
      }
      run_for(3s);
      for (const int index : {0, 1}) {
        const IncidentView view = read_part(index);
        EXPECT_FALSE(view.findings.is_delivered_unknown());
        EXPECT_NEAR(view.findings.offered_pps(), kFloodPps, 0.2 * kFloodPps);
        EXPECT_LT(view.findings.delivered_pps(), 0.1 * kFloodPps);
        EXPECT_GE(view.rate_history.size(), open_view.rate_history.size() - 1);
      }
    }
  }

  bool may_close(int index) {
    const IncidentCatalog& catalog = get_service(index).get_catalog();
    return check_scoped_close(catalog, *find_root(catalog, part_id_, scope_.get())).has_value();
  }

  std::shared_ptr<const AccessScope> scope_ =
      make_scope({.prefixes = {*parse_prefix("198.18.0.0/25")}});
  std::string part_id_;
};

TEST_F(ScopedIncidentsTest, ClosedPartHasItsFinalRates) {
  run_for(8s);
  merge_into_prefix_incident();
  expect_final_rates_after(8s);
}

TEST_F(ScopedIncidentsTest, BriefClosedPartHasItsFinalRates) {
  run_for(1s);
  merge_into_prefix_incident();
  expect_final_rates_after(3500ms);
}

TEST_F(ScopedIncidentsTest, ClosedPartOfSeveralRecordsHasItsFinalRates) {
  run_for(4s);
  ASSERT_TRUE(submit_alert(make_scoped_alert("198.18.0.0/28")));
  merge_into_prefix_incident();
  expect_final_rates_after(12s);
}

// An aggregate counts only the sum of its hosts.
TEST_F(ScopedIncidentsTest, KnownIssuePartThatAnAggregateServesHasUnknownRates) {
  add_flow(kFromC, kFloodPps, "198.18.1.0").host_count = 32;
  run_for(3s);
  for (int host = 0; host < 32; ++host)
    part_id_ = submit_alert(make_alert(fmt::format("198.18.1.{}", host))).value().record_id;
  scope_ = make_scope({.prefixes = {*parse_prefix("198.18.1.31")}});
  run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(read_part(0).findings.is_offered_unknown()), "unknown");
}

// The victim estimates the loss of the whole port, of which the rule spares the other peers.
TEST(LimitHarmTest, KnownIssueLeaseOfIxpPeersHasNoLossEstimate) {
  wire::IncidentFindings::Lease limit;
  limit.set_legitimate_loss_fraction(0.5);
  limit.mutable_status()->add_peers()->set_asn(65010);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_loss_estimate(limit)), "has_loss_estimate");
}

TEST_F(ScopedIncidentsTest, OperatorsLaterAlertForbidsTheScopedClose) {
  run_for(2s);
  ASSERT_TRUE(may_close(0));
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(submit_alert(make_alert()).value().incident.id, id_);
    run_for(1s);
    // This replaces the operator's alert in the target's register.
    ASSERT_TRUE(submit_alert(make_scoped_alert()));
    expect_limits_throughout({"c-edge"}, 1s);
  }
  EXPECT_LE(get_view().merged_ids.size(), 1);
  EXPECT_FALSE(may_close(0));
  kill_managers('a');
  start_managers('a');
  run_for(3s);
  EXPECT_FALSE(may_close(1));
}

}  // namespace
}  // namespace bifrost
