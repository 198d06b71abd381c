#include "incident/sampling/flow_labeller.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "packet/packet_builder.h"

namespace bifrost {
namespace {

// Each probe answers with the matches of `roles_`, or fails if it has none.
class FlowLabellerTest : public testing::Test, public ProbeClient {
 protected:
  const std::vector<Link>& get_links() const override { return links_; }
  void request_lookup(const LinkId& /*link*/, wire::LookupRequest /*request*/, Duration /*timeout*/,
                      Callback<wire::LookupResponse> /*on_done*/) override {}
  void request_evidence(const LinkId& /*link*/, wire::EvidenceRequest /*request*/,
                        Duration /*timeout*/,
                        Callback<wire::EvidenceResponse> /*on_done*/) override {}
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    ++request_count_;
    if (!roles_.contains(link.value)) return on_done(make_error(ErrorCode::kTimeout, "no answer"));
    const auto [direction, role] = roles_.at(link.value);
    wire::SampleResponse response;
    const FlowMatch match{.role = role, .is_forgotten = full_links_.contains(link.value)};
    *response.add_flow_matches() = encode_flow_matches(
        direction, std::vector(request.flow_lookup().samples().ages_ms_size(), match));
    response.mutable_rates()->set_missing_probe_count(missing_probe_count_);
    on_done(response);
  }

  void report_flows(const std::vector<std::string>& links) {
    FlowLabeller::Reports reports;
    for (const Link& link : links_) {
      reports[link.id].resize(std::ranges::count(links, link.id.value));
    }
    labeller_.set_reports(std::move(reports), {LinkId{"victim"}});
  }

  void add_sample(Vector vector, const SampleDetail& detail = {}, uint16_t port = 80) {
    PacketSpec spec{.destination = destination_.address, .destination_port = port};
    apply_vector(vector, spec);
    if (vector == wire::VECTOR_ICMP) spec.icmp_type_and_code = 0x0303;
    samples_.add_sample({build_digest_input(spec)}, detail);
  }

  std::vector<FlowLabel> get_labels() {
    std::vector<FlowLabel> labels;
    labeller_.label_samples(
        samples_, destination_,
        [&](const WeightedSamples& samples) {
          for (const SampleDetail& detail : samples.details) labels.push_back(detail.flow);
        },
        sampled_links_);
    return labels;
  }

  const Prefix destination_ = *parse_prefix("198.18.0.1");
  const std::vector<Link> links_ = {
      {.id = {"victim"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}},
      {.id = {"customer"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}},
      {.id = {"transit"}, .probe = Endpoint{}},
      {.id = {"peer"}, .probe = Endpoint{}}};
  std::map<std::string, std::pair<Direction, wire::FlowRole>> roles_;
  std::set<std::string> full_links_;
  std::set<LinkId> sampled_links_;
  size_t request_count_ = 0;
  uint32_t missing_probe_count_ = 0;
  WeightedSamples samples_{.has_quotes = true};
  FlowLabeller labeller_{*this};
};

using testing::ElementsAre;

TEST_F(FlowLabellerTest, OnlyTheVictimsOwnRequestsProveTheirReplies) {
  constexpr std::pair kEntered(wire::DIRECTION_IN, wire::FLOW_ROLE_REQUESTER);
  constexpr std::pair kLeft(wire::DIRECTION_OUT, wire::FLOW_ROLE_REQUESTER);
  add_sample(wire::VECTOR_DNS_RESPONSE);
  roles_ = {{"victim", kEntered}, {"customer", kEntered}, {"peer", kEntered}, {"transit", kLeft}};
  for (const auto& [links, label] : std::map<std::vector<std::string>, FlowLabel>{
           {{"victim", "transit"}, FlowLabel::kProven},
           {{"transit"}, FlowLabel::kProven},
           {{"customer", "transit"}, FlowLabel::kAnswered},
           {{"peer", "transit"}, FlowLabel::kUnknown}}) {
    report_flows(links);
    EXPECT_THAT(get_labels(), ElementsAre(label)) << links.front();
  }
}

// The other customer sends segments from the victim's address, which the flood acknowledges.
TEST_F(FlowLabellerTest, KnownIssueAnotherCustomerForgesTheVictimsConnections) {
  for (int index = 0; index < 8; ++index) add_sample(wire::VECTOR_TCP_ACK);
  roles_ = {{"victim", {wire::DIRECTION_IN, wire::FLOW_ROLE_NONE}},
            {"customer", {wire::DIRECTION_IN, wire::FLOW_ROLE_CONNECTED}},
            {"peer", {wire::DIRECTION_IN, wire::FLOW_ROLE_CONNECTED}}};
  report_flows({"victim", "peer"});
  EXPECT_THAT(get_labels(), testing::Each(FlowLabel::kUnknown));
  report_flows({"victim", "customer"});
  const FlowLabel label = get_labels().front();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(label, FlowLabel::kProven), "label");
}

TEST_F(FlowLabellerTest, FailedLookupLeavesOnlyTheSyns) {
  add_sample(wire::VECTOR_TCP_ACK);
  add_sample(wire::VECTOR_TCP_SYN);
  report_flows({"victim"});
  bool is_partial = false;
  labeller_.label_samples(samples_, destination_, [&](const WeightedSamples& samples) {
    is_partial = samples.is_partial;
    ASSERT_EQ(samples.samples.size(), 1);
    EXPECT_TRUE(matches_vector(samples.samples[0].input, wire::VECTOR_TCP_SYN));
  });
  EXPECT_TRUE(is_partial);
}

TEST_F(FlowLabellerTest, LookupOnALagNeedsOnlyTheProbesThatSuppliedSamples) {
  add_sample(wire::VECTOR_TCP_ACK);
  roles_["victim"] = {wire::DIRECTION_IN, wire::FLOW_ROLE_NONE};
  report_flows({"victim"});
  missing_probe_count_ = 1;
  sampled_links_ = {{"victim"}};
  EXPECT_THAT(get_labels(), testing::IsEmpty());
  labeller_.set_missing_probe_count({"victim"}, 1);
  EXPECT_THAT(get_labels(), ElementsAre(FlowLabel::kUnknown));
}

TEST_F(FlowLabellerTest, SamplesWhoseProofTheVictimsLinkMayHaveLostAreNotUsed) {
  roles_ = {{"victim", {wire::DIRECTION_IN, wire::FLOW_ROLE_NONE}},
            {"peer", {wire::DIRECTION_IN, wire::FLOW_ROLE_NONE}},
            {"transit", {wire::DIRECTION_OUT, wire::FLOW_ROLE_NONE}}};
  add_sample(wire::VECTOR_TCP_ACK);
  add_sample(wire::VECTOR_TCP_SYN, {.handshake = Handshake::kIncomplete});
  add_sample(wire::VECTOR_TCP_SYN, {}, 81);
  report_flows({"victim", "peer", "transit"});
  full_links_ = {"peer", "transit"};
  EXPECT_THAT(get_labels(),
              ElementsAre(FlowLabel::kUnknown, FlowLabel::kUnknown, FlowLabel::kFailed));
  full_links_ = {"victim"};
  EXPECT_THAT(get_labels(), ElementsAre(FlowLabel::kUnknown, FlowLabel::kUnknown));
  report_flows({"transit"});
  full_links_ = {"transit"};
  EXPECT_THAT(get_labels(), ElementsAre(FlowLabel::kUnknown, FlowLabel::kUnknown));
}

TEST_F(FlowLabellerTest, OnlySynsToServicesWithoutAHandshakeAreLookedUp) {
  roles_["victim"] = {wire::DIRECTION_IN, wire::FLOW_ROLE_NONE};
  report_flows({"victim"});
  add_sample(wire::VECTOR_TCP_SYN, {.handshake = Handshake::kIncomplete});
  add_sample(wire::VECTOR_TCP_SYN);
  EXPECT_THAT(get_labels(), testing::Each(FlowLabel::kUnknown));
  EXPECT_EQ(request_count_, 0);
  add_sample(wire::VECTOR_TCP_SYN, {}, 81);
  EXPECT_EQ(get_labels().back(), FlowLabel::kFailed);
  roles_["victim"].second = wire::FLOW_ROLE_SERVER;
  EXPECT_EQ(get_labels().back(), FlowLabel::kUnknown);
}

TEST_F(FlowLabellerTest, UploadedErrorsAreProvenWhileTheProbesErrorsAre) {
  report_flows({"victim"});
  add_sample(wire::VECTOR_ICMP);
  for (const wire::FlowRole role : {wire::FLOW_ROLE_REQUESTER, wire::FLOW_ROLE_NONE}) {
    samples_.has_quotes = true;
    roles_["victim"] = {wire::DIRECTION_IN, role};
    const std::vector<FlowLabel> expected = get_labels();
    EXPECT_EQ(expected.front() == FlowLabel::kProven, role == wire::FLOW_ROLE_REQUESTER);
    samples_.has_quotes = false;
    roles_["victim"].second = wire::FLOW_ROLE_NONE;
    EXPECT_EQ(get_labels(), expected);
  }
}

}  // namespace
}  // namespace bifrost
