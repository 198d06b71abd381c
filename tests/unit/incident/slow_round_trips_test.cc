// Managers and probes whose messages take seconds, and members that answer `busy`. Nothing is lost.
#include "tests/unit/incident/incident_fixture.h"

namespace bifrost {
namespace {

class SlowRoundTripTest : public IncidentTest {
 protected:
  static NodeId get_manager_node(char member, int index) {
    return {get_asn(member), Role::kManager, std::to_string(index)};
  }

  // Without a `round_trip`, the managers stay disconnected.
  void reconnect_members(char left, char right, std::optional<Duration> round_trip) {
    for (const int left_index : {0, 1}) {
      for (const int right_index : {0, 1}) {
        const NodeId left_node = get_manager_node(left, left_index);
        const NodeId right_node = get_manager_node(right, right_index);
        network_.disconnect(left_node, right_node);
        if (round_trip) network_.connect(left_node, right_node, *round_trip);
      }
    }
  }

  // The victim reaches c only through b, and has no heartbeats with it.
  void delay_member_behind_relay(Duration round_trip) {
    reconnect_members('a', 'c', std::nullopt);
    reconnect_members('b', 'c', round_trip);
  }

  void delay_victim(Duration round_trip) {
    for (const char member : {'b', 'c', 'd'}) reconnect_members('a', member, round_trip);
  }

  void delay_probe(char member, const std::string& link, Duration round_trip) {
    const NodeId probe{get_asn(member), Role::kProbe, link};
    for (const int index : {0, 1}) {
      network_.disconnect(get_manager_node(member, index), probe);
      network_.connect(get_manager_node(member, index), probe, round_trip);
    }
  }

  // The deadlines of L4.
  void expect_entries_in_time(const Names& links) {
    run_for(10s);
    EXPECT_EQ(get_named_links(), links);
    run_for(20s);
    EXPECT_EQ(get_limited_links(), links);
  }

  bool is_listed_as_unreached(char member) {
    return std::ranges::count(get_view().unreached, get_asn(member), &UnreachedMember::asn) > 0;
  }

  // Every lookup of `member` fails as if its budget were exhausted, until `end_time`.
  void refuse_lookups(char member, TimePoint end_time) {
    edit_answers(member, [this, end_time](wire::QueryAnswer& answer, size_t sample_count) {
      if (loop_.now() >= end_time || sample_count == 0) return;
      std::vector<uint32_t> indexes(sample_count);
      std::iota(indexes.begin(), indexes.end(), 0);
      answer.clear_links();
      wire::LinkResult& link = *answer.add_links();
      link.set_link("d-edge");
      link.set_kind(wire::LINK_KIND_EXTERNAL);
      wire::DirectionResult& result = *link.add_results();
      *result.mutable_unknown() = encode_index_set(indexes);
      result.add_gaps()->set_reason(wire::GAP_REASON_BUSY);
    });
  }

  // The flood ends 12 s before the alert, so only a round of the history can trace it.
  void send_short_flood(const Path& path) {
    Flow& flood = add_flow(path, 2000);
    run_for(1s);
    flood.pps = 0;
    run_for(9s);
  }
};

TEST_F(SlowRoundTripTest, MemberBehindARelayIsNamedAndLimited) {
  start_alliance();
  delay_member_behind_relay(4s);
  add_flow(kFromC, 2000);
  add_flow(kFromD, 2000);
  open_incident();
  expect_entries_in_time({"c-edge", "d-edge"});
}

TEST_F(SlowRoundTripTest, SlowVictimNamesAndLimitsItsEntries) {
  start_alliance();
  delay_victim(4s);
  add_flow(kFromC, 2000);
  add_flow(kFromD, 2000);
  open_incident();
  expect_entries_in_time({"c-edge", "d-edge"});
}

TEST_F(SlowRoundTripTest, FirstOwnRoundDoesNotWaitForARoundOfUploadedSamples) {
  start_alliance();
  delay_victim(3s);
  delay_probe('a', "a-victim", 400ms);
  add_flow(kFromD, 2000);
  run_for(3s);
  get_service().add_flow_samples(capture_delivered(1s));
  id_ = submit_alert(make_alert()).value().incident.id;
  run_for(300ms);
  ASSERT_EQ(get_view().findings.round_count(), 1);
  run_for(2700ms);  // No answer to that round has arrived yet.
  EXPECT_EQ(get_limited_links(), Names{"d-edge"});
}

TEST_F(SlowRoundTripTest, UnprobedEntryOfASlowMemberIsNamedAndLimited) {
  unprobed_ends_ = {"d-edge@d"};
  add_flow({"d-edge2", "a-d", "a-victim"}, 20);
  start_alliance();
  reconnect_members('a', 'd', 4s);
  add_flow(kFromD, 2000);
  open_incident();
  expect_entries_in_time({"a-d"});
}

TEST_F(SlowRoundTripTest, LimitBehindARelayIsRenewed) {
  start_alliance();
  add_flow(kFromC, 500);
  open_incident();
  run_for(3s);
  delay_member_behind_relay(4s);
  expect_limits_throughout({"c-edge"}, 130s);
}

TEST_F(SlowRoundTripTest, LimitsOfASlowVictimAreRenewed) {
  start_alliance();
  add_flow(kFromC, 500);
  add_flow(kFromD, 500);
  open_incident();
  run_for(3s);
  delay_victim(4s);
  expect_limits_throughout({"c-edge", "d-edge"}, 130s);
}

TEST_F(SlowRoundTripTest, CloseReachesASlowMember) {
  start_alliance();
  add_flow(kFromC, 500);
  open_incident();
  run_for(3s);
  ASSERT_EQ(get_limited_links(), Names{"c-edge"});
  delay_member_behind_relay(4s);
  ASSERT_TRUE(close_incident());
  run_for(15s);
  EXPECT_EQ(get_limited_links(), Names{});
}

TEST_F(SlowRoundTripTest, EntryWithASlowProbeIsNamedAndLimited) {
  start_alliance();
  delay_probe('c', "c-edge", 1600ms);
  add_flow(kFromC, 2000);
  open_incident();
  expect_entries_in_time({"c-edge"});
}

TEST_F(SlowRoundTripTest, ProbeWhoseRoundTripExceedsTheUsualTimeoutIsAwaited) {
  start_alliance();
  delay_probe('c', "c-edge", 4s);
  add_flow(kFromC, 500);
  open_incident();
  expect_entries_in_time({"c-edge"});
  expect_limits_throughout({"c-edge"}, 100s);
}

TEST_F(SlowRoundTripTest, LimitOfASlowEnforcerIsPlacedAndRenewed) {
  start_alliance();
  const NodeId enforcer{get_asn('c'), Role::kEnforcer, "0"};
  for (const int index : {0, 1}) {
    network_.disconnect(get_manager_node('c', index), enforcer);
    network_.connect(get_manager_node('c', index), enforcer, 4s);
  }
  add_flow(kFromC, 500);
  open_incident();
  expect_entries_in_time({"c-edge"});
  expect_limits_throughout({"c-edge"}, 100s);
}

TEST_F(SlowRoundTripTest, EndedFloodOfASlowMemberIsNamed) {
  start_alliance();
  delay_member_behind_relay(4s);
  send_short_flood(kFromC);
  open_incident();
  run_for(20s);
  EXPECT_EQ(get_named_links(), Names{"c-edge"});
}

TEST_F(SlowRoundTripTest, BusyHistoryRoundIsRepeatedAndListedUntilThen) {
  start_alliance();
  send_short_flood(kFromD);
  refuse_lookups('d', loop_.now() + 9s);
  open_incident();
  run_for(3s);
  for (int step = 0; step < 200 && get_named_links().empty(); ++step) {
    ASSERT_TRUE(is_listed_as_unreached('d')) << "at step " << step;
    run_for(100ms);
  }
  EXPECT_EQ(get_named_links(), Names{"d-edge"});
  run_for(20s);
  EXPECT_FALSE(is_listed_as_unreached('d'));
}

TEST_F(SlowRoundTripTest, BusyMemberStaysListedWhileOnlyNewerSamplesHaveItsAnswer) {
  add_flow(kFromB, 500);
  start_alliance();
  send_short_flood(kFromD);
  refuse_lookups('d', loop_.now() + 7s);
  open_incident();
  run_for(1s);
  for (int step = 0; step < 300 && !get_named_links().contains("d-edge"); ++step) {
    ASSERT_TRUE(is_listed_as_unreached('d')) << "at step " << step;
    run_for(100ms);
  }
  EXPECT_THAT(get_named_links(), testing::Contains("d-edge"));
}

TEST_F(SlowRoundTripTest, BusyMembersOffThePathDoNotDelayTheLimitsOfANewEntry) {
  constexpr size_t kHostCount = 20;
  const auto format_host = [](size_t index) {
    return fmt::format("198.18.{}.{}", index / 2, 1 + index % 2 * 128);
  };
  start_alliance();
  network_.set_interceptor([](const NodeId& sender, const NodeId&, wire::Envelope& message) {
    if (sender.asn >= get_asn('c') && message.has_delegation_reply()) {
      wire::DelegationReply& reply = *message.mutable_delegation_reply();
      reply.clear_answers();
      reply.mutable_rejection()->set_reason(wire::FAILURE_REASON_BUSY);
    }
    return true;
  });
  for (size_t index = 0; index < kHostCount; ++index) add_flow(kFromB, 100, format_host(index));
  run_for(3s);
  for (size_t index = 0; index < kHostCount; ++index)
    ASSERT_TRUE(submit_alert(make_alert(format_host(index))));
  run_for(20s);
  ASSERT_EQ(get_rules().size(), kHostCount);
  for (size_t index = 0; index < kHostCount; ++index)
    add_flow({"b-edge2", "a-b", "a-victim"}, 100, format_host(index));
  run_for(10s);
  EXPECT_EQ(get_rules().size(), 2 * kHostCount);
}

}  // namespace
}  // namespace bifrost
