#include "incident/sampling/victim_monitor.h"

#include <gtest/gtest.h>

#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

// Two customer links, of which only "victim" carries traffic.
class VictimMonitorTest : public testing::Test, private ProbeClient {
 protected:
  bool is_measurement_complete(size_t max_sample_count) {
    std::optional<Measurement> result;
    monitor_.measure_traffic({.max_sample_count = max_sample_count},
                             [&](Measurement measurement) { result = std::move(measurement); });
    loop_.run_for(250ms);
    return result.value().is_complete;
  }

  LinkId failed_link_;

 private:
  const std::vector<Link>& get_links() const override { return links_; }
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    Result<wire::SampleResponse> response = wire::SampleResponse();
    if (link.value == "victim" && request.direction() == wire::DIRECTION_OUT) {
      response->mutable_rates()->set_peak_pps(100);
    }
    if (link == failed_link_) response = make_error(ErrorCode::kUnavailable, "the probe is down");
    loop_.post([response, on_done = std::move(on_done)] { on_done(response); });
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

  std::vector<Link> links_ = {
      {.id = {"victim"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}},
      {.id = {"other"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}}};
  SimulatedLoop loop_;
  VictimMonitor monitor_{loop_, *this};
};

TEST_F(VictimMonitorTest, PollOfActiveLinksStaysCompleteUntilTheirProbeFails) {
  EXPECT_TRUE(is_measurement_complete(100));
  EXPECT_TRUE(is_measurement_complete(0));
  failed_link_ = {"victim"};
  EXPECT_FALSE(is_measurement_complete(0));
}

TEST_F(VictimMonitorTest, PollDoesNotCompleteAnIncompleteMeasurement) {
  failed_link_ = {"other"};
  EXPECT_FALSE(is_measurement_complete(100));
  EXPECT_FALSE(is_measurement_complete(0));
}

}  // namespace
}  // namespace bifrost
