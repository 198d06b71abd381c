#include "bench/ingest.h"

#include <CLI/CLI.hpp>
#include <algorithm>
#include <map>
#include <random>

#include "bench/ingest_baselines.h"
#include "bench/ingest_pipeline.h"

namespace bifrost::bench {
namespace {

// Long enough for buckets to expire.
constexpr TrafficProfile kOrdinaryLoad{{2e6}, 80s};
constexpr TrafficProfile kFlood{{45e6}, 3s};

struct IngestOptions {
  int repeat_count = 3;
  std::vector<std::string> case_names;
};

struct IngestCase {
  std::string name;
  TrafficProfile profile;
  std::function<Result<IngestResult>(const TrafficProfile&, uint64_t seed)> run;
};

using RunsByCase = std::map<std::string, std::vector<IngestResult>>;

std::vector<IngestCase> list_cases() {
  const auto make_probe = [](PipelineOptions options) {
    return [options](const TrafficProfile& profile, uint64_t seed) {
      return run_probe_pipeline(profile, options, seed);
    };
  };
  const auto probe = make_probe({});
  const auto portable = make_probe({.hash_implementation = HashImplementation::kPortable});
  const auto& [rate, duration, mix, distinct_count, host_count, tunnel, flags, is_internal] =
      kFlood;
  const auto victim = make_probe({ProbeRole::kVictim});
  const auto use_internal_sources = [](TrafficProfile profile) {
    profile.has_internal_flood_sources = true;
    return profile;
  };
  const auto use_acks = [](TrafficProfile profile) {
    profile.flood_tcp_flags = kTcpFlagAck;
    return profile;
  };
  return {
      {"probe_2m", kOrdinaryLoad, probe},
      {"library_2m", kOrdinaryLoad, run_library_pipeline},
      {"library_bulk_2m", kOrdinaryLoad, run_bulk_library_pipeline},
      {"spie_2m", {kOrdinaryLoad.rate, 10s}, run_spie_pipeline},
      {"portable_2m", kOrdinaryLoad, portable},
      // Too few destinations to saturate the destination summaries.
      {"few_hosts_2m", {kOrdinaryLoad.rate, kOrdinaryLoad.duration, mix, 0, 10e3}, probe},
      {"probe_45m", kFlood, probe},
      {"library_45m", kFlood, run_library_pipeline},
      {"library_bulk_45m", kFlood, run_bulk_library_pipeline},
      {"spie_45m", {rate, 1s}, run_spie_pipeline},
      {"portable_45m", kFlood, portable},
      {"first_second_45m", {rate, 1s}, probe},
      {"cold_memory_45m", kFlood, make_probe({.warms_free_pages = false})},
      {"ipv6_45m", {rate, duration, FrameMix::kIpv6}, probe},
      {"mixed_frames_45m", {rate, duration, FrameMix::kMixed}, probe},
      {"erspan_45m", {rate, duration, mix, 0, host_count, TunnelType::kErspan}, probe},
      {"vxlan_45m", {rate, duration, mix, 0, host_count, TunnelType::kVxlan}, probe},
      {"one_packet_repeated_45m", {rate, duration, mix, 1}, probe},
      {"million_packets_repeated_45m", {rate, duration, mix, 1'000'000}, probe},
      {"watching_45m", kFlood, make_probe({ProbeRole::kWatching})},
      {"victim_45m", kFlood, victim},
      {"victim_mixed_frames_45m", {rate, duration, FrameMix::kMixed}, victim},
      {"victim_4m", {{4e6}, 40s}, victim},
      {"victim_acks_45m", use_acks(kFlood), victim},
      {"victim_acks_4m", use_acks({{4e6}, 40s}), victim},
      {"victim_internal_45m", use_internal_sources(kFlood), victim},
      {"victim_internal_acks_45m", use_internal_sources(use_acks(kFlood)), victim},
      {"victim_internal_4m", use_internal_sources({{4e6}, 20s}), victim},
      {"victim_internal_acks_4m", use_internal_sources(use_acks({{4e6}, 20s})), victim},
      {"victim_ipv6_acks_45m", use_acks({rate, duration, FrameMix::kIpv6}), victim},
      {"victim_acks_of_one_flow_45m", use_acks({rate, duration, mix, SIZE_MAX}), victim},
      {"hosting_2m", kOrdinaryLoad, make_probe({ProbeRole::kHosting})},
  };
}

std::vector<double> list_values(const std::vector<IngestResult>& runs,
                                double IngestResult::* field) {
  std::vector<double> values;
  values.reserve(runs.size());
  for (const IngestResult& run : runs) values.push_back(round_for_report(run.*field));
  return values;
}

Report summarize_case(const std::vector<IngestResult>& runs) {
  const auto summarize = [&](double IngestResult::* field) {
    return round_for_report(get_median(list_values(runs, field)));
  };
  return {{"mpps", summarize(&IngestResult::mpps)},
          {"mpps_runs", list_values(runs, &IngestResult::mpps)},
          {"bits_per_packet", summarize(&IngestResult::bits_per_packet)},
          {"false_match_rate", summarize(&IngestResult::false_match_rate)}};
}

// Each figure is the worse of the two rates. The library's is that of its faster insert method.
void add_headline_figures(Report& report) {
  const Report cases = report["cases"];
  const auto get_mpps = [&](const std::string& name) { return cases[name]["mpps"].get<double>(); };
  const auto get_worse_mpps = [&](const std::string& pipeline) {
    return std::min(get_mpps(pipeline + "_2m"), get_mpps(pipeline + "_45m"));
  };
  const auto get_library_mpps = [&](const std::string& rate) {
    return std::max(get_mpps("library_" + rate), get_mpps("library_bulk_" + rate));
  };
  report["uses_vaes"] = detect_hash_implementation() == HashImplementation::kVaes;
  report["mpps_per_core"] = get_worse_mpps("probe");
  report["portable_mpps_per_core"] = get_worse_mpps("portable");
  report["spie_mpps_per_core"] = get_worse_mpps("spie");
  report["library_mpps_per_core"] = std::min(get_library_mpps("2m"), get_library_mpps("45m"));
  for (const char* field : {"bits_per_packet", "false_match_rate"}) {
    report[field] = std::max(cases["probe_2m"][field], cases["probe_45m"][field]);
  }
}

Result<Report> run_ingest(const IngestOptions& options) {
  std::vector<IngestCase> cases = list_cases();
  if (!options.case_names.empty()) {
    std::erase_if(cases, [&](const IngestCase& entry) {
      return std::ranges::count(options.case_names, entry.name) == 0;
    });
  }
  // The cases alternate, so that a change in the machine's speed affects all of them.
  RunsByCase runs;
  std::random_device seeds;
  for (int repeat = 1; repeat <= options.repeat_count; ++repeat) {
    for (const IngestCase& entry : cases) {
      BIFROST_ASSIGN(const IngestResult result, entry.run(entry.profile, seeds()));
      runs[entry.name].push_back(result);
      fmt::print(stderr, "run {} of {}: {} {:.1f} Mpps\n", repeat, options.repeat_count, entry.name,
                 result.mpps);
    }
  }
  Report report;
  for (const IngestCase& entry : cases)
    report["cases"][entry.name] = summarize_case(runs[entry.name]);
  if (options.case_names.empty()) add_headline_figures(report);
  return report;
}

}  // namespace

void add_ingest_benchmark(CLI::App& app) {
  const auto options = std::make_shared<IngestOptions>();
  CLI::App& command = add_benchmark(app, "ingest", "Packets that one probe core digests per second",
                                    [options] { return run_ingest(*options); });
  std::vector<std::string> names;
  for (const IngestCase& entry : list_cases()) names.push_back(entry.name);
  command.add_option("--repeats", options->repeat_count, "Runs of each case")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command.add_option("--cases", options->case_names, "Run only these cases")
      ->delimiter(',')
      ->check(CLI::IsMember(names));
}

}  // namespace bifrost::bench
