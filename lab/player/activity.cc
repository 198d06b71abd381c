// Records what this host's processes spend their time on, summed by role. Unlike the usage samples,
// it sends no request to any daemon, so it is cheap enough to run during a burst of alerts.
#include <unistd.h>

#include <thread>

#include "lab/player/playback.h"

namespace bifrost::lab {
namespace {

constexpr double kBurstIntervalSeconds = 0.25;
constexpr double kIdleIntervalSeconds = 5;
// The short interval applies from this long before an alert until this long after it.
constexpr double kBurstLeadSeconds = 1;
constexpr double kBurstSeconds = 8;
constexpr size_t kBusiestProcessCount = 5;

// Cumulative. lab/history-format.md describes the fields.
constexpr std::array kActivityFields = {"cpu_s",      "main_cpu_s", "main_queue_s", "send_cpu_s",
                                        "send_count", "sent_bytes", "sync_s",       "sync_count"};
using ActivityCounters = std::array<double, kActivityFields.size()>;

std::optional<ActivityCounters> read_activity(const RunningProcess& process) {
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  double run_ns = 0;
  double queue_ns = 0;
  if (clock_getcpuclockid(process.pid, &cpu_clock) != 0 ||
      clock_gettime(cpu_clock, &cpu_time) != 0 ||
      !(std::ifstream(fmt::format("/proc/{}/schedstat", process.pid)) >> run_ns >> queue_ns)) {
    return std::nullopt;
  }
  static const IoCounters kNoCounters{};
  const IoCounters& io = process.control != nullptr ? process.control->io : kNoCounters;
  return ActivityCounters{cpu_time.tv_sec + cpu_time.tv_nsec / 1e9,
                          run_ns / 1e9,
                          queue_ns / 1e9,
                          io.send_cpu_ns / 1e9,
                          double(io.send_count),
                          double(io.sent_bytes),
                          io.sync_ns / 1e9,
                          double(io.sync_count)};
}

struct HostTimes {
  double busy_s = 0;
  double idle_s = 0;
  double steal_s = 0;
};

HostTimes read_host_times() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<double, 8> ticks{};
  for (double& count : ticks) file >> count;
  const auto [user, nice, system, idle, disk_wait, interrupt, soft_interrupt, steal] = ticks;
  const double tick_s = 1.0 / sysconf(_SC_CLK_TCK);
  return {(user + nice + system + interrupt + soft_interrupt) * tick_s, (idle + disk_wait) * tick_s,
          steal * tick_s};
}

double find_next_sample_time(const Scenario& scenario, double now_s) {
  double next_s = now_s + kIdleIntervalSeconds;
  for (const AlertSpec& alert : scenario.alerts) {
    if (now_s >= alert.at_s + kBurstSeconds) continue;
    next_s = std::min(next_s, alert.at_s - kBurstLeadSeconds);
  }
  // Multiples of the interval give all hosts the same instants.
  return (std::floor(std::max(now_s, next_s - kBurstIntervalSeconds) / kBurstIntervalSeconds) + 1) *
         kBurstIntervalSeconds;
}

class ActivitySampler {
 public:
  explicit ActivitySampler(Playback& playback) : playback_(playback) {}

  void run() {
    take_sample();
    while (previous_s_ < playback_.scenario.duration_s) {
      playback_.clock.sleep_until(find_next_sample_time(playback_.scenario, previous_s_));
      const Json fields = take_sample();
      playback_.history.append("activity", fields, previous_s_);
    }
  }

 private:
  // Returns the increases since the previous call.
  Json take_sample() {
    const double start_s = std::exchange(previous_s_, playback_.clock.get_time_s());
    const HostTimes earlier = std::exchange(host_times_, read_host_times());
    std::map<std::string, std::pair<int, ActivityCounters>> roles;
    std::vector<std::tuple<double, double, std::string>> loads;
    for (const RunningProcess& process : playback_.supervisor.list_processes()) {
      const std::optional<ActivityCounters> counters = read_activity(process);
      if (!counters) continue;
      const auto [entry, is_new] = counters_.try_emplace(process.pid, *counters);
      if (is_new) continue;
      ActivityCounters increases = std::exchange(entry->second, *counters);
      auto& [process_count, sums] = roles[process.target.substr(0, process.target.find(':'))];
      ++process_count;
      for (size_t index = 0; index < sums.size(); ++index) {
        sums[index] += increases[index] = (*counters)[index] - increases[index];
      }
      loads.emplace_back(increases[1] + increases[2], increases[1], process.target);
    }
    Json fields = {{"start_s", start_s},
                   {"host", playback_.layout.hosts.local_index},
                   {"busy_s", host_times_.busy_s - earlier.busy_s},
                   {"idle_s", host_times_.idle_s - earlier.idle_s},
                   {"steal_s", host_times_.steal_s - earlier.steal_s},
                   {"roles", Json::object()},
                   {"busiest", Json::array()}};
    for (const auto& [role, totals] : roles) {
      Json& sums = fields["roles"][role] = {{"process_count", totals.first}};
      for (size_t index = 0; index < kActivityFields.size(); ++index) {
        sums[kActivityFields[index]] = totals.second[index];
      }
    }
    std::ranges::sort(loads, std::greater());
    loads.resize(std::min(loads.size(), kBusiestProcessCount));
    for (const auto& [runnable_s, run_s, target] : loads) {
      fields["busiest"].push_back(
          {{"target", target}, {"main_cpu_s", run_s}, {"main_queue_s", runnable_s - run_s}});
    }
    return fields;
  }

  Playback& playback_;
  double previous_s_ = 0;
  HostTimes host_times_;
  std::map<pid_t, ActivityCounters> counters_;
};

}  // namespace

void start_activity_sampling(Playback& playback) {
  std::thread([&playback] { ActivitySampler(playback).run(); }).detach();
}

}  // namespace bifrost::lab
