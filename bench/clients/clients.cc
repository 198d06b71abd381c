#include "bench/clients/clients.h"

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <future>
#include <thread>

#include "bench/clients/traffic_mixer.h"
#include "tests/support/temporary_directory.h"

namespace bifrost::bench {
namespace {

// A growing flood starts within the capacity of either victim.
constexpr double kInitialFloodFraction = 0.15;

struct ClientsBenchmarkOptions {
  CellOptions cell{.seed = std::random_device{}()};
  std::vector<std::string> patterns;
  std::vector<std::filesystem::path> capture_files;
  unsigned job_count = std::max(2U, std::thread::hardware_concurrency() / 2);
  std::filesystem::path output_directory;
};

std::vector<Cell> list_cells(const std::vector<std::filesystem::path>& capture_files) {
  using enum FloodHeaders;
  using enum FloodSources;
  const std::vector<Cell> floods = {
      {.name = "fixed-random", .headers = kFixed, .sources = kRandom},
      {.name = "fixed-internal", .headers = kFixed, .sources = kInternal},
      {.name = "fixed-prefixes", .headers = kFixed, .sources = kClientPrefixes},
      {.name = "copied-random", .headers = kCopied, .sources = kRandom},
      {.name = "copied-internal", .headers = kCopied, .sources = kInternal},
      {.name = "copied-prefixes", .headers = kCopied, .sources = kClientPrefixes},
      {.name = "repeated-addresses", .headers = kRepeated, .sources = kClientAddresses},
      {.name = "repeated-growing",
       .headers = kRepeated,
       .sources = kClientAddresses,
       .has_growing_flood = true}};
  const std::map<BackEnd, std::string_view> back_end_names = {
      {BackEnd::kNftables, "nftables"},
      {BackEnd::kXdp, "xdp"},
      {BackEnd::kFlowSpec, "flowspec"},
      {BackEnd::kSocket, "socket-full"},
      {BackEnd::kBasicSocket, "socket-basic"}};
  std::vector<Cell> cells;
  for (const auto& [back_end, back_end_name] : back_end_names) {
    for (const Cell& flood : floods) {
      for (const bool is_ipv6 : {false, true}) {
        for (const bool is_finite : {true, false}) {
          Cell& cell = cells.emplace_back(flood);
          cell.name = fmt::format("{}-ipv{}-{}-{}", back_end_name, is_ipv6 ? 6 : 4, flood.name,
                                  is_finite ? "finite" : "cookies");
          cell.back_end = back_end;
          cell.is_ipv6 = is_ipv6;
          cell.has_finite_victim = is_finite;
        }
      }
    }
    for (const std::filesystem::path& file : capture_files) {
      cells.push_back(
          {.name = fmt::format("{}-ipv4-capture-{}", back_end_name, file.stem().native()),
           .back_end = back_end,
           .headers = kCapture,
           .capture_file = file});
    }
  }
  return cells;
}

double get_success_fraction(const ClientCounts& counts) {
  return round_for_report(1.0 * counts.success_count / std::max(1, counts.attempt_count));
}

// True if the back end has a match or a class that tells the cell's SYN flood from the clients.
bool is_separable(const Cell& cell) {
  if (cell.headers != FloodHeaders::kCopied) return cell.headers == FloodHeaders::kFixed;
  if (cell.back_end == BackEnd::kFlowSpec) return cell.sources == FloodSources::kInternal;
  return cell.back_end != BackEnd::kBasicSocket;
}

// Returns the targets that the figures in `report` miss.
std::vector<std::string> list_misses(const Cell& cell, const Report& report) {
  std::vector<std::string> misses;
  const auto require_range = [&](const char* field, double min, double max) {
    if (report.at(field) < min || report.at(field) > max) misses.emplace_back(field);
  };
  require_range("all_clients_with", report.at("all_clients_without").get<double>() - 0.02, 1);
  require_range("innocent_limit_count", 0, 0);
  if (cell.headers == FloodHeaders::kCapture) {
    require_range("flood_removed", 0.97, 1);
    for (const char* field : {"tcp_lost", "quic_lost", "dns_lost"}) require_range(field, 0, 0.01);
  } else if (is_separable(cell)) {
    require_range("clients_with", 0.95, 1);
    require_range("flood_removed", 0.95, 1);
  }
  return misses;
}

Result<Report> build_cell_report(const Cell& cell, const CellOptions& options,
                                 const Testbed& testbed, const TrafficMixer& mixer,
                                 const nlohmann::json& leases) {
  BIFROST_ASSIGN(const auto delivered_counts, testbed.read_delivered_counts());
  const PhaseCounts& without = mixer.get_counts(kWithoutLimits);
  const PhaseCounts& with = mixer.get_counts(kWithLimits);
  const auto get_lost_fraction = [&](Phase phase, TrafficKind kind) {
    const uint64_t sent_count = mixer.get_counts(phase).sent_counts[kind];
    const double lost_count = sent_count - delivered_counts.at(get_dscp(phase, kind));
    return round_for_report(lost_count / std::max<uint64_t>(1, sent_count));
  };
  if (const double loss = get_lost_fraction(kWithoutLimits, kFlood); loss > 0.01) {
    return make_error(ErrorCode::kIo, "the testbed lost {} of the flood without any limit", loss);
  }
  Report report = {
      {"cell", cell.name},
      {"clients_without", get_success_fraction(without.flooded_link_clients)},
      {"clients_with", get_success_fraction(with.flooded_link_clients)},
      {"all_clients_without", get_success_fraction(without.all_clients)},
      {"all_clients_with", get_success_fraction(with.all_clients)},
      {"flood_removed", get_lost_fraction(kWithLimits, kFlood)},
      {"tcp_lost", get_lost_fraction(kWithLimits, kTcp)},
      {"quic_lost", get_lost_fraction(kWithLimits, kQuic)},
      {"dns_lost", get_lost_fraction(kWithLimits, kDns)},
      {"flood_pps", std::lround(with.sent_counts[kFlood] / options.limited_s)},
      {"limit_count", leases.size()},
      {"innocent_limit_count", std::ranges::count_if(leases, [](const nlohmann::json& lease) {
         return lease.at("link") != "transit";
       })}};
  report["misses"] = list_misses(cell, report);
  return report;
}

// Sends no alert. A lease is active once the data plane has confirmed its rule.
Result<Report> measure_detection(const Cell& cell, const CellOptions& options,
                                 const Testbed& testbed, TrafficMixer& mixer) {
  constexpr Duration kFloodDuration = 4s;
  constexpr Duration kTargetDelay = 500ms;
  const SystemClock clock;
  auto poller =
      std::async(std::launch::async, [&, start = clock.now()]() -> Result<std::optional<Duration>> {
        for (; clock.now() < start + kFloodDuration; std::this_thread::sleep_for(5ms)) {
          BIFROST_ASSIGN(const auto leases, testbed.fetch_ingress_leases());
          for (const nlohmann::json& lease : leases) {
            const bool is_installed =
                lease.at("state") == "active" || lease.at("state") == "announced";
            if (is_installed && lease.at("link") == "transit") return clock.now() - start;
          }
        }
        return std::nullopt;
      });
  BIFROST_TRY(mixer.play_traffic(kFloodDuration, kUnmeasured, options.flood_pps));
  BIFROST_ASSIGN(const std::optional<Duration> delay, poller.get());
  Report report = {{"cell", cell.name}, {"first_rule_s", nullptr}, {"misses", Report::array()}};
  if (delay) report["first_rule_s"] = round_for_report(to_seconds(*delay));
  if (!delay || *delay > kTargetDelay) report["misses"].push_back("first_rule_s");
  return report;
}

Result<Report> run_cell(const Cell& cell, const CellOptions& options,
                        const std::filesystem::path& directory) {
  Testbed testbed(cell, options, directory);
  BIFROST_TRY(testbed.start());
  TrafficMixer mixer(cell, options, testbed);
  BIFROST_TRY(mixer.start());
  BIFROST_TRY(mixer.play_traffic(from_seconds(options.warm_up_s), kUnmeasured, 0));
  if (options.detector_threshold_pps > 0) return measure_detection(cell, options, testbed, mixer);
  const auto measure_phase = [&](Phase phase, double settling_s, double duration_s) -> Result<> {
    BIFROST_TRY(mixer.play_traffic(from_seconds(settling_s), kUnmeasured, options.flood_pps));
    BIFROST_TRY(mixer.play_traffic(from_seconds(duration_s), phase, options.flood_pps));
    return mixer.play_traffic(kClientTimeout + 100ms, kUnmeasured, options.flood_pps);
  };
  const double initial_pps = kInitialFloodFraction * options.flood_pps;
  BIFROST_TRY(cell.has_growing_flood ? mixer.play_traffic(3s, kUnmeasured, initial_pps)
                                     : measure_phase(kWithoutLimits, 0.5, options.unlimited_s));

  // API calls use other threads, so that the traffic has no gap.
  auto alert = std::async(std::launch::async, [&] { return testbed.send_alert(); });
  if (cell.has_growing_flood) BIFROST_TRY(mixer.play_traffic(3s, kUnmeasured, initial_pps));
  BIFROST_TRY(measure_phase(kWithLimits, options.settling_s, options.limited_s));
  BIFROST_ASSIGN(const std::string incident_id, alert.get());

  BIFROST_TRY(testbed.check_daemons());
  BIFROST_ASSIGN(const auto incident, testbed.fetch_incident(incident_id));
  BIFROST_ASSIGN(const auto leases, testbed.fetch_ingress_leases());
  if (cell.has_growing_flood) {
    BIFROST_TRY(testbed.close_incident(incident_id));
    BIFROST_TRY(measure_phase(kWithoutLimits, 1, options.unlimited_s));
  }
  BIFROST_TRY(write_file_atomically(directory / "incident.json", incident.dump(1)));
  BIFROST_TRY(write_file_atomically(directory / "leases.json", leases.dump(1)));
  return build_cell_report(cell, options, testbed, mixer, leases);
}

// A pattern selects the cells whose names contain each of its comma-separated words.
bool is_selected(const Cell& cell, const std::vector<std::string>& patterns) {
  return patterns.empty() || std::ranges::any_of(patterns, [&](const std::string& pattern) {
           return std::ranges::all_of(
               CLI::detail::split(pattern, ','),
               [&](const std::string& word) { return cell.name.find(word) != std::string::npos; });
         });
}

Result<Report> run_clients_benchmark(const ClientsBenchmarkOptions& options) {
  std::vector<Cell> cells = list_cells(options.capture_files);
  std::erase_if(cells, [&](const Cell& cell) { return !is_selected(cell, options.patterns); });
  if (cells.empty()) return make_input_error("--cells selects no cell");
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = std::filesystem::absolute(
      options.output_directory.empty() ? temporary_directory.get_path() : options.output_directory);

  std::vector<Result<Report>> results(cells.size());
  std::atomic<size_t> next_index = 0;
  const auto run_cells = [&] {
    for (size_t index = 0; (index = next_index++) < cells.size();) {
      CellOptions cell_options = options.cell;
      cell_options.seed += index;
      const Cell& cell = cells[index];
      const Result<Report>& result = results[index] =
          run_cell(cell, cell_options, directory / cell.name);
      fmt::print(stderr, "{}\n",
                 result ? result->dump() : cell.name + ": " + result.error().message);
    }
  };
  {
    std::vector<std::jthread> threads(options.job_count);
    for (std::jthread& thread : threads) thread = std::jthread(run_cells);
  }

  Report report = {{"seed", options.cell.seed}, {"missed_cells", Report::array()}};
  for (const Result<Report>& result : results) {
    BIFROST_TRY(result);
    if (!result->at("misses").empty()) report["missed_cells"].push_back(result->at("cell"));
    report["cells"].push_back(*result);
  }
  return report;
}

}  // namespace

void add_clients_benchmark(CLI::App& app) {
  const auto options = std::make_shared<ClientsBenchmarkOptions>();
  CLI::App& command = add_benchmark(
      app, "clients", "TCP clients on a flooded link, without and with limits (needs root)",
      [options] { return run_clients_benchmark(*options); });
  command.option_defaults()->always_capture_default();
  command
      .add_option("--cells", options->patterns,
                  "Runs the cells whose names have all words of a pattern, such as xdp,ipv6,copied")
      ->default_str("all");
  command.add_option("--captures", options->capture_files, "Floods to replay, as further cells")
      ->check(CLI::ExistingFile)
      ->default_str("none");
  command.add_option("--jobs", options->job_count, "Cells that run at once")
      ->check(CLI::Range(1, 64));
  CellOptions& cell = options->cell;
  command.add_option("--flood-pps", cell.flood_pps, "A finite victim serves a quarter of it")
      ->check(CLI::Range(100.0, 200'000.0));
  command
      .add_option(
          "--detector-threshold-pps", cell.detector_threshold_pps,
          "Sends no alert, and measures the time from the flood's first packet to the first rule")
      ->check(CLI::Range(1.0, 200'000.0))
      ->default_str("none");
  command.add_option("--client-rate", cell.client_rate, "Connections per second")
      ->check(CLI::Range(10.0, 2000.0));
  for (const auto& [name, value, description] :
       {std::tuple("--warm-up-s", &cell.warm_up_s, "Time before the flood"),
        std::tuple("--unlimited-s", &cell.unlimited_s, "Measurement before the alert"),
        std::tuple("--settling-s", &cell.settling_s, "Time from the alert to the next measurement"),
        std::tuple("--limited-s", &cell.limited_s, "Measurement with limits")}) {
    command.add_option(name, *value, description)->check(CLI::Range(0.1, 600.0));
  }
  command.add_option("--seed", cell.seed, "Seed of the first cell")->default_str("random");
  command
      .add_option("--output-directory", options->output_directory,
                  "Keeps each cell's logs, incident and leases in this empty directory")
      ->check(CLI::ExistingDirectory);
}

}  // namespace bifrost::bench
