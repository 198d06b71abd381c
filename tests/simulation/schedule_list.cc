#include "tests/simulation/schedule_list.h"

#include <algorithm>

#include "lab/scenario/json_reader.h"

namespace bifrost::simulation {
namespace {

void read_seeds(lab::JsonReader& reader, ScheduleList& list) {
  for (const std::string_view name : kScheduleFamilyNames) {
    reader.read_array(std::string(name).c_str(), [&](lab::JsonReader& seed) {
      if (!seed.get_value().is_number_unsigned()) return seed.fail("expected a seed");
      list.try_emplace({parse_schedule_family(name).value(), seed.get_value()});
    });
  }
}

void read_expected_failure(lab::JsonReader& reader, ScheduleList& list) {
  RunId run;
  std::string promise;
  reader.require({"family", "seed", "promise", "cause"});
  reader.read_text("family", run.family, parse_schedule_family);
  reader.read_number("seed", run.seed, 0, UINT32_MAX);
  reader.read_number("timing", run.timing, 0, UINT32_MAX);
  reader.read_text("promise", promise, lab::parse_name);
  reader.read_member("cause", [](lab::JsonReader& cause) {
    if (!cause.get_value().is_string()) cause.fail("expected a string");
  });
  list[run].insert(promise);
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

std::vector<std::string> list_unexpected_results(const ScheduleList& list, const RunId& run,
                                                 const std::vector<lab::Violation>& violations) {
  const std::set<std::string> expected_promises =
      list.contains(run) ? list.at(run) : std::set<std::string>();
  std::vector<std::string> lines;
  for (const lab::Violation& violation : violations) {
    if (expected_promises.contains(violation.promise)) continue;
    lines.push_back(fmt::format("{}: {}", violation.promise, violation.message));
  }
  for (const std::string& promise : expected_promises) {
    if (std::ranges::count(violations, promise, &lab::Violation::promise) > 0) continue;
    lines.push_back(
        fmt::format("{}: no longer broken; move it from expected_failures to seeds", promise));
  }
  return lines;
}

}  // namespace bifrost::simulation
