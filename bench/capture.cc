// Pinned threads send SYNs over veth pairs, one thread per queue. A veth runs its receive softirq
// inside the sender's system call, so the sender's elapsed time includes it on every kernel. All
// senders alternate between the captured pair and a control pair, which has no receiver, or for an
// XDP case a bare XDP program. The difference is the kernel's cost of capture, without a NIC
// driver's.
#include "bench/capture.h"

#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "bench/alternatives/af_xdp_receiver.h"
#include "bench/ingest_pipeline.h"
#include "bench/probe_senders.h"
#include "bench/xdp_socket.h"
#include "packet/packet_builder.h"
#include "tests/support/network_namespace.h"

namespace bifrost::bench {
namespace {

constexpr Duration kCaptureTurnDuration = 10ms;
// A receiver's fixed costs continue during the control's turns, and count for the captured frames.
constexpr int kTurnsPerControl = 6;
// A probe publishes its packet count once a second when its link is quiet.
constexpr Duration kCaptureSettlingTime = 1200ms;

struct CaptureOptions {
  std::vector<std::string> cases = {"af_packet", "xdp",     "xdp_passing", "xdp_above_pass",
                                    "af_xdp",    "tcpdump", "xdp_drop",    "xdp_pass"};
  std::vector<uint32_t> queue_counts = {1, 4};
  int run_count = 3;
  double duration_s = 4;
};

struct CaptureCost {
  double kernel_ns = 0;  // Above the control's.
  double process_ns = 0;
  double total_ns = 0;
  double control_ns = 0;  // The sender's own cost.
  double mpps = 0;        // During the captured turns.
  // Frames that did not reach the receiver's result.
  double veth_loss_count = 0;      // The pair's own ring was full.
  double reported_loss_count = 0;  // The probe has a gap.
  double other_loss_count = 0;
};

struct TurnTotals {
  uint64_t frame_count = 0;
  Duration time{};

  double get_ns_per_frame() const { return double(time.count()) / double(frame_count); }
};
using SenderTurns = std::array<TurnTotals, 2>;  // Of the captured pair and the control pair.

Result<SenderTurns> send_capture_turns(uint32_t queue_index, int cpu, TimePoint start,
                                       TimePoint end) {
  constexpr size_t kSourceOffset = 26;
  constexpr size_t kSourcePortOffset = 34;
  constexpr size_t kMinFrameSize = 60;
  set_thread_cpus({&cpu, 1});
  std::array<std::unique_ptr<XdpSocket>, 2> sockets;
  BIFROST_ASSIGN(sockets[0], XdpSocket::open("captured-peer", queue_index, true));
  BIFROST_ASSIGN(sockets[1], XdpSocket::open("control-peer", queue_index, true));
  // The destination MAC address is no interface's, as on a mirror port.
  std::string frame = build_frame({.destination = kProbeVictim});
  frame.resize(kMinFrameSize);
  std::mt19937_64 random(std::random_device{}());
  const std::function randomize_syn = [&](uint8_t* bytes) {
    const uint64_t bits = random();
    store_big_u32(bytes + kSourceOffset, bits);
    store_big_u16(bytes + kSourcePortOffset, bits >> 32);
  };
  SenderTurns turns;
  std::this_thread::sleep_until(start);
  for (TimePoint now = SystemClock().now(); now < end;) {
    const size_t index = (now - start) / kCaptureTurnDuration % kTurnsPerControl == 0 ? 1 : 0;
    BIFROST_TRY(sockets[index]->send_batch(frame, randomize_syn));
    const TimePoint previous = std::exchange(now, SystemClock().now());
    turns[index].frame_count += XdpSocket::kSendBatchSize;
    turns[index].time += now - previous;
  }
  return turns;
}

Result<std::unique_ptr<CaptureReceiver>> start_receiver(const std::string& name,
                                                        uint32_t queue_count,
                                                        const BpfFileSystem& file_system) {
  constexpr std::string_view kInterface = "interface = \"captured\"\ndirection = \"out\"\n";
  if (name == "af_packet")
    return start_probe_receiver(fmt::format("{}type = \"af_packet\"", kInterface));
  if (name == "tcpdump") return start_tcpdump_receiver("captured");
  if (name == "xdp_drop" || name == "xdp_pass") {
    BIFROST_TRY(attach_bare_xdp_program("captured", name == "xdp_pass"));
    return nullptr;
  }
  BIFROST_TRY(attach_bare_xdp_program("control", name == "xdp_above_pass"));
  if (name == "af_xdp") return start_af_xdp_receiver("captured", queue_count);
  return start_probe_receiver(
      fmt::format("{}type = \"xdp\"\npin_directory = \"{}\"\ndiscard_frames = {}", kInterface,
                  file_system.get_path().native(), name == "xdp"));
}

Result<double> read_veth_drop_count(const NetworkNamespace& network) {
  BIFROST_ASSIGN(const std::string output,
                 network.run_script("ip -json -statistics link show captured-peer"));
  return Report::parse(output)[0]["stats64"]["tx"]["dropped"].get<double>();
}

Result<CaptureCost> measure_capture(const std::string& name, uint32_t queue_count,
                                    Duration duration) {
  const std::vector<int> cpus = list_thread_cpus();
  if (cpus.size() <= queue_count)
    return make_input_error("{} queues need {} CPUs", queue_count, queue_count + 1);
  BIFROST_ASSIGN(const NetworkNamespace network, NetworkNamespace::create());
  BIFROST_ASSIGN(const BpfFileSystem file_system, BpfFileSystem::create());
  for (const std::string interface : {"captured", "control"}) {
    BIFROST_TRY(network.add_veth(interface, network, interface + "-peer"));
    BIFROST_TRY(network.run_script(fmt::format(
        "ip link set lo up\nethtool -L {0} rx {1} tx {1}\nethtool -L {0}-peer rx {1} tx {1}",
        interface, queue_count)));
  }
  const NetworkNamespace::Scope scope(network);
  set_thread_cpus(std::span(cpus).subspan(queue_count));
  auto started = start_receiver(name, queue_count, file_system);
  set_thread_cpus(cpus);
  BIFROST_ASSIGN(const auto receiver, std::move(started));
  const auto read_cpu_time = [&] { return receiver ? receiver->read_cpu_time() : Duration(); };

  const TimePoint start = SystemClock().now() + 500ms;
  std::vector<std::future<Result<SenderTurns>>> senders;
  senders.reserve(queue_count);
  for (uint32_t index = 0; index < queue_count; ++index)
    senders.push_back(std::async(std::launch::async, send_capture_turns, index, cpus[index], start,
                                 start + duration));
  std::this_thread::sleep_until(start);
  BIFROST_ASSIGN(const Duration initial_cpu_time, read_cpu_time());
  SenderTurns totals;
  for (auto& sender : senders) {
    BIFROST_ASSIGN(const SenderTurns turns, sender.get());
    for (size_t index = 0; index < totals.size(); ++index) {
      totals[index].frame_count += turns[index].frame_count;
      totals[index].time += turns[index].time;
    }
  }
  BIFROST_ASSIGN(const Duration final_cpu_time, read_cpu_time());
  const auto frame_count = double(totals[0].frame_count);
  CaptureCost cost{.kernel_ns = totals[0].get_ns_per_frame() - totals[1].get_ns_per_frame(),
                   .process_ns = double((final_cpu_time - initial_cpu_time).count()) / frame_count,
                   .control_ns = totals[1].get_ns_per_frame(),
                   .mpps = 1e3 * queue_count / totals[0].get_ns_per_frame()};
  cost.total_ns = cost.kernel_ns + cost.process_ns;
  if (!receiver) return cost;
  std::this_thread::sleep_for(kCaptureSettlingTime);
  BIFROST_ASSIGN(cost.veth_loss_count, read_veth_drop_count(network));
  BIFROST_ASSIGN(const std::optional<FrameCounts> counts, receiver->read_frame_counts());
  if (!counts) return cost;
  cost.reported_loss_count = double(counts->reported_loss_count);
  // The kernel's own IPv6 frames are counted too.
  cost.other_loss_count = std::max(0.0, frame_count - double(counts->read_count) -
                                            cost.veth_loss_count - cost.reported_loss_count);
  return cost;
}

Report summarize_costs(const std::vector<CaptureCost>& costs) {
  const auto list_figures = [&](double CaptureCost::* field) {
    std::vector<double> values;
    values.reserve(costs.size());
    for (const CaptureCost& cost : costs) values.push_back(round_for_report(cost.*field));
    return values;
  };
  return {{"total_ns", get_median(list_figures(&CaptureCost::total_ns))},
          {"total_ns_runs", list_figures(&CaptureCost::total_ns)},
          {"kernel_ns", get_median(list_figures(&CaptureCost::kernel_ns))},
          {"process_ns", get_median(list_figures(&CaptureCost::process_ns))},
          {"control_ns", get_median(list_figures(&CaptureCost::control_ns))},
          {"mpps", get_median(list_figures(&CaptureCost::mpps))},
          {"veth_loss_counts", list_figures(&CaptureCost::veth_loss_count)},
          {"reported_loss_counts", list_figures(&CaptureCost::reported_loss_count)},
          {"other_loss_counts", list_figures(&CaptureCost::other_loss_count)}};
}

std::string format_case_name(const std::string& name, uint32_t queue_count) {
  return fmt::format("{}_{}q", name, queue_count);
}

void add_capture_ratios(const CaptureOptions& options, Report& report) {
  const auto add_ratio = [&](const std::string& numerator, const std::string& denominator) {
    const Report& cases = report["cases"];
    if (numerator == denominator || !cases.contains(numerator) || !cases.contains(denominator))
      return;
    const double ratio =
        cases[numerator]["total_ns"].get<double>() / cases[denominator]["total_ns"].get<double>();
    report["ratios"][numerator + "_to_" + denominator] = round_for_report(ratio);
  };
  for (const uint32_t count : options.queue_counts) {
    add_ratio(format_case_name("af_packet", count), format_case_name("af_packet", 1));
    for (const char* name : {"xdp", "xdp_passing", "xdp_above_pass"})
      add_ratio(format_case_name(name, count), format_case_name("af_packet", count));
  }
}

Result<Report> run_capture_benchmark(const CaptureOptions& options) {
  std::map<std::string, std::vector<CaptureCost>> costs;
  std::vector<double> pipeline_ns;
  for (int run = 1; run <= options.run_count; ++run) {
    for (const uint32_t queue_count : options.queue_counts) {
      for (const std::string& name : options.cases) {
        BIFROST_ASSIGN(const CaptureCost cost,
                       measure_capture(name, queue_count, from_seconds(options.duration_s)));
        costs[format_case_name(name, queue_count)].push_back(cost);
        fmt::print(stderr, "run {}: {} {:.0f} + {:.0f} ns\n", run,
                   format_case_name(name, queue_count), cost.kernel_ns, cost.process_ns);
      }
    }
    BIFROST_ASSIGN(const IngestResult pipeline,
                   run_probe_pipeline({{45e6}, 2s}, {ProbeRole::kVictim}, std::random_device()()));
    pipeline_ns.push_back(1e3 / pipeline.mpps);
  }
  Report report;
  for (const auto& [name, runs] : costs) report["cases"][name] = summarize_costs(runs);
  add_capture_ratios(options, report);
  // The probe's work on frames that are in its cache already.
  report["roofline_ns"] = round_for_report(get_median(pipeline_ns));
  return report;
}

}  // namespace

void add_capture_benchmark(CLI::App& app) {
  const auto options = std::make_shared<CaptureOptions>();
  CLI::App& command =
      add_benchmark(app, "capture", "CPU time per captured packet, with the kernel's. Needs root",
                    [options] { return run_capture_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  command
      .add_option("--cases", options->cases,
                  "xdp discards its frames. xdp_passing does not, nor xdp_above_pass, whose "
                  "control passes them too")
      ->delimiter(',')
      ->check(CLI::IsMember(CaptureOptions().cases));
  command.add_option("--queues", options->queue_counts, "Receive queues, each with its own CPU")
      ->delimiter(',')
      ->check(CLI::Range(1, 64));
  command.add_option("--runs", options->run_count, "Runs of each case")->check(CLI::Range(1, 20));
  command.add_option("--duration-s", options->duration_s, "Duration of each run")
      ->check(CLI::Range(0.1, 60.0));
}

}  // namespace bifrost::bench
