#include "bench/probe.h"

#include <CLI/CLI.hpp>
#include <set>

#include "bench/probe_process.h"
#include "bench/probe_senders.h"
#include "common/protocol_limits.h"
#include "packet/traffic_filter.h"
#include "tests/support/network_namespace.h"

namespace bifrost::bench {
namespace {

constexpr double kQueriesPerSecond = 5000;
// Longer than a query's window, so that no query overlaps the time before the feeds connected.
constexpr Duration kStartDelay = 1s;
constexpr Duration kQueryTimeout = 1s;
constexpr double kMinAchievedShare = 0.995;

// Selects the frames of packet_builder.h, and not the benchmark's own loopback connections.
constexpr std::string_view kAfPacketSettings = R"(type = "af_packet"
interface = "lo"
direction = "mac"
local_macs = ["02:00:00:00:00:01"])";

constexpr std::string_view kXdpSettings = R"(type = "xdp"
interface = "mirror"
direction = "out"
discard_frames = true
pin_directory = "{}")";

// With IPv6, the kernel would send packets of its own.
constexpr const char* kVethScript = R"(ip link delete mirror 2> /dev/null
set -e
echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6
ip link add mirror up type veth peer name mirror-peer
ip link set mirror-peer up)";

struct Arguments {
  std::string input = "pcap_stream";
  std::vector<double> rates_mpps = {10, 20, 30, 45, 60};
  double duration_s = 10;
  double sustained_duration_s = 90;
  size_t sender_buffer_bytes = ProbeProcessOptions().sender_buffer_bytes;
  int core_count = 4;
  size_t capture_thread_count = 3;
};

// Acts as the manager of a victim's network. Each query has a watch, one packet that was sent and
// one that was not.
class QueryLoad {
 public:
  QueryLoad(AsioLoop& loop, Transport& transport, NodeId probe, const ProbeSenders& senders)
      : loop_(loop), transport_(transport), probe_(std::move(probe)), senders_(senders) {
    transport.set_handler(wire::Envelope::kLookupResponse,
                          [this](const NodeId&, const wire::Envelope& message) {
                            check_response(message.lookup_response());
                          });
  }

  // Sends the queries that are due from `due_time` until `end`, whether or not they are answered.
  void send_queries(TimePoint due_time, TimePoint end) {
    for (; due_time <= std::min(loop_.now(), end);
         due_time += from_seconds(1 / kQueriesPerSecond)) {
      if (const auto packet = senders_.choose_sent_packet(loop_.generate_random())) {
        send_query(*packet);
      }
    }
    if (due_time > end) return;
    timer_ = loop_.schedule(due_time - loop_.now(), [=, this] { send_queries(due_time, end); });
  }

  bool is_complete() const {
    return unknown_count_ == 0 && latencies_ms_.size() == send_times_.size();
  }
  size_t get_wrong_answer_count() const { return wrong_answer_count_; }

  Report build_report() {
    std::ranges::sort(latencies_ms_);
    const double p99_ms =
        latencies_ms_.empty() ? 0 : latencies_ms_[latencies_ms_.size() * 99 / 100];
    return {{"query_count", send_times_.size()},
            {"unanswered_count", send_times_.size() - latencies_ms_.size()},
            {"unknown_answer_count", unknown_count_},
            {"gap_reasons", gap_reasons_},
            {"false_match_count", false_match_count_},
            {"query_p99_ms", round_for_report(p99_ms)}};
  }

 private:
  void send_query(const Sample& sent) {
    std::array<Sample, 2> samples = {sent, sent};
    store_big_u16(&samples[1].input.bytes[DigestInput::kUpperLayerOffset], 1);  // No sender's port.
    const TimePoint now = loop_.now();
    wire::Envelope message;
    wire::LookupRequest& request = *message.mutable_lookup_request();
    request.set_request_id(send_times_.size());
    *request.mutable_reference() = to_wire(TimeEstimate{now});
    *request.mutable_samples() = encode_sample_batch(samples, now, kMaxPathDelay, 0s);
    *request.mutable_watch()->mutable_filter() =
        to_wire(TrafficFilter{{kProbeVictim, 32}, wire::VECTOR_TCP_SYN});
    request.set_timeout_ms(to_milliseconds(kQueryTimeout));
    send_times_.push_back(now);
    transport_.send(probe_, message);
  }

  void check_response(const wire::LookupResponse& response) {
    if (response.is_busy()) return;
    latencies_ms_.push_back(1e3 * to_seconds(loop_.now() - send_times_.at(response.request_id())));
    std::array<bool, 2> is_matched{};
    bool has_unknown = false;
    for (const wire::DirectionResult& result : response.results()) {
      if (result.direction() != wire::DIRECTION_OUT) continue;
      has_unknown = result.has_unknown();
      for (const wire::Gap& gap : result.gaps()) gap_reasons_.insert(to_string(gap.reason()));
      for (const wire::BucketMatches& bucket : result.matches()) {
        const std::vector<uint32_t> indexes = decode_index_set(bucket.samples(), 2).value();
        for (const uint32_t index : indexes) is_matched[index] = true;
      }
    }
    unknown_count_ += has_unknown;
    wrong_answer_count_ += !is_matched[0] && !has_unknown;
    false_match_count_ += is_matched[1];
  }

  AsioLoop& loop_;
  Transport& transport_;
  const NodeId probe_;
  const ProbeSenders& senders_;
  std::vector<TimePoint> send_times_;  // By request_id.
  std::vector<double> latencies_ms_;
  std::set<std::string> gap_reasons_;
  size_t unknown_count_ = 0;
  size_t wrong_answer_count_ = 0;
  size_t false_match_count_ = 0;
  Timer timer_;
};

Result<Report> run_trial(const ProbeProcessOptions& options, bool uses_xdp, Duration duration) {
  const PacketRate rate = options.link_rate;
  fmt::print(stderr, "{} Mpps for {} s\n", rate.pps / 1e6, to_seconds(duration));
  if (uses_xdp && system(kVethScript) != 0)
    return make_error(ErrorCode::kIo, "cannot create a veth pair");
  AsioLoop loop;
  ProbeProcess probe;
  BIFROST_ASSIGN(const auto transport, probe.start_probe(loop, options));
  BIFROST_ASSIGN(const ProcessUsage initial_usage, probe.read_usage());

  // A sender of frames runs the kernel's whole transmit and receive path.
  size_t sender_count =
      probe.get_feed() ? 2 * *options.capture_thread_count : size_t(std::ceil(rate.pps / 300e3));
  std::optional<XdpGenerator> generator;
  if (uses_xdp) {
    BIFROST_ASSIGN(generator, XdpGenerator::create("mirror", "mirror-peer"));
    // Like the receive queues of a NIC, each has a ring and a reader.
    sender_count = *options.capture_thread_count;
  }
  const TimePoint start = loop.now() + kStartDelay;
  ProbeSenders senders(std::move(generator));
  BIFROST_TRY(senders.start_threads(probe.get_feed(), sender_count, rate, start, start + duration));
  QueryLoad queries(loop, *transport, probe.get_node(), senders);
  queries.send_queries(start, start + duration);
  const Timer end = loop.schedule(kStartDelay + duration + 2 * kQueryTimeout, [&] { loop.stop(); });
  loop.run();

  const SenderTotals sent = senders.join_threads();
  BIFROST_ASSIGN(const uint64_t recorded_count,
                 probe.read_frame_counts().map(&FrameCounts::read_count));
  BIFROST_ASSIGN(const ProcessUsage usage, probe.read_usage());
  if (queries.get_wrong_answer_count() > 0) {
    return make_error(ErrorCode::kCorrupt, "{} sent packets were answered as not seen",
                      queries.get_wrong_answer_count());
  }
  const double sent_pps = double(sent.packet_count) / to_seconds(duration);
  const double cpu_s = to_seconds(usage.cpu_time - initial_usage.cpu_time);
  Report report = {{"offered_mpps", rate.pps / 1e6},
                   {"is_lossless", recorded_count == sent.packet_count && queries.is_complete() &&
                                       sent_pps >= kMinAchievedShare * rate.pps},
                   {"sent_mpps", round_for_report(sent_pps / 1e6)},
                   {"lost_packet_count", int64_t(sent.packet_count - recorded_count)},
                   {"max_sender_lag_ms", to_milliseconds(sent.max_lag)},
                   {"cpu_cores", round_for_report(cpu_s / to_seconds(duration))},
                   {"cpu_ns_per_packet", round_for_report(1e9 * cpu_s / double(recorded_count))},
                   {"sender_ns_per_packet",
                    round_for_report(double(sent.cpu_time.count()) / double(sent.packet_count))},
                   {"peak_resident_mib", round_for_report(usage.peak_resident_mib)}};
  BIFROST_ASSIGN(report["loss_counters"], probe.read_loss_counters());
  report.update(queries.build_report());
  return report;
}

Result<Report> run_benchmark(const Arguments& arguments) {
  ProbeProcessOptions options{{2e6},
                              std::string(arguments.input == "af_packet" ? kAfPacketSettings : ""),
                              1,
                              arguments.sender_buffer_bytes,
                              arguments.core_count};
  const bool uses_xdp = arguments.input == "xdp";
  if (arguments.input != "pcap_stream") BIFROST_TRY(enter_isolated_network());
  std::optional<BpfFileSystem> file_system;
  if (uses_xdp) {
    BIFROST_ASSIGN(file_system, BpfFileSystem::create());
    options.input_settings = fmt::format(kXdpSettings, file_system->get_path().native());
  }
  Report report = {{"input", arguments.input}, {"max_lossless_mpps", 0.0}};
  if (arguments.sustained_duration_s > 0) {
    BIFROST_ASSIGN(report["sustained"],
                   run_trial(options, uses_xdp, from_seconds(arguments.sustained_duration_s)));
  }
  options.capture_thread_count = arguments.capture_thread_count;
  for (const double mpps : arguments.rates_mpps) {
    options.link_rate = {mpps * 1e6};
    BIFROST_ASSIGN(const Report trial,
                   run_trial(options, uses_xdp, from_seconds(arguments.duration_s)));
    report["steps"].push_back(trial);
    if (!trial["is_lossless"]) break;
    report["max_lossless_mpps"] = mpps;
  }
  return report;
}

}  // namespace

void add_probe_benchmark(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command =
      add_benchmark(app, "probe", "Lossless packet rate and memory of a real probe process",
                    [arguments] { return run_benchmark(*arguments); });
  command.option_defaults()->always_capture_default();
  command
      .add_option("--input", arguments->input, "A live input needs root for a network namespace")
      ->check(CLI::IsMember({"pcap_stream", "af_packet", "xdp"}));
  command.add_option("--mpps", arguments->rates_mpps, "Rising rates, tried until one has a loss")
      ->check(CLI::Range(0.01, 200.0));
  command.add_option("--duration-s", arguments->duration_s, "Duration of each rate")
      ->check(CLI::Range(1, 120));
  command
      .add_option("--sustained-s", arguments->sustained_duration_s,
                  "Duration at 2 Mpps; 0 skips it")
      ->check(CLI::Range(0, 300));
  command
      .add_option("--sender-buffer-bytes", arguments->sender_buffer_bytes,
                  "The pcap_stream input's setting")
      ->check(CLI::Range(size_t{1} << 16, size_t{1} << 40));
  command.add_option("--cores", arguments->core_count, "CPUs that the probe may use")
      ->check(CLI::Range(1, 256));
  command.add_option("--threads", arguments->capture_thread_count, "Capture threads")
      ->check(CLI::Range(1, 64));
}

}  // namespace bifrost::bench
