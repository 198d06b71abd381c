#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

class SourceMonitorTest : public ProbeTest {
 protected:
  void add_requests(std::string_view source, uint16_t port) {
    PacketSpec spec = make_spec("203.0.113.1", wire::VECTOR_UDP);
    spec.source = *parse_address(source);
    spec.destination_port = port;
    add_flow({.spec = spec, .pps = 1000, .direction = kIn});
  }

  wire::SampleResponse sample_source(uint16_t port, uint32_t requester_asn = 1) {
    wire::SampleRequest request =
        make_sample_request(make_source_filter(*parse_prefix(kVictim), port), 10s, kIn);
    request.set_requester_asn(requester_asn);
    return call_sampler(request);
  }
};

TEST_F(SourceMonitorTest, SamplesAndCountsOnlyTheSourceAndPortFromTheFirstRequest) {
  add_requests(kVictim, 53);
  add_requests(kVictim, 123);
  add_requests("198.18.0.2", 53);
  loop_.run_for(2s);
  EXPECT_LE(sample_source(53).samples().ages_ms_size(), 5);
  loop_.run_for(2s);
  const wire::SampleResponse response = sample_source(53);
  EXPECT_NEAR(response.rates().offered_pps(), 1000, 50);
  const SampleBatchView samples = SampleBatchView::create(response.samples()).value();
  EXPECT_GE(samples.size(), 128);
  for (const Sample& sample : samples.get_samples(loop_.now())) {
    ASSERT_EQ(sample.input.get_source(), *parse_address(kVictim));
    ASSERT_EQ(sample.input.get_destination_port(), 53);
  }
}

TEST_F(SourceMonitorTest, OneRequesterCannotUseAllWatchesAndTheyExpire) {
  for (uint16_t port = 0; port < SourceMonitor::kMaxRequesterWatchCount; ++port)
    ASSERT_FALSE(sample_source(port).is_busy());
  EXPECT_TRUE(sample_source(1000).is_busy());
  EXPECT_FALSE(sample_source(0).is_busy());
  EXPECT_FALSE(sample_source(1001, 2).is_busy());
  loop_.run_for(SourceMonitor::kWatchLifetime + 1s);
  EXPECT_FALSE(sample_source(1000).is_busy());
}

TEST_F(SourceMonitorTest, NestedSourcesCountAfterASilenceAndOutliveAnotherWatch) {
  const auto get_pps = [&](std::string_view source) {
    const TrafficFilter filter = make_source_filter(*parse_prefix(source), 53);
    return call_sampler(make_sample_request(filter, 10s, kIn)).rates().offered_pps();
  };
  for (const char* source : {"198.18.0.1/32", "198.18.0.0/24", "198.18.1.0/24"}) get_pps(source);
  loop_.run_for(SourceMonitor::kWatchLifetime - 10s);
  add_requests("198.18.0.1", 53);
  add_requests("198.18.0.2", 53);
  loop_.run_for(2s);
  EXPECT_NEAR(get_pps("198.18.0.0/24"), 2000, 100);
  EXPECT_EQ(get_pps("198.18.1.0/24"), 0);
  loop_.run_for(10s);
  EXPECT_NEAR(get_pps("198.18.0.0/24"), 2000, 100);
  EXPECT_EQ(get_pps("198.18.0.1/32"), 0);  // Its watch has expired.
  loop_.run_for(2s);
  EXPECT_NEAR(get_pps("198.18.0.1/32"), 1000, 50);
}

}  // namespace
}  // namespace bifrost
