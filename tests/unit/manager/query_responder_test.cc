#include "manager/query_responder.h"

#include <gmock/gmock.h>

#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"
#include "trace/unreached.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

constexpr Asn kAsn{1};
const NodeId kManager{kAsn, Role::kManager, "0"};
const NodeId kProbe{kAsn, Role::kProbe, "edge"};
const IpAddress kVictim = *parse_address("10.1.0.1");

Link make_member_link(std::string id, uint32_t peer, std::string circuit_id) {
  return {.id = {std::move(id)},
          .kind = wire::LINK_KIND_MEMBER,
          .peer_asn = {peer},
          .circuit_id = std::move(circuit_id)};
}

// One mock probe, and unprobed member links.
class QueryResponderTest : public testing::Test {
 protected:
  QueryResponderTest() {
    Transport& probe = network_.get_transport(kProbe);
    probe.set_handler(wire::Envelope::kLookupRequest, [&](const NodeId&, wire::Envelope& message) {
      ++lookup_count_;
      lookup_.set_request_id(message.lookup_request().request_id());
      *message.mutable_lookup_response() = lookup_;
      probe.send(kManager, message);
    });
    probe.set_handler(wire::Envelope::kSummaryRequest, [&](const NodeId&, wire::Envelope& message) {
      ++summary_count_;
      summary_.set_request_id(message.summary_request().request_id());
      *message.mutable_summary_response() = summary_;
      probe.send(kManager, message);
    });
    network_.connect(kManager, kProbe);
  }

  void add_bucket(const IpAddress& destination, Duration age) {
    wire::BucketSummary& bucket = *summary_.add_buckets();
    bucket.set_bucket_id(summary_.buckets_size());
    bucket.set_start_age_ms(to_milliseconds(age + 1s));
    bucket.set_end_age_ms(to_milliseconds(age));
    bucket.mutable_slots()->add_deltas(get_destination_slot(destination));
  }

  void start_query(Duration sample_age = 0s, std::string_view watched_prefix = "") {
    auto request = std::make_shared<wire::Request>();
    request->set_roster_version(requester_roster_version_);
    const Sample sample{build_digest_input({.destination = kVictim}), loop_.now() - sample_age};
    wire::Query& query = *request->mutable_query();
    *query.mutable_samples() = encode_sample_batch({&sample, sample_count_}, loop_.now(), 1s, 1s);
    query.set_is_survey(sends_surveys_);
    query.set_forwards_on_match(forwards_on_match_);
    if (is_first_round_) {
      request->set_incident_id("incident");
      request->set_priority(wire::PRIORITY_FIRST_ROUND);
    }
    if (!watched_prefix.empty()) {
      *query.mutable_watch()->mutable_filter() =
          to_wire(TrafficFilter{*parse_prefix(watched_prefix)});
    }
    responder_.handle_query({kAsn, request, {loop_.now()}, loop_.now() + 3s},
                            [this](const wire::Answer& answer) {
                              EXPECT_TRUE(validate_query_answer(answer.query(), 1));
                              answers_.push_back(answer.query());
                            });
  }

  // Runs a query to its end and returns whether the probe received its samples.
  bool causes_lookup(Duration sample_age = 0s, std::string_view watched_prefix = "") {
    const int previous_count = lookup_count_;
    start_query(sample_age, watched_prefix);
    loop_.run_for(300ms);
    return lookup_count_ > previous_count;
  }

  IncomingRequest make_unsigned_survey() const {
    auto request = std::make_shared<wire::Request>();
    const Sample sample{build_digest_input({.destination = kVictim}), loop_.now()};
    *request->mutable_query()->mutable_samples() =
        encode_sample_batch({&sample, 1}, loop_.now(), 1s, 1s);
    request->mutable_query()->set_is_survey(true);
    return {kAsn, request, {loop_.now()}};
  }

  wire::SurveyVerdict run_unsigned_survey() {
    std::optional<wire::SurveyVerdict> result;
    responder_.handle_surveys({{.request = make_unsigned_survey(),
                                .reply = [&](wire::SurveyVerdict verdict) { result = verdict; }}});
    loop_.run_for(2s);
    return result.value();
  }

  std::string get_unreached_reason() const {
    UnreachedTracker tracker;
    tracker.add_answer(kAsn, answers_.at(answers_.size() - 1), loop_.wall_now());
    return tracker.get_members().empty() ? "" : tracker.get_members().front().get_reason();
  }

  SimulatedLoop loop_;
  SimulatedNetwork network_{loop_};
  RosterHolder roster_{make_test_roster({make_test_member(kAsn, {"10.0.0.0/8"}),
                                         make_test_member({2}, {}), make_test_member({3}, {})})};
  ProbePool probes_{loop_,
                    network_.get_transport(kManager),
                    roster_,
                    {{.id = {"edge"}, .probe = Endpoint{}},
                     make_member_link("2a", 2, "east"),
                     make_member_link("2b", 2, "west"),
                     make_member_link("3a", 3, "east"),
                     make_member_link("3b", 3, "")}};
  QueryResponder responder_{loop_, probes_, [](Asn, const Prefix& prefix) {
                              wire::EnforcementReport report;
                              report.set_free_rule_count(prefix.length);
                              return report;
                            }};
  wire::LookupResponse lookup_;
  wire::SummaryResponse summary_;
  uint64_t requester_roster_version_ = 1;
  bool sends_surveys_ = false;
  bool forwards_on_match_ = false;
  bool is_first_round_ = false;
  size_t sample_count_ = 1;  // 0 or 1.
  int lookup_count_ = 0;
  int summary_count_ = 0;
  std::vector<wire::QueryAnswer> answers_;
};

TEST_F(QueryResponderTest, UnprobedLinkIsDeclaredAndIsNoGap) {
  EXPECT_FALSE(causes_lookup(0s, "10.1.0.0/24"));
  EXPECT_EQ(get_unreached_reason(), "");
  EXPECT_THAT(answers_.at(0).unprobed_peer_asns(), testing::ElementsAre(2, 2, 3, 3));
  EXPECT_EQ(answers_.at(0).enforcement().free_rule_count(), 24);
}

TEST_F(QueryResponderTest, ParallelLinksAreListedOnlyIfAllHaveCircuitIds) {
  EXPECT_FALSE(causes_lookup(0s, "10.1.0.0/24"));
  const auto is_link_to_2 = testing::Property(&wire::ParallelLink::peer_asn, 2);
  EXPECT_THAT(answers_.at(0).parallel_links(), testing::ElementsAre(is_link_to_2, is_link_to_2));
  answers_.at(0).mutable_parallel_links(0)->set_circuit_id("two words");
  EXPECT_FALSE(validate_query_answer(answers_.at(0), 1));
}

TEST_F(QueryResponderTest, DisconnectionEndsCallsAtOnce) {
  const CounterWatcher probe_calls("probe_calls_total");
  const CounterWatcher failed_calls("probe_calls_failed_total");
  start_query();
  loop_.run_for(1ms);
  network_.disconnect(kManager, kProbe);
  loop_.run_for(0s);
  EXPECT_EQ(get_unreached_reason(), "probe_down");
  EXPECT_GT(probe_calls.get_increase(), 0);
  EXPECT_GT(failed_calls.get_increase(), 0);
}

TEST_F(QueryResponderTest, BusyProbeGivesBusyGap) {
  summary_.set_is_busy(true);
  lookup_.set_is_busy(true);
  EXPECT_TRUE(causes_lookup());
  EXPECT_EQ(get_unreached_reason(), "busy");
}

TEST_F(QueryResponderTest, FrozenProbeDelaysOnlyTheFirstAnswer) {
  network_.set_interceptor([](auto&&...) { return false; });
  network_.set_responsive(kManager, kProbe, false);
  start_query();
  loop_.run_for(2500ms);
  start_query();
  loop_.run_for(0s);
  EXPECT_EQ(answers_.size(), 2);
  EXPECT_EQ(get_unreached_reason(), "probe_down");
}

TEST_F(QueryResponderTest, SilentProbeIsSkippedUntilItsNextStatus) {
  network_.set_interceptor([](auto&&...) { return false; });
  start_query(0s, "10.1.0.1");
  loop_.run_for(1100ms);
  start_query(0s, "10.1.0.1");
  loop_.run_for(0s);
  EXPECT_EQ(answers_.size(), 2);

  network_.set_interceptor([](auto&&...) { return true; });
  loop_.run_for(5s);
  wire::Envelope status;
  status.mutable_probe_status();
  network_.get_transport(kProbe).send(kManager, status);
  loop_.run_for(100ms);
  add_bucket(kVictim, 0s);
  EXPECT_TRUE(causes_lookup());
}

TEST_F(QueryResponderTest, RoundSkipsProbeThatIgnoresPings) {
  network_.set_interceptor([](auto&&...) { return false; });
  start_query(0s, "10.1.0.1");
  loop_.run_for(220ms);
  ASSERT_EQ(answers_.size(), 1);
  EXPECT_EQ(get_unreached_reason(), "probe_down");
}

TEST_F(QueryResponderTest, RoundAwaitsProbeThatHasAnsweredLate) {
  network_.set_interceptor([](const NodeId& sender, auto&&...) { return sender == kProbe; });
  start_query(0s, "10.1.0.1");
  loop_.run_for(300ms);
  ASSERT_EQ(answers_.size(), 1);
  wire::Envelope late_response;
  late_response.mutable_summary_response();
  network_.get_transport(kProbe).send(kManager, late_response);
  loop_.run_for(10ms);
  start_query(0s, "10.1.0.1");
  loop_.run_for(600ms);
  EXPECT_EQ(answers_.size(), 1);
}

TEST_F(QueryResponderTest, RoundAwaitsProbeThatAnswersPings) {
  network_.set_interceptor([](auto&&, auto&&, const wire::Envelope& message) {
    return !message.has_summary_response();
  });
  start_query(0s, "10.1.0.1");
  loop_.run_for(900ms);
  EXPECT_TRUE(answers_.empty());
}

TEST_F(QueryResponderTest, SampleRequestAwaitsProbeThatIgnoresPingsUntilItsTimeout) {
  network_.set_interceptor([](auto&&...) { return false; });
  bool has_failed = false;
  probes_.request_samples({"edge"}, {}, 1s, [&](const auto& response) { has_failed = !response; });
  loop_.run_for(990ms);
  EXPECT_FALSE(has_failed);
  loop_.run_for(20ms);
  EXPECT_TRUE(has_failed);
}

TEST_F(QueryResponderTest, NewProtectedPrefixInvalidatesCachedSummaries) {
  EXPECT_FALSE(causes_lookup(1s));
  add_bucket(kVictim, 0s);
  EXPECT_FALSE(causes_lookup(1300ms));
  roster_.set(make_test_roster({make_test_member(kAsn, {"10.0.0.0/7"})}));
  EXPECT_TRUE(causes_lookup(1600ms));
}

TEST_F(QueryResponderTest, NewCoverageVersionInvalidatesCachedSummaries) {
  summary_.set_coverage_version(1);
  start_query(5s);
  loop_.run_for(1s);
  ASSERT_EQ(lookup_count_, 0);
  summary_.set_coverage_version(2);
  summary_.add_gaps()->set_start_age_ms(10'000);
  wire::Envelope message;
  message.mutable_probe_status()->set_coverage_version(2);
  network_.get_transport(kProbe).send(kManager, message);
  loop_.run_for(1s);
  start_query(5s);
  loop_.run_for(1s);
  EXPECT_EQ(lookup_count_, 1);
}

TEST_F(QueryResponderTest, SlowProbeIsAwaitedWhileItMakesProgress) {
  network_.disconnect(kManager, kProbe);
  network_.connect(kManager, kProbe, 900ms);
  start_query(0s, "10.1.0.1");
  loop_.run_for(3s);
  EXPECT_EQ(lookup_count_, 0);
  add_bucket(kVictim, 0s);
  start_query(0s, "10.1.0.1");
  loop_.run_for(3s);
  EXPECT_EQ(lookup_count_, 1);
  EXPECT_EQ(get_unreached_reason(), "");
}

TEST_F(QueryResponderTest, ManyQueriesShareFewSummaries) {
  const CounterWatcher pruned_lookups("lookups_pruned_total");
  add_bucket(*parse_address("10.1.0.2"), 0s);
  for (int index = 0; index < 1000; ++index) {
    start_query();
    loop_.run_for(1ms);
  }
  loop_.run_for(110ms);
  EXPECT_EQ(answers_.size(), 1000);
  EXPECT_EQ(lookup_count_, 0);
  EXPECT_LE(summary_count_, 11);
  EXPECT_GT(pruned_lookups.get_increase(), 0);
}

TEST_F(QueryResponderTest, FirstRoundSurveysCauseFourSummariesPerSecond) {
  sends_surveys_ = is_first_round_ = true;
  for (int index = 0; index < 100; ++index) {
    start_query();
    loop_.run_for(10ms);
  }
  loop_.run_for(300ms);
  EXPECT_EQ(answers_.size(), 100);
  EXPECT_EQ(summary_count_, 5);
}

TEST_F(QueryResponderTest, ForwardedQueryDefersASummaryOnlyIfTheLastOneCoversItsSamples) {
  constexpr int kLinkCount = 5;
  std::vector<Link> links;
  for (int index = 0; index < kLinkCount; ++index) {
    links.push_back({.id = {std::to_string(index)}, .probe = Endpoint{}});
    links.back().probe_names = {kProbe.name};
  }
  probes_.set_links(links);
  forwards_on_match_ = is_first_round_ = true;
  for (const Duration sample_age : {0ms, 0ms, 500ms}) {
    start_query(sample_age, "10.1.0.1");
    loop_.run_for(100ms);
  }
  EXPECT_EQ(summary_count_, 2 * kLinkCount);
  EXPECT_EQ(answers_.size(), 2);
  loop_.run_for(400ms);
  EXPECT_EQ(summary_count_, 3 * kLinkCount);
  EXPECT_EQ(answers_.size(), 3);
  EXPECT_EQ(get_unreached_reason(), "");
  EXPECT_EQ(lookup_count_, 0);
}

TEST_F(QueryResponderTest, ForwardedQueryNeedsNoSummaryAtAMemberWithFewLinks) {
  forwards_on_match_ = is_first_round_ = true;
  start_query(0s, "10.1.0.1");
  loop_.run_for(3ms);  // One round trip to the probe.
  EXPECT_EQ(answers_.size(), 1);
  EXPECT_EQ(lookup_count_, 1);
  EXPECT_EQ(summary_count_, 0);
}

TEST_F(QueryResponderTest, SummaryThatArrivesAfterTheAnswerStillPlacesTheLimit) {
  std::vector<LinkId> placed_links;
  QueryResponder responder(
      loop_, probes_, [](Asn, const Prefix&) { return wire::EnforcementReport(); },
      [&](const IncomingRequest&, const Link& link, const wire::LookupResponse&, const auto&) {
        placed_links.push_back(link.id);
        return false;
      });
  Transport& probe = network_.get_transport(kProbe);
  wire::Envelope late_summary;
  add_bucket(kVictim, 0s);
  network_.set_interceptor([&](const NodeId&, const NodeId&, wire::Envelope& message) {
    if (!message.has_summary_response() || late_summary.has_summary_response()) return true;
    late_summary = message;
    return false;
  });
  auto request = std::make_shared<wire::Request>();
  const Sample sample{build_digest_input({.destination = kVictim}), loop_.now()};
  wire::Query& query = *request->mutable_query();
  *query.mutable_samples() = encode_sample_batch({&sample, 1}, loop_.now(), 1s, 0s);
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{{kVictim, 32}});
  query.mutable_limit_request();
  responder.handle_query({kAsn, request, {loop_.now()}, loop_.now() + 3s},
                         [&](const wire::Answer& answer) { answers_.push_back(answer.query()); });
  loop_.run_for(1500ms);
  ASSERT_EQ(get_unreached_reason(), "probe_down");

  probe.send(kManager, late_summary);
  loop_.run_for(100ms);
  EXPECT_EQ(placed_links, std::vector<LinkId>{{"edge"}});
  EXPECT_EQ(answers_.size(), 1);
}

TEST_F(QueryResponderTest, OnlyQueryWithoutSamplesAcceptsAnEarlierSummary) {
  sample_count_ = 0;
  for (int index = 0; index < 2; ++index) {
    start_query(0s, "10.1.0.1");
    loop_.run_for(8ms);
  }
  EXPECT_EQ(answers_.size(), 2);
  EXPECT_EQ(summary_count_, 1);
  sample_count_ = 1;
  add_bucket(kVictim, 0s);
  EXPECT_TRUE(causes_lookup(0s, "10.1.0.1"));
}

TEST_F(QueryResponderTest, OlderSamplesDoNotWaitForSummaryOfThePresent) {
  network_.set_interceptor([&](auto&&, auto&&, const wire::Envelope& message) {
    return !message.has_summary_response() || summary_count_ > 1;
  });
  start_query();
  loop_.run_for(1ms);
  EXPECT_FALSE(causes_lookup(2s));
  EXPECT_EQ(answers_.size(), 1);
}

TEST_F(QueryResponderTest, CachedSummaryAnswersOnlyForItsInterval) {
  EXPECT_FALSE(causes_lookup(20s));
  EXPECT_FALSE(causes_lookup(10s));
  EXPECT_EQ(summary_count_, 1);
  add_bucket(kVictim, 0s);
  EXPECT_TRUE(causes_lookup(0s));
  add_bucket(kVictim, 40s);
  EXPECT_TRUE(causes_lookup(40s));
  EXPECT_FALSE(causes_lookup(30s));
  EXPECT_TRUE(causes_lookup(76s));
}

TEST_F(QueryResponderTest, GapOrFullSummaryPreventsPruning) {
  summary_.add_gaps()->set_start_age_ms(500);
  add_bucket(kVictim, 30s);
  summary_.mutable_buckets(0)->clear_slots();
  EXPECT_TRUE(causes_lookup(30s));
  EXPECT_TRUE(causes_lookup(0s));
  EXPECT_FALSE(causes_lookup(15s));
}

TEST_F(QueryResponderTest, SurveyClaimsAbsenceOnlyOnProofAndCausesNoLookup) {
  sends_surveys_ = true;
  summary_.add_gaps()->set_start_age_ms(500);
  summary_.mutable_gaps(0)->set_reason(wire::GAP_REASON_STALLED);
  add_bucket(kVictim, 30s);
  for (const Duration sample_age : {30s, 0s, 15s}) {
    EXPECT_FALSE(causes_lookup(sample_age));
    // An origin of 3ceab89 takes only an answer without links for absence.
    EXPECT_EQ(answers_.back().is_scope_absent() && answers_.back().links().empty(),
              sample_age == 15s);
  }
  EXPECT_FALSE(answers_.at(0).is_scope_absent());
  ASSERT_EQ(answers_.at(1).links_size(), 1);
  EXPECT_EQ(answers_.at(1).links(0).results(0).gaps(0).reason(), wire::GAP_REASON_STALLED);
  network_.disconnect(kManager, kProbe);
  EXPECT_FALSE(causes_lookup(15s));
  EXPECT_TRUE(answers_.at(3).is_scope_absent());
  EXPECT_EQ(get_unreached_reason(), "probe_down");
}

TEST_F(QueryResponderTest, SurveyOfALinkWithAGapAndTrafficNeedsTheSamples) {
  sends_surveys_ = true;
  summary_.add_gaps()->set_start_age_ms(500);
  add_bucket(kVictim, 0s);
  EXPECT_FALSE(causes_lookup());
  EXPECT_FALSE(answers_.at(0).is_scope_absent());
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_NEEDS_SAMPLES);
}

TEST_F(QueryResponderTest, WatchReachesProbeWithUnsampledTrafficInItsPrefix) {
  add_bucket(*parse_address("10.1.0.200"), 5s);
  EXPECT_FALSE(causes_lookup(0s, "10.1.0.1"));
  EXPECT_TRUE(causes_lookup(0s, "10.1.0.0/24"));
  EXPECT_TRUE(causes_lookup(0s, "10.0.0.0/8"));
}

TEST_F(QueryResponderTest, OverloadSpacesSummariesOfIncidentsButNotOfTraces) {
  loop_.set_scheduling_delay(100ms);
  for (const char* watched_prefix : {"", "", "10.1.0.1"}) {
    start_query(0s, watched_prefix);
    loop_.run_for(120ms);
  }
  EXPECT_EQ(summary_count_, 2);
  loop_.run_for(300ms);
  EXPECT_EQ(summary_count_, 3);
}

TEST_F(QueryResponderTest, OverloadedManagerWaitsLongerForProbe) {
  network_.disconnect(kManager, kProbe);
  network_.connect(kManager, kProbe, 1300ms);
  loop_.set_scheduling_delay(100ms);
  start_query(0s, "10.1.0.1");
  loop_.run_for(2s);
  EXPECT_EQ(get_unreached_reason(), "");
}

TEST_F(QueryResponderTest, IncidentSamplesToOneProbeStayWithinBudget) {
  wire::LookupRequest request;
  request.mutable_samples()->mutable_ages_ms()->Resize(1'000'000, 1);
  const auto count_served_lookups = [&] {
    int served_count = 0;
    for (int index = 0; index < 10; ++index) {
      probes_.request_lookup({"edge"}, request, 1s,
                             [&](const Result<wire::LookupResponse>& response) {
                               EXPECT_TRUE(response || response.error().code == ErrorCode::kBusy);
                               served_count += response ? 1 : 0;
                             });
    }
    loop_.run_for(3s);
    return served_count;
  };
  const CounterWatcher refusals("lookups_over_budget_total");
  EXPECT_EQ(count_served_lookups(), 10);  // A trace has no watch.
  request.mutable_watch();
  EXPECT_EQ(count_served_lookups(), 5);
  EXPECT_EQ(count_served_lookups(), 0);
  EXPECT_EQ(refusals.get_increase(), 15);

  roster_.set(make_test_roster({make_test_member(kAsn, {"10.0.0.0/8"}, {}, 2)}));
  network_.connect(kManager, {kAsn, Role::kManager, "1"});
  EXPECT_EQ(count_served_lookups(), 2);
  request.clear_samples();
  EXPECT_EQ(count_served_lookups(), 10);  // Renewals depend on these.
}

TEST_F(QueryResponderTest, LinkToRemovedMemberBecomesEdge) {
  causes_lookup();
  EXPECT_FALSE(answers_.back().has_unprobed_edge_links());
  const auto complete_roster = roster_.get();
  roster_.set(
      make_test_roster({complete_roster->get_members()[0], complete_roster->get_members()[1]}, 2));
  causes_lookup();
  EXPECT_TRUE(answers_.back().has_unprobed_edge_links());
  EXPECT_THAT(answers_.back().unprobed_peer_asns(), testing::Each(2));
  roster_.set(complete_roster);
  causes_lookup();
  EXPECT_FALSE(answers_.back().has_unprobed_edge_links());
}

TEST(LookupBudgetTest, OneRequesterLeavesBytesForAnother) {
  LookupBudget budget;
  while (budget.try_spend(1000, Asn{1}, 2, {})) {
  }
  EXPECT_TRUE(budget.try_spend(250'000, Asn{2}, 2, {}));
}

TEST_F(QueryResponderTest, LinkToJoiningMemberIsEdgeUntilHostAndRequesterInstallRoster) {
  const std::vector<Member> members = roster_.get()->get_members();
  const auto is_reported_as_edge = [&](uint64_t requester_roster_version) {
    requester_roster_version_ = requester_roster_version;
    causes_lookup();
    return answers_.back().has_unprobed_edge_links();
  };
  roster_.set(std::make_shared<Roster>(1, std::vector{members[0], members[1]},
                                       std::vector{members[2].asn}));
  EXPECT_TRUE(is_reported_as_edge(1));
  EXPECT_TRUE(is_reported_as_edge(2));
  for (const uint64_t version : {2, 3}) {
    roster_.set(make_test_roster(members, version));
    EXPECT_TRUE(is_reported_as_edge(1));
    EXPECT_THAT(answers_.back().unprobed_peer_asns(), testing::ElementsAre(2, 2));
    EXPECT_FALSE(is_reported_as_edge(2));
  }
}

TEST_F(QueryResponderTest, RestartKeepsPeerJoinVersion) {
  const std::vector<Member> members = roster_.get()->get_members();
  roster_.set(make_test_roster({members[0], members[1]}));
  roster_.set(make_test_roster(members, 2));
  ASSERT_EQ(probes_.get_links().back().peer_join_version, 2);
  SimulatedNetwork restarted_network(loop_);
  RosterHolder restarted_roster(roster_.get(), {{members[2].asn, 2}});
  const ProbePool restarted_probes(loop_, restarted_network.get_transport(kManager),
                                   restarted_roster, {make_member_link("3b", 3, "")});
  EXPECT_EQ(restarted_probes.get_links().back().peer_join_version, 2);
}

TEST_F(QueryResponderTest, UnsignedSurveyDeclaresUnprobedLinks) {
  const Link probed{.id = {"edge"}, .probe = Endpoint{}};
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY);
  probes_.set_links({probed, {.id = {"port"}, .kind = wire::LINK_KIND_IXP}, {.id = {"transit"}}});
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_ABSENT_WITH_UNPROBED_IXP);
  probes_.set_links({probed, {.id = {"transit"}}});
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_ABSENT_WITH_UNPROBED_EDGE);
  probes_.set_links({probed});
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_ABSENT);
  EXPECT_EQ(lookup_count_, 0);
}

TEST_F(QueryResponderTest, UnsignedSurveyNeedsSamplesAfterTrafficAndASignedSurveyAfterAGap) {
  probes_.set_links({{.id = {"edge"}, .probe = Endpoint{}}});
  add_bucket(kVictim, 0s);
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_NEEDS_SAMPLES);
  loop_.run_for(10s);
  summary_.Clear();
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_ABSENT);
  summary_.add_gaps()->set_start_age_ms(500);
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY);
}

TEST_F(QueryResponderTest, UnsignedSurveyNeedsASignedOneWithoutASummary) {
  probes_.set_links({{.id = {"edge"}, .probe = Endpoint{}}});
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope&) { return false; });
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY);
  network_.disconnect(kManager, kProbe);
  EXPECT_EQ(run_unsigned_survey(), wire::SURVEY_VERDICT_NEEDS_SIGNED_SURVEY);
}

TEST_F(QueryResponderTest, FrequentSurveysShareTwoSummariesASecond) {
  int reply_count = 0;
  for (int index = 0; index < 100; ++index) {
    responder_.handle_surveys(
        {{make_unsigned_survey(), true, [&](wire::SurveyVerdict) { ++reply_count; }}});
    loop_.run_for(50ms);
  }
  loop_.run_for(1s);
  EXPECT_EQ(reply_count, 100);
  EXPECT_LE(summary_count_, 14);
}

TEST_F(QueryResponderTest, MemberIsBusyIfItsUnknownSamplesWouldInvalidateTheAnswer) {
  std::vector<Link> links(129, {.probe = Endpoint{}});
  for (size_t index = 0; index < links.size(); ++index) links[index].id = {std::to_string(index)};
  const std::vector<Sample> samples(4096,
                                    {build_digest_input({.destination = kVictim}), loop_.now()});
  const auto request = std::make_shared<wire::Request>();
  *request->mutable_query()->mutable_samples() = encode_sample_batch(samples, loop_.now(), 1s, 1s);
  *request->mutable_query()->mutable_watch()->mutable_filter() =
      to_wire(TrafficFilter{{kVictim, 32}});
  std::vector<wire::Answer> answers;
  for (; links.size() >= 128; links.pop_back()) {
    probes_.set_links(links);
    responder_.handle_query({kAsn, request, {loop_.now()}, loop_.now() + 3s},
                            [&](const wire::Answer& answer) { answers.push_back(answer); });
    loop_.run_for(3s);
  }
  ASSERT_EQ(answers.size(), 2);
  EXPECT_TRUE(answers[0].has_busy_retry_after_ms());
  EXPECT_EQ(answers[1].query().links_size(), 128);
  EXPECT_TRUE(check_link_sample_pairs(answers[1].query(), samples.size()));
}

}  // namespace
}  // namespace bifrost
