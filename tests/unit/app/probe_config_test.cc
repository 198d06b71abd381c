#include "app/probe_config.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "app/input_reload.h"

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
  EXPECT_EQ(get_offloads(live + "tunnel = 'gre'\ntunnel_senders = ['192.0.2.1']"),
            OffloadState::kUnknown);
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

TEST(ProbeConfigTest, TunnelNeedsItsSenders) {
  const std::string live =
      "direction = 'in'\ntype = 'af_packet'\ninterface = 'eth1'\ntunnel = 'vxlan'\n";
  for (const std::string settings : {"", "tunnel_id = 2", "tunnel_senders = []"}) {
    const auto config = parse_probe_input(live + settings);
    ASSERT_FALSE(config) << settings;
    EXPECT_NE(config.error().message.find("tunnel_senders"), std::string::npos);
  }
  EXPECT_TRUE(parse_probe_input(live + "tunnel_senders = ['0.0.0.0/0', '::/0']"));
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

constexpr std::string_view kTrunk = R"(name = "trunk"
type = "af_packet"
interface = "trunk0"
direction = "in"
split = "vlan"
[[inputs]]
name = "port"
type = "af_packet"
interface = "port0"
direction = "host"
[[links]]
id = "whole"
inputs = "port"
)";

Result<ProbeConfig> parse_probe_links(const std::string& links) {
  return parse_probe_input(std::string(kTrunk) + links);
}

TEST(ProbeConfigTest, WithoutLinksTheProbeHasOneWithItsName) {
  const ProbeConfig config =
      parse_probe_input("type = 'af_packet'\ninterface = 'port0'\ndirection = 'host'").value();
  ASSERT_EQ(config.links.size(), 1);
  EXPECT_EQ(config.links[0].id.value, "edge");
  EXPECT_EQ(config.links[0].get_store_options(config.store).link_rate, PacketRate{2e6});
  EXPECT_EQ(config.inputs[0].thread_count, 1);
}

TEST(ProbeConfigTest, StreamOfAnOrdinaryLinkHasNoRingUnlessItIsSet) {
  const std::string input = "type = 'pcap_stream'\nlisten = '127.0.0.1:7411'\ndirection = 'in'\n";
  const auto get_ring_bytes = [](const std::string& text) {
    return std::get<PcapStreamConfig>(parse_probe_input(text).value().inputs[0].source).ring_bytes;
  };
  EXPECT_EQ(get_ring_bytes(input), 0);
  EXPECT_EQ(get_ring_bytes(input + "ring_bytes = 1048576"), 1 << 20);
}

TEST(ProbeConfigTest, XdpInputHasAThreadAndDiscardsOnlyAMirrorsFrames) {
  const std::string input = "type = 'xdp'\ninterface = 'port0'\n";
  const ProbeConfig config = parse_probe_input(input + "direction = 'in'").value();
  EXPECT_EQ(config.inputs[0].thread_count, 1);
  EXPECT_EQ(std::get<XdpInputOptions>(config.inputs[0].source).ring_bytes, 64 << 20);
  EXPECT_FALSE(std::get<XdpInputOptions>(config.inputs[0].source).discards_frames);
  EXPECT_TRUE(parse_probe_input(input + "direction = 'in'\ndiscard_frames = true"));
  EXPECT_FALSE(parse_probe_input(input + "direction = 'host'\ndiscard_frames = true"));
  EXPECT_FALSE(parse_probe_input(input + "direction = 'in'\ntunnel = 'gre'\ndiscard_frames = true\n"
                                         "tunnel_senders = ['192.0.2.1']"));
  EXPECT_FALSE(parse_probe_input(input + "direction = 'in'\nthread_count = 0"));
}

TEST(ProbeConfigTest, SlowLinksNeedNoThreadAndLittleMemory) {
  const ProbeConfig config = parse_probe_links("[[links]]\nid = 'a'\nvlans = [0, 7]").value();
  EXPECT_EQ(config.links.at(1).input_indexes, std::vector<size_t>{0});
  EXPECT_EQ(config.links[1].identifiers, (LinkIdentifiers{{0, {}}, {7, {}}}));
  EXPECT_EQ(config.inputs[0].thread_count, 1);
  EXPECT_EQ(config.inputs[1].thread_count, 0);
  EXPECT_EQ(std::get<AfPacketOptions>(config.inputs[1].source).ring_bytes, 4 << 20);
  EXPECT_EQ(parse_probe_links("link_rate_pps = 1e6").value().inputs[1].thread_count, 1);
}

TEST(ProbeConfigTest, RejectsAmbiguousLinks) {
  std::string many_links;
  for (size_t index = 0; index < kMaxProbeLinkCount; ++index) {
    many_links += fmt::format("id = 'l{0}'\nvlans = {0}\n[[links]]\n", index);
  }
  for (const auto& [link, message] : std::map<std::string, std::string>{
           {"id = 'whole'\nvlans = 1", "link whole is listed twice"},
           {"id = 'a'", "needs inputs, vlans or tunnel_ids"},
           {"id = 'a'\ninputs = 'port'", "input port belongs to link whole"},
           {"id = 'a'\ninputs = 'other'", "no [[inputs]] table has the name"},
           {"id = 'a'\ninputs = 'trunk'", "the link needs vlans"},
           {"id = 'a'\ntunnel_ids = 1", "no input has split = \"tunnel_id\""},
           {"id = 'a'\nvlans = 4095", "from 0 to 4094"},
           {"id = 'a'\nin_vlans = 1", "any other input needs vlans"},
           {"id = 'a'\nvlans = 1\n[[links]]\nid = 'b'\nvlans = 1", "belongs to link a too"},
           {many_links, "exceed the limit of 512"}}) {
    const Result<ProbeConfig> config = parse_probe_links("[[links]]\n" + link);
    ASSERT_FALSE(config) << link;
    EXPECT_NE(config.error().message.find(message), std::string::npos) << config.error().message;
  }
}

TEST(InputReloadTest, StreamKeepsTheMirrorDelayOfTheRunningProbe) {
  const std::string input = "type = 'pcap_stream'\nlisten = '127.0.0.1:7411'\ndirection = 'in'\n";
  const ProbeConfig running = parse_probe_input(input + "max_mirror_delay_ms = 200").value();
  std::vector<InputConfig> inputs = parse_probe_input(input).value().inputs;
  ASSERT_TRUE(prepare_inputs(running.inputs, 200ms, inputs));
  EXPECT_TRUE(inputs == running.inputs);
}

TEST(InputReloadTest, AbsentInterfaceIsAcceptedOnlyForAnUnchangedInput) {
  const std::string input = "type = 'af_packet'\ninterface = 'absent0'\ndirection = 'host'\n";
  std::vector<InputConfig> inputs = parse_probe_input(input).value().inputs;
  std::vector<InputConfig> running = inputs;
  running[0].thread_count = running[0].find_live_options()->queue_count = 2;
  ASSERT_TRUE(prepare_inputs(running, 50ms, inputs));
  EXPECT_TRUE(inputs == running);
  inputs = parse_probe_input(input + "mtu_bytes = 9000").value().inputs;
  EXPECT_EQ(prepare_inputs(running, 50ms, inputs).error().message,
            "interface absent0 does not exist");
}

}  // namespace
}  // namespace bifrost
