// Handshakes whose segments take two links to one victim, with the real probes of both.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "incident/sampling/victim_monitor.h"
#include "tests/unit/incident/incident_fixture.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

// Each probe has its own loop.
class LinkProbe : public ProbeTest {
 public:
  using ProbeTest::call_sampler;
  using ProbeTest::kIn;
  using ProbeTest::kOut;
  using ProbeTest::loop_;
  using ProbeTest::make_ack;
  using ProbeTest::make_answer;
  using ProbeTest::start_probe;

  void record_spec(const PacketSpec& spec, Direction direction) {
    record_samples(std::array{Sample{build_digest_input(spec)}}, direction);
  }

 private:
  void TestBody() override {}
};

class SplitHandshakeTest : public testing::Test, private ProbeClient {
 protected:
  struct Outcomes {
    size_t complete_count = 0;
    size_t incomplete_count = 0;
  };
  // The indexes of the links that a handshake's segments take.
  struct Path {
    int syn_link = 0;
    int answer_link = 0;
    int ack_link = 0;
  };

  void SetUp() override { start_probes(); }

  void start_probes() {
    for (LinkProbe& probe : probes_) probe.start_probe();
    advance_clocks(0s);
  }

  void record_handshake(const Path& path, uint32_t ack_error = 0) {
    ++syn_.source_port;
    const PacketSpec answer = LinkProbe::make_answer(build_digest_input(syn_), sequence_ += 7919);
    PacketSpec ack = LinkProbe::make_ack(answer);
    ack.tcp_acknowledgment += ack_error;
    probes_[path.syn_link].record_spec(syn_, LinkProbe::kOut);
    probes_[path.answer_link].record_spec(answer, LinkProbe::kIn);
    probes_[path.ack_link].record_spec(ack, LinkProbe::kOut);
    advance_clocks(5ms);
  }

  // Each answer takes its SYN's link, and each ACK either link.
  void record_last_hop_handshakes(uint32_t ack_error = 0) {
    for (int index = 0; index < 1200; ++index) {
      record_handshake({index % 2, index % 2, index / 2 % 2}, ack_error);
    }
  }

  Outcomes measure_outcomes() {
    std::optional<Measurement> result;
    monitor_.measure_traffic({.filter = {{syn_.destination, syn_.destination.get_bit_count()}},
                              .max_sample_count = 2048},
                             [&](Measurement measurement) { result = std::move(measurement); });
    advance_clocks(250ms);
    const auto count_samples = [&](Handshake handshake) -> size_t {
      return std::ranges::count(result.value().samples.details, handshake,
                                &SampleDetail::handshake);
    };
    return {count_samples(Handshake::kComplete), count_samples(Handshake::kIncomplete)};
  }

  PacketSpec syn_ = make_spec("198.18.0.1");

 private:
  void advance_clocks(Duration duration) {
    const TimePoint end =
        std::max({loop_.now(), probes_[0].loop_.now(), probes_[1].loop_.now()}) + duration;
    for (SimulatedLoop* loop : {&loop_, &probes_[0].loop_, &probes_[1].loop_}) {
      if (loop->now() < end) loop->run_for(end - loop->now());
    }
  }

  const std::vector<Link>& get_links() const override { return links_; }
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    loop_.post([response = probes_[link == links_[0].id ? 0 : 1].call_sampler(request),
                on_done = std::move(on_done)] { on_done(response); });
  }
  void request_lookup(const LinkId& /*link*/, wire::LookupRequest /*request*/, Duration /*timeout*/,
                      Callback<wire::LookupResponse> /*on_done*/) override {
    ADD_FAILURE();
  }
  void request_evidence(const LinkId& /*link*/, wire::EvidenceRequest /*request*/,
                        Duration /*timeout*/,
                        Callback<wire::EvidenceResponse> /*on_done*/) override {
    ADD_FAILURE();
  }

  std::vector<Link> links_ = {
      {.id = {"first"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}},
      {.id = {"second"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}}};
  std::array<LinkProbe, 2> probes_;
  uint32_t sequence_ = 0;
  SimulatedLoop loop_;
  VictimMonitor monitor_{loop_, *this};
};

TEST_F(SplitHandshakeTest, AckOnAnotherLinkCompletesAHandshake) {
  for (const char* victim : {"198.18.0.1", "2001:db8::1"}) {
    syn_ = make_spec(victim);
    ++syn_.source.bytes[1];
    record_last_hop_handshakes();
    const Outcomes outcomes = measure_outcomes();
    EXPECT_GT(outcomes.complete_count, 400) << victim;
    EXPECT_EQ(outcomes.incomplete_count, 0) << victim;
  }
}

TEST_F(SplitHandshakeTest, AckWithAWrongNumberCompletesNothing) {
  record_last_hop_handshakes(1);
  const Outcomes outcomes = measure_outcomes();
  EXPECT_EQ(outcomes.complete_count, 0);
  EXPECT_GT(outcomes.incomplete_count, 400);
}

TEST_F(SplitHandshakeTest, ClientsCompleteRightAfterBothProbesRestart) {
  start_probes();
  for (int index = 0; index < 400; ++index) {
    record_handshake({index % 2, index / 2 % 2, index / 4 % 2});
  }
  const Outcomes outcomes = measure_outcomes();
  EXPECT_GT(outcomes.complete_count, 70);
  EXPECT_EQ(outcomes.incomplete_count, 0);
}

TEST_F(SplitHandshakeTest, ClientsWithOnePathDoNotHideASplit) {
  for (int index = 0; index < 400; ++index) {
    record_handshake({index % 2, index / 2 % 2, index / 4 % 2});
    for (int count = 0; count < 3; ++count) record_handshake({index % 2, index % 2, index % 2});
  }
  const Outcomes outcomes = measure_outcomes();
  EXPECT_GT(outcomes.complete_count, 400);
  EXPECT_EQ(outcomes.incomplete_count, 0);
}

class TwoVictimLinksTest : public IncidentTest {
 protected:
  static constexpr std::array kVictimLinks = {"a-victim", "a-victim2"};

  TwoVictimLinksTest() { has_second_victim_link_ = traffic_.are_answers_visible = true; }

  // Each SYN and each ACK takes either link to the victim.
  void add_split_clients(Path path, double pps, const Path& answer_path = {}) {
    for (const char* syn_link : kVictimLinks) {
      path.back() = syn_link;
      for (const char* ack_link : kVictimLinks) {
        Flow& clients = add_clients(path, pps / 4);
        clients.ack_link = ack_link;
        clients.answer_path = answer_path;
      }
    }
  }

  void add_split_flood(Path path, double pps, const Path& answer_path = {}) {
    for (const char* link : kVictimLinks) {
      path.back() = link;
      add_flow(path, pps / 2).answer_path = answer_path;
    }
  }
};

TEST_F(TwoVictimLinksTest, ClientRateIncludesTheLinkWithoutAnswers) {
  add_split_clients(kFromC, 400, kFromC);
  start_alliance();
  add_split_flood(kFromC, 4000, kFromC);
  open_incident();
  run_for(45s);
  const Rule rule = get_rule("c-edge");
  EXPECT_NEAR(rule.classes.value().verified_rate.pps, 800, 200);
}

TEST_F(TwoVictimLinksTest, FloodThatStartsAsALinkFailsIsNamedInTime) {
  Flow& clients = add_clients({"d-edge", "a-d", "a-victim2"}, 200);
  add_clients(kFromC, 1000);
  start_alliance();
  clients.path = kFromD;
  add_flow(kFromC, 800);
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(10s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

// The member drops most of the flood before the victim's link, so it samples its inbound links.
// There, only the clients have handshakes, because answers to forged sources take the default
// route.
TEST_F(IncidentTest, FloodThatSaturatesTheVictimsLinkIsJudgedByThatLinksHandshakes) {
  traffic_.are_answers_visible = true;
  for (const Path& path : {kFromB, kFromC, kFromD}) add_clients(path, 20);
  start_alliance();
  open_incident();
  add_flow({"c-edge", "b-c", "a-b"}, 2500);
  run_for(3s);
  add_flow(kFromC, 1500).answer_path = {"a-edge", "a-victim"};
  run_for(10s);
  expect_limits_throughout({"c-edge"}, 20s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

class UnansweredServicesTest : public IncidentTest {
 protected:
  UnansweredServicesTest() {
    traffic_.are_answers_visible = true;
    for (const Path& path : {kFromC, kFromD}) add_clients(path, 10);
  }

  void open_subnet_incident() {
    Alert alert = make_alert();
    alert.filter.destination = make_prefix(alert.filter.destination.address, 24);
    open_incident(alert);
  }
};

TEST_F(UnansweredServicesTest, FloodToUnusedAddressesIsLimitedAlthoughItsLinksClientsConnect) {
  start_alliance();
  Flow& flood = add_flow(kFromC, 500);
  flood.host_count = 200;
  flood.is_answered = false;
  run_for(2s);
  open_subnet_incident();
  run_for(8s);
  flood.delivered_count = flood.dropped_count = 0;
  expect_limits_throughout({"c-edge"}, 80s);
  EXPECT_GT(flood.dropped_count, 5 * flood.delivered_count);
  flood.pps = 0;
  run_for(75s);
  EXPECT_EQ(get_limited_links(), Names{});
}

// The parameters are the numbers of the flood's unused addresses and of the clients' hosts.
class FewUnusedAddressesTest : public UnansweredServicesTest,
                               public testing::WithParamInterface<std::pair<uint32_t, uint32_t>> {};

TEST_P(FewUnusedAddressesTest, FloodIsLimitedBesideClientsOfAnyNumberOfHosts) {
  add_clients(kFromC, 40).host_count = GetParam().second;
  // Once contacted, an unused address is no header value of the flood.
  Flow& flood = add_flow(kFromC, 8, "198.18.0.200");
  flood.host_count = GetParam().first;
  flood.is_answered = false;
  start_alliance();
  flood.pps = 1000;
  open_subnet_incident();
  run_for(5s);
  expect_limits_throughout({"c-edge"}, 20s);
}

INSTANTIATE_TEST_SUITE_P(
    Targets, FewUnusedAddressesTest,
    testing::ValuesIn<std::vector<FewUnusedAddressesTest::ParamType>>({{3, 1}, {50, 150}}));

TEST_F(UnansweredServicesTest, CrowdOfManySaturatedServersIsNoFlood) {
  traffic_.victim_answer_pps = 2;
  Flow& crowd = add_clients(kFromB, 10);
  crowd.host_count = 100;
  start_alliance();
  crowd.pps = 500;
  run_for(2s);
  open_subnet_incident();
  run_for(12s);
  EXPECT_EQ(get_named_links(), Names{});
}

TEST_F(UnansweredServicesTest, ReroutedClientsOfManyHostsAreNoFlood) {
  Flow& clients = add_clients(kFromD, 80);
  clients.host_count = 250;
  start_alliance();
  add_flow(kFromC, 3000);
  clients.pps = 0;
  add_clients(kFromB, 80).host_count = 250;
  run_for(1s);
  open_subnet_incident();
  run_for(12s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(UnansweredServicesTest, BurstOfConnectionsToAnotherPortIsNoSignature) {
  Flow& burst = add_clients(kFromD, 0);
  burst.spec.destination_port = 9000;
  start_alliance();
  add_flow(kFromB, 1000).spec.headers = {.tcp_window = 512};
  open_incident();
  for (int index = 0; index < 3; ++index) {
    run_for(10300ms);
    burst.pps = 100;
    run_for(1500ms);
    burst.pps = 0;
  }
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_F(UnansweredServicesTest, FloodToOneClosedPortGetsItsSignature) {
  start_alliance();
  open_incident();
  run_for(12s);
  Flow& flood = add_flow(kFromC, 500);
  flood.spec.destination_port = 9000;
  flood.is_answered = false;
  run_for(10s);
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

class PlainAckRuleTest : public IncidentTest {
 protected:
  void limit_ack_flood() {
    traffic_.are_answers_visible = true;
    clients_ = &add_clients(kFromD, 100);
    add_flow(kFromD, 100).spec.vector = wire::VECTOR_TCP_ACK;
    start_alliance();
    add_flow(kFromC, 3000).spec.vector = wire::VECTOR_TCP_ACK;
    open_incident({.filter = {make_alert().filter.destination}});
    run_for(5s);
    ASSERT_EQ(get_rule("c-edge").match.filter.vector, wire::VECTOR_TCP_ACK);
  }

  Flow* clients_ = nullptr;
};

TEST_F(PlainAckRuleTest, ClientsWhoseAcksItDropsGetNoSynRule) {
  limit_ack_flood();
  clients_->path = kFromC;
  for (int second = 0; second < 40; ++second) {
    run_for(1s);
    ASSERT_EQ(get_rules().size(), 1) << second << " s";
  }
}

TEST_F(PlainAckRuleTest, SynFloodOnItsLinkIsLimited) {
  limit_ack_flood();
  add_flow(kFromC, 1000);
  run_for(10s);
  EXPECT_EQ(get_rules().size(), 2);
}

// The rule belongs to the incident of the /24, so the host's driver has no count of it.
class PrefixAckRuleTest : public IncidentTest {
 protected:
  void limit_ack_flood() {
    traffic_.are_answers_visible = true;
    add_clients(kFromC, 300);
    start_alliance();
    Flow& udp_flood = add_flow(kFromD, 2000);
    udp_flood.spec.vector = wire::VECTOR_UDP;
    udp_flood.spec.source_port = 4444;
    open_incident({.filter = {make_alert().filter.destination}});
    run_for(7s);
    Flow& ack_flood = add_flow(kFromC, 4000, "198.18.0.2");
    ack_flood.spec.vector = wire::VECTOR_TCP_ACK;
    ack_flood.host_count = 200;
    run_for(2s);
    ASSERT_TRUE(submit_alert({.filter = {*parse_prefix("198.18.0.0/24")}}));
    run_for(2s);
    ASSERT_EQ(get_rule("c-edge").match.filter,
              TrafficFilter(*parse_prefix("198.18.0.0/24"), wire::VECTOR_TCP_ACK));
  }

  bool has_syn_rule() {
    return std::ranges::any_of(get_rules(), [](const Rule& rule) {
      return rule.match.filter.vector == wire::VECTOR_TCP_SYN;
    });
  }
};

TEST_F(PrefixAckRuleTest, ClientsOfAHostGetNoSynRule) {
  traffic_.counts_drops = true;
  ASSERT_NO_FATAL_FAILURE(limit_ack_flood());
  for (int second = 0; second < 50; ++second) {
    run_for(1s);
    ASSERT_FALSE(has_syn_rule()) << second << " s";
  }
}

TEST_F(PrefixAckRuleTest, ClientsOfAHostGetNoSynRuleWithoutADropCounter) {
  ASSERT_NO_FATAL_FAILURE(limit_ack_flood());
  for (int second = 0; second < 50; ++second) {
    run_for(1s);
    ASSERT_FALSE(has_syn_rule()) << second << " s";
  }
}

TEST_F(PrefixAckRuleTest, SynFloodOnAHostIsLimited) {
  ASSERT_NO_FATAL_FAILURE(limit_ack_flood());
  add_flow(kFromC, 3000);
  run_for(10s);
  EXPECT_TRUE(has_syn_rule());
}

// The inbound probes see answers only to the clients. Those to forged sources take another route.
TEST_F(IncidentTest, SynFloodWithHiddenAnswersIsUndecidedWithoutTheVictimsProbe) {
  traffic_.are_answers_visible = true;
  for (const Path& path : {kFromB, kFromC, kFromD}) add_clients(path, 20);
  start_alliance();
  add_flow(kFromC, 1500).answer_path = {"a-edge", "a-victim"};
  run_for(3s);
  kill_probe("a-victim@a");
  open_incident();
  run_for(20s);
  const wire::IncidentFindings findings = get_view().findings;
  std::map<std::string, wire::Verdict> verdicts;
  for (const auto* entries : {&findings.undecided_entries(), &findings.minor_entries()}) {
    for (const auto& entry : *entries) verdicts[entry.link()] = entry.verdict();
  }
  EXPECT_THAT(verdicts, testing::ElementsAre(testing::Pair("b-edge", wire::VERDICT_LEGITIMATE),
                                             testing::Pair("c-edge", wire::VERDICT_UNDECIDED),
                                             testing::Pair("d-edge", wire::VERDICT_LEGITIMATE)));
}

// The parameters are the interval in ms at which the second link's mirror delivers its packets, and
// whether its input recognizes that they are late.
class LateMirrorTest : public TwoVictimLinksTest,
                       public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void start_batch() {
    traffic_.hold_mirror(kLateEnd, true);
    timer_ = loop_.schedule(1ms * std::get<0>(GetParam()), [this, start = loop_.now()] {
      traffic_.hold_mirror(kLateEnd, false);
      timer_ = loop_.schedule(21ms, [this] { start_batch(); });
      if (!std::get<1>(GetParam())) return;
      for (const Direction direction : kDirections) {
        traffic_.get_mirror(kLateEnd).report_gap(
            direction, {wire::GAP_REASON_STALLED, start + 50ms, loop_.now()});
      }
    });
  }

 private:
  static constexpr const char* kLateEnd = "a-victim2@a";

  Timer timer_;
};

TEST_P(LateMirrorTest, OnlyTheFloodIsLimited) {
  add_split_clients(kFromD, 200);
  start_alliance();
  start_batch();
  add_split_flood(kFromC, 2000);
  open_incident();
  run_for(10s);
  expect_limits_throughout({"c-edge"}, 40s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

INSTANTIATE_TEST_SUITE_P(Intervals, LateMirrorTest,
                         testing::Combine(testing::Values(2500, 5000), testing::Bool()));

}  // namespace
}  // namespace bifrost
