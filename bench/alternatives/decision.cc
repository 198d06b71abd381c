// Compares the product's decisions with the rule of release 0.3.0 and with no limits, on the
// traffic of generated schedules without their faults. See journal/decision-baseline.md.
#include "bench/alternatives/decision.h"

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <thread>

#include "bench/alternatives/onset_rule.h"
#include "lab/report/innocence.h"
#include "lab/report/report.h"
#include "tests/simulation/simulation.h"

namespace bifrost::bench {
namespace {

using simulation::ScheduleFamily;

// The size of an entry in L4.
constexpr double kMinEntryFloodFraction = 0.01;
constexpr double kMinEntryFloodCount = 100;
constexpr double kMinEntrySeconds = 10;
constexpr double kFloodlessSeconds = 60;

struct DecisionOptions {
  uint64_t seed = 1;
  uint64_t schedule_count = 50;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency());
};

// Sums by name, so that those of several schedules can be added.
using Totals = std::map<std::string, double>;
using TotalsByDesign = std::map<std::string, Totals>;

// The links on which the alerted traffic enters, from the first alert on.
class OutcomeCounter {
 public:
  OutcomeCounter(const lab::Scenario& scenario, const std::vector<lab::Json>& history,
                 Totals& totals)
      : truth_(scenario, history),
        alert_(scenario.alerts.at(0)),
        from_s_(std::ceil(alert_.at_s)),
        to_s_(std::min<double>(std::floor(alert_.close_s.value_or(lab::kNever)),
                               truth_.get_traffic().get_counted_end())),
        totals_(totals) {}

  void count_outcomes() {
    const lab::Selection packets =
        lab::select_counted(truth_.get_traffic().select_packets(lab::get_alert_filter(alert_)));
    std::map<std::optional<lab::LinkSide>, lab::Selection> entries;
    for (const lab::StreamPart& part : packets) {
      entries[lab::find_entry_side(truth_.get_scenario(), part.get_hop())].push_back(part);
    }
    const double flood_count = sum_counts(lab::select_floods(packets), &lab::Stream::offered);
    totals_["flood"] += flood_count;
    totals_["delivered_flood"] += sum_counts(lab::select_floods(packets), &lab::Stream::delivered);
    for (const auto& [side, parts] : entries) {
      const lab::Selection floods = lab::select_floods(parts);
      count_losses(floods.empty() ? "clean_" : "flooded_", lab::select_legitimate(parts));
      if (side) count_entry(*side, floods, flood_count);
    }
    count_innocent_links();
  }

 private:
  double sum_counts(const lab::Selection& parts, lab::CountSeries lab::Stream::* series) const {
    return lab::sum_series(parts, series).sum_counts(from_s_, to_s_);
  }

  void count_losses(const std::string& kind, const lab::Selection& parts) {
    totals_[kind + "packets"] += sum_counts(parts, &lab::Stream::offered);
    for (const lab::StreamPart& part : parts) {
      for (const lab::CountSeries& drops : part.stream->drops) {
        totals_[kind + "drops"] += part.fraction * drops.sum_counts(from_s_, to_s_);
      }
    }
    totals_[kind + "connections"] += sum_counts(parts, &lab::Stream::connections);
    totals_[kind + "failures"] += sum_counts(parts, &lab::Stream::failed_connections);
  }

  void count_entry(const lab::LinkSide& side, const lab::Selection& floods, double flood_count) {
    if (floods.empty()) {
      ++totals_["clean_links"];
      return;
    }
    const double count = sum_counts(floods, &lab::Stream::offered);
    const double active_s =
        boost::icl::length(lab::merge_active_times(floods) & lab::make_time_set(from_s_, to_s_));
    if (count < std::max(kMinEntryFloodCount, kMinEntryFloodFraction * flood_count) ||
        active_s < kMinEntrySeconds) {
      return;
    }
    ++totals_["entries"];
    const auto limits_flood = [&](const lab::RuleInterval& rule) {
      return rule.side == side &&
             !lab::select_floods(truth_.get_traffic().select_packets(rule.filter, side)).empty();
    };
    if (std::ranges::none_of(truth_.get_rules(), limits_flood)) ++totals_["missed_entries"];
  }

  void count_innocent_links() {
    std::set<lab::LinkSide> sides;
    for (const lab::RuleInterval& rule : truth_.get_rules()) {
      if (!lab::has_flood(truth_, rule.side, {rule.filter.destination},
                          rule.begin_s - kFloodlessSeconds, rule.end_s)) {
        sides.insert(rule.side);
      }
    }
    totals_["innocent_links"] += static_cast<double>(sides.size());
  }

  lab::GroundTruth truth_;
  const lab::AlertSpec& alert_;
  double from_s_;
  double to_s_;
  Totals& totals_;
};

void play_schedule(ScheduleFamily family, uint64_t seed, TotalsByDesign& totals) {
  lab::Json document = simulation::generate_schedule(seed, family);
  document.erase("faults");
  const lab::Scenario scenario = lab::parse_scenario(document).value();
  lab::Scenario unalerted = scenario;
  unalerted.alerts.clear();
  OutcomeCounter(scenario, play_onset_rule(unalerted), totals["no_limits"]).count_outcomes();
  OutcomeCounter(scenario, play_onset_rule(scenario), totals["onset_rule"]).count_outcomes();
  OutcomeCounter(scenario, simulation::run_simulation(scenario), totals["product"])
      .count_outcomes();
}

TotalsByDesign play_family(ScheduleFamily family, const DecisionOptions& options) {
  std::atomic<uint64_t> next_index = 0;
  const auto run_worker = [&] {
    TotalsByDesign totals;
    for (uint64_t index = 0; (index = next_index++) < options.schedule_count;) {
      play_schedule(family, options.seed + index, totals);
    }
    return totals;
  };
  std::vector<std::future<TotalsByDesign>> workers(options.thread_count);
  for (auto& worker : workers) worker = std::async(std::launch::async, run_worker);
  TotalsByDesign sums;
  for (auto& worker : workers) {
    for (const auto& [design, totals] : worker.get()) {
      for (const auto& [name, value] : totals) sums[design][name] += value;
    }
  }
  return sums;
}

Report summarize_totals(Totals totals) {
  const auto get_fraction = [&](double count, const std::string& total_name) {
    return totals[total_name] > 0 ? Report(round_for_report(count / totals[total_name])) : Report();
  };
  Report report = {
      {"clean_links", std::lround(totals["clean_links"])},
      {"innocent_links_limited", std::lround(totals["innocent_links"])},
      {"entries", std::lround(totals["entries"])},
      {"entries_missed", std::lround(totals["missed_entries"])},
      {"flood_removed",
       get_fraction(std::max(0.0, totals["flood"] - totals["delivered_flood"]), "flood")}};
  for (const std::string kind : {"clean_", "flooded_"}) {
    report[kind + "link_packets_dropped"] = get_fraction(totals[kind + "drops"], kind + "packets");
    report[kind + "link_connections_failed"] =
        get_fraction(totals[kind + "failures"], kind + "connections");
  }
  return report;
}

Report run_decision(const DecisionOptions& options) {
  Report report;
  for (const ScheduleFamily family :
       {ScheduleFamily::kClients, ScheduleFamily::kFloods, ScheduleFamily::kVisibility}) {
    const std::string name(simulation::kScheduleFamilyNames.at(static_cast<size_t>(family)));
    fmt::print(stderr, "playing {} schedules of the family {}\n", options.schedule_count, name);
    for (const auto& [design, totals] : play_family(family, options)) {
      report[name][design] = summarize_totals(totals);
    }
  }
  return report;
}

}  // namespace

void add_decision_benchmark(CLI::App& app) {
  const auto options = std::make_shared<DecisionOptions>();
  CLI::App& command =
      add_benchmark(app, "decision", "Which links get limits, against the rule of release 0.3.0",
                    [options]() -> Result<Report> { return run_decision(*options); });
  command.add_option("--seed", options->seed, "First seed")->capture_default_str();
  command.add_option("--count", options->schedule_count, "Schedules per family")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  command.add_option("--threads", options->thread_count, "Default: one per core")
      ->check(CLI::PositiveNumber);
}

}  // namespace bifrost::bench
