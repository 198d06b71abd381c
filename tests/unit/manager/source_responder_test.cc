#include "reflection/source_responder.h"

#include "packet/packet_builder.h"
#include "packet/traffic_filter.h"
#include "tests/support/mock_probe_client.h"
#include "tests/support/simulated_loop.h"
#include "tests/support/test_roster.h"

namespace bifrost {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each probe returns 1,000 samples.
class SourceResponderTest : public testing::Test, public MockProbeClient {
 protected:
  SourceResponderTest() {
    links = {{LinkId{"customer"}, wire::LINK_KIND_CUSTOMER, {}, Endpoint{}},
             {LinkId{"transit"}, wire::LINK_KIND_EXTERNAL, {}, Endpoint{}}};
  }

  wire::Answer send_request(Asn origin, const wire::Request& request) {
    std::optional<wire::Answer> answer;
    handler_({origin, std::make_shared<wire::Request>(request)},
             [&](wire::Answer value) { answer = std::move(value); });
    return answer.value();
  }

  wire::Answer request_source_samples(Asn origin, std::string_view source) {
    sampled_links_.clear();
    wire::Request request;
    wire::Query& query = *request.mutable_query();
    *query.mutable_source() = to_wire(*parse_prefix(source));
    *query.mutable_watch()->mutable_filter() =
        to_wire(make_source_filter(*parse_prefix(source), 53));
    query.set_samples_all_links(true);
    query.set_max_samples_per_link(UINT32_MAX);
    return send_request(origin, request);
  }

  void request_samples(const LinkId& link, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    sampled_links_.push_back(fmt::format("{} {}", link, to_string(request.direction())));
    std::vector<Sample> samples;
    samples.reserve(1000);
    for (uint16_t port = 0; port < 1000; ++port)
      samples.push_back({build_digest_input(PacketSpec{.source_port = port}), loop_.now()});
    wire::SampleResponse response = make_sample_response(samples, loop_.now());
    response.mutable_rates()->set_counted_ms(1000);
    on_done(response);
  }

  SimulatedLoop loop_;
  bool shares_samples_ = true;
  std::vector<std::string> sampled_links_;
  // Member 2 shares one prefix with member 3, and one with the responder.
  RosterHolder roster_{
      make_test_roster({make_test_member(Asn{1}, {"10.1.0.0/16"}),
                        make_test_member(Asn{2}, {"10.1.0.0/16", "10.2.0.0/16", "10.3.0.0/16"}),
                        make_test_member(Asn{3}, {"10.3.0.0/16", "10.4.0.0/16"})})};
  SourceResponder responder_{loop_, *this, roster_, Asn{1},
                             [this](Asn, const Prefix&) { return shares_samples_; }};
  RequestHandler handler_ = responder_.wrap_handler(
      [](const IncomingRequest&, const ReplyFunction& reply) { reply(wire::Answer()); });
};

TEST_F(SourceResponderTest, BoundsTheSamplesAndFollowsThePolicy) {
  EXPECT_EQ(request_source_samples(Asn{2}, "10.2.0.1").query().link_samples().ages_ms_size(),
            kMaxSharedSourceSampleCount);
  EXPECT_THAT(sampled_links_, ElementsAre("customer in", "transit in"));
  shares_samples_ = false;
  request_source_samples(Asn{2}, "10.2.0.1");
  EXPECT_THAT(sampled_links_, IsEmpty());
  request_source_samples(Asn{1}, "10.1.0.1");
  EXPECT_EQ(sampled_links_.size(), 4);
}

TEST_F(SourceResponderTest, SharedPrefixDisclosesNoTrafficOfItsOtherOwner) {
  links.push_back({LinkId{"unprobed"}});
  request_source_samples(Asn{2}, "10.3.0.1");
  EXPECT_THAT(sampled_links_, ElementsAre("customer in"));
  request_source_samples(Asn{2}, "10.1.0.1");
  EXPECT_THAT(sampled_links_, IsEmpty());
}

TEST_F(SourceResponderTest, SamplingBudgetIsPerRequester) {
  int admitted_count = 0;
  for (int index = 0; index < 100; ++index)
    admitted_count += request_source_samples(Asn{2}, "10.2.0.1").has_query();
  EXPECT_EQ(admitted_count, 64);
  EXPECT_TRUE(request_source_samples(Asn{3}, "10.4.0.1").has_query());
  loop_.run_for(1s);
  EXPECT_TRUE(request_source_samples(Asn{2}, "10.2.0.1").has_query());
}

TEST_F(SourceResponderTest, LookupBudgetCoversOnlySourceKeyedQueriesAndOrders) {
  wire::Request query;
  query.mutable_query()->mutable_samples()->mutable_ages_ms()->Resize(10'000, 0);
  wire::Request order;
  wire::LimitOrder& limit = *order.mutable_order()->add_limits();
  *limit.mutable_evidence() = query.query().samples();
  *limit.mutable_limit()->mutable_filter() =
      to_wire(make_source_filter(*parse_prefix("10.2.0.1"), 53));
  const auto is_busy = [&](const wire::Request& request) {
    return send_request(Asn{2}, request).busy_retry_after_ms() > 0;
  };
  EXPECT_FALSE(is_busy(order));
  EXPECT_TRUE(is_busy(order));
  EXPECT_FALSE(is_busy(query));
  *query.mutable_query()->mutable_source() = to_wire(*parse_prefix("10.2.0.1"));
  EXPECT_TRUE(is_busy(query));
  loop_.run_for(2s);
  EXPECT_FALSE(is_busy(query));
}

}  // namespace
}  // namespace bifrost
