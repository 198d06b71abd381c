#include "tests/simulation/schedule_list.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/enum_names.h"
#include "lab/scenario/json_reader.h"

namespace bifrost::simulation {
namespace {

constexpr size_t kSeedsPerLine = 8;
constexpr std::string_view kListComment =
    "// Schedules that have broken a promise. `scripts/test simulation` plays them under both\n"
    "// policies. A run must give exactly the violations that are listed for its policy, if any.\n"
    "// `bifrost-simulate --schedule-list FILE --update-list` records the results of a run.\n";

RunId get_other_policy_run(RunId run) {
  run.is_gated = !run.is_gated;
  return run;
}

// Lists `run` under both policies, and returns its expected failures.
ScheduleList::mapped_type& add_run(const RunId& run, ScheduleList& list) {
  list.try_emplace(get_other_policy_run(run));
  return list[run];
}

void read_seeds(lab::JsonReader& reader, ScheduleList& list) {
  for (const std::string_view name : kScheduleFamilyNames) {
    reader.read_array(std::string(name).c_str(), [&](lab::JsonReader& seed) {
      if (!seed.get_value().is_number_unsigned()) return seed.fail("expected a seed");
      add_run({parse_schedule_family(name).value(), seed.get_value()}, list);
    });
  }
}

std::string read_string(lab::JsonReader& reader) {
  if (reader.get_value().is_string()) return reader.get_value();
  reader.fail("expected a string");
  return "";
}

void read_expected_failure(lab::JsonReader& reader, ScheduleList& list) {
  RunId run;
  std::string promise;
  reader.require({"family", "seed", "policy", "promise", "cause"});
  wire::VerdictPolicy policy{};
  reader.read_text("policy", policy, parse_verdict_policy);
  run.is_gated = policy == wire::VERDICT_POLICY_GATED;
  reader.read_text("family", run.family, parse_schedule_family);
  reader.read_number("seed", run.seed, 0, UINT32_MAX);
  reader.read_number("timing", run.timing, 0, UINT32_MAX);
  reader.read_text("promise", promise, lab::parse_name);
  ExpectedFailure& failure = add_run(run, list)[promise];
  reader.read_member("cause", [&](lab::JsonReader& cause) { failure.cause = read_string(cause); });
  reader.read_array("violations", [&](lab::JsonReader& message) {
    failure.messages.insert(read_string(message));
  });
}

}  // namespace

Result<ScheduleList> parse_schedule_list(const lab::Json& document) {
  ScheduleList list;
  lab::JsonReader reader(document);
  reader.read_member("seeds", [&](lab::JsonReader& seeds) { read_seeds(seeds, list); });
  reader.read_array("expected_failures",
                    [&](lab::JsonReader& failure) { read_expected_failure(failure, list); });
  BIFROST_TRY(reader.get_result());
  return list;
}

std::string format_schedule_list(const ScheduleList& list) {
  std::vector<std::string> rows;
  std::map<std::string_view, std::set<uint64_t>> seeds;
  for (const auto& [run, failures] : list) {
    const std::string_view family = kScheduleFamilyNames.at(static_cast<size_t>(run.family));
    const auto other = list.find(get_other_policy_run(run));
    if (failures.empty() && (other == list.end() || other->second.empty()))
      seeds[family].insert(run.seed);
    for (const auto& [promise, failure] : failures) {
      lab::Json row = {{"family", family},
                       {"seed", run.seed},
                       {"timing", run.timing},
                       {"policy", run.is_gated ? "gated" : "strict"},
                       {"promise", promise},
                       {"cause", failure.cause},
                       {"violations", failure.messages}};
      if (run.timing == 0) row.erase("timing");
      rows.push_back("\n    " + row.dump());
    }
  }
  std::vector<std::string> families;
  for (const auto& [family, family_seeds] : seeds) {
    std::vector<std::string> numbers;
    for (const uint64_t seed : family_seeds) {
      numbers.push_back((numbers.size() % kSeedsPerLine == 0 ? "\n      " : " ") +
                        std::to_string(seed));
    }
    families.push_back(fmt::format("\n    \"{}\": [{}\n    ]", family, fmt::join(numbers, ",")));
  }
  return fmt::format("{}{{\n  \"expected_failures\": [{}\n  ],\n  \"seeds\": {{{}\n  }}\n}}\n",
                     kListComment, fmt::join(rows, ","), fmt::join(families, ","));
}

void record_violations(const RunId& run, const std::vector<lab::Violation>& violations,
                       ScheduleList& list) {
  if (violations.empty() && !list.contains(run)) return;
  auto& failures = add_run(run, list);
  for (auto& [promise, failure] : failures) failure.messages.clear();
  for (const lab::Violation& violation : violations) {
    failures[violation.promise].messages.insert(violation.message);
  }
  std::erase_if(failures, [](const auto& element) { return element.second.messages.empty(); });
}

std::vector<std::string> list_unexpected_results(const ScheduleList& list, const RunId& run,
                                                 const std::vector<lab::Violation>& violations) {
  auto missing = list.contains(run) ? list.at(run) : ScheduleList::mapped_type();
  std::vector<std::string> lines;
  for (const lab::Violation& violation : violations) {
    if (missing[violation.promise].messages.erase(violation.message) > 0) continue;
    lines.push_back(fmt::format("{}: {}", violation.promise, violation.message));
  }
  for (const auto& [promise, failure] : missing) {
    for (const std::string& message : failure.messages) {
      lines.push_back(fmt::format("{}: no longer occurs: {}", promise, message));
    }
  }
  return lines;
}

}  // namespace bifrost::simulation
