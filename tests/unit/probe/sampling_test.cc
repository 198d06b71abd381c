#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class SamplingTest : public ProbeTest {
 protected:
  wire::SampleResponse request_samples(std::string_view destination, TimePoint after,
                                       uint32_t min_count = 0, Direction direction = kOut) {
    wire::Envelope message;
    wire::SampleRequest& request = *message.mutable_sample_request();
    *request.mutable_filter() = to_wire(make_filter(destination));
    request.set_direction(direction);
    request.set_after_ns(after.time_since_epoch().count());
    request.set_min_count(min_count);
    request.set_max_count(4096);
    request.set_timeout_ms(5000);
    return call_probe(message, wire::Envelope::kSampleResponse).sample_response();
  }

  static TimePoint get_reference_time(const wire::SampleResponse& response) {
    return TimePoint(Duration(response.reference().time_ns()));
  }

  static std::vector<Sample> decode_samples(const wire::SampleResponse& response) {
    return SampleBatchView::create(response.samples())->get_samples(get_reference_time(response));
  }
};

TEST_F(SamplingTest, LargeFloodDoesNotDisplaceASmallOne) {
  add_flow({make_spec(kVictim), 1000});
  add_flow({make_spec("198.18.0.2"), 45'000});
  loop_.run_for(5s);
  const auto small = request_samples(kVictim, loop_.now() - 3s);
  EXPECT_GE(small.samples().ages_ms_size(), 2700);
  EXPECT_EQ(small.offered_count(), small.samples().ages_ms_size());
  const auto large = request_samples("198.18.0.2", loop_.now() - 3s);
  EXPECT_EQ(large.samples().ages_ms_size(), 4096);
  EXPECT_NEAR(large.offered_count(), 45.0 * small.offered_count(), 15'000);
  EXPECT_EQ(count_matches(look_up(decode_samples(large))), 4096);
}

TEST_F(SamplingTest, RestartedProbeSamplesOwnPrefixesBeforeManagerConnects) {
  add_flow({make_spec(kVictim), 100});
  rate_disk_->lose_power();
  start_probe(0s, 10s);
  EXPECT_NEAR(request_samples(kVictim, loop_.now() - 10s).offered_count(), 1000, 50);
}

TEST_F(SamplingTest, ProbeWithAnEmptyDiskSamplesEverythingUntilManagerConnects) {
  add_flow({make_spec(kVictim), 100});
  add_flow({make_spec("2001:db8::1"), 100});
  add_flow({make_spec("198.19.0.1"), 100});
  rate_disk_->files.clear();
  start_probe(0s, 10s);
  EXPECT_NEAR(request_samples(kVictim, loop_.now() - 10s).offered_count(), 1000, 50);
  EXPECT_NEAR(request_samples("2001:db8::1", loop_.now() - 10s).offered_count(), 1000, 50);
  EXPECT_EQ(request_samples("198.19.0.1", loop_.now() - 1s).offered_count(), 0);
}

TEST_F(SamplingTest, SampleOfAPrefixIsUniformOverUnevenHosts) {
  add_flow({make_spec(kVictim), 36'000});
  add_flow({make_spec("198.18.1.0"), 4000, kOut, 512});
  loop_.run_for(4s);
  const auto samples = decode_samples(request_samples("198.18.0.0/22", loop_.now() - 3s));
  ASSERT_EQ(samples.size(), 4096);
  const auto victim_count = std::ranges::count_if(
      samples, [](const Sample& sample) { return make_filter(kVictim).matches(sample.input); });
  EXPECT_NEAR(victim_count, 0.9 * 4096, 70);
}

TEST_F(SamplingTest, ConsecutiveRequestsNeitherRepeatNorSkipPackets) {
  TimePoint after = loop_.now();
  Flow& flow = add_flow({make_spec(kVictim), 1000});
  loop_.post_after(3s, [&] {
    drain_flows();
    flow.pps = 0;
  });
  std::set<DigestInput> inputs;
  for (int round = 0; round < 100; ++round) {
    loop_.run_for(round % 2 * 70ms);
    const auto response = request_samples(kVictim, after);
    after = get_reference_time(response);
    for (const Sample& sample : decode_samples(response)) {
      ASSERT_TRUE(inputs.insert(sample.input).second);
    }
  }
  EXPECT_NEAR(inputs.size(), 3000, 1);
}

TEST_F(SamplingTest, FindsAPulseAnywhereInTheLastMinute) {
  Flow& pulse = add_flow({make_spec(kVictim), 45'000, kIn});
  loop_.run_for(5s);
  pulse.pps = 10;
  loop_.run_for(54s);
  wire::SampleRequest request = make_sample_request(make_filter(kVictim), 58s, kIn);
  const TimePoint end = loop_.now() - 55s;
  request.set_before_ns(end.time_since_epoch().count());
  const wire::SampleResponse response = call_sampler(request);
  EXPECT_EQ(get_reference_time(response), end);
  EXPECT_GT(response.samples().ages_ms_size(), 3500);
  EXPECT_EQ(response.ttls(), std::string(response.samples().ages_ms_size(), 60));
  EXPECT_LE(std::ranges::max(response.samples().ages_ms()), 3000);
  EXPECT_NEAR(response.offered_count(), 135'000, 10'000);
}

TEST_F(SamplingTest, SamplesForeignPrefixesOnlyFromTheRequestOnward) {
  add_flow({make_spec("198.19.0.1"), 1000, kIn});
  loop_.run_for(5s);
  const TimePoint start = loop_.now();
  const auto response = request_samples("198.19.0.1", start - 3s, 1000, kIn);
  EXPECT_GE(response.samples().ages_ms_size(), 1000);
  EXPECT_NEAR(to_seconds(loop_.now() - start), 1, 0.3);
}

TEST_F(SamplingTest, KeepsNothingWithoutAHistory) {
  options_.sample_history = 0s;
  start_probe();
  record_packets(syn_flow_, 100);
  loop_.run_for(1s);
  EXPECT_EQ(request_samples(kVictim, loop_.now() - 3s).offered_count(), 0);
}

TEST_F(SamplingTest, ForgetsPacketsOlderThanTheHistory) {
  record_packets(syn_flow_, 100);
  loop_.run_for(options_.sample_history + 1s);
  EXPECT_EQ(request_samples(kVictim, loop_.now() - 1min).offered_count(), 0);
}

}  // namespace
}  // namespace bifrost
