#include "bench/benchmark.h"

#include <sched.h>

#include <algorithm>
#include <ctime>

#include "common/command.h"
#include "digest/page_buffer.h"

namespace bifrost::bench {
namespace {

void print_fields(const Report& report, int indent) {
  constexpr int kValueColumn = 40;
  for (const auto& [name, value] : report.items()) {
    if (value.is_object()) {
      fmt::print("{:{}}{}\n", "", indent, name);
      print_fields(value, indent + 2);
    } else {
      fmt::print("{:{}}{:{}} {}\n", "", indent, name, kValueColumn - indent, value.dump());
    }
  }
}

Duration read_cpu_time(clockid_t clock = CLOCK_PROCESS_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

CLI::App& add_benchmark(CLI::App& app, const std::string& name, const std::string& description,
                        std::function<Result<Report>()> run) {
  CLI::App& command = *app.add_subcommand(name, description);
  const CLI::Option* json_flag = command.add_flag("--json")->description("Print one JSON object");
  set_command_action(command, [json_flag, run = std::move(run)]() -> Result<> {
    BIFROST_ASSIGN(const Report report, run());
    if (json_flag->count() != 0) {
      fmt::print("{}\n", report.dump());
    } else {
      print_fields(report, 0);
    }
    return {};
  });
  return command;
}

std::vector<int> list_thread_cpus() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof(set), &set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &set)) cpus.push_back(cpu);
  }
  return cpus;
}

void set_thread_cpus(std::span<const int> cpus) {
  cpu_set_t set{};
  for (const int cpu : cpus) CPU_SET(cpu, &set);
  sched_setaffinity(0, sizeof(set), &set);
}

Duration read_thread_cpu_time() {
  return read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
}

Result<Duration> read_process_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  if (clock_getcpuclockid(pid, &clock) == 0) return read_cpu_time(clock);
  return make_error(ErrorCode::kUnavailable, "process {} has ended", pid);
}

Duration measure_cpu_time(const std::function<void()>& work) {
  const Duration start = read_cpu_time();
  work();
  return read_cpu_time() - start;
}

void warm_free_pages(size_t size) {
  PageBuffer(size).prefault(size);
}

double get_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

double round_for_report(double value) {
  return std::stod(fmt::format("{:.4g}", value));
}

}  // namespace bifrost::bench
