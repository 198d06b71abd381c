// A namespace with the veth pairs edge/edge-peer and other/other-peer, and a BPF file system.
#pragma once

#include <gtest/gtest.h>

#include "dataplane/xdp_config.h"
#include "packet/packet_builder.h"
#include "tests/support/network_namespace.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {

class XdpFixture : public testing::Test {
 protected:
  void SetUp() override {
    Result<NetworkNamespace> network = NetworkNamespace::create();
    Result<BpfFileSystem> file_system = BpfFileSystem::create();
    if (!network || !file_system) GTEST_SKIP() << "namespaces and BPF need root";
    network_ = std::move(*network);
    file_system_ = std::move(*file_system);
    scope_.emplace(network_);
    run_script("sysctl net.ipv6.conf.default.disable_ipv6=1");  // Keeps the links silent.
    for (const std::string name : {"edge", "other"}) {
      ASSERT_TRUE(network_.add_veth(name, network_, name + "-peer"));
      config_.links[{name}] = {name};
    }
    config_.pin_directory = file_system_.get_path() / "bifrost";
  }

  std::string run_script(const std::string& script) const {
    const Result<std::string> output = network_.run_script(script);
    EXPECT_TRUE(output) << output.error().message;
    return output.value_or("");
  }

  static TimePoint get_time() { return SystemClock().now(); }

  // Passes a burst of 5 packets and then nothing.
  static Rule make_strict_rule(const std::string& destination = "198.18.0.1") {
    Rule rule = make_rule(destination, get_time() + 100s);
    rule.rate = kMinRuleRate;
    return rule;
  }

  static PacketSpec make_syn(const std::string& source = "192.0.2.1",
                             const std::string& destination = "198.18.0.1") {
    return {*parse_address(source), *parse_address(destination)};
  }

  NetworkNamespace network_;
  BpfFileSystem file_system_;
  std::optional<NetworkNamespace::Scope> scope_;
  XdpConfig config_{.retransmission_table_bytes = 1 << 18};
};

}  // namespace bifrost
