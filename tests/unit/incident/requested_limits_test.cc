// The order that travels with a query. Member c receives only the copies that a test delivers.
#include "tests/support/counter_watcher.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

using testing::IsEmpty;

class RequestedLimitTest : public IncidentTest {
 protected:
  // Stores the first query with a limit request that is addressed to member c.
  void open_incident_and_intercept_query() {
    start_alliance();
    add_flow(kFromC, 2000);
    network_.set_interceptor(
        [this](const NodeId& sender, const NodeId& receiver, wire::Envelope& message) {
          if (receiver.asn != get_asn('c') || sender.asn == receiver.asn) return true;
          if (wire::Request request;
              !query_ && request.ParseFromString(message.delegation().request().payload()) &&
              request.query().has_limit_request()) {
            query_ = message;
            query_time_ = loop_.now();
          }
          return is_reachable_;
        });
    open_incident();
    run_for(100ms);
    ASSERT_TRUE(query_);
  }

  // The copy has a new request id, so that member c does not discard it as a duplicate.
  void send_query(const QueryEditor& editor = {}, char origin = 'a') {
    wire::Envelope message = query_.value();
    wire::Delegation& delegation = *message.mutable_delegation();
    wire::Request request;
    request.ParseFromString(delegation.request().payload());
    request.set_request_id(fmt::format("{:016x}", loop_.generate_random()));
    if (editor) editor(*request.mutable_query());
    *delegation.mutable_request() =
        FakeSigner(get_asn(origin)).sign(SignatureDomain::kRequest, request.SerializeAsString());
    delegation.set_delegation_id(loop_.generate_random());
    delegation.set_deadline_ns((loop_.now() + 2s).time_since_epoch().count());
    delegation.set_upstream_asns(0, get_asn(origin).value);
    const bool was_reachable = std::exchange(is_reachable_, true);
    ASSERT_TRUE(network_.get_transport({get_asn(origin), Role::kManager, "0"})
                    .send({get_asn('c'), Role::kManager, "0"}, message));
    is_reachable_ = was_reachable;
  }

  void deliver_query(const QueryEditor& editor = {}, char origin = 'a') {
    send_query(editor, origin);
    run_for(200ms);
  }

  std::vector<wire::LeaseStatus> list_leases() {
    return get_manager('c').get_orders().list_leases();
  }

  bool is_reachable_ = false;
  std::optional<wire::Envelope> query_;
  TimePoint query_time_;
};

TEST_F(RequestedLimitTest, RuleIsInForceBeforeOneRoundTripEnds) {
  open_incident_and_intercept_query();
  const CounterWatcher requested_limits("requested_limits_total");
  ASSERT_THAT(get_rules(), IsEmpty());
  send_query();
  run_for(19ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(requested_limits.get_increase(), 1);
  EXPECT_GE(list_leases().at(0).match_count(), 16);
}

TEST_F(RequestedLimitTest, QueryWithoutLimitRequestPlacesNothing) {
  open_incident_and_intercept_query();
  deliver_query([](wire::Query& query) { query.clear_limit_request(); });
  EXPECT_THAT(list_leases(), IsEmpty());
}

TEST_F(RequestedLimitTest, RepeatsOfFewPacketsAreNoEvidence) {
  open_incident_and_intercept_query();
  const auto repeat_samples = [](size_t distinct_count) {
    return [distinct_count](wire::Query& query) {
      const SampleBatchView batch = SampleBatchView::create(query.samples()).value();
      std::vector<Sample> samples = batch.get_samples({});
      for (size_t index = 0; index < samples.size(); ++index) {
        samples[index] = samples[index % distinct_count];
      }
      *query.mutable_samples() =
          encode_sample_batch(samples, {}, batch.get_window_before(), batch.get_window_after());
    };
  };
  for (const size_t distinct_count : {1, 15}) deliver_query(repeat_samples(distinct_count));
  EXPECT_THAT(list_leases(), IsEmpty());
  deliver_query(repeat_samples(64));
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(RequestedLimitTest, SamplesOutsideRuleAreNoEvidence) {
  open_incident_and_intercept_query();
  const auto set_filter = [](const TrafficFilter& filter) {
    return [filter](wire::Query& query) {
      for (auto& group : *query.mutable_limit_request()->mutable_groups()) {
        *group.mutable_filter() = *group.mutable_plain_filter() = to_wire(filter);
      }
    };
  };
  deliver_query(set_filter(make_alert("198.18.0.2").filter));
  deliver_query(set_filter({make_alert().filter.destination, wire::VECTOR_UDP}));
  EXPECT_THAT(list_leases(), IsEmpty());
}

TEST_F(RequestedLimitTest, RosterMustLetRequesterProtectDestination) {
  open_incident_and_intercept_query();
  deliver_query({}, 'b');
  EXPECT_THAT(list_leases(), IsEmpty());
  // This prefix holds the samples' destination, and also the prefix of member b.
  deliver_query([](wire::Query& query) {
    for (auto& group : *query.mutable_limit_request()->mutable_groups()) {
      *group.mutable_filter() = *group.mutable_plain_filter() =
          to_wire(make_alert("198.18.0.0/15").filter);
    }
  });
  EXPECT_THAT(list_leases(), IsEmpty());
}

TEST_F(RequestedLimitTest, ManualModeAwaitsApproval) {
  policies_['c'].defaults.mode = wire::POLICY_MODE_MANUAL;
  open_incident_and_intercept_query();
  deliver_query();
  EXPECT_THAT(get_rules(), IsEmpty());
  ASSERT_EQ(list_leases().at(0).state(), wire::LEASE_STATE_AWAITING_APPROVAL);
  approve_lease('c', list_leases().at(0).lease_id());
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(RequestedLimitTest, DryRunPlacesNoRule) {
  policies_['c'].requesters[get_asn('a')].mode = wire::POLICY_MODE_DRY_RUN;
  open_incident_and_intercept_query();
  deliver_query();
  EXPECT_THAT(get_rules(), IsEmpty());
  EXPECT_EQ(list_leases().at(0).state(), wire::LEASE_STATE_DRY_RUN);
}

TEST_F(RequestedLimitTest, PolicyRefusesOrRaisesLimit) {
  open_incident_and_intercept_query();
  OrderService& orders = get_manager('c').get_orders();
  for (const Policy& policy : {Policy{.protected_destinations = {make_alert().filter.destination}},
                               Policy{.defaults = {.max_rules = 0}}}) {
    orders.set_policy(policy);
    deliver_query();
    EXPECT_THAT(list_leases(), IsEmpty());
    EXPECT_EQ(orders.list_ended_leases().at(0).refusal(), wire::REFUSAL_POLICY);
  }
  orders.set_policy({.defaults = {.min_rate = {500}}});
  deliver_query();
  EXPECT_EQ(get_rule("c-edge").rate.pps, 500);
}

TEST_F(RequestedLimitTest, DelayedQueryGivesNoLongerLease) {
  open_incident_and_intercept_query();
  run_for(7s);
  deliver_query();
  EXPECT_LT(to_seconds(get_rule("c-edge").expiry - query_time_), 60.1);
}

TEST_F(RequestedLimitTest, QueryOlderThanNonceLifetimePlacesNothing) {
  open_incident_and_intercept_query();
  run_for(kNonceLifetime);
  deliver_query();
  EXPECT_THAT(list_leases(), IsEmpty());
}

TEST_F(RequestedLimitTest, ReplaysNeitherExtendNorRestoreLease) {
  open_incident_and_intercept_query();
  deliver_query();
  const TimePoint expiry = get_rule("c-edge").expiry;
  while (loop_.now() < expiry + 5s) {
    deliver_query();
    for (const Rule& rule : get_rules()) ASSERT_EQ(rule.expiry, expiry);
    run_for(2s);
  }
  EXPECT_THAT(get_rules(), IsEmpty());
}

TEST_F(RequestedLimitTest, QueryThatArrivesAfterClosePlacesNothing) {
  open_incident_and_intercept_query();
  is_reachable_ = true;
  ASSERT_TRUE(close_incident());
  run_for(200ms);
  deliver_query();
  EXPECT_THAT(list_leases(), IsEmpty());
}

enum class LeaseEnd { kWithdrawal, kClose, kRevocation };

class ReplayAfterLeaseEndTest : public RequestedLimitTest,
                                public testing::WithParamInterface<LeaseEnd> {};

TEST_P(ReplayAfterLeaseEndTest, RestoresNoRule) {
  is_reachable_ = true;
  open_incident_and_intercept_query();
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  if (GetParam() == LeaseEnd::kWithdrawal) override_link("c-edge", LinkOverride::MODE_LIFTED);
  if (GetParam() == LeaseEnd::kClose) {
    ASSERT_TRUE(close_incident());
  }
  if (GetParam() == LeaseEnd::kRevocation) revoke_lease('c');
  run_for(1s);
  // The victim's member would withdraw a restored lease again.
  is_reachable_ = false;
  while (loop_.now() < query_time_ + kNonceLifetime) {
    ASSERT_THAT(get_rules(), IsEmpty())
        << "after " << to_seconds(loop_.now() - query_time_) << " s";
    deliver_query();
    if (loop_.now() > query_time_ + 5s && loop_.now() <= query_time_ + 5200ms) {
      kill_managers('c');
      start_managers('c');
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Lease, ReplayAfterLeaseEndTest,
                         testing::Values(LeaseEnd::kWithdrawal, LeaseEnd::kClose,
                                         LeaseEnd::kRevocation));

TEST_F(RequestedLimitTest, MalformedRequestIsCountedAndIgnored) {
  using Request = wire::LimitRequest;
  const wire::IndexSet invalid_samples = encode_index_set(std::array{uint32_t{100'000}});
  const std::vector<std::function<void(Request&)>> editors = {
      [](Request& request) { request.set_flood_pps(NAN); },
      [](Request& request) { request.set_tolerated_pps(-1); },
      [](Request& request) { request.mutable_groups(0)->set_ceiling_pps(INFINITY); },
      [](Request& request) { request.mutable_groups(0)->clear_filter(); },
      [&](Request& request) { *request.mutable_groups(0)->mutable_samples() = invalid_samples; },
      [&](Request& request) { *request.mutable_incomplete_samples() = invalid_samples; },
      [](Request& request) {
        const Request::Group group = request.groups(0);
        for (size_t index = 0; index < kMaxGroupCount; ++index) *request.add_groups() = group;
      }};
  open_incident_and_intercept_query();
  for (size_t index = 0; index < editors.size(); ++index) {
    const CounterWatcher invalid_requests("invalid_limit_requests_total");
    deliver_query([&](wire::Query& query) { editors[index](*query.mutable_limit_request()); });
    EXPECT_EQ(invalid_requests.get_increase(), 1) << "editor " << index;
    EXPECT_THAT(list_leases(), IsEmpty()) << "editor " << index;
  }
}

// No other member answers, so only the victim's own member can place these limits.
class OwnCustomerLimitTest : public IncidentTest {
 protected:
  OwnCustomerLimitTest() { has_second_victim_link_ = true; }

  void run_first_query(const Path& path) {
    add_flow(path, 2000);
    run_for(3s);
    network_.set_interceptor([](const NodeId& sender, const NodeId& receiver, wire::Envelope&) {
      return sender.asn == receiver.asn;
    });
    ASSERT_TRUE(submit_alert(make_alert()));
    run_for(30ms);
  }

  inline static const Path kLoop = {"a-edge", "a-victim", "a-victim2", "a-victim"};
};

// Its own probes show the same for a return behind a queue, or beside a stalled mirror.
TEST_F(OwnCustomerLimitTest, OnlyInboundMatchAwaitsTheOtherMembers) {
  start_alliance();
  run_first_query({"a-victim2", "a-victim"});
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

TEST_F(OwnCustomerLimitTest, LinkThatReturnsThePacketsIsNotLimited) {
  start_alliance();
  run_first_query(kLoop);
  EXPECT_EQ(get_limited_links(), Names{"a-edge"});
}

TEST_F(OwnCustomerLimitTest, UnprobedLinkMayHideAnEarlierArrival) {
  unprobed_ends_ = {"a-edge@a"};
  start_alliance();
  run_first_query(kLoop);
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

TEST_F(OwnCustomerLimitTest, FailedProbeMayHideAnEarlierArrival) {
  start_alliance();
  kill_probe("a-edge@a");
  run_first_query(kLoop);
  EXPECT_THAT(get_limited_links(), IsEmpty());
}

TEST_F(IncidentTest, QueryWithMalformedLimitRequestIsStillAnswered) {
  start_alliance();
  edit_answers(
      'c', [](wire::QueryAnswer& /*answer*/, size_t /*sample_count*/) {},
      [](wire::Query& query) {
        if (query.has_limit_request()) query.mutable_limit_request()->set_flood_pps(NAN);
      });
  const CounterWatcher requested_limits("requested_limits_total");
  add_flow(kFromC, 2000);
  open_incident();
  run_for(200ms);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
  EXPECT_EQ(requested_limits.get_increase(), 0);
}

}  // namespace
}  // namespace bifrost
