#include <gtest/gtest.h>

#include "incident/sampling/victim_monitor.h"
#include "packet/packet_builder.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

// A member with one upstream link and two customer links, all probed.
class VictimSamplingTest : public testing::Test, private ProbeClient {
 protected:
  wire::SampleResponse& set_rate(const std::string& link, Direction direction, double pps) {
    wire::SampleResponse& response = responses_[{link, direction}];
    response.mutable_rates()->set_offered_pps(pps);
    response.mutable_rates()->set_peak_pps(pps);
    response.set_offered_count(uint64_t(pps));
    wire::NormalProfile& profile = *response.mutable_profile();
    profile.set_learned_ms(60'000);
    profile.mutable_ceilings_pps()->Resize(wire::Vector_ARRAYSIZE, 120);
    return response;
  }

  Measurement measure_traffic(size_t max_sample_count, std::optional<Duration> age = {}) {
    std::optional<Measurement> result;
    monitor_.measure_traffic({.max_sample_count = max_sample_count,
                              .end_time = age ? std::optional(loop_.now() - *age) : std::nullopt},
                             [&](Measurement measurement) { result = std::move(measurement); });
    loop_.run_for(1s);
    return result.value();
  }

  Duration handshake_age_{};  // Of the start of the last requested interval.

 private:
  const std::vector<Link>& get_links() const override { return links_; }
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    if (request.has_handshakes_after_ns()) {
      handshake_age_ = loop_.now() - TimePoint(Duration(request.handshakes_after_ns()));
    }
    loop_.post([response = responses_[{link.value, request.direction()}],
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

  std::map<std::pair<std::string, Direction>, wire::SampleResponse> responses_;
  std::vector<Link> links_ = {
      {.id = {"upstream"}, .kind = wire::LINK_KIND_MEMBER, .probe = Endpoint{}},
      {.id = {"primary"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}},
      {.id = {"standby"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}}};
  SimulatedLoop loop_;
  VictimMonitor monitor_{loop_, *this};
};

TEST_F(VictimSamplingTest, FindsAFloodThatTheMemberFiltersBeforeTheCustomerLink) {
  set_rate("primary", wire::DIRECTION_OUT, 10);
  for (const size_t max_sample_count : {100, 0}) {
    for (const double inbound_pps : {11, 5010}) {
      set_rate("upstream", wire::DIRECTION_IN, inbound_pps);
      measure_traffic(max_sample_count);
      EXPECT_EQ(measure_traffic(max_sample_count).offered_pps, inbound_pps == 11 ? 10 : 5010);
    }
    set_rate("upstream", wire::DIRECTION_IN, 10);
    measure_traffic(100);
  }
}

TEST_F(VictimSamplingTest, HistoryComesFromInboundProbesIfAnOutboundOneHasRestarted) {
  set_rate("upstream", wire::DIRECTION_IN, 500);
  set_rate("standby", wire::DIRECTION_OUT, 0).mutable_rates()->set_counted_ms(60'000);
  set_rate("primary", wire::DIRECTION_OUT, 10).mutable_rates()->set_counted_ms(10'000);
  EXPECT_EQ(measure_traffic(100, 30s).peak_pps, 500);
  EXPECT_EQ(measure_traffic(100, 3s).peak_pps, 10);
}

TEST_F(VictimSamplingTest, RequestsOlderHandshakesWhileClientsAreSlow) {
  set_rate("primary", wire::DIRECTION_OUT, 10).mutable_handshakes()->set_ack_timeout_ms(6000);
  measure_traffic(100);
  measure_traffic(100);
  EXPECT_GE(handshake_age_, 6s + kMaxSampledDuration);
}

TEST_F(VictimSamplingTest, ProfileOfAnIdleLinkStillApplies) {
  set_rate("standby", wire::DIRECTION_OUT, 1000);
  set_rate("primary", wire::DIRECTION_OUT, 0);
  EXPECT_EQ(measure_traffic(100).profile.value().normal.ceilings_pps.value()[0], 120);

  wire::NormalProfile& profile = *set_rate("primary", wire::DIRECTION_OUT, 0).mutable_profile();
  *profile.mutable_samples() =
      encode_sample_batch(std::array{Sample{build_digest_input(PacketSpec())}}, {}, 0s, 0s);
  profile.add_weights_pps(50);
  const NormalTraffic normal = measure_traffic(100).profile.value().normal;
  EXPECT_EQ(normal.packets.size(), 1);
  EXPECT_EQ(normal.ceilings_pps.value()[0], 220);
}

}  // namespace
}  // namespace bifrost
