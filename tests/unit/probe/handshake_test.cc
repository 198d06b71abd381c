#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <random>

#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class HandshakeTest : public ProbeTest {
 protected:
  struct Outcomes {
    size_t answered_count = 0;
    size_t completed_count = 0;
    bool operator==(const Outcomes&) const = default;
  };

  HandshakeTest() { syn_.source = *parse_address("203.0.113.7"); }

  wire::HandshakeReport request_report(Duration max_age = 30s, Direction direction = kOut) {
    const TrafficFilter filter{{syn_.destination, syn_.destination.get_bit_count()}};
    return call_sampler(make_sample_request(filter, max_age, direction)).handshakes();
  }

  static Outcomes count_outcomes(const wire::HandshakeReport& report) {
    const size_t count = report.samples().ages_ms_size();
    return {count, decode_index_set(report.completed(), count).value().size()};
  }

  Outcomes request_outcomes(Duration delay = 300ms) {
    loop_.run_for(delay);
    return count_outcomes(request_report());
  }

  void record_spec(const PacketSpec& spec, Direction direction = kOut) {
    record_samples(std::array{Sample{build_digest_input(spec)}}, direction);
  }

  // Records the SYN and an answer, which it returns.
  PacketSpec record_answered_syn(uint32_t sequence = 1000) {
    record_spec(syn_);
    const PacketSpec answer = make_answer(build_digest_input(syn_), sequence);
    record_spec(answer, kIn);
    return answer;
  }

  PacketSpec syn_ = make_spec(kVictim);
};

RC_GTEST_FIXTURE_PROP(HandshakeTest, JoinsSegmentsReadInAnyOrder, (bool is_ipv6, uint32_t number)) {
  start_probe();
  if (is_ipv6) syn_ = make_spec("2001:db8::1");
  syn_.source.bytes[1] = 1;
  syn_.tcp_sequence = number;
  const PacketSpec answer = make_answer(build_digest_input(syn_), ~number);
  const std::array<PacketSpec, 3> specs = {syn_, answer, make_ack(answer)};
  for (size_t index = 0; index < specs.size(); ++index) {
    loop_.post_after(1ms * *rc::gen::inRange(1, 51),
                     [&, index] { record_spec(specs[index], index == 1 ? kIn : kOut); });
  }
  for (int poll = 0; poll < 12; ++poll) {
    const Outcomes outcomes = request_outcomes(25ms);
    RC_ASSERT(outcomes.answered_count == outcomes.completed_count);
  }
  RC_ASSERT(request_outcomes(50ms) == Outcomes(1, 1));
}

RC_GTEST_PROP(HandshakeRecorderTest, InstructionSetsAgree, (std::vector<uint8_t> flags)) {
  PacketBatch batch;
  flags.resize(std::min(flags.size(), PacketBatch::kCapacity));
  PacketSpec spec = make_spec("198.18.0.1");
  // Stale inputs beyond the batch's end must not count.
  spec.tcp_flags = kTcpFlagSyn | kTcpFlagAck;
  batch.inputs.fill(build_digest_input(spec));
  for (const uint8_t value : flags) {
    spec.tcp_flags = value;
    ++spec.tcp_acknowledgment;
    batch.inputs[batch.packet_count++] = build_digest_input(spec);
  }
  const auto count_flags = [&](uint8_t expected) {
    return size_t(std::ranges::count(flags, expected, [](uint8_t value) {
      return value & (kTcpFlagSyn | kTcpFlagRst | kTcpFlagAck);
    }));
  };
  for (const InstructionSet instruction_set : list_supported_instruction_sets()) {
    HandshakeRecorder recorder(1);
    recorder.set_servers(make_prefix_set({to_address_range(*parse_prefix("198.18.0.0/24"))}),
                         SegmentHash(1));
    recorder.add_packets(batch, PacketColumns(batch, instruction_set), {}, 0);
    const HandshakeSegments segments = recorder.take_segments(1s, {});
    RC_ASSERT(segments.syns.size() == count_flags(kTcpFlagSyn));
    RC_ASSERT(segments.answers.size() == count_flags(kTcpFlagSyn | kTcpFlagAck));
    RC_ASSERT(segments.acks.size() ==
              count_flags(kTcpFlagAck) + count_flags(kTcpFlagRst | kTcpFlagAck));
  }
}

TEST_F(HandshakeTest, OnlyTheRightNumberCompletes) {
  const PacketSpec ack = make_ack(record_answered_syn());
  PacketSpec wrong = ack;
  ++wrong.tcp_acknowledgment;
  record_spec(wrong);
  wrong.tcp_flags |= kTcpFlagRst;
  record_spec(wrong);
  wrong = ack;
  wrong.tcp_flags = kTcpFlagRst;
  record_spec(wrong);
  EXPECT_EQ(request_outcomes(200ms), Outcomes(0, 0));
  EXPECT_EQ(request_outcomes(60ms), Outcomes(1, 0));

  PacketSpec data = ack;
  data.tcp_sequence += 1400;
  data.payload_size = 100;
  record_spec(data);
  EXPECT_EQ(request_outcomes(), Outcomes(1, 1));
  EXPECT_EQ(request_outcomes(20s), Outcomes(1, 1));
}

TEST_F(HandshakeTest, RetransmissionsShareOneOutcome) {
  record_answered_syn(1000);
  loop_.run_for(1s);
  const PacketSpec answer = record_answered_syn(2000);
  record_spec(make_ack(answer));
  loop_.run_for(1s);
  record_spec(answer, kIn);
  record_answered_syn(2000);
  EXPECT_EQ(request_outcomes(), Outcomes(3, 3));
}

TEST_F(HandshakeTest, OutageOfTheReturnPathDoesNotProlongTheAckTimeout) {
  record_answered_syn(1000);
  loop_.run_for(7s);
  record_spec(make_ack(record_answered_syn(1000)));
  ++syn_.source_port;
  record_answered_syn(1000);
  EXPECT_EQ(request_outcomes(1s), Outcomes(3, 1));
}

TEST_F(HandshakeTest, AnswerMayAcknowledgeTheDataOfTheSyn) {
  syn_.payload_size = 200;
  record_spec(syn_);
  PacketSpec answer = make_answer(build_digest_input(syn_), 7);
  answer.tcp_acknowledgment += 200;
  record_spec(answer, kIn);
  record_spec(make_ack(answer));
  EXPECT_EQ(request_outcomes(), Outcomes(1, 1));
}

TEST_F(HandshakeTest, AckCoversTheDataOfTheAnswer) {
  record_spec(syn_);
  PacketSpec answer = make_answer(build_digest_input(syn_), UINT32_MAX - 7);
  answer.payload_size = 300;
  record_spec(answer, kIn);
  PacketSpec ack = make_ack(answer);
  ack.tcp_acknowledgment += 300;
  record_spec(ack);
  EXPECT_EQ(request_outcomes(), Outcomes(1, 1));
}

TEST_F(HandshakeTest, ResetWithTheRightNumberCompletes) {
  PacketSpec reset = make_ack(record_answered_syn());
  reset.tcp_flags |= kTcpFlagRst;
  record_spec(reset);
  EXPECT_EQ(request_outcomes(), Outcomes(1, 1));
}

TEST_F(HandshakeTest, FastOpenAckMayCoverLaterSegmentsOnlyIfTheServerAcceptedTheData) {
  syn_.payload_size = 200;
  const auto record_handshake = [&](uint32_t accepted_size, uint32_t acknowledged_size,
                                    Duration ack_delay) {
    ++syn_.source_port;
    record_spec(syn_);
    PacketSpec answer = make_answer(build_digest_input(syn_), UINT32_MAX - 7);
    answer.tcp_acknowledgment += accepted_size;
    record_spec(answer, kIn);
    loop_.run_for(ack_delay);
    PacketSpec ack = make_ack(answer);
    ack.tcp_acknowledgment += acknowledged_size;
    record_spec(ack);
    return request_outcomes();
  };
  EXPECT_EQ(record_handshake(0, 5000, 40ms), Outcomes(1, 0));
  EXPECT_EQ(record_handshake(200, UINT32_MAX, 40ms), Outcomes(2, 0));
  EXPECT_EQ(record_handshake(200, 1 << 20, 40ms), Outcomes(3, 0));
  EXPECT_EQ(record_handshake(200, 5000, 40ms), Outcomes(4, 1));
  record_handshake(200, 14'600, 2s);
  EXPECT_EQ(request_outcomes(3s), Outcomes(5, 2));
}

TEST_F(HandshakeTest, SlowAnswersHaveOutcomes) {
  size_t count = 0;
  for (const Duration delay : {600ms, 1500ms, 3000ms}) {
    for (const bool is_completed : {false, true}) {
      ++syn_.source_port;
      record_spec(syn_);
      loop_.run_for(delay);
      const PacketSpec answer = make_answer(build_digest_input(syn_), 7);
      record_spec(answer, kIn);
      if (is_completed) record_spec(make_ack(answer));
    }
    ++count;
    EXPECT_EQ(request_outcomes(600ms), Outcomes(2 * count, count));
  }
}

TEST_F(HandshakeTest, AnswerBelongsToTheRetransmissionThatCausedIt) {
  record_spec(syn_);
  loop_.run_for(1s);
  record_answered_syn();
  for (int poll = 0; poll < 20; ++poll) request_outcomes(25ms);
  EXPECT_EQ(count_outcomes(request_report(1s)), Outcomes(1, 0));
  EXPECT_EQ(request_outcomes(), Outcomes(1, 0));
}

TEST_F(HandshakeTest, Ipv6SynWithAnAtomicFragmentHeaderHasAnOutcome) {
  syn_ = make_spec("2001:db8::1");
  DigestInput syn = build_digest_input(syn_);
  record_spec(make_answer(syn, 1000), kIn);
  syn.bytes[DigestInput::kIpv6IdentificationOffset] = 7;
  record_samples(std::array{Sample{syn}}, kOut);
  EXPECT_EQ(request_outcomes(), Outcomes(1, 0));
}

TEST_F(HandshakeTest, UnansweredSynHasNoOutcome) {
  record_packets(syn_flow_, 100);
  EXPECT_EQ(request_outcomes(), Outcomes(0, 0));
  EXPECT_FALSE(request_report().are_answers_visible());
}

TEST_F(HandshakeTest, OutcomesNearAGapOrAStallAreUnknown) {
  record_answered_syn();
  loop_.run_for(100ms);
  sink_->report_gap(kOut, {wire::GAP_REASON_CAPTURE_DROPS, loop_.now() - 10ms, loop_.now()});
  EXPECT_EQ(request_outcomes(1s), Outcomes(0, 0));
  ++syn_.source_port;
  record_answered_syn();
  is_input_stalled_ = true;
  EXPECT_EQ(request_outcomes(3s), Outcomes(0, 0));
  is_input_stalled_ = false;
  EXPECT_EQ(request_outcomes(10s), Outcomes(0, 0));
}

TEST_F(HandshakeTest, WaitsLongerWhileClientsAreSlow) {
  add_flow(
      {.spec = syn_, .pps = 1000, .answered_share = 1, .completed_share = 1, .ack_delay = 550ms});
  for (int poll = 0; poll < 40; ++poll) {
    const Outcomes outcomes = request_outcomes(50ms);
    if (poll <= 20) continue;
    ASSERT_GE(outcomes.completed_count, outcomes.answered_count * 0.99);
  }
}

TEST_F(HandshakeTest, AckTimeoutCoversDelaysOfSeveralSeconds) {
  add_flow({.spec = syn_, .pps = 1000, .answered_share = 1, .completed_share = 1, .ack_delay = 3s});
  const Outcomes outcomes = request_outcomes(8s);
  EXPECT_GT(outcomes.answered_count, 1000);
  EXPECT_GE(outcomes.completed_count, outcomes.answered_count * 0.99);
}

TEST_F(HandshakeTest, AckTimeoutCoversDelaysBeyondTwoRetransmissions) {
  add_flow({.spec = syn_, .pps = 200, .answered_share = 1, .completed_share = 1, .ack_delay = 7s});
  for (int step = 0; step < 2000; ++step) {
    loop_.run_for(10ms);
    drain_flows();
  }
  const Outcomes outcomes = count_outcomes(request_report(12s));
  EXPECT_GT(outcomes.answered_count, 800);
  EXPECT_GE(outcomes.completed_count, outcomes.answered_count * 0.99);
}

class SplitPathTest : public HandshakeTest {
 protected:
  // Half of the clients' SYNs take another link. With `is_per_packet`, their ACKs choose
  // a link independently. Otherwise the ACKs follow the SYNs, and half of the clients send none.
  Outcomes record_clients(bool is_per_packet, int forged_syns_per_client = 0,
                          Duration duration = 20s) {
    for (int index = 0; index < duration / 10ms; ++index) {
      ++syn_.source_port;
      const bool has_syn = index % 2 == 0;
      const bool has_ack = is_per_packet ? index % 4 < 2 : index % 4 == 0;
      const PacketSpec answer = make_answer(build_digest_input(syn_), index);
      if (has_syn) record_spec(syn_);
      record_spec(answer, kIn);
      if (has_ack) record_spec(make_ack(answer));
      for (int count = 0; count < forged_syns_per_client; ++count) {
        ++syn_.tcp_sequence;
        record_answered_syn();
      }
      loop_.run_for(10ms);
    }
    return count_outcomes(request_report(8s));
  }
};

TEST_F(SplitPathTest, MissingAcksCountIfAcksFollowTheirSyns) {
  const Outcomes outcomes = record_clients(false);
  EXPECT_GT(outcomes.completed_count, 160);
  EXPECT_NEAR(outcomes.answered_count, 2 * outcomes.completed_count, 1);
}

TEST_F(SplitPathTest, ClientsWhoseAcksTakeAnotherLinkComplete) {
  const Outcomes outcomes = record_clients(true);
  EXPECT_GT(outcomes.completed_count, 160);
  EXPECT_GT(outcomes.completed_count, 0.8 * outcomes.answered_count);
}

TEST_F(SplitPathTest, SplitAppliesToHandshakesFromBeforeItWasKnown) {
  const Outcomes outcomes = record_clients(true, 0, 7s);
  EXPECT_GT(outcomes.completed_count, 140);
  EXPECT_GT(outcomes.completed_count, 0.8 * outcomes.answered_count);
}

// The link has 50 clients' SYNs per second.
TEST_F(SplitPathTest, ClientRateIncludesHandshakesAcrossLinks) {
  record_clients(true);
  EXPECT_NEAR(request_report(8s).completed_pps(), 50, 5);
}

TEST_F(SplitPathTest, ClientsDoNotVouchForAFlood) {
  const Outcomes outcomes = record_clients(true, 5);
  EXPECT_GT(outcomes.completed_count, 0);
  EXPECT_LT(outcomes.completed_count, 0.5 * outcomes.answered_count);
}

TEST(StallDetectorTest, SilenceAfterABurstOfAcksIsNoStall) {
  StallDetector detector;
  const TimePoint time{1h};
  detector.add_segments(
      {.acks = std::vector<SegmentKey>(100), .first_ack_time = time, .last_ack_time = time});
  EXPECT_FALSE(detector.find_stall_start(time + 2s, {}));
  HandshakeSegments segments{.syns = std::vector<RetainedSample>(100)};
  for (RetainedSample& syn : segments.syns) syn.sample.time = time;
  detector.add_segments(segments);
  EXPECT_TRUE(detector.find_stall_start(time + 2s, {}));
}

TEST(AckHistoryTest, RetainsTheNewestAcksWithinItsCapacity) {
  AckHistory history;
  const TimePoint start;
  const std::array<SegmentKey, 4> keys = {1, 2, 3, 4};
  history.add_acks(std::span(keys).first(1), start);
  history.add_acks(std::span(keys).subspan(1, 1), start + 1s);
  EXPECT_EQ(history.find_acks(keys, start), (std::vector<uint32_t>{0, 1}));
  EXPECT_EQ(history.find_acks(keys, start + 1s), (std::vector<uint32_t>{1}));
  history.add_acks(std::vector<SegmentKey>(AckHistory::kMaxAckCount - 1, keys[2]), start + 2s);
  EXPECT_EQ(history.find_acks(keys, start), (std::vector<uint32_t>{1, 2}));
  history.remove_acks_before(start + 2s);
  EXPECT_EQ(history.find_acks(keys, start), (std::vector<uint32_t>{2}));
}

TEST(AckHistoryTest, UnrelatedAcksCompleteNoHandshake) {
  const auto generate_keys = [](uint32_t seed, size_t count) {
    std::vector<SegmentKey> keys(count);
    std::ranges::generate(keys, std::mt19937_64(seed));
    return keys;
  };
  AckHistory history;
  history.add_acks(generate_keys(1, AckHistory::kMaxAckCount), TimePoint());
  EXPECT_EQ(history.find_acks(generate_keys(2, 50'000), TimePoint()), std::vector<uint32_t>{});
}

TEST_F(HandshakeTest, AwaitedAcksWithoutTheirNumbersAreRefused) {
  wire::SampleRequest request = make_sample_request(make_filter(kVictim), 1s);
  *request.mutable_awaited_acks()->mutable_syns() = encode_sample_batch(
      std::array{Sample{build_digest_input(syn_), loop_.now()}}, loop_.now(), 0s, 0s);
  EXPECT_TRUE(call_sampler(request).is_busy());
  request.mutable_awaited_acks()->add_ack_numbers(1);
  EXPECT_TRUE(call_sampler(request).has_found_acks());
}

TEST_F(HandshakeTest, MirrorMayDeliverInBatchesWithinItsMaxDelay) {
  options_.max_mirror_delay = 1200ms;
  start_probe();
  for (int batch = 0; batch < 10; ++batch) {
    for (int index = 0; index < 100; ++index) {
      ++syn_.source_port;
      const PacketSpec answer = record_answered_syn();
      if (index % 2 == 0) record_spec(make_ack(answer));
    }
    for (int poll = 0; poll < 10; ++poll) request_outcomes(50ms);
  }
  EXPECT_GE(request_outcomes(0s).answered_count, 600);
}

TEST_F(HandshakeTest, AnswerRateIsThatOfTheFilter) {
  add_flow({.spec = syn_, .pps = 100, .answered_share = 1});
  syn_.destination_port = 443;
  add_flow({.spec = syn_, .pps = 4000, .answered_share = 1, .completed_share = 1});
  loop_.run_for(10s);
  TrafficFilter filter = make_filter(kVictim);
  filter.destination_port = 80;
  const wire::HandshakeReport report = call_sampler(make_sample_request(filter, 3s)).handshakes();
  EXPECT_NEAR(report.answered_pps(), 100, 15);
  EXPECT_NEAR(report.peak_answered_pps(), 4100, 600);
}

TEST_F(HandshakeTest, ReportsRatesAndAnUnbiasedSampleInEitherDirection) {
  for (const Direction direction : kDirections) {
    Flow& flood =
        add_flow({.spec = syn_, .pps = 40'000, .direction = direction, .answered_share = 0.1});
    Flow& clients = add_flow({.spec = syn_,
                              .pps = 1000,
                              .direction = direction,
                              .answered_share = 1,
                              .completed_share = 1});
    loop_.run_for(5s);
    flood.pps = clients.pps = 0;
    wire::HandshakeReport report = request_report(3s, direction);
    EXPECT_NEAR(report.answered_pps(), 5000, 600);
    EXPECT_NEAR(report.completed_pps(), 1000, 120);
    EXPECT_TRUE(report.are_answers_visible());
    loop_.run_for(50s);
    report = request_report(54s, direction);
    const Outcomes outcomes = count_outcomes(report);
    EXPECT_EQ(outcomes.answered_count, 4096);
    EXPECT_NEAR(outcomes.completed_count, 4096 * 0.2, 100);
    EXPECT_NEAR(report.peak_answered_pps(), 5000, 600);
  }
}

TEST_F(HandshakeTest, BacklogOfAnswersDoesNotInflateTheirPeak) {
  Flow& flood = add_flow({.spec = syn_, .pps = 200, .answered_share = 1});
  for (const auto& [pps, duration] : {std::pair(200, 4s), {0, 10s}, {2000, 1s}, {200, 4s}}) {
    flood.pps = pps;
    loop_.run_for(duration);
  }
  EXPECT_NEAR(request_report(3s).peak_answered_pps(), 200, 30);
}

TEST_F(HandshakeTest, BacklogThatHoldsAFloodsStartDoesNotInflateThePeak) {
  Flow& flood = add_flow({.spec = syn_, .pps = 20, .answered_share = 1});
  for (const auto& [pps, duration] : {std::pair(20, 4s), {0, 10s}, {2000, 1s}, {200, 4s}}) {
    flood.pps = pps;
    loop_.run_for(duration);
  }
  EXPECT_NEAR(request_report(3s).peak_answered_pps(), 200, 30);
}

TEST_F(HandshakeTest, BacklogDoesNotInflateThePeakWhileItsSilenceExpires) {
  Flow& flood = add_flow({.spec = syn_, .pps = 50, .answered_share = 1});
  for (const auto& [pps, duration] : {std::pair(50, 4s), {0, 10s}, {500, 1s}, {50, 48s}}) {
    flood.pps = pps;
    loop_.run_for(duration);
  }
  for (int second = 0; second < 15; ++second) {
    loop_.run_for(1s);
    ASSERT_NEAR(request_report(3s).peak_answered_pps(), 50, 15) << second;
  }
}

TEST_F(HandshakeTest, AnswerJustBeforeBusyInputFallsSilentHasNoOutcome) {
  for (uint32_t index = 0; index < 20; ++index) {
    syn_.tcp_sequence = index;
    record_spec(make_ack(record_answered_syn(index)));
    loop_.run_for(50ms);
  }
  syn_.tcp_sequence = 20;
  record_answered_syn();
  const Outcomes outcomes = request_outcomes(2s);
  EXPECT_GT(outcomes.completed_count, 10);
  EXPECT_EQ(outcomes.answered_count, outcomes.completed_count);
}

TEST_F(HandshakeTest, ThinningKeepsEveryOutcomeRight) {
  add_flow({.spec = syn_, .pps = 900'000, .answered_share = 0.06});
  add_flow({.spec = make_spec("198.18.0.2", wire::VECTOR_TCP_ACK),
            .pps = 900'000,
            .has_random_ports = true});
  syn_.tcp_window = 1;
  add_flow({.spec = syn_, .pps = 10'000, .answered_share = 1, .completed_share = 1});
  loop_.run_for(2s);
  const wire::HandshakeReport report = request_report();
  const SampleBatchView samples = SampleBatchView::create(report.samples()).value();
  std::vector<uint32_t> client_indexes;
  for (uint32_t index = 0; index < samples.size(); ++index) {
    if (samples.get_input(index).get_tcp_window() == 1) client_indexes.push_back(index);
  }
  EXPECT_GT(samples.size(), 1000);
  EXPECT_NEAR(client_indexes.size(), samples.size() / 6.4, 80);
  EXPECT_EQ(decode_index_set(report.completed(), samples.size()).value(), client_indexes);
}

TEST_F(HandshakeTest, OverloadedInputShowsAFloodButNoFailingClients) {
  // The probe captures a fifth of the clients' ACKs.
  add_flow({.spec = syn_, .pps = 2000, .answered_share = 1, .completed_share = 0.2});
  run_overloaded(4s, 2000, 5);
  const Outcomes clients = count_outcomes(request_report(3s));
  EXPECT_GT(clients.completed_count, 500);
  EXPECT_LT(clients.answered_count, 1.2 * clients.completed_count);

  syn_ = make_spec("198.18.0.2");
  add_flow({.spec = syn_, .pps = 4000, .answered_share = 1});
  run_overloaded(4s, 6000, 5);
  const Outcomes flood = count_outcomes(request_report(3s));
  EXPECT_GT(flood.answered_count, 50);
  EXPECT_EQ(flood.completed_count, 0);
}

}  // namespace
}  // namespace bifrost
