// What every subcommand of bifrost-bench shares: --json, timing and summaries of repeated runs.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/result.h"

namespace CLI {
class App;
}

namespace bifrost::bench {

using Report = nlohmann::ordered_json;

// Adds a subcommand that prints the report of `run`: one JSON object with --json, otherwise one
// line per field. `run` writes its progress to standard error and fails on a wrong answer. Add
// options to the result.
CLI::App& add_benchmark(CLI::App& app, const std::string& name, const std::string& description,
                        std::function<Result<Report>()> run);

// Returns the CPU time, user and system, that all of this process's threads use during `work`.
Duration measure_cpu_time(const std::function<void()>& work);

// The CPUs on which the calling thread, and what it starts, may run.
std::vector<int> list_thread_cpus();
void set_thread_cpus(std::span<const int> cpus);

Duration read_thread_cpu_time();
Result<Duration> read_process_cpu_time(pid_t pid);

// A hypervisor may back a guest's page only on its first use, at many times the cost of the guest
// kernel's own fault. This touches and frees `size` bytes, which the kernel then hands out next, so
// that a timed allocation pays only the kernel's cost.
void warm_free_pages(size_t size);

// Requires at least one value.
double get_median(std::vector<double> values);

// Keeps four significant digits.
double round_for_report(double value);

}  // namespace bifrost::bench
