// The victim's side of pushed counts and batched renewals.
#include <gmock/gmock.h>

#include "incident/leasing/count_subscriptions.h"
#include "incident/leasing/renewal_batcher.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/simulated_network.h"

namespace bifrost {
namespace {

using testing::ElementsAre;

constexpr Asn kSubscriberAsn{1};
constexpr Asn kReporterAsn{2};

class PushedCountsTest : public testing::Test {
 protected:
  PushedCountsTest() {
    network_.connect(first_node_, second_node_);
    loop_.run_for(1s);
    subscriptions_.update_scope({kReporterAsn}, filters_, 1);
    RoundRequest request{.members = {kReporterAsn}};
    subscriptions_.subscribe_members(request);
    subscription_ = request.subscription.value();
    query_time_ = loop_.now();
    record_answer("edge", subscription_.id());
  }

  void record_answer(const std::string& link, uint64_t subscription_id) {
    RoundOutcome outcome{
        .last_answer_time = loop_.now(),
        .result = std::make_shared<RoundResult>(kSubscriberAsn, WeightedSamples{})};
    outcome.result->add_answer(kReporterAsn, make_answer(link));
    outcome.reports[kReporterAsn].set_subscription_id(subscription_id);
    subscriptions_.record_outcome(outcome);
  }

  static wire::QueryAnswer make_answer(const std::string& link) {
    wire::QueryAnswer answer;
    answer.add_links()->set_link(link);
    answer.mutable_links(0)->add_results()->mutable_rates()->set_offered_pps(100);
    return answer;
  }

  wire::Answer send_report(CountReceiver& receiver, Duration elapsed, Asn origin = kReporterAsn) {
    wire::CountReport report;
    report.set_subscriber(subscription_.subscriber());
    wire::CountReport::Entry& entry = *report.add_entries();
    entry.set_subscription_id(subscription_.id());
    entry.set_elapsed_ms(to_milliseconds(elapsed));
    *entry.mutable_answer() = make_answer(reported_link_);
    const auto request = std::make_shared<wire::Request>();
    request->mutable_order()->set_target_asn(kSubscriberAsn.value);
    request->mutable_order()->set_count_report(report.SerializeAsString());
    wire::Answer result;
    receiver.handle_report({origin, request},
                           [&](wire::Answer answer) { result = std::move(answer); });
    loop_.run_for(1500ms);
    return result;
  }

  bool is_polled() const { return subscriptions_.get_poll_time(kReporterAsn) <= loop_.now(); }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  const NodeId first_node_{kSubscriberAsn, Role::kManager, "first"};
  const NodeId second_node_{kSubscriberAsn, Role::kManager, "second"};
  CountReceiver first_{loop_, network_.get_transport(first_node_)};
  CountReceiver second_{loop_, network_.get_transport(second_node_)};
  std::vector<TimePoint> count_times_;
  CountSubscriptions subscriptions_{loop_, &first_, kSubscriberAsn, [this](auto outcomes, bool) {
                                      for (const RoundOutcome& outcome : outcomes)
                                        count_times_.push_back(outcome.query_time);
                                    }};
  const std::vector<TrafficFilter> filters_{{parse_prefix("198.18.0.1").value()}};
  wire::Subscription subscription_;
  TimePoint query_time_;
  std::string reported_link_ = "edge";
};

TEST_F(PushedCountsTest, DelayedOrReplayedReportKeepsItsTime) {
  loop_.run_for(9s);
  send_report(first_, 4s);
  send_report(first_, 4s);
  send_report(first_, 3s);
  EXPECT_THAT(count_times_, ElementsAre(query_time_ + 4s));
  send_report(first_, 1h);
  EXPECT_LE(count_times_.at(1), loop_.now());
}

TEST_F(PushedCountsTest, OtherReplicaPassesOnTheReportAndItsAcknowledgment) {
  loop_.run_for(2s);
  EXPECT_TRUE(send_report(second_, 1s).has_order());
  EXPECT_THAT(count_times_, ElementsAre(query_time_ + 1s));
  subscriptions_.update_scope({}, filters_, 1);
  EXPECT_THAT(send_report(second_, 2s).order().unknown_subscription_ids(),
              ElementsAre(subscription_.id()));
  network_.disconnect(first_node_, second_node_);
  EXPECT_TRUE(send_report(second_, 3s).has_busy_retry_after_ms());
}

TEST_F(PushedCountsTest, AnotherMembersOrInvalidReportIsIgnored) {
  EXPECT_EQ(send_report(first_, 0s, Asn{3}).order().unknown_subscription_ids_size(), 1);
  reported_link_ = "not a name";
  EXPECT_TRUE(send_report(first_, 1s).has_refusal());
  EXPECT_THAT(count_times_, ElementsAre());
}

TEST_F(PushedCountsTest, MemberIsPolledOnceItsReportIsOverdue) {
  loop_.run_for(10s);
  send_report(first_, 10s);
  loop_.run_for(9s);
  EXPECT_FALSE(is_polled());
  loop_.run_for(1s);
  EXPECT_TRUE(is_polled());
}

TEST_F(PushedCountsTest, MemberIsPolledOnceARoundShowsAnotherLink) {
  record_answer("edge", 0);
  EXPECT_FALSE(is_polled());
  record_answer("other-edge", 0);
  EXPECT_TRUE(is_polled());
}

// Answers each order with its incident's id as the nonce.
class EchoingRequester final : public Requester {
 public:
  explicit EchoingRequester(EventLoop& loop) : loop_(loop) {}

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    order_sizes.push_back(1 + request.order().further_orders_size());
    loop_.post([=, this] {
      wire::Answer answer;
      answer.mutable_order()->set_nonce(request.order().incident_id());
      for (const wire::Order& order : request.order().further_orders()) {
        if (reads_further_orders)
          answer.mutable_order()->add_further_answers()->set_nonce(order.incident_id());
      }
      on_answer(options.targets.front(), answer);
      on_done({});
    });
  }

  bool reads_further_orders = true;
  std::vector<int> order_sizes;

 private:
  EventLoop& loop_;
};

TEST(RenewalBatcherTest, EachRenewalGetsItsAnswerAlsoFromAReplicaOfThePreviousRelease) {
  for (const bool is_upgraded : {true, false}) {
    SimulatedLoop loop;
    EchoingRequester requester(loop);
    requester.reads_further_orders = is_upgraded;
    RenewalBatcher batcher(loop, requester);
    std::map<std::string, std::string> results;
    for (const std::string id : {"a", "b", "c"}) {
      wire::Request request;
      request.mutable_order()->set_incident_id(id);
      batcher.send_request(
          request, {.targets = {kReporterAsn}},
          [&, id](Asn, wire::Answer& answer) { results[id] += answer.order().nonce(); },
          [&, id](const auto& /*failures*/) { results[id] += " done"; });
    }
    loop.run_for(1s);
    EXPECT_THAT(results, ElementsAre(testing::Pair("a", "a done"), testing::Pair("b", "b done"),
                                     testing::Pair("c", "c done")));
    EXPECT_EQ(requester.order_sizes, (is_upgraded ? std::vector{3} : std::vector{3, 1, 1}));
  }
}

}  // namespace
}  // namespace bifrost
