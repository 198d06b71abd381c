#include "api/timeline_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <sstream>

namespace bifrost {
namespace {

std::string format_packet_count(double count) {
  return fmt::format("{} packets", fmt::group_digits(static_cast<uint64_t>(count)));
}

std::string format_byte_count(double count) {
  constexpr std::array kUnits = {"B", "kB", "MB", "GB", "TB", "PB"};
  const int exponent = std::min<int>(std::log10(std::max(count, 1.0)) / 3, kUnits.size() - 1);
  return fmt::format("{:.{}f} {}", count / std::pow(1000, exponent), exponent > 0 ? 1 : 0,
                     kUnits.at(exponent));
}

// `name` is "offered" or "delivered".
std::string describe_volume(const Json& volumes, const std::string& name) {
  return fmt::format("{}{} ({})", volumes.at("lower_bound") ? "at least " : "",
                     format_packet_count(volumes.at(name + "_packets")),
                     format_byte_count(volumes.at(name + "_bytes")));
}

}  // namespace

std::string summarize_volumes(const Json& volumes) {
  return fmt::format("{} offered, {} delivered", describe_volume(volumes, "offered"),
                     describe_volume(volumes, "delivered"));
}

Section describe_volumes(const Json& volumes) {
  if (volumes.is_null()) return {};
  const Json& dropped = volumes.at("dropped_packets");
  return {.title = "Volumes",
          .properties = {
              {"Offered", describe_volume(volumes, "offered")},
              {"Delivered", describe_volume(volumes, "delivered")},
              {"Dropped by rules", dropped.is_null() ? "unknown" : format_packet_count(dropped)},
              {"Measured for", fmt::format("{:.0f} s", volumes.at("measured_s").get<double>())}}};
}

Section describe_timeline_events(const Json& timeline) {
  Section section{.title = "Timeline", .column_names = {"Time", "Actor", "Event", "Detail"}};
  for (const Json& event : timeline.at("events")) {
    TableRow row = {format_unix_time(event.at("unix_s")), event.value("actor", "-"),
                    event.at("event"), ""};
    if (event.contains("public")) row[2] += event.at("public") ? " (public)" : " (internal)";
    // Each further line of a note has a row of its own.
    std::istringstream lines(event.at("text").get<std::string>());
    while (std::getline(lines, row.back())) {
      std::ranges::replace(row.back(), '\t', ' ');
      section.rows.push_back(std::exchange(row, TableRow(row.size())));
    }
  }
  if (timeline.at("truncated")) section.paragraph = "Some events are omitted to bound the size.";
  return section;
}

}  // namespace bifrost
