#include "manager/link_sampler.h"

#include <gmock/gmock.h>

#include "packet/packet_builder.h"
#include "packet/sample_batch.h"
#include "packet/traffic_filter.h"
#include "tests/support/counter_watcher.h"
#include "tests/support/mock_probe_client.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"
#include "trace/validation.h"

namespace bifrost {
namespace {

// The probe of link "up" returns 4,000 samples, of which every second one has another destination.
class LinkSamplerTest : public testing::Test, public MockProbeClient {
 protected:
  wire::Request make_sample_query(const std::vector<std::string>& links) const {
    wire::Request request;
    wire::Query& query = *request.mutable_query();
    *query.mutable_watch()->mutable_filter() = to_wire(TrafficFilter{*parse_prefix(destination_)});
    query.set_max_samples_per_link(UINT32_MAX);
    for (const std::string& link : links) query.add_sampled_links()->set_link(link);
    return request;
  }

  wire::Answer request_answer(Asn origin, const std::vector<std::string>& links) {
    std::optional<wire::Answer> answer;
    sampler_.handle_query({origin, std::make_shared<wire::Request>(make_sample_query(links))},
                          [&](wire::Answer value) { answer = std::move(value); });
    loop_.run_for(1ms);
    return answer.value();
  }

  void request_samples(const LinkId& link, wire::SampleRequest /*request*/, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    Result<wire::SampleResponse> response = make_error(ErrorCode::kUnavailable, "down");
    if (link.value.starts_with("up")) {
      std::vector<Sample> samples;
      for (int index = 0; index < 4000; ++index) {
        const IpAddress address = *parse_address(index % 2 == 0 ? "198.18.0.1" : "198.19.0.1");
        samples.push_back(
            {build_digest_input(PacketSpec{.source = address, .destination = address}),
             loop_.now()});
      }
      response = make_sample_response(samples, loop_.now());
    }
    loop_.post([on_done, response] { on_done(response); });
  }

  SimulatedLoop loop_;
  std::string destination_ = "198.18.0.1";
  wire::EnforcementReport report_;
  // Members 2 and 3 may both protect 198.18.0.1. Only member 3 may protect 198.19.0.1.
  RosterHolder roster_{make_test_roster({make_test_member(Asn{2}, {"198.18.0.0/24"}, {Asn{3}}),
                                         make_test_member(Asn{3}, {"198.18.0.0/15"})})};
  LinkSampler sampler_{loop_, *this, roster_, Asn{1},
                       [this](Asn, const Prefix&) { return report_; }};
};

TEST_F(LinkSamplerTest, ReturnsBoundedSamplesOfWatchedTrafficOnly) {
  const wire::Answer answer = request_answer(Asn{1}, {"up", "up", "down"});
  const SampleBatchView batch = SampleBatchView::create(answer.query().link_samples()).value();
  EXPECT_GT(batch.size(), 0);
  EXPECT_LE(batch.size(), kMaxLinkSampleCount / 2);
  EXPECT_EQ(to_string(batch.get_common_destination()), "198.18.0.1/32");
}

TEST_F(LinkSamplerTest, OtherMemberGetsOnlyWhatItsLeaseLimits) {
  const auto count_samples = [&] {
    return request_answer(Asn{2}, {"up"}).query().link_samples().ages_ms_size();
  };
  report_.set_shares_samples(true);
  EXPECT_EQ(count_samples(), 0);
  wire::LeaseStatus& lease = *report_.add_leases();
  wire::Limit& limit = *lease.mutable_limit();
  limit.set_link("up");
  *limit.mutable_filter() = to_wire(TrafficFilter{*parse_prefix("198.18.0.1")});
  lease.set_state(wire::LEASE_STATE_DRY_RUN);
  EXPECT_EQ(count_samples(), 0);
  lease.set_state(wire::LEASE_STATE_ACTIVE);
  EXPECT_GT(count_samples(), 0);

  report_.set_shares_samples(false);
  EXPECT_EQ(count_samples(), 0);
  report_.set_shares_samples(true);
  limit.set_link("other");
  EXPECT_EQ(count_samples(), 0);
  limit.set_link("up");
  limit.mutable_filter()->set_vector(wire::VECTOR_ICMP);
  EXPECT_EQ(count_samples(), 0);
}

TEST_F(LinkSamplerTest, SoleProtectorNeedsNoLease) {
  report_.set_shares_samples(true);
  destination_ = "198.18.0.0/15";
  EXPECT_TRUE(request_answer(Asn{3}, {"up"}).has_refusal());
  destination_ = "198.19.0.1";
  EXPECT_GT(request_answer(Asn{3}, {"up"}).query().link_samples().ages_ms_size(), 0);
  report_.set_shares_samples(false);
  EXPECT_TRUE(request_answer(Asn{3}, {"up"}).has_refusal());
}

TEST_F(LinkSamplerTest, PacketsOfSeveralLinksAreReturnedOnce) {
  EXPECT_EQ(request_answer(Asn{1}, {"up", "up2"}).query().link_samples().ages_ms_size(),
            request_answer(Asn{1}, {"up", "down"}).query().link_samples().ages_ms_size());
}

TEST_F(LinkSamplerTest, OneOriginCannotExhaustRateLimit) {
  const CounterWatcher busy_requests("link_sample_requests_busy_total");
  int busy_count = 0;
  for (int index = 0; index < 100; ++index) {
    busy_count += request_answer(Asn{2}, {"down"}).has_busy_retry_after_ms() ? 1 : 0;
  }
  EXPECT_EQ(busy_count, 84);
  EXPECT_TRUE(request_answer(Asn{1}, {"up"}).has_query());
  EXPECT_GT(busy_requests.get_increase(), 0);
}

TEST_F(LinkSamplerTest, RequestNeedsWatchOfOwnPrefixAndValidLinks) {
  const auto roster = make_test_roster(
      {make_test_member(Asn{1}, {"198.18.0.0/24"}, {Asn{2}}), make_test_member(Asn{2}, {})});
  const auto is_valid = [&](const wire::Request& request, uint32_t origin = 1) {
    return validate_request(request, Asn{origin}, *roster).has_value();
  };
  wire::Request request = make_sample_query({"up"});
  EXPECT_TRUE(is_valid(request));
  EXPECT_FALSE(is_valid(request, 2));
  EXPECT_FALSE(is_valid(make_sample_query({"a\nb"})));
  EXPECT_FALSE(
      is_valid(make_sample_query(std::vector<std::string>(kMaxSampledLinkCount + 1, "up"))));
  request.mutable_query()->clear_watch();
  EXPECT_FALSE(is_valid(request));
}

}  // namespace
}  // namespace bifrost
