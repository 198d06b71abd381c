#include "bench/probe_process.h"

#include <sys/wait.h>

#include <csignal>
#include <regex>

#include "bench/benchmark.h"
#include "bench/probe_senders.h"
#include "capture/sockets.h"
#include "http/http_client.h"
#include "lab/cluster/processes.h"
#include "packet/traffic_filter.h"

namespace bifrost::bench {
namespace {

Result<double> find_number_after(const std::string& text, std::string_view label) {
  const size_t position = text.find(label);
  if (position == std::string::npos) return make_error(ErrorCode::kNotFound, "no {}", label);
  return std::strtod(&text[position + label.size()], nullptr);
}

// Restricts a new process to the last `core_count` of the CPUs that this thread may use.
Result<pid_t> spawn_on_cores(const lab::Command& command, const std::filesystem::path& log_file,
                             int core_count) {
  const std::vector<int> cpus = list_thread_cpus();
  set_thread_cpus(std::span(cpus).last(std::min<size_t>(core_count, cpus.size())));
  Result<pid_t> pid = lab::spawn_process(command, log_file);
  set_thread_cpus(cpus);
  return pid;
}

}  // namespace

ProbeProcess::~ProbeProcess() {
  if (!pid_) return;
  kill(*pid_, SIGKILL);
  waitpid(*pid_, nullptr, 0);
}

Result<std::unique_ptr<TlsTransport>> ProbeProcess::start_probe(
    AsioLoop& loop, const ProbeProcessOptions& options) {
  const Endpoint any_port{"127.0.0.1", 0};
  const CertifiedKey ca = create_ca(node_.asn, loop.wall_now());
  BIFROST_ASSIGN(const CertifiedKey manager,
                 issue_certificate(ca, {node_.asn, Role::kManager, "0"}, loop.wall_now()));
  BIFROST_ASSIGN(auto transport, TlsTransport::create(loop, any_port, {{ca.certificate}, manager}));

  std::array<FileDescriptor, 3> reservations;
  for (FileDescriptor& socket : reservations) {
    BIFROST_ASSIGN(socket, bind_socket(any_port, SOCK_STREAM));
  }
  const Endpoint listen = get_local_endpoint(reservations[0]);
  metrics_ = get_local_endpoint(reservations[1]);
  if (options.input_settings.empty()) feed_ = get_local_endpoint(reservations[2]);
  BIFROST_TRY(write_files(ca, listen, options));
  for (FileDescriptor& socket : reservations) socket = FileDescriptor();

  const std::filesystem::path log_file = directory_.get_path() / "probe.log";
  BIFROST_ASSIGN(pid_, spawn_on_cores({lab::get_program_directory() / "bifrost", "probe",
                                       "--config", directory_.get_path() / "probe.toml"},
                                      log_file, options.core_count));
  transport->add_connection_handler([&loop](const NodeId&, bool) { loop.stop(); });
  transport->set_peers({{node_, listen}});
  const Timer timeout = loop.schedule(30s, [&loop] { loop.stop(); });
  loop.run();
  if (!transport->get_peer_status(node_)) {
    return make_error(ErrorCode::kUnavailable, "the probe did not start: {}",
                      lab::read_log_tail(log_file));
  }
  wire::Envelope message;
  const wire::Prefix network = to_wire(make_prefix(kProbeVictim, 16));
  *message.mutable_probe_setup()->add_own_prefixes() = network;
  *message.mutable_probe_setup()->add_protected_prefixes() = network;
  transport->send(node_, message);
  return transport;
}

Result<> ProbeProcess::write_files(const CertifiedKey& ca, const Endpoint& listen,
                                   const ProbeProcessOptions& options) const {
  const std::filesystem::path& directory = directory_.get_path();
  BIFROST_ASSIGN(const CertifiedKey probe, issue_certificate(ca, node_, SystemClock().wall_now()));
  BIFROST_TRY(write_file_atomically(directory / "ca.crt", to_pem(ca.certificate)));
  BIFROST_TRY(write_file_atomically(directory / "node.crt", to_pem(probe.certificate)));
  BIFROST_TRY(write_file_atomically(directory / "node.key", to_pem(probe.key), 0600));
  const std::string input_settings = feed_
                                         ? fmt::format(
                                               "type = \"pcap_stream\"\ndirection = "
                                               "\"out\"\nlisten = \"{}\"\nsender_buffer_bytes = {}",
                                               *feed_, options.sender_buffer_bytes)
                                         : options.input_settings;
  return write_file_atomically(
      directory / "probe.toml",
      fmt::format(R"(asn = {}
name = "{}"
listen = "{}"
metrics_listen = "{}"
data_directory = "data"
link_rate_pps = {}
tls = {{ ca_file = "ca.crt", certificate_file = "node.crt", key_file = "node.key" }}
[[inputs]]
{}
{}
)",
                  node_.asn.value, node_.name, listen, metrics_, options.link_rate.pps,
                  options.capture_thread_count
                      ? fmt::format("thread_count = {}", *options.capture_thread_count)
                      : "",
                  input_settings));
}

Result<std::string> ProbeProcess::read_metrics() const {
  BIFROST_ASSIGN(const auto client, HttpClient::create({to_string(metrics_)}));
  return client->send({"GET", "/metrics"}).map(&HttpResponse::body);
}

Result<std::map<std::string, double>> ProbeProcess::read_loss_counters() const {
  BIFROST_ASSIGN(const std::string metrics, read_metrics());
  const std::regex pattern(R"(\nbifrost_(probe_\w+_drops_total|digest_degraded_total\S+) (\S+))");
  std::map<std::string, double> counters;
  for (std::sregex_iterator match(metrics.begin(), metrics.end(), pattern), end; match != end;
       ++match) {
    if (const double count = std::stod(match->str(2)); count > 0) counters[match->str(1)] = count;
  }
  return counters;
}

Result<FrameCounts> ProbeProcess::read_frame_counts() const {
  BIFROST_ASSIGN(const std::string metrics, read_metrics());
  BIFROST_ASSIGN(const double count,
                 find_number_after(metrics, R"(bifrost_probe_packets_total{direction="out"})"));
  double loss_count = 0;
  for (const char* name :
       {"\nbifrost_probe_kernel_drops_total", "\nbifrost_probe_overload_drops_total"})
    loss_count += find_number_after(metrics, name).value_or(0);
  return FrameCounts{uint64_t(std::max(count - loss_count, 0.0)), uint64_t(loss_count)};
}

Result<ProcessUsage> ProbeProcess::read_usage() const {
  BIFROST_ASSIGN(const Duration cpu_time, read_process_cpu_time(*pid_));
  BIFROST_ASSIGN(const std::string status, read_file(fmt::format("/proc/{}/status", *pid_)));
  BIFROST_ASSIGN(const double peak_resident_kib, find_number_after(status, "VmHWM:"));
  return ProcessUsage{cpu_time, peak_resident_kib / 1024};
}

}  // namespace bifrost::bench
