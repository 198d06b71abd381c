#include "app/detector_config.h"

namespace bifrost {
namespace {

constexpr double kMaxRatePps = 1e9;

std::optional<BitRate> read_line_threshold(const TomlTable& table) {
  constexpr double kMinThresholdBps = 1e3;
  constexpr double kMaxThresholdBps = 1e15;
  if (!table.contains("threshold_bps")) return std::nullopt;
  return BitRate{table.get_number("threshold_bps", kMinThresholdBps, kMaxThresholdBps)};
}

}  // namespace

DetectorOptions read_detector(const TomlTable& table) {
  DetectorOptions options;
  options.is_enabled = table.get_bool("enabled", options.is_enabled);
  options.includes_inbound = table.get_bool("include_inbound", options.includes_inbound);
  if (table.contains("vectors")) {
    options.vectors = table.get_list("vectors", parse_vector);
    options.includes_reflection = false;
  }
  options.includes_reflection = table.get_bool("include_reflection", options.includes_reflection);
  options.default_threshold.pps =
      table.get_number("threshold_pps", 1, kMaxRatePps, options.default_threshold.pps);
  options.default_line_threshold = read_line_threshold(table);
  options.min_increase_factor =
      table.get_number("min_increase_factor", 0, 1000, options.min_increase_factor);
  if (table.contains("min_duration_s")) {
    options.min_duration = from_seconds(table.get_number("min_duration_s", 0, 600));
  }
  for (const TomlTable& threshold : table.get_tables("thresholds")) {
    const std::optional<BitRate> line_rate = read_line_threshold(threshold);
    // An entry needs one of the two thresholds.
    const std::optional<double> default_pps = line_rate ? std::optional(kMaxRatePps) : std::nullopt;
    options.thresholds.push_back(
        {threshold.get_optional("prefix", parse_prefix),
         threshold.get_optional("vector", parse_vector),
         {threshold.get_number("threshold_pps", 1, kMaxRatePps, default_pps)},
         line_rate});
  }
  return options;
}

}  // namespace bifrost
