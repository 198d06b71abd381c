#include "incident/sampling/victim_monitor.h"

#include <gtest/gtest.h>

#include "packet/packet_builder.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

// Two customer links, of which only "victim" carries traffic.
class VictimMonitorTest : public testing::Test, private ProbeClient {
 protected:
  static constexpr uint64_t kOutboundCount = 100;
  static constexpr size_t kAckCount = 20;
  static constexpr Duration kSlowRoundTrip = 4s;

  bool is_measurement_complete(size_t max_sample_count) {
    std::optional<Measurement> result;
    monitor_.measure_traffic({.max_sample_count = max_sample_count},
                             [&](Measurement measurement) { result = std::move(measurement); });
    loop_.run_for(250ms);
    return result.value().is_complete;
  }

  Measurement measure_samples(std::optional<TimePoint> end_time = {}) {
    std::optional<Measurement> result;
    monitor_.measure_traffic({.max_sample_count = 100, .end_time = end_time},
                             [&](Measurement measurement) { result = std::move(measurement); });
    loop_.run_for(250ms);
    return result.value();
  }

  void add_unprobed_link(wire::LinkKind kind) {
    links_.push_back({.id = {"unprobed-" + to_string(kind)}, .kind = kind});
  }
  Duration time_measurement() {
    const TimePoint start_time = loop_.now();
    std::optional<Duration> duration;
    monitor_.measure_traffic({.max_sample_count = 100}, [&](const Measurement& /*measurement*/) {
      duration = loop_.now() - start_time;
    });
    loop_.run_for(4 * kSlowRoundTrip);
    return duration.value();
  }

  // Both links sample the same ACKs. A LAG without one of its probes delivers them, and has the
  // flows of the first `proven_count`.
  void serve_acks_on_partial_lag(size_t proven_count, size_t flow_count = kAckCount) {
    edit_response_ = [this, proven_count, flow_count](const LinkId& link,
                                                      const wire::SampleRequest& request,
                                                      wire::SampleResponse& response) {
      if (link.value == "victim") response.mutable_rates()->set_missing_probe_count(1);
      if (request.has_flow_lookup()) {
        std::vector<FlowMatch> matches(proven_count, {.role = wire::FLOW_ROLE_CONNECTED});
        matches.resize(kAckCount);
        *response.add_flow_matches() = encode_flow_matches(wire::DIRECTION_IN, matches);
        return;
      }
      response.mutable_handshakes();
      if (link.value == "victim") {
        wire::FlowReport& report = *response.add_flows();
        report.mutable_answer_pps()->Resize(wire::Vector_ARRAYSIZE, 0);
        report.mutable_peak_answer_pps()->Resize(wire::Vector_ARRAYSIZE, 0);
      }
      if (response.offered_count() == 0) return;
      std::vector<Sample> acks;
      for (uint32_t index = 0; index < kAckCount; ++index) {
        PacketSpec spec{.identification = index,
                        .destination_port = uint16_t(1 + index % flow_count)};
        apply_vector(wire::VECTOR_TCP_ACK, spec);
        acks.push_back({build_digest_input(spec), get_time() - 100ms});
      }
      response.mutable_reference()->set_time_ns(get_time().time_since_epoch().count());
      *response.mutable_samples() = encode_sample_batch(acks, get_time(), 0s, 0s);
    };
  }

  size_t count_unproven_samples() {
    return std::ranges::count(measure_samples().samples.details, FlowLabel::kUnknown,
                              &SampleDetail::flow);
  }

  TimePoint get_time() const { return loop_.now(); }

  LinkId failed_link_;
  LinkId slow_link_;
  std::function<void(const LinkId&, const wire::SampleRequest&, wire::SampleResponse&)>
      edit_response_;
  uint64_t inbound_count_ = 0;  // Per interval, on "other".

 private:
  const std::vector<Link>& get_links() const override { return links_; }
  void request_samples(const LinkId& link, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    Result<wire::SampleResponse> response = wire::SampleResponse();
    if (link.value == "victim" && request.direction() == wire::DIRECTION_OUT) {
      response->mutable_rates()->set_peak_pps(kOutboundCount);
      response->set_offered_count(kOutboundCount);
    } else if (link.value == "other" && request.direction() == wire::DIRECTION_IN) {
      response->mutable_rates()->set_peak_pps(static_cast<double>(inbound_count_));
      response->set_offered_count(inbound_count_);
    }
    if (edit_response_) edit_response_(link, request, *response);
    if (link == failed_link_) response = make_error(ErrorCode::kUnavailable, "the probe is down");
    const auto respond = [response, on_done = std::move(on_done)] { on_done(response); };
    if (link != slow_link_) return loop_.post(respond);
    response_timers_.push_back(loop_.schedule(kSlowRoundTrip, respond));
  }
  Duration get_round_trip_allowance(const LinkId& link) const override {
    return link == slow_link_ ? kSlowRoundTrip * 3 / 2 : 0s;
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
  std::vector<Timer> response_timers_;
  VictimMonitor monitor_{loop_, *this};
};

TEST_F(VictimMonitorTest, PollOfActiveLinksStaysCompleteUntilTheirProbeFails) {
  EXPECT_TRUE(is_measurement_complete(100));
  EXPECT_TRUE(is_measurement_complete(0));
  failed_link_ = {"victim"};
  EXPECT_FALSE(is_measurement_complete(0));
}

TEST_F(VictimMonitorTest, LagWithAMissingProbeMakesTheMeasurementIncomplete) {
  EXPECT_TRUE(is_measurement_complete(100));
  edit_response_ = [](const LinkId& link, const wire::SampleRequest& /*request*/,
                      wire::SampleResponse& response) {
    response.mutable_rates()->set_missing_probe_count(link.value == "victim" ? 1 : 0);
  };
  EXPECT_FALSE(is_measurement_complete(0));
  EXPECT_FALSE(is_measurement_complete(100));
  EXPECT_TRUE(measure_samples().samples.is_partial);
}

TEST_F(VictimMonitorTest, InboundSampleWhoseProofAMissingLagProbeMayHaveIsNotUsed) {
  serve_acks_on_partial_lag(0);
  inbound_count_ = 3 * kOutboundCount;
  const std::set counts{count_unproven_samples(), count_unproven_samples()};
  EXPECT_EQ(counts, (std::set<size_t>{0, kAckCount}));
}

TEST_F(VictimMonitorTest, LagWithAMissingProbeSuppliesTheSamplesOfAnEvenlySpreadFlood) {
  serve_acks_on_partial_lag(1);
  inbound_count_ = kOutboundCount * 3 / 2;
  for (int turn = 0; turn < 2; ++turn) EXPECT_EQ(count_unproven_samples(), kAckCount - 1);
}

TEST_F(VictimMonitorTest, PartlyProvenServiceOnALagWithAMissingProbeHasNoUnprovenSamples) {
  serve_acks_on_partial_lag(kAckCount / 2);
  EXPECT_EQ(count_unproven_samples(), 0);
}

// An asymmetric hash puts all requests on the missing probe's member, and the replies on another.
TEST_F(VictimMonitorTest, DownloadWhoseRequestsAllPassAMissingLagProbeIsNotUnproven) {
  for (const size_t flow_count : {1, 2, 5}) {
    serve_acks_on_partial_lag(0, flow_count);
    EXPECT_EQ(count_unproven_samples(), 0) << flow_count << " flows";
  }
}

TEST_F(VictimMonitorTest, KnownIssueManyDownloadsWhoseRequestsAllPassAMissingLagProbeAreUnproven) {
  serve_acks_on_partial_lag(0);
  const size_t unproven_count = count_unproven_samples();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unproven_count, 0), "unproven_count");
}

TEST_F(VictimMonitorTest, SlowProbeOfAnotherLinkDoesNotDelayTheMeasurement) {
  slow_link_ = {"other"};
  for (const uint64_t inbound_count : {uint64_t{0}, kOutboundCount, kOutboundCount}) {
    inbound_count_ = inbound_count;
    EXPECT_LT(time_measurement(), 1s);
  }
  EXPECT_FALSE(is_measurement_complete(100));
}

TEST_F(VictimMonitorTest, SlowProbeOfTheVictimsLinkIsAwaited) {
  slow_link_ = {"victim"};
  inbound_count_ = kOutboundCount;
  for (int turn = 0; turn < 2; ++turn) EXPECT_GE(time_measurement(), kSlowRoundTrip);
}

TEST_F(VictimMonitorTest, HandshakeIsUnknownIfAnotherLinkMayHaveMissedItsAck) {
  edit_response_ = [&](const LinkId& link, const wire::SampleRequest& request,
                       wire::SampleResponse& response) {
    const bool is_other = link.value == "other";
    if (request.has_awaited_acks()) {
      *(is_other ? response.mutable_unknown_acks() : response.mutable_found_acks()) =
          encode_index_set(is_other ? std::vector<uint32_t>{0, 1} : std::vector<uint32_t>{0});
      return;
    }
    if (request.direction() != wire::DIRECTION_OUT) return;
    response.set_offered_count(kOutboundCount);
    if (is_other) return;
    response.mutable_reference()->set_time_ns(get_time().time_since_epoch().count());
    std::vector<Sample> syns;
    for (uint32_t sequence = 1; sequence <= 3; ++sequence) {
      syns.push_back({build_digest_input({.tcp_sequence = sequence}), get_time() - 2s});
      response.mutable_handshakes()->add_ack_numbers(sequence);
    }
    *response.mutable_handshakes()->mutable_samples() =
        encode_sample_batch(syns, get_time(), 0s, 0s);
  };
  const std::vector<SampleDetail> details = measure_samples().samples.details;
  ASSERT_EQ(details.size(), 3);
  EXPECT_EQ(details[0].handshake, Handshake::kComplete);
  EXPECT_EQ(details[1].handshake, Handshake::kUnknown);
  EXPECT_EQ(details[2].handshake, Handshake::kIncomplete);
}

TEST_F(VictimMonitorTest, PollDoesNotCompleteAnIncompleteMeasurement) {
  failed_link_ = {"other"};
  EXPECT_FALSE(is_measurement_complete(100));
  EXPECT_FALSE(is_measurement_complete(0));
}

TEST_F(VictimMonitorTest, DirectionsTakeTurnsAlthoughWhatEachMissesIsEqual) {
  add_unprobed_link(wire::LINK_KIND_CUSTOMER);
  add_unprobed_link(wire::LINK_KIND_EXTERNAL);
  inbound_count_ = kOutboundCount + 1;
  const std::set<double> peaks_pps{measure_samples().peak_pps, measure_samples().peak_pps};
  EXPECT_EQ(peaks_pps, (std::set<double>{100, 101}));
}

TEST_F(VictimMonitorTest, EarlierIntervalIsSampledInBothDirectionsIfEachMissesTraffic) {
  add_unprobed_link(wire::LINK_KIND_EXTERNAL);
  inbound_count_ = 3 * kOutboundCount;
  const TimePoint end_time = get_time() - 10s;
  const Measurement first = measure_samples(end_time);
  EXPECT_EQ(first.peak_pps, 300);
  EXPECT_TRUE(first.lacks_outbound_samples);
  const Measurement second = measure_samples(end_time);
  EXPECT_EQ(second.peak_pps, 100);
  EXPECT_FALSE(second.lacks_outbound_samples);
}

}  // namespace
}  // namespace bifrost
