// Packet sockets send SYNs over veth pairs, whose receivers run on the sending core. The sender
// costs more than a limit, so each thread alternates between the limited pair and a control pair
// that discards every frame at once. The difference is the back end's cost, without any NIC
// driver's.
#include "bench/data_plane.h"

#include <bpf/libbpf.h>
#include <net/if.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "bench/clients/frames.h"
#include "common/protocol_limits.h"
#include "dataplane/nftables_data_plane.h"
#include "dataplane/xdp_data_plane.h"
#include "packet/packet_builder.h"
#include "rpc/asio_loop.h"
#include "tests/support/network_namespace.h"

namespace bifrost::bench {
namespace {

constexpr size_t kSendBatchSize = 256;
constexpr int kBatchesPerTurn = 32;
constexpr PacketRate kGeneralRate{100};

struct DataPlaneOptions {
  bool is_ipv6 = false;
  int rule_count = 1;
  int core_count = 1;
  int run_count = 3;
  size_t table_bytes = XdpConfig().retransmission_table_bytes;
  double duration_s = 6;  // Longer than a SYN stays in a table.
  std::vector<std::string> cases = {"nftables_plain", "nftables_classes", "tc_plain",
                                    "tc_classes",     "xdp_plain",        "xdp_classes"};
};

IpAddress get_destination(bool is_ipv6, int index) {
  IpAddress address = *parse_address(is_ipv6 ? "2001:db8::" : "198.18.0.0");
  store_big_u16(&address.bytes[address.get_bytes().size() - 2], index);
  return address;
}

std::vector<Rule> build_rules(const DataPlaneOptions& options, bool has_classes) {
  std::mt19937 random;
  std::vector<Rule> rules;
  for (int index = 0; index < options.rule_count; ++index) {
    const IpAddress destination = get_destination(options.is_ipv6, index);
    const TrafficFilter filter{{destination, destination.get_bit_count()}, wire::VECTOR_TCP_SYN};
    Rule& rule = rules.emplace_back(Rule{{{"edge"}, wire::DIRECTION_IN, filter},
                                         kGeneralRate * (1.0 / options.rule_count),
                                         SystemClock().now() + 110s});
    if (!has_classes) continue;
    // A retransmission's allowance is ample, so that every false one shows as a passed packet.
    rule.classes = {kMaxRuleRate, rule.rate};
    for (size_t count = 0; count < kMaxVerifiedSourceCount; ++count) {
      IpAddress source = destination;
      store_big_u32(&source.bytes[options.is_ipv6 ? 2 : 0], count << 20 | random() >> 12);
      rule.classes->verified_sources.push_back(get_source_network(source));
    }
  }
  return rules;
}

// Drives a back end to the end of each operation.
class BlockingDataPlane {
 public:
  BlockingDataPlane(const std::string& name, const BpfFileSystem& file_system,
                    const DataPlaneOptions& options) {
    if (name.starts_with("nftables")) {
      const NftablesConfig config{.interfaces = {{{"edge"}, "edge"}},
                                  .max_tracked_syns = 10'000'000};
      data_plane_ = std::make_unique<NftablesDataPlane>(loop_, config, create_libnftables_runner());
    } else {
      data_plane_ = std::make_unique<XdpDataPlane>(
          loop_, XdpConfig{.links = {{{"edge"}, {"edge"}}},
                           .uses_tc_ingress = name.starts_with("tc"),
                           .pin_directory = file_system.get_path(),
                           .retransmission_table_bytes = options.table_bytes,
                           .max_rules = kMaxXdpRuleCount});
    }
  }

  Result<> install_rules(const std::vector<Rule>& rules) {
    const auto on_done = [this](const Result<>& result) {
      result_ = result;
      loop_.stop();
    };
    data_plane_->start(on_done);
    BIFROST_TRY(wait_for_result());
    BIFROST_TRY(count_drops());
    for (const Rule& rule : rules) {
      data_plane_->set_rule(rule, on_done);
      BIFROST_TRY(wait_for_result());
    }
    return {};
  }

  Result<uint64_t> count_drops() {
    uint64_t drop_count = 0;
    data_plane_->list_rules([&](const std::vector<Rule>& rules) {
      for (const Rule& rule : rules) drop_count += rule.dropped_packet_count.value_or(0);
      loop_.stop();
    });
    BIFROST_TRY(wait_for_result());
    return drop_count;
  }

 private:
  Result<> wait_for_result() {
    loop_.run();
    return result_;
  }

  AsioLoop loop_;
  std::unique_ptr<DataPlane> data_plane_;
  Result<> result_;
};

struct SendingTimes {
  uint64_t frame_count = 0;  // To each pair.
  Duration limited_time{};
  Duration control_time{};
};

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Sends new SYNs from random sources, and returns the CPU time of the system calls.
Duration send_syns(const FileDescriptor& socket, const DataPlaneOptions& options, bool is_control,
                   std::mt19937_64& random) {
  IpAddress source = get_destination(options.is_ipv6, 0);
  const EditableFrame syn(build_frame({source, source}));
  std::vector<std::string> frames(kSendBatchSize);
  std::array<iovec, kSendBatchSize> vectors{};
  std::array<mmsghdr, kSendBatchSize> messages{};
  Duration cpu_time{};
  for (int batch = 0; batch < kBatchesPerTurn; ++batch) {
    for (size_t index = 0; index < kSendBatchSize; ++index) {
      EditableFrame frame = syn;
      store_big_u32(&source.bytes[options.is_ipv6 ? 2 : 0], random());
      frame.set_source(source);
      frame.set_destination(get_destination(options.is_ipv6, random() % options.rule_count));
      frame.randomize_syn(random());
      frames[index] = frame.finish_frame(0);
      if (is_control) ++frames[index][5];  // The kernel discards a frame for another host.
      vectors[index] = {frames[index].data(), frames[index].size()};
      messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
    }
    const Duration start_time = get_thread_cpu_time();
    sendmmsg(socket.get(), messages.data(), kSendBatchSize, 0);
    cpu_time += get_thread_cpu_time() - start_time;
  }
  return cpu_time;
}

Result<SendingTimes> run_sender(const NetworkNamespace& network, const DataPlaneOptions& options) {
  BIFROST_ASSIGN(const FileDescriptor limited, network.open_packet_socket("edge-peer"));
  BIFROST_ASSIGN(const FileDescriptor control, network.open_packet_socket("control-peer"));
  std::mt19937_64 random(std::random_device{}());
  SendingTimes totals;
  const TimePoint end_time = SystemClock().now() + from_seconds(options.duration_s);
  for (; SystemClock().now() < end_time; totals.frame_count += kSendBatchSize * kBatchesPerTurn) {
    totals.limited_time += send_syns(limited, options, false, random);
    totals.control_time += send_syns(control, options, true, random);
  }
  return totals;
}

// For XDP, veth copies each frame, which a NIC's driver does not. The control pair must do the
// same.
Result<> attach_discarding_program(const char* interface) {
  const std::array<bpf_insn, 2> instructions = {
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = XDP_DROP}, {.code = BPF_JMP | BPF_EXIT}}};
  const FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, "discard", "MIT",
                                             instructions.data(), instructions.size(), nullptr));
  if (program && bpf_xdp_attach(if_nametoindex(interface), program.get(), 0, nullptr) == 0)
    return {};
  return make_system_error("attach", "an XDP program");
}

// Appends one value to each of the lists in `report`.
Result<> measure_case(const std::string& name, const DataPlaneOptions& options, Report& report) {
  BIFROST_ASSIGN(const NetworkNamespace network, NetworkNamespace::create());
  BIFROST_ASSIGN(const BpfFileSystem file_system, BpfFileSystem::create());
  const NetworkNamespace::Scope scope(network);
  for (const std::string interface : {"edge", "control"}) {
    BIFROST_TRY(network.add_veth(interface, network, interface + "-peer"));
    BIFROST_TRY(network.run_script(fmt::format("ethtool -L {0} rx {1}; ethtool -L {0}-peer tx {1}",
                                               interface, libbpf_num_possible_cpus())));
  }
  if (name.starts_with("xdp")) BIFROST_TRY(attach_discarding_program("control"));
  BlockingDataPlane data_plane(name, file_system, options);
  BIFROST_TRY(data_plane.install_rules(build_rules(options, name.ends_with("classes"))));

  std::vector<std::future<Result<SendingTimes>>> senders(options.core_count);
  for (auto& sender : senders) {
    sender = std::async(std::launch::async, [&] { return run_sender(network, options); });
  }
  double sent_count = 0;
  double limited_ns = 0;
  double control_ns = 0;
  for (auto& sender : senders) {
    BIFROST_ASSIGN(const SendingTimes totals, sender.get());
    sent_count += totals.frame_count;
    limited_ns += totals.limited_time.count();
    control_ns += totals.control_time.count();
  }
  BIFROST_ASSIGN(const uint64_t drop_count, data_plane.count_drops());
  if (drop_count < 0.98 * sent_count) {
    return make_input_error("{} dropped only {} of {} packets", name, drop_count, sent_count);
  }
  const double cost_ns = (limited_ns - control_ns) / sent_count;
  fmt::print(stderr, "{}: {:.0f} ns per packet\n", name, cost_ns);
  report["ns_per_packet"].push_back(round_for_report(cost_ns));
  report["mpps_per_core"].push_back(round_for_report(1e3 / cost_ns));
  report["control_ns_per_packet"].push_back(round_for_report(control_ns / sent_count));
  report["passed_fraction"].push_back(round_for_report(1 - drop_count / sent_count));
  return {};
}

Result<Report> run_data_plane_benchmark(const DataPlaneOptions& options) {
  Report report;
  for (int run = 0; run < options.run_count; ++run) {
    for (const std::string& name : options.cases) {
      BIFROST_TRY(measure_case(name, options, report[name]));
    }
  }
  if (report.contains("xdp_classes") && report.contains("nftables_classes")) {
    report["xdp_speedup_with_classes"] =
        round_for_report(get_median(report["xdp_classes"]["mpps_per_core"]) /
                         get_median(report["nftables_classes"]["mpps_per_core"]));
  }
  return report;
}

}  // namespace

void add_data_plane_benchmark(CLI::App& app) {
  const auto options = std::make_shared<DataPlaneOptions>();
  CLI::App& command =
      add_benchmark(app, "dataplane", "SYNs that a core drops with nftables and XDP (needs root)",
                    [options] { return run_data_plane_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  command.add_flag("--ipv6", options->is_ipv6, "Send IPv6 packets");
  command.add_option("--rules", options->rule_count, "Flooded destinations, each with a rule")
      ->check(CLI::Range(size_t{1}, kMaxXdpRuleCount));
  command.add_option("--cores", options->core_count, "Cores that receive at once")
      ->check(CLI::Range(1, 64));
  command.add_option("--table-bytes", options->table_bytes, "Size of XDP's retransmission table")
      ->check(CLI::Range(size_t{1} << 16, size_t{16} << 30));
  command.add_option("--runs", options->run_count, "Runs of each case")->check(CLI::Range(1, 20));
  command.add_option("--duration-s", options->duration_s, "Duration of a run")
      ->check(CLI::Range(0.1, 30.0));
  command.add_option("--cases", options->cases, "Cases to run")
      ->check(CLI::IsMember(options->cases));
}

}  // namespace bifrost::bench
