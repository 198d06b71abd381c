// Records each daemon's CPU time, memory, files and counters at the scenario's usage times.
#include <unistd.h>

#include <sstream>

#include "lab/player/playback.h"

namespace bifrost::lab {
namespace {

constexpr Duration kScrapeTimeout = 1s;
constexpr size_t kSamplingThreadCount = 8;

// Returns null if the daemon does not answer. Omits counters that are zero.
Json scrape_counters(const NodeLayout& node) {
  const Result<HttpResponse> response =
      HttpClient::create({to_string(node.metrics), "", kScrapeTimeout})
          .and_then([](const auto& client) { return client->send({"GET", "/metrics"}); });
  if (!response) return {};
  Json counters = Json::object();
  std::istringstream lines(response->body);
  for (std::string line; std::getline(lines, line);) {
    const std::string series = line.substr(0, line.rfind(' '));
    if (line.starts_with('#') || !series.substr(0, series.find('{')).ends_with("_total")) continue;
    const double value = std::strtod(&line[series.size()], nullptr);
    if (value != 0) counters[series] = value;
  }
  return counters;
}

// The daemon may delete a file, or exit, while its directories are read.
uint64_t sum_file_bytes(const Path& directory) {
  uint64_t total_bytes = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    const uint64_t size_bytes = entry->file_size(error);
    if (!error) total_bytes += size_bytes;
  }
  return total_bytes;
}

ptrdiff_t count_descriptors(pid_t pid) {
  std::error_code error;
  ptrdiff_t count = 0;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       entry != end(entry); entry.increment(error)) {
    ++count;
  }
  return count;
}

void record_usage(Playback& playback, const NodeLayout& node, size_t sample_index) {
  const pid_t pid = playback.supervisor.get_pid(node.id);
  clockid_t cpu_clock = 0;
  timespec cpu_time{};
  if (clock_getcpuclockid(pid, &cpu_clock) != 0 || clock_gettime(cpu_clock, &cpu_time) != 0) return;
  const double time_s = playback.clock.get_time_s();
  const Path status_file = fmt::format("/proc/{}/status", pid);
  Json counters = scrape_counters(node);
  if (const uint64_t count = playback.supervisor.get_sync_count(node.id);
      count > 0 && !counters.is_null()) {
    counters["lab_syncs_total"] = count;
  }
  playback.history.append(
      "usage",
      {{"sample", sample_index},
       {"target", format_target(node.id)},
       {"pid", pid},
       {"cpu_s", cpu_time.tv_sec + cpu_time.tv_nsec / 1e9},
       {"peak_resident_bytes", read_kernel_number(status_file, 0, "VmHWM:") << 10},
       {"descriptor_count", count_descriptors(pid)},
       {"disk_bytes", sum_file_bytes(playback.layout.paths.get_data_directory(node.id))},
       {"counters", std::move(counters)}},
      time_s);
}

// Samples every kSamplingThreadCount-th network, starting with `thread_index`.
void record_networks(Playback& playback, size_t thread_index, size_t sample_index) {
  const std::vector<const NetworkLayout*> networks = playback.layout.list_local_networks();
  for (size_t index = thread_index; index < networks.size(); index += kSamplingThreadCount) {
    for (const NodeLayout* node : networks[index]->list_nodes()) {
      record_usage(playback, *node, sample_index);
    }
  }
}

}  // namespace

void start_usage_sampling(Playback& playback) {
  for (size_t index = 0; index < playback.scenario.usage_times_s.size(); ++index) {
    for (size_t thread_index = 0; thread_index < kSamplingThreadCount; ++thread_index) {
      playback.schedule_task(
          playback.scenario.usage_times_s[index],
          std::bind_front(record_networks, std::ref(playback), thread_index, index));
    }
  }
}

}  // namespace bifrost::lab
