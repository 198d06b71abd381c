#include "incident/sampling/connected_hosts.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "packet/packet_builder.h"
#include "tests/support/simulated_loop.h"

namespace bifrost {
namespace {

class ConnectedHostsTest : public testing::Test, private ProbeClient {
 protected:
  // Passes `duration` of 1,000 pps from `packet_` to the tracker, in batches of 250 ms. Returns
  // whether its source then counts as connected.
  bool receive_for(Duration duration, bool is_current = true) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      WeightedSamples samples{.duration = 250ms, .requests = requests_};
      for (int index = 0; index < 25; ++index) {
        loop_.run_for(10ms);
        packet_.tcp_sequence += sequence_step_;
        ++packet_.identification;
        if (is_paused_) continue;
        PacketSpec packet = packet_;
        packet.source.bytes[2] += index % source_count_;
        if (!has_only_other_hosts_)
          samples.add_sample({build_digest_input(packet), loop_.now()}, {.weight = 10});
        for (packet.source.bytes[1] = 1; packet.source.bytes[1] <= other_host_count_;
             ++packet.source.bytes[1])
          samples.add_sample({build_digest_input(packet), loop_.now()},
                             {.weight = other_host_weight_});
      }
      tracker_.add_samples(samples, {packet_.destination, 32}, profile_, is_current);
    }
    return std::ranges::any_of(tracker_.list_hosts(), [&](const auto& element) {
      return std::ranges::count(element.second.hosts, Prefix{packet_.source, 32}) > 0;
    });
  }

  PacketSpec packet_{.source = *parse_address("203.0.113.1"),
                     .destination = *parse_address("198.18.0.1"),
                     .source_port = 443,
                     .destination_port = 50000,
                     .tcp_flags = kTcpFlagAck};
  uint32_t sequence_step_ = 14'600;
  size_t reply_count_ = 100;  // Per check.
  uint16_t reply_port_ = 50000;
  bool is_probe_up_ = true;
  bool is_paused_ = false;
  bool has_only_other_hosts_ = false;
  int source_count_ = 1;
  int other_host_count_ = 0;
  double other_host_weight_ = 1;  // Per sample. That of `packet_` is 10.
  SentRequests requests_;
  std::vector<ObservedPacket> profile_;

 private:
  const std::vector<Link>& get_links() const override { return links_; }
  void request_samples(const LinkId& /*link*/, wire::SampleRequest request, Duration /*timeout*/,
                       Callback<wire::SampleResponse> on_done) override {
    EXPECT_EQ(request.direction(), wire::DIRECTION_IN);
    EXPECT_TRUE(request.is_passive());
    PacketSpec reply = packet_;
    std::swap(reply.source, reply.destination);
    reply.destination_port = std::exchange(reply.source_port, reply_port_);
    std::vector<Sample> replies(reply_count_, {build_digest_input(reply)});
    if (!from_wire(request.filter())->matches(build_digest_input(reply))) replies.clear();
    Result<wire::SampleResponse> response = wire::SampleResponse();
    *response->mutable_samples() = encode_sample_batch(replies, {}, 0s, 0s);
    if (!is_probe_up_) response = make_error(ErrorCode::kUnavailable, "the probe is down");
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
      {.id = {"victim"}, .kind = wire::LINK_KIND_CUSTOMER, .probe = Endpoint{}}};
  SimulatedLoop loop_;
  ConnectedHostTracker tracker_{loop_, *this, [] {}};
};

TEST_F(ConnectedHostsTest, DownloadIsConnectedFromItsFirstSamples) {
  for (int step = 0; step < 100; ++step) ASSERT_TRUE(receive_for(250ms));
}

TEST_F(ConnectedHostsTest, RandomOrRepeatedSequenceNumbersAreNoConnection) {
  for (const uint32_t step : {0x9e3779b9U, 0U}) {
    sequence_step_ = step;
    EXPECT_FALSE(receive_for(250ms));
  }
}

TEST_F(ConnectedHostsTest, StreamWithoutRepliesEndsThePresumptionForOtherSources) {
  reply_count_ = 0;
  EXPECT_FALSE(receive_for(750ms));
  packet_.source = *parse_address("203.0.113.2");
  EXPECT_FALSE(receive_for(250ms));
  reply_count_ = 100;
  EXPECT_TRUE(receive_for(500ms));
}

TEST_F(ConnectedHostsTest, FewRepliesDoNotVouchForAFlood) {
  reply_count_ = 1;
  EXPECT_FALSE(receive_for(750ms));
}

TEST_F(ConnectedHostsTest, FloodThatForgesAConnectedHostIsNoConnection) {
  ASSERT_TRUE(receive_for(1s));
  packet_.destination_port = 80;
  EXPECT_FALSE(receive_for(12s));
}

TEST_F(ConnectedHostsTest, FailedProbeRefutesNothing) {
  is_probe_up_ = false;
  EXPECT_TRUE(receive_for(5s));
}

TEST_F(ConnectedHostsTest, UdpCountsOnlyForTheVictimsOwnClientsAndInThePresent) {
  packet_.protocol = kProtocolUdp;
  EXPECT_FALSE(receive_for(1s, false));
  EXPECT_TRUE(receive_for(1s));
  packet_.source = *parse_address("203.0.113.2");
  std::swap(packet_.source_port, packet_.destination_port);
  reply_port_ = 443;
  EXPECT_FALSE(receive_for(1s));
}

TEST_F(ConnectedHostsTest, AnsweredUdpBetweenEqualPortsIsNoConnection) {
  packet_.protocol = kProtocolUdp;
  packet_.source_port = packet_.destination_port = reply_port_ = 5060;
  EXPECT_FALSE(receive_for(1s));
}

TEST_F(ConnectedHostsTest, UdpPortThatOtherHostsNormallyUseIsAService) {
  packet_.protocol = kProtocolUdp;
  profile_.push_back({.input = build_digest_input(packet_)});
  EXPECT_TRUE(receive_for(1s));
  packet_.source = *parse_address("203.0.113.2");
  EXPECT_FALSE(receive_for(1s));
}

TEST_F(ConnectedHostsTest, UdpPortWithStreamsFromSeveralHostsIsAService) {
  packet_.protocol = kProtocolUdp;
  source_count_ = 2;
  EXPECT_FALSE(receive_for(250ms));
  source_count_ = 1;
  EXPECT_FALSE(receive_for(100s));
}

TEST_F(ConnectedHostsTest, UdpPortBelowTheEphemeralOnesIsAServiceIfItAnswersEachPacket) {
  packet_.protocol = kProtocolUdp;
  packet_.destination_port = reply_port_ = 27015;
  reply_count_ = 150;
  EXPECT_TRUE(receive_for(30s));
  reply_count_ = 300;
  EXPECT_FALSE(receive_for(11s));
}

// Equals a call, or a client that sends one request per response.
TEST_F(ConnectedHostsTest, KnownIssueAnsweredFloodFromOneHostToAnEphemeralPortIsConnected) {
  packet_.protocol = kProtocolUdp;
  reply_count_ = 300;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(receive_for(30s)), "receive_for");
}

TEST_F(ConnectedHostsTest, ShortConnectionsCountIfTheVictimOpenedThem) {
  sequence_step_ = 0x9e3779b9U;
  requests_[{wire::VECTOR_TCP_SYN_ACK, packet_.source}] = {.count = 100};
  EXPECT_TRUE(receive_for(1s));
  reply_count_ = 0;
  EXPECT_FALSE(receive_for(11s));
}

TEST_F(ConnectedHostsTest, EndedDownloadsYieldToNewOnes) {
  for (int index = 0; index < 50; ++index) {
    ++packet_.source.bytes[3];
    ASSERT_TRUE(receive_for(2s)) << index;
  }
}

class FullHostTableTest : public ConnectedHostsTest {
 protected:
  // Returns whether a new host counts as connected beside `host_count` that have `weight` per
  // sample.
  bool add_host_to_full_table(double weight, int host_count) {
    is_probe_up_ = false;  // No check refutes a host.
    other_host_count_ = host_count;
    other_host_weight_ = weight;
    has_only_other_hosts_ = true;
    receive_for(2s);
    has_only_other_hosts_ = false;
    return receive_for(250ms) && receive_for(20s);
  }
};

TEST_F(FullHostTableTest, SlowClientYieldsToADownload) {
  EXPECT_TRUE(add_host_to_full_table(1, ConnectedHostTracker::kMaxHostCount));
}

TEST_F(FullHostTableTest, SeventeenthDownloadIsConnected) {
  EXPECT_TRUE(add_host_to_full_table(10, 16));
}

TEST_F(FullHostTableTest, KnownIssueDownloadBeyondAFullTableIsNotConnected) {
  EXPECT_NONFATAL_FAILURE(
      EXPECT_TRUE(add_host_to_full_table(10, ConnectedHostTracker::kMaxHostCount)),
      "add_host_to_full_table");
}

TEST_F(ConnectedHostsTest, PulsesAreCheckedForReplies) {
  packet_.protocol = kProtocolUdp;
  for (const size_t reply_count : {100, 0}) {
    reply_count_ = reply_count;
    for (int pulse_index = 0; pulse_index < 5; ++pulse_index) {
      is_paused_ = false;
      receive_for(250ms);
      is_paused_ = true;
      receive_for(5s);
    }
    EXPECT_EQ(receive_for(250ms), reply_count > 0);
  }
}

}  // namespace
}  // namespace bifrost
