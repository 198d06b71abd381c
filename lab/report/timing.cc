#include "lab/report/timing.h"

#include "common/protocol_limits.h"
#include "lab/report/checks.h"

namespace bifrost::lab {
namespace {

using PhaseEnd = std::function<std::optional<double>(const IncidentReport&)>;

bool has_due_entry(const IncidentReport& incident) {
  return std::ranges::count(incident.entries, "", &EntryReport::exemption) > 0;
}

std::optional<double> find_first_limit(const IncidentReport& incident) {
  std::optional<double> first_s;
  for (const EntryReport& entry : incident.entries) {
    if (entry.limited_s) first_s = std::min(first_s.value_or(kNever), *entry.limited_s);
  }
  return first_s;
}

PhaseReport summarize_phase(const Report& report, const char* name, const PhaseEnd& get_end) {
  PhaseReport phase{name};
  std::vector<double> times_s;
  for (const IncidentReport& incident : report.incidents) {
    if (!has_due_entry(incident)) continue;
    if (const std::optional<double> time_s = get_end(incident)) {
      times_s.push_back(*time_s);
    } else {
      ++phase.unfinished_count;
    }
  }
  for (const double fraction : kPhaseQuantiles) {
    if (const auto time_s = compute_quantile(times_s, fraction))
      phase.quantiles_s.push_back(*time_s);
  }
  return phase;
}

void summarize_activity(const GroundTruth& truth, Report& report) {
  TimingReport& timing = report.timing;
  std::vector<double> end_times_s;
  timing.start_s = kNever;
  for (const IncidentReport& incident : report.incidents) {
    if (!has_due_entry(incident)) continue;
    timing.start_s = std::min(timing.start_s, incident.sent_s);
    end_times_s.push_back(incident.sent_s + incident.limited_s.value_or(kNever));
  }
  timing.stop_s =
      std::min(compute_quantile(end_times_s, 0.9).value_or(0), truth.get_scenario().duration_s);
  timing.start_s = std::min(timing.start_s, timing.stop_s);
  for (const Json& event : truth.list_events("activity")) {
    const double start_s = event.at("start_s");
    const double stop_s = event.at("t_s");
    const double overlap_s = std::min(stop_s, timing.stop_s) - std::max(start_s, timing.start_s);
    if (overlap_s <= 0) continue;
    const double weight = overlap_s / (stop_s - start_s);
    timing.host_busy_s += weight * event.at("busy_s").get<double>();
    timing.host_idle_s += weight * event.at("idle_s").get<double>();
    timing.host_steal_s += weight * event.at("steal_s").get<double>();
    for (const auto& [role, fields] : event.at("roles").items()) {
      RoleActivity& activity = timing.roles[role];
      for (const auto& [name, value] : fields.items()) {
        if (name == "process_count") {
          activity.process_s += overlap_s * value.get<double>();
        } else {
          activity.sums[name] += weight * value.get<double>();
        }
      }
    }
  }
}

void measure_lab_delays(const GroundTruth& truth, TimingReport& timing) {
  for (const Json& event : truth.list_events("traffic")) {
    timing.max_tick_delay_s = std::max(timing.max_tick_delay_s, event.value("tick_delay_s", 0.0));
    timing.max_packet_delay_s =
        std::max(timing.max_packet_delay_s, event.value("packet_delay_s", 0.0));
    timing.max_tick_duration_s =
        std::max(timing.max_tick_duration_s, event.value("tick_duration_s", 0.0));
    timing.max_hop_delay_s = std::max(timing.max_hop_delay_s, event.value("hop_delay_s", 0.0));
    timing.max_mirror_backlog_bytes =
        std::max(timing.max_mirror_backlog_bytes, event.value("mirror_backlog_bytes", int64_t{0}));
  }
  for (const AlertSpec& alert : truth.get_scenario().alerts) {
    for (const Json& event : truth.list_events("alert", alert)) {
      timing.max_alert_delay_s =
          std::max(timing.max_alert_delay_s, event.at("t_s").get<double>() - alert.at_s);
    }
  }
}

std::string format_phases(const TimingReport& timing) {
  std::string text = fmt::format("{:<26}{:>8}{:>8}{:>8}{:>8}{:>12}\n", "Seconds from the alert",
                                 "50%", "90%", "99%", "Last", "Unfinished");
  for (const PhaseReport& phase : timing.phases) {
    text += fmt::format("  {:<24}{:<32}{:>12}\n", phase.name,
                        fmt::format("{:8.3f}", fmt::join(phase.quantiles_s, "")),
                        phase.unfinished_count);
  }
  return text;
}

std::string format_activity(const TimingReport& timing) {
  const double host_s = timing.host_busy_s + timing.host_idle_s + timing.host_steal_s;
  if (host_s == 0) return "";
  std::string text = fmt::format(
      "In the {:.2f} s until 90% were limited, the CPUs were {:.0f}% busy and lost {:.0f}% to "
      "steal "
      "time.\n{:<26}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}\n",
      timing.stop_s - timing.start_s, 100 * timing.host_busy_s / host_s,
      100 * timing.host_steal_s / host_s, "Seconds of all processes", "Computing", "Sending",
      "Syncing", "Run queue", "Total", "MB sent");
  for (auto [role, activity] : timing.roles) {
    auto& sums = activity.sums;
    text += fmt::format("  {:<24}{:10.2f}{:10.2f}{:10.2f}{:10.2f}{:10.0f}{:10.1f}\n", role,
                        sums["cpu_s"] - sums["send_cpu_s"], sums["send_cpu_s"], sums["sync_s"],
                        sums["main_queue_s"], activity.process_s, sums["sent_bytes"] / 1e6);
  }
  return text;
}

}  // namespace

bool TimingReport::is_lab_late() const {
  return std::max({max_tick_delay_s, max_tick_duration_s, max_hop_delay_s, max_packet_delay_s,
                   max_alert_delay_s}) > to_seconds(kMaxPathDelay);
}

void summarize_timing(const GroundTruth& truth, Report& report) {
  report.timing.phases = {
      summarize_phase(report, "propagation", &IncidentReport::propagation_delay_s),
      summarize_phase(report, "acknowledged", &IncidentReport::acknowledged_s),
      summarize_phase(report, "first_limit", find_first_limit),
      summarize_phase(report, "limited", &IncidentReport::limited_s),
      summarize_phase(report, "timeline_named", &IncidentReport::timeline_named_s),
      summarize_phase(report, "named", &IncidentReport::named_s)};
  summarize_activity(truth, report);
  measure_lab_delays(truth, report.timing);
}

Json convert_timing(const TimingReport& timing) {
  Json json = {{"lab_late", timing.is_lab_late()},
               {"max_tick_delay_s", timing.max_tick_delay_s},
               {"max_tick_duration_s", timing.max_tick_duration_s},
               {"max_hop_delay_s", timing.max_hop_delay_s},
               {"max_mirror_backlog_bytes", timing.max_mirror_backlog_bytes},
               {"max_packet_delay_s", timing.max_packet_delay_s},
               {"max_alert_delay_s", timing.max_alert_delay_s},
               {"start_s", timing.start_s},
               {"stop_s", timing.stop_s},
               {"host_busy_s", timing.host_busy_s},
               {"host_idle_s", timing.host_idle_s},
               {"host_steal_s", timing.host_steal_s}};
  for (const PhaseReport& phase : timing.phases) {
    json["phases"][phase.name] = {{"quantiles_s", phase.quantiles_s},
                                  {"unfinished_count", phase.unfinished_count}};
  }
  for (const auto& [role, activity] : timing.roles) {
    json["roles"][role] = activity.sums;
    json["roles"][role]["process_s"] = activity.process_s;
  }
  return json;
}

std::string format_lateness(const TimingReport& timing) {
  if (!timing.is_lab_late()) return "";
  return fmt::format(
      "The lab itself was late: its routers by up to {:.2f} s, packets by {:.2f} s and alerts by "
      "{:.2f} s. The longest tick took {:.2f} s, and the longest hop {:.2f} s. The protocol "
      "assumes at most {} s.\n",
      timing.max_tick_delay_s, timing.max_packet_delay_s, timing.max_alert_delay_s,
      timing.max_tick_duration_s, timing.max_hop_delay_s, to_seconds(kMaxPathDelay));
}

std::string format_time_table(const TimingReport& timing) {
  return format_phases(timing) + format_activity(timing);
}

}  // namespace bifrost::lab
