#include "common/protocol_limits.h"
#include "tests/support/counter_watcher.h"
#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class LookupTest : public ProbeTest {
 protected:
  wire::EvidenceResponse request_evidence(std::span<const Sample> samples,
                                          const TrafficFilter& filter = make_filter(kVictim)) {
    wire::Envelope message;
    wire::EvidenceRequest& request = *message.mutable_evidence_request();
    *request.mutable_reference() = to_wire(TimeEstimate{loop_.now()});
    *request.mutable_samples() = encode_sample_batch(samples, loop_.now(), 500ms, 0s);
    *request.mutable_filter() = to_wire(filter);
    request.set_direction(kOut);
    return call_probe(message, wire::Envelope::kEvidenceResponse).evidence_response();
  }
};

TEST_F(LookupTest, SeparatesSeenFromNotSeenByDirection) {
  const auto recorded = record_packets(syn_flow_, 100);
  EXPECT_EQ(count_matches(look_up(recorded, kOut)), 100);
  EXPECT_EQ(look_up(recorded, kIn).ByteSizeLong(), 0);
  EXPECT_EQ(look_up(generate_packets(syn_flow_, 100)).ByteSizeLong(), 0);
}

TEST_F(LookupTest, KeepsAWatchOnlyIfTheLinkCarriesTheDestination) {
  const prometheus::Gauge& watch_count =
      get_gauge("probe_watches", "Filters that are counted exactly.");
  const double initial_count = watch_count.Value();
  look_up(generate_packets(syn_flow_, 100), kOut, make_filter(kVictim));
  EXPECT_EQ(watch_count.Value(), initial_count);

  record_packets(syn_flow_, 100);
  loop_.run_for(300ms);
  EXPECT_GT(
      look_up(generate_packets(syn_flow_, 100), kOut, make_filter(kVictim)).rates().peak_pps(), 0);
  EXPECT_EQ(watch_count.Value(), initial_count + 1);
}

TEST_F(LookupTest, FindsPacketsForTheRetentionWindowAndThenReportsExpiry) {
  const auto recorded = record_packets({make_spec("2001:db8::1")}, 10);
  loop_.run_for(kRetentionWindow);
  EXPECT_EQ(count_matches(look_up(recorded)), 10);
  loop_.run_for(30s);
  const auto result = look_up(recorded);
  ASSERT_EQ(count_unknown(result), 10);
  EXPECT_EQ(result.gaps(0).reason(), wire::GAP_REASON_EXPIRED);
}

TEST_F(LookupTest, WaitsForAPacketThatTheQueryOvertook) {
  const auto samples = generate_packets(syn_flow_, 10);
  loop_.post_after(45ms, [&] { record_samples(samples, kOut); });
  EXPECT_EQ(count_matches(look_up(samples)), 10);
}

TEST_F(LookupTest, DoesNotWaitForSamplesOlderThanTheMirrorDelay) {
  const auto samples = generate_packets(syn_flow_, 10);
  loop_.run_for(options_.max_mirror_delay);
  const TimePoint start = loop_.now();
  look_up(samples);
  EXPECT_LE(loop_.now() - start, 3ms);
}

TEST_F(LookupTest, AnswersUnknownOnlyForSamplesAfterAStall) {
  auto samples = generate_packets(syn_flow_, 3);
  loop_.run_for(1s);
  is_input_stalled_ = true;
  loop_.run_for(1s);
  const auto delayed = generate_packets(syn_flow_, 5);
  samples.insert(samples.end(), delayed.begin(), delayed.end());
  loop_.run_for(4s);
  const auto result = look_up(samples);
  ASSERT_EQ(count_unknown(result), 5);
  EXPECT_EQ(result.gaps(0).reason(), wire::GAP_REASON_STALLED);

  // The backlog goes into a bucket that reaches back to the start of the stall.
  record_samples(delayed, kOut);
  is_input_stalled_ = false;
  loop_.run_for(2s);
  EXPECT_EQ(count_matches(look_up(samples)), 5);
  EXPECT_EQ(count_unknown(look_up(samples)), 0);
}

TEST_F(LookupTest, KeepsMatchesInsideAGap) {
  auto samples = record_packets(syn_flow_, 4);
  samples.push_back(generate_packets(syn_flow_, 1).front());
  sink_->report_gap(kOut, {wire::GAP_REASON_CAPTURE_DROPS, loop_.now() - 10ms, loop_.now(), 0.25});
  const auto result = look_up(samples);
  EXPECT_EQ(count_matches(result), 4);
  ASSERT_EQ(count_unknown(result), 1);
  EXPECT_EQ(result.gaps(0).lost_fraction(), 0.25);
}

TEST_F(LookupTest, SearchesBucketsThatAreOnlyOnDisk) {
  store_options_.memory_limit_bytes = 2'000'000;
  start_probe();
  const auto recorded = record_packets(syn_flow_, 100);
  add_flow({make_spec(kVictim), 40'000});
  loop_.run_for(30s);
  const wire::SampleBatch batch = encode_sample_batch(recorded, loop_.now(), 0s, 0s);
  ASSERT_FALSE(
      store_->look_up(kOut, *SampleBatchView::create(batch), {loop_.now()}).unread_buckets.empty());
  EXPECT_EQ(count_matches(look_up(recorded)), 100);
  EXPECT_EQ(request_evidence(recorded).match_count(), 100);
}

TEST_F(LookupTest, AnswersEveryRequestOrReportsBusy) {
  const CounterWatcher refusals("probe_refused_requests_total", {{"reason", "busy"}});
  is_input_stalled_ = true;
  const wire::Envelope request = build_lookup(generate_packets(syn_flow_, 1));
  for (size_t i = 0; i < DigestSearcher::kMaxPendingSearchCount + 7; ++i) send_message(request);
  loop_.run_for(1s);
  const auto& responses = received_[wire::Envelope::kLookupResponse];
  EXPECT_EQ(responses.size(), DigestSearcher::kMaxPendingSearchCount + 7);
  EXPECT_EQ(std::ranges::count_if(
                responses, [](const auto& message) { return message.lookup_response().is_busy(); }),
            7);
  EXPECT_GT(refusals.get_increase(), 0);
}

TEST_F(LookupTest, RefusesMalformedSamples) {
  wire::Envelope request = build_lookup(generate_packets(syn_flow_, 2));
  request.mutable_lookup_request()->mutable_samples()->add_ages_ms(0);
  EXPECT_TRUE(call_probe(request, wire::Envelope::kLookupResponse).lookup_response().is_busy());
}

TEST_F(LookupTest, RecoveredBucketsAnswerTracesButGiveNoEvidence) {
  const auto recorded = record_packets(syn_flow_, 50);
  loop_.run_for(3s);
  const wire::ProbeStatus status = received_[wire::Envelope::kProbeStatus].back().probe_status();
  ASSERT_GT(TimePoint(Duration(status.sealed_through_ns())), recorded.front().time);
  EXPECT_EQ(request_evidence(recorded).match_count(), 50);
  const auto unsealed = record_packets(syn_flow_, 5);
  disk_->lose_power();
  start_probe(1s);
  EXPECT_EQ(count_matches(look_up(recorded)), 50);
  EXPECT_EQ(count_unknown(look_up(unsealed)), 5);
  EXPECT_EQ(request_evidence(recorded).match_count(), 0);
}

TEST_F(LookupTest, CountsARepeatedSampleOnce) {
  const std::vector<Sample> repeated(10'000, record_packets(syn_flow_, 1).front());
  EXPECT_EQ(request_evidence(repeated).match_count(), 1);
}

TEST_F(LookupTest, PacketKeepsItsIdentityWhenRouterInsertsMssOption) {
  for (const char* destination : {"198.18.0.1", "2001:db8::1"}) {
    PacketSpec spec = make_spec(destination);
    const std::vector<Sample> recorded = {{build_digest_input(spec), loop_.now()}};
    record_samples(recorded, kOut);
    spec.tcp_mss = 1400;
    const std::vector<Sample> variants = {{build_digest_input(spec), loop_.now()}, recorded[0]};
    ASSERT_NE(variants[0].input, variants[1].input);
    EXPECT_EQ(count_matches(look_up(variants)), 2);
    EXPECT_EQ(request_evidence(variants, make_filter(destination)).match_count(), 1);
  }
}

TEST_F(LookupTest, SummaryHasTheGapOfALaggingInput) {
  loop_.run_for(5s);
  for (const bool is_stalled : {false, true}) {
    is_input_stalled_ = is_stalled;
    loop_.run_for(1s);
    wire::Envelope message;
    *message.mutable_summary_request()->mutable_reference() = to_wire(TimeEstimate{loop_.now()});
    message.mutable_summary_request()->set_timeout_ms(500);
    const wire::Envelope response = call_probe(message, wire::Envelope::kSummaryResponse);
    EXPECT_EQ(std::ranges::any_of(
                  response.summary_response().gaps(),
                  [](const auto& gap) { return gap.reason() == wire::GAP_REASON_STALLED; }),
              is_stalled);
  }
}

TEST_F(LookupTest, GapInASummarizedIntervalChangesTheCoverageVersion) {
  loop_.run_for(5s);
  wire::Envelope message;
  *message.mutable_summary_request()->mutable_reference() = to_wire(TimeEstimate{loop_.now()});
  const uint64_t version =
      call_probe(message, wire::Envelope::kSummaryResponse).summary_response().coverage_version();
  for (const Duration age : {1s, 6s}) {
    loop_.run_for(2s);
    sink_->report_gap(kOut, {wire::GAP_REASON_CAPTURE_DROPS, loop_.now() - age, loop_.now()});
    loop_.run_for(1100ms);
    const wire::ProbeStatus& status = received_[wire::Envelope::kProbeStatus].back().probe_status();
    EXPECT_EQ(status.coverage_version() == version, age == 1s);
  }
}

TEST_F(LookupTest, OneSummaryCoversBucketsWithFewDestinations) {
  const TimePoint start = loop_.now();
  std::set<uint32_t> expected_slots;
  for (int index = 0; index < 8; ++index) {
    const Sample sample{build_digest_input(make_spec(fmt::format("198.18.0.{}", index)))};
    record_samples({&sample, 1}, kOut);
    expected_slots.insert(get_destination_slot(sample.input));
    loop_.run_for(1s);
  }
  wire::Envelope message;
  *message.mutable_summary_request()->mutable_reference() = to_wire(TimeEstimate{loop_.now()});
  message.mutable_summary_request()->set_start_age_ms(30'000);
  const TimePoint reference = loop_.now();
  const wire::Envelope response = call_probe(message, wire::Envelope::kSummaryResponse);
  ASSERT_EQ(response.summary_response().buckets_size(), 1);
  const wire::BucketSummary& summary = response.summary_response().buckets(0);
  EXPECT_THAT(decode_index_set(summary.slots(), kDestinationSlotCount).value(),
              testing::IsSupersetOf(expected_slots));
  EXPECT_LE(reference - 1ms * summary.start_age_ms(), start);
  EXPECT_GE(reference - 1ms * summary.end_age_ms(), start + 7s);
}

TEST_F(LookupTest, SummaryOfManyFullBucketsFitsInFrame) {
  std::vector<Sample> samples;
  samples.reserve(12'000);
  samples.reserve(12'000);
  for (int index = 0; index < 12'000; ++index) {
    samples.push_back(
        {build_digest_input(make_spec(fmt::format("198.18.{}.{}", index / 256, index % 256)))});
  }
  for (int index = 0; index < 1100; ++index) {
    record_samples(samples, kOut);
    loop_.run_for(10ms);
    store_->rotate_bucket(kOut, loop_.now());
  }
  wire::Envelope message;
  *message.mutable_summary_request()->mutable_reference() = to_wire(TimeEstimate{loop_.now()});
  message.mutable_summary_request()->set_start_age_ms(30'000);
  const wire::Envelope response = call_probe(message, wire::Envelope::kSummaryResponse);
  EXPECT_GE(response.summary_response().buckets_size(), 1100);
  EXPECT_LT(response.ByteSizeLong(), 8 << 20);
}

TEST_F(LookupTest, CountsOnlySamplesThatFitTheRuleAndTheWindow) {
  auto samples = record_packets(syn_flow_, 30);
  loop_.run_for(kEvidenceWindow + 1s);
  for (const Flow& flow : {syn_flow_, Flow{make_spec(kVictim, wire::VECTOR_UDP)}}) {
    std::ranges::copy(record_packets(flow, 20), std::back_inserter(samples));
  }
  EXPECT_EQ(request_evidence(samples).match_count(), 20);
}

TEST_F(LookupTest, ChargesEarlierTracesToTheEvidenceOfTheirPrefix) {
  const auto recorded = record_packets(syn_flow_, 1);
  const auto neighbor = record_packets({make_spec("198.18.0.2")}, 1);
  for (int i = 0; i < 4; ++i) look_up(generate_packets(syn_flow_, kMaxSamplesPerQuery));
  EXPECT_GE(request_evidence(recorded).expected_false_matches(),
            4 * kMaxSamplesPerQuery * kFalseMatchRate);
  EXPECT_LT(request_evidence(neighbor, make_filter("198.18.0.2")).expected_false_matches(), 1e-4);
}

TEST_F(LookupTest, ConfirmsIdenticalPacketsByRotatingFaster) {
  const Flow& flow = add_flow({make_spec(kVictim), 5000, kOut, 1, true});
  std::vector<Sample> samples;
  for (const TimePoint end = loop_.now() + 2s; loop_.now() < end;) {
    const auto round = generate_packets(flow, 300);
    look_up(round, kOut, make_filter(kVictim));
    samples.insert(samples.end(), round.begin(), round.end());
  }
  const wire::EvidenceResponse evidence = request_evidence(samples);
  EXPECT_GE(evidence.match_count(), 18);
  EXPECT_LT(evidence.expected_false_matches(), 0.01);
}

TEST_F(LookupTest, ReportsADisconnectedInputInItsHealth) {
  EXPECT_TRUE(service_->check_inputs());
  sink_->report_gap(kIn, {wire::GAP_REASON_INPUT_DISCONNECTED, loop_.now() - 1s, loop_.now()});
  service_->get_recorders().synchronize_inputs();
  EXPECT_FALSE(service_->check_inputs());
  loop_.run_for(1s);
  EXPECT_TRUE(service_->check_inputs());
}

TEST_F(LookupTest, OnlyTheSegmentsOfAPossiblyMergedPacketAreUnknown) {
  const std::vector<Sample> samples = generate_packets(syn_flow_, 3);
  const Flow other_flow{.spec = syn_flow_.spec, .has_random_ports = true};
  sink_->mark_flow_uncertain(kOut, samples[0].input);
  const wire::DirectionResult result = look_up(samples);
  EXPECT_EQ(count_matches(result), 1);
  EXPECT_EQ(count_unknown(result), 2);
  EXPECT_EQ(result.gaps_size(), 1);
  EXPECT_EQ(count_unknown(look_up(generate_packets(other_flow, 10))), 0);
}

TEST_F(LookupTest, GapOfAPossiblyMergedPacketHasThatPacketsFraction) {
  const std::vector<Sample> samples = generate_packets(syn_flow_, 4);
  PacketBatch batch;
  batch.packet_count = 2;
  std::ranges::transform(std::span(samples).last(2), batch.inputs.begin(), &Sample::input);
  sink_->record_packets(kOut, batch);
  sink_->mark_flow_uncertain(kOut, samples[0].input);
  for (const Duration delay : {0s, 2s}) {  // The bucket is open, and then sealed.
    loop_.run_for(delay);
    const wire::DirectionResult result = look_up(samples);
    ASSERT_EQ(result.gaps_size(), 1);
    EXPECT_DOUBLE_EQ(result.gaps(0).lost_fraction(), 1.0 / 3);
  }
}

}  // namespace
}  // namespace bifrost
