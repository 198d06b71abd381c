#include "bench/capture_receiver.h"

#include <linux/bpf.h>
#include <sys/wait.h>

#include <csignal>

#include "bench/benchmark.h"
#include "bench/probe_process.h"
#include "bench/xdp_generator.h"
#include "lab/cluster/processes.h"

namespace bifrost::bench {
namespace {

class ProbeReceiver final : public CaptureReceiver {
 public:
  Result<> start_probe(const std::string& input_settings) {
    BIFROST_ASSIGN(transport_, probe_.start_probe(loop_, {.input_settings = input_settings,
                                                          .core_count = CPU_SETSIZE}));
    const Timer timer = loop_.schedule(100ms, [this] { loop_.stop(); });  // Sends the setup.
    loop_.run();
    return {};
  }

  Result<Duration> read_cpu_time() const override {
    return probe_.read_usage().map(&ProcessUsage::cpu_time);
  }
  Result<std::optional<FrameCounts>> read_frame_counts() const override {
    return probe_.read_frame_counts();
  }

 private:
  AsioLoop loop_;
  ProbeProcess probe_;
  std::unique_ptr<TlsTransport> transport_;
};

class TcpdumpReceiver final : public CaptureReceiver {
 public:
  explicit TcpdumpReceiver(pid_t pid) : pid_(pid) {}
  ~TcpdumpReceiver() override {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  Result<Duration> read_cpu_time() const override { return read_process_cpu_time(pid_); }

 private:
  const pid_t pid_;
};

}  // namespace

Result<> attach_bare_xdp_program(const std::string& interface_name, bool passes_frames) {
  const auto instructions = std::to_array<bpf_insn>(
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = passes_frames ? XDP_PASS : XDP_DROP},
       {.code = BPF_JMP | BPF_EXIT}});
  BIFROST_TRY(attach_xdp_instructions(interface_name, instructions));
  return {};
}

Result<std::unique_ptr<CaptureReceiver>> start_probe_receiver(const std::string& input_settings) {
  auto receiver = std::make_unique<ProbeReceiver>();
  BIFROST_TRY(receiver->start_probe(input_settings));
  return receiver;
}

Result<std::unique_ptr<CaptureReceiver>> start_tcpdump_receiver(const std::string& interface_name) {
  const TemporaryDirectory directory;
  const std::filesystem::path log_file = directory.get_path() / "tcpdump.log";
  BIFROST_ASSIGN(const pid_t pid,
                 lab::spawn_process({"/usr/bin/env", "tcpdump", "-Z", "root", "-i", interface_name,
                                     "-s", "128", "-B", "65536", "-w", "/dev/null"},
                                    log_file));
  auto receiver = std::make_unique<TcpdumpReceiver>(pid);
  const auto is_listening = [&] {
    return lab::read_log_tail(log_file).find("listening on") != std::string::npos;
  };
  if (lab::wait_until(is_listening, 10s)) return receiver;
  return make_error(ErrorCode::kUnavailable, "tcpdump did not start: {}",
                    lab::read_log_tail(log_file));
}

}  // namespace bifrost::bench
