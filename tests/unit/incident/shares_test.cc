// L1: each entry's share of the traffic before the limits.
#include "incident/sampling/entry_rates.h"
#include "tests/unit/evidence/test_rounds.h"
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

TEST(EntryRatesTest, InheritedRatesDoNotDiluteFurtherEntry) {
  const DirectedLink inherited{Asn{1}, LinkId{"inherited"}};
  const DirectedLink further{Asn{2}, LinkId{"further"}};
  EntryRates rates;
  rates.inherit_rates({{inherited, {200, 200}}}, 1000);
  EXPECT_EQ(rates.get_total_pps(), 1000);
  SampleStream stream{SampleSource::kHistory};
  stream.found.entries = {{.key = {inherited}, .delivered_pps = 200},
                          {.key = {further}, .delivered_pps = 800}};
  rates.add_stream(stream, [](const DirectedLink&) { return std::nullopt; }, 0);
  EXPECT_NEAR(rates.get_rate(inherited).pps, 200, 1e-6);
  EXPECT_NEAR(rates.get_rate(further).pps, 800, 1e-6);
}

TEST(EntryRatesTest, SilentMemberKeepsItsPartOfAStream) {
  const DirectedLink reached{Asn{1}, LinkId{"reached"}};
  const DirectedLink silent{Asn{2}, LinkId{"silent"}};
  const auto find_count = [](const DirectedLink&) { return std::nullopt; };
  EntryRates rates;
  SampleStream stream{SampleSource::kOffered};
  stream.found.entries = {{.key = {reached}, .sample_fraction = 0.25}};
  rates.add_stream(stream, find_count, 1000,
                   std::array{UnreachedMember{.asn = silent.asn, .failure = MemberFailure{}}});
  EXPECT_NEAR(rates.get_total_pps(), 1000, 1e-6);
  stream.found.entries.push_back({.key = {silent}, .sample_fraction = 0.75});
  rates.add_stream(stream, find_count, 1000);
  EXPECT_NEAR(rates.get_rate(silent).pps, 750, 1e-6);
}

// The probe of `east` has recorded 60 of its 300 packets. The other 240 end at a boundary.
class EntryGapTest : public testing::Test {
 protected:
  // Returns the rates of `east` and of all links, if the probe of `east` reports `east_pps`.
  std::pair<double, double> measure_rates(double east_pps,
                                          const std::map<DirectedLink, double>& counted_pps) {
    const RoundOutcome outcome{.result = make_round(make_range(0, 400))};
    wire::QueryAnswer victim_answer;
    add_matches(add_member_link(victim_answer, "a-b", east_.asn), 1, make_range(0, 400));
    outcome.result->add_answer(Asn{1}, victim_answer);
    wire::QueryAnswer answer;
    answer.set_has_unprobed_edge_links(has_unprobed_link_);
    wire::DirectionResult& exit = add_member_link(answer, "a-b", Asn{1});
    exit.set_direction(wire::DIRECTION_OUT);
    add_matches(exit, 1, make_range(0, 400));
    wire::DirectionResult& east = add_edge_link(answer, east_.id.value);
    add_matches(east, 1, make_range(0, 60));
    *east.mutable_unknown() = encode_index_set(make_range(60, 340));
    east.add_gaps()->set_lost_fraction(1);
    east.mutable_rates()->set_offered_pps(east_pps);
    wire::DirectionResult& west = add_edge_link(answer, west_.id.value);
    add_matches(west, 1, make_range(300, 100));
    west.mutable_rates()->set_offered_pps(100);
    outcome.result->add_answer(east_.asn, answer);
    EvidenceWindow window;
    window.add_round(outcome.result);
    EntryRates rates;
    rates.add_round(window, outcome, counted_pps);
    return {std::round(rates.get_rate(east_).pps), std::round(rates.get_total_pps())};
  }

  const DirectedLink east_{Asn{2}, LinkId{"east"}};
  const DirectedLink west_{Asn{2}, LinkId{"west"}};
  bool has_unprobed_link_ = false;
};

TEST_F(EntryGapTest, OnlyUnobservedLinkGetsTheSamplesOfItsGap) {
  EXPECT_EQ(measure_rates(100, {}), std::pair(300.0, 400.0));
}

TEST_F(EntryGapTest, CountedPacketsOfTheGapAreInTheTotalOnce) {
  EXPECT_EQ(measure_rates(300, {{east_, 300}, {west_, 100}}), std::pair(300.0, 400.0));
}

TEST_F(EntryGapTest, LinkBesideAnUnprobedOneGetsAtMostItsCount) {
  has_unprobed_link_ = true;
  EXPECT_EQ(measure_rates(100, {}), std::pair(100.0, 400.0));
}

class ShareTest : public IncidentTest {
 protected:
  double get_share(const std::string& link) {
    const IncidentView view = get_view();
    for (const auto& entry : view.findings.ingress()) {
      if (entry.link() == link) return entry.share();
    }
    return 0;
  }

  void run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = loop_.now() + 10s;
    while (!condition() && loop_.now() < deadline) run_for(2ms);
  }
};

TEST_F(ShareTest, MovingFloodDoesNotDiluteConstantEntry) {
  start_alliance();
  add_flow(kFromB, 1000);
  Flow* moving = &add_flow(kFromC, 3000);
  open_incident();
  for (const Path& path : {kFromD, kFromD2}) {
    run_for(10s);
    moving->pps = 0;
    moving = &add_flow(path, 3000);
  }
  run_for(10s);
  EXPECT_NEAR(get_share("b-edge"), 0.25, 0.03);
  EXPECT_NEAR(get_share("c-edge") + get_share("d-edge") + get_share("d-edge2"), 0.75, 0.03);
}

TEST_F(ShareTest, PacketsThatLeaveTheVictimsMemberTwiceCountOnce) {
  start_alliance();
  add_flow({"a-edge", "a-edge2", "d-edge", "a-d", "a-victim"}, 1000);
  add_flow(kFromB, 3000);
  open_incident();
  run_for(300ms);
  EXPECT_NEAR(get_share("a-edge"), 0.25, 0.04);
}

// The small entry has too few samples in the first round, which already limits the large one.
TEST_F(ShareTest, EntryThatIsFoundLaterInTheFirstSecondIsNotOverrated) {
  start_alliance();
  add_flow(kFromC, 900);
  add_flow(kFromD, 100);
  run_for(80ms);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_until([&] { return get_share("d-edge") > 0; });
  EXPECT_NEAR(get_share("d-edge"), 0.1, 0.04);
}

TEST_F(ShareTest, SharesHoldInFirstSecondOfFlood) {
  start_alliance();
  add_flow(kFromC, 6000);
  add_flow(kFromD, 3000);
  run_for(150ms);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(500ms);
  EXPECT_NEAR(get_share("c-edge"), 2.0 / 3, 0.05);
}

TEST_F(ShareTest, AnsweredSynsFromBeforeLimitDoNotInflateUnlimitedEntry) {
  traffic_.are_answers_visible = true;
  policies_['d'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(kFromC, 2700);
  add_flow(kFromD, 300);
  run_for(1s);
  id_ = submit_alert(make_alert()).value().incident.id;
  for (int step = 0; step < 16; ++step) {
    run_for(500ms);
    ASSERT_NEAR(get_share("d-edge"), 0.1, 0.03) << step;
  }
}

TEST_F(ShareTest, TrafficAfterFloodDoesNotDiluteShare) {
  add_flow(kFromB, 1000);
  start_alliance();
  Flow& flood = add_flow(kFromC, 9000);
  open_incident();
  run_for(30s);
  flood.pps = 0;
  run_for(20s);
  const double share = get_share("c-edge");
  EXPECT_NEAR(share, 0.9, 0.05);
  run_for(40s);
  EXPECT_EQ(get_share("c-edge"), share);
}

TEST_F(ShareTest, ClientsThatReenterDoNotRemoveFloodOfTheirLinkFromTotal) {
  traffic_.are_answers_visible = true;
  add_clients(kFromCViaD, 50);
  start_alliance();
  add_flow(kFromD, 3000);
  add_flow(kFromB, 1000);
  open_incident();
  run_for(40s);
  EXPECT_NEAR(get_share("b-edge"), 0.25, 0.03);
}

TEST_F(ShareTest, OutageOfMemberDoesNotLowerItsShare) {
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromD, 1000);
  kill_managers('c');
  open_incident();
  run_for(20s);
  start_managers('c');
  run_for(10s);
  EXPECT_NEAR(get_share("c-edge"), 0.75, 0.05);
}

TEST_F(ShareTest, ProbesThatSendNoSamplesDoNotInflateOtherEntries) {
  start_alliance();
  add_flow(kFromC, 4000);
  add_flow(kFromD, 1000);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    return !message.has_sample_response() || (sender.name != "a-victim" && sender.name != "a-b");
  });
  open_incident();
  run_for(3s);
  EXPECT_NEAR(get_share("d-edge"), 0.2, 0.03);
}

TEST_F(ShareTest, FirstRoundAwaitsAllProbesOfTheVictim) {
  has_second_victim_link_ = true;
  start_alliance();
  const NodeId manager{get_asn('a'), Role::kManager, "0"};
  const NodeId probe{get_asn('a'), Role::kProbe, "a-victim"};
  network_.disconnect(manager, probe);
  network_.connect(manager, probe, 80ms);
  add_flow(kFromC, 4000);
  add_flow({"d-edge", "a-d", "a-victim2"}, 1000);
  open_incident();
  run_until([&] { return !get_named_links().empty(); });
  EXPECT_EQ(get_named_links(), (Names{"c-edge", "d-edge"}));
  EXPECT_NEAR(get_share("d-edge"), 0.2, 0.03);
}

TEST_F(ShareTest, LimitOfAnEarlierDriverDoesNotInflateOtherEntries) {
  policies_['d'].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  start_alliance();
  add_flow(kFromC, 4000);
  add_flow(kFromD, 1000);
  open_incident();
  run_until([&] { return !get_limited_links().empty(); });
  kill_managers('a');
  run_for(2s);
  start_managers('a');
  run_until([&] { return get_share("d-edge") > 0; });
  EXPECT_NEAR(get_share("d-edge"), 0.2, 0.03);
}

TEST_F(ShareTest, UploadRaisesShareOfFloodThatIsNewerThanTheVictimsSamples) {
  for (const char member : {'c', 'd'}) policies_[member].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  add_flow(kFromD, 50);
  start_alliance();
  add_flow(kFromC, 2000);
  open_incident();
  run_for(200ms);
  network_.set_interceptor([](const NodeId&, const NodeId&, wire::Envelope& message) {
    return !message.has_sample_response();
  });
  add_flow(kFromD, 6000);
  ASSERT_TRUE(get_service().add_samples(id_, capture_delivered(400ms)));
  run_until([&] { return get_share("d-edge") > 0; });
  // Since the first flood began, d-edge has carried 2,580 of 9,780 packets.
  EXPECT_NEAR(get_share("d-edge"), 0.26, 0.06);
}

// The victim's rate is below its earlier peak, and the slow probe's count is newer than the others.
TEST_F(ShareTest, PauseBeforeAFloodIsNotTakenForALimit) {
  for (const char member : {'c', 'd'}) policies_[member].defaults.mode = wire::POLICY_MODE_DRY_RUN;
  Flow& earlier_traffic = add_flow(kFromD, 900);
  start_alliance();
  earlier_traffic.pps = 0;
  const NodeId probe{get_asn('c'), Role::kProbe, "c-edge"};
  for (const char* name : {"0", "1"}) {
    const NodeId manager{get_asn('c'), Role::kManager, name};
    network_.disconnect(manager, probe);
    network_.connect(manager, probe, 40ms);
  }
  open_incident();
  run_for(1850ms);
  add_flow(kFromC, 1500);
  add_flow(kFromD, 1500);
  double max_share = 0;
  for (int step = 0; step < 60; ++step) {
    run_for(100ms);
    max_share = std::max(max_share, get_share("c-edge"));
  }
  EXPECT_NEAR(max_share, 0.5, 0.08);
}

TEST_F(ShareTest, FailedLookupsDoNotLowerShareOfTheirLink) {
  start_alliance();
  add_flow(kFromC, 3000);
  add_flow(kFromD, 1000);
  network_.set_interceptor([](const NodeId& sender, auto&&...) { return sender.name != "c-edge"; });
  open_incident();
  run_until([&] { return get_share("d-edge") > 0; });
  network_.set_interceptor(nullptr);
  run_until([&] { return get_share("c-edge") > 0; });
  EXPECT_NEAR(get_share("c-edge"), 0.75, 0.08);
}

// The outbound probe has samples of the flood before it has a rate.
TEST_F(ShareTest, FirstRoundOfAYoungFloodIncludesAnUnprobedEntry) {
  unprobed_ends_ = {"a-edge@a"};
  start_alliance();
  add_flow(kFromD, 3000);
  add_flow({"a-edge", "a-victim"}, 3000);
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.name == "a-victim" && message.has_sample_response())
      message.mutable_sample_response()->clear_rates();
    return true;
  });
  run_for(300ms);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_until([&] { return get_share("d-edge") > 0; });
  EXPECT_NEAR(get_share("d-edge"), 0.5, 0.1);
}

TEST_F(ShareTest, ClientsThatReenterFromAFloodedLinkDoNotInflateShares) {
  traffic_.are_answers_visible = true;
  add_clients(kFromCViaD, 50);
  start_alliance();
  add_flow(kFromC, 1000);
  add_flow(kFromD, 1000);
  open_incident();
  run_for(30s);
  EXPECT_NEAR(get_share("c-edge"), 0.52, 0.05);
}

}  // namespace
}  // namespace bifrost
