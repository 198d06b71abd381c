#include "probe/peer_monitor.h"

#include <gmock/gmock.h>

#include "tests/unit/probe/probe_fixture.h"

namespace bifrost {
namespace {

// Each peer sends the same headers, so that only its address tells it apart.
class PeerMonitorTest : public ProbeTest {
 protected:
  void set_port_kind(bool is_ixp) {
    wire::Envelope message;
    *message.mutable_probe_setup()->add_protected_prefixes() = to_wire(filter_.destination);
    if (is_ixp) message.mutable_probe_setup()->add_ixp_links(probe_.name);
    send_message(message);
    loop_.run_for(10ms);
  }

  // `rates_pps` is by address, and has multiples of 20.
  void send_traffic(const std::map<uint64_t, int>& rates_pps, Duration duration) {
    PacketSpec spec = make_spec(kVictim, wire::VECTOR_UDP);
    for (const TimePoint end = loop_.now() + duration; loop_.now() < end; loop_.run_for(50ms)) {
      for (const auto& [mac, pps] : rates_pps) {
        spec.source_mac = decode_mac_address(mac);
        for (int index = 0; index < pps / 20; ++index) {
          ++spec.identification;
          const std::string frame = build_frame(spec);
          PacketBatch& batch = *batch_;
          batch.clear();
          batch.has_source_macs = sink_->needs_source_macs(kIn);
          // The first frame is skipped.
          parse_packets(std::array{ByteSpan(), to_byte_span(frame)}, LinkType::kEthernet, batch);
          sink_->record_packets(kIn, batch);
        }
      }
    }
  }

  std::map<uint64_t, wire::PeerRate> fetch_peer_rates() {
    wire::Envelope message;
    *message.mutable_evidence_request()->mutable_filter() = to_wire(filter_);
    const wire::Envelope response = call_probe(message, wire::Envelope::kEvidenceResponse);
    std::map<uint64_t, wire::PeerRate> rates;
    for (const auto& rate : response.evidence_response().peer_rates()) rates[rate.mac()] = rate;
    return rates;
  }

  std::vector<uint64_t> fetch_flooding_macs() {
    wire::Envelope message = build_lookup({});
    *message.mutable_lookup_request()->mutable_watch()->mutable_filter() = to_wire(filter_);
    const wire::Envelope response = call_probe(message, wire::Envelope::kLookupResponse);
    std::vector<uint64_t> macs;
    for (const auto& rate : response.lookup_response().peer_rates()) macs.push_back(rate.mac());
    return macs;
  }

  const TrafficFilter filter_ = make_filter(kVictim, wire::VECTOR_UDP);
  std::unique_ptr<PacketBatch> batch_ = std::make_unique<PacketBatch>();
};

TEST_F(PeerMonitorTest, FirstAnswerNamesTheFloodBesideALargerInnocentPeer) {
  set_port_kind(true);
  send_traffic({{1, 2000}, {2, 20}}, 20s);
  send_traffic({{1, 2000}, {2, 1500}, {3, 1400}, {4, 1300}}, 1s);
  EXPECT_THAT(fetch_flooding_macs(), testing::Not(testing::Contains(1)));
  EXPECT_THAT(fetch_flooding_macs(), testing::Contains(3));
  auto rates = fetch_peer_rates();
  EXPECT_NEAR(rates[1].normal_pps(), 2000, 200);
  EXPECT_NEAR(rates[2].normal_pps(), 20, 10);
  EXPECT_NEAR(rates[3].pps(), 1400, 300);
}

TEST_F(PeerMonitorTest, WatchKeepsTheNormalRatesAndFollowsALongFlood) {
  set_port_kind(true);
  send_traffic({{1, 100}, {2, 100}}, 20s);
  for (int step = 0; step < 5; ++step) {
    send_traffic({{1, 2000}, {2, 100}}, 30s);
    EXPECT_THAT(fetch_flooding_macs(), testing::ElementsAre(1));
  }
  send_traffic({{1, 100}, {2, 2000}}, 4s);
  EXPECT_THAT(fetch_flooding_macs(), testing::ElementsAre(2));
  EXPECT_NEAR(fetch_peer_rates()[1].normal_pps(), 100, 10);
}

TEST_F(PeerMonitorTest, ForgedAddressesBeyondTheTableAreUnattributed) {
  set_port_kind(true);
  fetch_peer_rates();
  std::map<uint64_t, int> rates_pps;
  for (uint64_t mac = 1; mac <= 2 * PeerCounts::kMaxPeerCount; ++mac) rates_pps[mac] = 20;
  send_traffic(rates_pps, 2s);
  auto rates = fetch_peer_rates();
  EXPECT_LE(rates.size(), PeerCounts::kMaxPeerCount + 1);
  EXPECT_GT(rates[0].pps(), 15 * PeerCounts::kMaxPeerCount);
}

TEST_F(PeerMonitorTest, OtherLinksReadNoAddresses) {
  set_port_kind(true);
  EXPECT_FALSE(sink_->needs_source_macs(kOut));
  set_port_kind(false);
  EXPECT_FALSE(sink_->needs_source_macs(kIn));
  send_traffic({{1, 2000}}, 2s);
  EXPECT_THAT(fetch_peer_rates(), testing::IsEmpty());
}

}  // namespace
}  // namespace bifrost
