#include "manager/trace_service.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <nlohmann/json.hpp>

#include "common/protocol_limits.h"
#include "manager/capture_time_check.h"
#include "manager/outcome_builder.h"
#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/simulated_network.h"
#include "tests/support/test_roster.h"
#include "tests/unit/capture/capture_builders.h"

namespace bifrost {
namespace {

struct RecordingRequester final : Requester {
  struct Call {
    wire::SampleBatch samples;
    AnswerHandler on_answer;
    CompletionHandler on_done;
    std::vector<Asn> targets;
  };

  void send_request(wire::Request request, RequestOptions options, AnswerHandler on_answer,
                    CompletionHandler on_done) override {
    calls.push_back(
        {request.query().samples(), std::move(on_answer), std::move(on_done), options.targets});
  }

  // Also completes the calls that each completion starts.
  void complete_calls() {
    for (; !calls.empty(); calls.pop_front()) calls.front().on_done({});
  }

  std::deque<Call> calls;
};

wire::DirectionResult& add_link(wire::QueryAnswer& answer, const std::string& name) {
  wire::LinkResult& link = *answer.add_links();
  link.set_link(name);
  link.set_kind(wire::LINK_KIND_EXTERNAL);
  return *link.add_results();
}

void add_gap(wire::DirectionResult& result, wire::GapReason reason, Duration start_age,
             Duration end_age) {
  wire::Gap& gap = *result.add_gaps();
  gap.set_reason(reason);
  gap.set_start_age_ms(to_milliseconds(start_age));
  gap.set_end_age_ms(to_milliseconds(end_age));
}

class TraceServiceTest : public testing::Test {
 protected:
  TraceServiceTest() { append_pcap_header(capture_); }

  void add_packet(std::string_view destination, Duration age = 0s) {
    const std::string frame = build_frame({.destination = *parse_address(destination)});
    append_pcap_record(capture_, to_byte_span(frame), loop_.wall_now() - age);
  }

  static nlohmann::json convert_to_json(const TraceResult& result) {
    std::string text;
    TraceJsonWriter writer(std::make_shared<TraceResult>(result));
    while (!writer.is_done()) text += writer.read_chunk();
    return nlohmann::json::parse(text);
  }

  void start_trace(TraceOptions options = {}) {
    service_.trace_capture(capture_, options, [this](const Result<TraceResult>& result) {
      result ? results_.push_back(convert_to_json(*result))
             : errors_.push_back(result.error().code);
    });
  }

  void upload_packets(size_t packet_count, Duration age = 0s, TraceOptions options = {}) {
    capture_.clear();
    append_pcap_header(capture_);
    for (size_t index = 0; index < packet_count; ++index) add_packet("10.1.0.1", age);
    start_trace(options);
  }

  // Completes one upload, so that the following ones are buffered.
  void start_coalescing_interval() {
    upload_packets(1);
    requester_.complete_calls();
    results_.clear();
  }

  SimulatedLoop loop_;
  RecordingRequester requester_;
  RosterHolder roster_{make_test_roster(
      {make_test_member({1}, {"10.1.0.0/16", "2001:db8::/32"}), make_test_member({2}, {})})};
  SimulatedNetwork network_{loop_};
  CaptureClock clock_{loop_, network_.get_transport({{1}}), roster_, {}};
  TraceService service_{loop_, requester_, clock_, roster_, {1}};
  std::string capture_;
  std::vector<nlohmann::json> results_;
  std::vector<ErrorCode> errors_;
};

TEST_F(TraceServiceTest, TracesBySourceOnlyWithinAnOwnPrefix) {
  for (const char* source : {"10.1.0.1", "10.2.0.1"}) {
    const std::string frame =
        build_frame({.source = *parse_address(source), .destination = *parse_address("192.0.2.1")});
    append_pcap_record(capture_, to_byte_span(frame), loop_.wall_now());
  }
  start_trace({.source = *parse_prefix("10.2.0.0/16")});
  loop_.run_for(1ms);
  EXPECT_THAT(errors_, testing::ElementsAre(ErrorCode::kForbidden));
  start_trace({.source = *parse_prefix("10.1.0.0/24")});
  loop_.run_for(1ms);
  ASSERT_EQ(requester_.calls.size(), 1);
  EXPECT_EQ(requester_.calls[0].samples.ages_ms_size(), 1);
  requester_.complete_calls();
  EXPECT_EQ(results_.at(0)["skipped"].dump(), R"([{"index":1,"reason":"foreign_source"}])");
}

// The HTTP server admits an upload by its size, and cannot refuse the response.
TEST_F(TraceServiceTest, UnsentResponseHoldsLessMemoryThanItsUpload) {
  for (int index = 0; index < 4000; ++index) add_packet("10.1.0.1");
  std::shared_ptr<TraceResult> result;
  service_.trace_capture(capture_, {}, [&](const Result<TraceResult>& value) {
    result = std::make_shared<TraceResult>(value.value());
  });
  requester_.complete_calls();
  ASSERT_TRUE(result);
  for (uint32_t asn = 1; asn <= 8; ++asn) {
    result->outcomes.at(0).link_indexes.push_back(result->add_link({{asn}, {"edge"}}));
  }

  EXPECT_LT(estimate_memory_size(*result) + TraceJsonWriter(result).read_chunk().size(),
            capture_.size());
}

TEST_F(TraceServiceTest, ResultAccountsForEveryPacket) {
  add_packet("2001:db8::1");
  add_packet("10.1.0.1", 64s);
  add_packet("10.2.0.1");
  add_packet("10.1.0.1", -5s);
  add_packet("10.1.0.1", 80s);
  append_pcap_record(capture_, to_byte_span(std::string(60, '\x09')), loop_.wall_now());
  start_trace();
  ASSERT_EQ(requester_.calls.size(), 2);
  EXPECT_THAT(requester_.calls[1].samples.ages_ms(), testing::ElementsAre(64000));
  wire::Answer answer;
  add_link(*answer.mutable_query(), "edge").add_matches()->mutable_samples()->add_deltas(0);
  requester_.calls[1].on_answer({2}, answer);
  requester_.calls[1].on_done({});
  requester_.calls[0].on_done({{{2}, wire::FAILURE_REASON_TIMEOUT}});
  EXPECT_EQ(results_.at(0), R"({
    "complete": false,
    "unreached": [{"asn": 1, "reason": "expired", "partial": true},
                  {"asn": 2, "reason": "timeout", "partial": false}],
    "searched_link_count": 1,
    "links": [{"asn": 2, "link": "edge", "direction": "in", "kind": "external", "match_count": 1,
               "expected_false_matches": 0.0}],
    "packets": [
      {"index": 0, "matches": [], "unknown": [2]},
      {"index": 1, "matches": [{"asn": 2, "link": "edge", "direction": "in"}], "unknown": []},
      {"index": 4, "matches": [], "unknown": [1, 2], "expired": true}],
    "skipped": [{"index": 2, "reason": "foreign_destination"},
                {"index": 3, "reason": "future_timestamp"},
                {"index": 5, "reason": "unsupported_link_type"}]})"_json);
}

TEST_F(TraceServiceTest, PossiblyMergedPacketIsMatchedOrFlagged) {
  roster_.set(make_test_roster({make_test_member({1}, {"198.18.0.0/24"})}));
  capture_.clear();
  append_pcap_header(capture_, LinkType::kRawIp);
  for (const uint16_t payload_size : {200, 300, 0}) {
    append_pcap_record(capture_, to_byte_span(build_offloaded_segment(payload_size)),
                       loop_.wall_now());
  }
  start_trace();
  wire::Answer answer;
  add_link(*answer.mutable_query(), "edge").add_matches()->mutable_samples()->add_deltas(0);
  requester_.calls.at(0).on_answer({1}, answer);
  requester_.complete_calls();
  EXPECT_EQ(results_.at(0).at("packets"), R"([
    {"index": 0, "matches": [{"asn": 1, "link": "edge", "direction": "in"}], "unknown": []},
    {"index": 1, "matches": [], "unknown": [], "may_be_merged": true},
    {"index": 2, "matches": [], "unknown": []}])"_json);
  EXPECT_TRUE(results_.at(0).at("skipped").empty());
}

class CaptureTimeCheckTest : public TraceServiceTest {
 protected:
  // Traces a packet whose timestamp is 20 s old, and an expired one. With `true_age`, the first has
  // crossed a link of the local member. Returns the number of targets of each query; 0 means all.
  std::vector<size_t> run_trace(std::optional<Duration> true_age) {
    add_packet("10.1.0.1", 20s);
    add_packet("10.1.0.2", 1h);
    trace_capture_with_time_check(service_, Asn{1}, capture_, {}, [this](const auto& result) {
      results_.push_back(convert_to_json(result.value()));
    });
    std::vector<size_t> target_counts;
    for (; !requester_.calls.empty(); requester_.calls.pop_front()) {
      const RecordingRequester::Call& call = requester_.calls.front();
      target_counts.push_back(call.targets.size());
      const Duration age = 1ms * call.samples.ages_ms(0);
      wire::Answer answer;
      wire::DirectionResult& result = add_link(*answer.mutable_query(), "edge");
      result.set_expected_false_matches(1e-3);
      if (true_age >= age - 1ms * call.samples.window_after_ms() &&
          true_age <= age + 1ms * call.samples.window_before_ms()) {
        *result.add_matches()->mutable_samples() = encode_index_set(std::vector<uint32_t>{0});
      }
      call.on_answer(Asn{1}, answer);
      call.on_done({});
      loop_.run_for(kTraceCoalescingInterval);
    }
    return target_counts;
  }
};

TEST_F(CaptureTimeCheckTest, CaptureWithASlowClockIsSearchedAgainAtAnyTime) {
  EXPECT_THAT(run_trace(0s), testing::ElementsAre(0, 1, 0));
  EXPECT_EQ(results_.at(0)["timestamps_ignored"], true);
  EXPECT_EQ(results_.at(0)["packets"][0]["matches"].size(), 1);
  EXPECT_EQ(results_.at(0)["packets"][1]["expired"], true);
}

TEST_F(CaptureTimeCheckTest, RefusedOrUnansweredCheckGivesBusyAndNotAbsence) {
  add_packet("10.1.0.1", 20s);
  const std::string small_capture = capture_;
  for (int index = 0; index < 150'000; ++index) add_packet("10.1.0.2");
  for (const bool has_queued_upload : {false, true}) {
    std::optional<Result<TraceResult>> result;
    trace_capture_with_time_check(service_, Asn{1}, small_capture, {},
                                  [&](auto value) { result = std::move(value); });
    loop_.run_for(kTraceCoalescingInterval);
    if (has_queued_upload) service_.trace_capture(capture_, {}, [](const auto&) {});
    wire::Answer answer;
    add_link(*answer.mutable_query(), "edge");
    requester_.calls.front().on_answer(Asn{1}, answer);
    for (; !requester_.calls.empty(); requester_.calls.pop_front()) {
      const RecordingRequester::Call& call = requester_.calls.front();
      const bool is_check = !call.targets.empty();
      call.on_done(is_check ? std::vector{MemberFailure{Asn{1}}} : std::vector<MemberFailure>());
      loop_.run_for(kTraceCoalescingInterval);
    }
    ASSERT_FALSE(result.value().has_value()) << has_queued_upload;
    EXPECT_EQ(result->error().code, ErrorCode::kBusy);
  }
}

TEST_F(CaptureTimeCheckTest, CorrectClockCostsNoFurtherQuery) {
  EXPECT_THAT(run_trace(20s), testing::ElementsAre(0));
  EXPECT_FALSE(results_.at(0).contains("timestamps_ignored"));
}

TEST_F(CaptureTimeCheckTest, UnseenPacketCostsOnlyALocalQuery) {
  EXPECT_THAT(run_trace(std::nullopt), testing::ElementsAre(0, 1));
  EXPECT_FALSE(results_.at(0).contains("timestamps_ignored"));
}

class DelayedTraceAnswerTest : public TraceServiceTest {
 protected:
  // Member 2 saw the packet at its timestamp. A relay holds the answer for `delay`, and has moved
  // the reference time back by `shift`.
  void answer_query(Duration delay, Duration shift = 0s) {
    const RecordingRequester::Call call = requester_.calls.at(0);
    requester_.calls.pop_front();
    wire::Answer answer;
    answer.set_max_reference_age_on_arrival_ns((loop_.now() - reference_ + shift).count());
    answer.set_min_reference_age_on_signing_ns(answer.max_reference_age_on_arrival_ns());
    if (1ms * call.samples.window_after_ms() >= shift) {
      *add_link(*answer.mutable_query(), "edge").add_matches()->mutable_samples() =
          encode_index_set(std::vector<uint32_t>{0});
    }
    const Duration searched_age = loop_.now() - reference_ +
                                  1ms * (call.samples.ages_ms(0) + call.samples.window_before_ms());
    if (searched_age > kBucketLifetime) {
      add_gap(add_link(*answer.mutable_query(), "other"), wire::GAP_REASON_EXPIRED, searched_age,
              kBucketLifetime);
    }
    loop_.run_for(delay);
    call.on_answer(Asn{2}, answer);
    call.on_done({});
  }

  const TimePoint reference_ = loop_.now();
};

TEST_F(DelayedTraceAnswerTest, ShiftedReferenceHidesNoMatch) {
  upload_packets(1);
  while (!requester_.calls.empty()) answer_query(7s, 7s);
  EXPECT_EQ(results_.at(0)["packets"][0]["matches"].size(), 1);
}

TEST_F(DelayedTraceAnswerTest, SlowPathWidensWindowOnlyByItsDelay) {
  upload_packets(1);
  const uint32_t window_ms = requester_.calls.at(0).samples.window_before_ms();
  answer_query(1400ms);
  EXPECT_EQ(requester_.calls.at(0).samples.window_before_ms(), window_ms + 1400);
  answer_query(2s);
  ASSERT_TRUE(requester_.calls.empty());
  EXPECT_EQ(results_.at(0)["searched_link_count"], 1);
}

TEST_F(DelayedTraceAnswerTest, GrowingShiftGetsTheWidestWindow) {
  upload_packets(1);
  const uint32_t window_ms = requester_.calls.at(0).samples.window_after_ms();
  answer_query(2s, 2s);
  answer_query(3100ms, 3100ms);
  EXPECT_EQ(requester_.calls.at(0).samples.window_after_ms(), window_ms + 8000);
}

TEST_F(DelayedTraceAnswerTest, MemberIsDelayedIfTheLastAttemptSearchesBeyondItsDigests) {
  upload_packets(1, 0s, {TraceTime::kAny});
  for (const Duration delay : {1400ms, 4200ms, 4200ms}) answer_query(delay);
  EXPECT_EQ(results_.at(0)["unreached"].at(0)["reason"], "delayed");
}

TEST_F(DelayedTraceAnswerTest, PacketBeyondTheRetentionWindowStaysExpired) {
  upload_packets(1, 70s);
  for (const Duration delay : {1400ms, 4200ms, 4200ms}) answer_query(delay);
  EXPECT_EQ(results_.at(0)["unreached"].at(0)["reason"], "expired");
}

TEST_F(DelayedTraceAnswerTest, SingleDelayDoesNotWidenWindowOrRepeatMatches) {
  upload_packets(1);
  const uint32_t window_ms = requester_.calls.at(0).samples.window_before_ms();
  answer_query(4s);
  EXPECT_EQ(requester_.calls.at(0).samples.window_before_ms(), window_ms);
  answer_query(900ms);
  EXPECT_EQ(results_.at(0)["links"][0]["match_count"], 1);
  EXPECT_EQ(results_.at(0)["complete"], true);
}

TEST_F(TraceServiceTest, AnyTimeIgnoresTimestamps) {
  add_packet("10.1.0.1", 24h);
  start_trace({TraceTime::kAny});
  EXPECT_THAT(requester_.calls.at(0).samples.ages_ms(), testing::ElementsAre(0));
  EXPECT_GT(requester_.calls.at(0).samples.window_before_ms(), 60'000);
}

TEST_F(TraceServiceTest, LargeUploadIsSplitAndMakesTheNextOneBusy) {
  const CounterWatcher busy_traces("traces_busy_total");
  const CounterWatcher traced_packets("traced_packets_total");
  for (int index = 0; index < 100'000; ++index) add_packet("10.1.0.1");
  start_trace();
  EXPECT_LE(requester_.calls.size(), 8);
  start_trace();
  EXPECT_THAT(errors_, testing::ElementsAre(ErrorCode::kBusy));
  requester_.complete_calls();
  EXPECT_EQ(results_.at(0)["packets"].size(), 100'000);
  EXPECT_EQ(results_.at(0)["complete"], true);
  start_trace();
  EXPECT_EQ(errors_.size(), 1);
  EXPECT_EQ(busy_traces.get_increase(), 1);
  EXPECT_EQ(traced_packets.get_increase(), 100'000);
}

TEST_F(TraceServiceTest, EmptyCaptureSucceedsAndMalformedOneFails) {
  start_trace();
  EXPECT_TRUE(results_.at(0)["packets"].empty());
  capture_ = "not a capture";
  start_trace();
  EXPECT_THAT(errors_, testing::ElementsAre(ErrorCode::kInvalidArgument));
}

TEST_F(TraceServiceTest, RefusalOfOneUploadDoesNotAffectTheOthersOfItsBatch) {
  start_coalescing_interval();
  upload_packets(1, 5s);
  upload_packets(2, 1s);
  loop_.run_for(kTraceCoalescingInterval);
  const MemberFailure refusal{{2}, wire::FAILURE_REASON_REFUSED};
  requester_.calls.at(0).on_done({refusal});
  ASSERT_EQ(requester_.calls.size(), 3);
  EXPECT_THAT(requester_.calls[2].samples.ages_ms(), testing::ElementsAre(1000, 1000));
  requester_.calls[1].on_done({refusal});
  requester_.calls[2].on_done({});
  EXPECT_EQ(requester_.calls.size(), 3);
  EXPECT_EQ(results_.at(0)["complete"], false);
  EXPECT_EQ(results_.at(1)["complete"], true);
  EXPECT_EQ(results_.at(1)["packets"].size(), 2);
}

TEST_F(TraceServiceTest, UploadsWithinTheIntervalShareOneQuery) {
  upload_packets(1);
  ASSERT_EQ(requester_.calls.size(), 1);
  upload_packets(1, 5s);
  loop_.run_for(100ms);
  upload_packets(2, 1s);
  EXPECT_EQ(requester_.calls.size(), 1);
  loop_.run_for(kTraceCoalescingInterval - 100ms);
  ASSERT_EQ(requester_.calls.size(), 2);
  EXPECT_THAT(requester_.calls[1].samples.ages_ms(), testing::ElementsAre(5100, 1000, 1000));
  loop_.run_for(kTraceCoalescingInterval);
  upload_packets(1);
  EXPECT_EQ(requester_.calls.size(), 3);
}

TEST_F(TraceServiceTest, FullBatchIsSentWithoutDelay) {
  start_coalescing_interval();
  upload_packets(10);
  upload_packets(4096);
  EXPECT_EQ(requester_.calls.size(), 2);
  requester_.complete_calls();
  EXPECT_EQ(results_.at(0)["packets"].size(), 10);
  EXPECT_EQ(results_.at(1)["packets"].size(), 4096);
}

TEST_F(TraceServiceTest, OtherRecursionsAndWindowsAreNotCoalesced) {
  start_coalescing_interval();
  upload_packets(1);
  upload_packets(1, 0s, {.time = TraceTime::kAny});
  upload_packets(1, 0s, {.recursion = wire::RECURSION_FOLLOW_MATCHES});
  upload_packets(1, 0s, {.recursion = wire::RECURSION_FOLLOW_MATCHES});
  EXPECT_EQ(requester_.calls.size(), 2);
  loop_.run_for(kTraceCoalescingInterval);
  EXPECT_EQ(requester_.calls.size(), 4);
}

TEST_F(TraceServiceTest, CoalescedUploadsGetTheirOwnMatchesAndGaps) {
  start_coalescing_interval();
  for (const Duration age : {0s, 30s, 74s, 50s}) upload_packets(1, age);
  loop_.run_for(kTraceCoalescingInterval);
  wire::Answer answer;
  wire::DirectionResult& result = add_link(*answer.mutable_query(), "edge");
  result.add_matches()->mutable_samples()->add_deltas(0);
  *result.mutable_unknown() = encode_index_set(std::vector<uint32_t>{1, 2, 3});
  add_gap(result, wire::GAP_REASON_CAPTURE_DROPS, 40s, 0s);
  add_gap(result, wire::GAP_REASON_EXPIRED, 78s, 75s);
  requester_.calls.at(0).on_answer({2}, answer);
  requester_.complete_calls();

  ASSERT_EQ(results_.size(), 4);
  EXPECT_EQ(results_[0]["complete"], true);
  EXPECT_EQ(results_[0]["links"][0]["match_count"], 1);
  for (const size_t index : {1, 2, 3}) {
    EXPECT_EQ(results_[index]["packets"], R"([{"index": 0, "matches": [], "unknown": [2]}])"_json);
    EXPECT_EQ(results_[index]["complete"], false);
  }
  const nlohmann::json& gaps = results_[1]["unreached"][0]["gaps"];
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_NEAR(gaps[0]["end_unix_s"].get<double>() - gaps[0]["start_unix_s"].get<double>(), 9, 0.5);
  EXPECT_EQ(results_[2]["unreached"][0]["reason"], "expired");
  // Neither gap overlaps this upload's window, so neither can be excluded as the cause.
  EXPECT_EQ(results_[3]["unreached"][0]["gaps"].size(), 2);
}

TEST_F(TraceServiceTest, MemberFailureAppliesToEveryCoalescedUpload) {
  start_coalescing_interval();
  upload_packets(1);
  upload_packets(1);
  loop_.run_for(kTraceCoalescingInterval);
  requester_.calls.at(0).on_done({{{2}, wire::FAILURE_REASON_TIMEOUT}});
  EXPECT_EQ(results_.at(0)["unreached"][0]["reason"], "timeout");
  EXPECT_EQ(results_.at(0), results_.at(1));
}

TEST_F(TraceServiceTest, ExcessiveGapCountMakesTheAnswerInvalid) {
  start_coalescing_interval();
  for (int index = 0; index < 512; ++index) upload_packets(1);
  loop_.run_for(kTraceCoalescingInterval);
  wire::Answer answer;
  wire::DirectionResult& result = add_link(*answer.mutable_query(), "edge");
  for (int index = 0; index < 1025; ++index) add_gap(result, wire::GAP_REASON_BUSY, 1s, 0s);
  requester_.calls.at(0).on_answer({2}, answer);
  requester_.complete_calls();
  EXPECT_EQ(results_.at(511)["unreached"][0]["reason"], "invalid_answer");
}

// Bit N of a sample's mask means that member N matched it, in two buckets.
TEST(OutcomeBuilderTest, OutcomesAreTheTransposeOfTheAnswers) {
  EXPECT_TRUE(rc::check([](const std::vector<uint8_t>& masks) {
    OutcomeBuilder builder;
    for (uint32_t index = 0; index < masks.size(); ++index) builder.add_sample(index);
    for (uint32_t asn = 0; asn < 8; ++asn) {
      std::vector<uint32_t> indexes;
      for (uint32_t index = 0; index < masks.size(); ++index) {
        if (masks[index] >> asn & 1) indexes.push_back(index);
      }
      wire::QueryAnswer answer;
      wire::DirectionResult& result = add_link(answer, "edge");
      *result.add_matches()->mutable_samples() = encode_index_set(indexes);
      *result.add_matches()->mutable_samples() = encode_index_set(indexes);
      RC_ASSERT(builder.add_answer({asn}, answer).has_value());
    }
    TraceResult result;
    builder.append_to(result, {0, masks.size()}, {});
    RC_ASSERT(result.outcomes.size() == std::set(masks.begin(), masks.end()).size());
    for (const TracedPacket& packet : result.packets) {
      int mask = 0;
      for (const uint32_t index : result.outcomes[packet.outcome_index].link_indexes) {
        mask += 1 << result.links[index].asn.value;
      }
      RC_ASSERT(mask == masks[packet.index]);
    }
  }));
}

TEST(OutcomeBuilderTest, ImplausibleMatchCountIsRejected) {
  OutcomeBuilder builder;
  for (uint32_t index = 0; index < 4096; ++index) builder.add_sample(index);
  wire::QueryAnswer answer;
  for (int index = 0; index < 65; ++index) {
    add_link(answer, std::to_string(index))
        .add_matches()
        ->mutable_samples()
        ->set_bitmap(std::string(512, '\xff'));
  }
  EXPECT_FALSE(builder.add_answer({2}, answer));
}

}  // namespace
}  // namespace bifrost
