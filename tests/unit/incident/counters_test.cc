// Each degraded mode of an incident increments its counter.
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST_F(IncidentTest, CountsRoundsSamplesAndTakeover) {
  const CounterWatcher rounds("incident_rounds_total");
  const CounterWatcher samples("incident_samples_total");
  const CounterWatcher takeovers("incident_takeovers_total");
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(2s);
  EXPECT_GT(rounds.get_increase(), 0);
  EXPECT_GT(samples.get_increase(), 1000);
  EXPECT_EQ(get_gauge("incidents_open", "").Value(), 1);
  EXPECT_EQ(takeovers.get_increase(), 0);
  kill_manager('a', 0);
  run_for(5s);
  EXPECT_EQ(takeovers.get_increase(), 1);
}

TEST_F(IncidentTest, CountsUnansweredOrdersAndUnconfirmedClose) {
  const CounterWatcher unanswered_orders("incident_unanswered_orders_total");
  const CounterWatcher unconfirmed_closes("incident_unconfirmed_closes_total");
  start_alliance();
  network_.set_interceptor([](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
    wire::Request request;
    return receiver.asn != get_asn('c') ||
           !request.ParseFromString(message.delegation().request().payload()) ||
           !request.has_order();
  });
  Flow& flood = add_flow(kFromC, 2000);
  open_incident();
  run_for(25s);  // The first order is the renewal.
  EXPECT_GT(unanswered_orders.get_increase(), 0);
  flood.pps = 0;
  ASSERT_TRUE(close_incident());
  run_for(100s);
  EXPECT_EQ(unconfirmed_closes.get_increase(), 0);
  run_for(40s);
  EXPECT_GT(unconfirmed_closes.get_increase(), 0);
}

TEST_F(IncidentTest, RefusesAndCountsAlertsBeyondThePendingLimit) {
  const CounterWatcher busy_alerts("incident_busy_alerts_total");
  start_alliance();
  int submitted_count = 0;
  int accepted_count = 0;
  std::vector<ErrorCode> errors;
  for (; busy_alerts.get_increase() == 0 && submitted_count < 100'000; ++submitted_count) {
    get_service().submit_alert(make_alert(), [&](const Result<IncidentChange>& change) {
      if (change) {
        ++accepted_count;
      } else {
        errors.push_back(change.error().code);
      }
    });
  }
  run_for(5s);
  EXPECT_THAT(errors, testing::ElementsAre(ErrorCode::kBusy));
  EXPECT_EQ(accepted_count, submitted_count - 1);
}

}  // namespace
}  // namespace bifrost
