// Sending a packet costs more than limiting it. The senders therefore alternate between a control
// interface, one with a single rule and one with many, each in a namespace of its own. A back end's
// cost is the median difference from the control, which excludes any NIC driver's.
#include "bench/data_plane.h"

#include <bpf/libbpf.h>
#include <net/if.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <random>

#include "bench/data_plane_traffic.h"
#include "common/protocol_limits.h"
#include "dataplane/nftables_data_plane.h"
#include "dataplane/xdp_data_plane.h"
#include "rpc/asio_loop.h"

namespace bifrost::bench {
namespace {

constexpr PacketRate kGeneralRate{100};
constexpr int kNftablesRuleCount = 200;
constexpr size_t kMaxParallelCpuCount = 4;
constexpr Duration kNftablesSetFillTime = 4s;  // Longer than a SYN stays in a set.

struct DataPlaneOptions {
  bool is_ipv6 = false;
  int rule_count = 0;
  int prefix_length_count = 1;
  size_t core_count = 1;
  int run_count = 3;
  size_t table_bytes = XdpConfig().retransmission_table_bytes;
  double duration_s = 2;
  std::string previous_program;
  std::vector<std::string> cases = {"nftables_plain", "nftables_classes", "tc_plain",
                                    "tc_classes",     "xdp_plain",        "xdp_classes"};
  std::vector<std::string> traffic = {"single", "spread", "unmatched", "passed", "passed_parallel"};
  std::vector<std::string> paths = {"veth", "loop"};
};

struct DataPlaneCase {
  std::string name;
  bool is_nftables() const { return name.starts_with("nftables"); }
  bool is_xdp() const { return name.starts_with("xdp"); }
  bool has_classes() const { return name.ends_with("classes"); }
};

std::vector<Rule> build_rules(const DataPlaneOptions& options, int rule_count, bool has_classes) {
  std::mt19937 random;
  std::vector<Rule> rules;
  for (int index = 0; index < rule_count; ++index) {
    const IpAddress address = get_destination(options.is_ipv6, index);
    const TrafficFilter filter{
        make_prefix(address, address.get_bit_count() - index % options.prefix_length_count),
        wire::VECTOR_TCP_SYN};
    Rule& rule = rules.emplace_back(
        Rule{{{"edge"}, wire::DIRECTION_IN, filter}, kGeneralRate * (1.0 / rule_count)});
    if (!has_classes) continue;
    // A retransmission's allowance is ample, so that every false one shows as a passed packet.
    rule.classes = {kMaxRuleRate, rule.rate};
    for (size_t count = 0; count < kMaxVerifiedSourceCount; ++count) {
      IpAddress source = address;
      store_big_u32(&source.bytes[options.is_ipv6 ? 2 : 0], count << 20 | random() >> 12);
      rule.classes->verified_sources.push_back(get_source_network(source));
    }
  }
  return rules;
}

Result<NetworkNamespace> create_edge_namespace() {
  BIFROST_ASSIGN(NetworkNamespace network, NetworkNamespace::create());
  BIFROST_TRY(network.add_veth("edge", network, "edge-peer"));
  BIFROST_TRY(network.run_script(fmt::format("ethtool -L edge rx {0}; ethtool -L edge-peer tx {0}",
                                             libbpf_num_possible_cpus())));
  return network;
}

// A back end in a namespace of its own. Each function waits for the end of its operations.
class LimitedRouter {
 public:
  Result<> start(const DataPlaneCase& test_case, const DataPlaneOptions& options, int rule_count) {
    rules_ = build_rules(options, rule_count, test_case.has_classes());
    BIFROST_ASSIGN(network_, create_edge_namespace());
    BIFROST_ASSIGN(file_system_, BpfFileSystem::create());
    const NetworkNamespace::Scope scope(network_);
    loop_.emplace();
    if (test_case.is_nftables()) {
      const NftablesConfig config{.interfaces = {{{"edge"}, "edge"}},
                                  .max_tracked_syns = 10'000'000};
      data_plane_ =
          std::make_unique<NftablesDataPlane>(*loop_, config, create_libnftables_runner());
    } else {
      data_plane_ = std::make_unique<XdpDataPlane>(
          *loop_, XdpConfig{.links = {{{"edge"}, {"edge"}}},
                            .uses_tc_ingress = !test_case.is_xdp(),
                            .pin_directory = file_system_.get_path(),
                            .retransmission_table_bytes = options.table_bytes,
                            .max_rules = rules_.size()});
    }
    data_plane_->start([this](const Result<>& result) { finish_operation(result); });
    BIFROST_TRY(wait_for_result());
    return count_drops().map([](uint64_t) {});
  }

  // Installs or renews all rules, and returns the time for each in µs.
  Result<double> set_rules() {
    const NetworkNamespace::Scope scope(network_);
    const TimePoint start_time = SystemClock().now();
    size_t pending_count = rules_.size();
    for (Rule& rule : rules_) {
      rule.expiry = start_time + 110s;
      data_plane_->set_rule(rule, [&](const Result<>& result) {
        if (--pending_count == 0 || !result) finish_operation(result);
      });
    }
    BIFROST_TRY(wait_for_result());
    return 1e6 * to_seconds(SystemClock().now() - start_time) / rules_.size();
  }

  Result<> set_first_rate(PacketRate rate) {
    const NetworkNamespace::Scope scope(network_);
    Rule rule = rules_.front();
    rule.rate = rate;
    data_plane_->set_rule(rule, [this](const Result<>& result) { finish_operation(result); });
    return wait_for_result();
  }

  Result<uint64_t> count_drops() {
    const NetworkNamespace::Scope scope(network_);
    uint64_t drop_count = 0;
    data_plane_->list_rules([&](const std::vector<Rule>& rules) {
      for (const Rule& rule : rules) drop_count += rule.dropped_packet_count.value_or(0);
      finish_operation(rules.size() == rules_.size() || rules_.front().expiry == TimePoint()
                           ? Result<>()
                           : make_input_error("only {} rules are listed", rules.size()));
    });
    BIFROST_TRY(wait_for_result());
    return drop_count;
  }

  const NetworkNamespace& get_network() const { return network_; }
  int get_rule_count() const { return static_cast<int>(rules_.size()); }

 private:
  void finish_operation(const Result<>& result) {
    result_ = result;
    loop_->stop();
  }

  Result<> wait_for_result() {
    loop_->run();
    return result_;
  }

  NetworkNamespace network_;
  BpfFileSystem file_system_;
  std::optional<AsioLoop> loop_;  // Its background thread must start in the namespace.
  std::unique_ptr<DataPlane> data_plane_;
  std::vector<Rule> rules_;
  Result<> result_;
};

// For XDP, veth copies each frame, which a NIC's driver does not. The control must do the same.
Result<> attach_bare_program(const NetworkNamespace& network, xdp_action action) {
  const NetworkNamespace::Scope scope(network);
  const std::array<bpf_insn, 2> instructions = {
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = action}, {.code = BPF_JMP | BPF_EXIT}}};
  BpfOptions<bpf_prog_load_opts> options;  // A tail call needs the limiter's properties.
  options.expected_attach_type = BPF_XDP;
  options.prog_flags = BPF_F_XDP_HAS_FRAGS;
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, "bare", "MIT", instructions.data(),
                                             instructions.size(), &options));
  if (program && bpf_xdp_attach(if_nametoindex("edge"), program.get(), 0, nullptr) == 0) return {};
  return make_system_error("attach", "an XDP program");
}

void append_value(Report& list, double value) {
  list.push_back(round_for_report(value));
}

// Appends one value to each of the lists in `report`. The first router has one rule.
Result<> measure_traffic(const DataPlaneCase& test_case, SynPath path, const std::string& traffic,
                         const DataPlaneOptions& options, std::span<LimitedRouter, 2> routers,
                         Report& report) {
  const bool is_flood = traffic == "single" || traffic == "spread";
  BIFROST_ASSIGN(const NetworkNamespace control, create_edge_namespace());
  if (test_case.is_xdp()) BIFROST_TRY(attach_bare_program(control, is_flood ? XDP_DROP : XDP_PASS));
  SynStream stream{&control, options.is_ipv6};
  if (traffic == "unmatched") {
    stream.first_destination_index = routers[1].get_rule_count();
    stream.destination_count = kDestinationCount - stream.first_destination_index;
  }
  stream.is_for_another_host = is_flood || !test_case.is_nftables();
  std::vector<SynStream> streams = {stream};
  stream.is_for_another_host = !test_case.is_nftables();
  for (LimitedRouter& router : routers) {
    BIFROST_TRY(router.set_rules());
    if (traffic.starts_with("passed")) BIFROST_TRY(router.set_first_rate(kMaxRuleRate));
    stream.network = &router.get_network();
    if (traffic == "spread") stream.destination_count = router.get_rule_count();
    streams.push_back(stream);
  }
  std::vector<int> cpus = list_thread_cpus();
  cpus.resize(std::min(cpus.size(),
                       traffic == "passed_parallel" ? kMaxParallelCpuCount : options.core_count));

  // Takes the initial bursts.
  for (size_t count = 0; is_flood && std::cmp_less(count, 20 * stream.destination_count);
       count += get_turn_size(path)) {
    BIFROST_TRY(send_turns(path, streams, cpus, 0s));
  }
  if (test_case.is_nftables() && test_case.has_classes()) {
    BIFROST_TRY(send_turns(path, streams, cpus, kNftablesSetFillTime));
  }
  std::array<uint64_t, 2> initial_counts{};
  for (size_t index = 0; index < routers.size(); ++index) {
    BIFROST_ASSIGN(initial_counts[index], routers[index].count_drops());
  }
  BIFROST_ASSIGN(const TurnTimes times,
                 send_turns(path, streams, cpus, from_seconds(options.duration_s)));
  const double sent_count = times[0].size() * get_turn_size(path);
  std::array<double, 2> costs_ns{};
  for (size_t index = 0; index < routers.size(); ++index) {
    BIFROST_ASSIGN(const uint64_t final_count, routers[index].count_drops());
    const double drop_count = final_count - initial_counts[index];
    if (is_flood ? drop_count < 0.98 * sent_count : drop_count > 0) {
      return make_input_error("{} dropped {} of {} packets of the traffic \"{}\"", test_case.name,
                              drop_count, sent_count, traffic);
    }
    std::vector<double> differences(times[0].size());
    std::ranges::transform(times[1 + index], times[0], differences.begin(), std::minus());
    costs_ns[index] = get_median(differences);
  }
  fmt::print(stderr, "{}, {}, {}: {:.1f} ns with 1 rule, {:.1f} ns with {}; control {:.0f} ns\n",
             test_case.name, path == SynPath::kVeth ? "veth" : "loop", traffic, costs_ns[0],
             costs_ns[1], routers[1].get_rule_count(), get_median(times[0]));
  report["cpu_count"] = cpus.size();
  append_value(report["one_rule_ns"], costs_ns[0]);
  append_value(report["many_rules_ns"], costs_ns[1]);
  append_value(report["ratio"], costs_ns[1] / costs_ns[0]);
  append_value(report[test_case.is_xdp() ? "bare_xdp_ns" : "control_ns"], get_median(times[0]));
  return {};
}

Result<> measure_case(const DataPlaneCase& test_case, const DataPlaneOptions& options,
                      Report& report) {
  const int default_rule_count = test_case.is_nftables() || test_case.has_classes()
                                     ? kNftablesRuleCount
                                     : static_cast<int>(kMaxXdpRuleCount);
  const int rule_count = options.rule_count > 0 ? options.rule_count : default_rule_count;
  std::array<LimitedRouter, 2> routers;
  BIFROST_TRY(routers[0].start(test_case, options, 1));
  BIFROST_TRY(routers[1].start(test_case, options, rule_count));
  report["rule_count"] = rule_count;
  for (const char* key : {"install_us_per_rule", "renew_us_per_rule"}) {
    BIFROST_ASSIGN(const double time_us, routers[1].set_rules());
    append_value(report[key], time_us);
  }
  const TimePoint start_time = SystemClock().now();
  BIFROST_TRY(routers[1].count_drops());
  append_value(report["list_ms"], 1e3 * to_seconds(SystemClock().now() - start_time));
  for (const std::string& traffic : options.traffic) {
    if (test_case.has_classes() && traffic != "single" && traffic != "spread") continue;
    for (const std::string& name : options.paths) {
      const SynPath path = name == "veth" ? SynPath::kVeth : SynPath::kLoop;
      if (path == SynPath::kLoop && !test_case.is_xdp()) continue;
      BIFROST_TRY(
          measure_traffic(test_case, path, traffic, options, routers, report[name][traffic]));
    }
  }
  return {};
}

// Returns the cost of one rule in ns, from the same benchmark of commit 3ceab89.
Result<double> measure_previous_release(const std::string& name, const DataPlaneOptions& options) {
  BIFROST_ASSIGN(const NetworkNamespace network, NetworkNamespace::create());
  BIFROST_ASSIGN(
      const std::string output,
      network.run_script(fmt::format(
          "taskset -c {} '{}' dataplane --json --runs 1 --cases {} --table-bytes {} {} 2>/dev/null",
          list_thread_cpus().front(), options.previous_program, name, options.table_bytes,
          options.is_ipv6 ? "--ipv6" : "")));
  const Report report = Report::parse(output, nullptr, false);
  const Report::json_pointer cost(fmt::format("/{}/ns_per_packet/0", name));
  if (report.contains(cost)) return report[cost].get<double>();
  return make_input_error("{} reported no ns_per_packet", options.previous_program);
}

// Returns the time in ns of one random read of `size` bytes that depends on the previous one.
Result<double> measure_memory_latency(size_t size, int page_advice) {
  constexpr int kReadCount = 1'000'000;
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return make_system_error("map", "the table");
  madvise(memory, size, page_advice);
  std::memset(memory, 0, size);
  const auto* words = static_cast<const volatile uint64_t*>(memory);
  const Duration time = measure_cpu_time([&] {
    uint64_t state = 1;
    for (int count = 0; count < kReadCount; ++count) {
      state = state * 6364136223846793005 + 1442695040888963407;
      state += words[(state >> 32) * (size / sizeof(uint64_t)) >> 32];
    }
  });
  munmap(memory, size);
  return static_cast<double>(time.count()) / kReadCount;
}

Result<Report> run_data_plane_benchmark(const DataPlaneOptions& options) {
  Report report;
  for (int run = 0; run < options.run_count; ++run) {
    for (const std::string& name : options.cases) {
      Report& case_report = report[name];
      BIFROST_TRY(measure_case({name}, options, case_report));
      const Report::json_pointer costs("/veth/single/one_rule_ns");
      if (options.previous_program.empty() || !case_report.contains(costs)) continue;
      BIFROST_ASSIGN(const double previous_ns, measure_previous_release(name, options));
      append_value(case_report["previous_one_rule_ns"], previous_ns);
      append_value(case_report["ratio_to_previous"],
                   case_report[costs].back().get<double>() / previous_ns);
    }
    for (const auto& [key, advice] :
         {std::pair("small_pages_ns", MADV_NOHUGEPAGE), {"huge_pages_ns", MADV_HUGEPAGE}}) {
      BIFROST_ASSIGN(const double latency_ns, measure_memory_latency(options.table_bytes, advice));
      append_value(report["table_read_roofline"][key], latency_ns);
    }
  }
  return report;
}

}  // namespace

void add_data_plane_benchmark(CLI::App& app) {
  const auto options = std::make_shared<DataPlaneOptions>();
  CLI::App& command =
      add_benchmark(app, "dataplane", "CPU time per packet of nftables and XDP (needs root)",
                    [options] { return run_data_plane_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  command.add_flag("--ipv6", options->is_ipv6, "Send IPv6 packets");
  command
      .add_option("--rules", options->rule_count,
                  "Rules to compare with one; 0 means 200, and the maximum for plain BPF rules")
      ->check(CLI::Range(size_t{0}, kMaxXdpRuleCount));
  command
      .add_option("--prefix-lengths", options->prefix_length_count,
                  "Distinct prefix lengths of the rules")
      ->check(CLI::Range(1, 9));
  command.add_option("--cores", options->core_count, "Cores that receive at once")
      ->check(CLI::Range(1, 64));
  command.add_option("--table-bytes", options->table_bytes, "Size of XDP's retransmission table")
      ->check(CLI::Range(size_t{1} << 16, size_t{16} << 30));
  command.add_option("--runs", options->run_count, "Runs of each case")->check(CLI::Range(1, 20));
  command.add_option("--duration-s", options->duration_s, "Duration of each kind of traffic")
      ->check(CLI::Range(0.1, 30.0));
  command.add_option("--cases", options->cases, "Cases to run")
      ->check(CLI::IsMember(options->cases));
  command
      .add_option("--traffic", options->traffic,
                  "A flood of one rule or of all, packets for no rule, or packets that one rule "
                  "passes, on --cores or on up to 4")
      ->check(CLI::IsMember(options->traffic));
  command
      .add_option("--paths", options->paths,
                  "Through a veth pair, or for XDP also straight into the program, back to back")
      ->check(CLI::IsMember(options->paths));
  command
      .add_option("--previous-program", options->previous_program,
                  "The bifrost-bench of commit 3ceab89, to run after each case")
      ->check(CLI::ExistingFile);
}

}  // namespace bifrost::bench
