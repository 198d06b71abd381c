#include "incident/sampling/sample_stream.h"

#include <gtest/gtest.h>

#include "common/protocol_limits.h"
#include "tests/unit/evidence/test_rounds.h"

namespace bifrost {
namespace {

class HiddenAnswerTest : public testing::Test {
 protected:
  // Adds 100 SYNs on each of two links. Those of "a-edge" always have a handshake.
  void add_round(Duration time, Handshake handshake_on_b, Duration span = {}) {
    WeightedSamples samples{.duration = 1s};
    for (uint32_t index = 0; index < 200; ++index) {
      const PacketSpec spec{.tcp_sequence = ++packet_count_, .tcp_flags = kTcpFlagSyn};
      samples.add_sample({build_digest_input(spec), TimePoint(time + span * (index % 100) / 100)},
                         {.handshake = index < 100 ? Handshake::kComplete : handshake_on_b});
    }
    wire::QueryAnswer answer;
    add_matches(add_edge_link(answer, "a-edge"), 1, make_range(0, 100));
    add_matches(add_edge_link(answer, "b-edge"), 1, make_range(100, 100));
    const auto round = std::make_shared<RoundResult>(Asn{1}, std::move(samples));
    round->add_answer(Asn{2}, answer);
    stream_.window.add_round(round);
    stream_.update_entries();
  }

  // A link that lacks its expected handshakes is judged by its rate.
  bool expects_handshakes_on_b() const {
    return stream_.found.entries.at(1).traffic.at(0).expected_handshake_count > 0;
  }

  SampleStream stream_{.groups = {{.uses_handshakes = true}}};
  uint32_t packet_count_ = 0;
};

TEST_F(HiddenAnswerTest, BurstWithoutAnswersIsNoAsymmetricRoute) {
  add_round(100s, Handshake::kUnknown);
  EXPECT_FALSE(expects_handshakes_on_b());
  add_round(103s, Handshake::kUnknown);
  EXPECT_TRUE(expects_handshakes_on_b());
}

TEST_F(HiddenAnswerTest, LinkWithRecentAnswersHasNoAsymmetricRoute) {
  add_round(100s, Handshake::kComplete);
  for (const Duration time : {108s, 111s}) add_round(time, Handshake::kUnknown);
  EXPECT_FALSE(expects_handshakes_on_b());
  add_round(114s, Handshake::kUnknown);
  EXPECT_TRUE(expects_handshakes_on_b());
}

TEST_F(HiddenAnswerTest, OneIntervalOfTheHistoryShowsAnAsymmetricRoute) {
  stream_.source = SampleSource::kHistory;
  add_round(100s, Handshake::kUnknown, 1s);
  EXPECT_FALSE(expects_handshakes_on_b());
  stream_.window = {};
  add_round(100s, Handshake::kUnknown, 5s);
  EXPECT_TRUE(expects_handshakes_on_b());
}

TEST(SampleStreamTest, RiseOfAcksOnALinkCountsWithAPartialProfileUnlessSynsArrive) {
  NormalTraffic normal{.is_partial = true};
  normal.ceilings_pps.emplace().fill(1000);
  for (const bool has_syns : {false, true}) {
    WeightedSamples samples{.duration = 1s};
    for (uint32_t index = 0; index < 100; ++index) {
      const PacketSpec spec{.tcp_sequence = index,
                            .tcp_flags = has_syns && index < 50 ? kTcpFlagSyn : kTcpFlagAck};
      samples.add_sample({build_digest_input(spec)});
    }
    SampleStream stream{SampleSource::kVictim};
    stream.update_groups(samples, {*parse_prefix("0.0.0.0/0")}, normal, {}, EarlierFlood::kNone);
    const TrafficGroup& acks = stream.groups.back();
    ASSERT_EQ(acks.filter.vector, wire::VECTOR_TCP_ACK);
    EXPECT_TRUE(acks.is_outside_flood);
    EXPECT_EQ(acks.surplus_pps > 0, !has_syns);
  }
}

}  // namespace
}  // namespace bifrost
