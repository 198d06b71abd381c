// Drivers against 40 scripted members that are slow, dead or share one overloaded processor.
#include <gmock/gmock.h>

#include <list>

#include "incident/incident_replica.h"
#include "packet/packet_builder.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/mock_probe_client.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

class RoundPacingTest : public testing::Test, public Requester, public MockProbeClient {
 protected:
  static constexpr uint32_t kMemberCount = 40;

  struct SentQuery {
    TimePoint time;
    size_t target_count = 0;
    RequestOptions options;
    AnswerHandler on_answer;
    CompletionHandler on_done;  // Null once the query has ended.
    std::set<Asn> pending_members;
  };

  RoundPacingTest() {
    std::vector<Member> members;
    for (uint32_t asn = 1; asn <= kMemberCount; ++asn) {
      members.push_back(make_test_member(Asn{asn}, {}, {Asn{asn % kMemberCount + 1}}, 2));
    }
    roster_.emplace(make_test_roster(std::move(members)));
    links = {{.id = {"victim"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}}};
  }

  // The target is an aggregate, whose rounds go on although they find nothing.
  IncidentDriver& start_driver() {
    const Prefix destination = parse_prefix("198.18.0.1").value();
    return drivers_.emplace_back(
        DriverEnvironment{loop_, *roster_, *this, *this, Asn{1}},
        IncidentSettings{.id = "test", .filter = {destination}, .hosts = {destination}},
        offered_samples_, DriverCallbacks{[] { return false; }, [] {}});
  }

  static bool has_complete_round(const IncidentDriver& driver) {
    return driver.is_impaired().has_value() && driver.get_unreached().empty();
  }

  // Members for which `get_latency` returns nullopt never answer.
  void set_latencies(const std::function<std::optional<Duration>(uint32_t asn)>& get_latency) {
    on_query_ = [this, get_latency](SentQuery& query, Asn asn) {
      if (const auto latency = get_latency(asn.value)) {
        loop_.post_after(*latency, [&query, asn] { deliver_answer(query, asn); });
      }
    };
  }

  // Runs a round of members 1 to 3, and returns the count of unreached members in each outcome.
  std::vector<size_t> run_small_round(Duration duration) {
    const auto counts = std::make_shared<std::vector<size_t>>();
    run_query_round(
        loop_, *this, {.filters = {{}}, .members = {Asn{1}, Asn{2}, Asn{3}}},
        std::make_shared<RoundResult>(Asn{1}, WeightedSamples{}),
        [counts](const RoundOutcome& outcome) { counts->push_back(outcome.unreached.size()); });
    loop_.run_for(duration);
    return *counts;
  }

  static void deliver_answer(SentQuery& query, Asn asn) {
    if (!query.on_done) return;
    query.pending_members.erase(asn);
    wire::Answer answer;
    query.on_answer(asn, answer);
    if (query.pending_members.empty()) finish_query(query);
  }

  static void finish_query(SentQuery& query) {
    std::vector<MemberFailure> failures;
    failures.reserve(query.pending_members.size());
    for (const Asn asn : query.pending_members) failures.push_back({.asn = asn});
    if (query.on_done) std::exchange(query.on_done, nullptr)(failures);
  }

  void send_request(wire::Request /*request*/, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    std::set<Asn> targets(options.targets.begin(), options.targets.end());
    for (uint32_t asn = 1; options.targets.empty() && asn <= kMemberCount; ++asn) {
      targets.insert(Asn{asn});
    }
    SentQuery& query = queries_.emplace_back(
        SentQuery{loop_.now(), targets.size(), options, on_answer, on_done, targets});
    loop_.post_after(options.timeout, [&query] { finish_query(query); });
    for (const Asn asn : targets) on_query_(query, asn);
  }

  void request_samples(const LinkId& /*link*/, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    if (fails_polls_ && request.max_count() == 0) {
      return loop_.post([on_done] { on_done(make_error(ErrorCode::kUnavailable, "down")); });
    }
    wire::SampleResponse response =
        make_sample_response({{build_digest_input(PacketSpec{}), loop_.now()}}, loop_.now());
    response.set_offered_count(offered_count_);
    loop_.post([on_done, response] { on_done(response); });
  }

  SimulatedLoop loop_;
  std::optional<RosterHolder> roster_;
  bool fails_polls_ = false;
  uint64_t offered_count_ = 1;
  OfferedSampleQueue offered_samples_;
  std::function<void(SentQuery&, Asn)> on_query_;
  std::deque<SentQuery> queries_;
  std::list<IncidentDriver> drivers_;
};

TEST_F(RoundPacingTest, SlowRoundIsResumedWithOnlyTheMissingMembers) {
  set_latencies([](uint32_t asn) { return asn <= 15 ? 2s : 5s; });
  const IncidentDriver& driver = start_driver();
  loop_.run_for(3010ms);
  EXPECT_EQ(driver.get_unreached().size(), 25);
  EXPECT_EQ(driver.is_impaired(), false);
  for (int step = 0; step < 1000 && !has_complete_round(driver); ++step) loop_.run_for(10ms);
  EXPECT_TRUE(has_complete_round(driver));
  ASSERT_EQ(queries_.size(), 2);
  EXPECT_EQ(queries_[1].target_count, 25);

  set_latencies([](uint32_t /*asn*/) { return 50ms; });
  loop_.run_for(20s);
  EXPECT_EQ(queries_.back().options.timeout, 3s);
}

TEST_F(RoundPacingTest, UnexplainedFloodOfAPlainTargetIsPacedToo) {
  offered_count_ = 1000;
  set_latencies([](uint32_t asn) { return asn <= 15 ? 2s : 5s; });
  const Prefix destination{build_digest_input(PacketSpec{}).get_destination(), 32};
  const IncidentDriver& driver =
      drivers_.emplace_back(DriverEnvironment{loop_, *roster_, *this, *this, Asn{1}},
                            IncidentSettings{.id = "test", .filter = {destination}},
                            offered_samples_, DriverCallbacks{[] { return false; }, [] {}});
  const auto count_queries = [&](size_t target_count) {
    return std::ranges::count(queries_, target_count, &SentQuery::target_count);
  };
  for (int step = 0; step < 1500 && !has_complete_round(driver); ++step) loop_.run_for(10ms);
  EXPECT_TRUE(has_complete_round(driver));
  EXPECT_EQ(count_queries(kMemberCount), 1);
  EXPECT_EQ(count_queries(25), 1);

  set_latencies([](uint32_t /*asn*/) { return 50ms; });
  loop_.run_for(40s);
  EXPECT_GE(count_queries(kMemberCount), 8);
  EXPECT_EQ(queries_.back().options.timeout, 3s);
}

TEST_F(RoundPacingTest, SlowButCompleteRoundCausesNoDelay) {
  set_latencies([](uint32_t /*asn*/) { return 2s; });
  const CounterWatcher slow_rounds("incident_slow_rounds_total");
  start_driver();
  loop_.run_for(6050ms);
  EXPECT_EQ(slow_rounds.get_increase(), 3);
  EXPECT_EQ(queries_.size(), 4);
}

TEST_F(RoundPacingTest, DeadMembersAndOneSlowMemberDoNotDelayRounds) {
  const auto count_rounds = [&] {
    queries_.clear();
    start_driver();
    loop_.run_for(30s);
    drivers_.clear();
    loop_.run_for(10s);
    return queries_.size();
  };
  set_latencies([](uint32_t /*asn*/) { return 50ms; });
  const size_t healthy_count = count_rounds();
  set_latencies([](uint32_t asn) -> std::optional<Duration> {
    if (asn > 25) return std::nullopt;
    return asn == 2 ? 2900ms : 50ms;
  });
  EXPECT_GE(count_rounds() + 1, healthy_count);
  EXPECT_LT(queries_[1].time - queries_[0].time, 1100ms);
  EXPECT_THAT(queries_, testing::Each(testing::Field(&SentQuery::target_count, kMemberCount)));
}

TEST_F(RoundPacingTest, MembersWithoutRouteAreNotAwaited) {
  set_latencies([](uint32_t asn) { return asn <= 10 ? std::optional(50ms) : std::nullopt; });
  const IncidentDriver& driver = start_driver();
  loop_.run_for(200ms);
  for (uint32_t asn = 11; asn <= kMemberCount; ++asn) queries_[0].options.on_no_route(Asn{asn});
  loop_.run_for(110ms);
  EXPECT_EQ(driver.get_unreached().size(), 30);
}

TEST_F(RoundPacingTest, FailedPollDoesNotImpairDriver) {
  set_latencies(
      [](uint32_t asn) { return asn < kMemberCount ? std::optional(50ms) : std::nullopt; });
  fails_polls_ = true;
  const IncidentDriver& driver = start_driver();
  for (int step = 0; step < 300; ++step) {
    loop_.run_for(100ms);
    ASSERT_NE(driver.is_impaired(), true);
  }
}

TEST_F(RoundPacingTest, DriverThatStaysSuspendedReportsItselfImpaired) {
  SimulatedNetwork network(loop_);
  const NodeId driver{Asn{1}, Role::kManager, "0"};
  const NodeId standby{Asn{1}, Role::kManager, "1"};
  bool is_impaired = true;
  network.get_transport(standby).set_handler(
      wire::Envelope::kIncidentSync, [&](const NodeId& /*sender*/, wire::Envelope& message) {
        is_impaired = message.incident_sync().report().is_impaired();
      });
  ReplicaSet replicas(network.get_transport(driver), *roster_);
  network.connect(driver, standby);
  IncidentReplica replica({loop_, *roster_, *this, *this, Asn{1}}, replicas, "test",
                          {.is_suspended = [] { return true; }});
  replica.update_role({.id = "test"}, true);
  loop_.run_for(3s);
  EXPECT_FALSE(is_impaired);
  loop_.run_for(3s);
  EXPECT_TRUE(is_impaired);
}

TEST_F(RoundPacingTest, OrderTimeoutCanBeExtended) {
  set_latencies([](uint32_t /*asn*/) { return 3s; });
  const TrafficFilter filter{parse_prefix("198.18.0.1").value()};
  LeaseController leases(loop_, *this, [] {});
  leases.apply_settings({.id = "test", .filter = filter});
  leases.set_min_order_timeout(6s);
  leases.record_report(Asn{2}, {}, loop_.now());
  const SampleSet evidence;
  leases.send_orders({{{{Asn{2}, LinkId{"edge"}}, filter}, {.evidence = &evidence}}}, true);
  loop_.run_for(4s);
  EXPECT_THAT(queries_.at(0).pending_members, testing::IsEmpty());
}

TEST_F(RoundPacingTest, LateAnswerIsEvaluatedBeforeTimeout) {
  set_latencies([](uint32_t asn) { return asn == 1 ? 5000ms : asn == 2 ? 1200ms : 50ms; });
  EXPECT_THAT(run_small_round(2s), testing::ElementsAre(2, 1));
}

TEST_F(RoundPacingTest, MemberOneHopBeyondLatestResponderIsAwaited) {
  set_latencies([](uint32_t asn) { return 800ms + asn * 450ms; });
  EXPECT_THAT(run_small_round(3s), testing::ElementsAre(0));
}

TEST_F(RoundPacingTest, OwnAnswerDoesNotMeasureHop) {
  set_latencies([](uint32_t asn) { return asn == 1 ? 2ms : 1150ms; });
  EXPECT_THAT(run_small_round(2s), testing::ElementsAre(0));
}

TEST_F(RoundPacingTest, MemberThatAwaitsFailedProbeIsAwaited) {
  set_latencies([](uint32_t asn) { return asn < 3 ? 100ms : 350ms; });
  EXPECT_THAT(run_small_round(2s), testing::ElementsAre(0));
}

TEST_F(RoundPacingTest, RecoveredMemberIsAwaitedAgain) {
  RoundSender sender(loop_, *this, *roster_, Asn{1});
  sender.inherit_state({}, {{Asn{2}, MemberFailure{.asn = Asn{2}}}});
  set_latencies([](uint32_t asn) { return asn == 2 ? 250ms : 50ms; });
  sender.send_status_query({.filters = {{}}, .members = {Asn{1}}},
                           [](const RoundOutcome& /*outcome*/) {});
  loop_.run_for(1s);
  EXPECT_TRUE(sender.take_recovery());
  std::vector<bool> is_final;
  sender.start_round({.filters = {{}}}, {},
                     [&](const RoundOutcome& outcome) { is_final.push_back(outcome.is_final); });
  loop_.run_for(1s);
  EXPECT_THAT(is_final, testing::ElementsAre(true));
  EXPECT_FALSE(sender.take_recovery());
}

TEST_F(RoundPacingTest, MemberThatAnswersASupersededRoundIsAwaitedAgain) {
  RoundSender sender(loop_, *this, *roster_, Asn{1});
  sender.inherit_state({}, {{Asn{2}, MemberFailure{.asn = Asn{2}}}});
  set_latencies([](uint32_t asn) { return asn == 2 ? 250ms : 50ms; });
  for (int round = 0; round < 5; ++round) {
    const auto has_outcome = std::make_shared<bool>(false);
    sender.start_round({.filters = {{}}}, {},
                       [has_outcome](const RoundOutcome& /*outcome*/) { *has_outcome = true; });
    while (!*has_outcome) loop_.run_for(100ms);
  }
  EXPECT_TRUE(sender.get_unreached().empty());
}

// The distant majority answers each round just before the next round's first outcome. A driver that
// loses its majority causes a takeover.
TEST_F(RoundPacingTest, MembersThatAnswerDuringTheNextRoundAreAwaitedAgain) {
  RoundSender sender(loop_, *this, *roster_, Asn{1});
  std::vector<UnreachedMember> unreached;
  for (uint32_t asn = 3; asn <= kMemberCount; ++asn) {
    unreached.push_back({Asn{asn}, MemberFailure{.asn = Asn{asn}}});
  }
  sender.inherit_state({}, unreached);
  std::vector<bool> majorities;
  const auto run_round = [&] {
    const auto has_outcome = std::make_shared<bool>(false);
    sender.start_round({.filters = {{}}}, {}, [&, has_outcome](const RoundOutcome& /*outcome*/) {
      *has_outcome = true;
      majorities.push_back(sender.has_reached_majority());
    });
    while (!*has_outcome) loop_.run_for(20ms);
  };
  set_latencies([](uint32_t asn) { return asn <= 2 ? 300ms : 600ms; });
  for (int round = 0; round < 5; ++round) run_round();
  EXPECT_TRUE(sender.get_unreached().empty());
  EXPECT_EQ(std::ranges::count(majorities, false), 1);

  set_latencies([](uint32_t asn) { return asn <= 2 ? std::optional(300ms) : std::nullopt; });
  run_round();
  EXPECT_FALSE(sender.has_reached_majority());
}

// One processor takes 5 ms per answer in random order, so one round of each incident takes 20 s in
// all. An incident ends with its first complete round.
TEST_F(RoundPacingTest, OverloadedAllianceCompletesEveryIncident) {
  std::vector<std::pair<SentQuery*, Asn>> jobs;
  on_query_ = [&](SentQuery& query, Asn asn) { jobs.emplace_back(&query, asn); };
  for (int incident = 0; incident < 100; ++incident) start_driver();
  const TimePoint start_time = loop_.now();
  while (!drivers_.empty() && loop_.now() < start_time + 120s) {
    loop_.run_for(5ms);
    std::erase_if(jobs, [](const auto& job) { return !job.first->on_done; });
    if (!jobs.empty()) {
      std::swap(jobs[loop_.generate_random() % jobs.size()], jobs.back());
      const auto [query, asn] = jobs.back();
      jobs.pop_back();
      deliver_answer(*query, asn);
    }
    drivers_.remove_if(has_complete_round);
  }
  EXPECT_EQ(drivers_.size(), 0);
  EXPECT_LT(to_seconds(loop_.now() - start_time), 45);
}

TEST_F(RoundPacingTest, IncidentsShareOneBudgetForRetriesThatFail) {
  // A retry gets five late answers, and loses the other twenty.
  set_latencies([](uint32_t asn) -> std::optional<Duration> {
    if (asn > 20) return std::nullopt;
    return asn <= 15 ? 2s : 5s;
  });
  for (int incident = 0; incident < 50; ++incident) start_driver();
  loop_.run_for(10s);
  const auto retry_count = std::ranges::count(queries_, 25, &SentQuery::target_count);
  EXPECT_GE(retry_count, 1);
  EXPECT_LE(retry_count,
            RoundRetryBudget::kMaxTokenCount + 10 * RoundRetryBudget::kTokensPerSecond);

  set_latencies([](uint32_t /*asn*/) { return 50ms; });
  loop_.run_for(20s);
  EXPECT_TRUE(std::ranges::all_of(drivers_, has_complete_round));
}

TEST_F(RoundPacingTest, LateTimersSpaceTheRounds) {
  RoundPacer pacer(loop_, get_retry_budget());
  loop_.set_scheduling_delay(500ms);
  EXPECT_LT(pacer.get_earliest_round_time(), loop_.now());
  pacer.record_outcome({.start_time = loop_.now(), .query_time = loop_.now(), .is_final = true});
  EXPECT_EQ(pacer.get_earliest_round_time(), loop_.now() + 4s);
  loop_.set_scheduling_delay(5ms);
  EXPECT_EQ(pacer.get_earliest_round_time(), loop_.now());
}

TEST_F(IncidentTest, SmallLinkWithFailingHandshakesGetsMoreSamples) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 600);
  add_clients(kFromC, 30);
  start_alliance();
  add_flow(kFromD, 1000);
  open_incident();
  run_for(22s);
  add_flow(kFromC, 18);
  run_for(15s);  // It is due after 100 packets.
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
}

}  // namespace
}  // namespace bifrost
