// Which incident an alert gets: widening, aggregation and eviction.
#include <gtest/gtest-spi.h>

#include "common/request_version.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class AlertTest : public IncidentTest {
 protected:
  static Alert make_vectorless_alert() {
    return {.filter = {make_alert().filter.destination}, .infers_vector = true, .actor = "test"};
  }

  Names get_limited_destinations() {
    Names destinations;
    for (const Rule& rule : get_rules()) {
      destinations.insert(to_string(rule.match.filter.destination));
    }
    return destinations;
  }

  Result<IncidentChange> set_override(const LinkOverride& choice) {
    return wait_for_change([&](const auto& on_done) {
      get_service().set_link_override(id_, choice, "test", on_done);
    });
  }
};

TEST_F(AlertTest, AlertWithoutVectorWidensIncidentWithoutGapInLimits) {
  start_alliance();
  add_flow(kFromC, 2000);
  Alert first = make_alert();
  first.tolerated_rate = PacketRate{40};
  open_incident(first);
  run_for(2s);
  const IncidentChange change = submit_alert(make_vectorless_alert(), 1).value();
  EXPECT_EQ(change.incident.id, id_);
  EXPECT_EQ(change.copy_count, 2);
  EXPECT_EQ(change.incident.filter.vector, wire::VECTOR_TCP_SYN);
  EXPECT_EQ(change.incident.findings.tolerated_pps(), 40);
  expect_limits_throughout({"c-edge"}, 5s);

  Alert other_vector = make_alert();
  other_vector.filter.vector = wire::VECTOR_UDP;
  EXPECT_EQ(submit_alert(other_vector).value().incident.id, id_);
}

TEST_F(AlertTest, ReplyWaitsOneSecondForVector) {
  start_alliance();
  const TimePoint start_time = loop_.now();
  EXPECT_TRUE(submit_alert(make_vectorless_alert()).value().incident.is_vector_pending);
  EXPECT_NEAR(to_seconds(loop_.now() - start_time), 1.1, 0.11);
}

TEST_F(AlertTest, LinkOverrideIsValidatedAndReplicated) {
  start_alliance();
  open_incident();
  LinkOverride choice;
  choice.set_mode(LinkOverride::MODE_LIFTED);
  choice.set_link("c-edge");
  EXPECT_EQ(set_override(choice).error().code, ErrorCode::kInvalidArgument);
  choice.set_asn(get_asn('c').value);
  EXPECT_EQ(set_override(choice)->copy_count, 2);
  EXPECT_EQ(get_view(1).link_overrides.at(0).link(), "c-edge");
}

TEST_F(AlertTest, ClosedIncidentKeepsLimitsAndRatesAcrossRestart) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(10s);
  ASSERT_TRUE(close_incident());
  kill_managers('a');
  start_managers('a');
  run_for(1s);
  const IncidentView view = get_view(1);
  ASSERT_EQ(view.findings.limits_size(), 1);
  EXPECT_EQ(view.findings.limits(0).status().state(), wire::LEASE_STATE_WITHDRAWN);
  EXPECT_GE(view.rate_history.size(), 9);
  EXPECT_NEAR(view.peak_rate.value().pps, 2000, 400);
}

TEST_F(AlertTest, HostAlertBurstFitsRuleCapacity) {
  max_rules_ = 10;
  start_alliance();
  Flow& carpet_flood = add_flow(kFromC, 20'000, "198.18.0.0");
  carpet_flood.host_count = 1000;
  add_flow(kFromC, 1000, "198.18.9.9");
  open_incident(make_alert("198.18.9.9"));
  for (int host = 0; host < 1000; ++host) {
    const Alert alert = make_alert(fmt::format("198.18.{}.{}", host / 256, host % 256));
    ASSERT_TRUE(submit_alert(alert, host % 2));
    run_for(4ms);
  }
  run_for(5s);
  EXPECT_EQ(get_limited_destinations(), (Names{"198.18.0.0/22", "198.18.9.9/32"}));
  EXPECT_EQ(get_service().list_incidents().size(), 2);
  EXPECT_LT(measure_delivered_pps(carpet_flood, 2s), 200);

  id_ = submit_alert(make_alert("198.18.2.7")).value().incident.id;
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  EXPECT_EQ(get_rules().size(), 1);
}

TEST_F(AlertTest, OnlyClosestHostsAreAggregatedForLackOfCapacity) {
  max_rules_ = 3;
  start_alliance();
  for (const char* host : {"198.18.0.1", "198.18.0.2", "198.18.0.100", "198.18.3.1"}) {
    add_flow(kFromC, 1000, host);
    open_incident(make_alert(host));
  }
  run_for(12s);
  EXPECT_EQ(get_limited_destinations(),
            (Names{"198.18.0.0/30", "198.18.0.100/32", "198.18.3.1/32"}));
}

TEST_F(AlertTest, AggregateReplacesHostRulesOnlyAtMemberWithoutCapacity) {
  policies_['c'].defaults.max_rules = 1;
  start_alliance();
  for (const char* host : {"198.18.0.1", "198.18.0.2"}) {
    add_flow(kFromC, 1000, host);
    add_flow(kFromD, 1000, host);
    open_incident(make_alert(host));
  }
  const auto list_rules = [&] {
    Names rules;
    for (const Rule& rule : get_rules()) {
      rules.insert(fmt::format("{} {}", rule.match.link, rule.match.filter.destination));
    }
    return rules;
  };
  for (const Duration duration : {5s, 70s}) {
    run_for(duration);
    EXPECT_EQ(list_rules(),
              (Names{"c-edge 198.18.0.0/30", "d-edge 198.18.0.1/32", "d-edge 198.18.0.2/32"}));
  }
  EXPECT_EQ(get_view().findings.limits_size(), 2);

  ASSERT_TRUE(close_incident());
  run_for(3s);
  EXPECT_EQ(list_rules(), (Names{"c-edge 198.18.0.1/32", "d-edge 198.18.0.1/32"}));
}

TEST_F(AlertTest, IdleIncidentsDoNotWidenRule) {
  start_alliance();
  for (int host = 0; host < 15; ++host) {
    ASSERT_TRUE(submit_alert(make_alert(fmt::format("198.18.0.{}", host))));
  }
  run_for(12s);
  add_flow(kFromC, 2000, "198.18.0.15");
  open_incident(make_alert("198.18.0.15"));
  run_for(2s);
  EXPECT_EQ(get_limited_destinations(), Names{"198.18.0.15/32"});
}

TEST_F(AlertTest, EndedAggregateDoesNotWidenRule) {
  start_alliance();
  for (int host = 0; host < 16; ++host) {
    ASSERT_TRUE(submit_alert(make_alert(fmt::format("198.18.0.{}", host))));
  }
  ASSERT_EQ(get_service().list_incidents().size(), 1);
  run_for(62s);
  add_flow(kFromC, 2000);
  open_incident();
  run_for(2s);
  EXPECT_EQ(get_limited_destinations(), Names{"198.18.0.1/32"});
}

TEST_F(AlertTest, AlertEvictsOldestIdleIncident) {
  const CounterWatcher evictions("incident_evictions_total");
  start_alliance();
  open_incident();
  const std::string oldest_id = submit_alert(make_alert("2001:db8::ffff")).value().incident.id;
  run_for(10ms);
  for (int host = 0; host < 1022; ++host) {
    get_service().submit_alert(make_alert(fmt::format("2001:db8::{:x}", 4 * host)), nullptr);
  }
  EXPECT_EQ(submit_alert(make_alert("198.18.0.2")).error().code, ErrorCode::kBusy);
  run_for(9s);
  add_flow(kFromC, 2000, "198.18.0.2");
  run_for(2s);
  ASSERT_EQ(submit_alert(make_alert()).value().incident.id, id_);
  const Result<IncidentChange> change = submit_alert(make_alert("198.18.0.2"));
  ASSERT_TRUE(change) << change.error().message;
  EXPECT_TRUE(change->is_new);
  EXPECT_FALSE(get_service().get_incident(oldest_id)->is_open());
  EXPECT_TRUE(get_view().is_open());
  EXPECT_EQ(evictions.get_increase(), 1);
  run_for(1s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

using AlertBatchTest = IncidentTest;

TEST_F(AlertBatchTest, LargeBatchLetsOtherAlertsAndCallbacksRun) {
  start_alliance();
  run_for(3s);
  std::vector<Alert> alerts(600, make_alert());
  alerts.push_back(make_alert("198.18.1.1"));
  int accepted_count = 0;
  const auto count_change = [&](const Result<IncidentChange>& change) {
    accepted_count += change ? 1 : 0;
  };
  get_service().submit_alerts(alerts, count_change);
  get_service().submit_alerts({make_alert("198.18.2.1")}, count_change);
  run_for(500us);
  Names destinations;
  for (const IncidentView& view : get_service().list_incidents())
    destinations.insert(to_string(view.filter.destination));
  EXPECT_EQ(destinations, (Names{"198.18.0.1/32", "198.18.2.1/32"}));
  run_for(2s);
  EXPECT_EQ(accepted_count, 602);
  EXPECT_EQ(get_service().list_incidents().size(), 3);
}

// Replica 1 handles requests that arrived 10 s earlier.
class DelayedRequestTest : public IncidentTest {
 protected:
  void SetUp() override {
    start_alliance();
    add_flow(kFromC, 1000);
    open_incident();
    set_tolerated_pps(100);
    run_for(1ms);
    arrival_time_ = loop_.now();
    run_for(10s);
  }

  Result<IncidentChange> lift_link(const std::string& link) {
    LinkOverride choice;
    choice.set_asn(get_asn(link.front()).value);
    choice.set_link(link);
    choice.set_mode(LinkOverride::MODE_LIFTED);
    return wait_for_change([&](auto on_done) {
      get_service(1).set_link_override(id_, choice, "test", std::move(on_done), get_version());
    });
  }

  Result<IncidentChange> update_rate(double pps) {
    return wait_for_change([&](auto on_done) {
      get_service(1).set_tolerated_rate(id_, {pps}, "test", std::move(on_done), get_version());
    });
  }

  std::optional<Version> get_version() { return get_delayed_version(loop_, arrival_time_); }

  TimePoint arrival_time_;
};

TEST_F(DelayedRequestTest, OverrideDoesNotReplaceLaterOneOfSameLink) {
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  const Result<IncidentChange> change = lift_link("c-edge");
  ASSERT_FALSE(change);
  EXPECT_EQ(change.error().code, ErrorCode::kConflict);
  EXPECT_TRUE(lift_link("d-edge"));
}

TEST_F(DelayedRequestTest, ChangesLoseToLaterOnesOfReplicaThatIsDown) {
  connect_replicas(false);
  override_link("c-edge", LinkOverride::MODE_AUTOMATIC);
  set_tolerated_pps(300);
  kill_manager('a', 0);
  arrival_time_ = loop_.now() - 4s;
  EXPECT_EQ(lift_link("c-edge").error().code, ErrorCode::kConflict);
  EXPECT_EQ(update_rate(10).error().code, ErrorCode::kConflict);
  Alert alert = make_alert();
  alert.version = get_version();
  alert.tolerated_rate = PacketRate{10};
  EXPECT_EQ(submit_alert(alert, 1).value().incident.findings.tolerated_pps(), 300);
  EXPECT_TRUE(lift_link("d-edge"));
}

TEST_F(DelayedRequestTest, CopiesOfOneChangeAreIdempotentAtEveryReplica) {
  Alert alert = make_alert("198.18.1.1");
  alert.version = get_version();
  connect_replicas(false);
  network_.disconnect({get_asn('a'), Role::kManager, "1"}, {get_asn('a'), Role::kEnforcer, "0"});
  EXPECT_EQ(submit_alert(alert, 0).value().incident.id, submit_alert(alert, 1).value().incident.id);
  connect_replicas(true);
  EXPECT_TRUE(update_rate(200));
  EXPECT_TRUE(update_rate(200));
  EXPECT_EQ(update_rate(201).error().code, ErrorCode::kConflict);
}

TEST_F(DelayedRequestTest, CloseDoesNotEndLaterAlert) {
  ASSERT_TRUE(submit_alert(make_alert()));
  const Result<IncidentChange> change = wait_for_change([&](const auto& on_done) {
    get_service(1).close_incident(id_, "test", on_done, get_version());
  });
  EXPECT_EQ(change.error().code, ErrorCode::kConflict);
  EXPECT_TRUE(get_view().is_open());
}

TEST_F(DelayedRequestTest, AlertDoesNotUndoCloseThatIsNoLongerListed) {
  ASSERT_TRUE(close_incident());
  for (size_t index = 0; index < kMaxListedClosedIncidents; ++index) {
    Alert other = make_alert();
    other.filter.vector = wire::VECTOR_ICMP;
    other.infers_vector = false;
    id_ = submit_alert(other).value().incident.id;
    ASSERT_TRUE(close_incident());
  }
  Alert alert = make_alert();
  alert.version = get_version();
  const Result<IncidentChange> change = submit_alert(alert, 1);
  ASSERT_FALSE(change);
  EXPECT_EQ(change.error().code, ErrorCode::kConflict);
}

TEST_F(DelayedRequestTest, RateDoesNotReplaceLaterUpdate) {
  ASSERT_TRUE(update_rate(200));
  set_tolerated_pps(300);
  EXPECT_FALSE(update_rate(10));
  EXPECT_EQ(get_view().findings.tolerated_pps(), 300);
}

TEST_F(DelayedRequestTest, AlertReplacesOnlyEarlierUpdate) {
  Alert alert = make_alert();
  alert.version = get_version();
  alert.tolerated_rate = PacketRate{10};
  ASSERT_TRUE(submit_alert(alert, 1));
  EXPECT_EQ(get_view().findings.tolerated_pps(), 10);
  set_tolerated_pps(300);
  ASSERT_TRUE(submit_alert(alert, 1));
  EXPECT_EQ(get_view().findings.tolerated_pps(), 300);
}

TEST_F(DelayedRequestTest, AlertDoesNotReplaceRateOfLaterAlert) {
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{300};
  ASSERT_TRUE(submit_alert(alert));
  alert.version = get_version();
  alert.tolerated_rate = PacketRate{10};
  ASSERT_TRUE(submit_alert(alert, 1));
  EXPECT_EQ(get_view().findings.tolerated_pps(), 300);
}

TEST_F(DelayedRequestTest, RatesThatWaitedAtOneReplicaApplyInOrderOfArrival) {
  Alert alert = make_alert();
  alert.version = get_version();
  alert.tolerated_rate = PacketRate{10};
  get_service(1).submit_alert(alert, [](const auto& change) { EXPECT_TRUE(change); });
  for (const double pps : {300, 400}) {
    arrival_time_ += 1s;
    EXPECT_TRUE(update_rate(pps));
    run_for(1s);
    EXPECT_EQ(get_view().findings.tolerated_pps(), pps);
  }
}

TEST_F(DelayedRequestTest, AlertThatWaitedForItsDiskDoesNotReplaceLaterUpdate) {
  loop_.set_blocking_duration(15s);
  Alert alert = make_alert();
  alert.tolerated_rate = PacketRate{10};
  get_service(1).submit_alert(alert, [](const auto& change) { EXPECT_TRUE(change); });
  run_for(1ms);
  loop_.set_blocking_duration(1ms);
  run_for(8s);
  set_tolerated_pps(300);
  run_for(12s);
  EXPECT_EQ(get_view().findings.tolerated_pps(), 300);
}

class WebhookRateTest : public IncidentTest {
 protected:
  double submit_rate(double pps, int index = 0) {
    Alert alert = make_alert();
    alert.is_from_webhook = true;
    alert.tolerated_rate = PacketRate{pps};
    const IncidentView view = submit_alert(alert, index).value().incident;
    id_ = view.id;
    return view.findings.tolerated_pps();
  }

  IncidentView reset_rate() {
    return wait_for_change([&](const auto& on_done) {
             get_service().reset_tolerated_rate(id_, "test", on_done);
           })
        ->incident;
  }
};

TEST_F(WebhookRateTest, OperatorRateHasPriorityUntilItIsRemoved) {
  start_alliance();
  kill_manager('a', 1);
  EXPECT_EQ(submit_rate(10), 10);
  EXPECT_EQ(submit_rate(20), 20);
  set_tolerated_pps(300);
  for (const double pps : {10, 20}) EXPECT_EQ(submit_rate(pps), 300);
  kill_manager('a', 0);
  start_manager('a', 0);
  EXPECT_EQ(submit_rate(10), 300);
  start_manager('a', 1);
  run_for(10s);
  EXPECT_EQ(submit_rate(30, 1), 300);
  EXPECT_EQ(reset_rate().findings.tolerated_pps(), 30);
}

TEST_F(WebhookRateTest, LimitReturnsToTheAutomaticRate) {
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(3s);
  const double automatic_pps = get_rule("c-edge").rate.pps;
  set_tolerated_pps(900);
  run_for(5s);
  ASSERT_GT(get_rule("c-edge").rate.pps, 600);
  EXPECT_TRUE(reset_rate().is_rate_automatic);
  run_for(5s);
  EXPECT_NEAR(get_rule("c-edge").rate.pps, automatic_pps, automatic_pps / 2);
}

}  // namespace
}  // namespace bifrost
