#include "app/probe_config.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace bifrost {
namespace {

Result<ProbeConfig> parse_probe_input(const std::string& settings) {
  const std::string text = R"(asn = 64512
name = "edge"
listen = "127.0.0.1:7410"
data_directory = "data"
tls = {ca_file = "ca.crt", certificate_file = "edge.pem", key_file = "edge.pem"}
[[inputs]]
)";
  return parse_toml(text + settings, "probe.toml").and_then(read_probe_config);
}

FrameOptions get_frame_options(const Result<ProbeConfig>& config) {
  return std::visit([](const auto& source) { return source.frames; },
                    config.value().inputs.at(0).source);
}

TEST(ProbeConfigTest, DetectsOffloadsUnlessTheKernelMarksThem) {
  const std::string stream = "direction = 'in'\ntype = 'pcap_stream'\nlisten = '127.0.0.1:7411'\n";
  const std::string live = "direction = 'in'\ntype = 'af_packet'\ninterface = 'eth1'\n";
  const auto get_offloads = [](const std::string& settings) {
    return get_frame_options(parse_probe_input(settings)).offloads;
  };
  EXPECT_EQ(get_offloads(stream), OffloadState::kUnknown);
  EXPECT_EQ(get_offloads(stream + "detect_offloads = false"), OffloadState::kOff);
  EXPECT_EQ(get_offloads(stream + "offloads = 'off'"), OffloadState::kOff);
  EXPECT_EQ(get_offloads(stream + "offloads = 'on'"), OffloadState::kOn);
  EXPECT_FALSE(parse_probe_input(stream + "offloads = 'on'\ndetect_offloads = false"));
  EXPECT_EQ(get_offloads(live), OffloadState::kOff);
  EXPECT_EQ(get_offloads(live + "tunnel = 'gre'"), OffloadState::kUnknown);
}

TEST(ProbeConfigTest, DetectorThresholdNeedsPacketsOrBits) {
  const std::string entry =
      "direction = 'in'\ntype = 'af_packet'\ninterface = 'eth1'\n[[detector.thresholds]]\n";
  EXPECT_FALSE(parse_probe_input(entry + "vector = 'udp'"));
  EXPECT_FALSE(parse_probe_input(entry + "threshold_bps = 10"));
  const ProbeConfig config = parse_probe_input(entry + "threshold_bps = 2e9").value();
  EXPECT_EQ(config.service.detector.thresholds.at(0).line_rate, BitRate{2e9});
}

TEST(ProbeConfigTest, TunnelSendersNeedATunnel) {
  const std::string live =
      "direction = 'in'\ntype = 'af_packet'\ninterface = 'eth1'\ntunnel_senders = ['192.0.2.1']\n";
  EXPECT_FALSE(parse_probe_input(live));
  EXPECT_EQ(get_frame_options(parse_probe_input(live + "tunnel = 'gre'")).tunnel_senders.size(), 1);
}

TEST(ProbeConfigTest, AcceptsExactlyTheValidAndDisjointVlans) {
  EXPECT_TRUE(rc::check([] {
    const auto generator = rc::gen::element(-1, 0, 1, 2, 4094, 4095, 65537);
    const int inbound = *generator;
    const int outbound = *generator;
    const auto config =
        parse_probe_input(fmt::format("type = 'af_packet'\ninterface = 'eth1'\ndirection = "
                                      "'vlan'\nin_vlans = [{}]\nout_vlans = [{}]",
                                      inbound, outbound));
    const bool is_valid = inbound != outbound && std::min(inbound, outbound) >= 1 &&
                          std::max(inbound, outbound) <= 4094;
    RC_ASSERT(config.has_value() == is_valid);
    if (is_valid)
      RC_ASSERT(get_frame_options(config).vlan_ids[wire::DIRECTION_OUT].at(0) == outbound);
  }));
}

}  // namespace
}  // namespace bifrost
