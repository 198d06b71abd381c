// Sends real frames over veth pairs.
#include "dataplane/xdp_limiter.h"

#include <bpf/bpf.h>
#include <gmock/gmock.h>
#include <linux/if_ether.h>
#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "common/metrics.h"
#include "dataplane/xdp_data_plane.h"
#include "tests/support/simulated_loop.h"
#include "tests/unit/dataplane/xdp_fixture.h"
#include "xdp/xdp_dispatcher.h"

namespace bifrost {
namespace {

using testing::HasSubstr;

class XdpLimiterTest : public XdpFixture {
 protected:
  void restart_limiter() {
    limiter_.reset();
    auto limiter = XdpLimiter::create(config_);
    if (!limiter) throw std::runtime_error(limiter.error().message);
    limiter_ = std::move(*limiter);
  }

  // Sends 20 copies and returns how many arrive at the other end of the veth pair.
  int count_delivered(const std::string& sending_interface = "edge-peer",
                      const PacketSpec& spec = make_syn()) const {
    const bool is_peer = sending_interface.ends_with("-peer");
    const auto receiver = network_.open_packet_socket(
        is_peer ? sending_interface.substr(0, sending_interface.find('-'))
                : sending_interface + "-peer",
        ETH_P_IP);
    const auto sender = network_.open_packet_socket(sending_interface);
    std::string frame = build_frame(spec);
    for (int index = 0; index < 20; ++index) send(sender->get(), frame.data(), frame.size(), 0);
    // No rule matches this frame, which arrives last.
    frame = build_frame(make_syn("192.0.2.1", "203.0.113.1")) + "end";
    send(sender->get(), frame.data(), frame.size(), 0);
    int count = 0;
    for (pollfd event{receiver->get(), POLLIN}; poll(&event, 1, 5000) == 1; ++count) {
      if (std::cmp_equal(recv(event.fd, nullptr, 0, MSG_TRUNC), frame.size())) return count;
    }
    return -1;
  }

  // Makes each SYN in the pinned retransmission table older by `age`, which may be negative.
  void add_syn_age(Duration age) const {
    constexpr int kStampShift = 26;
    const FileDescriptor table(bpf_obj_get((config_.pin_directory / "syn_lines").c_str()));
    XdpSynLine line;
    for (uint32_t index = 0; bpf_map_lookup_elem(table.get(), &index, &line) == 0; ++index) {
      if (line.entries[0] == 0) continue;
      for (uint32_t& entry : std::span(line.entries).first<15>()) {
        if (entry != 0) entry -= std::chrono::nanoseconds(age).count() >> kStampShift;
      }
      ASSERT_EQ(bpf_map_update_elem(table.get(), &index, &line, BPF_EXIST), 0);
    }
  }

  std::string get_refusal(const Rule& rule) {
    const Result<> result = limiter_->set_rule(rule);
    return result ? "" : result.error().message;
  }

  std::vector<Rule> list_rules() { return limiter_->list_rules(get_time()).value(); }

  std::unique_ptr<XdpLimiter> limiter_;
};

TEST_F(XdpLimiterTest, RuleOnABondAppliesToItsCurrentPorts) {
  if (!network_.run_script("ip link add bond0 type bond mode balance-xor"))
    GTEST_SKIP() << "the kernel has no bonding driver";
  const auto add_port = [&](const std::string& port) {
    run_script(fmt::format("ip link set {0} down; ip link set {0} master bond0", port));
  };
  add_port("edge");
  run_script("ip link set bond0 up");
  config_.links = {{{"edge"}, {"bond0"}}};
  restart_limiter();
  ASSERT_EQ(get_refusal(make_strict_rule()), "");
  EXPECT_EQ(count_delivered(), 5);
  restart_limiter();
  EXPECT_LE(count_delivered(), 5);
  add_port("other");
  ASSERT_TRUE(limiter_->attach_links());
  EXPECT_LE(count_delivered("other-peer"), 5);
}

TEST_F(XdpLimiterTest, LimitsOnlyItsSourceMacsOnBothHooks) {
  PacketSpec last_peer = make_syn();
  last_peer.source_mac = {2, 1, 2, 3, 4, kMaxSourceMacCount};
  for (const bool uses_tc_ingress : {false, true}) {
    config_.uses_tc_ingress = uses_tc_ingress;
    restart_limiter();
    Rule rule = make_strict_rule();
    for (uint8_t index = 1; index <= kMaxSourceMacCount; ++index) {
      rule.source_macs.push_back({2, 1, 2, 3, 4, index});
    }
    ASSERT_EQ(get_refusal(rule), "");
    restart_limiter();
    EXPECT_EQ(list_rules().at(0).source_macs, rule.source_macs);
    EXPECT_EQ(count_delivered(), 20);
    EXPECT_EQ(count_delivered("edge-peer", last_peer), 5);
    rule.source_macs = {kDefaultSourceMac};
    ASSERT_EQ(get_refusal(rule), "");
    EXPECT_EQ(count_delivered(), 0);
    EXPECT_EQ(count_delivered("edge-peer", last_peer), 20);
  }
}

TEST_F(XdpLimiterTest, LimitsOnlyItsLinkAndDirectionOnBothHooks) {
  for (const bool uses_tc_ingress : {false, true, false}) {
    config_.uses_tc_ingress = uses_tc_ingress;
    restart_limiter();
    for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
      Rule rule = make_strict_rule();
      rule.match.direction = direction;
      ASSERT_EQ(get_refusal(rule), "");
      EXPECT_EQ(count_delivered("edge-peer"), direction == wire::DIRECTION_IN ? 5 : 20);
      EXPECT_EQ(count_delivered("edge"), direction == wire::DIRECTION_IN ? 20 : 5);
      EXPECT_EQ(count_delivered("other-peer") + count_delivered("other"), 40);
      EXPECT_EQ(list_rules().at(0).dropped_packet_count, 15);
      ASSERT_TRUE(limiter_->remove_rule(rule.match));
      EXPECT_EQ(count_delivered("edge-peer") + count_delivered("edge"), 40);
    }
  }
}

TEST_F(XdpLimiterTest, ReloadRemovesTheRulesOfARemovedLinkAndKeepsTheOthers) {
  restart_limiter();
  Rule rule = make_strict_rule();
  ASSERT_EQ(get_refusal(rule), "");
  rule.match.link = {"other"};
  ASSERT_EQ(get_refusal(rule), "");
  ASSERT_EQ(count_delivered("edge-peer") + count_delivered("other-peer"), 10);
  ASSERT_TRUE(limiter_->set_links({{{"edge"}, {"edge"}}}));
  ASSERT_TRUE(limiter_->attach_links());
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_TRUE(limiter_->list_warnings().empty());
  EXPECT_EQ(count_delivered("edge-peer"), 0);
  EXPECT_EQ(count_delivered("other-peer"), 20);
  EXPECT_NE(get_refusal(rule), "");

  ASSERT_TRUE(limiter_->set_links(config_.links));
  ASSERT_EQ(get_refusal(rule), "");
  EXPECT_EQ(count_delivered("other-peer"), 5);
}

TEST_F(XdpLimiterTest, RuleEndsWithoutTheProcess) {
  restart_limiter();
  Rule rule = make_strict_rule();
  rule.expiry = get_time() + 2s;
  rule.classes = {kMinRuleRate, kMinRuleRate, {*parse_prefix("203.0.113.0/24")}};
  ASSERT_EQ(get_refusal(rule), "");
  rule.match.direction = wire::DIRECTION_OUT;
  ASSERT_EQ(get_refusal(rule), "");
  limiter_.reset();
  EXPECT_EQ(count_delivered("edge-peer"), 5);
  EXPECT_EQ(count_delivered("edge"), 5);
  std::this_thread::sleep_until(rule.expiry + 100ms);
  EXPECT_EQ(count_delivered("edge-peer") + count_delivered("edge"), 40);
  restart_limiter();
  EXPECT_TRUE(list_rules().empty());
  EXPECT_EQ(limiter_->get_ended_drop_counts().at(rule.match), 15);
}

TEST_F(XdpLimiterTest, ChangedPinDirectoryKeepsRulesAndDetachingForgetsThem) {
  restart_limiter();
  ASSERT_EQ(get_refusal(make_strict_rule()), "");
  ASSERT_EQ(count_delivered(), 5);
  limiter_.reset();
  const auto previous = std::exchange(config_.pin_directory, file_system_.get_path() / "next");
  ASSERT_TRUE(move_pins(previous, config_.pin_directory));
  EXPECT_TRUE(std::filesystem::is_empty(previous));
  EXPECT_EQ(count_delivered(), 0);
  restart_limiter();
  EXPECT_EQ(list_rules().at(0).dropped_packet_count, 35);

  limiter_.reset();
  ASSERT_TRUE(detach_pinned_programs(config_.pin_directory));
  EXPECT_EQ(count_delivered(), 20);
  restart_limiter();
  EXPECT_TRUE(list_rules().empty());
}

TEST_F(XdpLimiterTest, ChangedPinDirectoryLeavesAProbesStagesInBoth) {
  restart_limiter();
  limiter_.reset();
  const FileDescriptor stages(bpf_map_create(BPF_MAP_TYPE_PROG_ARRAY, "stages", 4, 4, 2, nullptr));
  ASSERT_TRUE(replace_pin(stages.get(), get_stages_path(config_.pin_directory, 99, 1)));
  const auto previous = std::exchange(config_.pin_directory, file_system_.get_path() / "next");
  ASSERT_TRUE(move_pins(previous, config_.pin_directory));
  EXPECT_TRUE(XdpDispatcher::find(previous, 99, 1));
  EXPECT_TRUE(XdpDispatcher::find(config_.pin_directory, 99, 1));
}

TEST_F(XdpLimiterTest, CounterOfAnExpiredRuleIsReportedOnce) {
  restart_limiter();
  const Rule rule = make_strict_rule();
  ASSERT_EQ(get_refusal(rule), "");
  ASSERT_EQ(count_delivered("edge-peer"), 5);
  EXPECT_TRUE(limiter_->list_rules(rule.expiry).value().empty());
  EXPECT_EQ(limiter_->get_ended_drop_counts(), (DropCounts{{rule.match, 15}}));
  list_rules();
  EXPECT_TRUE(limiter_->get_ended_drop_counts().empty());
}

TEST_F(XdpLimiterTest, RestartKeepsRulesCountersAndRecordedSyns) {
  restart_limiter();
  std::map<RuleMatch, Rule> expected_rules;
  ASSERT_TRUE(rc::check([&] {
    Rule rule = generate_rule(get_time() + 100s);
    rule.match.link = {"other"};
    rule.annotations.assign(*rc::gen::inRange<size_t>(0, kMaxLeasesPerMatch + 1),
                            std::string(kMaxAnnotationLength, 'a'));
    RC_ASSERT(get_refusal(rule).empty());
    expected_rules[rule.match] = rule;
  }));
  Rule rule = make_strict_rule();
  rule.classes = {.retransmitted_rate = kMaxRuleRate};
  ASSERT_EQ(get_refusal(rule), "");
  expected_rules[rule.match] = rule;
  EXPECT_EQ(count_delivered(), 5);
  const TimePoint recording_time = get_time();

  restart_limiter();
  // The restart may take longer than the retransmission window.
  add_syn_age(1500ms - (get_time() - recording_time));
  EXPECT_EQ(count_delivered(), 5 + 1);  // A new burst, and one retransmission.
  const auto get_fields = [](const Rule& owner) {
    return std::tie(owner.rate, owner.expiry, owner.annotations, owner.classes, owner.bit_rate);
  };
  EXPECT_EQ(list_rules().size(), expected_rules.size());
  for (const Rule& listed : list_rules()) {
    EXPECT_EQ(get_fields(listed), get_fields(expected_rules.at(listed.match)));
    EXPECT_EQ(listed.dropped_packet_count, listed.match == rule.match ? 15 + 14 : 0);
  }
  EXPECT_EQ(list_pin_numbers(config_.pin_directory, "program_").size(), kBpfHooks.size());
}

TEST_F(XdpLimiterTest, RestartAppliesChangedSettings) {
  restart_limiter();
  Rule rule = make_strict_rule();
  ASSERT_EQ(get_refusal(rule), "");
  rule.match = {{"other"}, wire::DIRECTION_OUT, rule.match.filter};
  ASSERT_EQ(get_refusal(rule), "");
  config_.links.erase({"other"});
  config_.retransmission_table_bytes /= 2;
  restart_limiter();
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(count_delivered(), 5);
  EXPECT_EQ(count_delivered("other"), 20);
  EXPECT_THAT(run_script("ip link show dev other"), testing::Not(HasSubstr("xdp")));
  EXPECT_THAT(get_refusal(rule), HasSubstr("no interface for link other"));
}

TEST_F(XdpLimiterTest, ChangedMaxRulesKeepsRulesAndCounters) {
  restart_limiter();
  Rule rule = make_strict_rule();
  ASSERT_EQ(get_refusal(rule), "");
  ASSERT_EQ(count_delivered(), 5);
  config_.max_rules = 1100;
  restart_limiter();
  EXPECT_EQ(list_rules().at(0).dropped_packet_count, 15);
  for (size_t port = 1; port < config_.max_rules; ++port) {
    rule.match.filter.destination_port = 1000 + port;
    ASSERT_EQ(get_refusal(rule), "");
  }
  config_.max_rules = 200;
  restart_limiter();
  EXPECT_EQ(list_rules().size(), 1100);
  PacketSpec last = make_syn();
  last.destination_port = *rule.match.filter.destination_port;
  EXPECT_EQ(count_delivered("edge-peer", last), 5);
  EXPECT_EQ(list_rules().back().dropped_packet_count, 15);
}

TEST_F(XdpLimiterTest, VlanLinkSparesTheTrunksOtherVlans) {
  config_.links[{"edge"}].vlan_id = 7;
  restart_limiter();
  Rule rule = make_strict_rule();
  EXPECT_THAT(get_refusal(rule), HasSubstr("ethtool -K edge rxvlan off"));
  run_script("ethtool -K edge rxvlan off");
  ASSERT_EQ(get_refusal(rule), "");
  rule.match.direction = wire::DIRECTION_OUT;
  ASSERT_EQ(get_refusal(rule), "");
  PacketSpec spec = make_syn();
  for (const auto vlan_id : std::vector<std::optional<uint16_t>>{{}, 8, 7}) {
    spec.vlan_id = vlan_id;
    EXPECT_EQ(count_delivered("edge-peer", spec), vlan_id == 7 ? 5 : 20);
    EXPECT_EQ(count_delivered("edge", spec), vlan_id == 7 ? 5 : 20);
  }
}

// A bridge stands for a bond, whose driver the kernel may lack.
TEST_F(XdpLimiterTest, VlanLinkIsRefusedWhileAPortStripsItsTags) {
  run_script("ip link add trunk type bridge && ip link set edge master trunk");
  const XdpLink link{"trunk", 7};
  const Result<uint32_t> index = find_xdp_interface(link, BpfHook::kXdp);
  ASSERT_FALSE(index);
  EXPECT_THAT(index.error().message, HasSubstr("ethtool -K edge rxvlan off"));
  run_script("ethtool -K edge rxvlan off");
  EXPECT_TRUE(find_xdp_interface(link, BpfHook::kXdp));
}

TEST_F(XdpLimiterTest, RecoversFromADetachedProgramAndARecreatedInterface) {
  restart_limiter();
  const Rule rule = make_strict_rule();
  ASSERT_EQ(get_refusal(rule), "");
  run_script("ip link set dev edge xdp off");
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(count_delivered(), 5);

  run_script("ip link delete dev edge");
  EXPECT_TRUE(limiter_->attach_links());
  EXPECT_THAT(serialize_metrics(), HasSubstr("xdp_link_attached{link=\"edge\"} 0"));
  EXPECT_TRUE(list_rules().empty());
  EXPECT_EQ(get_refusal(rule), "interface edge does not exist");
  ASSERT_TRUE(network_.add_veth("edge", network_, "edge-peer"));
  ASSERT_EQ(get_refusal(rule), "");
  EXPECT_EQ(count_delivered(), 5);
}

TEST_F(XdpLimiterTest, LeavesAnotherApplicationsProgramAttached) {
  restart_limiter();
  EXPECT_THAT(XdpLimiter::create(config_).error().message, HasSubstr("another enforcer uses"));
  ASSERT_EQ(get_refusal(make_strict_rule()), "");
  config_.pin_directory += "-second";
  restart_limiter();
  EXPECT_THAT(get_refusal(make_strict_rule()), HasSubstr("another application's XDP program"));
  EXPECT_FALSE(limiter_->attach_links());
  EXPECT_EQ(count_delivered(), 5);
}

TEST_F(XdpLimiterTest, ExplainsUnsuitableInterfacesAndDirectories) {
  run_script("ip link add name switch type bridge\ntc qdisc add dev edge ingress");
  config_.links[{"switch"}] = {"switch"};
  config_.links[{"loopback"}] = {"lo"};
  restart_limiter();
  Rule rule = make_strict_rule();
  rule.match.direction = wire::DIRECTION_OUT;
  EXPECT_THAT(get_refusal(rule), HasSubstr("need a clsact qdisc"));
  rule.match = {{"switch"}, wire::DIRECTION_IN, rule.match.filter};
  EXPECT_THAT(get_refusal(rule), HasSubstr("does not support XDP"));
  rule.match.link = {"loopback"};
  EXPECT_THAT(get_refusal(rule), HasSubstr("not an Ethernet interface"));
  config_.pin_directory = "/proc/bifrost";
  EXPECT_THAT(XdpLimiter::create(config_).error().message, HasSubstr("not in a mounted BPF file"));
}

TEST_F(XdpLimiterTest, RuleBehindEarlierTcFilterIsRefusedAndNotListed) {
  config_.uses_tc_ingress = true;
  restart_limiter();
  for (const Direction direction : {wire::DIRECTION_IN, wire::DIRECTION_OUT}) {
    const auto add_filter = [&](int priority) {
      run_script(fmt::format(
          "tc filter add dev edge {} prio {} bpf bytecode '1,6 0 0 4294967295' flowid 1:1",
          direction == wire::DIRECTION_IN ? "ingress" : "egress", priority));
    };
    Rule rule = make_strict_rule();
    rule.match.direction = direction;
    add_filter(49152);
    EXPECT_EQ(get_refusal(rule), "");
    add_filter(1);
    EXPECT_TRUE(list_rules().empty());
    EXPECT_THAT(get_refusal(rule), HasSubstr("tc filter with priority 1"));
  }
}

TEST_F(XdpLimiterTest, WarnsOfEgressConflictsBeforeTheFirstOutboundRule) {
  restart_limiter();
  EXPECT_THAT(limiter_->list_warnings(), testing::IsEmpty());
  run_script(
      "tc qdisc add dev edge clsact\n"
      "tc filter add dev edge egress prio 49152 bpf bytecode '1,6 0 0 0'\n"
      "tc filter add dev edge ingress prio 1 bpf bytecode '1,6 0 0 0'");
  EXPECT_THAT(limiter_->list_warnings(), testing::IsEmpty());
  run_script(
      "tc filter add dev edge egress prio 10 bpf bytecode '1,6 0 0 0'\n"
      "tc qdisc add dev other ingress");
  EXPECT_THAT(limiter_->list_warnings(),
              testing::ElementsAre(HasSubstr("link edge: the egress tc filter with priority 10"),
                                   HasSubstr("link other: outbound rules need a clsact qdisc")));
  run_script("tc filter del dev edge egress prio 10\ntc qdisc del dev other ingress");
  EXPECT_THAT(limiter_->list_warnings(), testing::IsEmpty());
}

TEST_F(XdpLimiterTest, SecondEnforcerDoesNotReplaceTcFilter) {
  config_.uses_tc_ingress = true;
  restart_limiter();
  ASSERT_EQ(get_refusal(make_strict_rule()), "");
  config_.pin_directory += "_second";
  const auto second = XdpLimiter::create(config_).value();
  ASSERT_TRUE(second->set_rule(make_strict_rule("198.18.0.2")));
  EXPECT_EQ(count_delivered(), 5);
  EXPECT_EQ(list_rules().size(), 1);
  EXPECT_EQ(count_delivered("edge-peer", make_syn("192.0.2.1", "198.18.0.2")), 5);
}

TEST_F(XdpLimiterTest, EarlierTcFilterEndsRuleOnlyIfItsProtocolCarriesIp) {
  config_.uses_tc_ingress = true;
  restart_limiter();
  for (const std::string protocol : {"arp", "0x88cc", "ip", "ipv6", "802.1q", "mpls_uc"}) {
    SCOPED_TRACE(protocol);
    const bool carries_ip = protocol != "arp" && protocol != "0x88cc";
    ASSERT_EQ(get_refusal(make_strict_rule()), "");
    run_script(fmt::format(
        "tc filter add dev edge ingress prio 1 protocol {} bpf bytecode '1,6 0 0 1'", protocol));
    EXPECT_EQ(list_rules().empty(), carries_ip);
    EXPECT_EQ(get_refusal(make_strict_rule()).empty(), !carries_ip);
    run_script("tc filter del dev edge ingress prio 1");
  }
}

TEST_F(XdpLimiterTest, BackEndKeepsNoRuleWhenItBecomesUnavailable) {
  config_.uses_tc_ingress = true;
  config_.links.erase({"other"});
  SimulatedLoop loop;
  XdpDataPlane data_plane(loop, config_);
  bool is_available = false;
  data_plane.start([&](const Result<>& state) { is_available = state.has_value(); });
  loop.run_for(10ms);
  data_plane.set_rule(make_strict_rule(), [](const Result<>& result) { EXPECT_TRUE(result); });
  loop.run_for(10ms);
  ASSERT_EQ(count_delivered(), 5);
  run_script("tc filter add dev edge ingress prio 1 bpf bytecode '1,6 0 0 0'");
  for (int count = 0; count < 2 && is_available; ++count) {
    data_plane.list_rules([](const std::vector<Rule>&) {});
    loop.run_for(10ms);
  }
  EXPECT_FALSE(is_available);
  EXPECT_EQ(count_delivered(), 20);
}

}  // namespace
}  // namespace bifrost
