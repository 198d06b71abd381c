// Summarizes the daemons' resource use between consecutive usage samples.
#include "lab/report/checks.h"

namespace bifrost::lab {
namespace {

void add_interval(const Json& previous, const Json& current, UsageReport& usage) {
  const auto get_increase = [&](const char* key) {
    return current.at(key).get<double>() - previous.at(key).get<double>();
  };
  const auto add_rate = [&](RateSummary& summary, double increase) {
    summary.sum += increase / get_increase("t_s");
    summary.max = std::max(summary.max, increase / get_increase("t_s"));
  };
  ++usage.process_count;
  add_rate(usage.cores, get_increase("cpu_s"));
  const auto raise_maximum = [&](int64_t& maximum, const char* key) {
    maximum = std::max(maximum, current.value(key, int64_t{0}));
  };
  raise_maximum(usage.peak_resident_bytes, "peak_resident_bytes");
  raise_maximum(usage.descriptor_count, "descriptor_count");
  raise_maximum(usage.disk_bytes, "disk_bytes");
  if (previous.at("counters").is_null()) return;
  for (const auto& [series, value] : current.at("counters").items()) {
    add_rate(usage.counter_rates[series],
             value.get<double>() - previous.at("counters").value(series, 0.0));
  }
}

}  // namespace

void summarize_usage(const GroundTruth& truth, Report& report) {
  std::map<std::pair<size_t, std::string>, UsageReport> summaries;
  std::map<std::string, const Json*> previous_events;
  for (const Json& event : truth.list_events("usage")) {
    const std::string target = event.at("target");
    const size_t index = event.at("sample");
    const Json* previous = std::exchange(previous_events[target], &event);
    if (!previous || previous->at("pid") != event.at("pid") ||
        previous->at("sample") != index - 1) {
      continue;
    }
    const std::string role = target.substr(0, target.find(':'));
    const std::vector<double>& times_s = truth.get_scenario().usage_times_s;
    const UsageReport empty_summary{role, times_s.at(index - 1), times_s.at(index)};
    add_interval(*previous, event,
                 summaries.try_emplace({index, role}, empty_summary).first->second);
  }
  for (auto& [key, summary] : summaries) report.usage.push_back(std::move(summary));
}

}  // namespace bifrost::lab
