// Members that break the protocol, as mocks on the simulated network.
#include <gmock/gmock.h>

#include <cmath>

#include "common/protocol_limits.h"
#include "packet/traffic_filter.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/trace/test_alliance.h"
#include "trace/reference_shift.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// Changes a message that member 2 sends on behalf of member 4.
struct RelayFault {
  std::string name;
  std::function<void(wire::Envelope&)> alter_message;
  std::string expected_reason;
};

std::function<void(wire::Envelope&)> alter_answer(
    const std::function<void(wire::Signed&, wire::DelegationReply&)>& alter) {
  return [alter](wire::Envelope& message) {
    if (!message.has_delegation_reply()) return;
    wire::DelegationReply& reply = *message.mutable_delegation_reply();
    for (wire::Signed& answer : *reply.mutable_answers()) {
      if (answer.signer_asn() == 4) alter(answer, reply);
    }
  };
}

std::function<void(wire::Envelope&)> shift_reference(Duration shift) {
  return [shift](wire::Envelope& message) {
    if (!message.has_delegation()) return;
    wire::ReferenceTime& reference = *message.mutable_delegation()->mutable_reference();
    reference.set_time_ns(reference.time_ns() + shift.count());
  };
}

wire::Signed sign_unrelated_answer() {
  wire::Answer answer;
  answer.set_request_hash(std::string(32, 'x'));
  answer.mutable_query();
  return FakeSigner({4}).sign(SignatureDomain::kAnswer, answer.SerializeAsString());
}

void add_failed_hop(wire::DelegationReply& reply, uint32_t from_asn, uint32_t to_asn) {
  wire::FailedHop& hop = *reply.add_failed_hops();
  hop.set_from_asn(from_asn);
  hop.set_to_asn(to_asn);
}

const std::vector<RelayFault> kRelayFaults = {
    {"AltersAnswer",
     alter_answer([](wire::Signed& answer, auto&) { answer.mutable_payload()->back() ^= 1; }),
     "invalid_answer"},
    {"ReplaysAnswer",
     alter_answer([](wire::Signed& answer, auto&) { answer = sign_unrelated_answer(); }),
     "invalid_answer"},
    {"InventsFailure", alter_answer([](wire::Signed& answer, wire::DelegationReply& reply) {
       answer.set_signer_asn(99);
       *reply.add_failures() = to_wire(MemberFailure{{4}, wire::FAILURE_REASON_UNREACHABLE});
       add_failed_hop(reply, 2, 4);
       add_failed_hop(reply, 5, 4);
     }),
     "unreachable"},
    {"WithholdsAnswer",
     alter_answer([](wire::Signed& answer, auto&) { answer.set_signer_asn(99); }), "timeout"},
    {"WithholdsAnswerAndInventsFailedHop",
     alter_answer([](wire::Signed& answer, wire::DelegationReply& reply) {
       answer.set_signer_asn(99);
       add_failed_hop(reply, 2, 4);
     }),
     "timeout"},
    {"AdvancesReference", shift_reference(200ms), "invalid_answer"},
    {"RewindsReference", shift_reference(-200ms), "invalid_answer"},
    {"AltersRequest",
     [](wire::Envelope& message) {
       if (!message.has_delegation()) return;
       message.mutable_delegation()->mutable_request()->mutable_payload()->back() ^= 1;
     },
     "refused"},
};

class RelayFaultTest : public testing::TestWithParam<RelayFault> {
 protected:
  static RequestResult run_request(const Edges& edges) {
    TestAlliance alliance(edges);
    alliance.interceptor = [](const NodeId& sender, const NodeId&, wire::Envelope& message) {
      if (sender.asn.value == 2) GetParam().alter_message(message);
      return true;
    };
    return alliance.run_request();
  }
};

TEST_P(RelayFaultTest, MemberIsReachedOnAnotherPath) {
  EXPECT_THAT(run_request({{1, 2}, {2, 4}, {1, 3}, {3, 5}, {5, 4}}).answered,
              ElementsAre(1, 2, 3, 4, 5));
}

TEST_P(RelayFaultTest, MemberWithNoOtherPathIsListed) {
  EXPECT_THAT(run_request({{1, 2}, {2, 4}}).failures,
              ElementsAre(Pair(4, GetParam().expected_reason)));
}

INSTANTIATE_TEST_SUITE_P(, RelayFaultTest, testing::ValuesIn(kRelayFaults),
                         [](const auto& info) { return info.param.name; });

// Member 2 drops every answer. It keeps sending progress replies, because it never answers itself.
void withhold_answers(TestAlliance& alliance, const Edges& invented_failed_hops = {}) {
  alliance.handlers[2] = [](const IncomingRequest&, const ReplyFunction&) {};
  alliance.interceptor = [=](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.asn.value != 2 || !message.has_delegation_reply()) return true;
    wire::DelegationReply& reply = *message.mutable_delegation_reply();
    reply.clear_answers();
    reply.mutable_queue_report()->set_sent_ns(INT64_MIN);
    reply.mutable_queue_report()->set_queue_delay_ms(UINT32_MAX);
    for (const auto& [from_asn, to_asn] : invented_failed_hops)
      add_failed_hop(reply, from_asn, to_asn);
    return true;
  };
}

TEST(MisbehaviorTest, HubThatWithholdsAnswersAndClaimsOverloadIsBypassedInEveryRequest) {
  Edges edges = {{1, 2}, {1, 3}};
  for (uint32_t asn = 4; asn < 604; ++asn) edges.insert(edges.end(), {{2, asn}, {3, asn}});
  TestAlliance alliance(edges);
  withhold_answers(alliance);
  for (int index = 0; index < 3; ++index) {
    EXPECT_THAT(alliance.run_request().failures, ElementsAre(Pair(2, "timeout")));
  }
}

TEST(MisbehaviorTest, RelayCannotHideMemberByReportingItsOtherHopsAsFailed) {
  TestAlliance alliance({{1, 2}, {2, 4}, {2, 5}, {1, 3}, {3, 5}, {5, 4}});
  withhold_answers(alliance, {{5, 4}, {4, 5}, {3, 5}, {1, 3}});
  for (int index = 0; index < 3; ++index) {
    EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 3, 4, 5));
    EXPECT_THAT(alliance.run_request(make_query(), {{2}, {4}}).answered, ElementsAre(4));
  }
}

// Sends `request` from member 1 to member 2 without the origin's own checks.
bool is_refused(TestAlliance& alliance, wire::Request request, Asn signer = {1},
                uint64_t clock_id = 1) {
  request.set_clock_id(clock_id);
  wire::Envelope message;
  wire::Delegation& delegation = *message.mutable_delegation();
  *delegation.mutable_request() =
      FakeSigner(signer).sign(SignatureDomain::kRequest, request.SerializeAsString());
  delegation.add_delegated_asns(2);
  delegation.add_delegated_asns(3);
  delegation.set_deadline_ns((alliance.loop.now() + 1s).time_since_epoch().count());
  bool has_refusal = false;
  alliance.interceptor = [&](const NodeId&, const NodeId&, wire::Envelope& reply) {
    has_refusal |= reply.delegation_reply().rejection().reason() == wire::FAILURE_REASON_REFUSED;
    return true;
  };
  alliance.network.get_transport(make_manager_id(1)).send(make_manager_id(2), message);
  alliance.loop.run_for(2s);
  return has_refusal;
}

TEST(MisbehaviorTest, RelayRefusesUnauthorizedRequests) {
  const CounterWatcher rejected_delegations("delegations_rejected_total");
  TestAlliance alliance({{1, 2}, {2, 3}});
  wire::Request foreign_watch = make_query();
  *foreign_watch.mutable_query()->mutable_watch()->mutable_filter() =
      to_wire(TrafficFilter{*parse_prefix("10.0.0.0/8")});
  EXPECT_TRUE(is_refused(alliance, foreign_watch));
  EXPECT_TRUE(is_refused(alliance, make_query("10.3.0.1")));
  EXPECT_TRUE(is_refused(alliance, make_query(), {77}));
  EXPECT_TRUE(is_refused(alliance, wire::Request()));
  wire::Request oversized;
  for (int index = 0; index <= kMaxOrderEntryCount; ++index)
    oversized.mutable_order()->add_limits();
  EXPECT_TRUE(is_refused(alliance, oversized));
  EXPECT_TRUE(is_refused(alliance, make_query(), {1}, 0));  // As from release 0.4.0.
  EXPECT_THAT(alliance.execution_counts, IsEmpty());
  EXPECT_FALSE(is_refused(alliance, make_query()));
  EXPECT_EQ(rejected_delegations.get_increase(), 6);
}

TEST(MisbehaviorTest, RelayPassesOnAPublishedPrefixThatItRefusesItself) {
  TestAlliance alliance({{1, 2}, {2, 3}});
  for (const uint32_t asn : {1, 2, 3}) {
    PublishedPrefixes prefixes{.has_invalid_prefixes = asn == 2};
    if (asn != 2) prefixes.own = {*parse_prefix("192.0.2.0/24")};
    alliance.managers.at(make_manager_id(asn))
        .roster.set_published_state(
            {.prefixes = {{{1}, std::make_shared<const PublishedPrefixes>(prefixes)}}});
  }
  EXPECT_THAT(alliance.run_request(make_query("192.0.2.1")).failures,
              ElementsAre(Pair(2, "refused")));
  EXPECT_EQ(alliance.execution_counts.size(), 2);
}

TEST(MisbehaviorTest, OriginSendsNoQueryForForeignPrefix) {
  TestAlliance alliance(Edges{{1, 2}});
  EXPECT_THAT(alliance.run_request(make_query("10.2.0.1")).failures,
              ElementsAre(Pair(1, "refused"), Pair(2, "refused")));
  EXPECT_EQ(alliance.delegation_count, 0);
}

TEST(MisbehaviorTest, MalformedSignedAnswerIsListed) {
  const CounterWatcher invalid_answers("answers_invalid_total");
  const CounterWatcher unreached_members("members_unreached_total");
  using Result = wire::DirectionResult;
  const std::vector<std::function<void(wire::LinkResult&, Result&)>> defects = {
      [](wire::LinkResult& link, Result&) { link.set_link("a\"b"); },
      [](wire::LinkResult& link, Result&) { link.add_results(); },
      [](wire::LinkResult&, Result& result) { result.set_expected_false_matches(NAN); },
      [](wire::LinkResult&, Result& result) { result.mutable_rates()->set_offered_pps(-1); },
      [](wire::LinkResult&, Result& result) { result.mutable_unknown()->add_deltas(0); },
      [](wire::LinkResult&, Result& result) { result.add_gaps()->set_end_age_ms(INT64_MIN); },
      [](wire::LinkResult&, Result& result) {
        result.add_matches()->mutable_samples()->add_deltas(1);
      }};
  for (const auto& add_defect : defects) {
    TestAlliance alliance(Edges{{1, 2}});
    alliance.handlers[2] = [&](const IncomingRequest&, const ReplyFunction& reply) {
      wire::Answer answer;
      wire::LinkResult& link = *answer.mutable_query()->add_links();
      link.set_link("edge");
      add_defect(link, *link.add_results());
      reply(answer);
    };
    EXPECT_THAT(alliance.run_request().failures, ElementsAre(Pair(2, "invalid_answer")));
  }
  EXPECT_GT(invalid_answers.get_increase(), 0);
  EXPECT_GT(unreached_members.get_increase(), 0);
}

TEST(MisbehaviorTest, UnprobedLinksCountTowardTheLinkLimit) {
  wire::QueryAnswer answer;
  answer.mutable_unprobed_peer_asns()->Resize(4096, 1);
  EXPECT_TRUE(validate_query_answer(answer, 0));
  answer.add_unprobed_peer_asns(1);
  EXPECT_FALSE(validate_query_answer(answer, 0));
}

TEST(InventedMembersTest, OneResponderAddsFewUnreachedMembers) {
  TestAlliance alliance({{1, 2}});
  alliance.handlers[2] = [](const IncomingRequest&, const ReplyFunction& reply) {
    wire::Answer answer;
    answer.mutable_query();
    for (uint32_t asn = 1000; asn < 20'000; ++asn) answer.add_roster_asns(asn);
    reply(answer);
  };
  EXPECT_THAT(alliance.run_request().failures, IsEmpty());
  RosterHolder& holder = alliance.managers.at(make_manager_id(2)).roster;
  holder.set(make_test_roster(holder.get()->get_members(), 2));
  EXPECT_EQ(alliance.run_request().failures.size(), 16);
}

TEST(RepeatedRequestTest, NeighborCannotHaveRequestExecutedWithoutEnd) {
  TestAlliance alliance({{1, 2}, {1, 3}, {2, 3}});
  std::optional<wire::Envelope> copy;
  alliance.interceptor = [&](const NodeId&, const NodeId& receiver, wire::Envelope& message) {
    if (!copy && receiver.asn == Asn{3} && message.has_delegation()) copy = message;
    return true;
  };
  const auto repeat_request = [&] {
    const int previous_count = alliance.execution_counts[3];
    for (int index = 0; index < 100; ++index) {
      wire::Delegation& delegation = *copy->mutable_delegation();
      *delegation.mutable_reference() = to_wire(TimeEstimate{alliance.loop.now()});
      delegation.set_deadline_ns((alliance.loop.now() + 1s).time_since_epoch().count());
      alliance.network.get_transport(make_manager_id(2)).send(make_manager_id(3), *copy);
      alliance.loop.run_for(30ms);
    }
    return alliance.execution_counts[3] - previous_count;
  };
  EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 2, 3));
  EXPECT_EQ(repeat_request(), 2);
  alliance.loop.run_for(60s);
  EXPECT_EQ(repeat_request(), 0);
  EXPECT_THAT(alliance.run_request().answered, ElementsAre(1, 2, 3));
}

TEST(MisbehaviorTest, IncidentRefusesAnswerInWhichAllLinksMatchAllSamples) {
  wire::Request request = make_query();
  wire::Query& query = *request.mutable_query();
  *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix("10.1.0.1")});
  const Sample sample = SampleBatchView::create(query.samples())->get_sample(0, {});
  *query.mutable_samples() = encode_sample_batch(std::vector(4096, sample), {}, 1s, 1s);
  for (const int link_count : {256, 257}) {
    TestAlliance alliance({{1, 2}});
    alliance.handlers[2] = [&](const IncomingRequest&, const ReplyFunction& reply) {
      wire::Answer answer;
      for (int index = 0; index < link_count; ++index) {
        wire::LinkResult& link = *answer.mutable_query()->add_links();
        link.set_link(fmt::format("link{}", index));
        link.add_results()->add_matches()->mutable_samples()->set_bitmap(std::string(512, '\xff'));
      }
      reply(answer);
    };
    EXPECT_EQ(alliance.run_request(request).answered.contains(2), link_count == 256);
  }
}

// Member 2 relays the queries of an incident to member 4, and shifts their reference time.
class ReferenceShiftTest : public testing::Test {
 protected:
  // Returns whether member 4 searched the true reference time in each of three rounds.
  std::vector<bool> run_rounds(Duration hop_round_trip, Duration shift) {
    TestAlliance alliance({{1, 2}, {2, 4}}, 1, {},
                          [=](uint32_t, uint32_t) { return hop_round_trip; });
    alliance.interceptor = [=](const NodeId& sender, const NodeId&, wire::Envelope& message) {
      if (sender.asn.value == 2) shift_reference(shift)(message);
      return true;
    };
    wire::Request request = make_query();
    *request.mutable_query()->mutable_watch()->mutable_filter() =
        to_wire(TrafficFilter{parse_prefix("10.1.0.1").value()});
    request.mutable_query()->mutable_samples()->set_window_before_ms(0);
    request.mutable_query()->mutable_samples()->set_window_after_ms(0);
    TimePoint true_reference;
    std::vector<bool> results;
    alliance.handlers[4] = [&](const IncomingRequest& incoming, const ReplyFunction& reply) {
      const wire::SampleBatch& samples = incoming.request->query().samples();
      const auto [time, error] = incoming.reference;
      last_window_ = 1ms * (samples.window_before_ms() + samples.window_after_ms());
      results.push_back(time - error - 1ms * samples.window_before_ms() <= true_reference &&
                        true_reference <= time + error + 1ms * samples.window_after_ms());
      wire::Answer answer;
      answer.mutable_query();
      reply(answer);
    };
    for (int round = 0; round < 3; ++round) {
      true_reference = alliance.loop.now();
      EXPECT_TRUE(alliance.run_request(request, {Asn{4}}).answered.contains(4));
    }
    return results;
  }

  Duration last_window_{};
};

TEST_F(ReferenceShiftTest, LaterRoundsAllowForAShiftThatTheWallClocksShow) {
  for (const Duration shift : {-200ms, 200ms}) {
    EXPECT_THAT(run_rounds(400ms, shift), ElementsAre(false, true, true));
  }
}

TEST_F(ReferenceShiftTest, HonestRelayWidensNoWindow) {
  EXPECT_THAT(run_rounds(400ms, 0s), ElementsAre(true, true, true));
  EXPECT_EQ(last_window_, 0s);
}

TEST_F(ReferenceShiftTest, WrongWallClocksLeaveTheBoundOfTheRoundTrip) {
  SimulatedLoop loop;
  const TimePoint reference = loop.now();
  wire::Answer answer;
  answer.set_reference_unix_ns((loop.wall_now() + 4s).time_since_epoch().count());
  loop.run_for(900ms);
  EXPECT_FALSE(estimate_reference_shift(answer, reference, reference, loop).exceeds_margin(0s));
  loop.run_for(200ms);
  WindowMarginTable table;
  table.record_shift(Asn{4}, estimate_reference_shift(answer, reference, reference, loop),
                     loop.now());
  wire::Request request;
  table.write_margins(request, loop.now());
  table.write_margins(request, loop.now() + kEvidenceWindow);
  ASSERT_EQ(request.window_margins_size(), 1);
  EXPECT_EQ(request.window_margins(0).margin_ms(), 1100);
}

}  // namespace
}  // namespace bifrost
