// The nftables back end against the kernel. The enforcer's clock is simulated, so between two calls
// it is as frozen as a stopped process; the kernel's timeouts need real sleeps.
#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <libmnl/libmnl.h>
#include <libnftnl/flowtable.h>
#include <linux/netfilter/nf_tables.h>
#include <netpacket/packet.h>

#include <atomic>
#include <thread>

#include "common/protocol_limits.h"
#include "dataplane/nftables_data_plane.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/kernel_router.h"
#include "tests/unit/dataplane/test_rules.h"

namespace bifrost {
namespace {

constexpr int kBurstSize = 5;

// The parameters are the destination and the direction.
class NftablesKernelTest : public testing::TestWithParam<std::tuple<std::string, Direction>> {
 protected:
  void SetUp() override {
    if (!router_.is_running()) GTEST_SKIP() << "creating a network namespace needs root";
    run_script_ = create_libnftables_runner();
    restart_data_plane();
  }

  std::vector<Rule> restart_data_plane() {
    data_plane_.emplace(loop_, config_, [this](const std::string& script) {
      scripts_ += script;
      return run_script_(script);
    });
    data_plane_->start([](const Result<>& state) { EXPECT_TRUE(state) << state.error().message; });
    loop_.run_for(10ms);
    return list_rules();
  }

  std::vector<Rule> list_rules() {
    std::vector<Rule> rules;
    data_plane_->list_rules([&](const std::vector<Rule>& listed) { rules = listed; });
    loop_.run_for(10ms);
    return rules;
  }

  void set_rule(const Rule& rule) {
    data_plane_->set_rule(rule, [](const Result<>& result) { EXPECT_TRUE(result); });
    loop_.run_for(10ms);
  }

  void remove_rule(const Rule& rule) {
    data_plane_->remove_rule(rule.match, [](const Result<>& result) { EXPECT_TRUE(result); });
    loop_.run_for(10ms);
  }

  // In the layout of release 0.3.0.
  void install_legacy_rule(const Rule& rule) {
    const bool is_inbound = rule.match.direction == wire::DIRECTION_IN;
    ASSERT_TRUE(run_script_(
        fmt::format(R"(table inet bifrost {{
      counter rule_000000000000000a {{ }}
      set gate_b {{ type ifname; timeout 60s; elements = {{ "{0}", "/0" comment "{0}",
          "/1" comment "{1}", "/2" comment "{2}", "/3" comment "tcp_syn", "/4" comment "any",
          "/5" comment "any", "/6" comment "any", "/7" comment "1", "/8" comment "lease" }}; }}
      chain rule_000000000000000a {{ {3} @gate_b counter name rule_000000000000000a drop comment "gate_b"; }}
      chain {1}bound {{ type filter hook {4};
          jump rule_000000000000000a comment "rule_000000000000000a"; }}
    }})",
                    rule.match.link, to_string(rule.match.direction), rule.match.filter.destination,
                    is_inbound ? "iifname" : "oifname",
                    is_inbound ? "prerouting priority -450" : "postrouting priority 450")));
  }

  static bool is_ipv6() { return std::get<0>(GetParam()).find(':') != std::string::npos; }

  // Returns a /24 or /48.
  static Prefix get_network(int index) {
    return *parse_prefix(is_ipv6() ? fmt::format("2001:db8:{:x}::/48", index + 1)
                                   : fmt::format("10.{}.{}.0/24", index / 256, index % 256));
  }

  // It passes its burst, and then one packet a minute.
  Rule make_strict_rule() {
    Rule rule = make_rule(std::get<0>(GetParam()), loop_.now() + 60s);
    rule.match.direction = std::get<1>(GetParam());
    rule.match.link = {rule.match.direction == wire::DIRECTION_IN ? "edge" : "core"};
    rule.rate = kMinRuleRate;
    return rule;
  }

  Rule make_classified_rule() {
    Rule rule = make_strict_rule();
    rule.classes = {{100'000}, {100'000}, {get_network(1)}};
    return rule;
  }

  static PacketSpec make_syn(int network_index = 0) {
    PacketSpec packet{get_network(network_index).address, *parse_address(std::get<0>(GetParam()))};
    packet.source.bytes[is_ipv6() ? 15 : 3] = 9;
    return packet;
  }

  // Sends `count` packets with consecutive sequence numbers, and returns how many are forwarded.
  int forward_packets(PacketSpec packet, int count, uint32_t first_sequence = 0) {
    int forwarded_count = 0;
    for (int index = 0; index < count; ++index) {
      packet.tcp_sequence = first_sequence + index;
      forwarded_count += router_.forward_packet(packet);
    }
    return forwarded_count;
  }

  KernelRouter router_;
  SimulatedLoop loop_;
  NftablesConfig config_{.interfaces = {{{"edge"}, "edge"}, {{"core"}, "core"}}};
  NftablesRunner run_script_;
  std::string scripts_;
  std::optional<NftablesDataPlane> data_plane_;
};

std::vector<PacketSpec> vary_packet(const PacketSpec& base, const std::vector<IpAddress>& sources) {
  std::vector<PacketSpec> packets = {base};
  const auto add_variants = [&](auto field, const auto& values) {
    for (const auto& value : values) packets.emplace_back(base).*field = value;
  };
  add_variants(&PacketSpec::source, sources);
  add_variants(&PacketSpec::protocol, std::array<uint8_t, 2>{kProtocolUdp, 47});
  add_variants(&PacketSpec::ttl, std::array{49, 50, 51, 70, 71, 72});
  add_variants(&PacketSpec::tcp_flags, std::array{0x00, 0x12, 0xc2, 0x0a});
  add_variants(&PacketSpec::tcp_window, std::array{0, 0xff00});
  add_variants(&PacketSpec::payload_size, std::array{3, 4, 12, 13});
  add_variants(&PacketSpec::source_port, std::array{53, 1023, 1025});
  add_variants(&PacketSpec::destination_port, std::array{79, 81, 443});
  add_variants(&PacketSpec::fragment_offset, std::array{1});
  add_variants(&PacketSpec::has_more_fragments, std::array{true});
  return packets;
}

TEST_P(NftablesKernelTest, ReloadKeepsARuleUnlessItsLinkIsRemoved) {
  const Rule rule = make_strict_rule();
  set_rule(rule);
  ASSERT_EQ(forward_packets(make_syn(), 10), kBurstSize);
  data_plane_->set_links({{rule.match.link, config_.interfaces.at(rule.match.link)}});
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(forward_packets(make_syn(), 10), 0);

  data_plane_->set_links({});
  EXPECT_TRUE(list_rules().empty());
  EXPECT_EQ(forward_packets(make_syn(), 10), 10);
  remove_rule(rule);

  data_plane_->set_links(config_.interfaces);
  list_rules();
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(), 10), kBurstSize);
}

TEST_P(NftablesKernelTest, PatternLimitsExactlyThePacketsThatTheFilterMatches) {
  const std::vector<Prefix> sources = {get_network(0), get_network(1), get_network(3)};
  const std::vector<Prefix> excluded = {get_network(1),
                                        make_prefix(make_syn(3).source, is_ipv6() ? 128 : 32)};
  const std::vector<std::pair<Vector, HeaderPattern>> signatures = {
      {wire::VECTOR_TCP_SYN, {.sources = {get_network(0)}}},
      {wire::VECTOR_TCP_SYN, {.excluded_sources = {get_network(1)}}},
      {wire::VECTOR_TCP_SYN, {.upper_layer_lengths = FieldRange{24, 32}}},
      {wire::VECTOR_TCP_SYN, {.tcp_flags = 0xc2}},
      {wire::VECTOR_TCP_SYN, {.tcp_window = 0xff00}},
      {wire::VECTOR_TCP_SYN, {.ttls = FieldRange{50, 50}}},
      {wire::VECTOR_ANY, {.protocol = kProtocolUdp}},
      {wire::VECTOR_ANY, {.protocol = kProtocolTcp, .tcp_flags = 0}},
      {wire::VECTOR_ANY, {.protocol = kProtocolTcp, .tcp_window = 0}},
      {wire::VECTOR_FRAGMENT, {.protocol = kProtocolTcp, .tcp_flags = kTcpFlagSyn}},
      {wire::VECTOR_TCP_SYN, {.source_ports = {{53, 53}, {1024, 1025}}}},
      {wire::VECTOR_TCP_SYN, {.destination_ports = complement_ranges(FieldSet{{80, 80}})}},
      {wire::VECTOR_ANY, {.protocol = kProtocolTcp, .source_ports = {{0, UINT16_MAX}}}},
      {wire::VECTOR_ANY,
       {.protocol = kProtocolTcp, .source_ports = {{1000, 1024}}, .destination_ports = {{80, 81}}}},
      {wire::VECTOR_ANY, {.excluded_protocols = {kProtocolTcp}}},
      {wire::VECTOR_ANY, {.excluded_protocols = {0, kProtocolUdp, 47, 255}}},
      {wire::VECTOR_ANY, {.is_fragment = false}},
      {wire::VECTOR_TCP_SYN, {.is_fragment = true}},
      {wire::VECTOR_TCP_SYN,
       {sources, excluded, {}, FieldRange{24, 32}, kTcpFlagSyn, 65535, FieldRange{50, 70}}}};
  PacketSpec base = make_syn();
  base.payload_size = 8;
  const auto packets =
      vary_packet(base, {make_syn(1).source, make_syn(2).source, make_syn(3).source});
  Rule rule = make_strict_rule();
  const int hop_count = rule.match.direction == wire::DIRECTION_OUT ? 1 : 0;
  for (const auto& [vector, pattern] : signatures) {
    TrafficFilter& filter =
        rule.match.filter = {rule.match.filter.destination, vector, {}, {}, {}, pattern};
    set_rule(rule);
    int match_count = 0;
    for (size_t index = 0; index < packets.size(); ++index) {
      const bool is_match = filter.matches_with_ttl(build_digest_input(packets[index]),
                                                    packets[index].ttl - hop_count);
      match_count += is_match ? 1 : 0;
      EXPECT_EQ(forward_packets(packets[index], 10) < 10, is_match)
          << to_string(filter) << ", packet " << index;
    }
    EXPECT_EQ(list_rules().at(0).dropped_packet_count, 10 * match_count - kBurstSize);
    EXPECT_EQ(restart_data_plane().at(0).match, rule.match);
    remove_rule(rule);
  }
  EXPECT_THAT(run_script_("list ruleset").value(), testing::Not(testing::HasSubstr("chain")));
}

// One rule that nftables rejects would make the back end unavailable for all of them.
TEST_P(NftablesKernelTest, AcceptsExtremeValuesOfEveryField) {
  std::vector<HeaderPattern> patterns = {
      {.upper_layer_lengths = FieldRange{0, UINT16_MAX}},
      {.upper_layer_lengths = FieldRange{UINT16_MAX - 1, UINT16_MAX}},
      {.protocol = kProtocolTcp, .tcp_flags = UINT8_MAX},
      {.ttls = FieldRange{0, UINT8_MAX}}};
  for (const uint8_t protocol : {0, 1, 4, 41, 43, 44, 47, 50, 51, 58, 59, 60, 255}) {
    patterns.push_back({.protocol = protocol, .ttls = FieldRange{0, 0}});
  }
  using Lists = std::vector<std::vector<const char*>>;
  for (const auto& list :
       is_ipv6()
           ? Lists{{"::/0"},
                   {"::/1", "8000::/1"},
                   {"::", "::102:304", "::ffff:1.2.3.0/120", "add::/16", "ffff::/16"}}
           : Lists{{"0.0.0.0/0"}, {"0.0.0.0/1", "128.0.0.0/1"}, {"0.0.0.0", "255.255.255.255"}}) {
    HeaderPattern& pattern = patterns.emplace_back();
    for (const char* prefix : list) pattern.sources.push_back(*parse_prefix(prefix));
    pattern.excluded_sources = pattern.sources;
  }
  Rule rule = make_strict_rule();
  rule.rate = kMaxRuleRate;
  for (const BitRate rate : {kMinRuleBitRate, BitRate{1.4e11}}) {
    rule.bit_rate = rate;
    set_rule(rule);
  }
  rule.classes = {kMaxRuleRate, kMaxRuleRate, {get_source_network({is_ipv6()})}};
  set_rule(rule);
  rule.classes.reset();
  rule.match.filter.vector = wire::VECTOR_FRAGMENT;
  for (const HeaderPattern& pattern : patterns) {
    SCOPED_TRACE(to_string(pattern));
    rule.match.filter.pattern = pattern;
    set_rule(rule);
  }
  EXPECT_EQ(restart_data_plane().size(), 1 + patterns.size());
}

TEST_P(NftablesKernelTest, BitRateLimitsLargePacketsAndSurvivesRestart) {
  Rule rule = make_strict_rule();
  rule.rate = {100'000};
  rule.bit_rate = {8000};
  set_rule(rule);
  PacketSpec packet = make_syn();
  packet.payload_size = is_ipv6() ? 940 : 960;  // The packet has 1,000 bytes.
  const int forwarded_count = forward_packets(packet, 200);
  EXPECT_THAT(forwarded_count, testing::AllOf(testing::Ge(66), testing::Le(70)));
  const Rule listed = restart_data_plane().at(0);
  EXPECT_EQ(listed.bit_rate, rule.bit_rate);
  EXPECT_EQ(listed.dropped_packet_count, 200 - forwarded_count);
}

TEST_P(NftablesKernelTest, CountOnlyRuleDropsNothingBesideAnEnforcingOne) {
  Rule counting = make_strict_rule();
  counting.match.is_count_only = true;
  set_rule(counting);
  EXPECT_EQ(forward_packets(make_syn(), 100), 100);
  const Rule listed = restart_data_plane().at(0);
  EXPECT_EQ(listed.match, counting.match);
  EXPECT_EQ(listed.dropped_packet_count, 100 - kBurstSize);
  set_rule(make_strict_rule());
  EXPECT_EQ(forward_packets(make_syn(), 100), kBurstSize);
  EXPECT_EQ(restart_data_plane().size(), 2);
}

TEST_P(NftablesKernelTest, ClassesSurviveRenewalAndRestart) {
  Rule rule = make_classified_rule();
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(), 100), kBurstSize);
  EXPECT_EQ(forward_packets(make_syn(), 100), 0) << "an immediate copy is no retransmission";
  EXPECT_EQ(forward_packets(make_syn(1), 100), 100);

  rule.classes->verified_sources = {get_network(2)};
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(1), 100, 100), 0);
  EXPECT_EQ(forward_packets(make_syn(2), 100), 100);
  const Rule listed = restart_data_plane().at(0);
  EXPECT_EQ(listed.classes, (ClientClasses{{100'000}, {100'000}}));
  EXPECT_EQ(listed.annotations, rule.annotations);
  EXPECT_EQ(listed.dropped_packet_count, 300 - kBurstSize);
  EXPECT_EQ(forward_packets(make_syn(2), 100, 100), 100);

  set_rule(rule);
  std::this_thread::sleep_for(550ms);
  EXPECT_EQ(forward_packets(make_syn(), 200), 100 + kBurstSize);
  EXPECT_EQ(forward_packets(make_syn(), 100), 0) << "each retransmission passes once";
}

TEST_P(NftablesKernelTest, ReplayAfterTheWindowIsNoRetransmission) {
  set_rule(make_classified_rule());
  EXPECT_EQ(forward_packets(make_syn(), 100), kBurstSize);
  std::this_thread::sleep_for(3300ms);
  EXPECT_EQ(forward_packets(make_syn(), 100), 0);
}

TEST_P(NftablesKernelTest, FirstRetransmissionPassesBothRulesOfALink) {
  const Rule host = make_classified_rule();
  Rule network = host;
  Prefix& destination = network.match.filter.destination;
  destination = get_source_network(destination.address);
  set_rule(host);
  set_rule(network);
  EXPECT_EQ(forward_packets(make_syn(), 100), kBurstSize);
  std::this_thread::sleep_for(550ms);
  EXPECT_EQ(forward_packets(make_syn(), 100), 100);

  // The host's rule refers to the other's sets, which must still be deletable.
  remove_rule(network);
  network.expiry = loop_.now() + 1s;
  set_rule(network);
  loop_.run_for(2s);
  EXPECT_EQ(restart_data_plane().size(), 1);
}

TEST_P(NftablesKernelTest, RenewalsDuringAFloodLeakNoPacket) {
  Rule rule = make_classified_rule();
  set_rule(rule);
  std::atomic<int> forwarded_count = 0;
  std::jthread flood([&, packet = make_syn()](const std::stop_token& stop) {
    for (uint32_t batch = 0; batch < 1000 && !stop.stop_requested(); ++batch) {
      forwarded_count += forward_packets(packet, 20, 20 * batch);
    }
  });
  for (int index = 1; index <= 20; ++index) {
    rule.classes->verified_sources = {get_network(index)};
    set_rule(rule);
  }
  flood = {};
  // Two SYNs may have the same hash, with a probability of 5% for all of them.
  EXPECT_LE(forwarded_count, kBurstSize + 3);
}

TEST_P(NftablesKernelTest, VerifiedClientMayConnectInParallel) {
  Rule rule = make_strict_rule();
  rule.classes = {{}, {4}, {get_network(1)}};
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(), 100), kBurstSize);
  EXPECT_EQ(forward_packets(make_syn(1), 40), 40);
  EXPECT_LT(forward_packets(make_syn(1), 100), 50);
}

TEST_P(NftablesKernelTest, PathMtuErrorsHaveALimitOfTheirOwn) {
  Rule rule = make_strict_rule();
  rule.match.filter.vector = wire::VECTOR_ICMP;
  set_rule(rule);
  PacketSpec echo = make_syn();
  apply_vector(wire::VECTOR_ICMP, echo);
  PacketSpec error = echo;
  error.icmp_type_and_code = is_ipv6() ? 0x0200 : 0x0304;
  EXPECT_EQ(forward_packets(error, 2), 2);
  EXPECT_EQ(forward_packets(echo, 100), kBurstSize);
  EXPECT_EQ(forward_packets(error, 98), kBurstSize - 2);
  EXPECT_EQ(list_rules().at(0).dropped_packet_count, 200 - 2 * kBurstSize);
}

TEST_P(NftablesKernelTest, FullClassFallsBackToTheNextLimit) {
  Rule rule = make_strict_rule();
  set_rule(rule);
  rule.classes = {kMinRuleRate, kMinRuleRate, {get_network(1)}};
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(1), 100), 2 * kBurstSize);
  std::this_thread::sleep_for(550ms);
  EXPECT_EQ(forward_packets(make_syn(1), 100), kBurstSize);
  rule.classes.reset();
  set_rule(rule);
  EXPECT_THAT(run_script_("list ruleset").value(),
              testing::Not(testing::ContainsRegex("seen|recent|verified")));
}

TEST_P(NftablesKernelTest, FullRetransmissionSetStillLimitsAndIsNeverFetched) {
  config_.max_tracked_syns = 50;
  restart_data_plane();
  set_rule(make_classified_rule());
  EXPECT_EQ(forward_packets(make_syn(), 1000), kBurstSize);
  EXPECT_TRUE(KernelRouter::run_command("nft list ruleset >/dev/null"));
  scripts_.clear();
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(restart_data_plane().size(), 1);
  EXPECT_THAT(scripts_, testing::Not(testing::HasSubstr("list table")));
}

TEST_P(NftablesKernelTest, LargestRuleExpiresWithoutTheEnforcer) {
  Rule rule = make_classified_rule();
  for (size_t index = 2; index <= kMaxVerifiedSourceCount; ++index) {
    rule.classes->verified_sources.push_back(get_network(static_cast<int>(index)));
  }
  for (int index = 1; index <= 16; ++index) {
    rule.match.filter.pattern.excluded_sources.push_back(get_network(2 * index));
  }
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(kMaxVerifiedSourceCount), 100), 100);
  EXPECT_EQ(forward_packets(make_syn(), 100), kBurstSize);
  EXPECT_EQ(restart_data_plane().at(0).match, rule.match);
  rule.expiry = loop_.now() + 200ms;
  set_rule(rule);
  std::this_thread::sleep_for(250ms);
  EXPECT_EQ(forward_packets(make_syn(), 100, 100), 100);
  EXPECT_TRUE(restart_data_plane().empty());
  EXPECT_THAT(run_script_("list ruleset").value(),
              testing::Not(testing::ContainsRegex("\"(set|chain|counter)\"")));
}

TEST_P(NftablesKernelTest, PacketThatASignatureDropsTakesNoTokenFromThePlainRule) {
  Rule signature = make_strict_rule();
  signature.match.filter.pattern.tcp_window = 512;
  Rule plain = make_strict_rule();
  plain.rate = {200};  // The burst is 10 packets.
  set_rule(plain);
  set_rule(signature);
  PacketSpec decoy = make_syn();
  decoy.tcp_window = 512;
  EXPECT_EQ(forward_packets(decoy, 100), kBurstSize);
  EXPECT_EQ(forward_packets(make_syn(), 5), 5);
}

TEST_P(NftablesKernelTest, VerdictMapsLeadEachPacketToItsRules) {
  // Both links have rules for hosts, for networks and for sources.
  const auto get_address = [&](int index) {
    IpAddress address = make_syn().destination;
    address.bytes[address.get_bytes().size() - 2] = index;
    return address;
  };
  const auto make_request = [&](int source_index, int destination_index) {
    PacketSpec packet = make_syn(source_index);
    packet.destination = get_address(destination_index);
    packet.protocol = kProtocolUdp;
    packet.destination_port = 53;
    return packet;
  };
  std::vector<Rule> rules;
  for (int index = 0; index < 12; ++index) {
    Rule& rule = rules.emplace_back(make_strict_rule());
    const IpAddress address = get_address(index);
    rule.match.filter =
        index < 8
            ? TrafficFilter{make_prefix(address, address.get_bit_count() - (index < 4 ? 0 : 8)),
                            wire::VECTOR_UDP}
            : make_source_filter(get_network(index), 53);
    set_rule(rule);
    Rule other = rule;
    other.match.link = {rule.match.link.value == "edge" ? "core" : "edge"};
    if (index % 8 == 0) set_rule(other);
    other = rule;
    other.match.is_count_only = true;
    if (index % 4 == 1) set_rule(other);
  }
  const auto list_limited_indexes = [&] {
    std::vector<int> indexes;
    for (int index = 0; index < 14; ++index) {
      const PacketSpec packet = index < 8 ? make_request(0, index) : make_request(index, 100);
      if (forward_packets(packet, 2 * kBurstSize) <= kBurstSize) indexes.push_back(index);
    }
    return indexes;
  };
  EXPECT_THAT(list_limited_indexes(), testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
  EXPECT_TRUE(KernelRouter::run_command("test $(nft list ruleset | grep -c jump) -le 12"));
  ASSERT_TRUE(KernelRouter::run_command("echo \"flush ruleset; $(nft list ruleset)\" | nft -f -"));
  EXPECT_EQ(restart_data_plane().size(), 17);
  for (const int index : {0, 2, 5, 11}) remove_rule(rules[index]);
  EXPECT_THAT(list_limited_indexes(), testing::ElementsAre(1, 3, 4, 6, 7, 8, 9, 10));
  EXPECT_EQ(list_rules().size(), 13);

  ASSERT_TRUE(KernelRouter::run_command(
      fmt::format("for chain in $(nft list chains | grep -o '[a-z]*bound[a-z_]*'); do "
                  "nft flush chain {} $chain; done",
                  get_nftables_table(config_, std::get<1>(GetParam())))));
  EXPECT_THAT(list_rules(), testing::IsEmpty());
}

TEST_P(NftablesKernelTest, FragmentLimitWorksWithConnectionTracking) {
  ASSERT_TRUE(
      run_script_("add table inet filter\n"
                  "add chain inet filter forward { type filter hook forward priority 0; }\n"
                  "add rule inet filter forward ct state established accept"));
  Rule rule = make_strict_rule();
  rule.match.filter.vector = wire::VECTOR_FRAGMENT;
  const auto forward_datagrams = [&] {
    int count = 0;
    for (uint32_t index = 1; index <= 50; ++index) {
      PacketSpec fragment = make_syn();
      fragment.identification = index;
      fragment.has_more_fragments = true;
      fragment.payload_size = 1380;
      count += router_.forward_packet(fragment);
      fragment.fragment_offset = 1400 / 8;
      fragment.has_more_fragments = false;
      count += router_.forward_packet(fragment);
    }
    return count;
  };
  EXPECT_EQ(forward_datagrams(), 100);
  set_rule(rule);
  EXPECT_LE(forward_datagrams(), kBurstSize);
}

TEST_P(NftablesKernelTest, RuleThatLostAPartIsNotListedAndIsDeleted) {
  const std::string table = get_nftables_table(config_, std::get<1>(GetParam()));
  for (const std::string chain : {"[a-z]*bound[a-z_]*", "rule_[0-9a-f]*", "limit_[0-9a-f]*"}) {
    set_rule(make_classified_rule());
    ASSERT_TRUE(KernelRouter::run_command(
        fmt::format("nft flush chain {} $(nft list chains | grep -o '{}')", table, chain)));
    EXPECT_TRUE(list_rules().empty()) << chain;
    EXPECT_THAT(run_script_("list ruleset").value(), testing::Not(testing::HasSubstr("chain")));
  }
}

TEST_P(NftablesKernelTest, RecreatedInterfaceGetsNewEgressChain) {
  const Rule rule = make_strict_rule();
  set_rule(rule);
  ASSERT_TRUE(router_.recreate_core_interface());
  EXPECT_EQ(list_rules().size(), rule.match.direction == wire::DIRECTION_IN ? 1 : 0);
  EXPECT_THAT(run_script_("list ruleset").value(), testing::Not(testing::HasSubstr("egress")));
  set_rule(rule);
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(forward_packets(make_syn(), 10), kBurstSize);
}

TEST_P(NftablesKernelTest, RestartAdoptsNoRuleWhoseEgressChainLostItsInterface) {
  Rule rule = make_strict_rule();
  rule.match.link = {"core"};
  rule.match.direction = wire::DIRECTION_OUT;
  set_rule(rule);
  ASSERT_TRUE(KernelRouter::run_command(
      R"(chain='chain netdev bifrost outbound_core' && saved=$(nft list $chain) && nft flush $chain &&
         nft delete $chain && echo "$saved" | sed 's/"core"/"lo"/' | nft -f -)"));
  ASSERT_EQ(forward_packets(make_syn(), 10), 10);
  EXPECT_EQ(restart_data_plane().size(), 0);
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(), 10), kBurstSize);
}

TEST_P(NftablesKernelTest, LimitsBridgedPacketsUnlessTheBridgeHasOtherLinks) {
  ASSERT_TRUE(KernelRouter::run_command(
      "sysctl -qew net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0 &&"
      " ip link add switch up type bridge"));
  Rule rule = make_strict_rule();
  rule.match.direction = wire::DIRECTION_IN;
  config_.interfaces[rule.match.link] = "switch";
  restart_data_plane();
  const FileDescriptor sender(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const std::string frame = build_frame(make_syn(), LinkType::kEthernet);
  for (const std::string port : {"first", "second"}) {
    ASSERT_TRUE(KernelRouter::run_command(fmt::format(
        "ip link add {0} up master switch type veth peer name {0}-peer && ip link set {0}-peer up",
        port)));
    ASSERT_TRUE(list_rules().empty()) << "a rule lacks the new port";
    set_rule(rule);
    const sockaddr_ll address{
        .sll_family = AF_PACKET,
        .sll_ifindex = static_cast<int>(if_nametoindex((port + "-peer").c_str()))};
    for (int index = 0; index < 3 * kBurstSize; ++index) {
      ASSERT_GT(sendto(sender.get(), frame.data(), frame.size(), 0,
                       reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
                0);
    }
    EXPECT_EQ(restart_data_plane().at(0).dropped_packet_count, 2 * kBurstSize);
    EXPECT_THAT(data_plane_->list_warnings(), testing::IsEmpty());
    EXPECT_TRUE(data_plane_->hides_drops(rule.match));
  }
  ASSERT_TRUE(KernelRouter::run_command("ip link add tenant link switch type macvlan"));
  config_.interfaces[{"tenant"}] = "tenant";
  restart_data_plane();
  EXPECT_FALSE(data_plane_->hides_drops(rule.match));
  EXPECT_THAT(data_plane_->describe_bypass(rule.match), testing::StartsWith("bridged packets"));
  EXPECT_EQ(data_plane_->list_warnings().size(), 1);
}

TEST_P(NftablesKernelTest, IngressHookChargesARoutedPacketOnce) {
  Rule rule = make_strict_rule();
  rule.match.link = {"edge"};
  rule.match.direction = wire::DIRECTION_IN;
  config_.ingress_devices[rule.match.link] = {"edge"};
  const NftablesRule entry{rule, 1, "gate_1"};
  ASSERT_TRUE(run_script_(build_gate_script(config_, entry, loop_.now()).value()));
  ASSERT_TRUE(run_script_(build_update_script(config_, {}, {{rule.match, entry}})));
  EXPECT_EQ(forward_packets(make_syn(), 20), kBurstSize);
}

class NftablesIpv6Test : public NftablesKernelTest {
 protected:
  bool is_limited(uint8_t next_header, const std::vector<uint8_t>& payload) {
    std::string frame = build_frame(make_syn(), LinkType::kRawIp).substr(0, 40);
    frame[4] = static_cast<char>(payload.size() >> 8);
    frame[5] = static_cast<char>(payload.size());
    frame[6] = static_cast<char>(next_header);
    frame.append(payload.begin(), payload.end());
    const uint64_t previous_count = list_rules().at(0).dropped_packet_count.value();
    for (int index = 0; index < 2 * kBurstSize; ++index) EXPECT_TRUE(router_.send_frame(frame));
    return list_rules().at(0).dropped_packet_count.value() > previous_count;
  }

  // Sends UDP packets of `length` behind a destination options header of `header_size`.
  bool is_length_limited(uint16_t rule_length, int header_size, int length) {
    Rule rule = make_strict_rule();
    rule.match.filter.vector = wire::VECTOR_UDP;
    rule.match.filter.upper_layer_length = rule_length;
    set_rule(rule);
    std::vector<uint8_t> payload = {17, static_cast<uint8_t>(header_size / 8 - 1)};
    payload.resize(header_size + length);
    const bool result = is_limited(60, payload);
    remove_rule(rule);
    return result;
  }
};

INSTANTIATE_TEST_SUITE_P(Directions, NftablesIpv6Test,
                         testing::Combine(testing::Values("2001:db8::1"),
                                          testing::Values(wire::DIRECTION_IN,
                                                          wire::DIRECTION_OUT)));

TEST_P(NftablesIpv6Test, SparesOnlyTheRoutersOwnNeighborDiscovery) {
  Rule rule = make_strict_rule();
  rule.match.filter.vector = wire::VECTOR_ICMP;
  set_rule(rule);
  PacketSpec advertisement = make_syn();
  apply_vector(wire::VECTOR_ICMP, advertisement);
  advertisement.icmp_type_and_code = 136 << 8;
  advertisement.ttl = 255;
  EXPECT_EQ(forward_packets(advertisement, 100), kBurstSize);

  const FileDescriptor sender(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(0x86dd),
                            .sll_ifindex = static_cast<int>(if_nametoindex("core"))};
  const std::string frame = build_frame(advertisement, LinkType::kRawIp);
  EXPECT_GT(sendto(sender.get(), frame.data(), frame.size(), 0,
                   reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
            0);
  EXPECT_EQ(list_rules().at(0).dropped_packet_count, 100 - kBurstSize);
}

TEST_P(NftablesIpv6Test, LengthConditionAppliesBehindExtensionHeaders) {
  for (const int rule_length : {64, 255, 256, 468}) {
    for (const int header_size : {8, 128, 136, 512}) {
      EXPECT_TRUE(is_length_limited(rule_length, header_size, rule_length))
          << rule_length << " behind " << header_size;
    }
    EXPECT_FALSE(is_length_limited(rule_length, 8, rule_length - 9)) << rule_length;
    EXPECT_FALSE(is_length_limited(rule_length, 8, rule_length < 256 ? rule_length + 1 : 600))
        << rule_length;
  }
}

TEST_P(NftablesIpv6Test, LengthIsExactBehindOneExtensionHeader) {
  for (const int rule_length : {64, 468}) {
    for (const int header_size : {8, 136, 256}) {
      for (const int length : {rule_length - 4, rule_length - 1, rule_length + 1}) {
        EXPECT_FALSE(is_length_limited(rule_length, header_size, length))
            << length << " behind " << header_size;
      }
    }
  }
}

TEST_P(NftablesIpv6Test, KnownIssueNearbyLengthIsLimitedBehindALongExtensionHeader) {
  const bool is_dropped = is_length_limited(64, 264, 60);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_dropped), "is_dropped");
}

TEST_P(NftablesIpv6Test, LimitsUnusualExtensionHeadersAsTheProbeReadsThem) {
  Rule rule = make_strict_rule();
  const std::vector<uint8_t> atomic_fragment = {17, 0, 0, 0, 0, 0, 0, 1, 9, 9, 0, 80, 0, 8, 0, 0};
  rule.match.filter.vector = wire::VECTOR_FRAGMENT;
  set_rule(rule);
  EXPECT_FALSE(is_limited(44, atomic_fragment));
  EXPECT_TRUE(is_limited(44, {44, 0, 0, 0, 0, 0, 0, 1, 17, 0, 0, 9, 0, 0, 0, 2}));

  for (const uint8_t protocol : {43, 44, 60}) {
    remove_rule(rule);
    rule.match.filter.vector = wire::VECTOR_ANY;
    rule.match.filter.pattern.protocol = protocol;
    set_rule(rule);
    std::vector<uint8_t> overrunning_header = {17, 200, 0, 0, 0, 0, 0, 0};
    if (protocol == 44) overrunning_header.resize(4);
    EXPECT_TRUE(is_limited(protocol, overrunning_header)) << "protocol " << int{protocol};
    EXPECT_TRUE(is_limited(protocol, {17})) << "protocol " << int{protocol};
    EXPECT_TRUE(is_limited(60, {protocol, 0, 1, 4, 0, 0, 0, 0, 17}))
        << "protocol " << int{protocol};
    EXPECT_FALSE(is_limited(44, atomic_fragment)) << "protocol " << int{protocol};
    EXPECT_FALSE(is_limited(17, {9, 9, 0, 80, 0, 8, 0, 0})) << "protocol " << int{protocol};
    EXPECT_EQ(is_limited(60, {17, 0, 1, 4, 0, 0, 0, 0, 9, 9, 0, 80, 0, 8, 0, 0}), protocol == 60);
  }
}

TEST_P(NftablesKernelTest, LimitsInterfaceThatIsConfiguredByAlternativeName) {
  for (auto& [link, name] : config_.interfaces) {
    ASSERT_TRUE(KernelRouter::run_command(
        fmt::format("ip link property add dev {0} altname {0}-alt", name)));
    name += "-alt";
  }
  restart_data_plane();
  set_rule(make_strict_rule());
  EXPECT_EQ(forward_packets(make_syn(), 10), kBurstSize);
  EXPECT_EQ(restart_data_plane().size(), 1);
}

TEST_P(NftablesKernelTest, GateHoldsMacvlanOfItsInterface) {
  ASSERT_TRUE(KernelRouter::run_command("ip link add port type veth peer name port-peer"));
  Rule rule = make_strict_rule();
  config_.interfaces[rule.match.link] = "port";
  restart_data_plane();
  set_rule(rule);
  ASSERT_TRUE(KernelRouter::run_command("ip link add vrrp.1 link port type macvlan"));
  EXPECT_EQ(list_rules().size(), rule.match.direction == wire::DIRECTION_IN ? 0 : 1);
  set_rule(rule);
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_TRUE(KernelRouter::run_command("nft list ruleset | grep -q '\"vrrp.1\"'"));
}

TEST_P(NftablesKernelTest, RuleOnRenamedInterfaceIsNotListed) {
  const Rule rule = make_strict_rule();
  set_rule(rule);
  ASSERT_TRUE(KernelRouter::run_command(
      fmt::format("ip link set {0} down && ip link set {0} name renamed up", rule.match.link)));
  EXPECT_TRUE(list_rules().empty());
  EXPECT_THAT(data_plane_->list_warnings(),
              testing::ElementsAre(testing::HasSubstr("does not exist")));
}

TEST_P(NftablesKernelTest, NeverListsOrFetchesOtherTables) {
  for (const char* table : {"inet first", "inet second", "inet third", "netdev fourth"}) {
    ASSERT_TRUE(
        run_script_(fmt::format("table {} {{ flags dormant; chain rule_1 {{ }}; }}", table)));
  }
  set_rule(make_classified_rule());
  for (int index = 0; index < 20; ++index) ASSERT_EQ(list_rules().size(), 1);
  EXPECT_EQ(restart_data_plane().size(), 1);
  // In libnftables 1.0.6, these commands read other tables' flags or elements.
  EXPECT_THAT(scripts_, testing::Not(testing::ContainsRegex("list ruleset|add element")));
}

TEST_P(NftablesKernelTest, DormantOwnTableIsAnOutageUntilItIsActivated) {
  std::vector<bool> availability;
  data_plane_.emplace(loop_, config_, run_script_);
  data_plane_->start([&](const Result<>& state) { availability.push_back(state.has_value()); });
  list_rules();
  set_rule(make_strict_rule());
  ASSERT_TRUE(run_script_(fmt::format("add table {} {{ flags dormant; }}",
                                      get_nftables_table(config_, std::get<1>(GetParam())))));
  EXPECT_TRUE(list_rules().empty());
  loop_.run_for(1s);
  EXPECT_EQ(availability, (std::vector{true, false, true}));
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(forward_packets(make_syn(), 10), kBurstSize);
}

TEST_P(NftablesKernelTest, AdoptsRuleOfRelease030) {
  const Rule rule = make_strict_rule();
  install_legacy_rule(rule);
  EXPECT_EQ(restart_data_plane().size(), 1);
  Rule other = rule;
  other.match.filter.vector = wire::VECTOR_UDP;
  set_rule(other);
  EXPECT_EQ(forward_packets(make_syn(), 10), 0);
  is_ipv6() ? set_rule(rule) : remove_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(), 10), is_ipv6() ? kBurstSize : 10);
  EXPECT_EQ(list_rules().size(), is_ipv6() ? 2 : 1);
  EXPECT_THAT(run_script_("list ruleset").value(), testing::Not(testing::HasSubstr("postrouting")));
}

INSTANTIATE_TEST_SUITE_P(FamiliesAndDirections, NftablesKernelTest,
                         testing::Combine(testing::Values("198.18.0.1", "2001:db8::1"),
                                          testing::Values(wire::DIRECTION_IN,
                                                          wire::DIRECTION_OUT)));

TEST_P(NftablesKernelTest, GateOmitsMacvlanOfAnotherLink) {
  ASSERT_TRUE(KernelRouter::run_command("ip link add port type veth peer name port-peer"));
  ASSERT_TRUE(KernelRouter::run_command("ip link add vrrp.1 link port type macvlan"));
  ASSERT_TRUE(KernelRouter::run_command("ip link add tenant link port type macvlan"));
  const Rule rule = make_strict_rule();
  config_.interfaces[rule.match.link] = "port";
  config_.interfaces[{"tenant-link"}] = "tenant";
  restart_data_plane();
  set_rule(rule);
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_TRUE(KernelRouter::run_command("nft list ruleset | grep -q '\"vrrp.1\"'"));
  EXPECT_FALSE(KernelRouter::run_command("nft list ruleset | grep -q '\"tenant\"'"));
}

TEST_P(NftablesKernelTest, CounterOfAnExpiredRuleIsReportedOnce) {
  const Rule rule = make_strict_rule();
  set_rule(rule);
  ASSERT_EQ(forward_packets(make_syn(), 20), kBurstSize);
  loop_.run_for(61s);
  EXPECT_TRUE(list_rules().empty());
  EXPECT_EQ(data_plane_->get_ended_drop_counts(), (DropCounts{{rule.match, 20 - kBurstSize}}));
  list_rules();
  EXPECT_TRUE(data_plane_->get_ended_drop_counts().empty());
}

TEST_P(NftablesKernelTest, CounterOfASavedRulesetIsMarkedOnce) {
  set_rule(make_strict_rule());
  ASSERT_TRUE(KernelRouter::run_command("nft reset counters >/dev/null"));
  EXPECT_FALSE(list_rules().at(0).is_counter_restored);
  ASSERT_TRUE(KernelRouter::run_command("echo \"flush ruleset; $(nft list ruleset)\" | nft -f -"));
  EXPECT_TRUE(list_rules().at(0).is_counter_restored);
  EXPECT_FALSE(list_rules().at(0).is_counter_restored);
}

TEST_P(NftablesKernelTest, RuleThatExpiresWithoutItsEnforcerKeepsItsCounter) {
  Rule rule = make_strict_rule();
  rule.expiry = loop_.now() + 500ms;
  set_rule(rule);
  const int drop_count = 20 - forward_packets(make_syn(), 20);
  std::this_thread::sleep_for(550ms);
  ASSERT_TRUE(restart_data_plane().empty());
  EXPECT_EQ(data_plane_->get_ended_drop_counts(), (DropCounts{{rule.match, drop_count}}));
}

TEST_P(NftablesKernelTest, SavedRulesetExtendsNoRule) {
  const auto load_ruleset = [&] {
    ASSERT_TRUE(
        KernelRouter::run_command("echo \"flush ruleset; $(nft list ruleset)\" | nft -f -"));
  };
  const Rule rule = make_strict_rule();
  set_rule(rule);
  loop_.run_for(40s);
  load_ruleset();
  EXPECT_LE(restart_data_plane().at(0).expiry, rule.expiry);
  data_plane_.reset();
  loop_.run_for(30s);
  load_ruleset();
  EXPECT_TRUE(restart_data_plane().empty());
  EXPECT_EQ(forward_packets(make_syn(), 20), 20);

  set_rule(make_strict_rule());
  config_.boot_id = "next";
  EXPECT_TRUE(restart_data_plane().empty());
  EXPECT_EQ(forward_packets(make_syn(), 20), 20);
}

TEST_P(NftablesKernelTest, RuleWithFlushedGateIsNotListed) {
  const Rule rule = make_strict_rule();
  set_rule(rule);
  ASSERT_TRUE(KernelRouter::run_command(
      fmt::format("nft flush set {} $(nft list ruleset | grep -om1 'gate_[0-9a-f]*')",
                  get_nftables_table(config_, rule.match.direction))));
  EXPECT_EQ(list_rules().size(), 0);
  set_rule(rule);
  EXPECT_EQ(forward_packets(make_syn(), 10), kBurstSize);
}

TEST(RoutedInterfaceTest, InterfaceOfAFlowtableGetsTheIngressHookOrABypass) {
  const std::unique_ptr<nftnl_flowtable, decltype(&nftnl_flowtable_free)> flowtable(
      nftnl_flowtable_alloc(), nftnl_flowtable_free);
  const std::array<const char*, 4> devices = {"lo", "eth", "uplink-100", nullptr};
  nftnl_flowtable_set_data(flowtable.get(), NFTNL_FLOWTABLE_DEVICES,
                           static_cast<const void*>(devices.data()), 0);
  alignas(8) std::array<char, 256> message{};
  nftnl_flowtable_nlmsg_build_payload(nftnl_nlmsg_build_hdr(message.data(), 0, 0, 0, 0),
                                      flowtable.get());
  const std::set<std::string> names = parse_flowtable_interfaces({message.data(), message.size()});
  EXPECT_THAT(names, testing::ElementsAre("eth", "lo", "uplink-100"));
  const RoutedInterface uplink{.name = "uplink-100"};
  EXPECT_THAT(choose_inbound_hook(uplink, {}, names).ingress_devices,
              testing::ElementsAre("uplink-100"));
  EXPECT_EQ(choose_inbound_hook(uplink, {}, names).bypass, "");
  EXPECT_THAT(choose_inbound_hook(uplink, {.is_shared = true}, names).bypass,
              testing::HasSubstr("flowtable"));
  EXPECT_THAT(choose_inbound_hook({.name = "eth.7"}, {.vlan_parent = "eth"}, names).bypass,
              testing::HasSubstr("flowtable"));
  const InboundHook other = choose_inbound_hook({.name = "uplink-200"}, {}, names);
  EXPECT_TRUE(other.ingress_devices.empty() && other.bypass.empty());
}

TEST(RoutedInterfaceTest, FlowtableWildcardMatchesByPrefix) {
  alignas(8) std::array<char, 256> buffer{};
  nlmsghdr* message = nftnl_nlmsg_build_hdr(buffer.data(), 0, 0, 0, 0);
  nlattr* hook = mnl_attr_nest_start(message, NFTA_FLOWTABLE_HOOK);
  nlattr* devices = mnl_attr_nest_start(message, NFTA_FLOWTABLE_HOOK_DEVS);
  mnl_attr_put_strz(message, NFTA_DEVICE_NAME + 1, "uplink");
  mnl_attr_put_strz(message, NFTA_DEVICE_NAME, "eth");
  mnl_attr_nest_end(message, devices);
  mnl_attr_nest_end(message, hook);
  const auto names = parse_flowtable_interfaces({buffer.data(), message->nlmsg_len});
  EXPECT_THAT(names, testing::ElementsAre("eth", "uplink*"));
  EXPECT_EQ(choose_inbound_hook({.name = "uplink-7"}, {}, names).ingress_devices.size(), 1);
  EXPECT_EQ(choose_inbound_hook({.name = "eth0"}, {}, names).ingress_devices.size(), 0);
}

}  // namespace
}  // namespace bifrost
