// Runs frames through the loaded BPF programs with BPF_PROG_TEST_RUN.
#include <bpf/bpf.h>
#include <linux/pkt_cls.h>

#include <random>
#include <thread>

#include "dataplane/xdp_rule_table.h"
#include "packet/frame_format.h"
#include "tests/unit/dataplane/xdp_fixture.h"

namespace bifrost {
namespace {

constexpr uint32_t kLoopbackIndex = 1;  // A test run's packets arrive there.
constexpr int kMinBurstSize = 5;

class XdpProgramTest : public XdpFixture {
 protected:
  void SetUp() override {
    XdpFixture::SetUp();
    if (IsSkipped()) return;
    ASSERT_TRUE(lock_pin_directory(config_.pin_directory));
    auto program = XdpProgram::load(config_, kXdpMaxSlotCount, 4);
    ASSERT_TRUE(program) << program.error().message;
    program_ = std::move(*program);
    table_.emplace(*program_);
  }

  void set_rule(const Rule& rule) {
    ASSERT_TRUE(validate_xdp_rule(rule));
    ASSERT_TRUE(table_->set_rule(rule, *table_->choose_slot(rule.match), kLoopbackIndex, 0));
  }

  // Returns whether the last of `repeat_count` copies passed.
  bool run_frame(const std::string& frame, int repeat_count = 1,
                 BpfHook hook = BpfHook::kXdp) const {
    BpfOptions<bpf_test_run_opts> options;
    options.data_in = frame.data();
    options.data_size_in = frame.size();
    options.repeat = 1;  // The kernel waits for a grace period around a run with more.
    const int descriptor = program_->get_program_descriptor(hook);
    for (int index = 0; index < repeat_count; ++index) {
      EXPECT_EQ(bpf_prog_test_run_opts(descriptor, &options), 0);
    }
    return options.retval != (hook == BpfHook::kXdp ? uint32_t{XDP_DROP} : TC_ACT_SHOT);
  }

  // Sends SYNs with the sequence numbers from 0 to `count` - 1.
  int count_passed_syns(PacketSpec spec, int count) const {
    int passed_count = 0;
    for (spec.tcp_sequence = 0; std::cmp_less(spec.tcp_sequence, count); ++spec.tcp_sequence) {
      passed_count += run_frame(build_frame(spec)) ? 1 : 0;
    }
    return passed_count;
  }

  uint64_t get_drop_count(const Rule& rule) const {
    return *program_->read_drop_count(table_->get_entries().at(rule.match).slot);
  }

  std::unique_ptr<XdpProgram> program_;
  std::optional<XdpRuleTable> table_;
};

// Builds frames that match a filter or miss it narrowly, in every encapsulation.
class FrameMutator {
 public:
  std::string build_variant(const TrafficFilter& filter) {
    std::string frame = build_frame(choose_spec(filter));
    const bool is_ipv6 = filter.destination.address.is_ipv6;
    if (is_ipv6) {
      for (int count = choose({0, 0, 0, 1, 2, 30}); count > 0; --count) add_extension_header(frame);
    } else if (is_drawn(4)) {
      frame.insert(34, 8, '\1');
      frame[14] = 0x47;
      add_to_field(frame, 16, 8);
    }
    if (is_drawn(8)) frame[14 + random_() % (frame.size() - 14)] = static_cast<char>(random_());
    if (is_drawn(8)) {  // The upper layer ends inside its header.
      store_big_u16(get_field(frame, is_ipv6 ? 18 : 16), (is_ipv6 ? 0 : 20) + 1 + random_() % 18);
    }
    using namespace std::string_literals;
    const std::string pppoe = "\x88\x64\x11\0\0\1\0\x30\0"s + (is_ipv6 ? '\x57' : '\x21');
    const std::string encapsulation = choose({""s, ""s, "\x88\x47\0\1\0\x40\0\2\1\x40"s, pppoe});
    if (!encapsulation.empty()) frame.replace(12, 2, encapsulation);
    for (int count = choose({0, 0, 1, 2, 5}); count > 0; --count) {
      frame.insert(12, choose({"\x81\0\0\7"s, "\x88\xa8\0\7"s}));
    }
    return frame;
  }

 private:
  bool is_drawn(int inverse_probability) { return random_() % inverse_probability == 0; }
  template <typename Value>
  Value choose(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }
  int choose_near(int value) { return value + (is_drawn(8) ? choose({-1, 1}) : 0); }

  static uint8_t* get_field(std::string& frame, size_t offset) {
    return reinterpret_cast<uint8_t*>(&frame[offset]);
  }
  static void add_to_field(std::string& frame, size_t offset, int increment) {
    store_big_u16(get_field(frame, offset), load_big_u16(get_field(frame, offset)) + increment);
  }

  void add_extension_header(std::string& frame) {
    const uint8_t type = frame_format::kExtensionHeaders[random_() % 4];
    std::string header(type == frame_format::kHeaderFragment ? 8 : choose({8, 16}), '\0');
    header[0] = std::exchange(frame[20], static_cast<char>(type));
    header[1] = static_cast<char>(header.size() / 8 - 1);
    frame.insert(54, header);
    add_to_field(frame, 18, static_cast<int>(header.size()));
  }

  IpAddress choose_address(const Prefix& prefix) {
    IpAddress address = prefix.address;
    const int bit = std::min(prefix.length + choose({-1, 0, 1, 2}), address.get_bit_count() - 1);
    if (is_drawn(3)) address.bytes[bit / 8] ^= 0x80 >> bit % 8;
    return address;
  }

  PacketSpec choose_spec(const TrafficFilter& filter) {
    const HeaderPattern& pattern = filter.pattern;
    PacketSpec spec{.destination = choose_address(filter.destination)};
    const auto& sources = pattern.sources.empty() ? pattern.excluded_sources : pattern.sources;
    spec.source =
        choose_address(sources.empty() ? filter.destination : sources[random_() % sources.size()]);
    apply_vector(
        is_drawn(6) ? static_cast<Vector>(random_() % wire::Vector_ARRAYSIZE) : filter.vector,
        spec);
    spec.protocol = pattern.protocol && !is_drawn(6) ? *pattern.protocol : spec.protocol;
    spec.source_port = choose_near(filter.source_port.value_or(spec.source_port));
    spec.destination_port = choose_near(filter.destination_port.value_or(80));
    spec.tcp_flags = choose_near(pattern.tcp_flags.value_or(spec.tcp_flags));
    spec.tcp_window = choose_near(pattern.tcp_window.value_or(512));
    spec.ttl = choose_near(pattern.ttls ? choose({pattern.ttls->min, pattern.ttls->max}) : 64);
    const FieldRange lengths = pattern.upper_layer_lengths.value_or(FieldRange{20, 60});
    const int length = filter.upper_layer_length.value_or(choose({lengths.min, lengths.max}));
    spec.payload_size =
        std::clamp(choose_near(length) - (spec.protocol == kProtocolTcp ? 20 : 8), 0, 1400);
    spec.has_more_fragments |= is_drawn(10);
    if (is_drawn(10)) spec.fragment_offset = 1;
    return spec;
  }

  std::minstd_rand random_{*rc::gen::arbitrary<uint32_t>()};
};

TEST_F(XdpProgramTest, PortGetsTheRulesOfItsMaster) {
  constexpr uint32_t kMasterIndex = 77;
  ASSERT_TRUE(table_->set_rule(make_strict_rule(), 0, kMasterIndex, 0));
  EXPECT_EQ(count_passed_syns(make_syn(), 20), 20);
  ASSERT_TRUE(program_->set_port_masters({{kLoopbackIndex, kMasterIndex}}));
  EXPECT_EQ(count_passed_syns(make_syn(), 20), kMinBurstSize);
  ASSERT_TRUE(program_->set_port_masters({{kLoopbackIndex + 1, kMasterIndex}}));
  EXPECT_EQ(count_passed_syns(make_syn(), 20), 20);
}

TEST_F(XdpProgramTest, LimitsExactlyThePacketsThatAProbeCounts) {
  std::array<int, 2> outcome_counts{};
  EXPECT_TRUE(rc::check([&] {
    Rule rule = generate_rule(get_time() + 100s);
    rule.rate = kMinRuleRate;
    rule.classes.reset();
    TrafficFilter& filter = rule.match.filter;
    if (filter.upper_layer_length) *filter.upper_layer_length %= 100;
    if (filter.pattern.tcp_flags && *rc::gen::arbitrary<bool>()) {
      filter.pattern.tcp_flags = get_vector_definition(filter.vector, false).tcp_flags_value | 0x40;
    }
    if (!table_->get_entries().empty()) {
      table_->remove_rule(RuleMatch(table_->get_entries().begin()->first));
    }
    set_rule(rule);
    const BpfHook hook = rule.match.direction == wire::DIRECTION_OUT
                             ? BpfHook::kTcEgress
                             : *rc::gen::element(BpfHook::kXdp, BpfHook::kTcIngress);
    FrameMutator mutator;
    for (int index = 0; index < 300; ++index) {
      const std::string frame = mutator.build_variant(filter);
      const auto packet = parse_packet(to_byte_span(frame), LinkType::kEthernet);
      // The probe cannot tell what such a frame holds.
      if (!packet && (packet.error() == SkipReason::kMerged ||
                      packet.error() == SkipReason::kUnsupportedLinkType)) {
        continue;
      }
      const bool is_match = packet && filter.matches_with_ttl(packet->input, packet->ttl);
      ++outcome_counts[is_match ? 1 : 0];
      if (run_frame(frame, kMinBurstSize + 1, hook) != is_match) continue;
      RC_FAIL(fmt::format("{} {} {:02x}", filter, is_match ? "passed" : "dropped",
                          fmt::join(to_byte_span(frame), "")));
    }
  }));
  EXPECT_GT(std::ranges::min(outcome_counts), 1000);
}

TEST_F(XdpProgramTest, FirstRetransmissionPassesBothRulesOfALink) {
  for (const char* destination : {"198.18.0.1", "198.18.0.0/24"}) {
    Rule rule = make_strict_rule(destination);
    rule.classes = {.retransmitted_rate = {100'000}};
    set_rule(rule);
  }
  EXPECT_EQ(count_passed_syns(make_syn(), 100), kMinBurstSize);
  std::this_thread::sleep_for(650ms);
  EXPECT_EQ(count_passed_syns(make_syn(), 100), 100);
}

TEST_F(XdpProgramTest, BitRateLimitsByPacketSize) {
  Rule rule = make_strict_rule();
  rule.rate = kMaxRuleRate;
  rule.bit_rate = {8e6};
  set_rule(rule);
  for (const int packet_size : {100, 1400}) {
    PacketSpec packet = make_syn();
    packet.payload_size = packet_size - 40;
    count_passed_syns(packet, 1000);  // Takes the burst.
    const TimePoint start = get_time();
    double passed_bytes = 0;
    while (get_time() < start + 300ms) passed_bytes += packet_size * count_passed_syns(packet, 100);
    EXPECT_NEAR(passed_bytes / to_seconds(get_time() - start), 1e6, 2.5e5) << packet_size;
  }
}

TEST_F(XdpProgramTest, CountOnlyRuleDropsNothingBesideAnEnforcingOne) {
  Rule counting = make_strict_rule();
  counting.match.is_count_only = true;
  set_rule(counting);
  EXPECT_EQ(count_passed_syns(make_syn(), 100), 100);
  EXPECT_EQ(get_drop_count(counting), 100 - kMinBurstSize);
  set_rule(make_strict_rule("198.18.0.0/24"));
  EXPECT_EQ(count_passed_syns(make_syn(), 100), kMinBurstSize);
}

TEST_F(XdpProgramTest, PacketMustPassEveryRuleThatContainsItsDestination) {
  const std::vector<std::string> prefixes = {"198.18.0.0/16", "198.18.0.0/24", "198.18.0.1",
                                             "198.18.1.0/24", "198.18.1.1",    "198.19.0.1"};
  EXPECT_TRUE(rc::check([&] {
    Rule rule = make_strict_rule(*rc::gen::elementOf(prefixes));
    if (*rc::gen::arbitrary<bool>()) rule.match.filter.destination_port = *rc::gen::element(80, 81);
    if (*rc::gen::arbitrary<bool>()) rule.rate = kMaxRuleRate;
    if (table_->get_entries().contains(rule.match)) {
      table_->remove_rule(rule.match);
    } else {
      set_rule(rule);
    }
    for (const char* host :
         {"198.18.0.1", "198.18.0.2", "198.18.1.1", "198.18.2.1", "198.19.0.1"}) {
      const PacketSpec spec = make_syn("192.0.2.1", host);
      const bool is_limited = std::ranges::any_of(table_->get_entries(), [&](const auto& entry) {
        return entry.second.rule.rate == kMinRuleRate &&
               entry.first.filter.matches(build_digest_input(spec));
      });
      RC_ASSERT(run_frame(build_frame(spec), kMinBurstSize + 1) != is_limited);
    }
  }));
}

TEST_F(XdpProgramTest, EachOfTheMostRulesLimitsOnlyItsPrefix) {
  // The prefixes have 33 lengths, and many share a chain.
  const auto get_prefix = [](size_t index) {
    IpAddress address = *parse_address("2001:db8::");
    store_big_u32(&address.bytes[4], index);
    return make_prefix(address, 128 - 2 * static_cast<int>(index % 33));
  };
  const auto is_limited = [&](size_t index) {
    const IpAddress address = get_prefix(index).address;
    return !run_frame(build_frame({address, address}), kMinBurstSize + 1);
  };
  Rule rule = make_strict_rule();
  for (size_t index = 0; index < kMaxXdpRuleCount; ++index) {
    rule.match.filter.destination = get_prefix(index);
    set_rule(rule);
  }
  for (size_t index = 0; index < 2 * kMaxXdpRuleCount; ++index)
    ASSERT_EQ(is_limited(index), index < kMaxXdpRuleCount) << index;
  for (size_t index = 0; index < kMaxXdpRuleCount; index += 3) {
    rule.match.filter.destination = get_prefix(index);
    ASSERT_EQ(get_drop_count(rule), 1);
    table_->remove_rule(rule.match);
  }
  for (size_t index = 0; index < kMaxXdpRuleCount; ++index)
    ASSERT_EQ(is_limited(index), index % 3 != 0) << index;
}

TEST_F(XdpProgramTest, PacketReachesTheLastOfTheMostRulesOfOneDestination) {
  Rule rule = make_strict_rule();
  set_rule(rule);
  for (uint16_t port = 1; port < kMaxXdpRuleCount; ++port) {
    rule.match.filter.destination_port = 1000 + port;
    set_rule(rule);
  }
  EXPECT_EQ(count_passed_syns(make_syn(), 20), kMinBurstSize);
}

TEST_F(XdpProgramTest, ChangesOfOtherRulesLeakNoPacket) {
  Rule kept = make_strict_rule("198.18.0.0/16");
  set_rule(kept);
  const std::string frame = build_frame(make_syn());
  run_frame(frame, kMinBurstSize);
  std::atomic<int> passed_count = 0;
  std::jthread flood([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) passed_count += run_frame(frame) ? 1 : 0;
  });
  std::minstd_rand random;
  for (const TimePoint end_time = get_time() + 500ms; get_time() < end_time;) {
    Rule other = kept;
    other.rate = kMaxRuleRate;
    other.match.filter.destination = make_prefix(make_syn().destination, 14 + random() % 6);
    other.match.filter.vector = random() % 2 == 0 ? wire::VECTOR_UDP : wire::VECTOR_ANY;
    table_->get_entries().contains(other.match) ? table_->remove_rule(other.match)
                                                : set_rule(other);
    std::this_thread::sleep_for(1ms);  // A slot is reused after 10,000 changes.
  }
  flood = {};
  EXPECT_EQ(passed_count, 0);
  EXPECT_GT(get_drop_count(kept), 0);
}

TEST_F(XdpProgramTest, SourceKeyedRuleAppliesBesideTheDestinationsRules) {
  for (const auto& [source, other_source, destination] :
       {std::array{"192.0.2.1", "192.0.3.1", "198.18.0.1"},
        {"2001:db8:1::1", "2001:db8:2::1", "2001:db8::1"}}) {
    Rule wide = make_strict_rule(destination);
    wide.match.filter.vector = wire::VECTOR_UDP;
    wide.rate = kMaxRuleRate;
    set_rule(wide);
    Rule rule = make_strict_rule();
    rule.match.filter = make_source_filter(get_source_network(*parse_address(source)), 80);
    set_rule(rule);
    PacketSpec request = make_syn(source, destination);
    request.protocol = kProtocolUdp;
    request.destination_port = 80;
    EXPECT_EQ(count_passed_syns(request, 20), kMinBurstSize);
    std::swap(request.source, request.destination);
    EXPECT_EQ(count_passed_syns(request, 20), 20);
    request.source = *parse_address(other_source);
    EXPECT_EQ(count_passed_syns(request, 20), 20);
  }
}

// At this rate, each core takes its tokens in batches.
TEST_F(XdpProgramTest, BatchesOfSeveralCoresKeepAHighRate) {
  constexpr double kRatePps = 20'000;
  Rule rule = make_strict_rule();
  rule.rate = {kRatePps};
  set_rule(rule);
  const std::string frame = build_frame(make_syn());
  std::atomic<int> passed_count = 0;
  const TimePoint start_time = get_time();
  const auto send_until_dropped = [&] {
    while (run_frame(frame) && get_time() < start_time + 10s) ++passed_count;
  };
  for (int round = 0; round < 20; ++round, std::this_thread::sleep_for(20ms)) {
    const std::array threads = {std::jthread(send_until_dropped), std::jthread(send_until_dropped)};
  }
  EXPECT_GT(passed_count, kRatePps * 0.35);
  EXPECT_LE(passed_count, kRatePps * (to_seconds(get_time() - start_time) + 0.05));
}

TEST_F(XdpProgramTest, VerifiedClientMayConnectInParallel) {
  Rule rule = make_strict_rule();
  rule.classes = {{}, {4}, {*parse_prefix("203.0.113.0/24")}};
  set_rule(rule);
  EXPECT_EQ(count_passed_syns(make_syn(), 100), kMinBurstSize);
  EXPECT_EQ(count_passed_syns(make_syn("203.0.113.7"), 40), 40);
  EXPECT_LT(count_passed_syns(make_syn("203.0.113.7"), 100), 50);
}

TEST_F(XdpProgramTest, PathMtuErrorsHaveALimitOfTheirOwn) {
  for (const bool is_ipv6 : {false, true}) {
    const std::string destination = is_ipv6 ? "2001:db8::1" : "198.18.0.1";
    Rule rule = make_strict_rule(destination);
    rule.match.filter.vector = wire::VECTOR_ICMP;
    set_rule(rule);
    PacketSpec echo = make_syn(destination, destination);
    apply_vector(wire::VECTOR_ICMP, echo);
    PacketSpec error = echo;
    error.icmp_type_and_code = is_ipv6 ? 0x0200 : 0x0304;
    EXPECT_EQ(count_passed_syns(error, 2), 2);
    EXPECT_EQ(count_passed_syns(echo, 100), kMinBurstSize);
    EXPECT_EQ(count_passed_syns(error, 100), kMinBurstSize - 2);
  }
}

TEST_F(XdpProgramTest, OutboundRuleSparesTheRoutersNeighborDiscovery) {
  Rule rule = make_strict_rule("2001:db8::1");
  rule.match.filter.vector = wire::VECTOR_ICMP;
  set_rule(rule);
  rule.match.direction = wire::DIRECTION_OUT;
  set_rule(rule);
  PacketSpec advertisement = make_syn("2001:db8::1", "2001:db8::1");
  apply_vector(wire::VECTOR_ICMP, advertisement);
  advertisement.icmp_type_and_code = 136 << 8;
  advertisement.ttl = 254;
  EXPECT_FALSE(run_frame(build_frame(advertisement), 100, BpfHook::kTcEgress));
  advertisement.ttl = 255;
  EXPECT_TRUE(run_frame(build_frame(advertisement), 100, BpfHook::kTcEgress));
  EXPECT_FALSE(run_frame(build_frame(advertisement), 100));
}

TEST_F(XdpProgramTest, SignatureDropsTakeNoTokenFromAPlainRule) {
  Rule signature = make_strict_rule("198.18.0.0/24");
  signature.match.filter.pattern.tcp_window = 0;
  Rule plain = make_strict_rule();
  plain.rate = {1000};
  set_rule(plain);
  set_rule(signature);
  PacketSpec decoy = make_syn();
  decoy.tcp_window = 0;
  EXPECT_EQ(count_passed_syns(decoy, 1000), kMinBurstSize);
  EXPECT_EQ(count_passed_syns(make_syn(), 40), 40);
  EXPECT_EQ(get_drop_count(signature), 1000 - kMinBurstSize);
  EXPECT_EQ(get_drop_count(plain), 0);
}

TEST_F(XdpProgramTest, CoresShareOneRateAndRenewalsAddNoBurst) {
  Rule rule = make_strict_rule();
  rule.rate = {200};
  set_rule(rule);
  std::atomic<int> passed_count = 0;
  std::atomic<int> sent_count = 0;
  const TimePoint start_time = get_time();
  {
    std::vector<std::jthread> threads(4);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&, frame = build_frame(make_syn())] {
        for (; get_time() < start_time + 1s; ++sent_count) passed_count += run_frame(frame) ? 1 : 0;
      });
    }
    for (int index = 0; index < 50; ++index, std::this_thread::sleep_for(10ms)) set_rule(rule);
  }
  EXPECT_GT(passed_count, 150);
  EXPECT_LE(passed_count, 200 * (to_seconds(get_time() - start_time) + 0.06) + 5);
  EXPECT_EQ(get_drop_count(rule), sent_count - passed_count);
}

TEST_F(XdpProgramTest, VerifiedSourcesHaveTheirOwnLimit) {
  for (const auto& [format, destination] :
       {std::pair("10.{}.{}.9", "198.18.0.1"), std::pair("2001:{}:{}::9", "2001:db8::1")}) {
    const auto get_source = [format = format](int index) {
      return fmt::format(fmt::runtime(format), index % 256, index / 256);
    };
    Rule rule = make_strict_rule(destination);
    set_rule(rule);
    run_frame(build_frame(make_syn(get_source(0), destination)), kMinBurstSize);
    // More lists than the table has sets, so that sets are reused.
    for (const int count : {4096, 1, 100, 0, 4095}) {
      rule.classes = {.verified_rate = kMaxRuleRate};
      for (int index = 0; index < count; ++index) {
        rule.classes->verified_sources.push_back(
            get_source_network(*parse_address(get_source(2 * index))));
      }
      set_rule(rule);
      for (int index = 0; index < 8192; ++index) {
        ASSERT_EQ(run_frame(build_frame(make_syn(get_source(index), destination))),
                  index % 2 == 0 && index / 2 < count);
      }
    }
    rule.classes->verified_rate = kMinRuleRate;
    set_rule(rule);
    EXPECT_EQ(count_passed_syns(make_syn(get_source(0), destination), 100), kMinBurstSize);
  }
}

TEST_F(XdpProgramTest, RetransmissionsPassWithinTheirWindow) {
  const std::array specs = {make_syn(), make_syn("2001:db8:1::1", "2001:db8::1")};
  for (const PacketSpec& spec : specs) {
    Rule rule = make_strict_rule(to_string(spec.destination));
    rule.classes = {.retransmitted_rate = kMaxRuleRate};
    set_rule(rule);
    EXPECT_EQ(count_passed_syns(spec, 200), kMinBurstSize);
    EXPECT_EQ(count_passed_syns(spec, 200), 0);
  }
  std::this_thread::sleep_for(700ms);
  for (const PacketSpec& spec : specs) {
    EXPECT_EQ(count_passed_syns(spec, 400), 200);
    EXPECT_EQ(count_passed_syns(spec, 100), 0);
    std::array<PacketSpec, 3> others = {spec, spec, spec};
    ++others[0].source_port;
    ++others[1].destination_port;
    ++others[2].source.bytes[spec.source.get_bytes().size() - 1];
    for (const PacketSpec& other : others) EXPECT_EQ(count_passed_syns(other, 200), 0);
  }
  std::this_thread::sleep_for(2500ms);
  EXPECT_EQ(count_passed_syns(specs[0], 200), 200);
  std::this_thread::sleep_for(900ms);
  EXPECT_EQ(count_passed_syns(specs[1], 200), 0);
}

// 18 s is 0.8 s beyond the period of an 8-bit timestamp.
TEST_F(XdpProgramTest, ReplayAfter18SecondsIsNoRetransmission) {
  Rule rule = make_strict_rule();
  rule.classes = {.retransmitted_rate = kMaxRuleRate};
  set_rule(rule);
  EXPECT_EQ(count_passed_syns(make_syn(), 200), kMinBurstSize);
  std::this_thread::sleep_for(18s);
  EXPECT_EQ(count_passed_syns(make_syn(), 200), 0);
}

TEST_F(XdpProgramTest, RetransmissionsSurviveOneSecondOfTheDesignRate) {
  Rule rule = make_strict_rule();
  rule.classes = {.retransmitted_rate = kMaxRuleRate};
  set_rule(rule);
  count_passed_syns(make_syn(), 200);
  // The load that 45 Mpps put on the default table.
  count_passed_syns(make_syn("192.0.2.2"), 45'000'000 * config_.retransmission_table_bytes /
                                               XdpConfig().retransmission_table_bytes);
  std::this_thread::sleep_for(600ms);
  EXPECT_GE(count_passed_syns(make_syn(), 200), 195);
}

TEST_F(XdpProgramTest, FullRetransmissionTableAdmitsNoNewSyns) {
  Rule rule = make_strict_rule();
  rule.classes = {.retransmitted_rate = kMaxRuleRate};
  set_rule(rule);
  const int entry_count = static_cast<int>(config_.retransmission_table_bytes / 4);
  count_passed_syns(make_syn(), entry_count);
  std::this_thread::sleep_for(600ms);
  // At most 15 / 2^24 per SYN, which makes 0.09 in all.
  EXPECT_LE(count_passed_syns(make_syn("192.0.2.2"), 100'000), 4);
}

TEST_F(XdpProgramTest, LimitsLargestPacketOfExtensionHeaders) {
  constexpr size_t kHeaderCount = 8000;
  constexpr size_t kPayloadOffset = 54;
  set_rule(make_strict_rule("2001:db8::1"));
  std::string frame = build_frame(make_syn("2001:db8::2", "2001:db8::1"));
  for (size_t index = 0; index < kHeaderCount; ++index) {
    frame.insert(kPayloadOffset, 8, '\0');
    frame[kPayloadOffset] = std::exchange(frame[20], 60);
  }
  frame[18] = static_cast<char>((frame.size() - kPayloadOffset) >> 8);
  frame[19] = static_cast<char>(frame.size() - kPayloadOffset);
  EXPECT_FALSE(run_frame(frame, kMinBurstSize + 1));
}

}  // namespace
}  // namespace bifrost
