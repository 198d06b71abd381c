// Replies to the victim's own requests are no flood, and hide none.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

struct ReplyCase {
  Vector alert_vector = wire::VECTOR_ANY;
  Vector reply_vector = wire::VECTOR_ANY;
  uint32_t server_count = 1;
};

class OwnRequestTest : public IncidentTest {
 protected:
  static constexpr std::string_view kVictim = "198.18.0.1";
  static constexpr std::string_view kServer = "203.0.113.0";

  OwnRequestTest() { min_rate_ = {100}; }  // The default.

  // Sends packets with the victim's address toward the servers behind d-edge.
  Flow& add_requests(Vector vector, double pps, uint32_t server_count = 1,
                     const Path& path = {"a-victim", "a-d", "d-edge"}) {
    Flow& requests = add_flow(path, pps, kServer);
    requests.spec.vector = vector;
    requests.spec.source_prefixes = {*parse_prefix(kVictim)};
    requests.spec.destination_port = vector == wire::VECTOR_UDP ? 53 : 443;
    requests.host_count = server_count;
    return requests;
  }

  Flow& add_replies(Vector vector, double pps, uint32_t server_count = 1) {
    Flow& replies = add_flow(kFromD, pps);
    replies.spec.vector = vector;
    replies.spec.source_prefixes = {{*parse_address(kServer), server_count == 1 ? 32 : 24}};
    return replies;
  }

  // Makes `replies` answer each packet of `requests`.
  static void answer_requests(Flow& requests, Flow& replies) {
    replies.requests = &requests;
    replies.pps = 0;
  }

  void add_exchange(const ReplyCase& each, double pps) {
    const bool is_dns = each.reply_vector == wire::VECTOR_DNS_RESPONSE;
    Flow& requests =
        add_requests(is_dns ? wire::VECTOR_UDP : wire::VECTOR_TCP_SYN, pps, each.server_count);
    answer_requests(requests, add_replies(each.reply_vector, pps));
  }

  // Flows do not react to loss, so the default `pps` is that of a transfer under a rule.
  Flow& add_transfer(double pps = 300) {
    Flow& acknowledgments = add_requests(wire::VECTOR_UDP, pps / 2);
    Flow& transfer = add_replies(wire::VECTOR_UDP, pps);
    acknowledgments.spec.destination_port = transfer.spec.source_port = 443;
    acknowledgments.spec.source_port = transfer.spec.destination_port = 50000;
    return transfer;
  }

  void open_incident_for(Vector vector) {
    Alert alert = make_alert();
    alert.filter.vector = vector;
    open_incident(alert);
  }

  // Plays a flood of 8 s from `path`, which must be limited.
  void play_flood(const Path& path, Vector vector, Vector alert_vector) {
    add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
    start_alliance();
    run_for(5s);
    Flow& flood = add_flow(path, 2000);
    flood.spec.vector = vector;
    open_incident_for(alert_vector);
    run_for(5s);
    ASSERT_EQ(get_limited_links(), Names{path.front()});
    flood.pps = 0;
  }
};

class SolicitedReplyTest : public OwnRequestTest, public testing::WithParamInterface<ReplyCase> {};

TEST_P(SolicitedReplyTest, RiseAfterFloodIsNotLimited) {
  play_flood(kFromB, wire::VECTOR_UDP, GetParam().alert_vector);
  run_for(75s);
  add_exchange(GetParam(), 250);
  expect_limits_throughout({}, 20s);
  EXPECT_EQ(get_named_links(), Names{"b-edge"});
}

TEST_P(SolicitedReplyTest, RiseDoesNotKeepRuleOfEndedFlood) {
  play_flood(kFromD, GetParam().reply_vector, GetParam().alert_vector);
  run_for(20s);
  add_exchange(GetParam(), 250);
  run_for(55s);
  expect_limits_throughout({}, 5s);
}

TEST_P(SolicitedReplyTest, FloodBesideRiseIsLimitedThroughout) {
  play_flood(kFromB, wire::VECTOR_UDP, GetParam().alert_vector);
  run_for(75s);
  add_exchange(GetParam(), 250);
  run_for(5s);
  Flow& flood = add_flow(kFromC, 2000);
  flood.spec.vector = GetParam().reply_vector;
  run_for(5s);
  EXPECT_LT(measure_delivered_pps(flood, 80s), 0.06 * flood.pps);
  if (GetParam().server_count == 1) {
    EXPECT_EQ(get_named_links(), (Names{"b-edge", "c-edge"}));
  }
}

INSTANTIATE_TEST_SUITE_P(Replies, SolicitedReplyTest,
                         testing::Values(ReplyCase{wire::VECTOR_ANY, wire::VECTOR_DNS_RESPONSE, 1},
                                         ReplyCase{wire::VECTOR_UDP, wire::VECTOR_DNS_RESPONSE,
                                                   256},
                                         ReplyCase{wire::VECTOR_ANY, wire::VECTOR_TCP_SYN_ACK, 256},
                                         ReplyCase{wire::VECTOR_ANY, wire::VECTOR_TCP_RST, 1}),
                         [](const auto& info) {
                           return fmt::format("{}_from_{}", to_string(info.param.reply_vector),
                                              info.param.server_count);
                         });

// The parameter is the service's port and the number of the flood's sources.
class AnsweredFloodTest : public OwnRequestTest,
                          public testing::WithParamInterface<std::pair<uint16_t, uint32_t>> {};

TEST_P(AnsweredFloodTest, AnswersToPort53AreNoQueries) {
  const auto [port, source_count] = GetParam();
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  run_for(5s);
  Flow& flood = add_replies(wire::VECTOR_DNS_RESPONSE, 2000, source_count);
  flood.spec.destination_port = port;
  answer_requests(flood, add_requests(wire::VECTOR_UDP, 2000));
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_limits_throughout({"d-edge"}, 10s);
}

INSTANTIATE_TEST_SUITE_P(Services, AnsweredFloodTest,
                         testing::ValuesIn<std::vector<AnsweredFloodTest::ParamType>>(
                             {{123, 1}, {5060, 1}, {50000, 256}}));

TEST_F(OwnRequestTest, UnansweredQueriesExcuseNoOtherSource) {
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  add_requests(wire::VECTOR_UDP, 1500);
  add_flow(kFromC, 1500).spec.vector = wire::VECTOR_DNS_RESPONSE;
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_limits_throughout({"c-edge"}, 90s);
}

TEST_F(OwnRequestTest, UnansweredQueriesToManyServersExcuseNoFlood) {
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  add_requests(wire::VECTOR_UDP, 1500, 4096);
  add_flow(kFromC, 1000).spec.vector = wire::VECTOR_DNS_RESPONSE;
  run_for(2s);
  open_incident_for(wire::VECTOR_ANY);
  run_for(10s);
  expect_limits_throughout({"c-edge"}, 90s);
}

TEST_F(OwnRequestTest, OtherServersRepliesAreNotLimitedWhileTheBusiestServersFail) {
  play_flood(kFromB, wire::VECTOR_ICMP, wire::VECTOR_ANY);
  add_requests(wire::VECTOR_UDP, 1500, 100).spec.destination = *parse_prefix("192.0.2.0");
  add_exchange({.reply_vector = wire::VECTOR_DNS_RESPONSE, .server_count = 256}, 400);
  expect_limits_throughout({"b-edge"}, 30s);
}

TEST_F(OwnRequestTest, RepliesThatReplaceAFloodAtItsRateDoNotKeepItsRule) {
  play_flood(kFromD, wire::VECTOR_DNS_RESPONSE, wire::VECTOR_ANY);
  add_exchange({.reply_vector = wire::VECTOR_DNS_RESPONSE}, 2000);
  run_for(80s);
  expect_limits_throughout({}, 5s);
}

TEST_F(OwnRequestTest, SampledQueriesToManyServersCountAsAnswered) {
  play_flood(kFromB, wire::VECTOR_ICMP, wire::VECTOR_ANY);
  Flow& background = add_flow({"a-victim", "a-edge"}, 60'000, "192.0.2.1");
  background.spec.vector = wire::VECTOR_UDP;
  background.spec.destination_port = 443;
  run_for(2s);
  add_exchange({.reply_vector = wire::VECTOR_DNS_RESPONSE, .server_count = 256}, 400);
  expect_limits_throughout({"b-edge"}, 12s);
}

// The parameters are the earlier rate of queries, and the rise's delay in steps of 140 ms.
class QueryOnsetTest : public OwnRequestTest,
                       public testing::WithParamInterface<std::tuple<double, int>> {};

TEST_P(QueryOnsetTest, RiseIsNotLimitedInAnyPhase) {
  const auto [earlier_pps, step_count] = GetParam();
  const ReplyCase exchange{.reply_vector = wire::VECTOR_DNS_RESPONSE};
  add_exchange(exchange, earlier_pps);
  play_flood(kFromB, wire::VECTOR_ICMP, wire::VECTOR_ANY);
  add_flow(kFromB, 2000).spec.vector = wire::VECTOR_ICMP;
  run_for(step_count * 140ms);
  add_exchange(exchange, 1000);
  expect_limits_throughout({"b-edge"}, 8s);
}

INSTANTIATE_TEST_SUITE_P(Phases, QueryOnsetTest,
                         testing::Combine(testing::Values(0.0, 30.0), testing::Range(14, 34)));

// The parameter is the time by which the replies overlap the flood, and their number of servers.
class EndedReflectionTest : public OwnRequestTest,
                            public testing::WithParamInterface<std::pair<int, uint32_t>> {};

TEST_P(EndedReflectionTest, RepliesAboveHalfThePeakDoNotKeepRule) {
  const auto [overlap_s, server_count] = GetParam();
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  Flow& flood = add_flow(kFromD, 600);
  flood.spec.vector = wire::VECTOR_DNS_RESPONSE;
  open_incident_for(wire::VECTOR_ANY);
  run_for(5s);
  add_exchange({.reply_vector = wire::VECTOR_DNS_RESPONSE, .server_count = server_count}, 1000);
  run_for(std::chrono::seconds(overlap_s));
  ASSERT_EQ(get_limited_links(), Names{"d-edge"});
  flood.pps = 0;
  run_for(80s);
  expect_limits_throughout({}, 5s);
}

INSTANTIATE_TEST_SUITE_P(
    Replies, EndedReflectionTest,
    testing::ValuesIn<std::vector<EndedReflectionTest::ParamType>>({{10, 1}, {10, 256}, {0, 1}}));

// The parameter is the flood's rate before and after the replies start.
class RepliesOnOtherLinkTest : public OwnRequestTest,
                               public testing::WithParamInterface<std::pair<double, double>> {};

TEST_P(RepliesOnOtherLinkTest, RuleOfFloodWithTheServersAddressStays) {
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  Flow& flood = add_replies(wire::VECTOR_DNS_RESPONSE, GetParam().first);
  flood.path = kFromC;
  open_incident_for(wire::VECTOR_ANY);
  run_for(10s);
  add_exchange({.reply_vector = wire::VECTOR_DNS_RESPONSE}, 2500);
  flood.pps = GetParam().second;
  for (int second = 0; second < 90; ++second)
    ASSERT_LT(measure_delivered_pps(flood, 1s), 150) << second << " s";
}

INSTANTIATE_TEST_SUITE_P(Floods, RepliesOnOtherLinkTest,
                         testing::ValuesIn<std::vector<RepliesOnOtherLinkTest::ParamType>>(
                             {{1000, 1000}, {1500, 1000}, {350, 250}}));

// The parameter is the flood's vector and rate.
class ForgedServerTest : public OwnRequestTest,
                         public testing::WithParamInterface<std::pair<Vector, double>> {};

TEST_P(ForgedServerTest, RuleStaysWhileTheVictimUsesTheServerThatTheFloodForges) {
  const auto [vector, pps] = GetParam();
  add_flow(kFromB, 50).spec.vector = vector;
  start_alliance();
  Flow& flood = add_replies(vector, pps);
  flood.spec.headers.payload_size = 1450;
  if (vector == wire::VECTOR_UDP) flood.spec.source_port = 123;
  flood.spec.destination_port = 40000;
  open_incident_for(wire::VECTOR_ANY);
  run_for(10s);
  if (vector == wire::VECTOR_UDP) {
    add_transfer(1200);
  } else {
    add_exchange({.reply_vector = vector}, 1200);
  }
  for (int second = 0; second < 100; ++second)
    ASSERT_LT(measure_delivered_pps(flood, 1s), 200) << second << " s";
}

INSTANTIATE_TEST_SUITE_P(
    Floods, ForgedServerTest,
    testing::ValuesIn<std::vector<ForgedServerTest::ParamType>>({{wire::VECTOR_DNS_RESPONSE, 3000},
                                                                 {wire::VECTOR_DNS_RESPONSE, 1000},
                                                                 {wire::VECTOR_UDP, 3000}}));

TEST_F(OwnRequestTest, TransferThatIgnoresLossDoesNotKeepRuleOfEndedFlood) {
  play_flood(kFromD, wire::VECTOR_UDP, wire::VECTOR_ANY);
  run_for(20s);
  add_transfer(1000);
  run_for(60s);
  expect_limits_throughout({}, 5s);
}

TEST_F(OwnRequestTest, StubResolverWithOneSocketIsNotLimited) {
  play_flood(kFromB, wire::VECTOR_UDP, wire::VECTOR_ANY);
  run_for(75s);
  Flow& queries = add_requests(wire::VECTOR_UDP, 250);
  queries.spec.source_port = 50000;
  answer_requests(queries, add_replies(wire::VECTOR_DNS_RESPONSE, 250));
  expect_limits_throughout({}, 20s);
}

// The parameter is the socket's port and its number of servers.
class ResolverSocketTest : public AnsweredFloodTest {};

TEST_P(ResolverSocketTest, RepliesToQueriesWithDnsHeaderAreNotLimited) {
  const auto [port, server_count] = GetParam();
  play_flood(kFromB, wire::VECTOR_ICMP, wire::VECTOR_ANY);
  Flow& queries = add_requests(wire::VECTOR_UDP, 400, server_count);
  queries.spec.source_port = port;
  queries.spec.headers.payload_size = 40;
  queries.payload_prefix = 0x1234'0100'0001'0000;
  answer_requests(queries, add_replies(wire::VECTOR_DNS_RESPONSE, 400));
  expect_limits_throughout({"b-edge"}, 20s);
}

INSTANTIATE_TEST_SUITE_P(Sockets, ResolverSocketTest,
                         testing::ValuesIn<std::vector<ResolverSocketTest::ParamType>>(
                             {{53, 1}, {5353, 1}, {45353, 256}}));

TEST_F(OwnRequestTest, DnsResponsesToPort53AreNoQueries) {
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  Flow& responses = add_requests(wire::VECTOR_UDP, 2000);
  responses.spec.source_port = 53;
  responses.payload_prefix = 0x1234'8100'0001'0000;
  add_replies(wire::VECTOR_DNS_RESPONSE, 2000).spec.destination_port = 53;
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_limits_throughout({"d-edge"}, 10s);
}

// The parameter says whether the victim's link has a probe.
class ForgedRequestTest : public OwnRequestTest, public testing::WithParamInterface<bool> {};

TEST_P(ForgedRequestTest, RequestsInTransitDoNotExcuseTheirReflection) {
  if (!GetParam()) unprobed_ends_ = {"a-victim@a"};
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  run_for(5s);
  Flow& requests = add_requests(wire::VECTOR_UDP, 2000, 1, {"a-edge", "a-d", "d-edge"});
  answer_requests(requests, add_replies(wire::VECTOR_DNS_RESPONSE, 2000));
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_limits_throughout({"d-edge"}, 10s);
}

INSTANTIATE_TEST_SUITE_P(VictimProbe, ForgedRequestTest, testing::Bool());

TEST_F(OwnRequestTest, TransferDoesNotHidePulsesFromTheirRule) {
  play_flood(kFromD, wire::VECTOR_UDP, wire::VECTOR_ANY);
  add_transfer(1000);
  Flow& pulses = add_flow(kFromD, 0);
  pulses.spec.vector = wire::VECTOR_UDP;
  for (int index = 0; index < 4; ++index) {
    expect_limits_throughout({"d-edge"}, 44s);
    pulses.pps = 500;
    expect_limits_throughout({"d-edge"}, 1s);
    pulses.pps = 0;
  }
}

// The parameters are the flood's pause in s, and whether a new host connects every second.
class ConnectedClientsTest : public OwnRequestTest,
                             public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(ConnectedClientsTest, PlainRuleStaysWhileItsFloodLasts) {
  const auto [pause_s, has_new_hosts] = GetParam();
  add_flow(kFromD, 100).spec.vector = wire::VECTOR_UDP;
  Flow& acknowledgments = add_requests(wire::VECTOR_UDP, 2000);
  Flow& transfer = add_replies(wire::VECTOR_UDP, 40);
  transfer.path = kFromD2;
  acknowledgments.spec.destination_port = transfer.spec.source_port = 443;
  acknowledgments.spec.source_port = transfer.spec.destination_port = 50000;
  start_alliance();
  Flow& flood = add_flow(kFromD, 4000);
  flood.spec.vector = wire::VECTOR_UDP;
  open_incident_for(wire::VECTOR_ANY);
  run_for(2s);
  for (int second = 1; second < 130; ++second) {
    if (has_new_hosts) {
      acknowledgments.spec.destination.address.bytes[3] = second;
      transfer.spec.source_prefixes = {acknowledgments.spec.destination};
      acknowledgments.spec.source_port = transfer.spec.destination_port = 50000 + second;
    }
    flood.pps = second % (pause_s + 1) == 0 ? 4000 : 0;
    run_for(500ms);
    if (pause_s > 0) flood.pps = 0;
    run_for(500ms);
    ASSERT_EQ(get_limited_links(), Names{"d-edge"}) << second << " s";
  }
}

INSTANTIATE_TEST_SUITE_P(Floods, ConnectedClientsTest,
                         testing::Combine(testing::Values(0, 40), testing::Bool()));

class EndedSignatureTest : public OwnRequestTest {
 protected:
  // Ends a flood that has a signature, and then plays a transfer with its headers for 55 s.
  void play_transfer_after_flood(double transfer_pps) {
    add_flow(kFromB, 50).spec.vector = wire::VECTOR_UDP;
    start_alliance();
    Flow& flood = add_flow(kFromD, 2000);
    flood.spec.vector = wire::VECTOR_UDP;
    flood.spec.headers.payload_size = 900;
    open_incident_for(wire::VECTOR_ANY);
    run_for(5s);
    ASSERT_EQ(get_rule("d-edge").match.filter.upper_layer_length, 908);
    flood.pps = 0;
    run_for(20s);
    add_transfer(transfer_pps).spec.headers = flood.spec.headers;
    run_for(55s);
  }
};

TEST_F(EndedSignatureTest, TransferDoesNotKeepSignatureOfEndedFlood) {
  play_transfer_after_flood(300);
  expect_limits_throughout({}, 5s);
}

TEST_F(EndedSignatureTest, TransferThatIgnoresLossDoesNotKeepSignatureOfEndedFlood) {
  play_transfer_after_flood(1000);
  run_for(5s);
  expect_limits_throughout({}, 5s);
}

class ManyTransfersTest : public OwnRequestTest {
 protected:
  // Each transfer has its own server and socket.
  void add_transfers(bool is_answered) {
    for (int index = 0; index < 24; ++index) {
      const std::string server = "203.0.113." + std::to_string(8 * index);
      Flow& transfer = add_replies(wire::VECTOR_UDP, 150);
      transfer.spec.source_prefixes = {*parse_prefix(server)};
      Flow& acknowledgments = add_flow({"a-victim", "a-edge"}, is_answered ? 75 : 0, server);
      acknowledgments.spec.vector = wire::VECTOR_UDP;
      acknowledgments.spec.source_prefixes = {*parse_prefix(kVictim)};
      acknowledgments.spec.destination_port = transfer.spec.source_port = 443;
      acknowledgments.spec.source_port = transfer.spec.destination_port = 50000 + index;
    }
  }

  void play_transfers(bool is_answered) {
    add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
    start_alliance();
    add_transfers(is_answered);
    open_incident_for(wire::VECTOR_ANY);
  }
};

TEST_F(ManyTransfersTest, AnsweredTransfersAreNoFloodAndHideNone) {
  play_transfers(true);
  expect_limits_throughout({}, 12s);
  add_flow(kFromD, 2000).spec.vector = wire::VECTOR_UDP;
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
  EXPECT_THAT(get_view().unreached, testing::IsEmpty());
}

TEST_F(ManyTransfersTest, UnansweredStreamsAreLimited) {
  play_transfers(false);
  run_for(5s);
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
}

TEST_F(OwnRequestTest, TransferDoesNotKeepRuleOfEndedFlood) {
  play_flood(kFromD, wire::VECTOR_UDP, wire::VECTOR_ANY);
  run_for(20s);
  const Flow& transfer = add_transfer();
  run_for(55s);
  ASSERT_GT(transfer.dropped_count, 0);
  expect_limits_throughout({}, 5s);
}

TEST_F(OwnRequestTest, DownloadsOfAnyNumberAreNoFlood) {
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  for (int index = 0; index < 200; ++index) {
    const std::string server = "203.0.113." + std::to_string(index);
    Flow& transfer = add_replies(wire::VECTOR_UDP, 30);
    transfer.spec.source_prefixes = {*parse_prefix(server)};
    Flow& acknowledgments = add_requests(wire::VECTOR_UDP, 10);
    acknowledgments.spec.destination = *parse_prefix(server);
    acknowledgments.spec.destination_port = transfer.spec.source_port = 443;
    acknowledgments.spec.source_port = transfer.spec.destination_port = 50000 + index;
  }
  open_incident_for(wire::VECTOR_ANY);
  expect_limits_throughout({}, 5s);
}

TEST_F(OwnRequestTest, OtherProbesProveATransferWhileTheVictimsProbeIsDown) {
  add_flow(kFromB, 20).spec.vector = wire::VECTOR_ICMP;
  start_alliance();
  add_transfer(1000);
  open_incident_for(wire::VECTOR_ANY);
  run_for(3s);
  kill_probe("a-victim@a");
  expect_limits_throughout({}, 15s);
  start_probe("a-victim@a");
  expect_limits_throughout({}, 15s);
}

// The victim sends only on a second link. The parameter says whether it has TCP connections there.
class AsymmetricRouteTest : public OwnRequestTest, public testing::WithParamInterface<bool> {};

TEST_P(AsymmetricRouteTest, OtherCustomerLinkProvesRepliesOnlyIfItCarriesConnections) {
  has_second_victim_link_ = true;
  const Path egress = {"a-victim2", "a-d", "d-edge"};
  Flow& download = add_replies(wire::VECTOR_TCP_ACK, 200);
  Flow& acknowledgments = add_requests(wire::VECTOR_TCP_ACK, GetParam() ? 100 : 0, 1, egress);
  download.tcp_sequence = acknowledgments.tcp_sequence = 1;
  download.spec.source_port = 443;
  acknowledgments.spec.source_port = download.spec.destination_port = 50000;
  start_alliance();
  answer_requests(add_requests(wire::VECTOR_UDP, 1000, 256, egress),
                  add_replies(wire::VECTOR_DNS_RESPONSE, 1000));
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_limits_throughout(GetParam() ? Names{} : Names{"d-edge"}, 10s);
}

INSTANTIATE_TEST_SUITE_P(Egress, AsymmetricRouteTest, testing::Bool());

// The parameter says whether the errors quote the victim's SYN-ACKs.
class UnreachableErrorTest : public OwnRequestTest, public testing::WithParamInterface<bool> {};

TEST_P(UnreachableErrorTest, ErrorsBesideASynFloodAreAFloodUnlessTheyQuoteTheVictim) {
  traffic_.are_answers_visible = true;
  add_clients(kFromB, 50);
  start_alliance();
  add_flow(kFromC, 3000);
  Flow& errors = add_flow(kFromD, 200);
  errors.spec.vector = wire::VECTOR_ICMP;
  errors.icmp_type_and_code = 0x030d;
  Flow& syn_acks = add_requests(wire::VECTOR_TCP_SYN_ACK, 200, 4096);
  if (GetParam()) answer_requests(syn_acks, errors);
  open_incident_for(wire::VECTOR_ANY);
  run_for(1s);
  expect_limits_throughout(GetParam() ? Names{"c-edge"} : Names{"c-edge", "d-edge"}, 15s);
}

INSTANTIATE_TEST_SUITE_P(Quotes, UnreachableErrorTest, testing::Bool());

// A SYN flood forges sources within the alerted prefix, which therefore receives the SYN-ACKs too.
class BackscatterTest : public OwnRequestTest {
 protected:
  BackscatterTest() { has_second_victim_link_ = true; }

  Flow& start_syn_flood(double pps) {
    add_clients(kFromB, 50);
    start_alliance();
    syn_flood_ = &add_flow(kFromC, pps);
    syn_flood_->spec.source_prefixes = {*parse_prefix("198.18.0.128/25")};
    return *syn_flood_;
  }

  Flow& add_syn_acks(const Path& path, double pps) {
    Flow& flow = add_flow(path, pps, "198.18.0.128");
    flow.host_count = 128;
    flow.spec.vector = wire::VECTOR_TCP_SYN_ACK;
    flow.spec.source_prefixes = {*parse_prefix(kVictim)};
    return flow;
  }

  // The victim's SYN-ACKs to the flood, with their retransmissions.
  Flow& add_backscatter(const Path& path, double pps) {
    Flow& flow = add_syn_acks(path, pps);
    flow.host_count = 1;
    flow.requests = syn_flood_;
    return flow;
  }

  void open_prefix_incident() {
    open_incident({.filter = {*parse_prefix("198.18.0.0/24")}});
    run_for(5s);
  }

  Flow* syn_flood_ = nullptr;
};

TEST_F(BackscatterTest, RepliesThatTheMemberDiscardsAreNoFlood) {
  start_syn_flood(1500);
  add_backscatter({"a-victim"}, 1500);
  open_prefix_incident();
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
  EXPECT_EQ(get_limited_links(), Names{"c-edge"});
}

TEST_F(BackscatterTest, RetransmittedRepliesToAnotherCustomerAreNoFlood) {
  Flow& flood = start_syn_flood(1500);
  Flow& replies = add_backscatter({"a-victim", "a-victim2"}, 1500);
  open_prefix_incident();
  flood.pps = 0;
  replies.pps = 500;
  expect_limits_throughout({"c-edge"}, 31s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(BackscatterTest, FloodThatCopiesTheRepliesOnAnotherLinkIsLimited) {
  start_syn_flood(1500);
  add_backscatter({"a-victim", "a-victim2"}, 1500);
  add_syn_acks({"d-edge", "a-d", "a-victim2"}, 1500);
  open_prefix_incident();
  EXPECT_EQ(get_limited_links(), (Names{"c-edge", "d-edge"}));
}

TEST_F(BackscatterTest, MoreRepliesThanTheRequestsExplainAreLimited) {
  start_syn_flood(200);
  add_backscatter({"a-victim", "a-victim2"}, 4000);
  open_prefix_incident();
  EXPECT_TRUE(get_limited_links().contains("a-victim"));
}

TEST_F(BackscatterTest, RepliesOnASecondLinkAreNoFlood) {
  start_syn_flood(1500);
  add_backscatter({"a-victim2"}, 1500);
  open_prefix_incident();
  expect_limits_throughout({"c-edge"}, 20s);
}

TEST_F(BackscatterTest, SecondLinkIsLimitedIfItsSourcesReceivedNoRequests) {
  start_syn_flood(1500);
  Flow& flood = add_syn_acks({"a-victim2"}, 1500);
  flood.spec.source_prefixes = {*parse_prefix("198.18.0.64/26")};
  flood.spec.source_port = 8443;
  open_prefix_incident();
  EXPECT_EQ(get_limited_links(), (Names{"a-victim2", "c-edge"}));
}

TEST_F(BackscatterTest, SameFloodOnACustomerLinkIsNoReply) {
  Flow& flood = start_syn_flood(1500);
  flood.spec.vector = wire::VECTOR_UDP;
  flood.spec.source_prefixes = {*parse_prefix(kVictim)};
  add_flow({"a-victim2", "a-victim"}, 1000).spec = flood.spec;
  open_prefix_incident();
  EXPECT_EQ(get_limited_links(), (Names{"a-victim2", "c-edge"}));
}

}  // namespace
}  // namespace bifrost
